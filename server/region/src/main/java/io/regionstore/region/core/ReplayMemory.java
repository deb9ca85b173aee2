package io.regionstore.region.core;

import static java.util.Objects.requireNonNullElseGet;

import io.regionstore.protocol.ByteWriter;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of one {@code ReplayAttempt}, which its buffers share. It is thread-safe. */
public final class ReplayMemory {
  public static final int BATCH_BYTES = 128 << 10;
  private static final int MAX_FREE_BATCH_COUNT = 64;

  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong memtableBytes = new AtomicLong();
  private final AtomicLong spilledBytes = new AtomicLong();

  /** Reused, because the first use of new memory can cost more than the copy into it. */
  private final Queue<ByteWriter> freeBatches = new ArrayBlockingQueue<>(MAX_FREE_BATCH_COUNT);

  /** Returns the size of the entries that await their insertion into a memtable. */
  long getPendingBytes() {
    return pendingBytes.get();
  }

  public void addPendingBytes(long deltaBytes) {
    pendingBytes.addAndGet(deltaBytes);
  }

  public long getMemtableBytes() {
    return memtableBytes.get();
  }

  public void addMemtableBytes(long deltaBytes) {
    memtableBytes.addAndGet(deltaBytes);
  }

  long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Notes that the present memtables are being written to files. */
  public void recordSpill() {
    spilledBytes.addAndGet(getMemtableBytes());
  }

  /** Returns an empty batch with a capacity of {@link #BATCH_BYTES}. */
  public ByteWriter acquireBatch() {
    return requireNonNullElseGet(freeBatches.poll(), () -> new ByteWriter(BATCH_BYTES));
  }

  public void releaseBatch(ByteWriter batch) {
    if (batch.getArray().length == BATCH_BYTES) {
      batch.truncate(0);
      freeBatches.offer(batch);
    }
  }
}
