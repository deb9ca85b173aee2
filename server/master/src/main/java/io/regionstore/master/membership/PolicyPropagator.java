package io.regionstore.master.membership;

import com.google.protobuf.UInt64Value;
import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a stored change of the clients' rights apply to every request that can be acknowledged.
 *
 * <p>A region server reads the policy after each registration, and a master after it has fenced its
 * predecessor. So only the incarnations that this term knows can lack the change, provided that its
 * own log is not fenced.
 */
public record PolicyPropagator(
    MasterTerm term, MetadataStore store, ServerMonitor monitor, PolicyRefresher refresher) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

  /** Fails with a transient error if a server has neither read the policy nor been fenced. */
  public CompletableFuture<Empty> propagatePolicy() {
    return refresher
        .refreshPolicy(term.getContext())
        .thenCompose(_ -> store.probe())
        .thenCompose(
            _ ->
                monitor.fenceOnDemand(
                    Futures.awaitAll(
                        monitor.listUnfencedServerIds().stream()
                            .map(
                                serverId ->
                                    term.retryFor(RETRY_TIMEOUT, () -> refreshServer(serverId)))
                            .toList())))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> refreshServer(long serverId) {
    return monitor.isUnfenced(serverId)
        ? monitor.callServer(
            serverId, ClusterMethods.REFRESH_POLICY, UInt64Value.of(serverId), CALL_TIMEOUT)
        : CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }
}
