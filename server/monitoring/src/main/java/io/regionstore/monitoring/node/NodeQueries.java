package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeList;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRegistryRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.NodeWaitList;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lists the nodes and the waits for them, within a bounded time. Confined to the event loop. */
final class NodeQueries {
  /** Without a quorum, a read of the coordination store takes several seconds to fail. */
  private static final Duration REGISTRY_READ_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration MASTER_CALL_TIMEOUT = Duration.ofSeconds(1);

  /** With a paused coordinator, the query for waits must end within a client's 2 s per call. */
  private static final Duration MEMBER_CALL_TIMEOUT = Duration.ofMillis(500);

  private final ProcessContext context;
  private final NodeRegistry registry;
  private final CoordinatorAdmin coordinatorAdmin;

  NodeQueries(ProcessContext context, NodeRegistry registry, CoordinatorAdmin coordinatorAdmin) {
    this.context = context;
    this.registry = registry;
    this.coordinatorAdmin = coordinatorAdmin;
  }

  static StoreException createUnknownNodeError(String nodeName) {
    return new StoreException(
        ErrorCode.NOT_FOUND,
        "unknown node '%s': 'regionstore node list' prints the names".formatted(nodeName));
  }

  CompletableFuture<NodeList> listNodes() {
    return fetchInventory()
        .thenApply(inventory -> inventory.listNodes(context.environment().getWallClockMicros()))
        .thenCompose(this::addStoredReleases);
  }

  /** Adds the last release of the nodes that are down, if the coordinators have a quorum. */
  private CompletableFuture<NodeList> addStoredReleases(NodeList nodes) {
    List<String> downNames =
        nodes.getNodesList().stream()
            .filter(node -> !node.hasRelease())
            .map(node -> node.getIdentity().getName())
            .toList();
    boolean hasQuorum =
        nodes.getNodesList().stream()
            .anyMatch(
                node ->
                    node.getIdentity().getRole() == NodeRole.COORDINATOR
                        && node.getState() == NodeSummary.State.LIVE);
    if (downNames.isEmpty() || !hasQuorum) {
      return completedFuture(nodes);
    }
    return tryRead(new ConfigurationStore(context.coordinationStore()).readReleases(downNames))
        .thenApply(
            releasesByName -> {
              NodeList.Builder result = nodes.toBuilder();
              for (NodeSummary.Builder node : result.getNodesBuilderList()) {
                releasesByName
                    .map(releases -> releases.get(node.getIdentity().getName()))
                    .ifPresent(node::setRelease);
              }
              return result.build();
            });
  }

  CompletableFuture<NodeWaitList> listWaits() {
    return Liveness.fetchFromCoordinators(context)
        .thenCompose(this::describeWaits)
        .thenApply(
            descriptions -> NodeWaitList.newBuilder().addAllDescriptions(descriptions).build());
  }

  private CompletableFuture<List<String>> describeWaits(Liveness liveness) {
    if (liveness.hasCoordinatorMajority()) {
      return completedFuture(NodeWaits.describeWaitsExceptQuorum(liveness));
    }
    // A heartbeat may be outdated, and a member with an invalid certificate serves while unready.
    // The records only supply the names of coordinators that do not respond.
    return coordinatorAdmin
        .hasServingMember(MEMBER_CALL_TIMEOUT)
        .thenCombine(
            fetchCachedRecords(liveness),
            (hasQuorum, records) ->
                hasQuorum
                    ? NodeWaits.describeWaitsExceptQuorum(liveness)
                    : NodeWaits.describeWaits(liveness, records));
  }

  /** Fails with {@code UNAVAILABLE} for the first seconds after all coordinators have started. */
  CompletableFuture<NodeInventory> fetchInventory() {
    CompletableFuture<Optional<List<NodeRecord>>> storedRecords = tryRead(registry.readRecords());
    CompletableFuture<List<CoordinatorAdmin.Member>> members = coordinatorAdmin.listMembers();
    return Liveness.fetchFromCoordinators(context)
        .thenCompose(
            liveness -> {
              if (liveness.responsiveCoordinatorCount() > 0 && !liveness.isComplete()) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the coordinators have just started, and are collecting heartbeats");
              }
              return storedRecords
                  .thenCompose(
                      stored ->
                          stored
                              .map(CompletableFuture::completedFuture)
                              .orElseGet(() -> fetchCachedRecords(liveness)))
                  .thenCombine(
                      members,
                      (records, memberList) -> new NodeInventory(liveness, records, memberList));
            });
  }

  /** Returns nothing if the coordination store fails or is slow. */
  private <T> CompletableFuture<Optional<T>> tryRead(CompletableFuture<T> read) {
    var result = new CompletableFuture<Optional<T>>();
    context
        .environment()
        .getEventLoop()
        .schedule(REGISTRY_READ_TIMEOUT, () -> result.complete(Optional.empty()));
    Futures.handleOutcome(
        read, value -> result.complete(Optional.of(value)), _ -> result.complete(Optional.empty()));
    return result;
  }

  /**
   * Returns the longest copy that a running master has, because only masters keep theirs current.
   */
  private CompletableFuture<List<NodeRecord>> fetchCachedRecords(Liveness liveness) {
    return Futures.collectAll(
            liveness.listMasterAddresses().stream()
                .map(
                    master ->
                        context
                            .transport()
                            .call(
                                master,
                                NodeMethods.GET_CACHED_NODE_REGISTRY,
                                Empty.getDefaultInstance(),
                                MASTER_CALL_TIMEOUT)
                            .thenApply(NodeRegistryRecord::getNodesList)
                            .exceptionally(_ -> List.of()))
                .toList())
        .thenApply(
            copies ->
                copies.stream()
                    .filter(copy -> !copy.isEmpty())
                    .max(Comparator.comparingInt(List::size))
                    .orElseGet(registry::getCachedRecords));
  }
}
