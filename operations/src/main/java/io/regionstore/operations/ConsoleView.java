package io.regionstore.operations;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.ClusterSnapshot;
import io.regionstore.operations.RegionRow.Totals;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the console shows, as it is sent in JSON. Its size does not grow with the number of regions.
 * Ids are strings, because a JavaScript number has only 53 bits.
 */
record ConsoleView(
    String masterName,
    long term,
    Totals totals,
    List<TableView> tables,
    @Nullable RangeView range,
    List<ServerView> servers,
    List<SplitView> splits,
    long oldestSplitMillis,
    int garbageCount,
    List<FileServerSummary> fileServers,
    @Nullable FileHealthView fileHealth) {
  static final int MAX_GROUP_COUNT = 200;
  private static final int MAX_LISTED_REGION_COUNT = 10;
  private static final int MAX_LISTED_SPLIT_COUNT = 10;
  private static final int MAX_ANCESTOR_COUNT = 3;

  /** The part of a table to show. An empty {@code tableName} selects the one with most regions. */
  record Query(String tableName, KeyRange range, Comparator<Totals> order) {
    /** Throws {@link IllegalArgumentException} if a parameter is invalid. */
    static Query parse(Map<String, String> parameters) {
      String order = parameters.getOrDefault("order", "load");
      return new Query(
          parameters.getOrDefault("table", ""),
          new KeyRange(parseKey(parameters, "start"), parseKey(parameters, "end")),
          switch (order) {
            case "load" -> Comparator.comparingDouble(Totals::operationsPerSecond);
            case "size" -> Comparator.comparingLong(Totals::sizeBytes);
            case "references" -> Comparator.comparingLong(Totals::referenceBytes);
            default ->
                throw new IllegalArgumentException(
                    "expected order=load, size or references, got '%s'".formatted(order));
          });
    }

    private static ByteString parseKey(Map<String, String> parameters, String name) {
      return ByteString.copyFrom(HexFormat.of().parseHex(parameters.getOrDefault(name, "")));
    }
  }

  record Key(String text, String hex) {
    static Key fromBytes(ByteString key) {
      return new Key(
          ByteText.format(key.toByteArray()), HexFormat.of().formatHex(key.toByteArray()));
    }
  }

  record TableView(String name, Totals totals) {}

  /** Adjacent regions that form one bar of the map. */
  record GroupView(Key start, Key end, Totals totals) {
    static GroupView fromRows(List<RegionRow> rows) {
      return new GroupView(
          Key.fromBytes(rows.getFirst().record().getStartKey()),
          Key.fromBytes(rows.getLast().record().getEndKey()),
          Totals.sumRows(rows));
    }
  }

  record RegionView(
      String id, Key start, Key end, String server, RegionState state, Totals totals) {
    static RegionView fromRow(RegionRow row) {
      RegionRecord record = row.record();
      return new RegionView(
          Long.toString(record.getRegionId()),
          Key.fromBytes(record.getStartKey()),
          Key.fromBytes(record.getEndKey()),
          row.serverName(),
          row.state(),
          row.totals());
    }
  }

  record RangeView(String table, Totals totals, List<GroupView> groups, List<RegionView> regions) {}

  record ServerView(String name, String address, boolean draining, Totals totals) {}

  /** {@code lineage} holds the known ancestors, oldest first, and then the parent. */
  record SplitView(
      String table,
      String server,
      SplitStep step,
      Key key,
      List<String> lineage,
      List<String> daughters,
      double durationMillis,
      double stallMillis,
      long ageSeconds) {}

  record FileHealthView(int fileCount, int underReplicatedCount, int unavailableCount) {}

  static ConsoleView create(String masterName, ClusterSnapshot snapshot, Query query) {
    var report = new ClusterReport(snapshot);
    List<TableView> tables =
        report.getRowsByTableName().entrySet().stream()
            .map(table -> new TableView(table.getKey(), Totals.sumRows(table.getValue())))
            .toList();
    String tableName =
        !query.tableName().isEmpty()
            ? query.tableName()
            : tables.stream()
                .max(Comparator.comparingInt(table -> table.totals().regionCount()))
                .map(TableView::name)
                .orElse("");
    List<RegionRow> rows = report.getRowsByTableName().get(tableName);
    return new ConsoleView(
        masterName,
        snapshot.term(),
        report.getClusterTotals(),
        tables,
        rows == null ? null : createRangeView(tableName, rows, query),
        snapshot.servers().stream()
            .sorted(Comparator.comparing(ClusterSnapshot.Server::name))
            .map(
                server ->
                    new ServerView(
                        server.name(),
                        server.address(),
                        server.isDraining(),
                        report.getServerTotals(server.serverId())))
            .toList(),
        createSplitViews(snapshot),
        snapshot.oldestSplitAge().toMillis(),
        snapshot.garbageCount(),
        snapshot.fileServers(),
        snapshot
            .fileHealth()
            .map(
                health ->
                    new FileHealthView(
                        health.fileCount(),
                        health.underReplicatedFileCount(),
                        health.unavailableFiles().size()))
            .orElse(null));
  }

  private static RangeView createRangeView(String tableName, List<RegionRow> allRows, Query query) {
    List<RegionRow> rows =
        allRows.stream().filter(row -> KeyRange.of(row.record()).overlaps(query.range())).toList();
    int groupSize = Math.max(1, Math.ceilDiv(rows.size(), MAX_GROUP_COUNT));
    return new RangeView(
        tableName,
        Totals.sumRows(rows),
        rows.stream().gather(Gatherers.windowFixed(groupSize)).map(GroupView::fromRows).toList(),
        rows.stream()
            .sorted(Comparator.comparing(RegionRow::totals, query.order().reversed()))
            .limit(MAX_LISTED_REGION_COUNT)
            .map(RegionView::fromRow)
            .toList());
  }

  private static List<SplitView> createSplitViews(ClusterSnapshot snapshot) {
    var tableNamesById = new HashMap<Long, String>();
    snapshot
        .tables()
        .forEach(
            table -> tableNamesById.put(table.schema().getTableId(), table.schema().getName()));
    var parentIdsByDaughterId = new HashMap<Long, Long>();
    for (ClusterSnapshot.Split split : snapshot.splits()) {
      SplitInTransition plan = split.report().getSplit();
      listDaughterIds(plan).forEach(id -> parentIdsByDaughterId.put(id, plan.getParentId()));
    }
    return snapshot.splits().stream()
        .limit(MAX_LISTED_SPLIT_COUNT)
        .map(
            split -> {
              SplitReport report = split.report();
              SplitInTransition plan = report.getSplit();
              return new SplitView(
                  tableNamesById.getOrDefault(plan.getTableId(), "(dropped)"),
                  split.serverName(),
                  report.getStep(),
                  Key.fromBytes(plan.getSplitKey()),
                  Stream.iterate(plan.getParentId(), Objects::nonNull, parentIdsByDaughterId::get)
                      .limit(MAX_ANCESTOR_COUNT + 1)
                      .map(String::valueOf)
                      .toList()
                      .reversed(),
                  listDaughterIds(plan).stream().map(String::valueOf).toList(),
                  report.getDurationNanos() / 1e6,
                  report.getStallNanos() / 1e6,
                  split.age().toSeconds());
            })
        .toList();
  }

  private static List<Long> listDaughterIds(SplitInTransition plan) {
    return plan.getSplitKey().isEmpty()
        ? List.of()
        : List.of(plan.getLowerDaughterId(), plan.getUpperDaughterId());
  }
}
