package io.regionstore.monitoring;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.GrowthRestriction;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the console shows, as it is sent in JSON. Its size does not grow with the number of regions.
 * Ids are strings, because a JavaScript number has only 53 bits.
 *
 * @param standby if true, only the health, the processes and the history have content
 * @param activeMaster the RPC address of the active master, if it is another process and may be up
 * @param unknownRegionId whether the search is a number that matches only as a row key
 */
record ConsoleView(
    String masterName,
    boolean standby,
    @Nullable String activeMaster,
    long term,
    HealthCheck.Verdict health,
    Totals totals,
    List<ProcessView> processes,
    HistoryView history,
    List<TableView> tables,
    @Nullable RangeView range,
    List<RegionView> topRegions,
    Page<RegionView.Match> matches,
    boolean unknownRegionId,
    Page<SplitView> splits,
    int garbageCount,
    @Nullable FileHealthView fileHealth) {
  private static final ClusterStatusView EMPTY_SNAPSHOT =
      new ClusterStatusView(
          0,
          List.of(),
          List.of(),
          List.of(),
          Duration.ZERO,
          0,
          List.of(),
          Optional.empty(),
          GrowthRestriction.NO_RESTRICTION,
          List.of(),
          List.of());

  record TableView(String name, Totals totals, List<ReplicationView> replications) {}

  /** {@code lagSeconds} is null until the first copy ends. */
  record ReplicationView(boolean isSource, String state, @Nullable Double lagSeconds) {
    static List<ReplicationView> listForTable(ClusterStatusView snapshot, String tableName) {
      return snapshot.replications().stream()
          .filter(status -> status.getTableName().equals(tableName))
          .map(
              status ->
                  new ReplicationView(
                      status.getIsSource(),
                      status.getState().name(),
                      status.hasLagMicros() ? status.getLagMicros() / 1e6 : null))
          .toList();
    }
  }

  record FileHealthView(
      int fileCount,
      int underReplicatedCount,
      int unavailableCount,
      int erasureCodedCount,
      long logicalBytes,
      long diskBytes,
      boolean hasForecast,
      @Nullable Double daysUntilFull) {
    static FileHealthView fromReport(FileHealthReport health) {
      FileHealthReport.Usage usage = health.usage();
      double days = usage.daysUntilFull().orElse(Double.POSITIVE_INFINITY);
      return new FileHealthView(
          health.fileCount(),
          health.underReplicatedFileCount(),
          health.unavailableFiles().size(),
          usage.erasureCodedFileCount(),
          usage.logicalBytes(),
          usage.diskBytes(),
          usage.daysUntilFull().isPresent(),
          Double.isFinite(days) ? days : null);
    }
  }

  static ConsoleView create(ConsoleState state, ConsoleQuery query) {
    ClusterStatusView snapshot = state.snapshot().orElse(EMPTY_SNAPSHOT);
    HistorySnapshot history = state.history().selectWindow(query.window());
    var report = new ClusterReport(snapshot);
    Totals totals = report.getClusterTotals();
    List<TableView> tables =
        report.getRowsByTableName().entrySet().stream()
            .map(
                table ->
                    new TableView(
                        table.getKey(),
                        Totals.sumRows(table.getValue()),
                        ReplicationView.listForTable(snapshot, table.getKey())))
            .toList();
    String tableName =
        !query.tableName().isEmpty()
            ? query.tableName()
            : tables.stream()
                .max(Comparator.comparingInt(table -> table.totals().regionCount()))
                .map(TableView::name)
                .orElse("");
    List<RegionRow> rows = report.getRowsByTableName().get(tableName);
    // The active master tells a dropped table from a new one with the same name.
    Map<Long, String> recordedNamesById =
        state.snapshot().isPresent() ? Map.of() : history.collectTableNames();
    List<ClusterStatusView.Split> splits = state.history().appendEarlierSplits(snapshot.splits());
    List<RegionView.Match> matches = RegionView.searchRegions(report, splits, query);
    return new ConsoleView(
        state.masterName(),
        state.snapshot().isEmpty(),
        state.findOtherActiveMaster().map(node -> node.getIdentity().getAddress()).orElse(null),
        snapshot.term(),
        HealthCheck.evaluateHealth(state, totals.unservedCount()),
        totals,
        ProcessView.listProcesses(state.nodes(), snapshot, report),
        HistoryView.create(
            history, id -> recordedNamesById.getOrDefault(id, report.getTableName(id)), query),
        tables,
        rows == null ? null : RangeView.create(tableName, rows, history, query),
        RegionView.listTopRegions(report, query),
        Page.selectPage(matches, query.matchPageIndex(), match -> match),
        query.keyTableName().isEmpty()
            && query.search().matches("[0-9]+")
            && matches.stream().allMatch(match -> match.kind() == RegionView.MatchKind.ROW_KEY),
        SplitView.createPage(splits, report::getTableName, query),
        snapshot.garbageCount(),
        snapshot.fileHealth().map(FileHealthView::fromReport).orElse(null));
  }
}
