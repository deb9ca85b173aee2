package io.regionstore.protocol;

import java.util.function.LongUnaryOperator;

/**
 * In a request, the negation of a timestamp that is probably in nanoseconds exempts it from the
 * server's unit check. The server stores the positive value.
 */
public final class TimestampExemptions {
  private TimestampExemptions() {}

  /** Exempts each cell in a range of {@code packedMutations}, in place. */
  public static void encodeCells(byte[] packedMutations, int offset, int length) {
    replaceTimestamps(packedMutations, offset, length, TimestampExemptions::encodeTimestamp);
  }

  /** Reverses {@link #encodeCells}, and returns whether any cell was exempt. */
  public static boolean decodeCells(byte[] packedMutations, int offset, int length) {
    return replaceTimestamps(packedMutations, offset, length, TimestampExemptions::decodeTimestamp);
  }

  public static boolean isExempt(long timestamp) {
    return TimestampUnit.NANOSECONDS.isProbableUnitOf(-timestamp);
  }

  public static long encodeTimestamp(long timestamp) {
    return TimestampUnit.NANOSECONDS.isProbableUnitOf(timestamp) ? -timestamp : timestamp;
  }

  public static long decodeTimestamp(long timestamp) {
    return isExempt(timestamp) ? -timestamp : timestamp;
  }

  private static boolean replaceTimestamps(
      byte[] packedMutations, int offset, int length, LongUnaryOperator replacer) {
    var cursor = new MutationCursor();
    cursor.reset(packedMutations, offset, length);
    boolean hasChanged = false;
    while (cursor.advance()) {
      if (cursor.getType() == MutationType.SET_CELL) {
        long timestamp = replacer.applyAsLong(cursor.getTimestampMicros());
        hasChanged |= timestamp != cursor.getTimestampMicros();
        cursor.setTimestampMicros(timestamp);
      }
    }
    return hasChanged;
  }
}
