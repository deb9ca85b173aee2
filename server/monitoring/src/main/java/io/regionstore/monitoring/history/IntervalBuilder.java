package io.regionstore.monitoring.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.master.status.ServerActivity;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.FinishedSplit;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.HotKey;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.protocol.SampledKey;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.SplitReport;
import io.regionstore.region.core.HotKeyCounter;
import io.regionstore.region.core.KeySample;
import io.regionstore.region.core.SlowestRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Sums the reports and events of one interval, in bounded memory. */
final class IntervalBuilder {
  private static final int MAX_SAMPLE_BYTES = 64 << 10;
  private static final int MAX_HOT_KEY_COUNT = 10;
  private static final int MAX_EVENT_COUNT = 20;
  private static final int MAX_SPLIT_BYTES = 16 << 10;

  /** The first distinct splits that fit into {@link #MAX_SPLIT_BYTES}. */
  private static final class SplitList {
    final Map<ByteString, FinishedSplit> splitsByReport = new LinkedHashMap<>();
    private int sizeBytes;

    void addSplit(FinishedSplit split) {
      if (sizeBytes < MAX_SPLIT_BYTES
          && splitsByReport.putIfAbsent(split.getReport(), split) == null) {
        sizeBytes += split.getSerializedSize();
      }
    }
  }

  private final long startMillis;
  private final RequestTotals.Builder reads = RequestTotals.newBuilder();
  private final RequestTotals.Builder writes = RequestTotals.newBuilder();
  private final KeySample sample;
  private final HotKeyCounter hotKeys = new HotKeyCounter();
  private final SlowestRequests slowRequests = new SlowestRequests();
  private final List<ClusterEvent> events = new ArrayList<>();
  private final SplitList splits = new SplitList();
  private final Map<Long, String> tableNamesById = new HashMap<>();
  private int omittedEventCount;
  private int splitCount;
  private long firstReportedMillis = ClusterHistory.INTERVAL_MILLIS;
  private long lastReportedMillis;

  IntervalBuilder(long startMillis) {
    this.startMillis = startMillis;
    sample = new KeySample(MAX_SAMPLE_BYTES, new SplittableRandom(startMillis));
  }

  /** Adds the share of the report's counts that equals its overlap with this interval. */
  void addTotals(RequestReport report, long reportEndMillis) {
    long durationMillis = Math.max(1, report.getDurationMillis());
    long reportOffsetMillis = reportEndMillis - durationMillis - startMillis;
    long firstMillis = Math.max(0, reportOffsetMillis);
    long lastMillis = Math.min(ClusterHistory.INTERVAL_MILLIS, reportEndMillis - startMillis);
    firstReportedMillis = Math.min(firstReportedMillis, firstMillis);
    lastReportedMillis = Math.max(lastReportedMillis, lastMillis);
    // A difference of rounded prefixes, so that the shares of all intervals sum to the count.
    LongUnaryOperator getShare =
        count ->
            count * (lastMillis - reportOffsetMillis) / durationMillis
                - count * (firstMillis - reportOffsetMillis) / durationMillis;
    addShare(report.getReads(), getShare, reads);
    addShare(report.getWrites(), getShare, writes);
    double share = (double) (lastMillis - firstMillis) / durationMillis;
    for (SampledKey key : report.getSampledKeysList()) {
      sample.addKey(key.toBuilder().setRowCount(key.getRowCount() * share).build());
    }
  }

  /** Adds what cannot be divided among intervals. */
  void addDetails(ServerActivity activity, long nowMillis) {
    RequestReport report = activity.requests();
    splitCount += activity.finishedSplits().size();
    for (SplitReport split : activity.finishedSplits()) {
      splits.addSplit(
          FinishedSplit.newBuilder()
              .setTimeMillis(nowMillis)
              .setServerName(activity.serverName())
              .setReport(split.toByteString())
              .build());
    }
    tableNamesById.putAll(activity.tableNamesById());
    report.getHotKeysList().forEach(hotKeys::addKey);
    for (SlowRequest request : report.getSlowRequestsList()) {
      slowRequests.addRequest(request.toBuilder().setServerName(activity.serverName()).build());
    }
  }

  void addEvent(ClusterEvent event) {
    if (events.size() < MAX_EVENT_COUNT) {
      events.add(event);
    } else {
      omittedEventCount++;
    }
  }

  HistoryInterval buildInterval() {
    HistoryInterval.Builder interval =
        HistoryInterval.newBuilder()
            .setStartMillis(startMillis)
            .setReportedMillis((int) Math.max(0, lastReportedMillis - firstReportedMillis))
            .setReads(reads)
            .setWrites(writes)
            .setSplitCount(splitCount)
            .addAllSplits(splits.splitsByReport.values())
            .addAllSampledKeys(sample.listKeys())
            .addAllHotKeys(hotKeys.listHottestKeys(MAX_HOT_KEY_COUNT, 1))
            .addAllSlowRequests(slowRequests.listRequests())
            .addAllEvents(events);
    if (omittedEventCount > 0) {
      interval.addEvents(
          events.getLast().toBuilder().setDescription("Further events: " + omittedEventCount));
    }
    return buildWithTableNames(interval, tableNamesById);
  }

  /**
   * Combines two masters' versions of one interval: the counts of the one that spans more time, and
   * the events, splits and slow requests of both. A repeated merge changes nothing.
   */
  static HistoryInterval mergeIntervals(HistoryInterval first, HistoryInterval second) {
    boolean isFirstLonger = first.getReportedMillis() > second.getReportedMillis();
    HistoryInterval longer = isFirstLonger ? first : second;
    var requests = new SlowestRequests();
    var splits = new SplitList();
    var eventsByDescription = new LinkedHashMap<String, ClusterEvent>();
    for (HistoryInterval version : List.of(isFirstLonger ? second : first, longer)) {
      version.getSlowRequestsList().forEach(requests::addRequest);
      version.getSplitsList().forEach(splits::addSplit);
      version
          .getEventsList()
          .forEach(event -> eventsByDescription.put(event.getDescription(), event));
    }
    var tableNamesById = new HashMap<>(first.getTableNamesByIdMap());
    tableNamesById.putAll(second.getTableNamesByIdMap());
    HistoryInterval.Builder merged =
        longer.toBuilder()
            .clearSlowRequests()
            .addAllSlowRequests(requests.listRequests())
            .clearSplits()
            .addAllSplits(splits.splitsByReport.values())
            .clearEvents()
            .addAllEvents(
                eventsByDescription.values().stream().limit(MAX_EVENT_COUNT + 1).toList());
    return buildWithTableNames(merged, tableNamesById);
  }

  /** Keeps only the names of the tables that the hot keys and slow requests refer to. */
  private static HistoryInterval buildWithTableNames(
      HistoryInterval.Builder interval, Map<Long, String> tableNamesById) {
    interval.clearTableNamesById();
    Stream.concat(
            interval.getHotKeysList().stream().map(HotKey::getTableId),
            interval.getSlowRequestsList().stream().map(SlowRequest::getTableId))
        .filter(tableNamesById::containsKey)
        .forEach(
            tableId ->
                interval.putTableNamesById(tableId, requireNonNull(tableNamesById.get(tableId))));
    return interval.build();
  }

  private static void addShare(
      RequestTotals source, LongUnaryOperator getShare, RequestTotals.Builder sum) {
    sum.setRowCount(sum.getRowCount() + getShare.applyAsLong(source.getRowCount()));
    sum.setRejectionCount(
        sum.getRejectionCount() + getShare.applyAsLong(source.getRejectionCount()));
    for (int index = 0; index < source.getLatencyCountsCount(); index++) {
      if (index == sum.getLatencyCountsCount()) {
        sum.addLatencyCounts(0);
      }
      sum.setLatencyCounts(
          index,
          sum.getLatencyCounts(index) + getShare.applyAsLong(source.getLatencyCounts(index)));
    }
  }
}
