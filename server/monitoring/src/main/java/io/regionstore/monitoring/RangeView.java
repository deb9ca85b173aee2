package io.regionstore.monitoring;

import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.KeyRange;
import java.util.List;
import java.util.stream.Gatherers;

/** The selected key range of a table: its map and its heat map. */
record RangeView(String table, Totals totals, List<Group> groups, HeatMap heatMap) {
  private static final int MAX_BAR_COUNT = 200;

  /** Adjacent regions that form one bar of the map, or one band of the heat map. */
  record Group(KeyView start, KeyView end, Totals totals) {
    static Group fromRows(List<RegionRow> rows) {
      return new Group(
          KeyView.fromBytes(rows.getFirst().record().getStartKey()),
          KeyView.fromBytes(rows.getLast().record().getEndKey()),
          Totals.sumRows(rows));
    }
  }

  static RangeView create(
      String tableName, List<RegionRow> tableRows, HistorySnapshot history, ConsoleQuery query) {
    List<RegionRow> rows =
        tableRows.stream()
            .filter(row -> KeyRange.of(row.record()).overlaps(query.range()))
            .toList();
    return new RangeView(
        tableName,
        Totals.sumRows(rows),
        groupRows(rows, MAX_BAR_COUNT).stream().map(Group::fromRows).toList(),
        HeatMap.create(groupRows(rows, HeatMap.MAX_BAND_COUNT), history, query.window()));
  }

  private static List<List<RegionRow>> groupRows(List<RegionRow> rows, int maxGroupCount) {
    int groupSize = Math.max(1, Math.ceilDiv(rows.size(), maxGroupCount));
    return rows.stream().gather(Gatherers.windowFixed(groupSize)).toList();
  }
}
