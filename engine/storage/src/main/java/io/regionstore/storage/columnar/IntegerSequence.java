package io.regionstore.storage.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An encoded sequence of 64-bit integers, whose count the reader knows. Arithmetic wraps around.
 *
 * <pre>
 * integers = CONSTANT value
 *          | PACKED minimum width            a stream of value - minimum, in width bits each
 *          | GOLOMB center order byteCount   a stream of the codes of zigzag(value - center)
 *          | SCALED minimum factor integers  (value - minimum) / factor
 *          | DELTA first integers            the differences between neighbors
 *          | RUNS count integers integers    the runs' lengths and values
 *          | DICTIONARY count integers integers     the distinct values, and indexes into them
 * </pre>
 *
 * <p>The code of a number of {@code width <= order} bits is a 1 bit and the number in {@code order}
 * bits. That of another is {@code width - order} 0 bits, a 1 bit, and all but its highest bit.
 */
sealed interface IntegerSequence {
  int CONSTANT = 0;
  int PACKED = 1;
  int GOLOMB = 2;
  int SCALED = 3;
  int DELTA = 4;
  int RUNS = 5;
  int DICTIONARY = 6;

  /** A sequence at this nesting depth contains no other. */
  int MAX_DEPTH = 5;

  /** Returns the values with indexes in [startIndex, endIndex), in a new array. */
  long[] decodeRange(int startIndex, int endIndex);

  /** Returns the sum of the first {@code count} values. */
  default long sumValues(int count) {
    long sum = 0;
    for (long value : decodeRange(0, count)) {
      sum += value;
    }
    return sum;
  }

  /** Returns a lower bound on the values that needs no decoding. */
  default long getLowerBound() {
    return Long.MIN_VALUE;
  }

  static IntegerSequence readSequence(BlockInput input, int count) {
    return readSequence(input, count, 0);
  }

  private static IntegerSequence readSequence(BlockInput input, int count, int depth) {
    int encoding = input.readBounded(depth < MAX_DEPTH ? DICTIONARY : GOLOMB);
    return switch (encoding) {
      case CONSTANT -> new Constant(input.readSigned());
      case PACKED -> new Packed(input, count);
      case GOLOMB -> new Golomb(input);
      case SCALED ->
          new Scaled(input.readSigned(), input.readSigned(), readSequence(input, count, depth + 1));
      case DELTA -> new Delta(input.readSigned(), readSequence(input, count - 1, depth + 1));
      default -> {
        int entryCount = input.readBounded(count);
        IntegerSequence entries = readSequence(input, entryCount, depth + 1);
        yield encoding == RUNS
            ? new Runs(entryCount, entries, readSequence(input, entryCount, depth + 1))
            : new Dictionary(entryCount, entries, readSequence(input, count, depth + 1));
      }
    };
  }

  record Constant(long value) implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      Arrays.fill(values, value);
      return values;
    }

    @Override
    public long sumValues(int count) {
      return count * value;
    }

    @Override
    public long getLowerBound() {
      return value;
    }
  }

  final class Packed implements IntegerSequence {
    private final byte[] array;
    private final long minimum;
    private final int width;
    private final int bitOffset;

    Packed(BlockInput input, int count) {
      array = input.getArray();
      minimum = input.readSigned();
      width = input.readBounded(Long.SIZE);
      bitOffset = input.skipStream(Math.ceilDiv(count * width, Byte.SIZE));
    }

    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      int position = bitOffset + startIndex * width;
      for (int index = 0; index < values.length; index++, position += width) {
        values[index] = minimum + Bits.readField(array, position, width);
      }
      return values;
    }

    @Override
    public long sumValues(int count) {
      long sum = count * minimum;
      for (int index = 0; index < count; index++) {
        sum += Bits.readField(array, bitOffset + index * width, width);
      }
      return sum;
    }

    /** Values of 64 bits wrap around. */
    @Override
    public long getLowerBound() {
      return width < Long.SIZE ? minimum : Long.MIN_VALUE;
    }
  }

  final class Golomb implements IntegerSequence {
    private final byte[] array;
    private final long center;
    private final int order;
    private final int bitOffset;

    // Where the last call ended, so that the next need not start at the first code.
    private int nextIndex;
    private int nextPosition;

    Golomb(BlockInput input) {
      array = input.getArray();
      center = input.readSigned();
      order = input.readBounded(Bits.MIN_LOADED_BITS);
      bitOffset = input.skipStream(input.readLength());
      nextPosition = bitOffset;
    }

    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      if (startIndex != nextIndex) {
        var _ = sumValues(startIndex);
      }
      var _ = readCodes(values.length, values);
      return values;
    }

    @Override
    public long sumValues(int count) {
      nextIndex = 0;
      nextPosition = bitOffset;
      return readCodes(count, null);
    }

    /** Returns the sum of the next {@code count} values, and stores them in {@code values}. */
    private long readCodes(int count, long @Nullable [] values) {
      int position = nextPosition;
      long sum = 0;
      for (int index = 0; index < count; index++) {
        long bits = Bits.loadBits(array, position);
        int zeroCount = Long.numberOfTrailingZeros(bits);
        int highestBit = -zeroCount >>> (Integer.SIZE - 1);
        int width = order + zeroCount - highestBit;
        int codeBits = zeroCount + 1 + width;
        long field =
            codeBits <= Bits.MIN_LOADED_BITS
                ? (bits >>> (zeroCount + 1)) & ((1L << width) - 1)
                : Bits.readField(array, position + zeroCount + 1, width);
        long value = center + Bits.decodeZigzag(field | (long) highestBit << width);
        sum += value;
        if (values != null) {
          values[index] = value;
        }
        position += codeBits;
      }
      nextIndex += count;
      nextPosition = position;
      return sum;
    }
  }

  record Scaled(long minimum, long factor, IntegerSequence quotients) implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = quotients.decodeRange(startIndex, endIndex);
      for (int index = 0; index < values.length; index++) {
        values[index] = minimum + factor * values[index];
      }
      return values;
    }

    @Override
    public long sumValues(int count) {
      return count * minimum + factor * quotients.sumValues(count);
    }

    @Override
    public long getLowerBound() {
      return minimum;
    }
  }

  record Delta(long first, IntegerSequence differences) implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      if (values.length == 0) {
        return values;
      }
      long value = first + differences.sumValues(startIndex);
      values[0] = value;
      long[] steps =
          values.length == 1 ? values : differences.decodeRange(startIndex, endIndex - 1);
      for (int index = 1; index < values.length; index++) {
        value += steps[index - 1];
        values[index] = value;
      }
      return values;
    }
  }

  record Runs(int runCount, IntegerSequence runLengths, IntegerSequence runValues)
      implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      long[] lengths = runLengths.decodeRange(0, Math.min(runCount, endIndex));
      int startRun = 0;
      int runStartIndex = 0;
      while (values.length > 0 && runStartIndex + lengths[startRun] <= startIndex) {
        runStartIndex += (int) lengths[startRun++];
      }
      int endRun = startRun;
      for (int index = runStartIndex; index < endIndex; ) {
        index += (int) lengths[endRun++];
      }
      long[] selectedValues = runValues.decodeRange(startRun, endRun);
      // The steps are summed afterwards, because a loop over each run would be mispredicted.
      long previousValue = 0;
      for (int run = startRun; run < endRun && values.length > 0; run++) {
        values[Math.max(0, runStartIndex - startIndex)] =
            selectedValues[run - startRun] - previousValue;
        previousValue = selectedValues[run - startRun];
        runStartIndex += (int) lengths[run];
      }
      long value = 0;
      for (int index = 0; index < values.length; index++) {
        value += values[index];
        values[index] = value;
      }
      return values;
    }

    @Override
    public long getLowerBound() {
      return runValues.getLowerBound();
    }
  }

  record Dictionary(int entryCount, IntegerSequence entries, IntegerSequence entryIndexes)
      implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] distinctValues = entries.decodeRange(0, entryCount);
      long[] values = entryIndexes.decodeRange(startIndex, endIndex);
      for (int index = 0; index < values.length; index++) {
        values[index] = distinctValues[(int) values[index]];
      }
      return values;
    }
  }
}
