package io.regionstore.region.transition;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.HandOverRequest;
import io.regionstore.protocol.HandedRegion;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PrefetchRegionsRequest;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.region.commit.CommitBatches;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The old owner's half of a move. The region flushes and the target prefetches its files while it
 * is online. It then goes offline and sends the entries since that flush to the target, whose
 * {@link RegionAcceptor} logs them and commits itself as the owner.
 *
 * <p>Once the entries are sent, the region serves here again only after a commit has raised its
 * epoch, so that the target's commit can no longer succeed.
 *
 * <p>Every flush freezes the table's memtable and adds a file to each region. The moves that wait
 * together therefore share their flush, and those to one target share their commit.
 */
public final class RegionReleaser {
  private static final int MAX_MOVES_PER_BATCH = 256;

  /** The target inserts this much in one turn of its event loop. */
  private static final int MAX_ENTRY_BYTES_PER_BATCH = 4 << 20;

  // A longer flush admits more writes than the copy holds. Both limit the unflushed bytes.
  private static final long MAX_FIRST_FLUSH_BYTES = 32 << 20;
  private static final long MAX_LATER_FLUSH_BYTES = 8 << 20;

  /** A region that takes too many writes during each of these flushes then flushes offline. */
  private static final int MAX_ONLINE_FLUSH_COUNT = 2;

  private static final Duration PREFETCH_TIMEOUT = Duration.ofSeconds(3);

  /** A target that stops responding keeps the regions offline for this long. */
  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(1);

  /** {@code callAddress} is {@code address}, or that of a master that forwards the calls. */
  private record Target(long serverId, Address address, Address callAddress) {}

  private record Move(
      Region region, Target target, boolean isDrain, CompletableFuture<Void> result) {}

  private final HostContext host;
  private final Transport transport;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private final TaskLimiter batchExecutor;

  /** It holds at most one element per region. */
  private final Set<Move> waitingMoves = new LinkedHashSet<>();

  public RegionReleaser(
      HostContext host, Transport transport, Flusher flusher, CommitQueue commitQueue) {
    this.host = host;
    this.transport = transport;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
    batchExecutor = new TaskLimiter(1, host.environment().getEventLoop());
  }

  /** Hands an online region to the target of {@code request}. */
  public CompletableFuture<Void> releaseRegion(Region region, ReleaseRegionRequest request) {
    Address address =
        Address.parse(request.getTargetAddress()).withShardIndex(request.getTargetShardIndex());
    var target =
        new Target(
            request.getTargetServerId(),
            address,
            request.getRelayAddress().isEmpty()
                ? address
                : Address.parse(request.getRelayAddress()));
    var move = new Move(region, target, request.getIsDrain(), new CompletableFuture<>());
    var job = new Job();
    region.beginTransition(RegionState.MOVING, job);
    waitingMoves.add(move);
    CompletableFuture<Void> _ = batchExecutor.submit(() -> runBatchOf(move));
    // A region that has been handed over or lost is closed, and stays so.
    return job.endWith(
        move.result.whenComplete(
            (_, _) -> {
              region.stopEntryCopy();
              region.markOnline();
            }));
  }

  /** Runs {@code firstMove} with later moves of its table, unless an earlier batch has done so. */
  private CompletableFuture<Void> runBatchOf(Move firstMove) {
    if (!waitingMoves.contains(firstMove)) {
      return Futures.completedVoid();
    }
    long tableId = firstMove.region.getTableId();
    var moves = new ArrayList<Move>();
    // The master sends one request per move, so some arrive during the first prefetch.
    return addWaitingMoves(moves, tableId)
        .thenCompose(_ -> addWaitingMoves(moves, tableId))
        .thenCompose(_ -> flushAndHandOver(selectPending(moves), MAX_ONLINE_FLUSH_COUNT))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                moves.forEach(move -> move.result.completeExceptionally(failure));
              }
            });
  }

  /** Fills {@code batch}, which stays in key order, and has the new moves' targets prefetch. */
  private CompletableFuture<Void> addWaitingMoves(List<Move> batch, long tableId) {
    List<Move> moves =
        waitingMoves.stream()
            .filter(move -> move.region.getTableId() == tableId)
            .limit(MAX_MOVES_PER_BATCH - batch.size())
            .toList();
    moves.forEach(waitingMoves::remove);
    batch.addAll(moves);
    batch.sort(Comparator.comparing(move -> move.region.getRange().start(), KeyRange.KEY_ORDER));
    // This prefetch has the most to load, and keeps an unreachable target from causing flushes.
    return runPerTarget(moves, this::requestPrefetch);
  }

  private CompletableFuture<Void> flushAndHandOver(List<Move> moves, int onlineFlushCount) {
    List<Region> regions = listRegions(moves);
    long maxFlushBytes =
        onlineFlushCount == MAX_ONLINE_FLUSH_COUNT ? MAX_FIRST_FLUSH_BYTES : MAX_LATER_FLUSH_BYTES;
    if (moves.size() > 1
        && regions.stream().mapToLong(Region::getUnflushedBytes).sum() > maxFlushBytes) {
      return runHalves(moves, Math.max(1, onlineFlushCount));
    }
    // The regions that remain for a further attempt are the busy ones, and get larger copies.
    regions.forEach(region -> region.startEntryCopy(MAX_ENTRY_BYTES_PER_BATCH / regions.size()));
    CompletableFuture<Void> preparation =
        onlineFlushCount == 0
            ? flushOffline(regions)
            : flusher
                .flushRegions(() -> regions)
                .thenRun(() -> reachFailpoint(Failpoint.MOVE_FLUSHED_ONLINE))
                .thenCompose(
                    _ ->
                        CompletableFuture.allOf(
                            runPerTarget(moves, this::requestPrefetch), probeMaster(moves)));
    return preparation
        .thenCompose(
            _ ->
                commitQueue.runExclusively(
                    () -> runPerTarget(selectPending(moves), this::handOverIfReady)))
        .thenCompose(
            _ ->
                selectPending(moves).isEmpty()
                    ? Futures.completedVoid()
                    : flushAndHandOver(selectPending(moves), Math.max(0, onlineFlushCount - 1)));
  }

  private CompletableFuture<Void> probeMaster(List<Move> moves) {
    return moves.stream().anyMatch(Move::isDrain)
        ? commitQueue.probeForDrain()
        : commitQueue.probe();
  }

  private CompletableFuture<Void> runHalves(List<Move> moves, int onlineFlushCount) {
    int middleIndex = moves.size() / 2;
    return flushAndHandOver(moves.subList(0, middleIndex), onlineFlushCount)
        .thenCompose(
            _ -> flushAndHandOver(moves.subList(middleIndex, moves.size()), onlineFlushCount));
  }

  private CompletableFuture<Void> flushOffline(List<Region> regions) {
    // A flush of the whole table can take a second, which the regions must not spend offline.
    return Flusher.awaitRunningFlushes(regions)
        .thenCompose(
            _ -> {
              regions.forEach(Region::markOffline);
              return flusher.flushRegions(() -> regions);
            });
  }

  /** Runs {@code step} on the moves to each target. Its failure ends only those moves. */
  private CompletableFuture<Void> runPerTarget(
      List<Move> moves, Function<List<Move>, CompletableFuture<?>> step) {
    Collection<List<Move>> groups =
        moves.stream()
            .collect(Collectors.groupingBy(Move::target, LinkedHashMap::new, Collectors.toList()))
            .values();
    return Futures.awaitAll(
        groups.stream()
            .map(
                group ->
                    runPerCommitBatch(group, step)
                        .exceptionally(
                            failure -> {
                              group.forEach(move -> move.result.completeExceptionally(failure));
                              return null;
                            }))
            .toList());
  }

  /** Runs {@code step} on one sublist after another, each of which fits a request and a commit. */
  private CompletableFuture<Void> runPerCommitBatch(
      List<Move> moves, Function<List<Move>, CompletableFuture<?>> step) {
    CompletableFuture<Void> completion = Futures.completedVoid();
    for (List<Move> batch : CommitBatches.partitionByRecordBytes(host, moves, Move::region)) {
      completion = completion.thenCompose(_ -> step.apply(batch).thenRun(() -> {}));
    }
    return completion;
  }

  private CompletableFuture<?> requestPrefetch(List<Move> moves) {
    Target target = moves.getFirst().target;
    PrefetchRegionsRequest request =
        PrefetchRegionsRequest.newBuilder()
            .setServerId(target.serverId)
            .addAllRecords(moves.stream().map(move -> move.region.getRecord()).toList())
            .build();
    return transport
        .call(target.callAddress, ClusterMethods.PREFETCH_REGIONS, request, PREFETCH_TIMEOUT)
        .exceptionallyCompose(failure -> describeFailure(moves, failure));
  }

  /** Leaves a move pending if its region has rows that are neither in its files nor in its copy. */
  private CompletableFuture<Void> handOverIfReady(List<Move> moves) {
    List<Region> regions = listRegions(moves);
    if (!host.isRunning() || !regions.stream().allMatch(Region::isOwned)) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "one of " + regions + " was lost before its move");
    }
    List<Move> readyMoves =
        moves.stream().filter(move -> move.region.hasCopyOfUnflushedEntries()).toList();
    return readyMoves.isEmpty() ? Futures.completedVoid() : handOver(readyMoves);
  }

  private CompletableFuture<Void> handOver(List<Move> moves) {
    List<Region> regions = listRegions(moves);
    Target target = moves.getFirst().target;
    HandOverRequest request =
        HandOverRequest.newBuilder()
            .setServerId(target.serverId)
            .setSchemaVersion(host.getSchema(regions.getFirst().getTableId()).getVersion())
            .addAllRegions(regions.stream().map(this::describeRegion).toList())
            .build();
    regions.forEach(Region::markOffline);
    reachFailpoint(Failpoint.MOVE_OFFLINE);
    return transport
        .call(target.callAddress, ClusterMethods.HAND_OVER, request, HAND_OVER_TIMEOUT)
        .thenRun(() -> request.getRegionsList().forEach(it -> recordMove(it.getRecord(), target)))
        .exceptionallyCompose(failure -> rollBack(moves, failure))
        .thenRun(
            () -> {
              // Whoever owns the regions now needs nothing from this host's memory or log.
              regions.forEach(host.regions()::remove);
              moves.forEach(move -> move.result.complete(null));
            });
  }

  private void recordMove(RegionRecord record, Target target) {
    host.cluster()
        .recordMove(
            RegionLocation.newBuilder()
                .setTableId(record.getTableId())
                .setRegionId(record.getRegionId())
                .setStartKey(record.getStartKey())
                .setEndKey(record.getEndKey())
                .setEpoch(record.getEpoch() + 1)
                .setAddress(target.address.toString())
                .setShardIndex(target.address.shardIndex())
                .build());
  }

  private HandedRegion describeRegion(Region region) {
    HandedRegion.Builder handed = HandedRegion.newBuilder().setRecord(region.getRecord());
    if (region.hasActiveRows()) {
      handed.setLogEntry(
          region
              .getEntryCopy()
              .createLogEntry(host.timestamps().getLastTimestampMicros(region.getTableId())));
    }
    return handed.build();
  }

  /** Fails if the regions stay here, and completes normally if the target's commit came first. */
  private CompletableFuture<Void> rollBack(List<Move> moves, Throwable cause) {
    List<Region> regions = listRegions(moves);
    List<RegionRecord> records =
        regions.stream().map(region -> RecordTransitions.raiseEpoch(region.getRecord())).toList();
    return commitQueue
        .commit(regions, records)
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var committedRecords) -> {
                    Region.setRecords(regions, committedRecords);
                    yield describeFailure(moves, cause);
                  }
                  case CommitQueue.Superseded _ -> describeFailure(moves, cause);
                  // A host that still runs was not revoked, so the records no longer name its log.
                  case CommitQueue.Lost _ when host.isRunning() -> Futures.completedVoid();
                  case CommitQueue.Lost _ ->
                      Futures.fail(
                          ErrorCode.OUTCOME_UNKNOWN, regions + " were lost during their move");
                });
  }

  private static <T> CompletableFuture<T> describeFailure(List<Move> moves, Throwable cause) {
    return Futures.fail(
        ErrorCode.UNAVAILABLE,
        "the server at %s did not take %s: %s"
            .formatted(
                moves.getFirst().target.address,
                listRegions(moves),
                Futures.unwrap(cause).getMessage()));
  }

  private static List<Move> selectPending(List<Move> moves) {
    return moves.stream().filter(move -> !move.result.isDone()).toList();
  }

  private static List<Region> listRegions(List<Move> moves) {
    return moves.stream().map(Move::region).toList();
  }

  private void reachFailpoint(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
