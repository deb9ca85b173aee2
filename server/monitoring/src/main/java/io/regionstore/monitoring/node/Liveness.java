package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeHeartbeatList;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Which nodes run, according to the coordinators that responded. One heartbeat at any of them
 * suffices.
 *
 * @param heartbeatsByName one heartbeat for each name
 * @param heartbeatsByIdentity one heartbeat for each process, also if several have the same name
 * @param isComplete whether a coordinator has run for long enough to have every heartbeat that
 *     reaches it
 * @param unresponsiveCoordinators addresses from the setting {@code coordinators}
 */
record Liveness(
    Map<String, NodeHeartbeat> heartbeatsByName,
    Map<NodeIdentity, NodeHeartbeat> heartbeatsByIdentity,
    boolean isComplete,
    int responsiveCoordinatorCount,
    List<Address> unresponsiveCoordinators) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Calls every coordinator once. The result never fails. */
  static CompletableFuture<Liveness> fetchFromCoordinators(ProcessContext context) {
    List<Address> coordinators = context.settings().get(CoordinatorSettings.COORDINATORS);
    var responsesByCoordinator = new HashMap<Address, NodeHeartbeatList>();
    List<CompletableFuture<Void>> calls =
        coordinators.stream()
            .map(
                coordinator ->
                    context
                        .transport()
                        .call(
                            CoordinatorSettings.getRpcAddress(coordinator),
                            NodeMethods.LIST_NODE_HEARTBEATS,
                            Empty.getDefaultInstance(),
                            CALL_TIMEOUT)
                        .thenAccept(response -> responsesByCoordinator.put(coordinator, response)))
            .toList();
    return Futures.awaitEnd(Futures.awaitAll(calls))
        .thenApply(_ -> mergeResponses(coordinators, responsesByCoordinator));
  }

  /**
   * Returns whether a node without a heartbeat is down. To a minority of the coordinators, the rest
   * of a partitioned cluster is absent too.
   */
  boolean provesAbsence() {
    return isComplete && responsiveCoordinatorCount > unresponsiveCoordinators.size();
  }

  boolean isReady(String nodeName) {
    NodeHeartbeat heartbeat = heartbeatsByName.get(nodeName);
    return heartbeat != null && heartbeat.getUnreadyReason().isEmpty();
  }

  List<Address> listMasterAddresses() {
    return heartbeatsByName.values().stream()
        .map(NodeHeartbeat::getIdentity)
        .filter(node -> node.getRole() == NodeRole.MASTER)
        .map(node -> Address.parse(node.getAddress()))
        .toList();
  }

  /**
   * A ready coordinator is in a quorum, even if this process cannot reach the other members.
   * Without any coordinator's heartbeat, a majority that responds counts as a quorum.
   */
  boolean hasCoordinatorMajority() {
    List<NodeHeartbeat> coordinators = listHeartbeats(NodeRole.COORDINATOR);
    return coordinators.isEmpty()
        ? responsiveCoordinatorCount > unresponsiveCoordinators.size()
        : coordinators.stream().anyMatch(heartbeat -> heartbeat.getUnreadyReason().isEmpty());
  }

  List<NodeHeartbeat> listHeartbeats(NodeRole role) {
    return heartbeatsByName.values().stream()
        .filter(heartbeat -> heartbeat.getIdentity().getRole() == role)
        .toList();
  }

  /** Returns the nodes that any running node waits for, without their addresses, by name. */
  Map<String, NodeIdentity> getAwaitedNodes() {
    var nodesByName = new TreeMap<String, NodeIdentity>();
    for (NodeHeartbeat heartbeat : heartbeatsByName.values()) {
      NodeRole role =
          heartbeat.getIdentity().getRole() == NodeRole.COORDINATOR
              ? NodeRole.COORDINATOR
              : NodeRole.FILE_SERVER;
      for (String name : heartbeat.getAwaitedNodeNamesList()) {
        nodesByName.put(name, NodeIdentity.newBuilder().setName(name).setRole(role).build());
      }
    }
    return nodesByName;
  }

  private static Liveness mergeResponses(
      List<Address> coordinators, Map<Address, NodeHeartbeatList> responsesByCoordinator) {
    Collection<NodeHeartbeatList> responses = responsesByCoordinator.values();
    return new Liveness(
        indexHeartbeats(responses, NodeIdentity::getName, TreeMap::new),
        indexHeartbeats(responses, identity -> identity, LinkedHashMap::new),
        responses.stream().anyMatch(NodeHeartbeatList::getIsComplete),
        responses.size(),
        coordinators.stream().filter(Predicate.not(responsesByCoordinator::containsKey)).toList());
  }

  private static <K> Map<K, NodeHeartbeat> indexHeartbeats(
      Collection<NodeHeartbeatList> responses,
      Function<NodeIdentity, K> keyFunction,
      Supplier<Map<K, NodeHeartbeat>> mapFactory) {
    return responses.stream()
        .flatMap(response -> response.getHeartbeatsList().stream())
        .collect(
            Collectors.toMap(
                heartbeat -> keyFunction.apply(heartbeat.getIdentity()),
                heartbeat -> heartbeat,
                BinaryOperator.maxBy(Comparator.comparingLong(NodeHeartbeat::getSequenceNumber)),
                mapFactory));
  }
}
