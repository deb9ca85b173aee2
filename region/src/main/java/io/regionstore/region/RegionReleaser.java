package io.regionstore.region;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.StorageSettings;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The old owner's half of a move: flush online, go offline, flush the rest, commit the new owner.
 *
 * <p>Every flush freezes the table's memtable and adds a file to each region. The moves that wait
 * together therefore share their flushes and their commit, and few rows are flushed only offline.
 */
final class RegionReleaser {
  private static final int MAX_MOVES_PER_BATCH = 64;

  /** Writing this much takes a few milliseconds. */
  private static final long MAX_OFFLINE_FLUSH_BYTES = 512 << 10;

  private record Move(Region region, long targetServerId, CompletableFuture<Void> result) {}

  private final HostContext host;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private final StoreFileAccess fileAccess;
  private final SerialExecutor batchExecutor;

  /** It holds at most one element per region. */
  private final Set<Move> waitingMoves = new LinkedHashSet<>();

  RegionReleaser(
      HostContext host, Flusher flusher, CommitQueue commitQueue, StoreFileAccess fileAccess) {
    this.host = host;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
    this.fileAccess = fileAccess;
    batchExecutor = new SerialExecutor(host.environment().getEventLoop());
  }

  /** Hands an online region to {@code targetServerId}. */
  CompletableFuture<Void> releaseRegion(Region region, long targetServerId) {
    var job = new Job();
    region.beginTransition(RegionState.MOVING, job);
    var move = new Move(region, targetServerId, new CompletableFuture<>());
    waitingMoves.add(move);
    CompletableFuture<Void> _ = batchExecutor.submit(() -> runBatchOf(move));
    // After a commit or an unknown outcome the region is closed, and stays so.
    return job.endWith(move.result.whenComplete((_, _) -> region.markOnline()));
  }

  /** Runs {@code firstMove} with later moves of its table, unless an earlier batch has done so. */
  private CompletableFuture<Void> runBatchOf(Move firstMove) {
    if (!waitingMoves.contains(firstMove)) {
      return Futures.completedVoid();
    }
    List<Move> moves =
        waitingMoves.stream()
            .filter(move -> move.region.getTableId() == firstMove.region.getTableId())
            .limit(MAX_MOVES_PER_BATCH)
            .sorted(
                Comparator.comparing(move -> move.region.getRange().start(), KeyRange.KEY_ORDER))
            .toList();
    List<Region> regions = moves.stream().map(Move::region).toList();
    moves.forEach(waitingMoves::remove);
    CompletableFuture<Void> result =
        Futures.invoke(() -> prepareOfflineFlush(regions))
            .thenRun(() -> reach(Failpoint.MOVE_FLUSHED_ONLINE))
            .thenCompose(_ -> commitQueue.probe())
            .thenCompose(_ -> flushOffline(regions))
            .whenComplete((_, _) -> fileAccess.discardSpareFile())
            .thenCompose(_ -> commitQueue.runExclusively(() -> commitNewOwners(moves, regions)));
    moves.forEach(move -> Futures.forward(result, move.result));
    return result;
  }

  /** The spare file shortens the time offline, and shows that the file service takes new files. */
  private CompletableFuture<Void> prepareOfflineFlush(List<Region> regions) {
    if (regions.stream().noneMatch(Region::hasUnflushedRows)) {
      return Futures.completedVoid();
    }
    long unflushedBytes = regions.stream().mapToLong(Region::getUnflushedBytes).sum();
    // Beyond the spare file, each file costs two calls to the coordinators. Receipts need room too.
    long spareFileBytes = host.settings().get(StorageSettings.MAX_FILE_SIZE) / 2;
    return (unflushedBytes > Math.min(MAX_OFFLINE_FLUSH_BYTES, spareFileBytes)
            ? flusher.flushRegions(() -> regions)
            : Futures.completedVoid())
        .thenCompose(_ -> fileAccess.createSpareFile());
  }

  private CompletableFuture<Void> flushOffline(List<Region> regions) {
    for (Region region : regions) {
      if (region.getLastFlush().isRunning()) {
        // A flush of the whole table can take a second, which the regions must not spend offline.
        return region.getLastFlush().awaitEnd().thenCompose(_ -> flushOffline(regions));
      }
    }
    regions.forEach(Region::markOffline);
    reach(Failpoint.MOVE_OFFLINE);
    return flusher.flushRegions(() -> regions).thenRun(() -> reach(Failpoint.MOVE_FLUSHED_OFFLINE));
  }

  private CompletableFuture<Void> commitNewOwners(List<Move> moves, List<Region> regions) {
    if (regions.stream().anyMatch(region -> !region.isOwned() || region.hasUnflushedRows())) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "one of " + regions + " was lost before its move");
    }
    List<RegionRecord> records =
        moves.stream()
            .map(move -> RecordTransitions.release(move.region.getRecord(), move.targetServerId))
            .toList();
    return commitQueue
        .commit(regions, records)
        .thenCompose(
            outcome -> {
              if (outcome instanceof CommitQueue.Superseded) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE, "the move of " + regions + " was rolled back");
              }
              // Whoever owns the regions now needs nothing from this host's memory or log.
              reach(Failpoint.MOVE_COMMITTED);
              regions.forEach(host.regions()::remove);
              return outcome instanceof CommitQueue.Committed
                  ? Futures.completedVoid()
                  : Futures.fail(
                      ErrorCode.OUTCOME_UNKNOWN, regions + " were lost during their move");
            });
  }

  private void reach(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
