package io.regionstore.region;

import io.regionstore.log.LogService;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RowEntryCursor;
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

  /** Gives each region its recovered memtable. Repeats after any failure while the host runs. */
  CompletableFuture<Void> replayLogs(List<Region> regions) {
    return Futures.retry(
        host.environment(),
        failure -> {
          LOGGER.warn(
              "Cannot replay the logs of {}: {}", regions, Futures.unwrap(failure).toString());
          return host.isRunning();
        },
        () -> attemptReplay(regions.stream().filter(Region::isOwned).toList()));
  }

  private CompletableFuture<Void> attemptReplay(List<Region> regions) {
    regions.forEach(
        region -> host.timestamps().advanceTo(region.getRecord().getMaxTimestampMicros()));
    List<Recovery> recoveries =
        regions.stream()
            .filter(region -> region.getRecord().getRedoPointsCount() > 1)
            .map(this::startRecovery)
            .toList();
    CompletableFuture<Void> replay = replayFromPosition(recoveries, 0);
    // After a failure too, the insertions end before the memtables are released.
    return Futures.awaitEnd(replay)
        .thenCompose(
            _ ->
                Futures.awaitAll(
                    recoveries.stream().map(recovery -> recovery.buffer.finish()).toList()))
        .thenCompose(_ -> replay)
        .whenCompleteAsync(
            (_, failure) -> recoveries.forEach(recovery -> recovery.finish(failure == null)),
            host.environment().getEventLoop());
  }

  private Recovery startRecovery(Region region) {
    TableSchema schema = host.getSchema(region.getTableId());
    Memtable memtable = host.engine().createMemtable();
    return new Recovery(
        region,
        region.getRecord(),
        memtable,
        new RecoveryBuffer(memtable, schema, host.environment().getBackgroundExecutor()));
  }

  /** Replays each region's redo point at {@code position}, reading each log once, then the next. */
  private CompletableFuture<Void> replayFromPosition(List<Recovery> recoveries, int position) {
    Map<Long, List<Recovery>> recoveriesByLogId =
        recoveries.stream()
            .filter(recovery -> position < recovery.record.getRedoPointsCount() - 1)
            .collect(
                Collectors.groupingBy(
                    recovery -> recovery.record.getRedoPoints(position).getLogId()));
    if (recoveriesByLogId.isEmpty()) {
      return Futures.completedVoid();
    }
    var replays = new ArrayList<CompletableFuture<Void>>();
    recoveriesByLogId.forEach(
        (logId, group) -> {
          var router = new EntryRouter(group, position);
          long startNanos = host.environment().getEventLoop().getMonotonicNanos();
          replays.add(
              logService
                  .replayLog(logId, router.getLowestFromLsn(), router)
                  .thenRun(() -> finishReplay(logId, router, startNanos)));
        });
    return Futures.awaitAll(replays).thenCompose(_ -> replayFromPosition(recoveries, position + 1));
  }

  private void finishReplay(long logId, EntryRouter router, long startNanos) {
    host.timestamps().advanceTo(router.maxTimestampMicros);
    LOGGER.info(
        "Replayed {} bytes of logId={} for {} regions in {} ms",
        router.entryBytes,
        logId,
        router.recoveries.size(),
        Duration.ofNanos(host.environment().getEventLoop().getMonotonicNanos() - startNanos)
            .toMillis());
  }

  /** The replay reads only {@code record}, which is immutable, and never {@code region}. */
  private record Recovery(
      Region region, RegionRecord record, Memtable memtable, RecoveryBuffer buffer) {
    /** Even an empty memtable is kept: its flush releases the earlier owners' logs. */
    void finish(boolean isComplete) {
      if (isComplete && region.isOwned()) {
        long ownFromLsn = record.getRedoPointsList().getLast().getFromLsn();
        region.addFrozenMemtable(memtable, Region.NO_LSN, ownFromLsn);
      } else {
        memtable.release();
      }
    }
  }

  /** Adds one log's rows to the memtables of their regions, on a background thread. */
  private static final class EntryRouter implements LogService.EntryConsumer {
    private final List<Recovery> recoveries;
    private final int position;
    private final Map<Long, RangeIndex<Recovery>> rangesByTableId;
    private final RowEntryCursor rows = new RowEntryCursor();
    private long maxTimestampMicros;
    private long entryBytes;

    EntryRouter(List<Recovery> recoveries, int position) {
      this.recoveries = recoveries;
      this.position = position;
      this.rangesByTableId =
          recoveries.stream()
              .collect(
                  Collectors.groupingBy(
                      recovery -> recovery.record.getTableId(),
                      Collectors.collectingAndThen(
                          Collectors.toList(),
                          group ->
                              new RangeIndex<>(group, recovery -> KeyRange.of(recovery.record)))));
    }

    long getLowestFromLsn() {
      return recoveries.stream().mapToLong(this::getFromLsn).min().orElseThrow();
    }

    @Override
    public void accept(long lsn, byte[] bytes, int offset, int length) {
      entryBytes += length;
      LogEntry.Header header = LogEntry.read(bytes, offset, length, rows);
      maxTimestampMicros = Math.max(maxTimestampMicros, header.maxTimestampMicros());
      RangeIndex<Recovery> ranges = rangesByTableId.get(header.tableId());
      while (ranges != null && rows.advance()) {
        Recovery recovery = ranges.find(bytes, rows.getKeyOffset(), rows.getKeyLength());
        if (recovery != null && lsn > getFromLsn(recovery)) {
          recovery.buffer.addEntry(rows);
        }
      }
    }

    private long getFromLsn(Recovery recovery) {
      return recovery.record.getRedoPoints(position).getFromLsn();
    }
  }
}
