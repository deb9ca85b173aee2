package io.regionstore.storage.file;

import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.columnar.Projection;
import io.regionstore.storage.row.Slice;
import java.util.function.Function;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes parts of a file's {@link ColumnarBlock} into {@link SortedBlock}s. Its methods throw
 * {@code CORRUPTED} if the payload is malformed.
 */
record ColumnarRows(long fileId, ColumnarBlock block, int contentLength) {
  static ColumnarRows parsePayload(
      long fileId, Slice payload, int contentLength, ArrayScope arrays) {
    try {
      return new ColumnarRows(
          fileId, new ColumnarBlock(payload, contentLength, arrays), contentLength);
    } catch (DataFormatException | RuntimeException exception) {
      throw createCorruptionException(fileId, exception);
    }
  }

  /** Returns a block with all keys and empty values, which refers to these rows. */
  SortedBlock decodeKeys(ArrayScope arrays) {
    try {
      byte[] content = arrays.acquireArray(block.getKeysCapacity());
      return new SortedBlock(content, block.decodeKeys(content), this);
    } catch (RuntimeException exception) {
      throw createCorruptionException(fileId, exception);
    }
  }

  SortedBlock decodeRows(
      int startIndex, int endIndex, @Nullable Projection projection, ArrayScope arrays) {
    byte[] content = arrays.acquireArray(block.getRowsCapacity(endIndex - startIndex));
    return new SortedBlock(content, writeRows(startIndex, endIndex, projection, content), null);
  }

  /** See {@link ColumnarBlock#decodeRows}. */
  int[] writeRows(int startIndex, int endIndex, @Nullable Projection projection, byte[] target) {
    try {
      return block.decodeRows(startIndex, endIndex, projection, target);
    } catch (RuntimeException exception) {
      throw createCorruptionException(fileId, exception);
    }
  }

  /** Returns the result of {@code decoder}, whose only failure is a malformed payload. */
  <T> @Nullable T decodeColumns(Function<ColumnarBlock, @Nullable T> decoder) {
    try {
      return decoder.apply(block);
    } catch (RuntimeException exception) {
      throw createCorruptionException(fileId, exception);
    }
  }

  /** Writes all rows to {@code target}, which has {@link ColumnarBlock#PADDING_BYTES} to spare. */
  void writeContent(byte[] target) {
    int actualLength = writeRows(0, block.getRowCount(), null, target)[block.getRowCount()];
    if (actualLength != contentLength) {
      throw BlockCodec.createCorruptionException(
          fileId,
          "a columnar block has %d bytes, expected %d".formatted(actualLength, contentLength));
    }
  }

  private static StoreException createCorruptionException(long fileId, Exception cause) {
    return BlockCodec.createCorruptionException(fileId, "a columnar block is malformed: " + cause);
  }
}
