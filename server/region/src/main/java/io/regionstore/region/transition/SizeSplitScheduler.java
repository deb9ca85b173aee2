package io.regionstore.region.transition;

import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.region.core.CheckTimer;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionCursor;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Splits the regions that have outgrown their table's limit, a bounded number at a time. */
public final class SizeSplitScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** The number of checks while the log grows by the smallest size limit of the host's tables. */
  private static final int CHECKS_PER_LIMIT = 256;

  private static final Duration DELAY_AFTER_FAILED_SPLIT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_SPLITS = 4;

  /** Identifies the content of a region. A write changes it, at the latest by its flush. */
  private record Revision(long recordVersion, long sizeBytes) {
    Revision(Region region) {
      this(region.getRecord().getVersion(), region.estimateSizeBytes());
    }
  }

  private final HostContext host;
  private final Splitter splitter;
  private final RegionCursor cursor;
  private final Set<Long> postponedRegionIds = new HashSet<>();

  /** Orders the regions by their last failed split, so that those that keep failing starve none. */
  private final Map<Region, Long> failureNumbersByRegion = new HashMap<>();

  /** The revision at which a region had fewer than two rows. */
  private final Map<Region, Revision> indivisibleRevisionsByRegion = new HashMap<>();

  private long failureCount;

  public SizeSplitScheduler(HostContext host, Splitter splitter) {
    this.host = host;
    this.splitter = splitter;
    cursor = new RegionCursor(host.regions());
  }

  public void start() {
    host.regions().addRemovalListener(failureNumbersByRegion::remove);
    host.regions().addRemovalListener(indivisibleRevisionsByRegion::remove);
    host.startCheckTimer(CHECK_INTERVAL, this::runCheck);
  }

  private long runCheck() {
    startSplits();
    if (host.hasRestriction(GrowthRestriction.NO_SPLITS)
        || !postponedRegionIds.isEmpty()
        || !cursor.hasCheckedAllRegions()) {
      return CheckTimer.WORK_PENDING;
    }
    long minLimitBytes = Long.MAX_VALUE;
    for (long tableId : host.regions().listTableIds()) {
      minLimitBytes = Math.min(minLimitBytes, host.getSchema(tableId).getMaxRegionSizeBytes());
    }
    return Math.ceilDiv(minLimitBytes, CHECKS_PER_LIMIT);
  }

  private void startSplits() {
    if (host.hasRestriction(GrowthRestriction.NO_SPLITS)) {
      return;
    }
    cursor.takeNextRegions().stream()
        .filter(this::isSplitDue)
        .sorted(Comparator.comparing(region -> failureNumbersByRegion.getOrDefault(region, 0L)))
        .limit(Math.max(0, MAX_CONCURRENT_SPLITS - splitter.getRunningCount()))
        .toList()
        .forEach(this::startSplit);
  }

  private boolean isSplitDue(Region region) {
    return region.isOnline()
        && region.estimateSizeBytes() > host.getSchema(region.getTableId()).getMaxRegionSizeBytes()
        && !postponedRegionIds.contains(region.getId())
        && !new Revision(region).equals(indivisibleRevisionsByRegion.get(region));
  }

  private void startSplit(Region region) {
    EventLoop loop = host.environment().getEventLoop();
    var revision = new Revision(region);
    CompletableFuture<Void> split =
        splitter
            .splitAtMedian(region)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    recordFailure(region, revision, failure);
                    postponedRegionIds.add(region.getId());
                    loop.schedule(
                        DELAY_AFTER_FAILED_SPLIT, () -> postponedRegionIds.remove(region.getId()));
                  }
                });
    Futures.logFailure(split.thenRunAsync(this::startSplits, loop), "The split of " + region);
  }

  private void recordFailure(Region region, Revision revision, Throwable failure) {
    if (region.isOwned()) {
      failureNumbersByRegion.put(region, ++failureCount);
      if (StoreException.getCode(failure) == ErrorCode.INVALID_ARGUMENT) {
        indivisibleRevisionsByRegion.put(region, revision);
      }
    }
  }
}
