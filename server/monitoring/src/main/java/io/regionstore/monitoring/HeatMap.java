package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SampledKey;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Rows a second by key range and time. It sorts sampled keys into the present regions, so a split
 * also divides the past.
 */
record HeatMap(List<RangeView.Group> bands, long columnMillis, List<Column> columns) {
  static final int MAX_BAND_COUNT = 40;
  private static final int MAX_COLUMN_COUNT = 60;

  /** {@code rowsPerSecond} has one estimate per band. */
  record Column(long startMillis, List<Long> rowsPerSecond) {}

  static HeatMap create(List<List<RegionRow>> bands, HistorySnapshot history, Duration window) {
    long columnMillis =
        ClusterHistory.INTERVAL_MILLIS
            * Math.ceilDiv(window.toMillis(), ClusterHistory.INTERVAL_MILLIS * MAX_COLUMN_COUNT);
    if (bands.isEmpty()) {
      return new HeatMap(List.of(), columnMillis, List.of());
    }
    Map<Long, List<HistoryInterval>> intervalsByColumnStart =
        history.listMeasuredIntervals().stream()
            .collect(
                Collectors.groupingBy(
                    interval -> interval.getStartMillis() / columnMillis * columnMillis,
                    TreeMap::new,
                    Collectors.toList()));
    return new HeatMap(
        bands.stream().map(RangeView.Group::fromRows).toList(),
        columnMillis,
        intervalsByColumnStart.entrySet().stream()
            .map(column -> new Column(column.getKey(), estimateRates(bands, column.getValue())))
            .toList());
  }

  private static List<Long> estimateRates(
      List<List<RegionRow>> bands, List<HistoryInterval> intervals) {
    List<ByteString> startKeys =
        bands.stream().map(rows -> rows.getFirst().record().getStartKey()).toList();
    RegionRecord lastRegion = bands.getLast().getLast().record();
    var range = new KeyRange(startKeys.getFirst(), lastRegion.getEndKey());
    double[] rowCounts = new double[bands.size()];
    for (HistoryInterval interval : intervals) {
      for (SampledKey sample : interval.getSampledKeysList()) {
        if (sample.getTableId() == lastRegion.getTableId() && range.contains(sample.getKey())) {
          int position = Collections.binarySearch(startKeys, sample.getKey(), KeyRange.KEY_ORDER);
          rowCounts[position >= 0 ? position : -position - 2] += sample.getRowCount();
        }
      }
    }
    double durationSeconds =
        intervals.stream().mapToInt(HistoryInterval::getReportedMillis).sum() / 1e3;
    return Arrays.stream(rowCounts).mapToObj(count -> Math.round(count / durationSeconds)).toList();
  }
}
