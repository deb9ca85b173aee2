package io.regionstore.master.recovery;

import static java.util.Objects.requireNonNull;

import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.repair.FileHolders;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.log.LogService;
import io.regionstore.master.membership.FileReachability;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.ReassignRegionRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Revises a takeover whose new owner reaches no copy of a log segment. That owner commits the
 * change itself, because only it knows that it has not served the region meanwhile. A fence would
 * add its own log, on the wrong side of the partition, to those that the region needs.
 */
public final class BlockedReplayReassigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockedReplayReassigner.class);

  /** Outlasts the 5 s in which a process probes each unresponsive file server again. */
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_REGIONS_PER_ROUND = 1024;

  /** Each new owner reads the whole log. */
  private static final int MAX_TARGET_COUNT = 4;

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final FileServiceClient fileService;
  private final LogService logService;

  /** The regions of the last round. Only a region of two consecutive rounds counts. */
  private Set<Long> suspectRegionIds = Set.of();

  public BlockedReplayReassigner(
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
    term.repeatTask(INTERVAL, "finding blocked replays", this::runRound);
  }

  private CompletableFuture<Void> runRound() {
    Set<Long> earlierIds = suspectRegionIds;
    suspectRegionIds =
        streamReplayingRegions().map(RegionRecord::getRegionId).collect(Collectors.toSet());
    if (earlierIds.stream().noneMatch(suspectRegionIds::contains)) {
      return Futures.completedVoid();
    }
    return term.bind(logService.listSegmentIds())
        .thenCompose(
            segmentIds ->
                term.bind(FileHolders.collect(term.getContext().environment(), fileService))
                    .thenCompose(files -> reassignRegions(earlierIds, segmentIds, files)));
  }

  /** Returns the unserved regions of the owners that miss a file server which another reaches. */
  private Stream<RegionRecord> streamReplayingRegions() {
    Set<List<String>> targetViews =
        monitor.listTakeoverTargets().stream()
            .map(ServerSession::getUnreachableFileServerNames)
            .collect(Collectors.toSet());
    return monitor.listJoinedServers().stream()
        .filter(
            owner ->
                targetViews.stream()
                    .anyMatch(names -> !names.containsAll(owner.getUnreachableFileServerNames())))
        .flatMap(owner -> state.getOwnedRegions(owner.getId()).stream())
        .filter(region -> RecordTransitions.canReassign(region) && !monitor.isServed(region));
  }

  private CompletableFuture<Void> reassignRegions(
      Set<Long> regionIds, Map<Long, List<Long>> segmentIdsByLogId, FileHolders files) {
    List<ServerSession> servers = monitor.listTakeoverTargets();
    var calls = new ArrayList<CompletableFuture<?>>();
    for (RegionRecord region :
        streamReplayingRegions().filter(it -> regionIds.contains(it.getRegionId())).toList()) {
      List<FileRecord> segments =
          listRecords(
              region.getRedoPointsList().stream()
                  .filter(redoPoint -> redoPoint.getLogId() != region.getOwnerId())
                  .flatMap(it -> segmentIdsByLogId.getOrDefault(it.getLogId(), List.of()).stream()),
              files);
      ServerSession owner = requireNonNull(monitor.findSession(region.getOwnerId()));
      if (calls.size() < MAX_REGIONS_PER_ROUND && !readsAllFiles(owner, segments)) {
        List<ServerSession> targets =
            selectTargets(
                servers.stream().filter(it -> readsAllFiles(it, segments)).toList(), region, files);
        if (!targets.isEmpty()) {
          calls.add(requestReassignment(region, targets.get(calls.size() % targets.size())));
        }
      }
    }
    return Futures.awaitAll(calls);
  }

  /** Prefers the {@code logReaders} that also reach the store files. The others accept writes. */
  private static List<ServerSession> selectTargets(
      List<ServerSession> logReaders, RegionRecord region, FileHolders files) {
    List<FileRecord> storeFiles =
        listRecords(
            FileReferences.listAllFiles(region).stream().map(FileReference::getFileId), files);
    List<ServerSession> fileReaders =
        logReaders.stream().filter(server -> readsAllFiles(server, storeFiles)).toList();
    return (fileReaders.isEmpty() ? logReaders : fileReaders)
        .stream().limit(MAX_TARGET_COUNT).toList();
  }

  private CompletableFuture<?> requestReassignment(RegionRecord region, ServerSession target) {
    LOGGER.info(
        "reassigning regionId={} to serverId={}, because serverId={} cannot read its logs",
        region.getRegionId(),
        target.getId(),
        region.getOwnerId());
    ReassignRegionRequest request =
        ReassignRegionRequest.newBuilder()
            .setServerId(region.getOwnerId())
            .setRegionId(region.getRegionId())
            .setTargetServerId(target.getId())
            .build();
    return monitor
        .callServer(region.getOwnerId(), ClusterMethods.REASSIGN_REGION, request, INTERVAL)
        .thenRun(() -> monitor.requestReport(target.getId()));
  }

  private static List<FileRecord> listRecords(Stream<Long> fileIds, FileHolders files) {
    return fileIds.flatMap(fileId -> files.findFile(fileId).stream()).toList();
  }

  private static boolean readsAllFiles(ServerSession server, List<FileRecord> files) {
    return files.stream()
        .allMatch(
            file -> FileReachability.isReadable(file, server.getUnreachableFileServerNames()));
  }
}
