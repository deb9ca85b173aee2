package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts splits, probes them, and requests splits when too few are triggered by size.
 *
 * <p>It polls the region list. A split is probed if a {@link StallProbe} was running on the parent
 * before the last poll that listed it. That holds for every requested split, and for the splits by
 * size that were predicted: the largest regions are probed once they are near the size limit.
 *
 * <p>{@link #monitorSplits} runs on one thread, which owns all state that is not volatile.
 */
final class SplitMonitor {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bounds the load that the listings put on the master at 10,000 regions a second. */
  private static final long POLL_NANOS_PER_REGION = TimeUnit.MICROSECONDS.toNanos(100);

  /** Every listing makes all servers report, and a run without splits needs few. */
  private static final int POLL_SLOWDOWN_WITHOUT_SPLITS = 100;

  private static final long COMPLETION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double NEAR_LIMIT_FRACTION = 0.95;
  private static final double MIN_PROBED_FRACTION = 0.5;
  private static final int MAX_REQUEST_COUNT = 64;

  /** A probe on one region. */
  private static final class Watch {
    final Region region;
    final StallProbe probe;
    final CompletableFuture<Long> longestGapNanos;

    /** The key at which to request a split, or null if the region is expected to split by size. */
    final byte @Nullable [] splitKey;

    @Nullable CompletableFuture<?> request;

    /** Whether the probe had succeeded before a poll that listed the region. */
    boolean coversSplit;

    Watch(Region region, StallProbe probe, Executor executor, byte @Nullable [] splitKey) {
      this.region = region;
      this.probe = probe;
      this.longestGapNanos = CompletableFuture.supplyAsync(probe::probeUntilStopped, executor);
      this.splitKey = splitKey;
    }
  }

  /** The splits of one phase. */
  private static final class Counters {
    final List<CompletableFuture<Long>> stallNanos = new ArrayList<>();
    int splitCount;
    int requestedCount;
    int probedSizeSplitCount;
    int failedRequestCount;
  }

  private final StoreDriver driver;
  private final FleetOptions options;
  private final CheckedTable table;
  private final TableConnection connection;
  private final Executor executor;
  private final long maxRegionSizeBytes;
  private final SplittableRandom random;
  private final Map<String, Watch> watchesByRegionId = new LinkedHashMap<>();
  private final List<CompletableFuture<Long>> runningProbes = new ArrayList<>();
  private final Counters warmupCounters = new Counters();
  private final Counters measuredCounters = new Counters();
  private final int initialRegionCount;
  private volatile List<Region> regions;

  /** Lists the regions, so it must be created before the first split can happen. */
  SplitMonitor(
      StoreDriver driver,
      FleetOptions options,
      CheckedTable table,
      TableConnection connection,
      Executor executor,
      long maxRegionSizeBytes) {
    this.driver = driver;
    this.options = options;
    this.table = table;
    this.connection = connection;
    this.executor = executor;
    this.maxRegionSizeBytes = maxRegionSizeBytes;
    random = new SplittableRandom(~options.seed);
    regions = options.partition.selectRegions(driver.listRegions(options.tableName));
    initialRegionCount = regions.size();
  }

  String formatProgress() {
    return " | splits " + (regions.size() - initialRegionCount);
  }

  /** Returns after the end of {@code schedule}, when all probes have stopped. */
  void monitorSplits(Schedule schedule) {
    try {
      for (long nowNanos = System.nanoTime();
          !schedule.hasEnded(nowNanos - (countRequests() > 0 ? COMPLETION_TIMEOUT_NANOS : 0));
          nowNanos = System.nanoTime()) {
        boolean isWarmup = nowNanos - schedule.getMeasurementStartNanos() < 0;
        Counters counters = isWarmup ? warmupCounters : measuredCounters;
        if (pollRegions(counters) && !options.disablesSplits && !schedule.hasEnded(nowNanos)) {
          watchLargestRegions();
          long phaseStartNanos =
              isWarmup ? schedule.getStartNanos() : schedule.getMeasurementStartNanos();
          planRequests(counters, (nowNanos - phaseStartNanos) / 1e9);
        }
        sendRequests();
        runningProbes.removeIf(probe -> probe.isDone() && !probe.isCompletedExceptionally());
        Schedule.sleepUntil(nowNanos + getPollIntervalNanos(schedule.getEndNanos() - nowNanos));
      }
    } finally {
      for (Watch watch : List.copyOf(watchesByRegionId.values())) {
        stopWatch(watch);
        if (watch.request != null) {
          // The split has not finished in time, and its stall must not be left out.
          measuredCounters.failedRequestCount++;
          measuredCounters.stallNanos.add(watch.longestGapNanos);
        }
      }
    }
    runningProbes.forEach(CompletableFuture::join);
  }

  private long getPollIntervalNanos(long remainingNanos) {
    long intervalNanos = POLL_NANOS_PER_REGION * regions.size();
    return Math.max(
        MIN_POLL_INTERVAL_NANOS,
        options.disablesSplits
            ? Math.min(POLL_SLOWDOWN_WITHOUT_SPLITS * intervalNanos, remainingNanos)
            : intervalNanos);
  }

  /** Accounts for the splits since the last poll. Returns false if the store did not respond. */
  private boolean pollRegions(Counters counters) {
    List<Watch> runningWatches =
        watchesByRegionId.values().stream().filter(watch -> watch.probe.hasSucceeded()).toList();
    List<Region> currentRegions;
    try {
      currentRegions = options.partition.selectRegions(driver.listRegions(options.tableName));
    } catch (RuntimeException exception) {
      return false; // As during a master failover. The next poll accounts for the splits.
    }
    counters.splitCount += currentRegions.size() - regions.size();
    regions = currentRegions;
    Set<String> regionIds = currentRegions.stream().map(Region::id).collect(Collectors.toSet());
    for (Watch watch : List.copyOf(watchesByRegionId.values())) {
      if (!regionIds.contains(watch.region.id())) {
        recordSplit(watch, counters);
      } else if (watch.request == null) {
        watch.coversSplit = runningWatches.contains(watch);
        watch.probe.startWindow();
      } else if (watch.request.isCompletedExceptionally()) {
        counters.failedRequestCount++;
        stopWatch(watch);
      }
    }
    return true;
  }

  private void recordSplit(Watch watch, Counters counters) {
    stopWatch(watch);
    counters.requestedCount += watch.request == null ? 0 : 1;
    if (watch.coversSplit) {
      counters.stallNanos.add(watch.longestGapNanos);
      counters.probedSizeSplitCount += watch.request == null ? 1 : 0;
    }
  }

  private void watchLargestRegions() {
    List<Region> largestRegions =
        regions.stream()
            .filter(region -> region.sizeBytes() >= NEAR_LIMIT_FRACTION * maxRegionSizeBytes)
            .filter(region -> VehicleRange.findInRegion(region, table).getVehicleCount() > 0)
            .sorted(Comparator.comparingLong(Region::sizeBytes).reversed())
            .limit(options.maxPredictiveProbeCount)
            .toList();
    Set<String> largestIds = largestRegions.stream().map(Region::id).collect(Collectors.toSet());
    for (Watch watch : List.copyOf(watchesByRegionId.values())) {
      if (watch.splitKey == null && !largestIds.contains(watch.region.id())) {
        stopWatch(watch);
      }
    }
    for (Region region : largestRegions) {
      if (!watchesByRegionId.containsKey(region.id())) {
        startWatch(region, null);
      }
    }
  }

  /** Selects the regions to split by which the phase is behind a minimum after {@code seconds}. */
  private void planRequests(Counters counters, double seconds) {
    double dueCount = seconds * options.minSplitsPerHour / 3600;
    long missingCount =
        Math.max(
            (long) Math.ceil(dueCount) - counters.splitCount,
            (long) (dueCount * MIN_PROBED_FRACTION) - counters.stallNanos.size());
    long newRequestCount = Math.min(missingCount, MAX_REQUEST_COUNT) - countRequests();
    if (newRequestCount <= 0) {
      return;
    }
    List<Region> candidates =
        regions.stream()
            .filter(region -> !watchesByRegionId.containsKey(region.id()))
            .filter(region -> VehicleRange.findInRegion(region, table).getVehicleCount() >= 2)
            .sorted(Comparator.comparingLong(Region::sizeBytes))
            .toList();
    // HBase does not split a region that holds references.
    List<Region> compactedCandidates =
        candidates.stream().filter(region -> region.referenceCount() == 0).toList();
    candidates = compactedCandidates.isEmpty() ? candidates : compactedCandidates;
    // The median is a typical region, and leaves the larger ones to split by size.
    candidates.stream()
        .skip(candidates.size() / 2)
        .limit(newRequestCount)
        .forEach(
            region ->
                startWatch(region, VehicleRange.findInRegion(region, table).getMiddleKey(table)));
  }

  private void sendRequests() {
    for (Watch watch : watchesByRegionId.values()) {
      if (watch.splitKey != null && watch.request == null && watch.coversSplit) {
        // The probe stops with the split, since the next poll may be seconds away.
        watch.request =
            driver
                .splitRegion(options.tableName, watch.region, watch.splitKey)
                .thenRun(watch.probe::stop);
      }
    }
  }

  private long countRequests() {
    return watchesByRegionId.values().stream().filter(watch -> watch.splitKey != null).count();
  }

  private void startWatch(Region region, byte @Nullable [] splitKey) {
    StallProbe probe =
        new StallProbe(table, connection, VehicleRange.findInRegion(region, table), random.split());
    Watch watch = new Watch(region, probe, executor, splitKey);
    watchesByRegionId.put(region.id(), watch);
    runningProbes.add(watch.longestGapNanos);
  }

  private void stopWatch(Watch watch) {
    watchesByRegionId.remove(watch.region.id());
    watch.probe.stop();
  }

  /** Call after {@link #monitorSplits} has returned. */
  void addFigures(Report report) {
    Latencies stalls = new Latencies();
    measuredCounters.stallNanos.forEach(nanos -> stalls.recordSuccess(nanos.join(), 0));
    report.addCount("initial_region_count", initialRegionCount);
    report.addCount("warmup_split_count", warmupCounters.splitCount);
    report.addCount("split_count", measuredCounters.splitCount);
    report.addCount(
        "size_split_count", measuredCounters.splitCount - measuredCounters.requestedCount);
    report.addCount("requested_split_count", measuredCounters.requestedCount);
    report.addCount("failed_split_request_count", measuredCounters.failedRequestCount);
    report.addCount("probed_split_count", stalls.getSuccessCount());
    report.addCount("probed_size_split_count", measuredCounters.probedSizeSplitCount);
    stalls.addPercentiles(report, "split_stall");
  }
}
