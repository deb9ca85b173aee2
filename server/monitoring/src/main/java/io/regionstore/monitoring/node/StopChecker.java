package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.protocol.NodeStates;
import io.regionstore.protocol.NodeStopCheck;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides from the heartbeats whether enough other nodes are ready for one to stop. The heartbeat
 * of a node that has just stopped is still listed, so a node counts only if it sends another during
 * the check. Confined to the event loop.
 */
final class StopChecker {
  private static final Duration OBSERVATION_PERIOD =
      HeartbeatSender.HEARTBEAT_INTERVAL.plusMillis(500);

  private record Observation(Liveness earlier, Liveness later) {
    boolean isReady(String name) {
      return later.isReady(name)
          && getSequenceNumber(later, name) > getSequenceNumber(earlier, name);
    }
  }

  private final ProcessContext context;
  private final NodeRegistry registry;
  private final NodeQueries queries;
  private final StopReservations reservations;

  StopChecker(ProcessContext context, NodeRegistry registry, NodeQueries queries) {
    this.registry = registry;
    this.context = context;
    this.queries = queries;
    reservations = new StopReservations(context.coordinationStore());
  }

  /** Fails with {@code NOT_FOUND} if no node has the name {@code nodeName}. */
  CompletableFuture<NodeStopCheck> checkStop(String nodeName) {
    return observeNodes()
        .thenCompose(
            observation ->
                queries
                    .listNodes()
                    .thenCompose(nodes -> evaluateStop(nodeName, nodes.getNodesList(), observation))
                    .thenCompose(check -> addSpaceReasons(check, observation.later))
                    .thenCompose(check -> addLinkReasons(check, observation.later))
                    .thenCompose(this::addClockReasons)
                    .thenCompose(check -> reserveIfAllowed(check, observation.later)));
  }

  private CompletableFuture<NodeStopCheck> addSpaceReasons(NodeStopCheck check, Liveness liveness) {
    NodeIdentity target = check.getNode().getIdentity();
    if (check.getReasonsCount() > 0
        || NodeStates.hasExited(check)
        || target.getRole() != NodeRole.FILE_SERVER) {
      return CompletableFuture.completedFuture(check);
    }
    return FileServerSpaceCheck.listReasons(context.transport(), liveness, target.getName())
        .thenApply(reasons -> check.toBuilder().addAllReasons(reasons).build());
  }

  private CompletableFuture<NodeStopCheck> addLinkReasons(NodeStopCheck check, Liveness liveness) {
    NodeIdentity target = check.getNode().getIdentity();
    if (check.getReasonsCount() > 0
        || NodeStates.hasExited(check)
        || target.getRole() != NodeRole.COORDINATOR) {
      return CompletableFuture.completedFuture(check);
    }
    return CoordinatorLinkCheck.listReasons(context.transport(), liveness, target.getName())
        .thenApply(reasons -> check.toBuilder().addAllReasons(reasons).build());
  }

  /**
   * Without a majority of the clocks, a successor rejects the writes that depend on expiry. A
   * standby fails the call, and its stop changes no term.
   */
  private CompletableFuture<NodeStopCheck> addClockReasons(NodeStopCheck check) {
    NodeIdentity target = check.getNode().getIdentity();
    if (check.getReasonsCount() > 0
        || NodeStates.hasExited(check)
        || target.getRole() != NodeRole.MASTER) {
      return CompletableFuture.completedFuture(check);
    }
    return context
        .transport()
        .call(
            Address.parse(target.getAddress()),
            AdminMethods.GET_CLOCK_STATUS,
            Empty.getDefaultInstance(),
            OBSERVATION_PERIOD)
        .thenApply(
            status ->
                status.getLacksMajorityWithoutMaster()
                        && status.getUnresponsiveProcessNamesCount() > 0
                    ? check.toBuilder()
                        .addReasons(
                            "its successor would reach no majority of the hosts' clocks: start %s, or declare them lost"
                                .formatted(status.getUnresponsiveProcessNamesList()))
                        .build()
                    : check)
        .exceptionally(_ -> check);
  }

  /** A refusal may be a firewall's, so a node that seems to have exited gets a reservation too. */
  private CompletableFuture<NodeStopCheck> reserveIfAllowed(
      NodeStopCheck check, Liveness liveness) {
    if (check.getReasonsCount() > 0) {
      return CompletableFuture.completedFuture(check);
    }
    NodeIdentity target = check.getNode().getIdentity();
    Optional<NodeRecord> refusingNode =
        registry.getCachedRecords().stream()
            .filter(record -> record.getIdentity().getName().equals(target.getName()))
            .findFirst()
            .filter(_ -> NodeStates.hasExited(check));
    return reservations
        .reserveOrFindHolder(target, refusingNode, liveness)
        .thenApply(
            holderName ->
                check.toBuilder()
                    .addAllReasons(
                        holderName.map(StopChecker::describeReservation).stream().toList())
                    .build());
  }

  private static String describeReservation(String holderName) {
    return "a check in the last %d s has reserved the stop of %s"
        .formatted(OperatorMethods.STOP_RESERVATION_TIME.toSeconds(), holderName);
  }

  private CompletableFuture<Observation> observeNodes() {
    return Liveness.fetchFromCoordinators(context)
        .thenCompose(
            earlier ->
                Futures.sleep(context.environment().getEventLoop(), OBSERVATION_PERIOD)
                    .thenCompose(_ -> Liveness.fetchFromCoordinators(context))
                    .thenApply(later -> new Observation(earlier, later)));
  }

  private static long getSequenceNumber(Liveness liveness, String nodeName) {
    return liveness
        .heartbeatsByName()
        .getOrDefault(nodeName, NodeHeartbeat.getDefaultInstance())
        .getSequenceNumber();
  }

  private CompletableFuture<NodeStopCheck> evaluateStop(
      String nodeName, List<NodeSummary> nodes, Observation observation) {
    NodeSummary target =
        nodes.stream()
            .filter(node -> node.getIdentity().getName().equals(nodeName))
            .findFirst()
            .orElseThrow(() -> NodeQueries.createUnknownNodeError(nodeName));
    return mayResume(target)
        .thenApply(mayResume -> NodeStopCheck.newBuilder().setNode(target).setMayResume(mayResume))
        .thenApply(
            check ->
                NodeStates.hasExited(check)
                    ? check.build()
                    : addReasons(check, nodes, observation));
  }

  /** A node without heartbeats may be paused or cut off, unless its address refuses connections. */
  private CompletableFuture<Boolean> mayResume(NodeSummary node) {
    NodeIdentity identity = node.getIdentity();
    boolean isDown = node.getState() == NodeSummary.State.DOWN;
    if (!isDown || identity.getAddress().isEmpty()) {
      return CompletableFuture.completedFuture(isDown);
    }
    Address address = Address.parse(identity.getAddress());
    return LivenessProbe.sendProbe(
            context.transport(),
            identity.getRole() == NodeRole.COORDINATOR
                ? CoordinatorSettings.getRpcAddress(address)
                : address,
            HeartbeatSender.HEARTBEAT_INTERVAL)
        .handle(
            (_, failure) ->
                failure == null || StoreException.getCode(failure) != ErrorCode.CONNECTION_REFUSED);
  }

  private NodeStopCheck addReasons(
      NodeStopCheck.Builder check, List<NodeSummary> nodes, Observation observation) {
    NodeSummary target = check.getNode();
    String nodeName = target.getIdentity().getName();
    observation.later.heartbeatsByName().entrySet().stream()
        .filter(entry -> entry.getValue().getIsWarmingUp() && !entry.getKey().equals(nodeName))
        .forEach(entry -> check.addReasons(entry.getKey() + " is warming up"));
    for (NodeRole role : NodeRole.values()) {
      List<String> otherNames =
          nodes.stream()
              .map(NodeSummary::getIdentity)
              .filter(node -> node.getRole() == role && !node.getName().equals(nodeName))
              .map(NodeIdentity::getName)
              .toList();
      List<String> unreadyNames =
          otherNames.stream().filter(name -> !observation.isReady(name)).toList();
      int readyCount = otherNames.size() - unreadyNames.size();
      int requiredCount =
          computeRequiredCount(role, target.getIdentity().getRole(), otherNames.size());
      if (readyCount < requiredCount) {
        check.addReasons(
            "%d other %s processes are ready, and %d must be%s"
                .formatted(
                    readyCount,
                    NodeRoles.formatRole(role),
                    requiredCount,
                    unreadyNames.isEmpty()
                        ? ""
                        : " (not ready: " + String.join(", ", unreadyNames) + ")"));
      }
    }
    return check.build();
  }

  /** Returns how many of the {@code otherCount} nodes of {@code role} must be ready. */
  private int computeRequiredCount(NodeRole role, NodeRole stoppingRole, int otherCount) {
    return switch (role) {
      case COORDINATOR -> context.settings().get(CoordinatorSettings.COORDINATORS).size() / 2 + 1;
      case MASTER -> 1;
      // Any two file servers may share a log segment, which needs two of its three replicas.
      case FILE_SERVER ->
          role == stoppingRole
              ? Math.max(otherCount, FileRecords.WRITE_QUORUM)
              : FileRecords.WRITE_QUORUM;
      case REGION_SERVER -> role == stoppingRole ? 1 : 0;
      case GATEWAY -> role == stoppingRole ? Math.min(otherCount, 1) : 0;
      case NODE_ROLE_UNSPECIFIED, UNRECOGNIZED -> 0;
    };
  }
}
