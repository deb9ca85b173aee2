package io.regionstore.monitoring.node;

import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The registry's records during an update. Each name has one current record. A process that may
 * enforce a policy keeps a displaced record when another takes its name, because a process that has
 * moved cannot be distinguished from a paused duplicate.
 */
final class NodeRecordSet {
  private final Map<String, NodeRecord> currentRecordsByName = new TreeMap<>();
  private final Map<NodeIdentity, NodeRecord> displacedRecordsByIdentity = new LinkedHashMap<>();

  NodeRecordSet(List<NodeRecord> records) {
    records.forEach(this::putRecord);
  }

  /** Returns the name by which messages and {@code node declare-lost} refer to the process. */
  static String formatName(NodeRecord record) {
    NodeIdentity node = record.getIdentity();
    if (!record.getIsDisplaced()) {
      return node.getName();
    }
    String name = node.getName() + "@" + node.getAddress();
    return node.getLoopbackHostName().isEmpty() ? name : name + "@" + node.getLoopbackHostName();
  }

  static List<NodeRecord> filterCurrentRecords(List<NodeRecord> records) {
    return records.stream().filter(record -> !record.getIsDisplaced()).toList();
  }

  /** Records that the starting process {@code identity} is about to read the policy. */
  void registerEnforcer(NodeIdentity identity, long deploymentId) {
    boolean isNewIdentity = !findRecord(identity).getIsPolicyEnforcer();
    setCurrentRecord(
        findRecord(identity).toBuilder()
            .setIsPolicyEnforcer(true)
            .setDeploymentId(deploymentId)
            .clearIsDeclaredLost()
            .clearIsStopped());
    // The process binds its port before it registers, so that port's earlier owners have exited.
    displacedRecordsByIdentity.keySet().removeIf(other -> hasSamePort(other, identity));
    currentRecordsByName.replaceAll(
        (_, record) ->
            !record.getIdentity().equals(identity) && hasSamePort(record.getIdentity(), identity)
                ? record.toBuilder().setIsStopped(true).build()
                : record);
    // The registry of a copy of the cluster names the original's processes.
    displacedRecordsByIdentity
        .values()
        .removeIf(
            record -> record.getDeploymentId() != 0 && record.getDeploymentId() != deploymentId);
    if (isNewIdentity) {
      // A reboot changes the loopback scope, and no probe can reach the earlier scope.
      displacedRecordsByIdentity.keySet().removeIf(other -> isPredecessor(other, identity));
    }
  }

  /** Whether a registration has ended the record of {@code node}, or would have ended one. */
  boolean isSuperseded(NodeIdentity node) {
    NodeRecord record = findRecord(node);
    return record.getIsStopped()
        || (!record.hasIsPolicyEnforcer()
            && listRecords().stream()
                .filter(NodeRecord::getIsPolicyEnforcer)
                .map(NodeRecord::getIdentity)
                .anyMatch(
                    successor -> hasSamePort(node, successor) || isPredecessor(node, successor)));
  }

  /** The current process of a name stays current while it runs, so that the records are stable. */
  void applyHeartbeats(Liveness liveness) {
    for (NodeHeartbeat heartbeat : liveness.heartbeatsByIdentity().values()) {
      NodeIdentity identity = heartbeat.getIdentity();
      NodeRecord.Builder record =
          findRecord(identity).toBuilder()
              .clearDownSinceMicros()
              .clearIsDeclaredLost()
              .clearIsStopped();
      record.setIsPolicyEnforcer(record.getIsPolicyEnforcer() || heartbeat.hasPolicyVersion());
      NodeRecord current = currentRecordsByName.get(identity.getName());
      if (current == null
          || current.getIdentity().equals(identity)
          || !liveness.heartbeatsByIdentity().containsKey(current.getIdentity())) {
        setCurrentRecord(record);
      } else if (record.getIsPolicyEnforcer()) {
        putRecord(record.setIsDisplaced(true).build());
      }
    }
  }

  List<NodeRecord> listRecords() {
    return Stream.concat(
            displacedRecordsByIdentity.values().stream(), currentRecordsByName.values().stream())
        .sorted(Comparator.comparing(record -> record.getIdentity().getName()))
        .toList();
  }

  /** Returns a record with only {@code identity} if the process has none. */
  private NodeRecord findRecord(NodeIdentity identity) {
    NodeRecord current = currentRecordsByName.get(identity.getName());
    return current != null && current.getIdentity().equals(identity)
        ? current
        : displacedRecordsByIdentity.getOrDefault(
            identity, NodeRecord.newBuilder().setIdentity(identity).build());
  }

  private void setCurrentRecord(NodeRecord.Builder record) {
    NodeIdentity identity = record.getIdentity();
    displacedRecordsByIdentity.remove(identity);
    NodeRecord previous =
        currentRecordsByName.put(identity.getName(), record.clearIsDisplaced().build());
    if (previous != null
        && !previous.getIdentity().equals(identity)
        && mayEnforcePolicy(previous)) {
      putRecord(previous.toBuilder().setIsDisplaced(true).build());
    }
  }

  private void putRecord(NodeRecord record) {
    if (record.getIsDisplaced()) {
      displacedRecordsByIdentity.put(record.getIdentity(), record);
    } else {
      currentRecordsByName.put(record.getIdentity().getName(), record);
    }
  }

  private static boolean mayEnforcePolicy(NodeRecord record) {
    return (record.getIsPolicyEnforcer() || !record.hasIsPolicyEnforcer())
        && !record.getIdentity().getAddress().isEmpty()
        && !record.getIsDeclaredLost()
        && !record.getIsStopped();
  }

  /**
   * A loopback address in a record of 0.2.0 has no scope. If other machines may have that address
   * too, only the name identifies the machine.
   */
  private static boolean hasSamePort(NodeIdentity other, NodeIdentity identity) {
    return other.getAddress().equals(identity.getAddress())
        && (other.getLoopbackScope().isEmpty()
            ? identity.getLoopbackHostName().isEmpty() || other.getName().equals(identity.getName())
            : other.getLoopbackScope().equals(identity.getLoopbackScope()));
  }

  /** Whether {@code other} had the port of {@code identity}, or ran before its machine's boot. */
  private static boolean isPredecessor(NodeIdentity other, NodeIdentity identity) {
    boolean isOfEarlierBoot =
        !other.getLoopbackScope().isEmpty()
            && !identity.getLoopbackScope().isEmpty()
            && !getBootId(other).equals(getBootId(identity));
    return other.getName().equals(identity.getName())
        && other.getLoopbackHostName().equals(identity.getLoopbackHostName())
        && (other.getAddress().equals(identity.getAddress()) || isOfEarlierBoot);
  }

  private static String getBootId(NodeIdentity identity) {
    return identity.getLoopbackScope().split(" ", 2)[0];
  }
}
