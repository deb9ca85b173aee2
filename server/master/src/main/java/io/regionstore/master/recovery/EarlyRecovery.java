package io.regionstore.master.recovery;

import io.regionstore.log.LogService;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of {@link ServerRecovery} that need no metadata, and so run during the activation of a
 * term: for each server that has failed with the predecessor, the fence of its log and the
 * preparation of its followers. Both are safe at any time, and cost nothing when the recovery
 * repeats them.
 */
public final class EarlyRecovery {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final MasterTerm term;
  private final LogService logService;
  private final FailoverProbes probes;
  private final Set<Long> startedServerIds = new HashSet<>();

  public EarlyRecovery(MasterTerm term, LogService logService, FailoverProbes probes) {
    this.term = term;
    this.logService = logService;
    this.probes = probes;
  }

  public void runUntil(CompletableFuture<?> activation) {
    if (!activation.isDone()) {
      recoverNewlyFailedServers();
      term.schedule(POLL_INTERVAL, () -> runUntil(activation));
    }
  }

  private void recoverNewlyFailedServers() {
    Set<Long> failedIds = Set.copyOf(probes.listFailedServerIds());
    if (startedServerIds.containsAll(failedIds)) {
      return;
    }
    List<ServerRecord> servers = probes.listRegionServers();
    var ring = new FollowerRing(servers);
    for (ServerRecord server : servers) {
      long logId = server.getServerId();
      if (failedIds.contains(logId) && startedServerIds.add(logId)) {
        term.runInBackground(logService.fenceLog(logId), "fencing serverId=" + logId);
        Followers.requestPreparation(term.getContext().transport(), ring, server);
      }
    }
  }
}
