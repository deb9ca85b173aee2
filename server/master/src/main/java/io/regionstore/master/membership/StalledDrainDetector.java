package io.regionstore.master.membership;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.log.LogService;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fences a partitioned server whose drain makes no progress. A region cannot move while its owner
 * fails to replay it, or reaches no target. A server that still serves regions is fenced only if
 * this master and every target reach the replicas of its log, and no target misses a file server
 * that it reaches. An incomplete fence, a failed replay or a failed read would stop those regions.
 */
public final class StalledDrainDetector {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Allows for attempts on three unreachable targets. A pause of this process adds one poll. */
  private static final int MAX_STALLED_POLL_COUNT = 10;

  private record Progress(int regionCount, int stalledPollCount) {}

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final FileServiceClient fileService;
  private final LogService logService;

  /** An entry outlasts an interruption of the drain, so that a flapping partition adds up. */
  private final Map<Long, Progress> progressByServerId = new HashMap<>();

  public StalledDrainDetector(
      MasterTerm term,
      MetadataState state,
      ServerMonitor monitor,
      FileServiceClient fileService,
      LogService logService) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
    this.fileService = fileService;
    this.logService = logService;
  }

  public void start() {
    term.repeatTask(POLL_INTERVAL, "checking the progress of drains", this::pollDrains);
  }

  private CompletableFuture<Void> pollDrains() {
    progressByServerId
        .entrySet()
        .removeIf(it -> state.getOwnedRegions(it.getKey()).size() < it.getValue().regionCount());
    return Futures.awaitAll(
        monitor.listPartitionedServersToDrain().stream().map(this::pollDrain).toList());
  }

  private CompletableFuture<Void> pollDrain(ServerSession server) {
    int regionCount = state.getOwnedRegions(server.getId()).size();
    if (regionCount == 0) {
      return Futures.completedVoid();
    }
    Progress progress =
        progressByServerId.merge(
            server.getId(),
            new Progress(regionCount, /* stalledPollCount= */ 0),
            (previous, _) -> new Progress(regionCount, previous.stalledPollCount() + 1));
    if (progress.stalledPollCount() < MAX_STALLED_POLL_COUNT) {
      return Futures.completedVoid();
    }
    progressByServerId.remove(server.getId());
    return term.bind(isFenceSafe(server))
        .thenAccept(
            isSafe -> {
              if (isSafe && monitor.listPartitionedServersToDrain().contains(server)) {
                monitor.fenceSlowServer(
                    server, "it reaches too few file servers, and its regions do not move");
              }
            });
  }

  private CompletableFuture<Boolean> isFenceSafe(ServerSession server) {
    if (state.getOwnedRegions(server.getId()).stream().noneMatch(monitor::isServed)) {
      return CompletableFuture.completedFuture(true);
    }
    List<ServerSession> targets =
        monitor.listAssignableServers().stream()
            .filter(target -> !target.address.equals(server.address))
            .toList();
    if (targets.isEmpty() || !targets.stream().allMatch(it -> reachesFileServersOf(it, server))) {
      return CompletableFuture.completedFuture(false);
    }
    return logService
        .listSegmentIds()
        .thenApply(segmentIdsByLogId -> segmentIdsByLogId.getOrDefault(server.getId(), List.of()))
        .thenCompose(fileService.getCatalog()::readFiles)
        // A segment without a record has been truncated since the listing.
        .thenApply(
            files ->
                files.stream().flatMap(Optional::stream).allMatch(it -> canRecover(it, targets)));
  }

  /** Returns false if the report of {@code target} does not account for every file server. */
  private boolean reachesFileServersOf(ServerSession target, ServerSession source) {
    int reportedCount =
        target.operationalFileServers.getLastCount() + target.unreachableFileServerNames.size();
    return reportedCount
            >= FileServerPartitionDetector.listKnownFileServers(fileService.getDirectory()).size()
        && source.unreachableFileServerNames.containsAll(target.unreachableFileServerNames);
  }

  private boolean canRecover(FileRecord segment, List<ServerSession> targets) {
    long replicaCount =
        fileService.getDirectory().getServers(segment).stream()
            .filter(RemoteServer::isOperational)
            .map(RemoteServer::getName)
            .filter(
                name ->
                    targets.stream().noneMatch(it -> it.unreachableFileServerNames.contains(name)))
            .count();
    return replicaCount >= (segment.hasSealedLength() ? 1 : FileRecords.WRITE_QUORUM);
  }
}
