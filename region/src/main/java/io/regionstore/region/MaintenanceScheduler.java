package io.regionstore.region;

import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.CompactionPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs a host's periodic checks, and decides when it compacts and splits. */
final class MaintenanceScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** Sizes and compaction plans cost more to compute than flush conditions, and change slowly. */
  private static final int CHECKS_PER_SIZE_CHECK = 4;

  private static final Duration DELAY_AFTER_FAILED_SPLIT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_SPLITS = 4;

  private final HostContext host;
  private final FlushScheduler flushScheduler;
  private final Compactor compactor;
  private final Splitter splitter;
  private final int maxConcurrentCompactions;
  private final Set<Long> regionIdsWithFailedSplit = new HashSet<>();
  private long checkCount;

  MaintenanceScheduler(
      HostContext host, FlushScheduler flushScheduler, Compactor compactor, Splitter splitter) {
    this.host = host;
    this.flushScheduler = flushScheduler;
    this.compactor = compactor;
    this.splitter = splitter;
    Settings settings = host.settings();
    maxConcurrentCompactions =
        settings.get(RegionSettings.AUTOMATIC_COMPACTION)
            ? settings.get(RegionSettings.MAX_CONCURRENT_COMPACTIONS)
            : 0;
  }

  /** Runs the checks now and periodically, for as long as the host runs. */
  void runChecks() {
    if (!host.isRunning()) {
      return;
    }
    host.environment().getEventLoop().schedule(CHECK_INTERVAL, this::runChecks);
    flushScheduler.truncateLog();
    flushScheduler.startFlushes();
    if (++checkCount % CHECKS_PER_SIZE_CHECK == 0) {
      startSplits();
      startCompactions();
    }
  }

  private void startCompactions() {
    if (compactor.getRunningCount() >= maxConcurrentCompactions) {
      return;
    }
    record Candidate(Region region, CompactionPlan plan) {}
    long nowMicros = host.cluster().getClusterTimeMicros();
    List<Candidate> candidates =
        listServingRegions()
            .filter(region -> !region.getLastCompaction().isRunning())
            .flatMap(
                region ->
                    host
                        .engine()
                        .planCompaction(
                            region.getRecord().getFilesList(),
                            host.getSchema(region.getTableId()),
                            nowMicros)
                        .map(plan -> new Candidate(region, plan))
                        .stream())
            .sorted(Comparator.comparingDouble(candidate -> -candidate.plan.priority()))
            .limit(maxConcurrentCompactions - compactor.getRunningCount())
            .toList();
    for (Candidate candidate : candidates) {
      continueAfter(
          compactor.startCompaction(candidate.region, candidate.plan),
          "The compaction of " + candidate.region,
          this::startCompactions);
    }
  }

  private void startSplits() {
    List<Region> regions =
        listServingRegions()
            .filter(
                region ->
                    region.getState() == Region.State.ONLINE
                        && !regionIdsWithFailedSplit.contains(region.getId()))
            .filter(
                region ->
                    region.estimateSizeBytes()
                        > host.getSchema(region.getTableId()).getMaxRegionSizeBytes())
            .limit(Math.max(0, MAX_CONCURRENT_SPLITS - splitter.getRunningCount()))
            .toList();
    for (Region region : regions) {
      CompletableFuture<Void> split =
          splitter
              .splitAtMedian(region)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      postponeSplit(region.getId());
                    }
                  });
      continueAfter(split, "The split of " + region, this::startSplits);
    }
  }

  private void postponeSplit(long regionId) {
    regionIdsWithFailedSplit.add(regionId);
    host.environment()
        .getEventLoop()
        .schedule(DELAY_AFTER_FAILED_SPLIT, () -> regionIdsWithFailedSplit.remove(regionId));
  }

  /**
   * Starts more work as soon as {@code job} has succeeded. After a failure, the next check does.
   */
  private void continueAfter(CompletableFuture<Void> job, String description, Runnable startMore) {
    Futures.logFailure(job.thenRunAsync(startMore, host.environment().getEventLoop()), description);
  }

  private Stream<Region> listServingRegions() {
    return host.regions().listAll().stream().filter(Region::isServing);
  }
}
