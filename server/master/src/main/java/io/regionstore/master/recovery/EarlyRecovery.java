package io.regionstore.master.recovery;

import io.regionstore.log.LogService;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of {@link ServerRecovery} that need no metadata, and so run during the activation of a
 * term or before it: for each server that has failed with the predecessor, the preparation of its
 * followers and the fence of its log. Both are safe at any time, and cost nothing when the recovery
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

  /** Prepares the followers of the shards at {@code silentAddress}, from a standby's copy. */
  public static void prepareFollowers(
      Transport transport, MetadataState state, Address silentAddress) {
    var caller =
        new TakeoverPreparation.ServerCaller() {
          @Override
          public <Q, R> CompletableFuture<R> callServer(
              ServerRecord server, RpcMethod<Q, R> method, Q request, Duration timeout) {
            Address address = Address.parse(server.getAddress());
            return transport.call(
                address.withShardIndex(server.getShardIndex()), method, request, timeout);
          }
        };
    var preparation = new TakeoverPreparation(state, new FollowerRing(state.getServers()), caller);
    for (ServerRecord server : state.getServers()) {
      if (Address.parse(server.getAddress()).equals(silentAddress)) {
        var _ = preparation.prepareFollowers(server);
      }
    }
  }

  private void recoverNewlyFailedServers() {
    for (long logId : probes.listFailedServerIds()) {
      if (startedServerIds.add(logId)) {
        term.runInBackground(fenceUnlessSuperseded(logId), "fencing serverId=" + logId);
      }
    }
  }

  /** The term has no log yet whose read barrier could show that it has been superseded. */
  private CompletableFuture<?> fenceUnlessSuperseded(long logId) {
    return term.bind(new MasterRegistry(term.getContext().coordinationStore()).read())
        .thenCompose(
            leader ->
                leader.map(MasterRecord::getTerm).orElse(0L) == term.getNumber()
                    ? logService.fenceLog(logId).thenAccept(_ -> {})
                    : Futures.completedVoid());
  }
}
