package io.regionstore.fileservice.erasure;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. A word holds eight elements. */
final class GaloisField {
  private static final long REDUCTION = 0x1d;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = 0x0101010101010101L;

  /** The blocks of all inputs fit in the processor's first-level cache. */
  private static final int BLOCK_WORDS = 256;

  private GaloisField() {}

  /** Multiplies each element of {@code word} by x. */
  static long doubleElements(long word) {
    long highBits = word & HIGH_BITS;
    long overflowMask = (highBits << 1) - (highBits >>> 7);
    return ((word ^ highBits) << 1) ^ (overflowMask & (REDUCTION * LOW_BITS));
  }

  static int multiplyElements(int first, int second) {
    long product = 0;
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      product = doubleElements(product) ^ (((second >> bit) & 1) == 0 ? 0 : first);
    }
    return (int) product;
  }

  /** Returns {@code element} to the power of 254, which is its inverse unless it is 0. */
  static int invertElement(int element) {
    int inverse = 1;
    int square = element;
    for (int bit = 1; bit < Byte.SIZE; bit++) {
      square = multiplyElements(square, square);
      inverse = multiplyElements(inverse, square);
    }
    return inverse;
  }

  /** Returns the coefficients that combine the independent {@code rows} into {@code targetRow}. */
  static int[] solveCombination(List<int[]> rows, int[] targetRow) {
    int size = rows.size();
    int[][] equations = new int[size][size + 1];
    for (int column = 0; column < size; column++) {
      for (int index = 0; index < size; index++) {
        equations[column][index] = rows.get(index)[column];
      }
      equations[column][size] = targetRow[column];
    }
    for (int pivotIndex = 0; pivotIndex < size; pivotIndex++) {
      eliminateVariable(equations, pivotIndex);
    }
    return Arrays.stream(equations).mapToInt(equation -> equation[size]).toArray();
  }

  private static void eliminateVariable(int[][] equations, int pivotIndex) {
    int sourceIndex = pivotIndex;
    while (equations[sourceIndex][pivotIndex] == 0) {
      sourceIndex++;
    }
    int[] pivot = equations[sourceIndex];
    equations[sourceIndex] = equations[pivotIndex];
    equations[pivotIndex] = pivot;
    int inverse = invertElement(pivot[pivotIndex]);
    Arrays.setAll(pivot, column -> multiplyElements(pivot[column], inverse));
    for (int index = 0; index < equations.length; index++) {
      int[] equation = equations[index];
      int factor = index == pivotIndex ? 0 : equation[pivotIndex];
      Arrays.setAll(equation, column -> equation[column] ^ multiplyElements(pivot[column], factor));
    }
  }

  /** Returns the linear combination of {@code inputs}, which have equal lengths. */
  static byte[] combineInputs(int[] coefficients, List<byte[]> inputs) {
    byte[] output = new byte[inputs.getFirst().length];
    long[][] blocks = new long[inputs.size()][BLOCK_WORDS];
    long[] sum = new long[BLOCK_WORDS];
    for (int offset = 0; offset < output.length; offset += BLOCK_WORDS * Long.BYTES) {
      int length = Math.min(BLOCK_WORDS * Long.BYTES, output.length - offset);
      for (int index = 0; index < blocks.length; index++) {
        MemorySegment.copy(
            MemorySegment.ofArray(inputs.get(index)),
            offset,
            MemorySegment.ofArray(blocks[index]),
            0,
            length);
      }
      combineBlocks(coefficients, blocks, sum);
      MemorySegment.copy(
          MemorySegment.ofArray(sum), 0, MemorySegment.ofArray(output), offset, length);
    }
    return output;
  }

  /** Horner's rule over the bits of the coefficients. The compiler vectorizes the inner loops. */
  private static void combineBlocks(int[] coefficients, long[][] blocks, long[] sum) {
    Arrays.fill(sum, 0);
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      for (int wordIndex = 0; wordIndex < sum.length; wordIndex++) {
        sum[wordIndex] = doubleElements(sum[wordIndex]);
      }
      for (int index = 0; index < blocks.length; index++) {
        if (((coefficients[index] >> bit) & 1) != 0) {
          long[] block = blocks[index];
          for (int wordIndex = 0; wordIndex < sum.length; wordIndex++) {
            sum[wordIndex] ^= block[wordIndex];
          }
        }
      }
    }
  }
}
