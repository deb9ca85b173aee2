package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.CallerDeadline;
import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EffectTracker;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies an operator's declaration that a node is permanently lost. Confined to the event loop.
 */
final class LossDeclarer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossDeclarer.class);
  private static final Duration HEARTBEAT_POLL_INTERVAL = Duration.ofMillis(250);

  private final ProcessContext context;
  private final NodeRegistry registry;
  private final NodeQueries queries;
  private final CoordinatorAdmin coordinatorAdmin;

  LossDeclarer(
      ProcessContext context,
      NodeRegistry registry,
      NodeQueries queries,
      CoordinatorAdmin coordinatorAdmin) {
    this.context = context;
    this.registry = registry;
    this.queries = queries;
    this.coordinatorAdmin = coordinatorAdmin;
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if the node runs, and {@code NOT_FOUND} if it is unknown.
   */
  CompletableFuture<Void> declareLost(String nodeName) {
    var deadline = CallerDeadline.forCurrentCaller(context);
    return queries
        .fetchInventory()
        .thenCompose(
            inventory ->
                checkNodeIsDown(nodeName, inventory.liveness())
                    .thenCompose(
                        _ ->
                            inventory
                                .findMember(nodeName)
                                .map(member -> declareCoordinatorLost(member.address(), deadline))
                                .orElseGet(() -> storeDeclaration(nodeName, inventory, deadline))))
        .thenRun(() -> LOGGER.warn("an operator has declared {} lost", nodeName));
  }

  /**
   * The heartbeat of a node that has just died is still listed, so only a later one proves that it
   * runs.
   */
  private CompletableFuture<Void> checkNodeIsDown(String nodeName, Liveness liveness) {
    NodeHeartbeat heartbeat = liveness.heartbeatsByName().get(nodeName);
    if (heartbeat == null) {
      return liveness.provesAbsence()
          ? Futures.completedVoid()
          : Futures.fail(
              ErrorCode.UNAVAILABLE,
              "cannot verify that node '%s' is down: the coordinators %s do not respond, and a majority must. Start them, with an empty directory if a disk is lost"
                  .formatted(nodeName, liveness.unresponsiveCoordinators()));
    }
    return Futures.sleep(context.environment().getEventLoop(), HEARTBEAT_POLL_INTERVAL)
        .thenCompose(_ -> Liveness.fetchFromCoordinators(context))
        .thenCompose(
            laterLiveness -> {
              StoreException.checkArgument(
                  laterLiveness
                      .heartbeatsByIdentity()
                      .getOrDefault(heartbeat.getIdentity(), heartbeat)
                      .equals(heartbeat),
                  "node '%s' is running at %s: a live process cannot be declared lost, so stop it first"
                      .formatted(nodeName, heartbeat.getIdentity().getAddress()));
              return checkNodeIsDown(nodeName, laterLiveness);
            });
  }

  /**
   * The members forget a declaration when another process takes that position, so the registry gets
   * it too. That needs the quorum for which the declaration may be a precondition, and is not
   * awaited.
   */
  private CompletableFuture<Void> declareCoordinatorLost(Address address, CallerDeadline deadline) {
    Supplier<CompletableFuture<Void>> registryUpdate =
        () ->
            registry.updateRecords(
                records ->
                    completedFuture(
                        markLost(
                            NodeRegistry.getNameAt(address, records),
                            records,
                            /* isKnownElsewhere= */ true)));
    return coordinatorAdmin
        .declareLost(address.toString(), deadline::checkNotExpired)
        .thenRun(
            () ->
                Futures.logFailure(
                    Futures.retry(context.environment(), Futures::isTransient, registryUpdate),
                    "recording the loss of " + address));
  }

  /** Stores the declaration about any node but a coordinator, which requires a quorum. */
  private CompletableFuture<Void> storeDeclaration(
      String nodeName, NodeInventory inventory, CallerDeadline deadline) {
    return registry
        .readRecords()
        .exceptionallyCompose(
            failure -> failedFuture(explainReadFailure(nodeName, inventory, failure)))
        .thenRun(deadline::checkNotExpired)
        .thenCompose(_ -> EffectTracker.runRequest(effects -> writeDeclaration(nodeName, effects)));
  }

  private CompletableFuture<Void> writeDeclaration(String nodeName, EffectTracker effects) {
    return declareFileServerLost(nodeName, effects)
        .thenCompose(
            isFileServer ->
                deleteRelease(nodeName, effects)
                    .thenApply(hadRelease -> isFileServer || hadRelease))
        .thenCompose(
            isKnown ->
                effects.trackStep(
                    registry.updateRecords(
                        records -> completedFuture(markLost(nodeName, records, isKnown)))));
  }

  /**
   * Returns false if the catalog has no such file server. It may have one that the registry lacks.
   */
  private CompletableFuture<Boolean> declareFileServerLost(String nodeName, EffectTracker effects) {
    var fileService = new FileServiceClient(context);
    return effects
        .trackStep(fileService.declareServerLost(nodeName))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? completedFuture(false)
                    : failedFuture(failure))
        .whenComplete((_, _) -> fileService.close());
  }

  /** Returns whether the node had registered a release, which would block a finalization. */
  private CompletableFuture<Boolean> deleteRelease(String nodeName, EffectTracker effects) {
    var store = new ConfigurationStore(context.coordinationStore());
    return store
        .readAllReleases()
        .thenCompose(
            releasesByName ->
                releasesByName.containsKey(nodeName)
                    ? effects.trackStep(store.deleteRelease(nodeName))
                    : completedFuture(false));
  }

  private static List<NodeRecord> markLost(
      String nodeName, List<NodeRecord> records, boolean isKnownElsewhere) {
    Predicate<NodeRecord> hasName = record -> record.getIdentity().getName().equals(nodeName);
    if (!isKnownElsewhere && records.stream().noneMatch(hasName)) {
      throw NodeQueries.createUnknownNodeError(nodeName);
    }
    return records.stream()
        .map(
            record ->
                hasName.test(record) ? record.toBuilder().setIsDeclaredLost(true).build() : record)
        .toList();
  }

  private static Throwable explainReadFailure(
      String nodeName, NodeInventory inventory, Throwable failure) {
    if (!Futures.isTransient(failure)) {
      return failure;
    }
    List<String> waits = NodeWaits.describeWaits(inventory.liveness(), inventory.records());
    return new StoreException(
        ErrorCode.UNAVAILABLE,
        "'%s' is no coordinator, and the coordinators must have a quorum before another node can be declared lost: %s"
            .formatted(
                nodeName,
                waits.isEmpty() ? Futures.unwrap(failure).getMessage() : String.join("; ", waits)));
  }
}
