package io.regionstore.master.balance;

import static io.regionstore.master.membership.FileReachability.isReadable;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.repair.FileHolders;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the open regions whose owner reaches no copy of a file that the master reaches, and moves
 * each to a server that reaches all of its files. It serves partitions in which no server is better
 * connected than the owner, so that no relay exists and a fence could strand the owner's log.
 */
public final class UnreadableRegionMover {
  /** Outlasts the 5 s in which a process probes each unresponsive file server again. */
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_MOVES_PER_ROUND = 256;

  private record Finding(long fileId, FileRecord file) {}

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final FileServiceClient fileService;
  private final Balancer balancer;

  /** The regions of the last round. Only a region of two consecutive rounds counts. */
  private Set<Long> suspectRegionIds = Set.of();

  private Map<Long, Finding> findingsByRegionId = Map.of();

  public UnreadableRegionMover(
      MasterTerm term,
      MetadataState state,
      ServerMonitor monitor,
      FileServiceClient fileService,
      Balancer balancer) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
    this.fileService = fileService;
    this.balancer = balancer;
  }

  public void start() {
    term.repeatTask(INTERVAL, "finding unreadable regions", this::runRound);
  }

  /** Describes the regions of the last round whose present owner still misses the file. */
  public List<String> listViolations() {
    return findingsByRegionId.entrySet().stream()
        .flatMap(entry -> describeFinding(entry.getKey(), entry.getValue()).stream())
        .limit(MAX_MOVES_PER_ROUND)
        .toList();
  }

  private Optional<String> describeFinding(long regionId, Finding finding) {
    return Optional.ofNullable(state.findRegion(regionId))
        .map(region -> monitor.findSession(region.getOwnerId()))
        .filter(owner -> !isReadable(finding.file, owner.getUnreachableFileServerNames()))
        .map(
            owner ->
                ("LIVE_FILES: regionId=%d names fileId=%d, which has no intact replica within the"
                        + " reach of its owner %s: repair its links to %s")
                    .formatted(
                        regionId,
                        finding.fileId,
                        owner.record.getName(),
                        owner.getUnreachableFileServerNames()));
  }

  private CompletableFuture<Void> runRound() {
    if (listPartitionedServers().isEmpty()) {
      suspectRegionIds = Set.of();
      findingsByRegionId = Map.of();
      return Futures.completedVoid();
    }
    return term.bind(FileHolders.collect(term.getContext().environment(), fileService))
        .thenAccept(this::examineRegions);
  }

  private List<ServerSession> listPartitionedServers() {
    List<String> masterNames = fileService.getDirectory().listMissedServerNames();
    // A server with a stalled log cannot flush for a move, and has a violation of its own.
    return monitor.listJoinedServers().stream()
        .filter(it -> !monitor.isStalled(it))
        .filter(it -> it.getUnreachableFileServerNames().size() >= FileRecords.WRITE_QUORUM)
        .filter(it -> !masterNames.containsAll(it.getUnreachableFileServerNames()))
        .toList();
  }

  private void examineRegions(FileHolders files) {
    List<String> masterNames = fileService.getDirectory().listMissedServerNames();
    var findings = new TreeMap<Long, Finding>();
    for (ServerSession owner : listPartitionedServers()) {
      for (RegionRecord region : state.getOwnedRegions(owner.getId())) {
        streamUnreadableFiles(region, files, owner)
            .filter(_ -> owner.load.isServing(region.getRegionId()))
            .filter(finding -> isReadable(finding.file, masterNames))
            .findFirst()
            .ifPresent(finding -> findings.put(region.getRegionId(), finding));
      }
    }
    var regionIds = new HashSet<>(findings.keySet());
    findings.keySet().retainAll(suspectRegionIds);
    suspectRegionIds = regionIds;
    findingsByRegionId = findings;

    List<ServerSession> servers = monitor.listAssignableServers();
    int moveCount = 0;
    for (long regionId : findings.keySet()) {
      RegionRecord region = state.findRegion(regionId);
      if (region != null && moveCount < MAX_MOVES_PER_ROUND) {
        List<ServerSession> targets =
            servers.stream().filter(server -> canServe(server, region, files)).toList();
        if (!targets.isEmpty()) {
          balancer.moveToFiles(region, targets.get(moveCount++ % targets.size()).getId());
        }
      }
    }
  }

  /** A move flushes the region, to any of the file servers that its owner reaches. */
  private boolean canServe(ServerSession target, RegionRecord region, FileHolders files) {
    ServerSession owner = monitor.findSession(region.getOwnerId());
    if (owner == null || streamUnreadableFiles(region, files, target).findAny().isPresent()) {
      return false;
    }
    RegionLoad load = owner.load.regionsById().get(region.getRegionId());
    boolean isFlushed =
        load != null
            && load.report().getSizeBytes() <= FileReferences.sumSizes(region.getFilesList());
    return isFlushed
        || target.getUnreachableFileServerNames().stream()
                .filter(name -> !owner.getUnreachableFileServerNames().contains(name))
                .count()
            < FileRecords.WRITE_QUORUM;
  }

  private static Stream<Finding> streamUnreadableFiles(
      RegionRecord region, FileHolders files, ServerSession server) {
    return FileReferences.listAllFiles(region).stream()
        .map(FileReference::getFileId)
        .flatMap(id -> files.findFile(id).stream().map(file -> new Finding(id, file)))
        .filter(finding -> !isReadable(finding.file, server.getUnreachableFileServerNames()));
  }
}
