package io.regionstore.monitoring.history;

import io.regionstore.master.status.ServerActivity;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.HistoryInterval;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The last hour in intervals of 10 s. Its size does not depend on the number of servers, regions or
 * requests. It belongs to the process, so it outlasts a term. Confined to the event loop.
 */
public final class ClusterHistory {
  public static final long INTERVAL_MILLIS = 10_000;
  public static final Duration RETENTION = Duration.ofHours(1);

  /** How long after an interval's end its last reports are awaited. */
  private static final long CLOSE_DELAY_MILLIS = 3_000;

  private final LongSupplier wallClockMicros;
  private final TreeMap<Long, IntervalBuilder> buildersByStartMillis = new TreeMap<>();
  private final TreeMap<Long, HistoryInterval> importsByStartMillis = new TreeMap<>();
  private final TreeMap<Long, HistoryInterval> intervalsByStartMillis = new TreeMap<>();

  public ClusterHistory(LongSupplier wallClockMicros) {
    this.wallClockMicros = wallClockMicros;
  }

  public void recordActivity(ServerActivity activity) {
    long nowMillis = advanceTime();
    getBuilder(nowMillis).addDetails(activity, nowMillis);
    long durationMillis = activity.requests().getDurationMillis();
    if (durationMillis > INTERVAL_MILLIS) {
      // The report spans an outage, and does not say in which interval its requests ended.
      return;
    }
    // A share that belongs to a closed interval is dropped.
    long firstMillis = nowMillis - Math.min(durationMillis, CLOSE_DELAY_MILLIS);
    long endMillis = Math.max(nowMillis, firstMillis + 1);
    for (long startMillis = getIntervalStart(firstMillis);
        startMillis < endMillis;
        startMillis += INTERVAL_MILLIS) {
      getBuilder(startMillis).addTotals(activity.requests(), endMillis);
    }
  }

  public void recordEvent(String description, boolean isFailure) {
    long nowMillis = advanceTime();
    getBuilder(nowMillis)
        .addEvent(
            ClusterEvent.newBuilder()
                .setTimeMillis(nowMillis)
                .setDescription(description)
                .setIsFailure(isFailure)
                .build());
  }

  public HistorySnapshot takeSnapshot() {
    long nowMillis = advanceTime();
    return new HistorySnapshot(
        nowMillis,
        getClosedUntilMillis(nowMillis),
        Stream.concat(
                intervalsByStartMillis.values().stream(),
                buildersByStartMillis.values().stream().map(IntervalBuilder::buildInterval))
            .toList());
  }

  /** Adds another master's interval. Returns false, and adds nothing, if it is in the future. */
  boolean importInterval(HistoryInterval interval) {
    if (interval.getStartMillis() > advanceTime()) {
      return false;
    }
    importsByStartMillis.put(interval.getStartMillis(), interval);
    return true;
  }

  /** Closes the intervals that have ended, removes expired ones, and returns the time. */
  private long advanceTime() {
    long nowMillis = wallClockMicros.getAsLong() / 1_000;
    long closedUntilMillis = getClosedUntilMillis(nowMillis);
    closeIntervals(
        buildersByStartMillis.headMap(closedUntilMillis), IntervalBuilder::buildInterval);
    closeIntervals(importsByStartMillis.headMap(closedUntilMillis), interval -> interval);
    intervalsByStartMillis.headMap(nowMillis - RETENTION.toMillis()).clear();
    // These two exist only after the clock has stepped back.
    intervalsByStartMillis.tailMap(closedUntilMillis).clear();
    buildersByStartMillis.tailMap(nowMillis, false).clear();
    return nowMillis;
  }

  private <T> void closeIntervals(Map<Long, T> ended, Function<T, HistoryInterval> toInterval) {
    ended.forEach(
        (startMillis, source) ->
            intervalsByStartMillis.merge(
                startMillis, toInterval.apply(source), IntervalBuilder::mergeIntervals));
    ended.clear();
  }

  private IntervalBuilder getBuilder(long timeMillis) {
    return buildersByStartMillis.computeIfAbsent(
        getIntervalStart(timeMillis), IntervalBuilder::new);
  }

  private static long getClosedUntilMillis(long nowMillis) {
    return getIntervalStart(nowMillis - CLOSE_DELAY_MILLIS);
  }

  private static long getIntervalStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, INTERVAL_MILLIS);
  }
}
