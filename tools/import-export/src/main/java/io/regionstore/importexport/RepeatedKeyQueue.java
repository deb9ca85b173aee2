package io.regionstore.importexport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs a barrier between any two writes of one key, and keeps their order. A key's first write runs
 * at once. Its later ones are queued, so that the writes of many keys share each barrier.
 */
final class RepeatedKeyQueue {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final long maxBufferedBytes;
  private final Runnable barrier;
  private final Map<ByteBuffer, Integer> writeCountsByKey = new HashMap<>();

  /** Element 0 has the second write of each key, element 1 the third, and so on. */
  private final List<List<Runnable>> batches = new ArrayList<>();

  private long bufferedBytes;

  RepeatedKeyQueue(long maxBufferedBytes, Runnable barrier) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.barrier = barrier;
  }

  void addWrite(byte[] key, long sizeBytes, Runnable write) {
    int batchIndex = writeCountsByKey.merge(ByteBuffer.wrap(key), 1, Integer::sum) - 2;
    bufferedBytes += ENTRY_OVERHEAD_BYTES + key.length;
    if (batchIndex < 0) {
      write.run();
    } else {
      if (batchIndex == batches.size()) {
        batches.add(new ArrayList<>());
      }
      batches.get(batchIndex).add(write);
      bufferedBytes += sizeBytes;
    }
    if (bufferedBytes >= maxBufferedBytes) {
      drainWrites();
      barrier.run();
      writeCountsByKey.clear();
      bufferedBytes = 0;
    }
  }

  /** Runs the queued writes. Call it once, after the last {@link #addWrite}. */
  void drainWrites() {
    for (List<Runnable> batch : batches) {
      barrier.run();
      batch.forEach(Runnable::run);
    }
    batches.clear();
  }
}
