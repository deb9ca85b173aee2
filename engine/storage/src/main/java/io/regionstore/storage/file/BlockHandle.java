package io.regionstore.storage.file;

import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import java.util.List;

/** The position of a stored block, header included. It is encoded as {@code offset:8 length:4}. */
public record BlockHandle(long offset, int length) {
  static final int ENCODED_BYTES = Long.BYTES + Integer.BYTES;

  /** Returns the bytes of consecutive handles, which are the value of an index entry. */
  static Slice encodeHandles(List<BlockHandle> handles) {
    ByteBuffer buffer = ByteBuffer.allocate(handles.size() * ENCODED_BYTES);
    handles.forEach(handle -> buffer.putLong(handle.offset).putInt(handle.length));
    return Slice.wrap(buffer.array());
  }

  static BlockHandle decode(byte[] array, int arrayOffset) {
    return new BlockHandle(
        Bytes.getLong(array, arrayOffset), Bytes.getInt(array, arrayOffset + Long.BYTES));
  }

  public long getEndOffset() {
    return offset + length;
  }
}
