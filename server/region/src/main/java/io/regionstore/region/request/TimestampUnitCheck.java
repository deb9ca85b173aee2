package io.regionstore.region.request;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.row.Retention;

/**
 * A time in seconds or milliseconds is a timestamp in 1970, so an age limit expires its cell at
 * once. One in nanoseconds never expires. Without an age limit each is a valid version number, so
 * only the server can reject it.
 */
final class TimestampUnitCheck {
  private TimestampUnitCheck() {}

  /**
   * Rejects {@code timestamp}, which is probably in nanoseconds, if {@code family} has an age
   * limit.
   */
  static void checkNanoseconds(long timestamp, FamilySchema family) {
    if (Retention.hasAgeLimit(family.getRetention())) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "timestamp=%d %s, so the age limit of family '%s' would never expire it. To store it deliberately, upgrade the client, and use allowAnyTimestamp or --allow-any-timestamp"
              .formatted(
                  timestamp,
                  TimestampUnit.NANOSECONDS.describeMismatch(timestamp, TimestampUnit.MICROSECONDS),
                  family.getName()));
    }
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
