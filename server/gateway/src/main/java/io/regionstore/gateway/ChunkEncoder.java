package io.regionstore.gateway;

import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.StringValue;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows as the cell chunks of {@code ReadRows}. A chunk omits the key, family and qualifier
 * that it shares with the one before it, and a long value spans several chunks.
 *
 * <p>It encodes one response at a time, since the chunks of a wide row take many times its size.
 */
final class ChunkEncoder {
  /** Keeps every response below gRPC's default limit of 4 MiB. */
  private static final int MAX_FRAGMENT_BYTES = 1 << 20;

  /** A response of this size is serialized while its values are still in the processor's cache. */
  private static final int TARGET_RESPONSE_BYTES = 64 << 10;

  private static final int MAX_CONTINUATION_BYTES = 3;

  private final Deque<Row> remainingRows = new ArrayDeque<>();
  private Iterator<Cell> remainingCells = Collections.emptyIterator();

  /** The cell of the latest chunk, or null between rows. */
  private @Nullable Cell currentCell;

  /** The bytes of the current value that are encoded, or 0 between cells. */
  private int valueOffset;

  /** Each row has at least one cell. */
  void addRows(List<Row> rows) {
    remainingRows.addAll(rows);
  }

  boolean hasNextResponse() {
    return currentCell != null || !remainingRows.isEmpty();
  }

  ReadRowsResponse encodeNextResponse() {
    var response = ReadRowsResponse.newBuilder();
    for (int sizeBytes = 0; sizeBytes < TARGET_RESPONSE_BYTES && hasNextResponse(); ) {
      CellChunk chunk = encodeNextChunk();
      response.addChunks(chunk);
      sizeBytes +=
          CodedOutputStream.computeMessageSize(ReadRowsResponse.CHUNKS_FIELD_NUMBER, chunk);
    }
    return response.build();
  }

  void discardRows() {
    remainingRows.clear();
    endRow();
  }

  private CellChunk encodeNextChunk() {
    CellChunk.Builder chunk = CellChunk.newBuilder();
    if (currentCell == null || valueOffset == 0) {
      currentCell = startNextCell(chunk, currentCell);
    }
    byte[] value = currentCell.value();
    int endOffset = findFragmentEnd(value, valueOffset);
    chunk.setValue(UnsafeByteOperations.unsafeWrap(value, valueOffset, endOffset - valueOffset));
    if (endOffset < value.length) {
      chunk.setValueSize(value.length);
      valueOffset = endOffset;
    } else if (remainingCells.hasNext()) {
      valueOffset = 0;
    } else {
      chunk.setCommitRow(true);
      endRow();
    }
    return chunk.build();
  }

  private void endRow() {
    remainingCells = Collections.emptyIterator();
    currentCell = null;
    valueOffset = 0;
  }

  private Cell startNextCell(CellChunk.Builder chunk, @Nullable Cell previous) {
    if (previous == null) {
      Row row = remainingRows.removeFirst();
      remainingCells = row.iterateCells();
      chunk.setRowKey(UnsafeByteOperations.unsafeWrap(row.getKey()));
    }
    Cell cell = remainingCells.next();
    chunk.setTimestampMicros(cell.timestampMicros());
    if (previous == null || !cell.family().equals(previous.family())) {
      chunk.setFamilyName(StringValue.of(cell.family()));
    }
    if (previous == null
        || chunk.hasFamilyName()
        || !Arrays.equals(cell.qualifier(), previous.qualifier())) {
      chunk.setQualifier(BytesValue.of(UnsafeByteOperations.unsafeWrap(cell.qualifier())));
    }
    if (!cell.label().isEmpty()) {
      chunk.addLabels(cell.label());
    }
    return cell;
  }

  /**
   * Google's Node client decodes each fragment separately, so none ends inside a UTF-8 character.
   */
  private static int findFragmentEnd(byte[] value, int startOffset) {
    int maxEndOffset = startOffset + MAX_FRAGMENT_BYTES;
    if (maxEndOffset >= value.length) {
      return value.length;
    }
    for (int endOffset = maxEndOffset;
        endOffset >= maxEndOffset - MAX_CONTINUATION_BYTES;
        endOffset--) {
      boolean isContinuationByte = (value[endOffset] & 0xc0) == 0x80;
      if (!isContinuationByte) {
        return endOffset;
      }
    }
    return maxEndOffset;
  }
}
