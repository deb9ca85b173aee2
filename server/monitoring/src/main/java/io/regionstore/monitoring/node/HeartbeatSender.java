package io.regionstore.monitoring.node;

import io.regionstore.monitoring.configuration.ConfigurationReplica;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends one node's heartbeats: periodically, and without delay when its status changes. Confined to
 * the event loop.
 */
final class HeartbeatSender {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private static final Duration STATUS_CHECK_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final NodeIdentity identity;
  private final Service service;
  private final ConfigurationReplica configuration;
  private final Consumer<NodeHeartbeat> receiver;
  private final long startNanos;
  private NodeHeartbeat lastHeartbeat = NodeHeartbeat.getDefaultInstance();
  private long lastSendNanos;

  HeartbeatSender(
      EventLoop loop,
      NodeIdentity identity,
      Service service,
      ConfigurationReplica configuration,
      Consumer<NodeHeartbeat> receiver) {
    this.loop = loop;
    this.identity = identity;
    this.service = service;
    this.configuration = configuration;
    this.receiver = receiver;
    startNanos = loop.getMonotonicNanos();
  }

  /**
   * Sends {@code heartbeat} to each of {@code addresses} once. The next one replaces a lost one.
   */
  static List<CompletableFuture<ConfigurationRecord>> broadcastHeartbeat(
      Transport transport, List<Address> addresses, NodeHeartbeat heartbeat) {
    return addresses.stream()
        .map(
            address ->
                transport.call(
                    address,
                    NodeMethods.RECORD_NODE_HEARTBEAT,
                    heartbeat,
                    HeartbeatTable.HEARTBEAT_TIMEOUT))
        .toList();
  }

  void start() {
    PeriodicTasks.repeatAtInterval(
        loop, STATUS_CHECK_INTERVAL, () -> true, this::sendHeartbeatIfDue);
    sendHeartbeatIfDue();
  }

  private void sendHeartbeatIfDue() {
    NodeHeartbeat.Builder heartbeat =
        NodeHeartbeat.newBuilder()
            .setIdentity(identity)
            .setStartNanos(startNanos)
            .setRelease(configuration.getRelease())
            .setConfigurationRevision(configuration.getRecord().getRevision())
            .setSequenceNumber(lastHeartbeat.getSequenceNumber())
            .setUnreadyReason(NodeWaits.findUnreadyReason(service).orElse(""))
            .setIsWarmingUp(service.isWarmingUp())
            .setHasInvalidCertificate(service.hasInvalidCertificate())
            .setHasUnreachableRegions(service.hasUnreachableRegions())
            .setIsHaltedByRollback(service.isHaltedByRollback())
            .addAllAwaitedNodeNames(service.getAwaitedNodeNames())
            .addAllAwaitedDiskServerNames(service.getAwaitedDiskServerNames());

    if (!heartbeat.build().equals(lastHeartbeat)
        || loop.getMonotonicNanos() - lastSendNanos >= HEARTBEAT_INTERVAL.toNanos()) {
      lastHeartbeat = heartbeat.setSequenceNumber(heartbeat.getSequenceNumber() + 1).build();
      lastSendNanos = loop.getMonotonicNanos();
      receiver.accept(lastHeartbeat);
    }
  }
}
