package io.regionstore.log;

import io.regionstore.runtime.compression.Codec;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** The entries of one group commit, in the format of {@link BatchHeader}. */
final class Batch {
  private final long firstLsn;
  private final long startNanos;
  private final CompletableFuture<Void> durableFuture = new CompletableFuture<>();
  private ByteBuffer buffer;
  private int entryCount;
  private boolean isFinished;

  /** Starts a batch in {@code initialBuffer}, which has capacity for a header at least. */
  Batch(long firstLsn, long startNanos, byte[] initialBuffer) {
    this.firstLsn = firstLsn;
    this.startNanos = startNanos;
    this.buffer = ByteBuffer.wrap(initialBuffer).position(BatchHeader.SIZE_BYTES);
  }

  void addEntry(byte[] bytes, int offset, int length) {
    int requiredBytes = buffer.position() + Integer.BYTES + length;
    if (requiredBytes > buffer.capacity()) {
      buffer =
          ByteBuffer.allocate(Math.max(requiredBytes, 2 * buffer.capacity())).put(buffer.flip());
    }
    buffer.putInt(length).put(bytes, offset, length);
    entryCount++;
  }

  /** Writes the header. The batch takes no entry afterwards. */
  void finish() {
    if (!isFinished) {
      isFinished = true;
      BatchHeader.writeHeader(getBytes(), getSizeBytes(), firstLsn, Codec.NONE);
    }
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns the buffer, whose first {@link #getSizeBytes} bytes are the batch. */
  byte[] getBytes() {
    return buffer.array();
  }

  int getSizeBytes() {
    return buffer.position();
  }

  long getLastLsn() {
    return firstLsn + entryCount - 1;
  }

  /** Returns the monotonic time of the first entry. */
  long getStartNanos() {
    return startNanos;
  }

  CompletableFuture<Void> getDurableFuture() {
    return durableFuture;
  }
}
