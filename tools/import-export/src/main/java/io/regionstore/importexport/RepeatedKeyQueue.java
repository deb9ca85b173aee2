package io.regionstore.importexport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Runs a barrier between any two writes of one key, and keeps their order. A key's first write runs
 * at once. Its later ones are queued, so that the writes of many keys share each barrier.
 */
final class RepeatedKeyQueue {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private record QueuedWrite(ByteBuffer key, Runnable write, Consumer<String> rejection) {}

  private final long maxBufferedBytes;
  private final Runnable barrier;
  private final Map<ByteBuffer, Integer> writeCountsByKey = new HashMap<>();

  /** Element 0 has the second write of each key, element 1 the third, and so on. */
  private final List<List<QueuedWrite>> batches = new ArrayList<>();

  private final Map<ByteBuffer, String> failureMessagesByKey = new ConcurrentHashMap<>();

  private long bufferedBytes;

  RepeatedKeyQueue(long maxBufferedBytes, Runnable barrier) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.barrier = barrier;
  }

  /** {@code rejection} replaces a queued {@code write}, and receives its predecessor's failure. */
  void addWrite(byte[] key, long sizeBytes, Runnable write, Consumer<String> rejection) {
    int batchIndex = writeCountsByKey.merge(ByteBuffer.wrap(key), 1, Integer::sum) - 2;
    bufferedBytes += ENTRY_OVERHEAD_BYTES + key.length;
    if (batchIndex < 0) {
      write.run();
    } else {
      if (batchIndex == batches.size()) {
        batches.add(new ArrayList<>());
      }
      batches.get(batchIndex).add(new QueuedWrite(ByteBuffer.wrap(key), write, rejection));
      bufferedBytes += sizeBytes;
    }
    if (bufferedBytes >= maxBufferedBytes) {
      drainWrites();
      barrier.run();
      writeCountsByKey.clear();
      bufferedBytes = 0;
    }
  }

  /**
   * During a drain, rejects the queued writes of {@code key}, each of which could otherwise take a
   * whole timeout. Thread-safe.
   */
  void recordFailure(byte[] key, String message) {
    failureMessagesByKey.put(ByteBuffer.wrap(key), message);
  }

  /** Runs the queued writes. Call it once, after the last {@link #addWrite}. */
  void drainWrites() {
    failureMessagesByKey.clear(); // The outage of an earlier failure may have ended.
    for (List<QueuedWrite> batch : batches) {
      barrier.run();
      for (QueuedWrite queued : batch) {
        String failureMessage = failureMessagesByKey.get(queued.key());
        if (failureMessage == null) {
          queued.write().run();
        } else {
          queued.rejection().accept(failureMessage);
        }
      }
    }
    batches.clear();
  }
}
