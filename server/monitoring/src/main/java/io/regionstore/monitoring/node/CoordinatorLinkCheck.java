package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds broken links among the coordinators that remain after a stop. Two followers are both ready
 * without a link between them, but form no quorum once their leader stops.
 */
final class CoordinatorLinkCheck {
  private CoordinatorLinkCheck() {}

  /** Describes each broken link among the ready coordinators other than {@code stoppingName}. */
  static CompletableFuture<List<String>> listReasons(
      Transport transport, Liveness liveness, String stoppingName) {
    List<NodeIdentity> members =
        liveness.listHeartbeats(NodeRole.COORDINATOR).stream()
            .map(NodeHeartbeat::getIdentity)
            .filter(
                node -> !node.getName().equals(stoppingName) && liveness.isReady(node.getName()))
            .toList();
    return Futures.collectAll(
            members.stream().map(member -> listBrokenLinks(transport, member, members)).toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** The links of a {@code receiver} that does not respond show in the lists of its peers. */
  private static CompletableFuture<List<String>> listBrokenLinks(
      Transport transport, NodeIdentity receiver, List<NodeIdentity> senders) {
    return transport
        .call(
            CoordinatorSettings.getRpcAddress(Address.parse(receiver.getAddress())),
            NodeMethods.LIST_NODE_HEARTBEATS,
            Empty.getDefaultInstance(),
            HeartbeatSender.HEARTBEAT_INTERVAL)
        .thenApply(
            response ->
                senders.stream()
                    .filter(sender -> !sender.equals(receiver))
                    .filter(
                        sender ->
                            response.getHeartbeatsList().stream()
                                .noneMatch(heartbeat -> heartbeat.getIdentity().equals(sender)))
                    .map(
                        sender ->
                            receiver.getName() + " gets no heartbeats from " + sender.getName())
                    .toList())
        .exceptionally(_ -> List.of());
  }
}
