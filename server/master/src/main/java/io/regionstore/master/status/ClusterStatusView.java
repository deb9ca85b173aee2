package io.regionstore.master.status;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the active master knows at one moment, for monitoring. It is immutable and shares the
 * master's records, so that the event loop only copies references and other threads aggregate.
 *
 * @param splits the running splits, and then the latest finished ones, newest first
 * @param oldestSplitAge how long this term has known of the oldest record in the split journal
 * @param fileHealth empty until an inventory has finished, and after one has failed
 */
public record ClusterStatusView(
    long term,
    List<Table> tables,
    List<Server> servers,
    List<Split> splits,
    Duration oldestSplitAge,
    int garbageCount,
    List<FileServerSummary> fileServers,
    Optional<FileHealthReport> fileHealth,
    GrowthRestriction growthRestriction,
    List<String> clockWarnings,
    List<ReplicationStatus> replications) {
  /** A table with its regions in key order. */
  public record Table(TableSchema schema, Collection<RegionRecord> regions) {}

  /** A live region server, with each shard's last report by server id and region id. */
  public record Server(
      String name,
      String address,
      boolean isDraining,
      Duration logStall,
      Map<Long, Map<Long, RegionLoad>> regionsByServerId) {}

  /** A split, and how long ago it finished. {@code age} is zero while it runs. */
  public record Split(String serverName, SplitReport report, Duration age) {}
}
