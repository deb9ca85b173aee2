package io.regionstore.master;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A standby's probes of the leader of one term. The leader has failed when it refuses a probe's
 * connection, or is unresponsive while the file servers respond.
 */
final class LeaderWatch {
  /** A master is busiest just after its activation, and is then most easily taken for dead. */
  private static final Duration STABLE_TERM_DURATION = Duration.ofSeconds(3);

  /** The file servers that a master needs to write its log. */
  private static final int MIN_FILE_SERVER_COUNT = 2;

  /** The standby that watches. */
  interface Listener {
    /** {@code isStable} once the leader has been active for {@link #STABLE_TERM_DURATION}. */
    void handleResponse(ClusterInfo clusterInfo, boolean isStable);

    Duration getResponseTimeout();

    boolean isStopped();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final MasterRecord leader;
  private final Listener listener;
  private final Duration probeInterval;
  private final Duration probeTimeout;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private FailureDetector detector;
  private long activeResponseCount;
  private boolean isUnresponsive;

  /** Exists only while the leader is suspect, so that its view of the file servers is fresh. */
  private @Nullable FileServiceClient fileService;

  private LeaderWatch(ProcessContext context, MasterRecord leader, Listener listener) {
    this.context = context;
    this.leader = leader;
    this.listener = listener;
    loop = context.environment().getEventLoop();
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    probeTimeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    detector = createDetector();
  }

  /** Completes when {@code leader} has failed, or {@code listener} has stopped. */
  static CompletableFuture<Void> awaitFailure(
      ProcessContext context, MasterRecord leader, Listener listener) {
    var watch = new LeaderWatch(context, leader, listener);
    watch.sendProbe();
    return watch.failed;
  }

  private void sendProbe() {
    isUnresponsive |= !detector.detectFailures(loop.getMonotonicNanos()).isEmpty();
    if (listener.isStopped() || (isUnresponsive && canReachFileServers())) {
      failed.complete(null);
    }
    if (failed.isDone()) {
      closeFileService();
      return;
    }
    if (fileService == null && !detector.isHealthy(leader.getTerm())) {
      fileService = new FileServiceClient(context);
    }
    loop.schedule(probeInterval, this::sendProbe);
    context
        .transport()
        .call(
            Address.parse(leader.getAddress()),
            MasterElection.WATCH_MASTER,
            Empty.getDefaultInstance(),
            probeTimeout)
        .thenAccept(this::processResponse)
        .exceptionally(
            failure -> {
              ErrorCode code = StoreException.getCode(failure);
              if (code == ErrorCode.CONNECTION_REFUSED || code == ErrorCode.NOT_FOUND) {
                failed.complete(null);
              }
              return null;
            });
  }

  private void processResponse(ClusterInfo clusterInfo) {
    if (!failed.isDone()) {
      listener.handleResponse(
          clusterInfo,
          !clusterInfo.getMasterAddress().isEmpty()
              && ++activeResponseCount >= STABLE_TERM_DURATION.dividedBy(probeInterval));
      detector = createDetector();
      isUnresponsive = false;
      closeFileService();
    }
  }

  /**
   * A standby that is itself partitioned would depose a healthy leader and then fail to activate.
   */
  private boolean canReachFileServers() {
    return fileService != null && fileService.getLiveFileServerCount() >= MIN_FILE_SERVER_COUNT;
  }

  private void closeFileService() {
    if (fileService != null) {
      fileService.close();
      fileService = null;
    }
  }

  private FailureDetector createDetector() {
    var newDetector =
        new FailureDetector(probeInterval, listener.getResponseTimeout(), loop.getMonotonicNanos());
    newDetector.addPeer(leader.getTerm(), leader.getAddress(), /* isJoined= */ true);
    return newDetector;
  }
}
