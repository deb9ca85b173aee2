package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitStep;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A region in the console. */
record RegionView(
    String table,
    String id,
    KeyView start,
    KeyView end,
    String server,
    RegionState state,
    Totals totals) {
  /** How a region matches a search, in the order of the results. */
  enum MatchKind {
    REGION_ID,
    /** The searched id is that of the parent of a split from which the region descends. */
    SPLIT_PARENT,
    /** The searched id is that of a parent of the merge from which the region descends. */
    MERGE_PARENT,
    SERVER,
    ROW_KEY
  }

  record Match(MatchKind kind, RegionView region) {}

  static RegionView fromRow(String tableName, RegionRow row) {
    RegionRecord record = row.record();
    return new RegionView(
        tableName,
        Long.toString(record.getRegionId()),
        KeyView.fromBytes(record.getStartKey()),
        KeyView.fromBytes(record.getEndKey()),
        row.serverName(),
        row.state(),
        row.totals());
  }

  /** Searches all tables for a region id or server name, or else the query's for a row key. */
  static List<Match> searchRegions(
      ClusterReport report, List<ClusterStatusView.Split> splits, ConsoleQuery query) {
    String text = query.search();
    if (text.isEmpty()) {
      return List.of();
    }
    ByteString key = ByteString.copyFrom(ByteText.parse(text));
    if (!query.keyTableName().isEmpty()) {
      return findRowKey(report, query.keyTableName()::equals, key);
    }
    Set<Long> descendantIds = collectDescendantIds(splits, text);
    List<Match> matches =
        Stream.of(
                findMatches(
                    report,
                    MatchKind.REGION_ID,
                    (_, row) -> Long.toString(row.record().getRegionId()).equals(text)),
                findMatches(
                    report,
                    MatchKind.SPLIT_PARENT,
                    (_, row) ->
                        descendantIds.contains(row.record().getRegionId())
                            || row.record().getMergeParentIdsList().stream()
                                .anyMatch(descendantIds::contains)),
                findMatches(
                    report,
                    MatchKind.MERGE_PARENT,
                    (_, row) ->
                        row.record().getMergeParentIdsList().stream()
                            .anyMatch(id -> id.toString().equals(text))),
                findMatches(report, MatchKind.SERVER, (_, row) -> row.serverName().equals(text)))
            .flatMap(stream -> stream)
            .toList();
    return !matches.isEmpty() ? matches : findRowKey(report, query::includesTable, key);
  }

  /** Returns the first regions in the query's order, among those of its tables and key range. */
  static List<RegionView> listTopRegions(ClusterReport report, ConsoleQuery query) {
    return report.getRowsByTableName().entrySet().stream()
        .filter(table -> query.includesTable(table.getKey()))
        .flatMap(table -> table.getValue().stream())
        .filter(row -> KeyRange.of(row.record()).overlaps(query.range()))
        .sorted(Comparator.comparing(RegionRow::totals, query.order().reversed()))
        .limit(Page.PAGE_SIZE)
        .map(row -> fromRow(report.getTableName(row.record().getTableId()), row))
        .toList();
  }

  private static List<Match> findRowKey(
      ClusterReport report, Predicate<String> includesTable, ByteString key) {
    return findMatches(
            report,
            MatchKind.ROW_KEY,
            (table, row) -> includesTable.test(table) && KeyRange.of(row.record()).contains(key))
        .toList();
  }

  private static Set<Long> collectDescendantIds(
      List<ClusterStatusView.Split> splits, String parentId) {
    var plansByParentId = new HashMap<String, SplitInTransition>();
    splits.stream()
        .filter(split -> split.report().getStep() == SplitStep.COMMITTED)
        .map(split -> split.report().getSplit())
        .forEach(plan -> plansByParentId.put(Long.toString(plan.getParentId()), plan));
    var descendantIds = new HashSet<Long>();
    var pendingIds = new ArrayDeque<>(List.of(parentId));
    while (!pendingIds.isEmpty()) {
      SplitInTransition plan = plansByParentId.remove(pendingIds.remove());
      if (plan != null) {
        for (long daughterId : List.of(plan.getLowerDaughterId(), plan.getUpperDaughterId())) {
          descendantIds.add(daughterId);
          pendingIds.add(Long.toString(daughterId));
        }
      }
    }
    return descendantIds;
  }

  private static Stream<Match> findMatches(
      ClusterReport report, MatchKind kind, BiPredicate<String, RegionRow> isMatch) {
    return report.getRowsByTableName().entrySet().stream()
        .flatMap(
            table ->
                table.getValue().stream()
                    .filter(row -> isMatch.test(table.getKey(), row))
                    .map(row -> new Match(kind, fromRow(table.getKey(), row))));
  }
}
