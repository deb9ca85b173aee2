package io.regionstore.storage.columnar;

import java.util.Arrays;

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
  }

  final class Golomb implements IntegerSequence {
    private final byte[] array;
    private final long center;
    private final int order;
    private final int bitOffset;

    Golomb(BlockInput input) {
      array = input.getArray();
      center = input.readSigned();
      order = input.readBounded(Bits.MIN_LOADED_BITS);
      bitOffset = input.skipStream(input.readLength());
    }

    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      int position = bitOffset;
      for (int index = -startIndex; index < values.length; index++) {
        int zeroCount = Long.numberOfTrailingZeros(Bits.loadBits(array, position));
        int highestBit = -zeroCount >>> (Integer.SIZE - 1);
        int width = order + zeroCount - highestBit;
        position += zeroCount + 1;
        if (index >= 0) {
          long number = Bits.readField(array, position, width) | (long) highestBit << width;
          values[index] = center + Bits.decodeZigzag(number);
        }
        position += width;
      }
      return values;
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
  }

  record Delta(long first, IntegerSequence differences) implements IntegerSequence {
    @Override
    public long[] decodeRange(int startIndex, int endIndex) {
      long[] values = new long[endIndex - startIndex];
      if (values.length == 0) {
        return values;
      }
      long[] steps = differences.decodeRange(0, endIndex - 1);
      long value = first;
      for (int index = 0; index < startIndex; index++) {
        value += steps[index];
      }
      values[0] = value;
      for (int index = 1; index < values.length; index++) {
        value += steps[startIndex + index - 1];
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
      int index = 0;
      for (int run = startRun; run < endRun; run++) {
        runStartIndex += (int) lengths[run];
        for (int limit = Math.min(runStartIndex, endIndex) - startIndex; index < limit; index++) {
          values[index] = selectedValues[run - startRun];
        }
      }
      return values;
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
