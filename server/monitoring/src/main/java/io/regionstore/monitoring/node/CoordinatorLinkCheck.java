package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds broken links to and among the coordinators that remain after a stop. Two followers are both
 * ready without a link between them, but form no quorum once their leader stops.
 */
final class CoordinatorLinkCheck {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  /** The {@code nodes} whose heartbeats arrive at {@code receiver}. */
  private record Senders(NodeIdentity receiver, List<NodeIdentity> nodes) {}

  private CoordinatorLinkCheck() {}

  /** Describes the broken links of the ready coordinators other than {@code stoppingName}. */
  static CompletableFuture<List<String>> listReasons(
      Transport transport, Liveness liveness, String stoppingName) {
    List<NodeIdentity> members =
        liveness.listHeartbeats(NodeRole.COORDINATOR).stream()
            .map(NodeHeartbeat::getIdentity)
            .filter(
                node -> !node.getName().equals(stoppingName) && liveness.isReady(node.getName()))
            .toList();
    return Futures.collectAll(
            members.stream().map(member -> fetchSenders(transport, member)).toList())
        .thenCompose(
            responses -> {
              var reasons = new ArrayList<String>();
              var connectedNodes = new HashSet<NodeIdentity>();
              for (Senders senders : responses.stream().flatMap(Optional::stream).toList()) {
                reasons.addAll(listBrokenLinks(senders, members));
                connectedNodes.addAll(senders.nodes);
              }
              List<String> dependentNames = listDependentNames(liveness, connectedNodes);
              if (!dependentNames.isEmpty()) {
                reasons.add(
                    "no other coordinator is known to get heartbeats from "
                        + String.join(", ", dependentNames));
              }
              if (reasons.isEmpty()) {
                IntStream.range(0, members.size())
                    .filter(index -> responses.get(index).isEmpty())
                    .forEach(index -> reasons.add(describeUnverifiedPorts(members.get(index))));
              }
              return reasons.isEmpty()
                  ? listUnreachablePorts(transport, members)
                  : CompletableFuture.completedFuture(reasons);
            });
  }

  /** Heartbeats use only the RPC port, but an election and its leader use two others. */
  private static CompletableFuture<List<String>> listUnreachablePorts(
      Transport transport, List<NodeIdentity> members) {
    return Futures.collectAll(
            members.stream()
                .flatMap(
                    source ->
                        members.stream()
                            .filter(target -> !target.equals(source))
                            .map(target -> probePorts(transport, source, target)))
                .toList())
        .thenApply(reasons -> reasons.stream().flatMap(List::stream).distinct().toList());
  }

  /**
   * {@code source} has just responded, so {@code UNAVAILABLE} is from 0.4.0, without the method.
   */
  private static CompletableFuture<List<String>> probePorts(
      Transport transport, NodeIdentity source, NodeIdentity target) {
    return transport
        .call(
            CoordinatorSettings.getRpcAddress(Address.parse(source.getAddress())),
            CoordinatorAdmin.PROBE_PEER_PORTS,
            MemberRequest.newBuilder().setAddress(target.getAddress()).build(),
            CoordinatorAdmin.REQUEST_TIMEOUT)
        .thenApply(
            response ->
                response.getUnreachablePortsList().stream()
                    .map(
                        port ->
                            "%s cannot connect to port %d of %s"
                                .formatted(source.getName(), port, target.getName()))
                    .toList())
        .exceptionally(
            failure ->
                StoreException.getCode(failure) == ErrorCode.UNAVAILABLE
                    ? List.of()
                    : List.of(describeUnverifiedPorts(source)));
  }

  private static String describeUnverifiedPorts(NodeIdentity source) {
    return source.getName() + " does not report whether it reaches the other coordinators' ports";
  }

  /** Returns nothing if {@code receiver} does not respond. */
  private static CompletableFuture<Optional<Senders>> fetchSenders(
      Transport transport, NodeIdentity receiver) {
    return transport
        .call(
            CoordinatorSettings.getRpcAddress(Address.parse(receiver.getAddress())),
            NodeMethods.LIST_NODE_HEARTBEATS,
            Empty.getDefaultInstance(),
            HeartbeatSender.HEARTBEAT_INTERVAL)
        .thenApply(
            response ->
                Optional.of(
                    new Senders(
                        receiver,
                        response.getHeartbeatsList().stream()
                            .map(NodeHeartbeat::getIdentity)
                            .toList())))
        .exceptionally(_ -> Optional.empty());
  }

  private static List<String> listBrokenLinks(Senders senders, List<NodeIdentity> members) {
    return members.stream()
        .filter(member -> !member.equals(senders.receiver) && !senders.nodes.contains(member))
        .map(member -> senders.receiver.getName() + " gets no heartbeats from " + member.getName())
        .toList();
  }

  /** Returns the ready servers that may reach only the stopping coordinator. */
  private static List<String> listDependentNames(
      Liveness liveness, Set<NodeIdentity> connectedNodes) {
    return Stream.of(NodeRole.MASTER, NodeRole.REGION_SERVER, NodeRole.FILE_SERVER)
        .flatMap(role -> liveness.listHeartbeats(role).stream())
        .map(NodeHeartbeat::getIdentity)
        .filter(node -> liveness.isReady(node.getName()) && !connectedNodes.contains(node))
        .map(NodeIdentity::getName)
        .limit(MAX_LISTED_NAME_COUNT)
        .toList();
  }
}
