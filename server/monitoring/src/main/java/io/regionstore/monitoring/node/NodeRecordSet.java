package io.regionstore.monitoring.node;

import io.regionstore.protocol.GatewaySocket;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRoles;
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
    return getHostName(node).isEmpty() ? name : name + "@" + getHostName(node);
  }

  static List<NodeRecord> filterCurrentRecords(List<NodeRecord> records) {
    return records.stream().filter(record -> !record.getIsDisplaced()).toList();
  }

  static boolean hasExited(NodeRecord record) {
    return record.getIsStopped() || record.getIsDeregistered();
  }

  static boolean isSeedOfOtherDeployment(NodeRecord record, long deploymentId) {
    return NodeRoles.hostsRegions(record.getIdentity().getRole())
        && record.getDeploymentId() != 0
        && record.getDeploymentId() != deploymentId;
  }

  /** Records that the starting process {@code identity} is about to read the policy. */
  void registerEnforcer(NodeIdentity identity, long deploymentId, long registrationId) {
    NodeRecord previous = findRecord(identity);
    boolean isNewIdentity = !previous.getIsPolicyEnforcer() || isTombstone(previous);
    setCurrentRecord(
        previous.toBuilder()
            .setIsPolicyEnforcer(true)
            .setDeploymentId(deploymentId)
            .setRegistrationId(registrationId)
            .clearIsAddressReassigned()
            .clearIsDeclaredLost()
            .clearIsDeregistered()
            .clearIsStopped());
    for (NodeRecord record : listRecords()) {
      NodeIdentity other = record.getIdentity();
      if (other.equals(identity)) {
        continue;
      }
      // The process binds its port before it registers, so that port's earlier owners have exited.
      if (hasSamePort(other, identity)) {
        markStopped(record);
      } else if (hasSameGatewayAddress(other, identity)) {
        putRecord(record.toBuilder().setIsAddressReassigned(true).build());
      }
    }
    if (isNewIdentity) {
      // A reboot changes the loopback scope, and no probe can reach the earlier scope.
      displacedRecordsByIdentity.keySet().removeIf(other -> isPredecessor(other, identity));
    }
  }

  /** Has no effect if a successor with the same {@code identity} has registered. */
  void deregisterEnforcer(NodeIdentity identity, long registrationId) {
    NodeRecord record = findRecord(identity);
    if (record.getIsPolicyEnforcer() && record.getRegistrationId() == registrationId) {
      putRecord(record.toBuilder().setIsDeregistered(true).build());
    }
  }

  void clearDeregistrations() {
    currentRecordsByName.replaceAll(
        (_, record) -> record.toBuilder().clearIsDeregistered().build());
  }

  /** Records that a server, whose identity has no socket, has bound {@code socket}. */
  void markGatewaysStopped(GatewaySocket socket) {
    listRecords().stream()
        .filter(record -> hasSocket(record.getIdentity(), socket))
        .forEach(this::markStopped);
  }

  /**
   * Removes the tombstones that no stale heartbeat can restore. Those of another deployment remain,
   * because a copy of a cluster finds its original at their addresses.
   */
  void removeTombstones(Liveness liveness) {
    if (liveness.unresponsiveCoordinators().isEmpty()) {
      displacedRecordsByIdentity
          .values()
          .removeIf(
              record ->
                  isTombstone(record)
                      && !liveness.heartbeatsByIdentity().containsKey(record.getIdentity())
                      && !isSeedOfOtherDeployment(record, getSuccessorDeploymentId(record)));
    }
  }

  private long getSuccessorDeploymentId(NodeRecord record) {
    return currentRecordsByName
        .getOrDefault(record.getIdentity().getName(), record)
        .getDeploymentId();
  }

  private static boolean isTombstone(NodeRecord record) {
    return record.getIsDisplaced() && hasExited(record);
  }

  /** Whether a registration has ended the record of {@code node}, or would have ended one. */
  boolean isSuperseded(NodeIdentity node) {
    NodeRecord record = findRecord(node);
    return hasExited(record)
        || (!record.hasIsPolicyEnforcer()
            && listRecords().stream().anyMatch(successor -> isSupersededBy(node, successor)));
  }

  private static boolean isSupersededBy(NodeIdentity node, NodeRecord successor) {
    NodeIdentity identity = successor.getIdentity();
    // The first heartbeat of a successor suffices to replace the record of a deregistered gateway.
    return hasSameGatewayAddress(node, identity)
        || (successor.getIsPolicyEnforcer()
            && (hasSamePort(node, identity) || isPredecessor(node, identity)));
  }

  /** The current process of a name stays current while it runs, so that the records are stable. */
  void applyHeartbeats(Liveness liveness) {
    for (NodeHeartbeat heartbeat : liveness.heartbeatsByIdentity().values()) {
      NodeIdentity identity = heartbeat.getIdentity();
      NodeRecord.Builder record =
          findRecord(identity).toBuilder()
              .clearDownSinceMicros()
              .clearIsDeclaredLost()
              .clearIsDeregistered()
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
        && (mayEnforcePolicy(previous) || hasExited(previous))) {
      putRecord(previous.toBuilder().setIsDisplaced(true).build());
    }
  }

  private void markStopped(NodeRecord record) {
    putRecord(record.toBuilder().setIsStopped(true).build());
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
        && !hasExited(record);
  }

  /**
   * A loopback address in a record of 0.2.0 has no scope. If other machines may have that address
   * too, only the name identifies the machine.
   */
  private static boolean hasSamePort(NodeIdentity other, NodeIdentity identity) {
    if (other.hasGatewaySocket()) {
      return hasSocket(other, identity.getGatewaySocket());
    }
    return other.getAddress().equals(identity.getAddress())
        && (other.getLoopbackScope().isEmpty()
            ? identity.getLoopbackHostName().isEmpty() || other.getName().equals(identity.getName())
            : other.getLoopbackScope().equals(identity.getLoopbackScope()));
  }

  private static boolean hasSocket(NodeIdentity node, GatewaySocket socket) {
    return node.hasGatewaySocket()
        && node.getGatewaySocket().getBoundAddress().equals(socket.getBoundAddress())
        && node.getGatewaySocket().getScope().equals(socket.getScope());
  }

  /** Whether connections to the gateway {@code other} may reach the machine of {@code identity}. */
  private static boolean hasSameGatewayAddress(NodeIdentity other, NodeIdentity identity) {
    return other.hasGatewaySocket()
        && (other.getAddress().equals(identity.getAddress())
            || hasSameBoundAddress(other, identity));
  }

  private static boolean hasSameBoundAddress(NodeIdentity other, NodeIdentity identity) {
    return other
        .getGatewaySocket()
        .getBoundAddress()
        .equals(identity.getGatewaySocket().getBoundAddress());
  }

  /** Whether {@code other} had the port of {@code identity}, or ran before its machine's boot. */
  private static boolean isPredecessor(NodeIdentity other, NodeIdentity identity) {
    boolean isOfEarlierBoot =
        !other.getLoopbackScope().isEmpty()
            && !identity.getLoopbackScope().isEmpty()
            && !getBootId(other).equals(getBootId(identity));
    return other.getName().equals(identity.getName())
        && getHostName(other).equals(getHostName(identity))
        && (other.getAddress().equals(identity.getAddress()) || isOfEarlierBoot);
  }

  private static String getHostName(NodeIdentity identity) {
    return identity.hasGatewaySocket()
        ? identity.getGatewaySocket().getHostName()
        : identity.getLoopbackHostName();
  }

  private static String getBootId(NodeIdentity identity) {
    return identity.getLoopbackScope().split(" ", 2)[0];
  }
}
