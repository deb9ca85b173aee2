package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import java.util.List;
import java.util.function.BiPredicate;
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
  private static final int MAX_MATCH_COUNT = 100;

  /** How a region matches a search, in the order of the results. */
  enum MatchKind {
    REGION_ID,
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

  /** Searches all tables for a region id or server name, and the query's tables for a row key. */
  static List<Match> searchRegions(ClusterReport report, ConsoleQuery query) {
    String text = query.search();
    if (text.isEmpty()) {
      return List.of();
    }
    ByteString key = ByteString.copyFrom(ByteText.parse(text));
    return Stream.of(
            findMatches(
                report,
                MatchKind.REGION_ID,
                (_, row) -> Long.toString(row.record().getRegionId()).equals(text)),
            findMatches(
                report,
                MatchKind.MERGE_PARENT,
                (_, row) ->
                    row.record().getMergeParentIdsList().stream()
                        .anyMatch(id -> id.toString().equals(text))),
            findMatches(report, MatchKind.SERVER, (_, row) -> row.serverName().equals(text)),
            findMatches(
                report,
                MatchKind.ROW_KEY,
                (table, row) ->
                    query.includesTable(table) && KeyRange.of(row.record()).contains(key)))
        .flatMap(matches -> matches)
        .limit(MAX_MATCH_COUNT)
        .toList();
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
