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
            .clearIsDeclaredLost());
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

  /** The current process of a name stays current while it runs, so that the records are stable. */
  void applyHeartbeats(Liveness liveness) {
    for (NodeHeartbeat heartbeat : liveness.heartbeatsByIdentity().values()) {
      NodeIdentity identity = heartbeat.getIdentity();
      NodeRecord.Builder record =
          findRecord(identity).toBuilder().clearDownSinceMicros().clearIsDeclaredLost();
      if (heartbeat.hasPolicyVersion()) {
        record.setIsPolicyEnforcer(true);
      }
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
        && previous.getIsPolicyEnforcer()
        && !previous.getIsDeclaredLost()) {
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
