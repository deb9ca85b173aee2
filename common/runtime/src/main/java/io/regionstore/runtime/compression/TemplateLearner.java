package io.regionstore.runtime.compression;

import static io.regionstore.runtime.compression.TemplateField.BINARY;
import static io.regionstore.runtime.compression.TemplateField.DECIMAL;
import static io.regionstore.runtime.compression.TemplateField.LOWER_HEX;
import static io.regionstore.runtime.compression.TemplateField.UPPER_HEX;
import static io.regionstore.runtime.compression.TemplateField.WORD;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Derives a {@link RecordTemplate} from a sample, by advancing through several records together.
 * Bytes on which they agree are literals. Numbers are fields even if they agree, so that a later
 * change of their width does not misalign the rest of the record.
 */
final class TemplateLearner {
  private static final int MAX_SAMPLED_RECORD_COUNT = 32;

  /** One record in this many may disagree with the others. */
  private static final int OUTLIER_DIVISOR = 6;

  /** A shorter constant string of hexadecimal digits is probably a word or a decimal. */
  private static final int MIN_CONSTANT_HEX_WIDTH = 6;

  /** A decimal keeps this many characters if its constant prefix has several. */
  private static final int MIN_DECIMAL_SUFFIX_WIDTH = 3;

  private static final int NO_VALUE = -1;

  private final byte[] source;
  private final int[] positions;
  private final int[] endOffsets;
  private final int[] runLengths;
  private final int[] votes;
  private final int quorum;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final ByteArrayOutputStream literal = new ByteArrayOutputStream();
  private int fieldCount;
  private int binaryWidth;
  private int binaryChangeClass;

  /** The previous byte if it is in a literal, or else {@link #NO_VALUE}. */
  private int previousByte;

  private TemplateLearner(byte[] source, int[] anchorOffsets) {
    this.source = source;
    int recordCount = Math.min(MAX_SAMPLED_RECORD_COUNT, anchorOffsets.length - 1);
    positions = new int[recordCount];
    endOffsets = new int[recordCount];
    // Pairs of adjacent records show which fields usually change, and their spread which ever do.
    for (int index = 0; index < recordCount; index++) {
      int anchorIndex = (index - index % 2) * (anchorOffsets.length - 1) / recordCount + index % 2;
      positions[index] = anchorOffsets[anchorIndex];
      endOffsets[index] = anchorOffsets[anchorIndex + 1];
    }
    runLengths = new int[recordCount];
    votes = new int[recordCount];
    quorum = recordCount - recordCount / OUTLIER_DIVISOR;
  }

  /** Returns the encoded template of the records that start with {@code anchor}, if several do. */
  static byte @Nullable [] learnTemplate(byte[] source, int offset, int length, long anchor) {
    int[] anchorOffsets = new int[length / Long.BYTES];
    int anchorCount = 0;
    for (int position = offset; position <= offset + length - Long.BYTES; ) {
      if (Words.getWord(source, position) == anchor) {
        anchorOffsets[anchorCount++] = position;
        position += Long.BYTES;
      } else {
        position++;
      }
    }
    return anchorCount < AnchorFinder.MIN_RECORD_COUNT
        ? null
        : new TemplateLearner(source, Arrays.copyOf(anchorOffsets, anchorCount)).buildTemplate();
  }

  private byte[] buildTemplate() {
    output.write(0);
    for (int index = 0; index < Long.BYTES; index++) {
      appendLiteralByte(Byte.toUnsignedInt(source[positions[0]]));
    }
    // A step ends up to two fields, and one more ends the template.
    while (fieldCount + 3 <= RecordTemplate.MAX_FIELD_COUNT && countUnfinishedRecords() >= quorum) {
      appendNextElement();
    }
    finishBinaryField();
    byte[] template = output.toByteArray();
    template[0] = (byte) fieldCount;
    return template;
  }

  private void appendNextElement() {
    for (int index = 0; index < votes.length; index++) {
      votes[index] = getByte(index, 0);
    }
    int commonByte = findQuorumValue(votes);
    if (tryAppendHex(LOWER_HEX, commonByte)
        || tryAppendHex(UPPER_HEX, commonByte)
        || tryAppendDecimal(commonByte)) {
      return;
    }
    if (commonByte != NO_VALUE) {
      appendLiteralByte(commonByte);
    } else if (measureRuns(WORD, TemplateField.MAX_VARIABLE_WIDTH) && haveCommonTerminator()) {
      appendRuns(WORD, runLengths[0]);
    } else {
      appendBinaryByte();
    }
  }

  private boolean tryAppendHex(int type, int commonByte) {
    boolean isConstant = commonByte != NO_VALUE;
    if ((isConstant
            && (!TemplateField.contains(type, commonByte)
                || TemplateField.contains(type, previousByte)))
        || !measureRuns(type, TemplateField.MAX_FIXED_WIDTH)) {
      return false;
    }
    int width = findQuorumValue(runLengths);
    if (width < (isConstant ? MIN_CONSTANT_HEX_WIDTH : 2) || !hasLetterInRun(type)) {
      return false;
    }
    Arrays.fill(runLengths, width);
    appendRuns(type, width);
    return true;
  }

  /** Leaves a constant prefix of a varying number to the literal. */
  private boolean tryAppendDecimal(int commonByte) {
    if ((commonByte != NO_VALUE && !TemplateField.contains(DECIMAL, commonByte))
        || !measureRuns(DECIMAL, TemplateField.MAX_VARIABLE_WIDTH)
        || !haveCommonTerminator()) {
      return false;
    }
    int commonWidth = findQuorumValue(runLengths);
    boolean isInText = previousByte >= ' ' && previousByte <= '~';
    if (commonByte != NO_VALUE && commonWidth == 1 && (!isInText || commonByte < '0')) {
      return false;
    }
    int minSuffixWidth =
        TemplateField.contains(DECIMAL, previousByte) ? MIN_DECIMAL_SUFFIX_WIDTH : 1;
    if (commonByte != NO_VALUE && commonWidth > minSuffixWidth && !haveCommonBytes(commonWidth)) {
      return false;
    }
    appendRuns(DECIMAL, runLengths[0]);
    return true;
  }

  /** Sets {@link #runLengths}, and returns whether most records have a run of {@code type}. */
  private boolean measureRuns(int type, int maxLength) {
    int runCount = 0;
    for (int index = 0; index < positions.length; index++) {
      int length = 0;
      while (length < maxLength && TemplateField.contains(type, getByte(index, length))) {
        length++;
      }
      runLengths[index] = length;
      runCount += length > 0 ? 1 : 0;
    }
    return 2 * runCount > positions.length;
  }

  private boolean hasLetterInRun(int hexType) {
    int letterCount = 0;
    for (int index = 0; index < positions.length; index++) {
      for (int offset = 0; offset < runLengths[index]; offset++) {
        if (getByte(index, offset) >= hexType) {
          letterCount++;
          break;
        }
      }
    }
    return letterCount > positions.length - quorum;
  }

  private boolean haveCommonTerminator() {
    for (int index = 0; index < votes.length; index++) {
      // A run that ends its record is followed by the next anchor.
      votes[index] =
          Byte.toUnsignedInt(
              source[Math.min(positions[index] + runLengths[index], endOffsets[index])]);
    }
    return findQuorumValue(votes) != NO_VALUE;
  }

  private boolean haveCommonBytes(int length) {
    for (int offset = 0; offset < length; offset++) {
      for (int index = 0; index < votes.length; index++) {
        votes[index] = getByte(index, offset);
      }
      if (findQuorumValue(votes) == NO_VALUE) {
        return false;
      }
    }
    return true;
  }

  /** Returns the value that a quorum has, by the Boyer-Moore majority vote. */
  private int findQuorumValue(int[] values) {
    int candidate = NO_VALUE;
    int lead = 0;
    for (int value : values) {
      candidate = lead == 0 ? value : candidate;
      lead += value == candidate ? 1 : -1;
    }
    int count = 0;
    for (int value : values) {
      count += value == candidate ? 1 : 0;
    }
    return count >= quorum ? candidate : NO_VALUE;
  }

  private int getByte(int recordIndex, int offset) {
    int position = positions[recordIndex] + offset;
    return position < endOffsets[recordIndex] ? Byte.toUnsignedInt(source[position]) : NO_VALUE;
  }

  private int countUnfinishedRecords() {
    int count = 0;
    for (int index = 0; index < positions.length; index++) {
      count += positions[index] < endOffsets[index] ? 1 : 0;
    }
    return count;
  }

  private void appendLiteralByte(int value) {
    if (binaryWidth > 0 || literal.size() == RecordTemplate.MAX_LITERAL_BYTES) {
      finishBinaryField();
    }
    literal.write(value);
    advanceByOneByte(value);
  }

  private void appendBinaryByte() {
    Arrays.fill(runLengths, 1);
    int changeClass = classifyChanges();
    if (binaryWidth == TemplateField.MAX_FIXED_WIDTH) {
      finishBinaryField();
    }
    binaryChangeClass = Math.max(binaryChangeClass, changeClass);
    binaryWidth++;
    advanceByOneByte(NO_VALUE);
  }

  private void advanceByOneByte(int value) {
    previousByte = value;
    for (int index = 0; index < positions.length; index++) {
      positions[index]++;
    }
  }

  /** Appends a field, and advances each record past its run. */
  private void appendRuns(int type, int width) {
    if (binaryWidth > 0) {
      finishBinaryField();
    }
    finishField(type, width, classifyChanges());
    previousByte = NO_VALUE;
    for (int index = 0; index < positions.length; index++) {
      positions[index] += runLengths[index];
    }
  }

  /** Returns the change class of the runs, from how many differ from their predecessors. */
  private int classifyChanges() {
    int changeCount = 0;
    int changedPairCount = 0;
    for (int index = 1; index < positions.length; index++) {
      int offset = 0;
      while (offset < runLengths[index] && getByte(index, offset) == getByte(index - 1, offset)) {
        offset++;
      }
      if (offset < runLengths[index]) {
        changeCount++;
        changedPairCount += index % 2;
      }
    }
    return 3 * changedPairCount > positions.length
        ? TemplateField.CHANGES_USUALLY
        : Math.min(changeCount, TemplateField.CHANGES_SOMETIMES);
  }

  private void finishBinaryField() {
    finishField(BINARY, binaryWidth, binaryChangeClass);
    binaryWidth = 0;
    binaryChangeClass = 0;
  }

  private void finishField(int type, int width, int changeClass) {
    output.write(literal.size());
    output.writeBytes(literal.toByteArray());
    output.write(type);
    output.write(width);
    output.write(changeClass);
    literal.reset();
    fieldCount++;
  }
}
