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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
  private final Map<Address, Long> completeListingNanosByCoordinator = new HashMap<>();
  private long lastStartNanos;

  ServerDiscovery(ProcessContext context) {
    this.context = context;
    lastStartNanos = context.environment().getEventLoop().getMonotonicNanos();
  }

  /**
   * Returns whether most coordinators have recently listed all running processes, and none has
   * listed {@code address}. A missing response, as after a pause of this master, shows nothing.
   */
  boolean isStopped(Address address) {
    if (!hasCoordinators()) {
      return true;
    }
    List<Address> coordinators = context.settings().get(CoordinatorSettings.COORDINATORS);
    return !isRecent(listingNanosByAddress.get(address))
        && 2
                * coordinators.stream()
                    .map(completeListingNanosByCoordinator::get)
                    .filter(this::isRecent)
                    .count()
            > coordinators.size();
  }

  /** Passes each address to {@code listener} later, unless the last discovery is recent. */
  void discoverServers(Consumer<Address> listener) {
    long nowNanos = context.environment().getEventLoop().getMonotonicNanos();
    if (nowNanos - lastStartNanos < INTERVAL.toNanos() || !hasCoordinators()) {
      return;
    }
    lastStartNanos = nowNanos;
    listingNanosByAddress.values().removeIf(listingNanos -> !isRecent(listingNanos));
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
                  response -> {
                    response.getHeartbeatsList().stream()
                        .map(NodeHeartbeat::getIdentity)
                        .filter(node -> node.getRole() == NodeRole.REGION_SERVER)
                        .map(node -> Address.parse(node.getAddress()))
                        .forEach(
                            listener.andThen(
                                address ->
                                    listingNanosByAddress.merge(address, nowNanos, Math::max)));
                    if (response.getIsComplete()) {
                      completeListingNanosByCoordinator.put(coordinator, nowNanos);
                    }
                  });
    }
  }

  private boolean isRecent(@Nullable Long listingNanos) {
    return listingNanos != null
        && context.environment().getEventLoop().getMonotonicNanos() - listingNanos
            < RETENTION.toNanos();
  }

  /** A simulated cluster has no coordinator processes. */
  private boolean hasCoordinators() {
    return context.settings().values().containsKey(CoordinatorSettings.COORDINATORS.key());
  }
}
