package io.regionstore.master.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.client.SealedFileCache;
import io.regionstore.log.LogService;
import io.regionstore.master.membership.Placement;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.recovery.TakeoverPreparation.Candidate;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recovery of a dead server. {@link #recoverServer} and {@link #reassignRegions} give the order
 * of its five steps, and one method per step follows them.
 *
 * <p>Only the metadata records its progress, and every step can be repeated. A new master starts
 * again for each owner of a region that has no server row, and for each garbage log. {@link
 * Reconciler} repeats step 5.
 */
public final class ServerRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerRecovery.class);
  private static final Duration FENCE_WARNING_INTERVAL = Duration.ofSeconds(5);
  private static final Duration FENCE_RETRY_DELAY = Duration.ofMillis(500);

  /** How long the opening of priority regions may delay the takeover of the others. */
  private static final Duration PRIORITY_OPEN_TIMEOUT = Duration.ofSeconds(3);

  /** How long a region that is looked up during the opening of a batch waits for its takeover. */
  private static final Duration PRIORITY_POLL_INTERVAL = Duration.ofMillis(200);

  /** How long the opening of one batch may delay the next takeover from the same server. */
  private static final Duration BATCH_OPEN_TIMEOUT = Duration.ofSeconds(5);

  /** A log that progresses also has appends that have waited briefly. */
  private static final Duration MIN_COUNTED_STALL = Duration.ofMillis(500);

  /** A fence in progress. */
  private record Fence(long startNanos, @Nullable String lastFailure) {}

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final LogService logService;
  private final SealedFileCache fileCache;
  private final Reconciler reconciler;
  private final TakeoverScheduler scheduler;
  private final TakeoverPriorities priorities;
  private final Followers followers;
  private final Map<Long, Long> startNanosByServerId = new HashMap<>();
  private final Map<Long, Fence> fencesByLogId = new HashMap<>();

  /** Completes when the priority regions of every dead server so far serve, or have timed out. */
  private CompletableFuture<Void> priorityOpenings = Futures.completedVoid();

  public ServerRecovery(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      LogService logService,
      SealedFileCache fileCache,
      Reconciler reconciler,
      TakeoverPriorities priorities) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.logService = logService;
    this.fileCache = fileCache;
    this.reconciler = reconciler;
    this.priorities = priorities;
    scheduler = new TakeoverScheduler(term, state, monitor);
    followers = new Followers(term, state, monitor);
  }

  public void start() {
    monitor.addDeathListener(this::recoverServer);
    monitor.addUnreachabilityListener(
        serverId ->
            state
                .getOwnedRegions(serverId)
                .forEach(it -> reconciler.recordOutage(it, findOwnerOutage(serverId))));
    monitor.addSilenceListener(
        serverId ->
            term.runInBackground(followers.prepareTakeover(serverId), "preparing a takeover"));
    scheduler.start();
    followers.start();
    // An earlier term may have revoked these servers, and ended before it fenced them.
    var revokedIds = new TreeSet<>(state.listDeadOwnerIds());
    revokedIds.addAll(state.getGarbageLogIds());
    revokedIds.forEach(monitor::recordUnfencedServer);
    revokedIds.forEach(this::recoverServer);
    // The creation of a large table can also give regions to a server that has died meanwhile.
    term.runPeriodically(
        term.getSetting(MasterSettings.HEARTBEAT_INTERVAL),
        () -> state.listDeadOwnerIds().forEach(this::recoverServer));
  }

  /**
   * Returns the regions, of live and dead owners, that are unserved for over {@code minDuration}.
   */
  public List<RegionRecord> listUnservedRegions(Duration minDuration) {
    Set<Long> suspectIds = reconciler.listOwnersOfUnservedRegions();
    return state.getOwnerIds().stream()
        .flatMap(
            ownerId -> {
              Optional<Duration> outage = findOwnerOutage(ownerId);
              return outage.isEmpty() && !suspectIds.contains(ownerId)
                  ? Stream.empty()
                  : state.getOwnedRegions(ownerId).stream()
                      .filter(
                          it ->
                              reconciler.getUnservedDuration(it, outage).compareTo(minDuration)
                                  > 0);
            })
        .toList();
  }

  /** Completes once {@link #listUnservedRegions} omits the regions that serve by now. */
  public CompletableFuture<Void> refreshUnservedRegions(Duration minDuration) {
    return listUnservedRegions(minDuration).isEmpty()
        ? Futures.completedVoid()
        : monitor.refreshReports();
  }

  /** Describes, by owner id, its log's stall, or the last failure to fence it or open regions. */
  public Map<Long, String> describeLastFailures() {
    var failuresByOwnerId = new HashMap<>(reconciler.getOpenFailuresByServerId());
    monitor
        .listStalledServers()
        .forEach(
            server ->
                failuresByOwnerId.put(
                    server.getId(),
                    "the log of %s has been stalled for %d s, which stops its writes, but not always its reads"
                        .formatted(server.record.getName(), server.getLogStall().toSeconds())));
    fencesByLogId.forEach(
        (logId, fence) -> {
          if (fence.lastFailure() != null) {
            failuresByOwnerId.put(logId, fence.lastFailure());
          }
        });
    return failuresByOwnerId;
  }

  /** Returns for how long the oldest fence in progress has run, or zero. */
  public Duration getOldestFenceAge() {
    return Duration.ofNanos(
        fencesByLogId.values().stream()
            .mapToLong(fence -> term.getNowNanos() - fence.startNanos())
            .max()
            .orElse(0));
  }

  /** Steps 1 to 5, unless they are in progress. */
  private void recoverServer(long serverId) {
    if (startNanosByServerId.putIfAbsent(serverId, term.getNowNanos()) == null) {
      if (Reconciler.needsSeveralBatches(state.getOwnedRegions(serverId))) {
        monitor.getReplayPeriod().recordBulkTakeover();
      }
      CompletableFuture<List<Candidate>> candidates = followers.prepareTakeover(serverId);
      term.runInBackground(
          CompletableFuture.allOf(revokeServer(serverId), fenceLog(serverId))
              .thenCompose(_ -> term.bind(candidates))
              .thenCompose(
                  prepared ->
                      reassignRegions(
                          serverId, prepared, /* hadSplits= */ false, Futures.completedVoid()))
              .whenComplete((_, _) -> startNanosByServerId.remove(serverId)),
          "recovering serverId=" + serverId);
    }
  }

  private CompletableFuture<Void> awaitPriorityOpening(List<RegionRecord> records) {
    CompletableFuture<Void> opening =
        awaitEndOrTimeout(
            term.retryFor(PRIORITY_OPEN_TIMEOUT, () -> reconciler.openRegions(records)),
            PRIORITY_OPEN_TIMEOUT);
    priorityOpenings = CompletableFuture.allOf(priorityOpenings, opening);
    return opening;
  }

  /**
   * Steps 3 to 5, for one batch of regions after another. A batch serves only once all of its
   * claims are committed, so priority regions get takeovers to themselves. The first precedes all
   * batches, and later ones run beside them.
   *
   * @param hadSplits whether an earlier takeover from {@code serverId} had only priority regions
   * @param batchOpening completes when the next batch may start
   */
  private CompletableFuture<Void> reassignRegions(
      long serverId,
      List<Candidate> candidates,
      boolean hadSplits,
      CompletableFuture<Void> batchOpening) {
    if (state.getOwnedRegions(serverId).isEmpty() || batchOpening.isCompletedExceptionally()) {
      return batchOpening;
    }
    if (!batchOpening.isDone() && !priorities.needsPriorityTakeover(serverId, hadSplits)) {
      return awaitEndOrTimeout(batchOpening, PRIORITY_POLL_INTERVAL)
          .thenCompose(_ -> priorityOpenings)
          .thenCompose(_ -> reassignRegions(serverId, candidates, hadSplits, batchOpening));
    }
    return chooseNewOwners(serverId)
        .thenCompose(
            newOwnerIds -> {
              List<Candidate> available = listAvailableCandidates(candidates);
              boolean hasPriorityRegions = priorities.needsPriorityTakeover(serverId, hadSplits);
              CompletableFuture<Void> priorityOpening =
                  hasPriorityRegions
                      ? commitTakeover(serverId, available, newOwnerIds, /* isPriorityOnly= */ true)
                          .thenCompose(this::awaitPriorityOpening)
                      : Futures.completedVoid();
              CompletableFuture<Void> lastBatchOpening =
                  batchOpening.isDone() && (hadSplits || !hasPriorityRegions)
                      ? commitTakeover(
                              serverId, available, newOwnerIds, /* isPriorityOnly= */ false)
                          .thenCompose(records -> requestOpening(serverId, records))
                      : batchOpening;
              return priorityOpening
                  .thenCompose(_ -> priorityOpenings)
                  .thenCompose(
                      _ ->
                          reassignRegions(
                              serverId,
                              candidates,
                              hadSplits || hasPriorityRegions,
                              lastBatchOpening));
            });
  }

  /** Step 1. Without its row, the incarnation can commit nothing. */
  private CompletableFuture<Void> revokeServer(long serverId) {
    ServerRecord server = state.findServer(serverId);
    return server == null
        ? store.awaitDurable()
        : store.update(edit -> edit.removeRow(MetadataRows.of(server)));
  }

  /**
   * Step 2, beside step 1, after which the incarnation acknowledges nothing. A server that still
   * runs learns from it to register again. It is tried until it succeeds: a file server that a seal
   * needs may return. A fence names no term, so each attempt follows a read barrier, which ends the
   * term of a deposed master.
   */
  private CompletableFuture<Void> fenceLog(long logId) {
    Fence fence = fencesByLogId.computeIfAbsent(logId, _ -> new Fence(term.getNowNanos(), null));
    return term.retryFor(
            FENCE_WARNING_INTERVAL,
            () -> store.confirmTerm().thenCompose(_ -> logService.fenceLog(logId)))
        .thenRun(
            () -> {
              LOGGER.info("fenced logId={}", logId);
              fencesByLogId.remove(logId);
              monitor.recordFence(logId);
            })
        .exceptionallyCompose(
            failure -> {
              if (!term.isActive()) {
                return failedFuture(failure);
              }
              LOGGER.warn("cannot fence logId={}: {}", logId, Futures.unwrap(failure).toString());
              String description =
                  "the fence of logId=%d failed: %s"
                      .formatted(logId, Futures.unwrap(failure).getMessage());
              fencesByLogId.put(logId, new Fence(fence.startNanos(), description));
              return Futures.sleep(term.getLoop(), FENCE_RETRY_DELAY)
                  .thenCompose(_ -> fenceLog(logId));
            });
  }

  /** Step 3. */
  private CompletableFuture<List<Long>> chooseNewOwners(long serverId) {
    return scheduler.awaitNewOwnerIds(serverId, requireNonNull(startNanosByServerId.get(serverId)));
  }

  /**
   * Step 4, the commit point. A region goes to the follower that has its rows. Equal shares of the
   * others replay fastest, and the balancer corrects them later.
   */
  private CompletableFuture<List<RegionRecord>> commitTakeover(
      long serverId, List<Candidate> candidates, List<Long> newOwnerIds, boolean isPriorityOnly) {
    term.reachFailpoint(Failpoint.TAKEOVER_LOG_FENCED);
    var records = new ArrayList<RegionRecord>();
    var reachability = new TakeoverReachability(monitor, logService, fileCache);
    int replayedCount = 0;
    for (RegionRecord record : priorities.selectNextBatch(serverId, isPriorityOnly)) {
      Optional<Candidate> follower =
          candidates.stream().filter(it -> it.coverage().coversRegion(record)).findFirst();
      long newOwnerId =
          follower.isPresent()
              ? follower.get().serverId()
              : newOwnerIds.get(replayedCount++ % newOwnerIds.size());
      reconciler.recordOutage(record, findOwnerOutage(serverId));
      records.add(
          RecordTransitions.takeOver(record, reachability.chooseOwnerId(record, newOwnerId)));
    }
    LOGGER.info(
        "reassigning {} regions of serverId={}, {} of them to followers",
        records.size(),
        serverId,
        records.size() - replayedCount);
    records.stream().map(RegionRecord::getOwnerId).distinct().forEach(monitor::recordTakeover);
    if (records.size() < state.getOwnedRegions(serverId).size()) {
      monitor.getReplayPeriod().recordBulkTakeover();
    }
    return store
        .update(edit -> records.forEach(record -> edit.putRow(MetadataRows.of(record))))
        .thenRun(() -> term.reachFailpoint(Failpoint.TAKEOVER_COMMITTED))
        .thenApply(_ -> records);
  }

  /** A follower may have responded to the preparation before any heartbeat of this term. */
  private List<Candidate> listAvailableCandidates(List<Candidate> candidates) {
    Set<Long> targetIds =
        Placement.excludeSlowServers(monitor.listTakeoverTargets()).stream()
            .map(ServerSession::getId)
            .collect(Collectors.toSet());
    return candidates.stream()
        .filter(
            candidate -> {
              ServerSession follower = monitor.findSession(candidate.serverId());
              return targetIds.contains(candidate.serverId())
                  || (follower != null && !follower.isJoined());
            })
        .toList();
  }

  /**
   * Step 5. Each new owner replays the log in its {@code RegionOpener}. Completes when the next
   * takeover from {@code serverId} may start. An earlier one would delay every claim of this batch.
   */
  private CompletableFuture<Void> requestOpening(long serverId, List<RegionRecord> records) {
    CompletableFuture<Void> opening = reconciler.openRegions(records);
    term.runInBackground(opening, "opening regions");
    return state.getOwnedRegions(serverId).isEmpty()
        ? Futures.completedVoid()
        : awaitEndOrTimeout(opening, BATCH_OPEN_TIMEOUT);
  }

  private CompletableFuture<Void> awaitEndOrTimeout(
      CompletableFuture<Void> opening, Duration timeout) {
    return Futures.awaitEnd(opening).acceptEither(Futures.sleep(term.getLoop(), timeout), _ -> {});
  }

  /** Returns for how long {@code serverId} has been dead, or its log has been stalled. */
  private Optional<Duration> findOwnerOutage(long serverId) {
    Long startNanos = startNanosByServerId.get(serverId);
    return startNanos != null
        ? Optional.of(Duration.ofNanos(term.getNowNanos() - startNanos))
        : Optional.of(monitor.getLogStallDuration(serverId))
            .filter(stall -> stall.compareTo(MIN_COUNTED_STALL) > 0);
  }
}
