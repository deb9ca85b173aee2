package io.regionstore.master.membership;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds region server processes by their heartbeats to the coordinators. One that is cut off from
 * the active master cannot register, so that master has no other source for its address.
 */
final class ServerDiscovery {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Spans two discoveries. A coordinator lists an ended process for 3 s more. */
  private static final Duration RETENTION = INTERVAL.multipliedBy(3);

  private final ProcessContext context;
  private final Map<Address, Long> listingNanosByAddress = new HashMap<>();
  private long lastStartNanos;

  ServerDiscovery(ProcessContext context) {
    this.context = context;
    lastStartNanos = context.environment().getEventLoop().getMonotonicNanos();
  }

  /** Returns whether a recent discovery has found a process at {@code address}. */
  boolean isRunning(Address address) {
    Long listingNanos = listingNanosByAddress.get(address);
    return listingNanos != null
        && context.environment().getEventLoop().getMonotonicNanos() - listingNanos
            < RETENTION.toNanos();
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
    listingNanosByAddress.keySet().removeIf(address -> !isRunning(address));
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
                          .forEach(
                              listener.andThen(
                                  address -> listingNanosByAddress.put(address, nowNanos))));
    }
  }
}
