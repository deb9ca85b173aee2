package io.regionstore.region.request;

import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/**
 * A time in seconds or milliseconds is a timestamp in 1970, so an age limit expires its cell at
 * once. Without an age limit it is a valid version number, so only the server can reject it.
 */
final class TimestampUnitCheck {
  /** The year 1979 in seconds. */
  private static final long MIN_TIMESTAMP = 300_000_000L;

  /** The year 2286 in milliseconds. */
  private static final long MAX_TIMESTAMP = 10_000_000_000_000L;

  private TimestampUnitCheck() {}

  static boolean mayBeSecondsOrMilliseconds(long timestamp) {
    return timestamp >= MIN_TIMESTAMP && timestamp < MAX_TIMESTAMP;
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
