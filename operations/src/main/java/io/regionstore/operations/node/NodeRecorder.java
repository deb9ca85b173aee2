package io.regionstore.operations.node;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Copies new nodes, and the moments at which nodes go down, from the heartbeats to the registry.
 * Every master runs one, so that this goes on while none is active. Confined to the event loop.
 */
final class NodeRecorder {
  /** Bounds the registry where a scheduler gives each new process without a disk another name. */
  static final int MAX_DOWN_DISKLESS_NODE_COUNT = 1_000;

  private final ProcessContext context;
  private final NodeRegistry registry;

  NodeRecorder(ProcessContext context, NodeRegistry registry) {
    this.context = context;
    this.registry = registry;
  }

  void start() {
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "recording the nodes",
        () -> HeartbeatSender.HEARTBEAT_INTERVAL,
        () -> true,
        () ->
            Futures.retry(
                context.environment(),
                Futures::isTransient,
                () -> registry.updateRecords(this::refreshRecords)));
  }

  /** Reads the heartbeats after the records, so that no expired one undoes a declaration. */
  private CompletableFuture<List<NodeRecord>> refreshRecords(List<NodeRecord> records) {
    return Liveness.fetchFromCoordinators(context)
        .thenApply(
            liveness ->
                applyLiveness(records, liveness, context.environment().getWallClockMicros()));
  }

  static List<NodeRecord> applyLiveness(
      List<NodeRecord> records, Liveness liveness, long nowMicros) {
    var recordsByName = new TreeMap<String, NodeRecord>();
    for (NodeRecord record : records) {
      recordsByName.put(
          record.getIdentity().getName(),
          liveness.isComplete() && !record.hasDownSinceMicros()
              ? record.toBuilder().setDownSinceMicros(nowMicros).build()
              : record);
    }
    liveness
        .heartbeatsByName()
        .forEach(
            (name, heartbeat) ->
                recordsByName.put(
                    name, NodeRecord.newBuilder().setIdentity(heartbeat.getIdentity()).build()));
    List.copyOf(recordsByName.values()).stream()
        .filter(
            record ->
                record.hasDownSinceMicros()
                    && !NodeRoles.hasDataDirectory(record.getIdentity().getRole()))
        .sorted(Comparator.comparingLong(NodeRecord::getDownSinceMicros).reversed())
        .skip(MAX_DOWN_DISKLESS_NODE_COUNT)
        .forEach(record -> recordsByName.remove(record.getIdentity().getName()));
    return List.copyOf(recordsByName.values());
  }
}
