package io.regionstore.master;

import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.SplitReport;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.PendingFutures;
import java.time.Duration;
import java.util.List;

/**
 * What this term knows of one shard of a live region server. Only {@link ServerMonitor} assigns its
 * fields.
 */
final class ServerSession {
  final ServerRecord record;
  final Address address;

  /** The calls other than heartbeats that fail when the server is declared dead. */
  final PendingFutures pendingCalls = new PendingFutures();

  final LatencyTracker latency = new LatencyTracker();
  final FileServerCountTracker operationalFileServers = new FileServerCountTracker();

  /** A slow server keeps it in its next session. */
  ServerWeight weight = new ServerWeight();

  /** Whether the server has responded to a heartbeat of this term. */
  boolean hasResponded;

  /** Whether the server registered in an earlier term, and so may serve by that term's map. */
  boolean isFromEarlierTerm;

  boolean isDraining;
  boolean isNewProcess;
  boolean isWarmingUp;
  boolean isDisconnected;
  boolean hasInvalidCertificate;
  int liveFileServerCount;

  /** From the last report. A server of an earlier release reports none. */
  List<String> missedFileServerNames = List.of();

  /** From the last heartbeat response. */
  long memtableBytes;

  long mapVersion;

  /** The last version that changed this server's regions, in a cluster too large for broadcasts. */
  long urgentMapVersion;

  /** An upper bound on the master's monotonic clock minus the server's. */
  long maxMonotonicLeadMicros;

  long mapDigest;
  boolean isMapUpdateInFlight;
  ServerLoad load;
  List<SplitReport> splits = List.of();
  RequestReport requests = RequestReport.getDefaultInstance();
  Duration logStall = Duration.ZERO;
  long lastReportNanos;
  long nextReportNanos;

  ServerSession(ServerRecord record, long nowNanos) {
    this.record = record;
    address = parseAddress(record);
    load = ServerLoad.of(record.getServerId(), List.of());
    lastReportNanos = nowNanos;
    nextReportNanos = nowNanos;
  }

  static Address parseAddress(ServerRecord record) {
    return Address.parse(record.getAddress()).withShardIndex(record.getShardIndex());
  }

  long getId() {
    return record.getServerId();
  }
}
