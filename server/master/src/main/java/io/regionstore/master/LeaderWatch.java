package io.regionstore.master;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.FailoverProbes.LeaderReport;
import io.regionstore.master.membership.FailureDetector;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A standby's probes of the leader of one term. The leader has failed when it refuses a probe's
 * connection, or is unresponsive while the file servers respond: a standby that is itself cut off
 * would depose a healthy leader and then fail to activate. A standby with an invalid certificate
 * cannot open connections, so it counts only a refusal. Any other also succeeds a leader that
 * requests it.
 */
final class LeaderWatch {
  /** A master is busiest just after its activation, and is then most easily taken for dead. */
  private static final Duration STABLE_TERM_DURATION = Duration.ofSeconds(3);

  private static final int RESPONSES_PER_SERVER_LISTING = 10;

  /** The standby that watches. */
  interface Listener {
    /** {@code isStable} once the leader has been active for {@link #STABLE_TERM_DURATION}. */
    void handleResponse(ClusterInfo clusterInfo, boolean isStable);

    /** The leader has refused a connection, or holds no term. */
    void handleRejection();

    Duration getResponseTimeout();

    boolean hasValidCertificate();

    boolean isStopped();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final FileServiceClient fileService;
  private final MasterRecord leader;
  private final Listener listener;
  private final Duration probeInterval;
  private final CompletableFuture<FailoverProbes> failed = new CompletableFuture<>();
  private FailureDetector detector;
  private List<ServerRecord> servers = List.of();
  private LeaderReport leaderReport = LeaderReport.EMPTY;
  private CompletableFuture<?> coordinatorCheck = Futures.completedVoid();
  private long activeResponseCount;
  private boolean isResponseDue;
  private boolean isUnresponsive;
  private boolean hasRejectedProbe;
  private boolean needsSuccessor;

  /** Exists while the leader is suspect: from its first missed probe until its next response. */
  private @Nullable FailoverProbes failoverProbes;

  private LeaderWatch(
      ProcessContext context,
      FileServiceClient fileService,
      MasterRecord leader,
      Listener listener) {
    this.context = context;
    this.fileService = fileService;
    this.leader = leader;
    this.listener = listener;
    loop = context.environment().getEventLoop();
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    detector = createDetector();
  }

  /**
   * Completes when {@code leader} has failed, or {@code listener} has stopped. The caller must stop
   * the resulting probes.
   */
  static CompletableFuture<FailoverProbes> awaitFailure(
      ProcessContext context,
      FileServiceClient fileService,
      MasterRecord leader,
      Listener listener) {
    var watch = new LeaderWatch(context, fileService, leader, listener);
    watch.runRound();
    return watch.failed;
  }

  private void runRound() {
    if (listener.isStopped()) {
      failed.complete(startFailoverProbes());
    }
    if (failed.isDone()) {
      return;
    }
    isUnresponsive |= !detector.detectFailures(loop.getMonotonicNanos()).isEmpty();
    if (isResponseDue || needsSuccessor) {
      startFailoverProbes().probeFileServers();
      reportIfFailed();
    }
    isResponseDue = true;
    loop.schedule(probeInterval, this::runRound);
    WatchRequest request =
        WatchRequest.newBuilder()
            .setReportsFileServers(true)
            .addAllOperationalFileServerNames(
                fileService.getDirectory().getServers().stream()
                    .filter(RemoteServer::isOperational)
                    .map(RemoteServer::getName)
                    .toList())
            .build();
    Futures.handleOutcome(
        callLeader(MasterElection.WATCH_MASTER, request),
        this::processResponse,
        this::processFailure);
  }

  private void processResponse(ClusterInfo clusterInfo) {
    if (failed.isDone()) {
      return;
    }
    boolean isActive = !clusterInfo.getMasterAddress().isEmpty();
    if (isActive && activeResponseCount++ % RESPONSES_PER_SERVER_LISTING == 0) {
      var _ =
          callLeader(MasterElection.LIST_SERVERS, Empty.getDefaultInstance())
              .thenAccept(list -> servers = list.getServersList());
    }
    leaderReport =
        new LeaderReport(
            clusterInfo.getUnresponsiveMillisByServerIdMap(), loop.getMonotonicNanos());
    listener.handleResponse(
        clusterInfo.toBuilder()
            .clearUnresponsiveMillisByServerId()
            .clearTimeoutExtensionMillis()
            .clearNeedsSuccessor()
            .build(),
        isActive && activeResponseCount >= STABLE_TERM_DURATION.dividedBy(probeInterval));
    if (isUnresponsive || !detector.getTimeout().equals(listener.getResponseTimeout())) {
      detector = createDetector();
    }
    detector.recordResponse(leader.getTerm(), /* logStall= */ Duration.ZERO);
    if (clusterInfo.getTimeoutExtensionMillis() > 0) {
      detector.extendTimeout(
          leader.getTerm(), Duration.ofMillis(clusterInfo.getTimeoutExtensionMillis()));
    }
    isResponseDue = false;
    isUnresponsive = false;
    needsSuccessor = clusterInfo.getNeedsSuccessor() && listener.hasValidCertificate();
    if (failoverProbes != null && !needsSuccessor) {
      failoverProbes.stop();
      failoverProbes = null;
    }
  }

  private void processFailure(Throwable failure) {
    ErrorCode code = StoreException.getCode(failure);
    if (code == ErrorCode.CONNECTION_REFUSED || code == ErrorCode.NOT_FOUND) {
      hasRejectedProbe = true;
      listener.handleRejection();
      reportIfFailed();
    }
  }

  /**
   * First waits for a read from the coordinators. A claim that is sent while they elect a leader
   * has an unknown outcome, after which the whole watch would start again.
   */
  private void reportIfFailed() {
    if (hasLeaderFailed() && coordinatorCheck.isDone() && !failed.isDone()) {
      coordinatorCheck =
          new MasterRegistry(context.coordinationStore())
              .read()
              .thenRun(
                  () -> {
                    if (hasLeaderFailed()) {
                      failed.complete(startFailoverProbes());
                    }
                  });
    }
  }

  private boolean hasLeaderFailed() {
    return hasRejectedProbe
        || ((isUnresponsive || needsSuccessor)
            && listener.hasValidCertificate()
            && failoverProbes != null
            && failoverProbes.canReachFileServers());
  }

  /** Returns the running probes, if there are any. */
  private FailoverProbes startFailoverProbes() {
    if (failoverProbes == null) {
      failoverProbes = new FailoverProbes(context, fileService, servers, leaderReport);
    }
    return failoverProbes;
  }

  private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
    Duration timeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    return context.transport().call(Address.parse(leader.getAddress()), method, request, timeout);
  }

  private FailureDetector createDetector() {
    var newDetector =
        new FailureDetector(probeInterval, listener.getResponseTimeout(), loop.getMonotonicNanos());
    newDetector.addPeer(leader.getTerm(), leader.getAddress(), /* isJoined= */ true);
    return newDetector;
  }
}
