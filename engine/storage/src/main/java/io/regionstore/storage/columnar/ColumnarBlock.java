package io.regionstore.storage.columnar;

import io.regionstore.runtime.ArrayScope;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a data block, stored by column. Any range of rows and any subset of columns can be
 * decoded alone. Not thread-safe. Methods throw an unchecked exception if the payload is malformed.
 *
 * <pre>
 * payload   = codec:1 directoryLength compressedLength compressedDirectory stream*
 * directory = rowCount keysLength maxEntryLength rowTimestamps columnCount column*
 * </pre>
 *
 * <p>Numbers are varints, in zigzag form if they can be negative. The bit streams of the {@link
 * IntegerSequence}s follow in the order in which the directory names them, each padded to a byte. A
 * row's timestamp is that of its first cell. A row is a {@link PathNode path} through {@link
 * ColumnDecoder columns}, of which the first holds the keys. See
 * journal/decisions/columnar-blocks.md.
 */
public final class ColumnarBlock {
  /** Bytes after the end of the data that loads and stores of whole words may touch. */
  public static final int PADDING_BYTES = 32;

  private final int contentLength;
  private final int rowCount;
  private final int keysLength;
  private final int maxEntryLength;
  private final IntegerSequence rowTimestamps;
  private final ColumnDecoder[] columns;

  /** Non-null while only the column of the keys has been parsed. */
  private @Nullable BlockInput remainingInput;

  private final LengthPrefix deltaLength = new LengthPrefix();

  /**
   * Parses the directory up to the keys. The block is valid as long as {@code arrays}, and does not
   * refer to {@code payload}.
   *
   * @param contentLength the length of all decoded rows
   */
  public ColumnarBlock(Slice payload, int contentLength, ArrayScope arrays)
      throws DataFormatException {
    var input = new BlockInput(payload, arrays);
    this.contentLength = contentLength;
    rowCount = input.readBounded(contentLength);
    keysLength = input.readBounded(contentLength);
    maxEntryLength = input.readBounded(contentLength);
    rowTimestamps = IntegerSequence.readSequence(input, rowCount);
    columns = new ColumnDecoder[input.readLength()];
    parseColumn(input, 0);
    remainingInput = input;
  }

  private void parseColumn(BlockInput input, int index) {
    columns[index] =
        new ColumnDecoder(
            input, index + 1 < columns.length ? index + 1 : 0, rowCount, contentLength);
  }

  private void parseValueColumns() {
    BlockInput input = remainingInput;
    remainingInput = null;
    for (int index = 1; input != null && index < columns.length; index++) {
      parseColumn(input, index);
    }
  }

  public int getContentLength() {
    return contentLength;
  }

  /** Returns null if a row has a mutation that is no cell, or two versions of a column. */
  public @Nullable List<CellColumn> listCellColumns() {
    parseValueColumns();
    boolean isChain = columns[0].isSequential();
    for (int index = 1; index < columns.length; index++) {
      if (!columns[index].isCell()) {
        return null;
      }
      isChain &= columns[index].isSequential();
    }
    int[][] rowIndexes = isChain ? null : PathNode.tracePaths(columns);
    long[] timestamps = rowTimestamps.decodeRange(0, rowCount);
    var cellColumns = new ArrayList<CellColumn>(columns.length);
    for (int index = 1; index < columns.length; index++) {
      int[] cellRows = rowIndexes == null ? null : rowIndexes[index];
      for (int visit = 1; cellRows != null && visit < cellRows.length; visit++) {
        if (cellRows[visit] == cellRows[visit - 1]) {
          return null;
        }
      }
      cellColumns.add(new CellColumn(columns[index], timestamps, cellRows));
    }
    return cellColumns;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the array length that {@link #decodeKeys} needs. */
  public int getKeysCapacity() {
    return keysLength + PADDING_BYTES;
  }

  /** Returns the array length that {@link #decodeRows} needs for {@code selectedRowCount} rows. */
  public int getRowsCapacity(int selectedRowCount) {
    return (int) Math.min(contentLength, (long) selectedRowCount * maxEntryLength) + PADDING_BYTES;
  }

  /**
   * Writes an entry with an empty value for each row. Returns their offsets, and then their end.
   */
  public int[] decodeKeys(byte[] target) {
    int[] entryOffsets = new int[rowCount + 1];
    ColumnDecoder keys = columns[0];
    keys.loadValues(0, rowCount);
    int position = 0;
    for (int index = 1; index <= rowCount; index++) {
      position = keys.writeField(target, position);
      target[position++] = 0;
      entryOffsets[index] = position;
    }
    return entryOffsets;
  }

  /**
   * Writes the entries of the rows in [startIndex, endIndex). Returns their offsets, and then their
   * end. Without a {@code projection}, they are the bytes that were encoded.
   */
  public int[] decodeRows(
      int startIndex, int endIndex, @Nullable Projection projection, byte[] target) {
    parseValueColumns();
    // A retention version states the length of the mutations after it, so none may be omitted.
    boolean isProjected =
        projection != null && Arrays.stream(columns).noneMatch(ColumnDecoder::isRetentionVersion);
    PathNode.selectPaths(columns, startIndex, endIndex);
    for (ColumnDecoder column : columns) {
      column.loadSelectedMutations(isProjected ? projection : null);
    }
    long[] timestamps = rowTimestamps.decodeRange(startIndex, endIndex);
    int[] entryOffsets = new int[timestamps.length + 1];
    for (int index = 0; index < timestamps.length; index++) {
      entryOffsets[index + 1] = writeEntry(target, entryOffsets[index], timestamps[index]);
    }
    return entryOffsets;
  }

  private int writeEntry(byte[] target, int offset, long timestampMicros) {
    int deltaOffset = columns[0].writeField(target, offset);
    int position = deltaLength.getContentOffset(deltaOffset);
    for (int index = columns[0].takeSuccessor(); index != 0; ) {
      ColumnDecoder column = columns[index];
      position = column.writeMutation(target, position, timestampMicros);
      index = column.takeSuccessor();
    }
    return deltaLength.finishField(target, deltaOffset, position);
  }
}
