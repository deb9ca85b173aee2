package io.regionstore.master.membership;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Finds region server processes by their heartbeats to the coordinators. One that is cut off from
 * the active master cannot register, so that master has no other source for its address.
 */
final class ServerDiscovery {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final ProcessContext context;
  private long lastStartNanos;

  ServerDiscovery(ProcessContext context) {
    this.context = context;
    lastStartNanos = context.environment().getEventLoop().getMonotonicNanos();
  }

  /** Passes each address to {@code listener} later, unless the last discovery is recent. */
  void discoverServers(Consumer<Address> listener) {
    long nowNanos = context.environment().getEventLoop().getMonotonicNanos();
    // A simulated cluster has no coordinator processes.
    if (nowNanos - lastStartNanos < INTERVAL.toNanos()
        || !context.settings().values().containsKey(CoordinatorSettings.COORDINATORS.key())) {
      return;
    }
    lastStartNanos = nowNanos;
    for (Address coordinator : context.settings().get(CoordinatorSettings.COORDINATORS)) {
      var _ =
          context
              .transport()
              .call(
                  CoordinatorSettings.getRpcAddress(coordinator),
                  NodeMethods.LIST_NODE_HEARTBEATS,
                  Empty.getDefaultInstance(),
                  INTERVAL)
              .thenAccept(
                  response ->
                      response.getHeartbeatsList().stream()
                          .map(NodeHeartbeat::getIdentity)
                          .filter(node -> node.getRole() == NodeRole.REGION_SERVER)
                          .map(node -> Address.parse(node.getAddress()))
                          .forEach(listener));
    }
  }
}
