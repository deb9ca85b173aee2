package io.regionstore.monitoring;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.runtime.MetricSink;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The aggregates of one snapshot, which the console and the master's metrics share. */
final class ClusterReport {
  private final ClusterStatusView snapshot;
  private final Map<String, List<RegionRow>> rowsByTableName = new TreeMap<>();
  private final Map<Long, String> tableNamesById = new HashMap<>();
  private final Map<Long, Totals> totalsByServerId = new HashMap<>();

  ClusterReport(ClusterStatusView snapshot) {
    this.snapshot = snapshot;
    var serversById = new HashMap<Long, ClusterStatusView.Server>();
    for (ClusterStatusView.Server server : snapshot.servers()) {
      server.regionsByServerId().keySet().forEach(serverId -> serversById.put(serverId, server));
    }
    for (ClusterStatusView.Table table : snapshot.tables()) {
      List<RegionRow> rows =
          table.regions().stream()
              .map(record -> RegionRow.join(record, serversById.get(record.getOwnerId())))
              .toList();
      rowsByTableName.put(table.schema().getName(), rows);
      tableNamesById.put(table.schema().getTableId(), table.schema().getName());
      rows.forEach(
          row -> totalsByServerId.merge(row.record().getOwnerId(), row.totals(), Totals::add));
    }
  }

  /** Returns each table's regions in key order, with the tables sorted by name. */
  Map<String, List<RegionRow>> getRowsByTableName() {
    return rowsByTableName;
  }

  /** Returns a placeholder for a table that was dropped, and for any table on a standby. */
  String getTableName(long tableId) {
    String name = tableNamesById.get(tableId);
    return name != null ? name : "(table " + tableId + ")";
  }

  Totals getServerTotals(ClusterStatusView.Server server) {
    return server.regionsByServerId().keySet().stream()
        .map(serverId -> totalsByServerId.getOrDefault(serverId, Totals.ZERO))
        .reduce(Totals.ZERO, Totals::add);
  }

  Totals getClusterTotals() {
    return totalsByServerId.values().stream().reduce(Totals.ZERO, Totals::add);
  }

  void reportMetrics(MetricSink sink) {
    sink.addGauge("master.term", "Rises with every failover", (double) snapshot.term());
    sink.addGauge("region.servers", "Live region servers", snapshot.servers().size());
    sink.addGauge("garbage.files", "Files and logs that await deletion", snapshot.garbageCount());
    sink.addGauge(
        "split.journal.age.seconds",
        "The age of the oldest record in the split journal",
        snapshot.oldestSplitAge().toMillis() / 1e3);
    rowsByTableName.forEach(
        (name, rows) -> reportTableMetrics(sink, Totals.sumRows(rows), "table", name));
    for (FileServerSummary.State state : FileServerSummary.State.values()) {
      sink.addGauge(
          "file.servers",
          "File servers that have ever registered",
          (double)
              snapshot.fileServers().stream().filter(server -> server.state() == state).count(),
          "state",
          state.name().toLowerCase(Locale.ROOT));
    }
    sink.addGauge(
        "operational.failure.domains",
        "Failure domains with a reachable file server whose disk has not failed",
        (double) HealthCheck.countOperationalDomains(snapshot));
    snapshot
        .fileHealth()
        .ifPresent(
            health -> {
              sink.addGauge("files", "Files in the catalog", health.fileCount());
              sink.addGauge(
                  "under.replicated.files",
                  "Files with intact replicas in fewer than three failure domains, or with a missing shard",
                  health.underReplicatedFileCount());
              sink.addGauge(
                  "unavailable.files",
                  "Files with no reachable intact replica, or too few shards",
                  health.unavailableFiles().size());
              reportUsageMetrics(sink, health.usage());
            });
  }

  private static void reportUsageMetrics(MetricSink sink, FileHealthReport.Usage usage) {
    sink.addGauge(
        "erasure.coded.files", "Files that are stored as shards", usage.erasureCodedFileCount());
    sink.addGauge(
        "files.logical.bytes",
        "The sum of the lengths of all files",
        (double) usage.logicalBytes());
    sink.addGauge(
        "files.disk.bytes",
        "Replicas and shards on reachable file servers",
        (double) usage.diskBytes());
    sink.addGauge(
        "days.until.disks.full",
        "At the rate of the last 1 to 24 hours. Infinite unless free space is known to fall",
        usage.daysUntilFull().orElse(Double.POSITIVE_INFINITY));
  }

  private static void reportTableMetrics(MetricSink sink, Totals totals, String... labels) {
    sink.addGauge("table.regions", "Regions", totals.regionCount(), labels);
    sink.addGauge(
        "table.unserved.regions",
        "Regions that are unassigned or opening",
        totals.unservedCount(),
        labels);
    sink.addGauge(
        "table.size.bytes",
        "Files and memtables, before replication",
        (double) totals.sizeBytes(),
        labels);
    sink.addGauge(
        "table.operation.rate",
        "Rows read or written a second, smoothed",
        totals.rowsPerSecond(),
        labels);
    sink.addGauge("table.files", "Files and references", totals.fileCount(), labels);
    sink.addGauge(
        "table.references", "References that await compaction", totals.referenceCount(), labels);
    sink.addGauge(
        "table.reference.bytes",
        "The bytes that references cover",
        (double) totals.referenceBytes(),
        labels);
  }
}
