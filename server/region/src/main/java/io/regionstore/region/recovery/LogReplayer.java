package io.regionstore.region.recovery;

import io.regionstore.fileservice.FileService;
import io.regionstore.log.LogService;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.LargeEntryReservation;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.ReplayBudget;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Rebuilds the unflushed rows of regions from their earlier owners' logs. Entries are selected by
 * key, so a daughter recovers its parent's rows like any others.
 */
public final class LogReplayer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplayer.class);

  private static final Comparator<Region> REGION_ORDER =
      Comparator.comparingLong(Region::getTableId)
          .thenComparing(region -> region.getRange().start(), KeyRange.KEY_ORDER);

  private final HostContext host;
  private final FileService fileService;
  private final LogService logService;
  private final Flusher flusher;
  private final JobCommitter jobCommitter;
  private final LogFollower follower;
  private final ReplayBudget budget;

  public LogReplayer(
      HostContext host,
      FileService fileService,
      LogService logService,
      Flusher flusher,
      JobCommitter jobCommitter,
      LogFollower follower) {
    this.follower = follower;
    this.host = host;
    this.fileService = fileService;
    this.logService = logService;
    this.flusher = flusher;
    this.jobCommitter = jobCommitter;
    budget = new ReplayBudget(host);
  }

  /** Returns a test of whether a region needs only the tail of a log that this host follows. */
  public Predicate<RegionRecord> createCoverageTest() {
    return follower.createCoverageTest();
  }

  /**
   * Gives each region its recovered rows. Repeats after any failure while the host runs.
   *
   * @param claims completes when each region has this host's redo point or is no longer owned. The
   *     replay runs meanwhile, since the earlier redo points do not depend on it
   * @param earlyListener receives the recovered regions while the disks are full or the replay of
   *     another log has failed, since the others may then wait for long
   */
  public CompletableFuture<Void> replayLogs(
      List<Region> regions, CompletableFuture<?> claims, Consumer<List<Region>> earlyListener) {
    var regionsByLogIds = new LinkedHashMap<List<Long>, List<Region>>();
    for (Region region : regions.stream().sorted(REGION_ORDER).toList()) {
      host.timestamps().advanceTo(region.getTableId(), region.getRecord().getMaxTimestampMicros());
      regionsByLogIds
          .computeIfAbsent(listEarlierLogIds(region), _ -> new ArrayList<>())
          .add(region);
    }
    var firstFailure = new CompletableFuture<Void>();
    var recoveries = new ArrayList<CompletableFuture<Void>>();
    regionsByLogIds.forEach(
        (logIds, group) -> {
          CompletableFuture<Void> recovery =
              recoverRegions(
                  group, logIds, claims, earlyListener, () -> firstFailure.complete(null));
          var _ = recovery.runAfterBoth(firstFailure, () -> earlyListener.accept(group));
          recoveries.add(recovery);
        });
    return Futures.awaitAll(recoveries);
  }

  private CompletableFuture<Void> recoverRegions(
      List<Region> regions,
      List<Long> logIds,
      CompletableFuture<?> claims,
      Consumer<List<Region>> fullDiskListener,
      Runnable failureListener) {
    var hasSpillFailed = new AtomicBoolean();
    LargeEntryReservation largeEntries = budget.createLargeEntryReservation();
    var groups = new PendingGroups(regions, fileService::lacksStoreFileSpace, fullDiskListener);
    return Futures.retry(
        host.environment(),
        failure -> {
          LOGGER
              .atLevel(largeEntries.isRefused() ? Level.INFO : Level.WARN)
              .log(
                  "Cannot replay logIds={} for {} regions, such as {}: {}",
                  logIds,
                  regions.size(),
                  regions.getFirst(),
                  Futures.unwrap(failure).toString());
          failureListener.run();
          return host.isRunning();
        },
        () ->
            groups.recoverGroups(
                hasSpillFailed::get,
                group ->
                    attemptRecovery(
                        group.stream().filter(LogReplayer::needsReplay).toList(),
                        logIds,
                        claims,
                        largeEntries,
                        hasSpillFailed)));
  }

  private CompletableFuture<Void> attemptRecovery(
      List<Region> regions,
      List<Long> logIds,
      CompletableFuture<?> claims,
      LargeEntryReservation largeEntries,
      AtomicBoolean hasSpillFailed) {
    if (regions.isEmpty()) {
      return Futures.completedVoid();
    }
    var spilledFiles = new SpilledFiles(host, flusher, jobCommitter, regions);
    LogCopy copy = follower.takeCopy(logIds.getLast(), regions);
    var recovery =
        new ReplayAttempt(
            host,
            logService,
            budget,
            largeEntries,
            spilledFiles,
            regions,
            hasSpillFailed.get(),
            copy);
    return CompletableFuture.allOf(
            budget.runReplay(largeEntries, () -> recovery.replayLogs(logIds)), claims)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                hasSpillFailed.compareAndSet(
                    false, spilledFiles.hasSpilled() && !largeEntries.isRefused());
                recovery.discardRows();
              } else if (copy != null) {
                follower.recordOpenedRegions(regions.size());
              }
            })
        .thenCompose(_ -> recovery.installRows());
  }

  private static boolean needsReplay(Region region) {
    return region.isOwned() && countEarlierLogs(region.getRecord()) > 0;
  }

  private static List<Long> listEarlierLogIds(Region region) {
    var logIds = new ArrayList<Long>();
    for (int index = 0; index < countEarlierLogs(region.getRecord()); index++) {
      logIds.add(region.getRecord().getRedoPoints(index).getLogId());
    }
    return logIds;
  }

  private static int countEarlierLogs(RegionRecord record) {
    return record.getRedoPointsCount() - (RecordTransitions.isOpenedByOwner(record) ? 1 : 0);
  }
}
