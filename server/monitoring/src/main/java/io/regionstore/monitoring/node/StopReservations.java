package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.StopReservationRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Lets one node of each role stop at a time, between its check and the end of its heartbeats. Those
 * heartbeats also measure a reservation's age, so no clock is compared.
 */
final class StopReservations {
  private static final String PATH = "/stop-reservations/";
  private static final long HEARTBEAT_COUNT =
      OperatorMethods.STOP_RESERVATION_TIME.dividedBy(HeartbeatSender.HEARTBEAT_INTERVAL);

  /** Bounds the reservations of nodes that never return. */
  private static final int MAX_EARLIER_RECORD_COUNT = 256;

  private final CoordinationStore store;

  StopReservations(CoordinationStore store) {
    this.store = store;
  }

  /**
   * Takes or renews the reservation of {@code node}, or returns the name of the peer that has it.
   * {@code refusingNode} is the record of {@code node} if that refuses connections. The reservation
   * then holds only for the recorded process, so that a restart delays no other check.
   */
  CompletableFuture<Optional<String>> reserveOrFindHolder(
      NodeIdentity node, Optional<NodeRecord> refusingNode, Liveness liveness) {
    String path = PATH + NodeRoles.formatRole(node.getRole());
    return store
        .read(path)
        .thenCompose(
            stored -> {
              List<StopReservationRecord> records =
                  stored.stream()
                      .map(
                          it ->
                              StoredMessages.parse(
                                  StopReservationRecord.parser(), it.value(), path))
                      .flatMap(StopReservations::streamRecords)
                      .filter(record -> isActive(record, liveness) || isAbsent(record, liveness))
                      .toList();
              Optional<StopReservationRecord> holder =
                  records.stream()
                      .filter(record -> isActive(record, liveness))
                      .filter(record -> !record.getNodeName().equals(node.getName()))
                      .findFirst();
              Optional<String> holderName = holder.map(StopReservationRecord::getNodeName);
              if (holder.isPresent() && hasStarted(holder.get())) {
                return completedFuture(holderName);
              }
              StopReservationRecord newRecord =
                  refusingNode
                      .filter(_ -> holder.isEmpty())
                      .map(StopReservations::createRefusalRecord)
                      .orElseGet(() -> createRecord(holderName.orElse(node.getName()), liveness));
              byte[] value = addEarlierRecords(newRecord, records).toByteArray();
              CompletableFuture<Boolean> write =
                  stored.isPresent()
                      ? store.compareAndSet(path, stored.get().version(), value)
                      : store.create(path, value);
              return write.thenCompose(
                  isStored ->
                      isStored
                          ? completedFuture(holderName)
                          : reserveOrFindHolder(node, refusingNode, liveness));
            });
  }

  private static Stream<StopReservationRecord> streamRecords(StopReservationRecord stored) {
    return Stream.concat(
        Stream.of(stored.toBuilder().clearEarlierRecords().build()),
        stored.getEarlierRecordsList().stream());
  }

  private static StopReservationRecord addEarlierRecords(
      StopReservationRecord record, List<StopReservationRecord> earlierRecords) {
    return record.toBuilder()
        .addAllEarlierRecords(
            earlierRecords.stream()
                .filter(earlier -> !earlier.getNodeName().equals(record.getNodeName()))
                .limit(MAX_EARLIER_RECORD_COUNT)
                .toList())
        .build();
  }

  /** Such a node delays no other check, but its reservation holds again if it resumes. */
  private static boolean isAbsent(StopReservationRecord record, Liveness liveness) {
    return !liveness.heartbeatsByName().containsKey(record.getNodeName());
  }

  private static StopReservationRecord createRecord(String nodeName, Liveness liveness) {
    NodeHeartbeat heartbeat =
        liveness.heartbeatsByName().getOrDefault(nodeName, NodeHeartbeat.getDefaultInstance());
    return StopReservationRecord.newBuilder()
        .setNodeName(nodeName)
        .setStartNanos(heartbeat.getStartNanos())
        .setExpirySequenceNumber(heartbeat.getSequenceNumber() + HEARTBEAT_COUNT)
        .build();
  }

  private static StopReservationRecord createRefusalRecord(NodeRecord node) {
    return StopReservationRecord.newBuilder()
        .setNodeName(node.getIdentity().getName())
        .setStartNanos(node.getStartNanos())
        .setHasRefusedConnections(true)
        .build();
  }

  private static boolean isActive(StopReservationRecord record, Liveness liveness) {
    NodeHeartbeat heartbeat = liveness.heartbeatsByName().get(record.getNodeName());
    return heartbeat != null
        && (!record.getHasRefusedConnections()
            || heartbeat.getStartNanos() == record.getStartNanos())
        && (!hasStarted(record)
            || (heartbeat.getStartNanos() == record.getStartNanos()
                && heartbeat.getSequenceNumber() < record.getExpirySequenceNumber()));
  }

  /** The time of a node without heartbeats starts at the first check that finds it running. */
  private static boolean hasStarted(StopReservationRecord record) {
    return record.getExpirySequenceNumber() > HEARTBEAT_COUNT;
  }
}
