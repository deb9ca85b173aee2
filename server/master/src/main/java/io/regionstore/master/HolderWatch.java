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
 * A standby's probes of the holder of one term. The holder has failed when it refuses a probe, or
 * is silent while the file servers answer.
 */
final class HolderWatch {
  /** A master is busiest just after its activation, and is then most easily taken for dead. */
  private static final Duration STABLE_TERM_DURATION = Duration.ofSeconds(3);

  /** The file servers that a master needs to write its log. */
  private static final int MIN_FILE_SERVER_COUNT = 2;

  /** The standby that watches. */
  interface Listener {
    /** {@code isStable} once the holder has been active for {@link #STABLE_TERM_DURATION}. */
    void handleAnswer(ClusterInfo clusterInfo, boolean isStable);

    Duration getSilenceTimeout();

    boolean isStopped();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final MasterRecord holder;
  private final Listener listener;
  private final Duration probeInterval;
  private final Duration probeTimeout;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private FailureDetector detector;
  private long activeAnswerCount;
  private boolean isSilent;

  /** Exists only while the holder is suspect, so that its view of the file servers is fresh. */
  private @Nullable FileServiceClient fileService;

  private HolderWatch(ProcessContext context, MasterRecord holder, Listener listener) {
    this.context = context;
    this.holder = holder;
    this.listener = listener;
    loop = context.environment().getEventLoop();
    probeInterval = context.settings().get(MasterSettings.HEARTBEAT_INTERVAL);
    probeTimeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    detector = createDetector();
  }

  /** Completes when {@code holder} has failed, or {@code listener} has stopped. */
  static CompletableFuture<Void> awaitFailure(
      ProcessContext context, MasterRecord holder, Listener listener) {
    var watch = new HolderWatch(context, holder, listener);
    watch.sendProbe();
    return watch.failed;
  }

  private void sendProbe() {
    isSilent |= !detector.detectFailures(loop.getMonotonicNanos()).isEmpty();
    if (listener.isStopped() || (isSilent && canReachFileServers())) {
      failed.complete(null);
    }
    if (failed.isDone()) {
      closeFileService();
      return;
    }
    if (fileService == null && !detector.isHealthy(holder.getTerm())) {
      fileService = new FileServiceClient(context);
    }
    loop.schedule(probeInterval, this::sendProbe);
    context
        .transport()
        .call(
            Address.parse(holder.getAddress()),
            MasterElection.WATCH_MASTER,
            Empty.getDefaultInstance(),
            probeTimeout)
        .thenAccept(this::processAnswer)
        .exceptionally(
            failure -> {
              ErrorCode code = StoreException.getCode(failure);
              if (code == ErrorCode.CONNECTION_REFUSED || code == ErrorCode.NOT_FOUND) {
                failed.complete(null);
              }
              return null;
            });
  }

  private void processAnswer(ClusterInfo clusterInfo) {
    if (!failed.isDone()) {
      listener.handleAnswer(
          clusterInfo,
          !clusterInfo.getMasterAddress().isEmpty()
              && ++activeAnswerCount >= STABLE_TERM_DURATION.dividedBy(probeInterval));
      detector = createDetector();
      isSilent = false;
      closeFileService();
    }
  }

  /** A standby that is itself cut off would depose a healthy holder and then fail to activate. */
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
        new FailureDetector(probeInterval, listener.getSilenceTimeout(), loop.getMonotonicNanos());
    newDetector.addPeer(holder.getTerm(), holder.getAddress(), /* isJoined= */ true);
    return newDetector;
  }
}
