package io.regionstore.master.membership;

import com.google.protobuf.Empty;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What a standby finds out from the moment at which the leader is suspect. The leader's machine may
 * have taken region servers, a file server and a coordinator with it, and their timeouts must run
 * during the leader's, not after it.
 */
public final class FailoverProbes {
  /** The file servers that a master needs to write its log. */
  private static final int MIN_FILE_SERVER_COUNT = 2;

  /** The time for which the leader had found servers unresponsive, as of its last response. */
  public record LeaderReport(Map<Long, Long> unresponsiveMillisByServerId, long receiveNanos) {
    public static final LeaderReport EMPTY = new LeaderReport(Map.of(), 0);
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final FileServiceClient fileService;
  private final LeaderReport leaderReport;
  private final List<ServerRecord> servers;
  private final Set<Long> unresponsiveServerIds = new HashSet<>();
  private final Set<RemoteServer> probedFileServers = new HashSet<>();

  /** When half of the region servers had responded, which shows that this process is connected. */
  private OptionalLong connectedSinceNanos = OptionalLong.empty();

  private boolean isStopped;

  /** Calls each of {@code servers} until it responds, or until {@link #stop}. */
  public FailoverProbes(
      ProcessContext context,
      FileServiceClient fileService,
      List<ServerRecord> servers,
      LeaderReport leaderReport) {
    this.context = context;
    this.fileService = fileService;
    this.leaderReport = leaderReport;
    loop = context.environment().getEventLoop();
    this.servers = servers;
    servers.forEach(server -> unresponsiveServerIds.add(server.getServerId()));
    servers.forEach(this::probeRegionServer);
  }

  public void stop() {
    isStopped = true;
  }

  /** Refreshes the list of file servers, which also replaces a session on a dead coordinator. */
  public void probeFileServers() {
    var _ = fileService.discoverFileServers();
    for (RemoteServer server : fileService.getDirectory().getServers()) {
      var _ = server.probeStatus().thenRun(() -> probedFileServers.add(server));
    }
  }

  /** Returns the servers of the only unresponsive process, once its failure timeout has passed. */
  public List<Long> listFailedServerIds() {
    Duration timeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    List<ServerRecord> unresponsive =
        servers.stream().filter(it -> unresponsiveServerIds.contains(it.getServerId())).toList();
    return unresponsive.stream().map(ServerRecord::getAddress).distinct().count() > 1
        ? List.of()
        : unresponsive.stream()
            .map(ServerRecord::getServerId)
            .filter(id -> getUnresponsiveDuration(id).compareTo(timeout) > 0)
            .toList();
  }

  FileServiceClient getFileService() {
    return fileService;
  }

  public boolean canReachFileServers() {
    return probedFileServers.stream().filter(RemoteServer::isResponsive).count()
        >= MIN_FILE_SERVER_COUNT;
  }

  /**
   * Returns how long {@code serverId} has been unresponsive while half of the servers were not. The
   * time that the leader had counted is included, unless a failure timeout lies between the two
   * observations.
   */
  Duration getUnresponsiveDuration(long serverId) {
    if (connectedSinceNanos.isEmpty() || !unresponsiveServerIds.contains(serverId)) {
      return Duration.ZERO;
    }
    long startNanos = connectedSinceNanos.getAsLong();
    Duration duration = Duration.ofNanos(loop.getMonotonicNanos() - startNanos);
    Duration maxReportAge = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    return startNanos - leaderReport.receiveNanos() < maxReportAge.toNanos()
        ? duration.plusMillis(
            leaderReport.unresponsiveMillisByServerId().getOrDefault(serverId, 0L))
        : duration;
  }

  private void probeRegionServer(ServerRecord server) {
    Address address = ServerSession.parseAddress(server);
    Duration timeout = context.settings().get(MasterSettings.FAILURE_TIMEOUT);
    CompletableFuture<?> probe =
        Futures.retry(
            context.environment(),
            failure ->
                !isStopped && StoreException.getCode(failure) != ErrorCode.CONNECTION_REFUSED,
            () ->
                context
                    .transport()
                    .call(
                        address,
                        WallClockService.READ_WALL_CLOCK,
                        Empty.getDefaultInstance(),
                        timeout));
    // A refused connection is a response too. The first heartbeat finds that server dead.
    var _ = Futures.awaitEnd(probe).thenRun(() -> recordResponse(server.getServerId()));
  }

  private void recordResponse(long serverId) {
    unresponsiveServerIds.remove(serverId);
    if (connectedSinceNanos.isEmpty() && 2 * unresponsiveServerIds.size() <= servers.size()) {
      connectedSinceNanos = OptionalLong.of(loop.getMonotonicNanos());
    }
  }
}
