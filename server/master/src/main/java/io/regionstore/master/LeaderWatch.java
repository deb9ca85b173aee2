package io.regionstore.master;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.FailureDetector;
import io.regionstore.master.store.ServerList;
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
import java.util.concurrent.CompletableFuture;

/**
 * A standby's probes of the leader of one term. The leader has failed when it refuses a probe's
 * connection, or the {@link FailureDetector} finds so while the file servers respond: a standby
 * that is itself cut off would depose a healthy leader and then fail to activate. A standby with an
 * invalid certificate cannot open connections, so it counts only a refusal. Any other also succeeds
 * a leader that requests it.
 */
final class LeaderWatch {
  /** A master is busiest just after its activation, and is then most easily taken for dead. */
  private static final Duration STABLE_TERM_DURATION = Duration.ofSeconds(3);

  private static final int RESPONSES_PER_SERVER_LISTING = 10;

  /** A standby that is cut off finds all servers silent, and each costs it a pass over them all. */
  private static final int MAX_SILENT_SERVERS_PER_ROUND = 32;

  /** The standby that watches. */
  interface Listener {
    /** {@code isStable} once the leader has been active for {@link #STABLE_TERM_DURATION}. */
    void handleResponse(ClusterInfo clusterInfo, boolean isStable);

    /** The leader has refused a connection, or holds no term. */
    void handleRejection();

    /** The region server process at {@code address} may have failed with the leader. */
    void handleSilentServer(Address address);

    Duration getResponseTimeout();

    boolean hasValidCertificate();

    boolean isStopped();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final FailoverProbes probes;
  private final FailureDetector detector;
  private final Address leaderAddress;
  private final Listener listener;
  private final Duration probeInterval;
  private final CompletableFuture<FailoverProbes> failed = new CompletableFuture<>();

  private CompletableFuture<?> coordinatorCheck = Futures.completedVoid();
  private long activeResponseCount;
  private int silentServerCount;
  private boolean isLeaderWaitingForFileServers;
  private boolean hasReachedCoordinators;
  private boolean isClusterBusy;
  private boolean hasRejectedProbe;
  private boolean needsSuccessor;

  private LeaderWatch(
      ProcessContext context,
      FileServiceClient fileService,
      MasterRecord leader,
      Listener listener) {
    this.context = context;
    probes = new FailoverProbes(context, fileService);
    leaderAddress = Address.parse(leader.getAddress());
    this.listener = listener;
    loop = context.environment().getEventLoop();
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    detector = probes.getDetector();
    detector.setListener(new DetectorListener());
  }

  /** Completes when {@code leader} has failed, or {@code listener} has stopped. */
  static CompletableFuture<FailoverProbes> awaitFailure(
      ProcessContext context,
      FileServiceClient fileService,
      MasterRecord leader,
      Listener listener) {
    var watch = new LeaderWatch(context, fileService, leader, listener);
    watch.runRound();
    return watch.failed.whenComplete((_, _) -> watch.detector.removePeer(watch.leaderAddress));
  }

  private void runRound() {
    if (listener.isStopped()) {
      failed.complete(probes);
    }
    if (failed.isDone()) {
      return;
    }
    if (detector.isUnusuallyLate(leaderAddress) || needsSuccessor || hasRejectedProbe) {
      probeOtherProcesses();
      reportIfFailed();
    } else if (isLeaderWaitingForFileServers) {
      probes.probeFileServers();
      var _ = readMasterRecord().thenRun(() -> hasReachedCoordinators = true);
    } else {
      probes.forgetFileServerProbes();
    }
    loop.schedule(probeInterval, this::runRound);
    silentServerCount = 0;
    if (isClusterBusy) {
      detector.watchPeer(leaderAddress);
    }
    sendWatchRequest();
  }

  private void sendWatchRequest() {
    detector.expectResponse(leaderAddress);
    WatchRequest request =
        WatchRequest.newBuilder()
            .addAllOperationalFileServerNames(probes.listReachedFileServerNames())
            .setHasReachedCoordinators(hasReachedCoordinators)
            .build();
    hasReachedCoordinators = false;
    Futures.handleOutcome(
        callLeader(MasterElection.WATCH_MASTER, request),
        this::processResponse,
        this::processFailure);
  }

  private void probeOtherProcesses() {
    probes.probeRegionServers();
    probes.probeFileServers();
  }

  private void processResponse(ClusterInfo clusterInfo) {
    if (failed.isDone()) {
      return;
    }
    boolean isActive = !clusterInfo.getMasterAddress().isEmpty();
    if (isActive && activeResponseCount++ % RESPONSES_PER_SERVER_LISTING == 0) {
      var _ =
          callLeader(MasterElection.LIST_SERVERS, Empty.getDefaultInstance())
              .thenAccept(this::processServerList);
    }

    listener.handleResponse(
        clusterInfo.toBuilder()
            .clearIsWaitingForFileServers()
            .clearTimeoutExtensionMillis()
            .clearNeedsSuccessor()
            .build(),
        isActive && activeResponseCount >= STABLE_TERM_DURATION.dividedBy(probeInterval));
    detector.recordResponse(
        leaderAddress, Duration.ofMillis(clusterInfo.getTimeoutExtensionMillis()));
    isLeaderWaitingForFileServers = clusterInfo.getIsWaitingForFileServers();
    needsSuccessor = clusterInfo.getNeedsSuccessor() && listener.hasValidCertificate();
    if (needsSuccessor) {
      probeOtherProcesses();
    }
  }

  private void processServerList(ServerList list) {
    probes.setRegionServers(list.getServersList());
    isClusterBusy = list.getHasBusyProcess();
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
          readMasterRecord()
              .thenRun(
                  () -> {
                    if (hasLeaderFailed()) {
                      failed.complete(probes);
                    }
                  });
    }
  }

  private CompletableFuture<?> readMasterRecord() {
    return new MasterRegistry(context.coordinationStore()).read();
  }

  private boolean hasLeaderFailed() {
    long timeoutFactor =
        listener
            .getResponseTimeout()
            .dividedBy(context.settings().get(MasterSettings.FAILURE_TIMEOUT));
    return hasRejectedProbe
        || ((detector.findFailure(leaderAddress, (double) timeoutFactor).isPresent()
                || needsSuccessor)
            && listener.hasValidCertificate()
            && probes.canReachFileServers());
  }

  private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
    Duration timeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    return context.transport().call(leaderAddress, method, request, timeout);
  }

  private final class DetectorListener implements FailureDetector.Listener {
    @Override
    public void handleSilence(Address address) {
      if (!address.equals(leaderAddress)) {
        if (silentServerCount++ < MAX_SILENT_SERVERS_PER_ROUND) {
          listener.handleSilentServer(address);
        }
      } else if (!failed.isDone()) {
        probeOtherProcesses();
      }
    }

    @Override
    public void handleDisconnection(Address address) {
      if (address.equals(leaderAddress) && !failed.isDone()) {
        sendWatchRequest();
      }
    }

    @Override
    public void checkFailures() {
      reportIfFailed();
    }
  }
}
