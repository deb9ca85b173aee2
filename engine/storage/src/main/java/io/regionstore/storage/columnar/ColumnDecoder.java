package io.regionstore.storage.columnar;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.storage.row.Bytes;
import java.util.BitSet;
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
  private boolean hasOnlyWords;
  private int nextValueIndex;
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

  boolean isCell() {
    return timestampOffsets != null;
  }

  /** Returns a cell that has only the family and the qualifier. It requires {@link #isCell}. */
  MutationCursor createEmptyCell() {
    var cell = new MutationCursor();
    byte[] emptyCell = copyLiteral(Long.BYTES + 1);
    cell.reset(emptyCell, 0, emptyCell.length);
    cell.advance();
    return cell;
  }

  long[] decodeTimestampOffsets() {
    return requireNonNull(timestampOffsets).decodeRange(0, getVisitCount());
  }

  /** Returns the number of each visit, or null if the values must be parsed. */
  @Nullable DecimalColumn decodeNumbers(NumberSyntax<?> syntax) {
    BitSet tokenIndexes = NumberLocator.findNumberTokens(tokens, syntax);
    if (tokenIndexes == null) {
      return null;
    }
    // No value has two numbers, so a token with as many visits as there are values is in each.
    int firstIndex = tokenIndexes.nextSetBit(0);
    if (firstIndex >= 0 && tokens[firstIndex].getVisitCount() == getVisitCount()) {
      return tokens[firstIndex].decodeDecimals();
    }
    DecimalColumn numbers = DecimalColumn.createEmpty(getVisitCount());
    if (firstIndex >= 0) {
      int[][] valueIndexes = tracePaths(tokens);
      tokenIndexes.stream()
          .forEach(
              index -> numbers.copyNumbers(tokens[index].decodeDecimals(), valueIndexes[index]));
    }
    return numbers;
  }

  /** Decodes the integers of the visits that {@link #selectPaths} has selected. */
  void loadSelectedMutations(@Nullable Projection projection) {
    isIncluded = getStartVisit() < getEndVisit();
    includesValues = true;
    if (isIncluded && timestampOffsets != null && projection != null) {
      isIncluded = projection.columnFilter().test(createEmptyCell());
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
    hasOnlyWords = tokens[0].isSequential();
    for (int index = 1; index < tokens.length && hasOnlyWords; index++) {
      hasOnlyWords = tokens[index].isBareWord();
    }
    nextValueIndex = 0;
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
    if (hasOnlyWords) {
      for (int index = 1; index < tokens.length; index++) {
        position = tokens[index].writeWord(target, position, nextValueIndex);
      }
      nextValueIndex++;
      return position;
    }
    for (int index = tokens[0].takeSuccessor(); index != 0; ) {
      TokenDecoder token = tokens[index];
      position = token.writeToken(target, position, token.getSelectedIndex());
      index = token.takeSuccessor();
    }
    return position;
  }
}
