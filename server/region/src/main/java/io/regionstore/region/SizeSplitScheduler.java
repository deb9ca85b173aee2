package io.regionstore.region;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Splits the regions that have outgrown their table's limit, a bounded number at a time. */
final class SizeSplitScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** The number of checks while the log grows by the smallest size limit of the host's tables. */
  private static final int CHECKS_PER_LIMIT = 256;

  private static final Duration DELAY_AFTER_FAILED_SPLIT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_SPLITS = 4;

  private final HostContext host;
  private final Splitter splitter;
  private final RegionCursor cursor;
  private final Set<Long> postponedRegionIds = new HashSet<>();

  SizeSplitScheduler(HostContext host, Splitter splitter) {
    this.host = host;
    this.splitter = splitter;
    cursor = new RegionCursor(host.regions());
  }

  void start() {
    host.startCheckTimer(CHECK_INTERVAL, this::runCheck);
  }

  private long runCheck() {
    startSplits();
    if (!postponedRegionIds.isEmpty() || !cursor.hasCheckedAllRegions()) {
      return CheckTimer.WORK_PENDING;
    }
    long minLimitBytes = Long.MAX_VALUE;
    for (long tableId : host.regions().listTableIds()) {
      minLimitBytes = Math.min(minLimitBytes, host.getSchema(tableId).getMaxRegionSizeBytes());
    }
    return Math.ceilDiv(minLimitBytes, CHECKS_PER_LIMIT);
  }

  private void startSplits() {
    cursor.takeNextRegions().stream()
        .filter(this::isSplitDue)
        .limit(Math.max(0, MAX_CONCURRENT_SPLITS - splitter.getRunningCount()))
        .toList()
        .forEach(this::startSplit);
  }

  private boolean isSplitDue(Region region) {
    return region.isOnline()
        && region.estimateSizeBytes() > host.getSchema(region.getTableId()).getMaxRegionSizeBytes()
        && !postponedRegionIds.contains(region.getId());
  }

  private void startSplit(Region region) {
    EventLoop loop = host.environment().getEventLoop();
    CompletableFuture<Void> split =
        splitter
            .splitAtMedian(region)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    postponedRegionIds.add(region.getId());
                    loop.schedule(
                        DELAY_AFTER_FAILED_SPLIT, () -> postponedRegionIds.remove(region.getId()));
                  }
                });
    Futures.logFailure(split.thenRunAsync(this::startSplits, loop), "The split of " + region);
  }
}
