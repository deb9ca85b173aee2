package io.regionstore.monitoring;

import io.regionstore.master.Master;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeList;
import io.regionstore.protocol.NodeWaitList;
import io.regionstore.rpc.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Collects a master's {@link ConsoleState} on request. It calls the handlers that {@code node list}
 * and {@code check} use, so the three agree. Confined to the event loop.
 */
final class ConsoleSource {
  /** Above the time that those handlers take when no coordinator responds. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final Monitoring.Target target;
  private final Master master;

  ConsoleSource(Monitoring.Target target, Master master) {
    this.target = target;
    this.master = master;
  }

  CompletableFuture<ConsoleState> fetchState() {
    CompletableFuture<NodeList> nodes =
        callOwnHandler(AdminMethods.LIST_NODES, NodeList.getDefaultInstance());
    CompletableFuture<NodeWaitList> waits =
        callOwnHandler(AdminMethods.LIST_NODE_WAITS, NodeWaitList.getDefaultInstance());
    CompletableFuture<Optional<ClusterStatusView>> snapshot = master.takeSnapshot();
    return CompletableFuture.allOf(nodes, waits, snapshot)
        .thenApply(
            _ ->
                new ConsoleState(
                    target.name(),
                    snapshot.resultNow(),
                    master.findActiveMasterAddress(),
                    nodes.resultNow().getNodesList(),
                    waits.resultNow().getDescriptionsList(),
                    target.history().takeSnapshot()));
  }

  private <R> CompletableFuture<R> callOwnHandler(RpcMethod<Empty, R> method, R fallback) {
    return target
        .transport()
        .call(target.address(), method, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .exceptionally(_ -> fallback);
  }
}
