package io.regionstore.monitoring;

import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.region.core.HotKeyCounter;
import io.regionstore.runtime.LatencyHistogram;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The charts and logs of the console, for the query's window. Lists start with the newest item. */
record HistoryView(
    long startMillis,
    long endMillis,
    long intervalMillis,
    List<Point> points,
    List<Event> events,
    int omittedEventCount,
    List<HotKeyView> hotKeys,
    Page<SlowRequestView> slowRequests) {
  private static final int MIN_SPLITS_PER_STORM_INTERVAL = 10;
  private static final int MAX_EVENT_COUNT = 500;

  record Point(long startMillis, Rates reads, Rates writes) {}

  /**
   * The percentiles are null if no request ended in the interval.
   *
   * @param p99Unbounded whether {@code p99Millis} is only a lower bound
   */
  record Rates(
      long rowsPerSecond,
      float rejectionsPerSecond,
      @Nullable Float p50Millis,
      @Nullable Float p99Millis,
      boolean p99Unbounded) {
    static Rates fromTotals(RequestTotals totals, int durationMillis) {
      List<Long> counts = totals.getLatencyCountsList();
      boolean hasUnboundedBucket = counts.size() == LatencyHistogram.getUpperBoundsSeconds().length;
      return new Rates(
          Math.round(totals.getRowCount() * 1e3 / durationMillis),
          (float) (totals.getRejectionCount() * 1e3 / durationMillis),
          estimateQuantileMillis(counts, 0.5),
          estimateQuantileMillis(counts, 0.99),
          hasUnboundedBucket
              && 100 * counts.getLast() > counts.stream().mapToLong(Long::longValue).sum());
    }
  }

  enum EventKind {
    FAILURE,
    RECOVERY,
    SPLIT_STORM
  }

  record Event(long startMillis, long endMillis, EventKind kind, String description) {
    static Event fromClusterEvent(ClusterEvent event) {
      return new Event(
          event.getTimeMillis(),
          event.getTimeMillis(),
          event.getIsFailure() ? EventKind.FAILURE : EventKind.RECOVERY,
          event.getDescription());
    }
  }

  record HotKeyView(String table, KeyView key, long readCount, long writeCount) {}

  /** {@code timeMillis} is the start of the interval in which the request was reported. */
  record SlowRequestView(
      String id,
      long timeMillis,
      SlowRequest.Kind kind,
      String client,
      String server,
      String table,
      KeyView key,
      long rowCount,
      String error,
      double durationMillis,
      double queueMillis,
      double executionMillis,
      double storageMillis,
      double logMillis) {
    static SlowRequestView fromRequest(SlowRequest request, long timeMillis, String tableName) {
      return new SlowRequestView(
          request.getServerName() + "/" + request.getClient() + "/" + request.getNumber(),
          timeMillis,
          request.getKind(),
          request.getClient(),
          request.getServerName(),
          tableName,
          KeyView.fromBytes(request.getFirstKey()),
          request.getRowCount(),
          request.getError(),
          request.getDurationNanos() / 1e6,
          request.getQueueNanos() / 1e6,
          request.getExecutionNanos() / 1e6,
          request.getStorageNanos() / 1e6,
          request.getLogNanos() / 1e6);
    }
  }

  static HistoryView create(
      HistorySnapshot history, LongFunction<String> getTableName, ConsoleQuery query) {
    List<Event> events =
        Stream.concat(
                history.listEvents().stream().map(Event::fromClusterEvent),
                findSplitStorms(history.intervals()).stream())
            .sorted(Comparator.comparingLong(Event::startMillis).reversed())
            .toList();
    return new HistoryView(
        history.nowMillis() - query.window().toMillis(),
        history.nowMillis(),
        ClusterHistory.INTERVAL_MILLIS,
        history.listMeasuredIntervals().stream()
            .map(
                interval ->
                    new Point(
                        interval.getStartMillis(),
                        Rates.fromTotals(interval.getReads(), interval.getReportedMillis()),
                        Rates.fromTotals(interval.getWrites(), interval.getReportedMillis())))
            .toList(),
        events.stream().limit(MAX_EVENT_COUNT).toList(),
        Math.max(0, events.size() - MAX_EVENT_COUNT),
        listHotKeys(history, getTableName, query),
        Page.selectPage(
            listSlowRequests(history, getTableName, query), query.slowPageIndex(), view -> view));
  }

  /** Returns one event for each run of intervals with many splits. */
  private static List<Event> findSplitStorms(List<HistoryInterval> intervals) {
    var storms = new ArrayList<Event>();
    int splitCount = 0;
    for (HistoryInterval interval : intervals) {
      if (interval.getSplitCount() >= MIN_SPLITS_PER_STORM_INTERVAL) {
        boolean isContinuation =
            !storms.isEmpty() && storms.getLast().endMillis() == interval.getStartMillis();
        long startMillis =
            isContinuation ? storms.removeLast().startMillis() : interval.getStartMillis();
        splitCount = interval.getSplitCount() + (isContinuation ? splitCount : 0);
        storms.add(
            new Event(
                startMillis,
                interval.getStartMillis() + ClusterHistory.INTERVAL_MILLIS,
                EventKind.SPLIT_STORM,
                splitCount + " splits"));
      }
    }
    return storms;
  }

  private static List<HotKeyView> listHotKeys(
      HistorySnapshot history, LongFunction<String> getTableName, ConsoleQuery query) {
    var counter = new HotKeyCounter();
    history.intervals().stream()
        .flatMap(interval -> interval.getHotKeysList().stream())
        .filter(key -> query.includesTable(getTableName.apply(key.getTableId())))
        .forEach(counter::addKey);
    return counter.listHottestKeys(Page.PAGE_SIZE, 1).stream()
        .map(
            key ->
                new HotKeyView(
                    getTableName.apply(key.getTableId()),
                    KeyView.fromBytes(key.getKey()),
                    key.getReadCount(),
                    key.getWriteCount()))
        .toList();
  }

  private static List<SlowRequestView> listSlowRequests(
      HistorySnapshot history, LongFunction<String> getTableName, ConsoleQuery query) {
    // A scan is reported in each interval that it spans. Its newest report has its totals.
    var viewsById = new LinkedHashMap<String, SlowRequestView>();
    for (HistoryInterval interval : history.intervals().reversed()) {
      for (SlowRequest request : interval.getSlowRequestsList()) {
        String tableName = getTableName.apply(request.getTableId());
        if (query.includesTable(tableName)) {
          SlowRequestView view =
              SlowRequestView.fromRequest(request, interval.getStartMillis(), tableName);
          viewsById.putIfAbsent(view.id(), view);
        }
      }
    }
    var views = new ArrayList<>(viewsById.values());
    if (query.isSlowestFirst()) {
      views.sort(Comparator.comparingDouble(SlowRequestView::durationMillis).reversed());
    }
    return views;
  }

  /** Interpolates within a bucket. The last bucket is unbounded, and yields its lower bound. */
  private static @Nullable Float estimateQuantileMillis(List<Long> counts, double quantile) {
    double[] boundsSeconds = LatencyHistogram.getUpperBoundsSeconds();
    double remainingCount = quantile * counts.stream().mapToLong(Long::longValue).sum();
    for (int index = 0; index < counts.size(); index++) {
      long count = counts.get(index);
      if (count > 0 && remainingCount <= count) {
        double lowerSeconds = index == 0 ? 0 : boundsSeconds[index - 1];
        double widthSeconds =
            Double.isFinite(boundsSeconds[index]) ? boundsSeconds[index] - lowerSeconds : 0;
        return (float) (1e3 * (lowerSeconds + widthSeconds * remainingCount / count));
      }
      remainingCount -= (double) count;
    }
    return null;
  }
}
