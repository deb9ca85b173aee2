package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeHeartbeatList;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A coordinator's newest heartbeat from each running node, in memory. Time is counted in ticks, so
 * that a pause of this process expires no heartbeat. Confined to the event loop.
 */
final class HeartbeatTable {
  static final Duration HEARTBEAT_TIMEOUT = HeartbeatSender.HEARTBEAT_INTERVAL.multipliedBy(3);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final long TIMEOUT_TICK_COUNT = HEARTBEAT_TIMEOUT.dividedBy(TICK_INTERVAL);

  private record Entry(NodeHeartbeat heartbeat, long expiryTick) {}

  private final Map<NodeIdentity, Entry> entriesByIdentity = new LinkedHashMap<>();
  private long currentTick;

  /** Returns the response to {@code heartbeat} of a receiver that has {@code record}. */
  static ConfigurationRecord createResponse(NodeHeartbeat heartbeat, ConfigurationRecord record) {
    return record.getRevision() == heartbeat.getConfigurationRevision()
        ? ConfigurationRecord.getDefaultInstance()
        : record;
  }

  void start(EventLoop loop, Transport transport, Supplier<ConfigurationRecord> recordSupplier) {
    transport.serve(
        NodeMethods.RECORD_NODE_HEARTBEAT,
        heartbeat -> {
          recordHeartbeat(heartbeat);
          return completedFuture(createResponse(heartbeat, recordSupplier.get()));
        });
    transport.serve(NodeMethods.LIST_NODE_HEARTBEATS, _ -> completedFuture(listHeartbeats()));
    PeriodicTasks.repeatAtInterval(loop, TICK_INTERVAL, () -> true, this::advanceTick);
  }

  private void recordHeartbeat(NodeHeartbeat heartbeat) {
    entriesByIdentity.put(
        heartbeat.getIdentity(), new Entry(heartbeat, currentTick + TIMEOUT_TICK_COUNT));
  }

  private NodeHeartbeatList listHeartbeats() {
    return NodeHeartbeatList.newBuilder()
        .addAllHeartbeats(entriesByIdentity.values().stream().map(Entry::heartbeat).toList())
        .setIsComplete(currentTick >= TIMEOUT_TICK_COUNT)
        .build();
  }

  private void advanceTick() {
    currentTick++;
    entriesByIdentity.values().removeIf(entry -> entry.expiryTick() <= currentTick);
  }
}
