package io.regionstore.region;

import io.regionstore.log.LogService;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.Memtable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the unflushed rows of regions from their earlier owners' logs. Entries are selected by
 * key, so a daughter recovers its parent's rows like any others.
 */
final class LogReplayer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplayer.class);

  private final HostContext host;
  private final LogService logService;

  LogReplayer(HostContext host, LogService logService) {
    this.host = host;
    this.logService = logService;
  }

  /**
   * Gives each region its recovered memtable. Repeats after any failure while the host runs.
   *
   * @param claims completes when each region has this host's redo point or is no longer owned. The
   *     replay runs meanwhile, since the earlier redo points do not depend on it
   */
  CompletableFuture<Void> replayLogs(List<Region> regions, CompletableFuture<?> claims) {
    return Futures.retry(
        host.environment(),
        failure -> {
          LOGGER.warn(
              "Cannot replay the logs of {}: {}", regions, Futures.unwrap(failure).toString());
          return host.isRunning();
        },
        () -> attemptReplay(regions.stream().filter(Region::isOwned).toList(), claims));
  }

  private CompletableFuture<Void> attemptReplay(List<Region> regions, CompletableFuture<?> claims) {
    regions.forEach(
        region -> host.timestamps().advanceTo(region.getRecord().getMaxTimestampMicros()));
    List<Recovery> recoveries =
        regions.stream()
            .filter(region -> !listEarlierRedoPoints(region).isEmpty())
            .map(this::startRecovery)
            .toList();
    CompletableFuture<Void> replay = replayFromPosition(recoveries, 0);
    // After a failure too, the insertions end before the memtables are released.
    return Futures.awaitEnd(replay)
        .thenCompose(
            _ ->
                Futures.awaitAll(
                    recoveries.stream().map(recovery -> recovery.buffer.finish()).toList()))
        .thenCompose(_ -> CompletableFuture.allOf(replay, claims))
        .whenCompleteAsync(
            (_, failure) -> recoveries.forEach(recovery -> recovery.finish(failure == null)),
            host.environment().getEventLoop());
  }

  private static List<RedoPoint> listEarlierRedoPoints(Region region) {
    List<RedoPoint> redoPoints = region.getRecord().getRedoPointsList();
    return RecordTransitions.isOpenedByOwner(region.getRecord())
        ? redoPoints.subList(0, redoPoints.size() - 1)
        : redoPoints;
  }

  private Recovery startRecovery(Region region) {
    TableSchema schema = host.getSchema(region.getTableId());
    Memtable memtable = host.engine().createMemtable();
    return new Recovery(
        region,
        listEarlierRedoPoints(region),
        memtable,
        new RecoveryBuffer(memtable, schema, host.environment().getRecoveryExecutor()));
  }

  /** Replays each region's redo point at {@code position}, reading each log once, then the next. */
  private CompletableFuture<Void> replayFromPosition(List<Recovery> recoveries, int position) {
    Map<Long, List<Recovery>> recoveriesByLogId =
        recoveries.stream()
            .filter(recovery -> position < recovery.redoPoints.size())
            .collect(
                Collectors.groupingBy(recovery -> recovery.redoPoints.get(position).getLogId()));
    if (recoveriesByLogId.isEmpty()) {
      return Futures.completedVoid();
    }
    var replays = new ArrayList<CompletableFuture<Void>>();
    recoveriesByLogId.forEach(
        (logId, group) -> {
          List<EntryRouter.Target> targets =
              group.stream().map(recovery -> recovery.createTarget(position)).toList();
          long fromLsn =
              targets.stream().mapToLong(EntryRouter.Target::fromLsn).min().orElseThrow();
          var router = new EntryRouter(targets);
          long startNanos = host.environment().getEventLoop().getMonotonicNanos();
          replays.add(
              logService
                  .replayLog(logId, fromLsn, router)
                  .thenRun(() -> finishReplay(logId, router, group.size(), startNanos)));
        });
    return Futures.awaitAll(replays).thenCompose(_ -> replayFromPosition(recoveries, position + 1));
  }

  private void finishReplay(long logId, EntryRouter router, int regionCount, long startNanos) {
    host.timestamps().advanceTo(router.getMaxTimestampMicros());
    LOGGER.info(
        "Replayed {} bytes of logId={} for {} regions in {} ms",
        router.getEntryBytes(),
        logId,
        regionCount,
        Duration.ofNanos(host.environment().getEventLoop().getMonotonicNanos() - startNanos)
            .toMillis());
  }

  private record Recovery(
      Region region, List<RedoPoint> redoPoints, Memtable memtable, RecoveryBuffer buffer) {
    EntryRouter.Target createTarget(int position) {
      return new EntryRouter.Target(
          region.getTableId(), region.getRange(), redoPoints.get(position).getFromLsn(), buffer);
    }

    /** Even an empty memtable is kept: its flush releases the earlier owners' logs. */
    void finish(boolean isComplete) {
      if (isComplete && region.isOwned()) {
        long ownFromLsn = region.getRecord().getRedoPointsList().getLast().getFromLsn();
        region.addFrozenMemtable(memtable, Region.NO_LSN, ownFromLsn);
      } else {
        memtable.release();
      }
    }
  }
}
