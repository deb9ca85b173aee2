package io.regionstore.storage.columnar;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes {@link ColumnarBlock}s. Each block is self-contained, but the encoder keeps the columns
 * and tokens of earlier blocks, which predict those of the next. Not thread-safe.
 */
public final class ColumnarEncoder {
  private static final int MAX_COLUMN_COUNT = 1024;

  /** Bounds the memory of the tokens that are kept between blocks. */
  private static final int MAX_RETAINED_TOKEN_COUNT = 8192;

  private final Map<ByteString, ColumnEncoder> columnsByHeader = new HashMap<>();
  private final PathRecorder<ColumnEncoder> paths = new PathRecorder<>();
  private final LongList rowTimestamps = new LongList();
  private final BlockOutput output = new BlockOutput();
  private final AdaptiveCompressor compressor = new AdaptiveCompressor();
  private final MutationCursor mutation = new MutationCursor();
  private ColumnEncoder keyColumn = new ColumnEncoder(Bytes.EMPTY);
  private long rowTimestampMicros;

  /**
   * Encodes {@code rows}, which are one or more entries of a data block, into {@code payload}.
   * Returns false if they have too many columns.
   */
  public boolean encodeBlock(ByteWriter rows, ByteWriter payload) {
    rows.reserve(ColumnarBlock.PADDING_BYTES);
    paths.getVisitedNodes().forEach(ColumnEncoder::clearValues);
    paths.startBlock(keyColumn);
    output.clear();
    if (!splitRows(rows)) {
      resetModel();
      return false;
    }
    IntegerEncoder.writeSequence(output, rowTimestamps);
    output.writeUnsigned(paths.getVisitedNodes().size());
    for (ColumnEncoder column : paths.getVisitedNodes()) {
      paths.writeEdges(output, column);
      column.writeColumn(output, rows.getArray());
    }
    output.writePayload(compressor, payload);
    if (columnsByHeader.size() > paths.getVisitedNodes().size() + MAX_COLUMN_COUNT / 4
        || columnsByHeader.values().stream().mapToInt(ColumnEncoder::getTokenCount).sum()
            > MAX_RETAINED_TOKEN_COUNT) {
      resetModel();
    }
    return getDirectoryLength() <= BlockInput.MAX_DIRECTORY_BYTES;
  }

  /** Returns the bytes that any read of the last block has to decompress. */
  public int getDirectoryLength() {
    return output.getDirectoryLength();
  }

  /** Discards all columns and tokens, so that the next block selects its tokenizers again. */
  public void resetModel() {
    columnsByHeader.clear();
    keyColumn = new ColumnEncoder(Bytes.EMPTY);
  }

  /** Distributes the rows over the columns, and writes their count and sizes. */
  private boolean splitRows(ByteWriter rows) {
    rowTimestamps.clear();
    rowTimestampMicros = 0;
    var field = new Slice();
    int keysLength = 0;
    int maxEntryLength = 0;
    for (int offset = 0; offset < rows.getLength(); offset = field.getEndOffset()) {
      field.readField(rows.getArray(), offset);
      keyColumn.addValue(field.getOffset(), field.getEndOffset());
      keysLength += field.getEndOffset() - offset + 1;
      field.readField(rows.getArray(), field.getEndOffset());
      maxEntryLength = Math.max(maxEntryLength, field.getEndOffset() - offset);
      if (!splitMutations(field)) {
        return false;
      }
    }
    output.writeUnsigned(rowTimestamps.getCount());
    output.writeUnsigned(keysLength);
    output.writeUnsigned(maxEntryLength);
    return true;
  }

  private boolean splitMutations(Slice delta) {
    ColumnEncoder column = keyColumn;
    boolean hasCell = false;
    mutation.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    while (mutation.advance()) {
      int endOffset = mutation.getOffset() + mutation.getLength();
      int qualifierEnd = mutation.getQualifierOffset() + mutation.getQualifierLength();
      if (mutation.getType() == MutationType.SET_CELL
          && mutation.getValueOffset()
              == qualifierEnd + Long.BYTES + Bits.getVarintLength(mutation.getValueLength())) {
        rowTimestampMicros = hasCell ? rowTimestampMicros : mutation.getTimestampMicros();
        hasCell = true;
        column = appendColumn(column, qualifierEnd - mutation.getOffset());
        column.addTimestampOffset(mutation.getTimestampMicros() - rowTimestampMicros);
        column.addValue(mutation.getValueOffset(), endOffset);
      } else {
        column = appendColumn(column, ColumnDecoder.TAG_BYTES);
        column.addValue(mutation.getOffset() + ColumnDecoder.TAG_BYTES, endOffset);
      }
      if (columnsByHeader.size() > MAX_COLUMN_COUNT) {
        return false;
      }
    }
    paths.addEdge(column, keyColumn);
    rowTimestamps.addValue(rowTimestampMicros);
    return true;
  }

  /** Continues the row at the column whose header starts the current mutation. */
  private ColumnEncoder appendColumn(ColumnEncoder previous, int headerLength) {
    byte[] content = mutation.getArray();
    ColumnEncoder column = previous.getLastSuccessor();
    if (column == null
        || Bytes.compareRanges(
                column.getHeader(),
                0,
                column.getHeader().length,
                content,
                mutation.getOffset(),
                headerLength)
            != 0) {
      column =
          columnsByHeader.computeIfAbsent(
              ByteString.copyFrom(content, mutation.getOffset(), headerLength),
              header -> new ColumnEncoder(header.toByteArray()));
    }
    paths.addEdge(previous, column);
    return column;
  }
}
