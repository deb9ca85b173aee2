package io.regionstore.master;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.membership.ConnectivitySurvey;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.FailureDetector;
import io.regionstore.master.store.ServerList;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.protocol.ServerConnectivity;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A standby's probes of the leader of one term. A standby's own failed calls never end a term,
 * because the fault may be its own. It succeeds a leader that
 *
 * <ul>
 *   <li>holds no term, or requests a successor,
 *   <li>has just stopped responding, to this standby and to a region server,
 *   <li>responds neither directly nor through the {@link WatchRelay}, or
 *   <li>is connected with under half as many region servers as this standby is.
 * </ul>
 *
 * <p>The second case is only a shortcut for the third. It needs an earlier direct response, so it
 * cannot recur while a partition lasts. Unless the leader has exited or resigned, the standby must
 * also reach the file servers and have a valid certificate, or else it would fail to activate.
 */
final class LeaderWatch {
  /** A master is busiest just after its activation, and is then most easily taken for dead. */
  private static final Duration STABLE_TERM_DURATION = Duration.ofSeconds(3);

  private static final int RESPONSES_PER_SERVER_LISTING = 10;

  /** A standby that is cut off finds all servers silent, and each costs it a pass over them all. */
  private static final int MAX_SILENT_SERVERS_PER_ROUND = 32;

  /** A leader that has answered a relayed probe gets as long as a blocked event loop does. */
  private static final int RELAYED_TIMEOUT_FACTOR = 3;

  /** The region servers that a standby surveys while the leader is well connected. */
  private static final int SAMPLE_SIZE = 9;

  /** The standby that watches. */
  interface Listener {
    /** {@code isStable} once the leader has been active for {@link #STABLE_TERM_DURATION}. */
    void handleResponse(ClusterInfo clusterInfo, boolean isStable);

    /** The leader has refused a connection, or holds no term. */
    void handleRejection();

    /** {@code isCutOff} while the leader is connected with most region servers, and this is not. */
    void handleConnectivity(boolean isCutOff);

    /** {@code isCutOff} while this standby reaches too few file servers for an activation. */
    void handleFileServerConnectivity(boolean isCutOff);

    /** The region server process at {@code address} may have failed with the leader. */
    void handleSilentServer(Address address);

    Duration getResponseTimeout();

    /** Returns the last term that the leader's process is known to have claimed. */
    long getLeaderTerm();

    boolean hasValidCertificate();

    boolean isStopped();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final FileServiceClient fileService;
  private final FailoverProbes probes;
  private final FailureDetector detector;
  private final Address leaderAddress;
  private final Listener listener;
  private final Duration probeInterval;
  private final CompletableFuture<FailoverProbes> failed = new CompletableFuture<>();

  private final ConnectivitySurvey survey;

  private WatchRelay.Caller relay;

  /** The last response, direct or relayed. */
  private ClusterInfo leaderInfo = ClusterInfo.getDefaultInstance();

  private CompletableFuture<?> coordinatorCheck = Futures.completedVoid();
  private long activeResponseCount;
  private int silentServerCount;
  private List<Address> sampledAddresses = List.of();
  private int betterConnectedRoundCount;
  private int worseConnectedRoundCount;
  private boolean hasReachedCoordinators;
  private boolean reachesMostServers;
  private boolean isClusterBusy;
  private boolean hasDirectResponse;
  private boolean holdsNoTerm;
  private boolean isRefusing;
  private boolean isRefusalConfirmed;

  private LeaderWatch(
      ProcessContext context,
      FileServiceClient fileService,
      MasterRecord leader,
      Listener listener) {
    this.context = context;
    this.fileService = fileService;
    probes = new FailoverProbes(context, fileService);
    leaderAddress = Address.parse(leader.getAddress());
    this.listener = listener;
    loop = context.environment().getEventLoop();
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    survey = new ConnectivitySurvey(context);
    relay = new WatchRelay.Caller(context.coordinationStore());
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
    if (isRefusing || detector.isSuspect(leaderAddress)) {
      relay.pollResponse(createRequest());
      relay.findLastResponse().ifPresent(response -> leaderInfo = response);
    }
    compareConnectivity();
    listener.handleFileServerConnectivity(!fileService.getDirectory().reachesWriteQuorum());
    if (detector.isUnusuallyLate(leaderAddress) || isSuccessorDue() || holdsNoTerm || isRefusing) {
      probeOtherProcesses();
      reportIfFailed();
    } else if (leaderInfo.getIsWaitingForFileServers()) {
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

  /** With a factor of two, a term cannot pass back and forth between similar masters. */
  private void compareConnectivity() {
    boolean isLeaderInDoubt = leaderInfo.hasServerConnectivity();
    ServerConnectivity connectivity = leaderInfo.getServerConnectivity();
    List<Address> addresses =
        isLeaderInDoubt
            ? connectivity.getAddressesList().stream().map(Address::parse).toList()
            : sampledAddresses;
    survey.surveyServers(addresses);
    long connectedCount = addresses.stream().filter(survey::isConnected).count();
    boolean isBetter = isLeaderInDoubt && connectedCount > 2L * connectivity.getConnectedCount();
    boolean isWorse = !isLeaderInDoubt && 2 * connectedCount < addresses.size();
    reachesMostServers = 2 * connectedCount > addresses.size();
    betterConnectedRoundCount = isBetter ? betterConnectedRoundCount + 1 : 0;
    worseConnectedRoundCount = isWorse ? worseConnectedRoundCount + 1 : 0;
    listener.handleConnectivity(
        probeInterval.multipliedBy(worseConnectedRoundCount).compareTo(ConnectivitySurvey.WINDOW)
            > 0);
  }

  private boolean isSuccessorDue() {
    Duration minLead = ConnectivitySurvey.WINDOW.plusMillis(leaderInfo.getTimeoutExtensionMillis());
    return listener.hasValidCertificate()
        && (leaderInfo.getNeedsSuccessor()
            || probeInterval.multipliedBy(betterConnectedRoundCount).compareTo(minLead) > 0);
  }

  private WatchRequest createRequest() {
    return WatchRequest.newBuilder()
        .addAllOperationalFileServerNames(probes.listReachedFileServerNames())
        .setHasReachedCoordinators(hasReachedCoordinators)
        .setComparesConnectivity(true)
        .setReachesRegionServers(
            reachesMostServers
                && listener.hasValidCertificate()
                && fileService.getDirectory().reachesWriteQuorum())
        .build();
  }

  private void sendWatchRequest() {
    detector.expectResponse(leaderAddress);
    WatchRequest request = createRequest();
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
            .clearServerConnectivity()
            .build(),
        isActive && activeResponseCount >= STABLE_TERM_DURATION.dividedBy(probeInterval));
    detector.recordResponse(
        leaderAddress, Duration.ofMillis(clusterInfo.getTimeoutExtensionMillis()));
    leaderInfo = clusterInfo;
    hasDirectResponse = true;
    isRefusing = false;
    relay = new WatchRelay.Caller(context.coordinationStore());
    if (isSuccessorDue()) {
      probeOtherProcesses();
    }
  }

  private void processServerList(ServerList list) {
    probes.setRegionServers(list.getServersList());
    // Neighbouring addresses tend to share a rack, so the sample has equal distances.
    List<String> addresses =
        list.getServersList().stream().map(ServerRecord::getAddress).distinct().sorted().toList();
    int sampleSize = Math.min(SAMPLE_SIZE, addresses.size());
    sampledAddresses =
        IntStream.range(0, sampleSize)
            .mapToObj(index -> addresses.get((2 * index + 1) * addresses.size() / (2 * sampleSize)))
            .map(Address::parse)
            .toList();
    isClusterBusy = list.getHasBusyProcess();
  }

  private void processFailure(Throwable failure) {
    ErrorCode code = StoreException.getCode(failure);
    if (code == ErrorCode.NOT_FOUND) {
      holdsNoTerm = true;
      listener.handleRejection();
      reportIfFailed();
    } else if (code == ErrorCode.CONNECTION_REFUSED && !failed.isDone()) {
      isRefusing = true;
      listener.handleRejection();
      if (acceptsWitnesses()) {
        Futures.logFailure(
            detector.confirmRefusal(leaderAddress).thenAccept(this::processConfirmation),
            "confirming the refusal of " + leaderAddress);
      }
    }
  }

  private void processConfirmation(boolean isConfirmed) {
    isRefusalConfirmed |= isConfirmed;
    reportIfFailed();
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
    if (holdsNoTerm
        || relay.hasTermEnded(listener.getLeaderTerm())
        || (isRefusing && (isRefusalConfirmed || isRelayUnanswered()))) {
      return true;
    }
    long timeoutFactor = listener.getResponseTimeout().dividedBy(getFailureTimeout());
    boolean isSilent =
        detector.findFailure(leaderAddress, (double) timeoutFactor).isPresent()
            && (isRelayUnanswered()
                || (acceptsWitnesses() && detector.isSilenceConfirmed(leaderAddress)));
    return (isSilent || isSuccessorDue())
        && listener.hasValidCertificate()
        && probes.canReachFileServers();
  }

  /** A relayed response shows that the leader has outlived its link to this standby. */
  private boolean acceptsWitnesses() {
    return hasDirectResponse && relay.findLastResponse().isEmpty();
  }

  private boolean isRelayUnanswered() {
    Duration timeout =
        relay.findLastResponse().isPresent()
            ? getFailureTimeout()
                .multipliedBy(RELAYED_TIMEOUT_FACTOR)
                .plusMillis(leaderInfo.getTimeoutExtensionMillis())
            : getFailureTimeout().plus(WatchRelay.POLL_INTERVAL);
    return probeInterval
            .multipliedBy(relay.getUnansweredPollCount())
            .compareTo(Collections.max(List.of(timeout, listener.getResponseTimeout())))
        >= 0;
  }

  private Duration getFailureTimeout() {
    return context.settings().get(MasterSettings.FAILURE_TIMEOUT);
  }

  private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
    return context.transport().call(leaderAddress, method, request, getFailureTimeout());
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
