package io.regionstore.master.table;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.master.balance.Balancer;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.recovery.Reconciler;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RegionPair;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordLimits;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The master's part of a merge, for requests and for the {@link MergePlanner}: it moves two regions
 * to one server, and asks that server to merge them. Safety depends on nothing here.
 */
public final class MergeCoordinator {
  private static final Duration PLAN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the servers in automatic merges. Each is in at most one, which may need a flush. */
  private static final int MAX_BUSY_SERVER_COUNT = 32;

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final Reconciler reconciler;
  private final Balancer balancer;
  private final RegionAdmin regionAdmin;
  private final GrowthLimiter growthLimiter;
  private final MergePlanner planner;
  private final Set<Long> busyServerIds = new HashSet<>();

  public MergeCoordinator(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      Reconciler reconciler,
      Balancer balancer,
      RegionAdmin regionAdmin,
      GrowthLimiter growthLimiter) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.reconciler = reconciler;
    this.balancer = balancer;
    this.regionAdmin = regionAdmin;
    this.growthLimiter = growthLimiter;
    planner =
        new MergePlanner(state, term.getContext().settings(), this::findLoad, term::getNowNanos);
  }

  public void start(ClusterClock clock) {

    term.runPeriodically(
        PLAN_INTERVAL,
        () -> {
          if (term.getSetting(MasterSettings.MERGE_ENABLED) && clock.isSynchronized()) {
            planner
                .findNextPairs(clock.getSynchronizedTimes().erasureMicros())
                .forEach(this::startAutomaticMerge);
          }
        });
  }

  /** Completes when the merged region serves. A repeated request succeeds too. */
  public CompletableFuture<Empty> mergeRegions(MergeRegionsRequest request) {
    return regionAdmin.runToCompletion(
        effects ->
            store
                .read(() -> resolveRequest(request))
                .thenCompose(
                    records ->
                        records.size() == 1
                            ? reconciler.openRegions(records)
                            : effects.trackStep(
                                attemptRequestedMerge(
                                    validatePair(records.getFirst(), records.getLast())))));
  }

  /** Describes the merges that have kept their range offline for longer than {@code limit}. */
  public List<String> findViolations(Duration limit) {
    return monitor.listJoinedServers().stream()
        .filter(server -> server.load.maxMergeStallNanos() > limit.toNanos())
        .flatMap(server -> server.load.regionsById().values().stream())
        .map(RegionLoad::report)
        .filter(report -> report.getMergeStallNanos() > limit.toNanos())
        .map(
            report ->
                "ATOMIC_MERGE: the merge of regionId=%d has been in transition for %d s"
                    .formatted(
                        report.getRegionId(),
                        Duration.ofNanos(report.getMergeStallNanos()).toSeconds()))
        .toList();
  }

  /** A pair that is skipped is due again in the planner's next rotation. */
  private void startAutomaticMerge(RegionPair pair) {
    List<Long> ownerIds = List.of(pair.lower().getOwnerId(), pair.upper().getOwnerId());
    if (busyServerIds.size() < MAX_BUSY_SERVER_COUNT
        && Collections.disjoint(busyServerIds, ownerIds)) {
      busyServerIds.addAll(ownerIds);
      term.runInBackground(
          Futures.invoke(() -> attemptMerge(pair, /* isAutomatic= */ true))
              .whenComplete((_, _) -> ownerIds.forEach(busyServerIds::remove)),
          "merging " + pair);
    }
  }

  private CompletableFuture<Void> attemptRequestedMerge(RegionPair pair) {
    return growthLimiter.runRequestedMerge(
        pair, () -> attemptMerge(pair, /* isAutomatic= */ false));
  }

  private CompletableFuture<Void> attemptMerge(RegionPair pair, boolean isAutomatic) {
    long serverId = selectServerId(pair);
    RegionRecord other = pair.lower().getOwnerId() == serverId ? pair.upper() : pair.lower();
    MergeRegionsRequest.Builder request =
        MergeRegionsRequest.newBuilder()
            .setFirstRegionId(pair.lower().getRegionId())
            .setSecondRegionId(pair.upper().getRegionId());
    if (isAutomatic) {
      request.setExpectedBoundary(pair.upper().getStartBoundary());
    }
    return balancer
        .moveForMerge(other, serverId)
        .thenCompose(
            _ ->
                monitor.callServer(
                    serverId, ClusterMethods.MERGE_HOSTED, request.build(), MERGE_TIMEOUT))
        .thenRun(() -> monitor.requestReport(serverId));
  }

  /** Returns the owner of the larger region, or the other owner if that one takes no region. */
  private long selectServerId(RegionPair pair) {
    List<Long> assignableIds =
        monitor.listAssignableServers().stream().map(ServerSession::getId).toList();
    return Stream.of(pair.lower(), pair.upper())
        .filter(record -> assignableIds.contains(record.getOwnerId()))
        .max(Comparator.comparingLong(MergeCoordinator::estimateSizeBytes))
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "the servers of " + pair + " are draining or unresponsive"))
        .getOwnerId();
  }

  /** Returns the two requested records, or one record that descends from their merge. */
  private List<RegionRecord> resolveRequest(MergeRegionsRequest request) {
    List<Long> regionIds = List.of(request.getFirstRegionId(), request.getSecondRegionId());
    if (request.getFirstRegionId() == request.getSecondRegionId()) {
      throw createRejection("region %d cannot merge with itself".formatted(regionIds.getFirst()));
    }
    Optional<RegionRecord> descendant =
        regionIds.stream().anyMatch(regionId -> state.findRegion(regionId) != null)
            ? Optional.empty()
            : state.getTables().stream()
                .flatMap(table -> state.getTableRegions(table.getSchema().getTableId()).stream())
                .filter(record -> record.getMergeParentIdsList().containsAll(regionIds))
                .findFirst();
    return descendant
        .map(List::of)
        .orElseGet(() -> regionIds.stream().map(regionAdmin::getRegion).toList());
  }

  private RegionPair validatePair(RegionRecord first, RegionRecord second) {
    RegionPair pair =
        RecordTransitions.areAdjacent(second, first)
            ? new RegionPair(second, first)
            : new RegionPair(first, second);
    if (!RecordTransitions.areAdjacent(pair.lower(), pair.upper())) {
      throw createRejection(pair + " are not adjacent in one table");
    }
    long sizeBytes = pair.sumValues(MergeCoordinator::estimateSizeBytes);
    for (TableRecord table : state.getTables()) {
      long maxSizeBytes = table.getSchema().getMaxRegionSizeBytes();
      if (table.getSchema().getTableId() == first.getTableId() && sizeBytes > maxSizeBytes) {
        throw createRejection(
            "%s have %d bytes, so they would split again at the table's maximum region size of %d"
                .formatted(pair, sizeBytes, maxSizeBytes));
      }
    }
    long fileCount = pair.sumValues(RegionRecord::getFilesCount);
    if (fileCount > planner.getMaxFileCount()) {
      throw createRejection(
          "%s have %d files, and a merge allows %d; compact the table first"
              .formatted(pair, fileCount, planner.getMaxFileCount()));
    }
    Optional<String> violation = RecordLimits.findMergeViolation(pair.lower(), pair.upper());
    if (violation.isPresent()) {
      throw createRejection(pair + " " + violation.get());
    }
    return pair;
  }

  /** The last report may precede a compaction, so only the committed files count. */
  private static long estimateSizeBytes(RegionRecord record) {
    return sumSizes(record.getFilesList());
  }

  private @Nullable RegionLoad findLoad(RegionRecord record) {
    ServerSession owner = monitor.findSession(record.getOwnerId());
    return owner == null ? null : owner.load.regionsById().get(record.getRegionId());
  }

  private static StoreException createRejection(String message) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
