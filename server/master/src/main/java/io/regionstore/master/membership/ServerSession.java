package io.regionstore.master.membership;

import io.regionstore.master.store.ServerRecord;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.protocol.SplitReport;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.PendingFutures;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What this term knows of one shard of a region server. A session starts as {@link Registered},
 * becomes {@link Joined} with each response, and ends as {@link Dead} from any state.
 */
public final class ServerSession {
  private sealed interface State {}

  /** A server that registered in an earlier term may serve by that term's map. */
  private record Registered(boolean isFromEarlierTerm) implements State {}

  private record Joined(ShardStatus lastStatus) implements State {}

  /** The server does not respond, and may be serving: the fault may be this master's own. */
  private record Unreachable(boolean mayHaveSchemas) implements State {}

  /** The server gets no more calls. It can acknowledge requests until its log is fenced. */
  private record Dead() implements State {}

  public final ServerRecord record;
  public final Address address;

  /** The calls other than heartbeats that fail when the server is declared dead. */
  final PendingFutures pendingCalls = new PendingFutures();

  public final LatencyTracker latency = new LatencyTracker();

  /** A slow server keeps it in its next session. */
  public final ServerWeight weight;

  /** For how long each present symptom has counted. Only {@link HealthPolicy} uses it. */
  final Map<Symptom, Long> nanosBySymptom = new EnumMap<>(Symptom.class);

  // The last report. Only ReportCollector assigns these.
  public ServerLoad load;
  public List<SplitReport> splits = List.of();
  public List<Long> unsealedSegmentIds = List.of();
  public RequestReport requests = RequestReport.getDefaultInstance();
  List<String> unreachableFileServerNames = List.of();
  List<String> relayedFileServerNames = List.of();
  long lastReportNanos;
  long nextReportNanos;

  /** Whether {@link #load} is empty only because the server awaits its turn after a failover. */
  public boolean isFirstReportDeferred;

  private State state;

  public ServerSession(
      ServerRecord record, ServerWeight weight, boolean isFromEarlierTerm, long nowNanos) {
    this.record = record;
    this.weight = weight;
    state = new Registered(isFromEarlierTerm);
    address = Address.parse(record.getAddress()).withShardIndex(record.getShardIndex());
    load = ServerLoad.of(record.getServerId(), List.of());
    lastReportNanos = nowNanos;
    nextReportNanos = nowNanos;
  }

  public long getId() {
    return record.getServerId();
  }

  Address getProcessAddress() {
    return address.withShardIndex(0);
  }

  public boolean isJoined() {
    return state instanceof Joined;
  }

  boolean isDead() {
    return state instanceof Dead;
  }

  /** Returns whether a master may have sent schemas to this live server. */
  boolean mayHaveSchemas() {
    return switch (state) {
      case Registered(boolean isFromEarlierTerm) -> isFromEarlierTerm;
      case Joined _ -> true;
      case Unreachable unreachable -> unreachable.mayHaveSchemas();
      case Dead _ -> throw createDeadStateError();
    };
  }

  /** Returns the last status without its report, or an empty one unless the server is joined. */
  public ShardStatus getStatus() {
    return state instanceof Joined(var lastStatus) ? lastStatus : ShardStatus.getDefaultInstance();
  }

  public List<String> getUnreachableFileServerNames() {
    return unreachableFileServerNames;
  }

  public boolean isDraining() {
    return getStatus().getIsDraining();
  }

  public boolean isNewProcess() {
    return getStatus().getIsNewProcess();
  }

  public long getMapVersion() {
    return getStatus().getMapVersion();
  }

  public Duration getLogStall() {
    return Duration.ofMillis(getStatus().getLogStallMillis());
  }

  /**
   * Responses can overtake each other, but no drain ends, and no map version falls within a term.
   */
  void recordStatus(ShardStatus status) {
    if (isDead()) {
      throw createDeadStateError();
    }
    state =
        new Joined(
            status.toBuilder()
                .clearReport()
                .setIsDraining(status.getIsDraining() || isDraining())
                .setMapVersion(Math.max(status.getMapVersion(), getMapVersion()))
                .build());
  }

  boolean isUnreachable() {
    return state instanceof Unreachable;
  }

  /** Discards the last status and report. Returns false if the server was unreachable before. */
  boolean markUnreachable() {
    if (isUnreachable()) {
      return false;
    }
    state = new Unreachable(mayHaveSchemas());
    load = ServerLoad.of(getId(), List.of());
    splits = List.of();
    return true;
  }

  void markDead() {
    state = new Dead();
  }

  private IllegalStateException createDeadStateError() {
    return new IllegalStateException("serverId=%d is dead".formatted(getId()));
  }
}
