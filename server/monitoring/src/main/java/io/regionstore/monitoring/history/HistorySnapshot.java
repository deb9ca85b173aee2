package io.regionstore.monitoring.history;

import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.master.status.ClusterStatusView.Split;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.FinishedSplit;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An immutable copy of a {@link ClusterHistory}.
 *
 * @param closedUntilMillis the intervals that start at or after this time are incomplete
 * @param intervals oldest first, without those that have neither a report nor an event
 */
public record HistorySnapshot(
    long nowMillis, long closedUntilMillis, List<HistoryInterval> intervals) {
  /** Two masters observe one event at most this far apart. */
  private static final long MAX_OBSERVATION_DELAY_MILLIS = 2_000;

  /** Returns the intervals that start within the last {@code window}. */
  public HistorySnapshot selectWindow(Duration window) {
    return new HistorySnapshot(
        nowMillis,
        closedUntilMillis,
        intervals.stream()
            .filter(interval -> interval.getStartMillis() >= nowMillis - window.toMillis())
            .toList());
  }

  /** Lists an event once if two masters have recorded it on either side of an interval's start. */
  public List<ClusterEvent> listEvents() {
    var events = new ArrayList<ClusterEvent>();
    var earlierMillisByDescription = new HashMap<String, Long>();
    for (HistoryInterval interval : intervals) {
      for (ClusterEvent event : interval.getEventsList()) {
        Long earlierMillis = earlierMillisByDescription.get(event.getDescription());
        if (earlierMillis == null
            || event.getTimeMillis() - earlierMillis > MAX_OBSERVATION_DELAY_MILLIS) {
          events.add(event);
        }
      }
      interval
          .getEventsList()
          .forEach(
              event ->
                  earlierMillisByDescription.put(event.getDescription(), event.getTimeMillis()));
    }
    return events;
  }

  /** Returns {@code termSplits}, and then the recorded splits that it lacks, newest first. */
  public List<Split> appendEarlierSplits(List<Split> termSplits) {
    var splitsByPlan = new LinkedHashMap<SplitInTransition, Split>();
    for (HistoryInterval interval : intervals) {
      interval.getSplitsList().stream()
          .map(this::decodeSplit)
          .forEach(split -> splitsByPlan.putIfAbsent(split.report().getSplit(), split));
    }
    termSplits.forEach(split -> splitsByPlan.remove(split.report().getSplit()));
    return Stream.concat(termSplits.stream(), splitsByPlan.reversed().values().stream()).toList();
  }

  private Split decodeSplit(FinishedSplit split) {
    try {
      return new Split(
          split.getServerName(),
          SplitReport.parseFrom(split.getReport()),
          Duration.ofMillis(Math.max(0, nowMillis - split.getTimeMillis())));
    } catch (InvalidProtocolBufferException malformedReport) {
      throw new UncheckedIOException(malformedReport);
    }
  }

  /** Returns the names of the tables that have hot keys or slow requests, by table id. */
  public Map<Long, String> collectTableNames() {
    var tableNamesById = new HashMap<Long, String>();
    intervals.forEach(interval -> tableNamesById.putAll(interval.getTableNamesByIdMap()));
    return tableNamesById;
  }

  /** Returns the closed intervals that have reports, from which rates can be computed. */
  public List<HistoryInterval> listMeasuredIntervals() {
    return intervals.stream()
        .filter(
            interval ->
                interval.getStartMillis() < closedUntilMillis && interval.getReportedMillis() > 0)
        .toList();
  }
}
