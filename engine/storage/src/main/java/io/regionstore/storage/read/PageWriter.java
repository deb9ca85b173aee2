package io.regionstore.storage.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.row.Slice;

/**
 * Encodes the rows of scan pages, one page after another. A row is encoded as an entry of a {@link
 * SortedBlock} is, so a page can refer to consecutive rows of a block instead of copying them.
 */
public final class PageWriter {
  private static final int MIN_SHARED_BYTES = 1 << 10;

  /** A page keeps no block reachable that is more than this many times its part of it. */
  private static final int MAX_RETENTION_FACTOR = 8;

  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  /** The start of the page, which {@link #buffer} continues. */
  private ByteString sharedPart = ByteString.EMPTY;

  private ByteWriter buffer = new ByteWriter(0);
  private int rowCount;
  private ArrayScope arrays = ArrayScope.UNPOOLED;

  static ByteWriter resetBuffer(ByteWriter buffer) {
    buffer.truncate(0);
    return buffer.getArray().length > MAX_RETAINED_BUFFER_BYTES ? new ByteWriter(0) : buffer;
  }

  /** Begins a page that is valid as long as the arrays of {@code pageArrays}. */
  void startPage(ArrayScope pageArrays) {
    clear();
    arrays = pageArrays;
  }

  void clear() {
    arrays = ArrayScope.UNPOOLED;
    rowCount = 0;
    sharedPart = ByteString.EMPTY;
    buffer = resetBuffer(buffer);
  }

  int getLength() {
    return sharedPart.size() + buffer.getLength();
  }

  int getRowCount() {
    return rowCount;
  }

  void appendRow(Slice key, Slice cells) {
    rowCount++;
    key.writeField(buffer);
    cells.writeField(buffer);
  }

  /** Appends the entries from {@code firstIndex} through {@code lastIndex}, which may be lower. */
  public void appendEntries(SortedBlock block, int firstIndex, int lastIndex) {
    rowCount += Math.abs(lastIndex - firstIndex) + 1;
    byte[] content = block.getContent();
    for (int index = firstIndex; index > lastIndex; index--) {
      int offset = block.getEntryOffset(index);
      buffer.writeBytes(content, offset, block.getEntryOffset(index + 1) - offset);
    }
    int offset = block.getEntryOffset(Math.min(firstIndex, lastIndex));
    int length = block.getEntryOffset(lastIndex + 1) - offset;
    if (length >= Math.max(MIN_SHARED_BYTES, content.length / MAX_RETENTION_FACTOR)) {
      sharedPart = toByteString().concat(UnsafeByteOperations.unsafeWrap(content, offset, length));
      buffer.truncate(0);
    } else {
      buffer.writeBytes(content, offset, length);
    }
  }

  ByteString toByteString() {
    int length = buffer.getLength();
    if (length == 0) {
      return sharedPart;
    }
    byte[] copy = arrays.acquireArray(length);
    System.arraycopy(buffer.getArray(), 0, copy, 0, length);
    return sharedPart.concat(UnsafeByteOperations.unsafeWrap(copy, 0, length));
  }
}
