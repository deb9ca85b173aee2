package io.regionstore.faulttest.history;

import static io.regionstore.faulttest.history.ExpiryProbe.ASSIGNED;
import static io.regionstore.faulttest.history.ExpiryProbe.EXPIRED;
import static io.regionstore.faulttest.history.ExpiryProbe.LIVE;
import static io.regionstore.faulttest.history.ExpiryProbe.TOLERANCE_MICROS;

import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.WrongClocks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Checks age-limited cells. Expiry is the only guarantee that needs a majority of correct clocks,
 * so these rules allow what the offsets of a {@link WrongClocks} period explain while it lasts.
 * Afterwards, every cell must be back.
 */
final class ExpiryRules {
  private static final long MAX_AGE_MICROS = TimeUnit.MICROSECONDS.convert(RowFormat.MAX_AGE);

  private final List<WrongClocks> periods;

  ExpiryRules(List<Event> events) {
    periods = History.selectEvents(events, WrongClocks.class);
  }

  Optional<String> findViolation(Event.ExpiryCheck check) {
    long minOffsetMicros = 0;
    long maxOffsetMicros = 0;
    // Assigned timestamps never decrease, so they stay ahead after a period has ended.
    long maxTimestampErrorMicros = 0;
    for (WrongClocks period : periods) {
      if (period.time().overlaps(check.time())) {
        minOffsetMicros = Math.min(minOffsetMicros, period.minOffsetMicros());
        maxOffsetMicros = Math.max(maxOffsetMicros, period.maxOffsetMicros());
      }
      if (period.time().startNanos() <= check.time().endNanos()) {
        maxTimestampErrorMicros = Math.max(maxTimestampErrorMicros, period.maxOffsetMicros());
      }
    }
    List<String> qualifiers = check.qualifiers();
    var expectedQualifiers = new ArrayList<String>();
    if (maxOffsetMicros < MAX_AGE_MICROS || qualifiers.contains(ASSIGNED)) {
      expectedQualifiers.add(ASSIGNED);
    }
    if (minOffsetMicros < -TOLERANCE_MICROS && qualifiers.contains(EXPIRED)) {
      expectedQualifiers.add(EXPIRED);
    }
    if (maxOffsetMicros < TOLERANCE_MICROS || qualifiers.contains(LIVE)) {
      expectedQualifiers.add(LIVE);
    }
    if (!qualifiers.equals(expectedQualifiers)) {
      return Optional.of("expected the cells %s in %s".formatted(expectedQualifiers, check));
    }
    long errorMicros = check.timestampErrorMicros();
    return errorMicros < -TOLERANCE_MICROS
            || errorMicros > maxTimestampErrorMicros + TOLERANCE_MICROS
        ? Optional.of("no clock majority explains the assigned timestamp in " + check)
        : Optional.empty();
  }

  boolean hasWrongClocks(Event.Interval time) {
    return periods.stream().anyMatch(period -> period.time().overlaps(time));
  }

  /**
   * Returns the values of the puts among {@code operations} that a read at {@code time} may omit.
   */
  Set<Long> findExpirableValues(List<RowOperation> operations, Event.Interval time) {
    long lastExpiryNanos =
        periods.stream()
            .filter(
                period ->
                    period.maxOffsetMicros() >= MAX_AGE_MICROS && period.time().overlaps(time))
            .mapToLong(period -> period.time().endNanos())
            .max()
            .orElse(Long.MIN_VALUE);
    var values = new HashSet<Long>();
    for (RowOperation operation : operations) {
      if (operation.outcome() != Event.Outcome.REFUSED
          && operation.time().startNanos() <= lastExpiryNanos) {
        switch (operation.action()) {
          case Action.Put put -> values.add(put.value());
          case Action.CheckAndPut put when !Boolean.FALSE.equals(put.result()) ->
              values.add(put.value());
          default -> {}
        }
      }
    }
    return values;
  }

  /**
   * Returns whether {@code versions} are {@code storedVersions} without some oldest, expirable
   * values.
   */
  static boolean explainsVersions(
      List<Long> versions, List<Long> storedVersions, Set<Long> expirableValues) {
    return Collections.indexOfSubList(storedVersions, versions) == 0
        && expirableValues.containsAll(
            storedVersions.subList(versions.size(), storedVersions.size()));
  }
}
