package io.regionstore.master.membership;

import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.AgeTracker;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.runtime.OutageProbe;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Finds the servers that respond to heartbeats but cannot call the coordinators or the master, and
 * so can neither flush nor open a region. An outage that this master or most other processes share
 * counts against no server, because new owners would have it too.
 */
final class ConnectivityDetector {
  /** Longer than the reconnection of a process after a leader election among the coordinators. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration MAX_OWN_OUTAGE = Duration.ofSeconds(2);

  /** Below the 2 s after which a server reports its probe, which waits for the same writes. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

  private final MasterTerm term;
  private final MetadataStore store;
  private final OutageProbe coordinationProbe;
  private final AgeTracker isolationAges = new AgeTracker();
  private Set<Long> isolatedIds = Set.of();
  private long lastCallNanos;

  /** Does not advance while commits are delayed. */
  private long clockNanos;

  ConnectivityDetector(MasterTerm term, MetadataStore store) {
    this.term = term;
    this.store = store;
    lastCallNanos = term.getNowNanos();
    coordinationProbe = new OutageProbe(term.getLoop());
  }

  void startProbing() {
    coordinationProbe.startProbing(
        term::isActive, new MasterRegistry(term.getContext().coordinationStore())::read);
  }

  boolean isIsolated(long serverId) {
    return isolatedIds.contains(serverId);
  }

  /** Returns the ids of the {@code servers} that have been isolated for the timeout. */
  List<Long> detectFailures(List<ServerSession> servers) {
    List<ServerSession> connectedServers =
        servers.stream().filter(server -> !server.isDisconnected).toList();
    boolean isOutageShared =
        coordinationProbe.hasOutageLongerThan(MAX_OWN_OUTAGE)
            || isMinority(connectedServers, servers);
    boolean areCommitsDelayed = store.getCommitDelay().compareTo(MAX_COMMIT_DELAY) > 0;
    List<Long> serverIds =
        servers.stream()
            .filter(server -> server.isDisconnected && !isOutageShared)
            .map(ServerSession::getId)
            .filter(serverId -> !areCommitsDelayed || isIsolated(serverId))
            .toList();
    isolatedIds = Set.copyOf(serverIds);
    long nowNanos = term.getNowNanos();
    clockNanos += areCommitsDelayed ? 0 : nowNanos - lastCallNanos;
    lastCallNanos = nowNanos;
    isolationAges.setPresentIds(serverIds, clockNanos);
    return serverIds.stream()
        .filter(
            serverId -> isolationAges.getAge(serverId, clockNanos).compareTo(ISOLATION_TIMEOUT) > 0)
        .toList();
  }

  /** Returns whether {@code subset} is empty, or has under half of a process's peers. */
  static boolean isMinority(List<ServerSession> subset, List<ServerSession> servers) {
    return subset.isEmpty() || 2 * countProcesses(subset) < countProcesses(servers) - 1;
  }

  private static long countProcesses(List<ServerSession> servers) {
    return servers.stream().map(server -> server.record.getAddress()).distinct().count();
  }
}
