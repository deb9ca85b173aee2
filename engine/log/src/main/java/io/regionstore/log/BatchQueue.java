package io.regionstore.log;

import io.regionstore.log.DictionaryWriter.StoredDictionary;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The batches that are not durable yet, in LSN order. Owned by the event loop. */
final class BatchQueue {
  /** A batch of this size takes no further entry. */
  private static final int FULL_BATCH_BYTES = 1 << 20;

  private static final int INITIAL_BUFFER_BYTES = 4 << 10;
  private static final int MAX_REUSED_BUFFER_BYTES = 4 * FULL_BATCH_BYTES;
  private static final int MAX_REUSED_BUFFER_COUNT = 3;

  private final EventLoop loop;
  private final Deque<Batch> sentBatches = new ArrayDeque<>();
  private final Deque<Batch> unsentBatches = new ArrayDeque<>();
  private final Deque<byte[]> reusableBuffers = new ArrayDeque<>();
  private long lastLsn;
  private long durableLsn;
  private long pendingBytes;
  private long lastDurableNanos;
  private @Nullable Throwable closeReason;

  BatchQueue(EventLoop loop) {
    this.loop = loop;
    this.lastDurableNanos = loop.getMonotonicNanos();
  }

  long addEntry(byte[] bytes, int offset, int length) {
    addRecord(batch -> batch.addEntry(bytes, offset, length));
    return ++lastLsn;
  }

  long addDelta(ByteBuffer delta, StoredDictionary stored) {
    addRecord(batch -> batch.addDelta(delta, stored));
    return ++lastLsn;
  }

  /** Completes with the id of the segment that has acknowledged {@code fragment}. */
  CompletableFuture<Long> addFragment(ByteBuffer[] fragment) {
    if (closeReason != null) {
      return CompletableFuture.failedFuture(closeReason);
    }
    Batch batch = addRecord(openBatch -> openBatch.addFragment(fragment));
    return batch.getDurableFuture().thenApply(_ -> batch.getSegmentId());
  }

  private Batch addRecord(Consumer<Batch> recordWriter) {
    Batch batch = unsentBatches.peekLast();
    if (batch == null || isFull(batch)) {
      byte[] buffer =
          reusableBuffers.isEmpty() ? new byte[INITIAL_BUFFER_BYTES] : reusableBuffers.pop();
      batch = new Batch(lastLsn + 1, loop.getMonotonicNanos(), buffer);
      unsentBatches.add(batch);
      pendingBytes += BatchHeader.SIZE_BYTES;
    }
    int previousBytes = batch.getSizeBytes();
    recordWriter.accept(batch);
    pendingBytes += batch.getSizeBytes() - previousBytes;
    return batch;
  }

  /** Assigns an LSN to an entry that a closed log will never write. */
  long skipEntry() {
    return ++lastLsn;
  }

  long getLastLsn() {
    return lastLsn;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  int getSentCount() {
    return sentBatches.size();
  }

  long getSentBytes() {
    return sentBatches.isEmpty() ? 0 : sentBatches.stream().mapToLong(Batch::getSizeBytes).sum();
  }

  boolean hasUnsent() {
    return !unsentBatches.isEmpty();
  }

  boolean hasLargeUnsent(int largeBatchBytes) {
    Batch batch = unsentBatches.peekFirst();
    return batch != null && (batch.isFinished() || batch.getSizeBytes() >= largeBatchBytes);
  }

  /** Returns how long entries have waited without any batch becoming durable, or 0. */
  long getStallNanos() {
    return Math.min(getOldestAgeNanos(), loop.getMonotonicNanos() - lastDurableNanos);
  }

  /** Returns the age of the oldest batch that is not durable, or 0. */
  long getOldestAgeNanos() {
    Batch oldest = sentBatches.isEmpty() ? unsentBatches.peek() : sentBatches.peek();
    return oldest == null ? 0 : loop.getMonotonicNanos() - oldest.getStartNanos();
  }

  CompletableFuture<Void> awaitDurable(long lsn) {
    if (lsn <= durableLsn) {
      return Futures.completedVoid();
    }
    Batch batch = findBatch(sentBatches, lsn);
    batch = batch == null ? findBatch(unsentBatches, lsn) : batch;
    if (batch == null) {
      throw new IllegalArgumentException("lsn=%d exceeds lastLsn=%d".formatted(lsn, lastLsn));
    }
    return batch.getDurableFuture();
  }

  /** Returns the oldest unsent batch, for the given segment. It takes no further entry. */
  Batch finishNextBatch(long segmentId) {
    Batch queued = unsentBatches.removeFirst();
    Batch batch = queued.bindToSegment(segmentId);
    unsentBatches.addFirst(batch);
    pendingBytes += batch.getSizeBytes() - queued.getSizeBytes();
    batch.finish();
    return batch;
  }

  /** Returns the batch of {@link #finishNextBatch}, and counts it as sent. */
  Batch takeNextBatch() {
    Batch batch = unsentBatches.remove();
    sentBatches.add(batch);
    return batch;
  }

  /** Removes {@code batch}, which must be the oldest. The caller completes its future. */
  void removeDurableBatch(Batch batch) {
    if (!batch.equals(sentBatches.poll())) {
      throw new IllegalStateException(
          "the batch with lastLsn=%d completed out of order after durableLsn=%d"
              .formatted(batch.getLastLsn(), durableLsn));
    }
    durableLsn = batch.getLastLsn();
    lastDurableNanos = loop.getMonotonicNanos();
    pendingBytes -= batch.getSizeBytes();
    if (batch.getBytes().length <= MAX_REUSED_BUFFER_BYTES
        && reusableBuffers.size() < MAX_REUSED_BUFFER_COUNT) {
      reusableBuffers.push(batch.getBytes());
    }
  }

  /** Counts every sent batch as unsent again, for a new segment. */
  void requeueSentBatches() {
    while (!sentBatches.isEmpty()) {
      unsentBatches.addFirst(sentBatches.removeLast());
    }
  }

  void failAll(Throwable failure) {
    closeReason = failure;
    requeueSentBatches();
    pendingBytes = 0;
    while (hasUnsent()) {
      unsentBatches.remove().getDurableFuture().completeExceptionally(failure);
    }
  }

  private static boolean isFull(Batch batch) {
    return batch.isFinished() || batch.getSizeBytes() >= FULL_BATCH_BYTES;
  }

  private static @Nullable Batch findBatch(Deque<Batch> batches, long lsn) {
    for (Batch batch : batches) {
      if (lsn <= batch.getLastLsn()) {
        return batch;
      }
    }
    return null;
  }
}
