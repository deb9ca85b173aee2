package io.regionstore.master.membership;

import io.regionstore.master.store.MetadataState;
import java.util.List;

/**
 * Makes a new process of a loaded cluster take its regions gradually, while it compiles its code.
 * Meanwhile it is not ready, if the cluster misses its capacity, so a rolling restart waits for it.
 * See journal/decisions/warm-starts.md.
 */
public final class SlowStart {
  /** New processes are ready once together they lack at most this share of all servers' weight. */
  private static final double MAX_MISSING_CAPACITY_SHARE = 0.03;

  private final MetadataState state;
  private final ServerMonitor monitor;

  public SlowStart(MetadataState state, ServerMonitor monitor) {
    this.state = state;
    this.monitor = monitor;
  }

  /** Must be called for each report of {@code server}. */
  public void handleReport(ServerSession server) {
    ServerWeight weight = server.weight;
    if (weight.startPhase == Phase.READY) {
      return;
    }
    if (!server.isNewProcess()) {
      weight.startPhase = Phase.READY;
      return;
    }
    List<ServerSession> servers = monitor.listJoinedServers();
    // An idle cluster needs no slow start, because no request would wait for the cold process.
    if (weight.startPhase == Phase.UNREPORTED
        && state.getOwnedRegions(server.getId()).isEmpty()
        && servers.stream().anyMatch(other -> other.latency.getLastSample().hasRequests())) {
      weight.beginSlowStart();
    }
    double missingWeight =
        servers.stream().mapToDouble(other -> other.weight.getMissingStartWeight()).sum();
    weight.startPhase =
        weight.getMissingStartWeight() > 0
                && missingWeight > MAX_MISSING_CAPACITY_SHARE * servers.size()
            ? Phase.WARMING_UP
            : Phase.READY;
  }

  /** A server passes through these in order, and may skip the second. */
  enum Phase {
    UNREPORTED,
    WARMING_UP,
    READY
  }
}
