package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinatorAdmin.Member;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeList;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.NodeSummary.State;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that is known about the nodes at one moment.
 *
 * @param members the coordinators, which remember each other's names without a quorum
 */
record NodeInventory(Liveness liveness, List<NodeRecord> records, List<Member> members) {
  /** Returns the nodes that run, and those that are known and not declared lost. */
  NodeList listNodes(long nowMicros) {
    Map<String, NodeIdentity> awaitedNodes = liveness.getAwaitedNodes();
    // Each source replaces what the less reliable ones before it state about a node.
    var nodesByName = new TreeMap<String, NodeSummary.Builder>();
    awaitedNodes.forEach((name, identity) -> nodesByName.put(name, summarizeAbsentNode(identity)));
    for (NodeRecord record : records) {
      if (record.getIsDeclaredLost()) {
        nodesByName.remove(record.getIdentity().getName());
      } else {
        nodesByName.put(record.getIdentity().getName(), summarizeRecord(record, nowMicros));
      }
    }
    members.forEach(member -> mergeMember(member, nodesByName));
    liveness
        .heartbeatsByName()
        .forEach((name, heartbeat) -> nodesByName.put(name, summarizeHeartbeat(heartbeat)));
    Stream<NodeSummary.Builder> duplicates =
        liveness.heartbeatsByIdentity().values().stream()
            .filter(
                heartbeat ->
                    !Objects.equals(
                        heartbeat,
                        liveness.heartbeatsByName().get(heartbeat.getIdentity().getName())))
            .map(NodeInventory::summarizeHeartbeat);
    return NodeList.newBuilder()
        .addAllNodes(
            Stream.concat(nodesByName.values().stream(), duplicates)
                .map(
                    node ->
                        node.setIsAwaited(awaitedNodes.containsKey(node.getIdentity().getName()))
                            .build())
                .sorted(
                    Comparator.comparing(
                        NodeSummary::getIdentity,
                        Comparator.comparing(NodeIdentity::getRole)
                            .thenComparing(NodeIdentity::getName)
                            .thenComparing(NodeIdentity::getAddress)))
                .toList())
        .build();
  }

  Optional<Member> findMember(String nodeName) {
    return members.stream()
        .filter(
            member ->
                getMemberName(member).equals(nodeName)
                    || member.address().toString().equals(nodeName))
        .findFirst();
  }

  private void mergeMember(Member member, Map<String, NodeSummary.Builder> nodesByName) {
    String name = getMemberName(member);
    if (member.isDeclaredLost()) {
      nodesByName.remove(name);
      return;
    }
    State runningState = member.isServing() ? State.LIVE : State.UNREADY;
    nodesByName
        .computeIfAbsent(name, _ -> NodeSummary.newBuilder())
        .setIdentity(
            NodeIdentity.newBuilder()
                .setName(name)
                .setRole(NodeRole.COORDINATOR)
                .setAddress(member.address().toString()))
        .setState(member.isReachable() ? runningState : getAbsentState());
  }

  /** {@link Member#name} is the address if no coordinator that responds knows the name. */
  private String getMemberName(Member member) {
    return member.name().equals(member.address().toString())
        ? NodeRegistry.getNameAt(member.address(), records)
        : member.name();
  }

  private NodeSummary.Builder summarizeRecord(NodeRecord record, long nowMicros) {
    NodeSummary.Builder node = summarizeAbsentNode(record.getIdentity());
    if (record.hasGatewayRelease()) {
      node.setRelease(record.getGatewayRelease());
    }
    if (record.hasDownSinceMicros()) {
      node.setDownMillis(Math.max(0, nowMicros - record.getDownSinceMicros()) / 1_000);
    }
    return node;
  }

  private NodeSummary.Builder summarizeAbsentNode(NodeIdentity identity) {
    return NodeSummary.newBuilder().setIdentity(identity).setState(getAbsentState());
  }

  private State getAbsentState() {
    return liveness.provesAbsence() ? State.DOWN : State.UNKNOWN;
  }

  private static NodeSummary.Builder summarizeHeartbeat(NodeHeartbeat heartbeat) {
    return NodeSummary.newBuilder()
        .setIdentity(heartbeat.getIdentity())
        .setState(heartbeat.getUnreadyReason().isEmpty() ? State.LIVE : State.UNREADY)
        .setUnreadyReason(heartbeat.getUnreadyReason())
        .setRelease(heartbeat.getRelease())
        .setConfigurationRevision(heartbeat.getConfigurationRevision());
  }
}
