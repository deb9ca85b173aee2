package io.regionstore.master.membership;

import io.regionstore.master.store.ServerRecord;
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
public final class ServerSession {
  public final ServerRecord record;
  public final Address address;

  /** The calls other than heartbeats that fail when the server is declared dead. */
  final PendingFutures pendingCalls = new PendingFutures();

  public final LatencyTracker latency = new LatencyTracker();
  final FileServerCountTracker operationalFileServers = new FileServerCountTracker();

  /** A slow server keeps it in its next session. */
  public ServerWeight weight = new ServerWeight();

  /** Whether the server has responded to a heartbeat of this term. */
  boolean hasResponded;

  /** Whether the server registered in an earlier term, and so may serve by that term's map. */
  boolean isFromEarlierTerm;

  public boolean isDraining;
  public boolean isNewProcess;
  boolean isWarmingUp;
  boolean isDisconnected;
  boolean hasInvalidCertificate;
  public int liveFileServerCount;

  /** From the last report. A server of an earlier release reports none. */
  List<String> unreachableFileServerNames = List.of();

  /** From the last heartbeat response. */
  long memtableBytes;

  public long mapVersion;

  /** The last version that changed this server's regions, in a cluster too large for broadcasts. */
  long urgentMapVersion;

  /** An upper bound on the master's monotonic clock minus the server's. */
  long maxMonotonicLeadMicros;

  long mapDigest;
  boolean isMapUpdateInFlight;
  public ServerLoad load;
  public List<SplitReport> splits = List.of();
  public RequestReport requests = RequestReport.getDefaultInstance();
  public Duration logStall = Duration.ZERO;
  long lastReportNanos;
  long nextReportNanos;

  public ServerSession(ServerRecord record, long nowNanos) {
    this.record = record;
    address = parseAddress(record);
    load = ServerLoad.of(record.getServerId(), List.of());
    lastReportNanos = nowNanos;
    nextReportNanos = nowNanos;
  }

  static Address parseAddress(ServerRecord record) {
    return Address.parse(record.getAddress()).withShardIndex(record.getShardIndex());
  }

  public long getId() {
    return record.getServerId();
  }
}
