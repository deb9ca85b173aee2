package io.regionstore.log;

import io.regionstore.log.DictionaryWriter.StoredDictionary;
import io.regionstore.runtime.compression.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The entries of one group commit, in the format of {@link BatchHeader}. */
final class Batch {
  /** The record of a delta, in {@code [startOffset, endOffset)} of the buffer. */
  private record Delta(StoredDictionary stored, int startOffset, int endOffset) {}

  private final long firstLsn;
  private final long startNanos;
  private final CompletableFuture<Void> durableFuture;
  private ByteBuffer buffer;
  private int entryCount;
  private boolean isFinished;
  private boolean hasFragment;
  private long segmentId;

  /** There is at most one, since the next dictionary becomes durable with or after this batch. */
  private @Nullable Delta delta;

  /** Starts a batch in {@code initialBuffer}, which has capacity for a header at least. */
  Batch(long firstLsn, long startNanos, byte[] initialBuffer) {
    this(firstLsn, startNanos, initialBuffer, new CompletableFuture<>());
  }

  private Batch(
      long firstLsn, long startNanos, byte[] initialBuffer, CompletableFuture<Void> durableFuture) {
    this.durableFuture = durableFuture;
    this.firstLsn = firstLsn;
    this.startNanos = startNanos;
    this.buffer = ByteBuffer.wrap(initialBuffer).position(BatchHeader.SIZE_BYTES);
  }

  void addEntry(byte[] bytes, int offset, int length) {
    reserveBytes(Integer.BYTES + length).putInt(length).put(bytes, offset, length);
    entryCount++;
  }

  void addFragment(ByteBuffer[] fragment) {
    addTaggedRecord(BatchHeader.FRAGMENT_TAG, fragment);
    hasFragment = true;
  }

  boolean hasFragment() {
    return hasFragment;
  }

  void addDelta(ByteBuffer bytes, StoredDictionary stored) {
    int startOffset = buffer.position();
    addTaggedRecord(BatchHeader.DELTA_TAG, bytes);
    delta = new Delta(stored, startOffset, buffer.position());
    entryCount++;
  }

  /**
   * Returns the batch to send to the segment with {@code targetId}: this one, or a replacement with
   * the whole entry if that segment lacks the dictionary of its delta.
   */
  Batch bindToSegment(long targetId) {
    segmentId = targetId;
    if (delta == null || delta.stored().segmentId() == targetId) {
      return this;
    }
    int bodyOffset = delta.startOffset() + 2 * Integer.BYTES;
    byte[] entry =
        delta.stored().dictionary().decodeDelta(sliceBuffer(bodyOffset, delta.endOffset()));
    var expanded =
        new Batch(firstLsn, startNanos, new byte[getSizeBytes() + entry.length], durableFuture);
    expanded
        .buffer
        .put(sliceBuffer(BatchHeader.SIZE_BYTES, delta.startOffset()))
        .putInt(entry.length)
        .put(entry)
        .put(sliceBuffer(delta.endOffset(), getSizeBytes()));
    expanded.entryCount = entryCount;
    expanded.hasFragment = hasFragment;
    return expanded.bindToSegment(targetId);
  }

  /** Returns the argument of the last {@link #bindToSegment}. */
  long getSegmentId() {
    return segmentId;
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

  private void addTaggedRecord(int tag, ByteBuffer... parts) {
    int length = Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum();
    reserveBytes(2 * Integer.BYTES + length).putInt(tag).putInt(length);
    Arrays.stream(parts).forEach(buffer::put);
  }

  private ByteBuffer reserveBytes(int length) {
    int requiredBytes = buffer.position() + length;
    if (requiredBytes > buffer.capacity()) {
      buffer =
          ByteBuffer.allocate(Math.max(requiredBytes, 2 * buffer.capacity())).put(buffer.flip());
    }
    return buffer;
  }

  private ByteBuffer sliceBuffer(int startOffset, int endOffset) {
    return buffer.slice(startOffset, endOffset - startOffset);
  }
}
