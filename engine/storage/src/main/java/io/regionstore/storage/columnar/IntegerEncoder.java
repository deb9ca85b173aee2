package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;
import java.util.Arrays;

/** Writes one {@link IntegerSequence}, in the encoding that its statistics suggest. */
final class IntegerEncoder {
  /** The approximate directory space of one more nested sequence. */
  private static final int NESTING_COST_BITS = 40;

  /** What a Golomb code takes on average beyond the width of its number. */
  private static final double CODE_OVERHEAD_BITS = 1.5;

  private static final int MIN_DICTIONARY_VALUE_BITS = 8;
  private static final int DICTIONARY_SAMPLE_COUNT = 32;
  private static final int SAMPLE_HASH_BITS = 7;

  private final BlockOutput output;
  private final long[] values;
  private final int count;
  private final int depth;

  private IntegerEncoder(BlockOutput output, long[] values, int count, int depth) {
    this.output = output;
    this.values = values;
    this.count = count;
    this.depth = depth;
  }

  static void writeSequence(BlockOutput output, LongList values) {
    writeSequence(output, values.getArray(), values.getCount());
  }

  /** Writes the first {@code count} values, of which there is at least one. */
  static void writeSequence(BlockOutput output, long[] values, int count) {
    new IntegerEncoder(output, values, count, 0).writeValues();
  }

  /** Returns the summed widths of the differences, by which representations can be compared. */
  static int sumDeltaWidths(long[] values, int count) {
    int bitCount = 0;
    for (int index = 1; index < count; index++) {
      bitCount += Bits.getWidth(Bits.encodeZigzag(values[index] - values[index - 1]));
    }
    return bitCount;
  }

  static boolean isConstant(long[] values, int count) {
    return Arrays.equals(values, 0, count - 1, values, 1, count);
  }

  private void writeNested(long[] nestedValues, int nestedCount) {
    new IntegerEncoder(output, nestedValues, nestedCount, depth + 1).writeValues();
  }

  private void writeValues() {
    if (isConstant(values, count)) {
      output.writeUnsigned(IntegerSequence.CONSTANT);
      output.writeSigned(values[0]);
      return;
    }
    Statistics statistics = computeStatistics();
    if (!(depth < IntegerSequence.MAX_DEPTH && tryWriteNesting(statistics))
        && !tryWriteGolomb(statistics)) {
      int width = statistics.getWidth();
      // A base of 0 takes one byte, where that of wide values would take up to ten.
      boolean needsBase =
          Bits.getWidth(statistics.minimum | (statistics.minimum + statistics.range)) > width;
      writePacked(needsBase ? statistics.minimum : 0, width);
    }
  }

  /**
   * Describes a sequence that is not constant.
   *
   * @param range unsigned
   * @param centerBits the summed widths of the distances from {@code center}
   */
  private record Statistics(
      long minimum, long range, long center, int centerBits, int deltaBits, int runCount) {
    int getWidth() {
      return Bits.getWidth(range);
    }
  }

  private Statistics computeStatistics() {
    long center = getMedian(sampleMedian(0), sampleMedian(1), sampleMedian(2));
    long minimum = values[0];
    long maximum = minimum;
    long previous = minimum;
    int centerBits = 0;
    int deltaBits = 0;
    int runCount = 1;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
      centerBits += Bits.getWidth(Bits.encodeZigzag(value - center));
      int deltaWidth = Bits.getWidth(Bits.encodeZigzag(value - previous));
      deltaBits += deltaWidth;
      runCount += -deltaWidth >>> (Integer.SIZE - 1);
      previous = value;
    }
    return new Statistics(minimum, maximum - minimum, center, centerBits, deltaBits, runCount);
  }

  /** Returns the median of three of nine evenly spaced values. */
  private long sampleMedian(int phase) {
    return getMedian(
        values[count * phase / 9],
        values[count * (phase + 3) / 9],
        values[count * (phase + 6) / 9]);
  }

  private static long getMedian(long first, long second, long third) {
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
  }

  private boolean tryWriteNesting(Statistics statistics) {
    if (statistics.range > 0 && tryWriteScaled(statistics.minimum, statistics.range)) {
      return true;
    }
    int runCount = statistics.runCount;
    double changeBits =
        Math.min(
            statistics.getWidth(), statistics.deltaBits / (runCount - 1.0) + CODE_OVERHEAD_BITS);
    if ((count - runCount) * changeBits
        > runCount * (Bits.getWidth(count / runCount) + 0.5) + NESTING_COST_BITS) {
      writeRuns(runCount);
      return true;
    }
    double plainBits =
        Math.min(count * statistics.getWidth(), statistics.centerBits + count * CODE_OVERHEAD_BITS);
    double deltaBits = statistics.deltaBits + count * CODE_OVERHEAD_BITS + NESTING_COST_BITS;
    if (tryWriteDictionary(statistics.getWidth(), Math.min(plainBits, deltaBits))) {
      return true;
    }
    // Differences have no random access, so they must save half a bit each.
    if (deltaBits + statistics.getWidth() + count / 2.0 < plainBits) {
      writeDeltas();
      return true;
    }
    return false;
  }

  private boolean tryWriteScaled(long minimum, long range) {
    long factor = range;
    for (int index = 0; index < count && factor > 1; index++) {
      for (long remainder = (values[index] - minimum) % factor; remainder != 0; ) {
        long divisor = remainder;
        remainder = factor % divisor;
        factor = divisor;
      }
    }
    if (count * (Bits.getWidth(factor) - 1) <= NESTING_COST_BITS + Bits.getWidth(factor)) {
      return false;
    }
    long[] quotients = new long[count];
    for (int index = 0; index < count; index++) {
      quotients[index] = (values[index] - minimum) / factor;
    }
    output.writeUnsigned(IntegerSequence.SCALED);
    output.writeSigned(minimum);
    output.writeSigned(factor);
    writeNested(quotients, count);
    return true;
  }

  private void writeRuns(int runCount) {
    long[] runLengths = new long[runCount];
    long[] runValues = new long[runCount];
    int run = 0;
    long previous = values[0];
    for (int index = 0; index < count; index++) {
      run += values[index] == previous ? 0 : 1;
      previous = values[index];
      runValues[run] = previous;
      runLengths[run]++;
    }
    output.writeUnsigned(IntegerSequence.RUNS);
    output.writeUnsigned(runCount);
    writeNested(runLengths, runCount);
    writeNested(runValues, runCount);
  }

  private void writeDeltas() {
    long[] differences = new long[count - 1];
    for (int index = 1; index < count; index++) {
      differences[index - 1] = values[index] - values[index - 1];
    }
    output.writeUnsigned(IntegerSequence.DELTA);
    output.writeSigned(values[0]);
    writeNested(differences, count - 1);
  }

  private boolean tryWriteDictionary(int width, double alternativeBits) {
    if (alternativeBits < count * MIN_DICTIONARY_VALUE_BITS || !hasRepeatsInSample()) {
      return false;
    }
    long[] entries = Arrays.copyOf(values, count);
    Arrays.sort(entries);
    int entryCount = 1;
    for (int index = 1; index < count; index++) {
      if (entries[index] != entries[entryCount - 1]) {
        entries[entryCount++] = entries[index];
      }
    }
    int entryBits = Math.min(entryCount * width, sumDeltaWidths(entries, entryCount) + entryCount);
    if (entryBits + count * Bits.getWidth(entryCount - 1) + 2 * NESTING_COST_BITS
        > alternativeBits) {
      return false;
    }
    long[] entryIndexes = new long[count];
    for (int index = 0; index < count; index++) {
      entryIndexes[index] = Arrays.binarySearch(entries, 0, entryCount, values[index]);
    }
    output.writeUnsigned(IntegerSequence.DICTIONARY);
    output.writeUnsigned(entryCount);
    writeNested(entries, entryCount);
    writeNested(entryIndexes, count);
    return true;
  }

  /** Returns whether over an eighth of the first values repeat an earlier one. */
  private boolean hasRepeatsInSample() {
    byte[] indexesByHash = new byte[1 << SAMPLE_HASH_BITS];
    int sampleCount = Math.min(count, DICTIONARY_SAMPLE_COUNT);
    int repeatCount = 0;
    for (int index = 1; index < sampleCount; index++) {
      int hash = (int) (Bytes.mixBits(values[index]) >>> (Long.SIZE - SAMPLE_HASH_BITS));
      repeatCount += values[indexesByHash[hash]] == values[index] ? 1 : 0;
      indexesByHash[hash] = (byte) index;
    }
    return repeatCount > sampleCount / 8;
  }

  private boolean tryWriteGolomb(Statistics statistics) {
    int width = statistics.getWidth();
    // Codes have no random access, so they must save a third of a bit each.
    int maxBitCount = count * width - count / 3 - Byte.SIZE;
    if (statistics.centerBits + count >= maxBitCount) {
      return false;
    }
    int[] countsByWidth = new int[Long.SIZE + 1];
    for (int index = 0; index < count; index++) {
      countsByWidth[Bits.getWidth(Bits.encodeZigzag(values[index] - statistics.center))]++;
    }
    int bestOrder = -1;
    int bestBitCount = maxBitCount;
    int shortCount = 0;
    int longWidthSum = statistics.centerBits;
    for (int order = 0; order < Math.min(width, Bits.MIN_LOADED_BITS); order++) {
      shortCount += countsByWidth[order];
      longWidthSum -= order * countsByWidth[order];
      int bitCount = shortCount * (order + 1) + 2 * longWidthSum - (count - shortCount) * order;
      // One load must reach the 1 bit of the longest code.
      if (bitCount < bestBitCount && width + 1 - order < Bits.MIN_LOADED_BITS) {
        bestBitCount = bitCount;
        bestOrder = order;
      }
    }
    if (bestOrder >= 0) {
      writeGolomb(statistics.center, bestOrder, bestBitCount);
    }
    return bestOrder >= 0;
  }

  private void writeGolomb(long center, int order, int bitCount) {
    output.writeUnsigned(IntegerSequence.GOLOMB);
    output.writeSigned(center);
    output.writeUnsigned(order);
    output.writeUnsigned(Math.ceilDiv(bitCount, Byte.SIZE));
    output.startStream(bitCount);
    for (int index = 0; index < count; index++) {
      long number = Bits.encodeZigzag(values[index] - center);
      int zeroCount = Bits.getWidth(number >>> order);
      int width = order + Math.max(0, zeroCount - 1);
      output.writeBits(1L << zeroCount, zeroCount + 1);
      output.writeBits(number & ((1L << width) - 1), width);
    }
    output.finishStream();
  }

  private void writePacked(long minimum, int width) {
    output.writeUnsigned(IntegerSequence.PACKED);
    output.writeSigned(minimum);
    output.writeUnsigned(width);
    output.startStream(count * width);
    for (int index = 0; index < count; index++) {
      output.writeBits(values[index] - minimum, width);
    }
    output.finishStream();
  }
}
