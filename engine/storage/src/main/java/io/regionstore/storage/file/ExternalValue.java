package io.regionstore.storage.file;

import com.google.protobuf.ByteString;
import io.regionstore.storage.cache.BlockId;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellHeaders;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.RetentionVersions;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A large delta or result that has a block of its own, and is loaded only when it is needed. A
 * cursor that passes it, or that waits at it for other cursors, therefore holds only its pointer.
 *
 * <pre>
 * pointer = 0xff hasRowDelete:1 blockOffset:8 blockLength:4 valueLength:4 outline?
 * </pre>
 *
 * <p>The pointer takes the value's position in the data block. A value that looks like a pointer is
 * always external.
 *
 * @param outline the delta's {@link CellHeaders outline}. Results, deltas of many mutations and
 *     files of format version 1 have none
 */
public record ExternalValue(
    long fileId,
    BlockHandle handle,
    int length,
    boolean hasRowDelete,
    @Nullable ByteString outline) {
  private static final byte TAG = (byte) 0xff;
  private static final int HANDLE_OFFSET = 2;
  private static final int LENGTH_OFFSET = HANDLE_OFFSET + BlockHandle.ENCODED_BYTES;
  private static final int POINTER_BYTES = LENGTH_OFFSET + Integer.BYTES;
  private static final int MAX_INLINE_BLOCK_COUNT = 32;
  private static final int MAX_INLINE_BYTES = 256 << 10;

  /** The bytes of an external value, in memory. */
  public record Content(Slice value, CellIndex cellIndex) implements Cacheable {
    @Override
    public long getSizeBytes() {
      return value.getLength();
    }
  }

  /** Returns the length above which a value is external, in a file with the given block size. */
  public static int getMaxInlineBytes(int blockBytes) {
    return Math.min(MAX_INLINE_BLOCK_COUNT * blockBytes, MAX_INLINE_BYTES);
  }

  public static boolean isPointer(Slice value) {
    return value.getLength() >= POINTER_BYTES && value.getArray()[value.getOffset()] == TAG;
  }

  /**
   * {@code value} is stored at {@code handle}. It is a delta if {@code isRow}, or else a result.
   */
  static Slice encodePointer(BlockHandle handle, Slice value, boolean isRow) {
    Slice outline = isRow ? CellHeaders.createOutline(value) : null;
    byte[] outlineBytes = outline == null ? Bytes.EMPTY : outline.toByteArray();
    return Slice.wrap(
        ByteBuffer.allocate(POINTER_BYTES + outlineBytes.length)
            .put(TAG)
            .put((byte) (isRow && RetentionVersions.hasRowDelete(value) ? 1 : 0))
            .putLong(handle.offset())
            .putInt(handle.length())
            .putInt(value.getLength())
            .put(outlineBytes)
            .array());
  }

  static ExternalValue decodePointer(long fileId, Slice pointer) {
    byte[] array = pointer.getArray();
    int outlineLength = pointer.getLength() - POINTER_BYTES;
    return new ExternalValue(
        fileId,
        BlockHandle.decode(array, pointer.getOffset() + HANDLE_OFFSET),
        Bytes.getInt(array, pointer.getOffset() + LENGTH_OFFSET),
        array[pointer.getOffset() + 1] != 0,
        outlineLength == 0
            ? null
            : ByteString.copyFrom(array, pointer.getOffset() + POINTER_BYTES, outlineLength));
  }

  public BlockId getBlockId() {
    return new BlockId(fileId, handle.offset());
  }

  /** Verifies and decodes the value's block. */
  public Content decodeContent(byte[] block) {
    BlockCodec.verifyBlock(block, 0, fileId, handle);
    return (Content) BlockCodec.decodeBlock(block, 0, fileId);
  }
}
