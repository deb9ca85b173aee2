package io.regionstore.master;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.LeaderConnectivity;
import io.regionstore.master.recovery.EarlyRecovery;
import io.regionstore.master.standby.MetadataFollower;
import io.regionstore.master.store.ServerList;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Alternates between watching the leader of the newest term and holding a term. Two masters may
 * both believe that they are active; fencing, not this class, keeps the older one from committing.
 *
 * <p>A standby claims the next term when its {@link LeaderWatch} ends. A leader resigns when it is
 * fenced or superseded, or when it is unhealthy and a standby may do better. Two rules stop
 * flapping when the standby is no better: a process resigns as unhealthy at most once per {@link
 * #RESIGNATION_COOLDOWN}, and it doubles its timeout after each of its terms until a leader is
 * stable, in case that each activation overloads its master.
 *
 * <p>A leader that is stopped first asks a standby to succeed it, and commits until it is fenced.
 * It rejects probes meanwhile, so no split, merge or move takes a range offline during the
 * handover.
 */
final class MasterElection {
  /** Succeeds while the callee holds or is claiming a term, and fails with NOT_FOUND otherwise. */
  static final RpcMethod<WatchRequest, ClusterInfo> WATCH_MASTER =
      RpcMethod.ofProtobuf(
          203, "WatchMaster", TrafficClass.CONTROL, WatchRequest.parser(), ClusterInfo.parser());

  /** Returns the registered region servers, for {@link FailoverProbes}. */
  static final RpcMethod<Empty, ServerList> LIST_SERVERS =
      RpcMethod.ofProtobuf(
          204, "ListServers", TrafficClass.CONTROL, Empty.parser(), ServerList.parser());

  private static final Logger LOGGER = LoggerFactory.getLogger(MasterElection.class);
  private static final Duration RESIGNATION_COOLDOWN = Duration.ofSeconds(30);

  /** How long a process leaves the next term to others after its own has ended. */
  private static final Duration HANDOVER_DELAY = Duration.ofMillis(500);

  /** How long a stopping leader waits for a standby that watches it to claim the next term. */
  private static final Duration SUCCESSOR_TIMEOUT = Duration.ofMillis(1500);

  /** How long a region server's call waits for the activation, instead of a retry with backoff. */
  private static final Duration ACTIVATION_WAIT = Duration.ofSeconds(1);

  private static final Duration REGISTRY_POLL_INTERVAL = Duration.ofMillis(500);

  /** Longer than a leader election among the coordinators, which no change of master speeds up. */
  private static final Duration MAX_COORDINATION_OUTAGE = Duration.ofSeconds(10);

  private static final Duration MAX_ACTIVATION_TIME = Duration.ofSeconds(20);

  /** A successor would load the metadata from its start, so a load that advances gets longer. */
  private static final int PROGRESSING_ACTIVATION_FACTOR = 10;

  private static final int MAX_TIMEOUT_DOUBLINGS = 6;

  /** A dead leader must be replaced well within the clients' timeout of 30 s. */
  private static final int MAX_RESPONSE_TIMEOUT_DOUBLINGS = 3;

  /**
   * Certificates that were issued together expire within this time, and the term then continues.
   */
  private static final Duration INVALID_CERTIFICATE_TIMEOUT = Duration.ofSeconds(6);

  /** After a pause of this process, the first check can precede the responses that have arrived. */
  private static final int MIN_FAILED_HEALTH_CHECKS = 2;

  /** Longer than the next term needs to fail its first read from a paused file server. */
  private static final Duration FORMER_WAIT_EXPIRY = Duration.ofSeconds(10);

  private sealed interface Role {}

  /** Knows the cluster only as far as the last leader has told it. */
  private record Standby(ClusterInfo clusterInfo) implements Role {}

  private record Claiming() implements Role {}

  private record Activating(
      MasterTerm term,
      FileServiceClient fileService,
      long startNanos,
      CompletableFuture<Void> outcome)
      implements Role {}

  private record Active(ActiveMaster master) implements Role {}

  private record Stopped() implements Role {}

  private final ProcessContext context;
  private final EventLoop loop;
  private final MasterRegistry registry;
  private final MetadataFollower follower;
  private final Duration probeInterval;
  private final Duration failureTimeout;
  private Role role = new Standby(ClusterInfo.getDefaultInstance());
  private boolean isHandingOver;
  private boolean isCutOffFromServers;
  private boolean isCutOffFromFileServers;
  private int timeoutDoublings;
  private int failedHealthCheckCount;
  private long lastWatchedNanos;
  private long lastResignationNanos;
  private long lastRegistryReadNanos;
  private long lastValidCertificateNanos;
  private volatile PolicyRefresher policyRefresher = PolicyRefresher.NONE;
  private volatile BooleanSupplier hasValidCertificate = () -> true;
  private Consumer<ActiveMaster> activationListener = _ -> {};

  /** What the last activation waited for at its end. A gap between terms would reset the alert. */
  private Set<String> formerAwaitedNames = Set.of();

  private long lastActivationEndNanos;

  /** When the leader's last response stops showing that it holds its term. */
  private long leaderResponseExpiryNanos;

  MasterElection(ProcessContext context) {
    this.context = context;
    loop = context.environment().getEventLoop();
    registry = new MasterRegistry(context.coordinationStore());
    follower = new MetadataFollower(context);
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    failureTimeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    lastWatchedNanos = loop.getMonotonicNanos() - failureTimeout.toNanos();
    lastValidCertificateNanos = loop.getMonotonicNanos();
    lastResignationNanos = loop.getMonotonicNanos() - RESIGNATION_COOLDOWN.toNanos();
  }

  void start() {
    context.transport().serve(WATCH_MASTER, this::respondToProbe);
    runRound();
  }

  CompletableFuture<Void> stop() {
    ActiveMaster master = findActiveMaster();
    if (master == null || hasElapsed(lastWatchedNanos, failureTimeout)) {
      stopImmediately();
      return Futures.completedVoid();
    }
    isHandingOver = true;
    var stopped = new CompletableFuture<Void>();
    master.term.schedule(SUCCESSOR_TIMEOUT, this::stopImmediately);
    master.term.addCleanup(
        () -> {
          stopImmediately();
          stopped.complete(null);
        });
    return stopped;
  }

  boolean isHandingOver() {
    return isHandingOver;
  }

  boolean hasReplica() {
    return follower.hasReplica();
  }

  /** Returns whether this master is a standby that would have to load the metadata. */
  boolean isCopyingMetadata() {
    return role instanceof Standby && !follower.hasReplica();
  }

  /** Returns whether this master is a standby that could not serve most region servers. */
  boolean isStandbyCutOff() {
    return role instanceof Standby && isCutOffFromServers;
  }

  /** Returns whether this master is a standby that would fail to activate for lack of a log. */
  boolean isStandbyWithoutFileServers() {
    return role instanceof Standby && isCutOffFromFileServers;
  }

  /** Completes at the end of the activation in progress, if any, or after a timeout. */
  CompletableFuture<Void> awaitActivation() {
    return role instanceof Activating activating
        ? activating.outcome().acceptEither(Futures.sleep(loop, ACTIVATION_WAIT), _ -> {})
        : Futures.completedVoid();
  }

  private void stopImmediately() {
    follower.stop();
    Role lastRole = role;
    role = new Stopped();
    switch (lastRole) {
      case Activating activating -> activating.term().end("the process is stopping");
      case Active(var master) -> master.term.end("the process is stopping");
      case Standby _, Claiming _, Stopped _ -> {}
    }
  }

  void setPolicyRefresher(PolicyRefresher policyRefresher) {
    this.policyRefresher = policyRefresher;
  }

  void setCertificateCheck(BooleanSupplier hasValidCertificate) {
    this.hasValidCertificate = hasValidCertificate;
  }

  void addActivationListener(Consumer<ActiveMaster> listener) {
    activationListener = activationListener.andThen(listener);
  }

  @Nullable ActiveMaster findActiveMaster() {
    return role instanceof Active(var master) && master.term.isActive() ? master : null;
  }

  ClusterInfo getClusterInfo() {
    return switch (role) {
      case Active(var master) -> master.getClusterInfo();
      case Standby(var clusterInfo) -> clusterInfo;
      case Claiming _, Activating _, Stopped _ -> ClusterInfo.getDefaultInstance();
    };
  }

  /** Returns whether this master is active, or is a standby to which the active master responds. */
  boolean isActiveMasterKnown() {
    return role instanceof Standby(var clusterInfo)
        ? !clusterInfo.getMasterAddress().isEmpty()
            && loop.getMonotonicNanos() - leaderResponseExpiryNanos < 0
        : findActiveMaster() != null;
  }

  /** Returns the file servers that the activation, or a recovery in the present term, waits for. */
  Set<String> getAwaitedFileServerNames() {
    Set<String> names = getAwaitedNamesOfTerm();
    return names.isEmpty()
            && !isActiveMasterKnown()
            && !hasElapsed(lastActivationEndNanos, FORMER_WAIT_EXPIRY)
        ? formerAwaitedNames
        : names;
  }

  /** Returns the file servers whose replaced or lost disks the present term waits for. */
  Set<String> getAwaitedDiskServerNames() {
    return findFileService().map(FileService::getAwaitedDiskServerNames).orElse(Set.of());
  }

  private Set<String> getAwaitedNamesOfTerm() {
    return findFileService().map(FileService::getAwaitedServerNames).orElse(Set.of());
  }

  private Optional<FileService> findFileService() {
    return switch (role) {
      case Activating activating -> Optional.of(activating.fileService());
      case Active(var master) -> Optional.of(master.fileService);
      case Standby _, Claiming _, Stopped _ -> Optional.empty();
    };
  }

  private CompletableFuture<ClusterInfo> respondToProbe(WatchRequest request) {
    if (role instanceof Standby || role instanceof Stopped) {
      return Futures.fail(ErrorCode.NOT_FOUND, context.name() + " holds no term");
    }
    return completedFuture(createProbeResponse(request));
  }

  private ClusterInfo createProbeResponse(WatchRequest request) {
    lastWatchedNanos = loop.getMonotonicNanos();
    if (hasValidCertificate.getAsBoolean()) {
      lastValidCertificateNanos = lastWatchedNanos;
    }
    ClusterInfo.Builder response = getClusterInfo().toBuilder();
    if (role instanceof Active(var master)) {
      master.health.recordStandbyReport(request);
      response.setIsWaitingForFileServers(master.health.isWaitingForFileServers());
      response.setTimeoutExtensionMillis((int) master.health.getTimeoutExtension().toMillis());
      LeaderConnectivity connectivity = master.monitor.getConnectivity();
      connectivity.findReport().ifPresent(response::setServerConnectivity);
      response.setNeedsSuccessor(
          isHandingOver
              || (connectivity.isCutOff() && !request.getComparesConnectivity())
              || (hasElapsed(lastValidCertificateNanos, INVALID_CERTIFICATE_TIMEOUT)
                  && master.monitor.canServeWithNewConnections()));
    }
    return response.build();
  }

  /** Waits for the newest leader to fail, tries to succeed it, and holds the term until it ends. */
  private void runRound() {
    if (role instanceof Stopped) {
      return;
    }
    CompletableFuture<Void> round = retry(registry::read).thenCompose(this::succeedLeader);
    Futures.logFailure(
        round.whenComplete(
            (_, failure) -> {
              changeRole(new Standby(ClusterInfo.getDefaultInstance()));
              loop.schedule(failure == null ? Duration.ZERO : HANDOVER_DELAY, this::runRound);
            }),
        "the master election");
  }

  /** The term inherits the standby's file service, and so need not discover the file servers. */
  private CompletableFuture<Void> succeedLeader(Optional<MasterRecord> leader) {
    var fileService = new FileServiceClient(context, /* isMetadata= */ true);
    var listener = new WatchListener(leader.map(MasterRecord::getTerm).orElse(0L));
    return awaitFailure(leader, fileService, listener)
        .thenCompose(probes -> claimTerm(listener.getLeaderTerm() + 1, fileService, probes))
        .whenComplete((_, _) -> fileService.close());
  }

  private CompletableFuture<FailoverProbes> awaitFailure(
      Optional<MasterRecord> leader, FileServiceClient fileService, WatchListener listener) {
    if (leader.isPresent() && !leader.get().getAddress().equals(context.address().toString())) {
      follower.follow(leader.get());
      return LeaderWatch.awaitFailure(context, fileService, leader.get(), listener);
    }
    // No term, an earlier term of this process, or one of an earlier process at its address.
    return (timeoutDoublings == 0 ? Futures.completedVoid() : Futures.sleep(loop, HANDOVER_DELAY))
        .thenApply(_ -> new FailoverProbes(context, fileService));
  }

  private CompletableFuture<Void> claimTerm(
      long termNumber, FileServiceClient fileService, FailoverProbes probes) {
    if (!changeRole(new Claiming())) {
      return Futures.completedVoid();
    }
    MasterRecord claim =
        MasterRecord.newBuilder()
            .setTerm(termNumber)
            .setName(context.name())
            .setAddress(context.address().toString())
            .build();
    // A claim whose outcome is unknown is not repeated: the leader may have recovered meanwhile. If
    // it did succeed, the next round finds this process's own address and claims the next term.
    return registry
        .claimTerm(claim)
        .thenCompose(
            isClaimed ->
                isClaimed
                    ? holdTerm(new MasterTerm(context, termNumber), fileService, probes)
                    : Futures.completedVoid());
  }

  /** Completes when {@code term} has ended. */
  private CompletableFuture<Void> holdTerm(
      MasterTerm term, FileServiceClient fileService, FailoverProbes probes) {
    if (role instanceof Stopped) {
      return Futures.completedVoid();
    }
    changeRole(new Activating(term, fileService, term.getNowNanos(), new CompletableFuture<>()));
    LOGGER.info("{} has claimed term {}", context.name(), term.getNumber());
    term.reachFailpoint(Failpoint.MASTER_ELECTED);
    timeoutDoublings = Math.min(timeoutDoublings + 1, MAX_TIMEOUT_DOUBLINGS);
    lastRegistryReadNanos = term.getNowNanos();
    var ended = new CompletableFuture<Void>();
    term.addCleanup(() -> ended.complete(null));
    term.runInBackground(
        term.require(
                Futures.invoke(
                    () ->
                        new Activation(term, fileService, probes, policyRefresher)
                            .run(follower.takeReplica())),
                "the activation")
            .thenAccept(
                master -> {
                  LOGGER.info(
                      "{} is the active master of term {}", context.name(), term.getNumber());

                  activationListener.accept(master);
                  changeRole(new Active(master));
                }),
        "the activation");
    term.repeatTask(
        REGISTRY_POLL_INTERVAL, "reading the master record", () -> endIfSuperseded(term));
    new WatchRelay.Responder(term, this::createProbeResponse).start();
    term.runPeriodically(probeInterval, () -> resignIfUnhealthy(term));
    return ended;
  }

  /**
   * A successor that dies before it fences this term would leave the record naming a dead process.
   */
  private CompletableFuture<Void> endIfSuperseded(MasterTerm term) {
    return registry
        .read()
        .thenAccept(
            leader -> {
              lastRegistryReadNanos = term.getNowNanos();
              term.recordRegistryRead();
              if (leader.isPresent() && leader.get().getTerm() > term.getNumber()) {
                term.end(leader.get().getName() + " has claimed a later term");
              }
            });
  }

  private void resignIfUnhealthy(MasterTerm term) {
    failedHealthCheckCount = findHealthCheckFailure().isPresent() ? failedHealthCheckCount + 1 : 0;
    if (failedHealthCheckCount < MIN_FAILED_HEALTH_CHECKS
        || hasElapsed(lastWatchedNanos, failureTimeout)
        || !hasElapsed(lastResignationNanos, RESIGNATION_COOLDOWN)) {
      return;
    }
    findHealthCheckFailure()
        .ifPresent(
            healthCheckFailure -> {
              lastResignationNanos = term.getNowNanos();
              term.end(healthCheckFailure);
            });
  }

  private Optional<String> findHealthCheckFailure() {
    if (hasElapsed(lastRegistryReadNanos, MAX_COORDINATION_OUTAGE)) {
      return Optional.of("the coordination store is unreachable");
    }
    // A fixed limit would end every term if the metadata takes longer than that to load. A master
    // without file servers loads nothing.
    boolean isLoading =
        role instanceof Activating it && it.fileService().getDirectory().reachesWriteQuorum();
    Duration maxActivationTime =
        MAX_ACTIVATION_TIME.multipliedBy(isLoading ? 1L << Math.max(0, timeoutDoublings - 1) : 1);
    if (role instanceof Activating activating
        && (hasElapsed(activating.term().getLastActivationStepNanos(), maxActivationTime)
            || hasElapsed(
                activating.startNanos(),
                maxActivationTime.multipliedBy(PROGRESSING_ACTIVATION_FACTOR)))) {
      return Optional.of("the activation has not finished");
    }
    return role instanceof Active(var master) ? master.health.findFailure() : Optional.empty();
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return loop.getMonotonicNanos() - startNanos >= duration.toNanos();
  }

  /** Returns false, and changes nothing, once the process is stopping. */
  private boolean changeRole(Role newRole) {
    if (role instanceof Stopped) {
      return false;
    }
    Role oldRole = role;
    if (role instanceof Activating) {
      formerAwaitedNames = newRole instanceof Active ? Set.of() : getAwaitedNamesOfTerm();
      lastActivationEndNanos = loop.getMonotonicNanos();
    }
    role = newRole;
    if (oldRole instanceof Activating activating) {
      activating.outcome().complete(null);
    }
    return true;
  }

  private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retry(
        context.environment(),
        failure -> Futures.isTransient(failure) && !(role instanceof Stopped),
        attempt);
  }

  private final class WatchListener implements LeaderWatch.Listener {
    private final long recordedTerm;

    WatchListener(long recordedTerm) {
      this.recordedTerm = recordedTerm;
    }

    @Override
    public long getLeaderTerm() {
      return Math.max(recordedTerm, follower.getFollowedTerm());
    }

    @Override
    public void handleResponse(ClusterInfo clusterInfo, boolean isStable) {
      changeRole(new Standby(clusterInfo));
      leaderResponseExpiryNanos = loop.getMonotonicNanos() + failureTimeout.toNanos();
      if (isStable) {
        timeoutDoublings = 0;
      }
    }

    @Override
    public void handleRejection() {
      leaderResponseExpiryNanos = loop.getMonotonicNanos();
    }

    @Override
    public void handleConnectivity(boolean isCutOff) {
      isCutOffFromServers = isCutOff;
    }

    @Override
    public void handleFileServerConnectivity(boolean isCutOff) {
      isCutOffFromFileServers = isCutOff;
    }

    @Override
    public void handleSilentServer(Address address) {
      follower
          .findState()
          .ifPresent(state -> EarlyRecovery.prepareFollowers(context.transport(), state, address));
    }

    @Override
    public Duration getResponseTimeout() {
      return failureTimeout.multipliedBy(
          1L << Math.min(timeoutDoublings, MAX_RESPONSE_TIMEOUT_DOUBLINGS));
    }

    @Override
    public boolean hasValidCertificate() {
      return hasValidCertificate.getAsBoolean();
    }

    @Override
    public boolean isStopped() {
      return role instanceof Stopped;
    }
  }
}
