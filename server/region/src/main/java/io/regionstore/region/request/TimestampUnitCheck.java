package io.regionstore.region.request;

import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/**
 * A time in seconds or milliseconds is a timestamp in 1970, so an age limit expires its cell at
 * once. One in nanoseconds never expires, and hides every later write to its column.
 */
final class TimestampUnitCheck {
  private TimestampUnitCheck() {}

  /** Returns the rejection of {@code timestamp}, which is probably in nanoseconds. */
  static StoreException createNanosecondsError(long timestamp) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "timestamp=%d %s, so its cell would hide every later write. To store it deliberately, upgrade the client, and use allowAnyTimestamp or --allow-any-timestamp"
            .formatted(
                timestamp,
                TimestampUnit.NANOSECONDS.describeMismatch(timestamp, TimestampUnit.MICROSECONDS)));
  }

  static StoreException createExpiryError(long timestamp, String familyName) {
    String mismatch =
        TimestampUnit.MICROSECONDS
            .findOtherProbableUnit(timestamp)
            .map(unit -> unit.describeMismatch(timestamp, TimestampUnit.MICROSECONDS))
            .orElse("has a wrong unit");
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "timestamp=%d %s. Since timestamps are in microseconds, it lies in 1970, beyond the age limit of family '%s'"
            .formatted(timestamp, mismatch, familyName));
  }
}
