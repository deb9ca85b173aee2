package io.regionstore.storage.columnar;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.storage.row.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column of a block.
 *
 * <pre>
 * column = edges headerLength header timestampOffsets? tokenCount token*
 * </pre>
 *
 * <p>The column of the keys has no header. That of a cell has its tag, family and qualifier, and an
 * {@link IntegerSequence} of its timestamps minus their rows'. Any other mutation has its tag as
 * the header, and the rest as the value. A value is a path through {@link TokenDecoder tokens}, of
 * which the first is empty.
 */
final class ColumnDecoder extends LiteralNode {
  static final int TAG_BYTES = 1;

  private static final long[] NO_OFFSETS = {};

  private final @Nullable IntegerSequence timestampOffsets;
  private final TokenDecoder[] tokens;
  private final LengthPrefix valueLength = new LengthPrefix();
  private long[] selectedOffsets = NO_OFFSETS;
  private @Nullable ValueBatch batch;
  private boolean isIncluded;
  private boolean includesValues;

  ColumnDecoder(BlockInput input, int nextIndex, int rowCount, int contentLength) {
    super(input, nextIndex, rowCount, contentLength);
    timestampOffsets =
        getLiteralLength() > TAG_BYTES
            ? IntegerSequence.readSequence(input, getVisitCount())
            : null;
    tokens = new TokenDecoder[input.readLength()];
    for (int index = 0; index < tokens.length; index++) {
      tokens[index] =
          new TokenDecoder(input, index + 1 < tokens.length ? index + 1 : 0, getVisitCount());
    }
  }

  boolean isRetentionVersion() {
    return getLiteralLength() == TAG_BYTES
        && copyLiteral(0)[0] == PackedMutations.RETENTION_VERSION_TAG;
  }

  /** Decodes the integers of the visits that {@link #selectPaths} has selected. */
  void loadSelectedMutations(@Nullable Projection projection) {
    isIncluded = getStartVisit() < getEndVisit();
    includesValues = true;
    if (isIncluded && timestampOffsets != null && projection != null) {
      var cell = new MutationCursor();
      byte[] emptyCell = copyLiteral(Long.BYTES + 1);
      cell.reset(emptyCell, 0, emptyCell.length);
      isIncluded = cell.advance() && projection.columnFilter().test(cell);
      includesValues = projection.needsValues();
    }
    if (isIncluded && timestampOffsets != null) {
      selectedOffsets = timestampOffsets.decodeRange(getStartVisit(), getEndVisit());
    }
    if (isIncluded && includesValues) {
      loadValues(getStartVisit(), getEndVisit());
    }
  }

  /** Prepares {@link #writeField} for the values with indexes in [startIndex, endIndex). */
  void loadValues(int startIndex, int endIndex) {
    selectPaths(tokens, startIndex, endIndex);
    for (TokenDecoder token : tokens) {
      token.loadSelectedFields();
    }
    batch = ValueBatch.createIfFaster(tokens, endIndex - startIndex);
  }

  /** Writes the mutation of the current visit, if it is included, and returns its end offset. */
  int writeMutation(byte[] target, int offset, long rowTimestampMicros) {
    if (!isIncluded) {
      return offset;
    }
    int position = writeLiteral(target, offset);
    if (timestampOffsets == null) {
      return writeValue(target, position);
    }
    Bytes.setLong(target, position, rowTimestampMicros + selectedOffsets[getSelectedIndex()]);
    position += Long.BYTES;
    return includesValues ? writeField(target, position) : Bits.writeVarint(target, position, 0);
  }

  /** Writes the next value with its length, and returns its end offset. */
  int writeField(byte[] target, int offset) {
    return valueLength.finishField(
        target, offset, writeValue(target, valueLength.getContentOffset(offset)));
  }

  private int writeValue(byte[] target, int offset) {
    if (batch != null) {
      return batch.copyNextValue(target, offset);
    }
    int position = offset;
    for (int index = tokens[0].takeSuccessor(); index != 0; ) {
      TokenDecoder token = tokens[index];
      position = token.writeToken(target, position, token.getSelectedIndex());
      index = token.takeSuccessor();
    }
    return position;
  }
}
