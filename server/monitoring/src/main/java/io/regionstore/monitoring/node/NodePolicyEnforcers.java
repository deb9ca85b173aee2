package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.DeploymentRecord;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.GatewaySocket;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.PolicyEnforcers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Takes the processes from the registry, and their policy versions from their heartbeats. A process
 * without a heartbeat may be paused, so it counts until its port refuses connections, another
 * process binds that port, it deregisters, or it is declared lost. That also holds if another
 * process has taken its name.
 */
public final class NodePolicyEnforcers implements PolicyEnforcers {
  /** A master or region server responds with {@link #readDeployment}, which requires a quorum. */
  static final RpcMethod<Empty, DeploymentRecord> READ_DEPLOYMENT =
      RpcMethod.ofProtobuf(
          454, "ReadDeployment", TrafficClass.CONTROL, Empty.parser(), DeploymentRecord.parser());

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_CONCURRENT_PROBES = 256;
  private static final Pattern LOOPBACK_ADDRESS =
      Pattern.compile("(127\\.[0-9.]+|localhost|\\[?::1]?):[0-9]+");

  private final ProcessContext context;
  private final EventLoop loop;
  private final NodeIdentity identity;
  private final GatewaySocket boundSocket;
  private final NodeRegistry registry;
  private final long registrationId;

  NodePolicyEnforcers(ProcessContext context, NodeIdentity identity) {
    this(context, identity, GatewaySocket.getDefaultInstance());
  }

  /** A server binds {@code boundSocket} before it registers. It is empty for a gateway. */
  public NodePolicyEnforcers(
      ProcessContext context, NodeIdentity identity, GatewaySocket boundSocket) {
    this.boundSocket = boundSocket;
    this.context = context;
    this.identity = identity;
    loop = context.environment().getEventLoop();
    registry = new NodeRegistry(context.coordinationStore());
    registrationId = context.environment().getRandom().nextLong();
  }

  /** The result has the id 0 if {@code store} has no record. */
  static CompletableFuture<DeploymentRecord> readDeployment(CoordinationStore store) {
    return store
        .read(DeploymentCheck.PATH)
        .thenApply(
            stored ->
                stored
                    .map(DeploymentCheck::parseRecord)
                    .orElse(DeploymentRecord.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<Long> registerProcess() {
    return readDeployment(context.coordinationStore())
        .thenApply(DeploymentRecord::getDeploymentId)
        .thenCompose(
            deploymentId ->
                checkIsFirstCoordinator()
                    .thenCompose(
                        isFirstCoordinator -> storeRegistration(deploymentId, isFirstCoordinator))
                    .thenRun(this::scheduleCleanup)
                    .thenApply(_ -> deploymentId));
  }

  /**
   * Whether this process may be the first coordinator to register since all of them were stopped. A
   * heartbeat has a policy version only after its sender's registration.
   */
  private CompletableFuture<Boolean> checkIsFirstCoordinator() {
    return identity.getRole() == NodeRole.COORDINATOR
        ? Liveness.fetchFromCoordinators(context)
            .thenApply(
                liveness ->
                    liveness.listHeartbeats(NodeRole.COORDINATOR).stream()
                        .noneMatch(NodeHeartbeat::hasPolicyVersion))
        : completedFuture(false);
  }

  private CompletableFuture<Void> storeRegistration(long deploymentId, boolean isFirstCoordinator) {
    return updateRecordSet(
        recordSet -> {
          if (isFirstCoordinator) {
            recordSet.clearDeregistrations();
          }
          recordSet.markGatewaysStopped(boundSocket);
          recordSet.registerEnforcer(identity, deploymentId, registrationId);
        });
  }

  @Override
  public CompletableFuture<Void> deregisterProcess() {
    return Futures.retry(
        context.environment(),
        Futures::isTransient,
        () -> updateRecordSet(recordSet -> recordSet.deregisterEnforcer(identity, registrationId)));
  }

  private CompletableFuture<Void> updateRecordSet(Consumer<NodeRecordSet> update) {
    return registry.updateRecords(
        records -> {
          var recordSet = new NodeRecordSet(records);
          update.accept(recordSet);
          return completedFuture(recordSet.listRecords());
        });
  }

  /** Repeats while this process has a displaced predecessor or duplicate. */
  private void scheduleCleanup() {
    if (registry.getCachedRecords().stream().anyMatch(this::isDisplacedDuplicate)) {
      loop.schedule(
          CLEANUP_INTERVAL,
          () ->
              Futures.handleOutcome(
                  registry.updateRecords(this::markStoppedDuplicates),
                  (_, _) -> scheduleCleanup()));
    }
  }

  private boolean isDisplacedDuplicate(NodeRecord record) {
    return record.getIsDisplaced()
        && !record.getIsDeclaredLost()
        && !NodeRecordSet.hasExited(record)
        && record.getIdentity().getName().equals(identity.getName());
  }

  /**
   * A stopped predecessor would block changes of rights once its machine is unreachable. If it
   * starts after the probe, its registration makes its record current, so this update fails.
   */
  private CompletableFuture<List<NodeRecord>> markStoppedDuplicates(List<NodeRecord> records) {
    var newRecords = new ArrayList<>(records);
    return AsyncLoops.forEach(
            loop,
            records.stream()
                .filter(record -> isDisplacedDuplicate(record) && record.hasDownSinceMicros())
                .toList(),
            MAX_CONCURRENT_PROBES,
            record ->
                probeIsStopped(record)
                    .thenAccept(
                        isStopped -> {
                          if (isStopped) {
                            newRecords.set(
                                records.indexOf(record),
                                record.toBuilder().setIsStopped(true).build());
                          }
                        }))
        .thenApply(_ -> newRecords);
  }

  @Override
  public CompletableFuture<Void> awaitVersion(long policyVersion, Duration timeout) {
    return pollVersions(policyVersion, loop.getMonotonicNanos() + timeout.toNanos());
  }

  /** Reads the records last, so that they reflect each confirming coordinator's registration. */
  private CompletableFuture<Void> pollVersions(long policyVersion, long deadlineNanos) {
    return Liveness.fetchFromCoordinators(context)
        .thenCompose(
            liveness ->
                registry
                    .readRecords()
                    .thenCompose(records -> checkVersions(records, liveness, policyVersion)))
        .exceptionallyCompose(
            failure ->
                loop.getMonotonicNanos() - deadlineNanos < 0
                    ? Futures.sleep(loop, POLL_INTERVAL)
                        .thenCompose(_ -> pollVersions(policyVersion, deadlineNanos))
                    : Futures.fail(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the rights are stored, but may not be enforced everywhere: "
                            + Futures.unwrap(failure).getMessage()));
  }

  private CompletableFuture<Void> checkVersions(
      List<NodeRecord> records, Liveness liveness, long policyVersion) {
    var unconfirmedRecords = new ArrayList<NodeRecord>();
    var recordSet = new NodeRecordSet(records);
    recordSet.applyHeartbeats(liveness);
    return AsyncLoops.forEach(
            loop,
            recordSet.listRecords(),
            MAX_CONCURRENT_PROBES,
            record ->
                confirmVersion(record, liveness, policyVersion)
                    .thenAccept(
                        isConfirmed -> {
                          if (!isConfirmed) {
                            unconfirmedRecords.add(record);
                          }
                        }))
        .thenCompose(
            _ ->
                unconfirmedRecords.isEmpty()
                    ? completedFuture(Set.<Long>of())
                    : findOtherRunningDeployments(records))
        .thenAccept(
            otherDeploymentIds -> {
              List<String> unconfirmedNames =
                  unconfirmedRecords.stream()
                      .filter(record -> !otherDeploymentIds.contains(record.getDeploymentId()))
                      .map(NodeRecordSet::formatName)
                      .distinct()
                      .sorted()
                      .toList();
              if (!unconfirmedNames.isEmpty()) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "%s did not confirm them. Reconnect these processes, or stop them and run 'regionstore node declare-lost', and repeat the command"
                        .formatted(unconfirmedNames));
              }
            });
  }

  /**
   * Returns the ids of the other deployments in {@code records} whose coordinators have a quorum.
   * This cluster is a copy of those. Any other id may be this cluster's own from before a move of
   * its coordinators, and the processes that registered under it may still serve its tables.
   */
  private CompletableFuture<Set<Long>> findOtherRunningDeployments(List<NodeRecord> records) {
    var deploymentIds = new HashSet<Long>();
    return readDeployment(context.coordinationStore())
        .thenCompose(
            deployment ->
                AsyncLoops.forEach(
                    loop,
                    records.stream()
                        .filter(
                            record ->
                                NodeRecordSet.isSeedOfOtherDeployment(
                                    record, deployment.getDeploymentId()))
                        .toList(),
                    MAX_CONCURRENT_PROBES,
                    record ->
                        probeIsDeploymentRunning(record)
                            .thenAccept(
                                isRunning -> {
                                  if (isRunning) {
                                    deploymentIds.add(record.getDeploymentId());
                                  }
                                })))
        .thenApply(_ -> deploymentIds);
  }

  private CompletableFuture<Boolean> probeIsDeploymentRunning(NodeRecord record) {
    Address address = Address.parse(record.getIdentity().getAddress());
    return context
        .transport()
        .call(address, READ_DEPLOYMENT, Empty.getDefaultInstance(), PROBE_TIMEOUT)
        .thenApply(deployment -> deployment.getDeploymentId() == record.getDeploymentId())
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> confirmVersion(
      NodeRecord record, Liveness liveness, long policyVersion) {
    NodeIdentity node = record.getIdentity();
    NodeHeartbeat heartbeat = liveness.heartbeatsByIdentity().get(node);
    if (heartbeat != null) {
      return completedFuture(
          heartbeat.hasPolicyVersion() && heartbeat.getPolicyVersion() >= policyVersion);
    }
    // A record without an address is that of a process that has never registered.
    if (record.getIsDeclaredLost()
        || NodeRecordSet.hasExited(record)
        || node.getAddress().isEmpty()) {
      return completedFuture(true);
    }
    return liveness.isComplete() ? probeIsStopped(record) : completedFuture(false);
  }

  /**
   * A loopback address in a record of 0.2.0 has no scope. It is on this machine only if this
   * process has a loopback address too, which places the coordinators here.
   */
  private boolean canProbeAddress(NodeIdentity node) {
    return node.getLoopbackScope().isEmpty()
        ? !identity.getLoopbackScope().isEmpty()
            || !LOOPBACK_ADDRESS.matcher(node.getAddress()).matches()
        : node.getLoopbackScope().equals(identity.getLoopbackScope());
  }

  private CompletableFuture<Boolean> probeIsStopped(NodeRecord record) {
    NodeIdentity node = record.getIdentity();
    if (record.getIsAddressReassigned() || !canProbeAddress(node)) {
      return completedFuture(false);
    }
    Address address = Address.parse(node.getAddress());
    CompletableFuture<Boolean> probe =
        probeIsRefused(
            node.getRole() == NodeRole.COORDINATOR
                ? CoordinatorSettings.getRpcAddress(address)
                : address);
    // The host name in the address may now resolve to another machine.
    return node.hasGatewaySocket()
        ? probe.thenCompose(
            isRefused ->
                isRefused
                    ? probeIsRefused(Address.parse(node.getGatewaySocket().getBoundAddress()))
                    : completedFuture(false))
        : probe;
  }

  private CompletableFuture<Boolean> probeIsRefused(Address address) {
    return context
        .transport()
        .call(address, DataMethods.GET_CLUSTER_INFO, Empty.getDefaultInstance(), PROBE_TIMEOUT)
        .handle(
            (_, failure) ->
                failure != null && StoreException.getCode(failure) == ErrorCode.CONNECTION_REFUSED);
  }
}
