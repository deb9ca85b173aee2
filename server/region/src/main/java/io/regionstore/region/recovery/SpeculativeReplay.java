package io.regionstore.region.recovery;

import static java.util.Objects.requireNonNull;

import io.regionstore.log.LogPosition;
import io.regionstore.log.LogService;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.ReplayMemory;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.Memtable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The replay of an open log for some regions. It has no bound on its memory. */
final class SpeculativeReplay {
  private final HostContext host;
  private final LogService logService;
  private final long logId;
  private final Map<Long, EntryRouter.Target> targetsByRegionId = new LinkedHashMap<>();
  private final EntryRouter router;
  private final CompletableFuture<LogPosition> prefixEnd;

  SpeculativeReplay(
      HostContext host, LogService logService, long logId, List<RegionRecord> records) {
    this.host = host;
    this.logService = logService;
    this.logId = logId;
    var memory = new ReplayMemory();
    for (RegionRecord record : records) {
      var buffer =
          new RecoveryBuffer(
              host.engine(),
              host.getSchema(record.getTableId()),
              memory,
              host.environment().getRecoveryExecutor());
      targetsByRegionId.put(
          record.getRegionId(),
          new EntryRouter.Target(
              record.getTableId(),
              KeyRange.of(record),
              record.getRedoPoints(0).getFromLsn(),
              buffer));
    }
    router =
        new EntryRouter(List.copyOf(targetsByRegionId.values()), Futures::completedVoid, _ -> {});
    long fromLsn =
        targetsByRegionId.values().stream()
            .mapToLong(EntryRouter.Target::fromLsn)
            .min()
            .orElseThrow();
    prefixEnd = logService.replayPrefix(logId, fromLsn, router);
  }

  /** Returns false if the region has flushed, split or merged since the start. */
  boolean coversRegion(Region region) {
    EntryRouter.Target target = targetsByRegionId.get(region.getId());
    return target != null
        && region.getRecord().getRedoPoints(0).getLogId() == logId
        && region.getRecord().getRedoPoints(0).getFromLsn() == target.fromLsn();
  }

  CompletableFuture<Void> installRows(List<Region> regions, CompletableFuture<?> claims) {
    return prefixEnd
        .thenCompose(position -> logService.replayTail(logId, position, router))
        .thenCompose(_ -> CompletableFuture.allOf(drainBuffers(), claims))
        .whenCompleteAsync((_, _) -> {}, host.environment().getEventLoop())
        .thenRun(
            () -> {
              router.getMaxTimestampsByTableId().forEach(host.timestamps()::advanceTo);
              for (Region region : regions.stream().filter(Region::isOwned).toList()) {
                Memtable memtable =
                    requireNonNull(targetsByRegionId.get(region.getId())).buffer().getMemtable();
                memtable.retain();
                region.addFrozenMemtable(memtable, Region.NO_LSN, region.getRedoLsn());
              }
            })
        .whenComplete((_, _) -> release());
  }

  void release() {
    Futures.logFailure(
        Futures.awaitEnd(Futures.awaitEnd(prefixEnd).thenCompose(_ -> drainBuffers()))
            .thenRun(
                () ->
                    targetsByRegionId
                        .values()
                        .forEach(target -> target.buffer().getMemtable().release())),
        "Releasing a speculative replay");
  }

  private CompletableFuture<Void> drainBuffers() {
    return Futures.awaitAll(
        targetsByRegionId.values().stream().map(target -> target.buffer().drainEntries()).toList());
  }
}
