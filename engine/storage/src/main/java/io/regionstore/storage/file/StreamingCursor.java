package io.regionstore.storage.file;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of blocks from front to back for a compaction, in large reads that bypass the
 * cache. The event loop refills it and a background thread advances it, never both at once.
 */
public final class StreamingCursor extends SourceCursor {
  /** Below half of the smallest G1 region, so that input arrays are ordinary allocations. */
  private static final int READ_BYTES = 448 << 10;

  private static final int MAX_READ_BYTES = 4 << 20;

  /** One external value is often followed by another. */
  private static final int READ_BYTES_AFTER_VALUE = 32 << 10;

  private final FileAccess fileAccess;
  private final long fileId;
  private final long endOffset;
  private final KeyBounds bounds;
  private final ByteReader entries = new ByteReader();
  private byte[] content = Bytes.EMPTY;
  private boolean hasReachedStart;
  private boolean followsValue;

  /** Holds the next block at {@code inputPosition}, which is at {@code blockOffset} in the file. */
  private byte[] input = Bytes.EMPTY;

  private int inputPosition;
  private long blockOffset;

  /** The bytes that the next block needs in {@code input}, as far as is known. */
  private int requiredBytes = BlockCodec.HEADER_BYTES;

  private @Nullable CompletableFuture<byte[]> prefetch;

  /** Whether the next block has failed its verification in {@code input}. */
  private boolean isInputCorrupted;

  StreamingCursor(
      FileAccess fileAccess, long fileId, long startOffset, long endOffset, KeyBounds bounds) {
    this.fileAccess = fileAccess;
    this.fileId = fileId;
    this.blockOffset = startOffset;
    this.endOffset = endOffset;
    this.bounds = bounds;
  }

  /** Returns a cursor over {@code entries}, which were copied from data blocks of the file. */
  public static StreamingCursor overEntries(
      FileAccess fileAccess, long fileId, ByteWriter entries) {
    var cursor = new StreamingCursor(fileAccess, fileId, 0, 0, KeyBounds.ALL);
    cursor.entries.reset(entries.getArray(), 0, entries.getLength());
    return cursor;
  }

  @Override
  public Step advance() {
    do {
      while (!entries.hasRemaining()) {
        if (blockOffset >= endOffset) {
          return Step.END;
        }
        if (!decodeNextBlock()) {
          return Step.BLOCKED;
        }
      }
      key.readField(entries);
      value.readField(entries);
      hasReachedStart = hasReachedStart || key.compareTo(bounds.start()) >= 0;
    } while (!hasReachedStart);
    return bounds.isPassed(key, /* isReverse= */ false) ? Step.END : Step.ENTRY;
  }

  @Override
  public void emitValues(ValueSink sink) {
    if (ExternalValue.isPointer(value)) {
      sink.addExternalValue(ExternalValue.decodePointer(fileId, value));
    } else {
      sink.addOlderValue(value, null);
    }
  }

  @Override
  public CompletableFuture<Void> refillInput() {
    if (isInputCorrupted) {
      return rereadNextBlock();
    }
    if (getAvailableBytes() >= requiredBytes || blockOffset + getAvailableBytes() >= endOffset) {
      return Futures.completedVoid();
    }
    return (prefetch != null ? prefetch : readFurtherInput()).thenAccept(this::appendInput);
  }

  /** Replaces the input with the next block from a copy of the file in which that is valid. */
  private CompletableFuture<Void> rereadNextBlock() {
    int length = (int) Math.min(MAX_READ_BYTES, endOffset - blockOffset);
    return fileAccess
        .readAndDecode(fileId, blockOffset, length, this::verifyFirstBlock)
        .thenAccept(
            bytes -> {
              input = bytes;
              inputPosition = 0;
              prefetch = null;
              requiredBytes = BlockCodec.HEADER_BYTES;
              isInputCorrupted = false;
            });
  }

  private byte[] verifyFirstBlock(byte[] bytes) {
    long length =
        bytes.length < BlockCodec.HEADER_BYTES
            ? BlockCodec.HEADER_BYTES
            : BlockCodec.getBlockLength(bytes, 0);
    if (length > bytes.length) {
      throw BlockCodec.createCorruptionException(
          fileId,
          "the block at offset %d has length %d, past offset %d"
              .formatted(blockOffset, length, blockOffset + bytes.length));
    }
    BlockCodec.verifyBlock(bytes, 0, fileId, new BlockHandle(blockOffset, (int) length));
    return bytes;
  }

  private void appendInput(byte[] bytes) {
    int keptLength = getAvailableBytes();
    input =
        keptLength == 0
            ? bytes
            : Bytes.concatenate(Arrays.copyOfRange(input, inputPosition, input.length), bytes);
    inputPosition = 0;
    prefetch = !followsValue && blockOffset + input.length < endOffset ? readFurtherInput() : null;
    followsValue = false;
  }

  private CompletableFuture<byte[]> readFurtherInput() {
    long offset = blockOffset + getAvailableBytes();
    int length =
        Math.clamp(
            requiredBytes - getAvailableBytes(),
            followsValue ? READ_BYTES_AFTER_VALUE : READ_BYTES,
            MAX_READ_BYTES);
    return fileAccess.read(fileId, offset, (int) Math.min(length, endOffset - offset));
  }

  /**
   * Returns false if the input lacks part of the block, or has a corrupt one. Only data blocks are
   * decoded.
   */
  private boolean decodeNextBlock() {
    long length =
        getAvailableBytes() < BlockCodec.HEADER_BYTES
            ? BlockCodec.HEADER_BYTES
            : BlockCodec.getBlockLength(input, inputPosition);
    if (length > Math.min(endOffset - blockOffset, Integer.MAX_VALUE)) {
      isInputCorrupted = true;
      return false;
    }
    requiredBytes = (int) length;
    if (getAvailableBytes() < requiredBytes) {
      return false;
    }
    int contentLength;
    try {
      contentLength =
          BlockCodec.verifyBlock(
              input, inputPosition, fileId, new BlockHandle(blockOffset, requiredBytes));
    } catch (StoreException _) {
      isInputCorrupted = true;
      return false;
    }
    if (BlockCodec.getKind(input, inputPosition) == BlockCodec.DATA_KIND) {
      if (content.length < contentLength + ColumnarBlock.PADDING_BYTES) {
        content = new byte[contentLength + contentLength / 8 + ColumnarBlock.PADDING_BYTES];
      }
      BlockCodec.extractContent(input, inputPosition, fileId, content);
      entries.reset(content, 0, contentLength);
    }
    skipBytes(
        BlockCodec.getKind(input, inputPosition) == BlockCodec.SKIP_KIND
            ? requiredBytes + Bytes.getInt(input, inputPosition + BlockCodec.HEADER_BYTES)
            : requiredBytes);
    requiredBytes = BlockCodec.HEADER_BYTES;
    return true;
  }

  private void skipBytes(int count) {
    blockOffset += count;
    if (count <= getAvailableBytes()) {
      inputPosition += count;
    } else {
      inputPosition = input.length;
      prefetch = null;
      followsValue = true;
    }
  }

  private int getAvailableBytes() {
    return input.length - inputPosition;
  }
}
