package io.regionstore.monitoring.node;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.Master;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Copies new nodes, and the moments at which nodes go down, from the heartbeats to the registry.
 * Every master runs one, so that this goes on while none is active. The active one also removes the
 * clock votes of nodes that are declared lost. Confined to the event loop.
 */
final class NodeRecorder {
  /** Bounds the registry where a scheduler gives each new process without a disk another name. */
  static final int MAX_DOWN_DISKLESS_NODE_COUNT = 1_000;

  private static final Duration RESTORATION_INTERVAL = Duration.ofSeconds(30);

  private final ProcessContext context;
  private final NodeRegistry registry;
  private final Master master;
  private final NodeEventDetector eventDetector;
  private long nextRestorationNanos;

  NodeRecorder(
      ProcessContext context, NodeRegistry registry, Master master, ClusterHistory history) {
    this.context = context;
    this.registry = registry;
    this.master = master;
    nextRestorationNanos = context.environment().getEventLoop().getMonotonicNanos();
    eventDetector =
        new NodeEventDetector(context.environment().getEventLoop(), history, context.name());
  }

  void start() {
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "recording the nodes",
        () -> HeartbeatSender.HEARTBEAT_INTERVAL,
        () -> true,
        () -> Futures.retry(context.environment(), Futures::isTransient, this::updateRegistry));
    // A separate task, because an update of the registry waits for a quorum.
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "recording the events of nodes",
        () -> HeartbeatSender.HEARTBEAT_INTERVAL,
        () -> true,
        () -> Liveness.fetchFromCoordinators(context).thenAccept(eventDetector::observeLiveness));
  }

  private CompletableFuture<Void> updateRegistry() {
    return registry
        .updateRecords(this::refreshRecords)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                eventDetector.observeStoreFailure();
              }
            });
  }

  /** Reads the heartbeats after the records, so that no expired one undoes a declaration. */
  private CompletableFuture<List<NodeRecord>> refreshRecords(List<NodeRecord> records) {
    return Liveness.fetchFromCoordinators(context)
        .thenApply(
            liveness ->
                applyLiveness(
                    addClockVoters(records), liveness, context.environment().getWallClockMicros()))
        .thenApply(newRecords -> deferRestorationOfStarts(records, newRecords))
        .thenApply(
            newRecords -> {
              removeVotesOfLostNodes(newRecords);
              eventDetector.observeRecords(newRecords);
              return newRecords;
            });
  }

  /** A master of 0.4.0 removes the start times each second, and each restoration is a write. */
  private List<NodeRecord> deferRestorationOfStarts(
      List<NodeRecord> records, List<NodeRecord> newRecords) {
    Set<String> namesWithoutStart =
        collectNames(records.stream().filter(record -> record.getStartNanos() == 0));
    List<NodeRecord> unrestoredRecords =
        newRecords.stream()
            .map(
                record ->
                    namesWithoutStart.contains(record.getIdentity().getName())
                        ? record.toBuilder().clearStartNanos().build()
                        : record)
            .toList();
    if (newRecords.equals(records) || !unrestoredRecords.equals(records)) {
      return newRecords;
    }
    long nowNanos = context.environment().getEventLoop().getMonotonicNanos();
    if (nowNanos - nextRestorationNanos < 0) {
      return records;
    }
    nextRestorationNanos = nowNanos + RESTORATION_INTERVAL.toNanos();
    return newRecords;
  }

  /**
   * Adds the voters that went down before they were recorded, so that they can be declared lost.
   */
  private List<NodeRecord> addClockVoters(List<NodeRecord> records) {
    Set<String> recordedNames = collectNames(records.stream());
    long downCount = records.stream().filter(NodeRecord::hasDownSinceMicros).count();
    return Stream.concat(
            records.stream(),
            master.listClockVoters().stream()
                .filter(voter -> !recordedNames.contains(voter.getName()))
                .limit(Math.max(0, MAX_DOWN_DISKLESS_NODE_COUNT - downCount))
                .map(voter -> NodeRecord.newBuilder().setIdentity(voter).build()))
        .toList();
  }

  private void removeVotesOfLostNodes(List<NodeRecord> records) {
    master.removeClockVoters(collectNames(records.stream().filter(NodeRecord::getIsDeclaredLost)));
  }

  private static Set<String> collectNames(Stream<NodeRecord> records) {
    return records.map(record -> record.getIdentity().getName()).collect(Collectors.toSet());
  }

  private static NodeRecord createRecord(NodeHeartbeat heartbeat) {
    NodeRecord.Builder record =
        NodeRecord.newBuilder()
            .setIdentity(heartbeat.getIdentity())
            .setStartNanos(heartbeat.getStartNanos());
    if (heartbeat.getIdentity().getRole() == NodeRole.GATEWAY) {
      record.setGatewayRelease(heartbeat.getRelease());
    }
    return record.build();
  }

  static List<NodeRecord> applyLiveness(
      List<NodeRecord> records, Liveness liveness, long nowMicros) {
    var recordsByName = new TreeMap<String, NodeRecord>();
    for (NodeRecord record : records) {
      recordsByName.put(
          record.getIdentity().getName(),
          liveness.provesAbsence() && !record.hasDownSinceMicros()
              ? record.toBuilder().setDownSinceMicros(nowMicros).build()
              : record);
    }
    liveness
        .heartbeatsByName()
        .forEach(
            (name, heartbeat) -> {
              // Of several processes with one name, the recorded one stays, so that the record is
              // stable.
              NodeRecord record = recordsByName.getOrDefault(name, NodeRecord.getDefaultInstance());
              recordsByName.put(
                  name,
                  createRecord(
                      liveness
                          .heartbeatsByIdentity()
                          .getOrDefault(record.getIdentity(), heartbeat)));
            });
    Collection<NodeRecord> newRecords = recordsByName.values();
    Set<NodeRecord> evictedRecords =
        newRecords.stream()
            .filter(
                record ->
                    record.hasDownSinceMicros()
                        && !NodeRoles.hasDataDirectory(record.getIdentity().getRole()))
            .sorted(Comparator.comparingLong(NodeRecord::getDownSinceMicros).reversed())
            .skip(MAX_DOWN_DISKLESS_NODE_COUNT)
            .collect(Collectors.toSet());
    return newRecords.stream().filter(record -> !evictedRecords.contains(record)).toList();
  }
}
