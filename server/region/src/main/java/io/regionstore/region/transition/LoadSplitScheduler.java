package io.regionstore.region.transition;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits a region that causes most of a busy host's load, so that the balancer can move half of it.
 *
 * <p>It samples the region's keys for two intervals, and splits at the median of the first only if
 * that also divides the second. One hot row, or keys that ascend, therefore cause no split.
 */
public final class LoadSplitScheduler {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final double MIN_SHARE_OF_HOST = 0.6;
  private static final double MIN_SHARE_OF_DAUGHTER = 0.25;

  private final HostContext host;
  private final Splitter splitter;
  private final Supplier<Integer> minOperationsPerSecond;
  private final Supplier<Integer> maxRegionCount;
  private Map<Long, Long> operationCountsByRegionId = Map.of();
  private @Nullable Region sampledRegion;
  private List<ByteString> previousKeys = List.of();

  public LoadSplitScheduler(HostContext host, Splitter splitter) {
    this.host = host;
    this.splitter = splitter;
    minOperationsPerSecond = host.settings().watchValue(RegionSettings.SPLIT_LOAD);
    maxRegionCount = host.settings().watchValue(RegionSettings.LOAD_SPLIT_MAX_REGION_COUNT);
  }

  public void start() {
    host.repeatWhileRunning(INTERVAL, this::checkLoad);
  }

  private void checkLoad() {
    Region hotRegion = findHotRegion();
    List<ByteString> keys =
        sampledRegion == null ? List.of() : sampledRegion.getLoad().stopSampling();
    if (hotRegion == null || !hotRegion.equals(sampledRegion)) {
      keys = List.of();
    } else if (hotRegion.isOnline() && !previousKeys.isEmpty()) {
      splitIfDivided(hotRegion, previousKeys.get(previousKeys.size() / 2), keys);
    }
    previousKeys = keys;
    sampledRegion = hotRegion;
    if (hotRegion != null) {
      hotRegion.getLoad().startSampling(host.environment().getRandom());
    }
  }

  private void splitIfDivided(Region region, ByteString splitKey, List<ByteString> keys) {
    long lowerCount =
        keys.stream().filter(key -> KeyRange.KEY_ORDER.compare(key, splitKey) < 0).count();
    if (Math.min(lowerCount, keys.size() - lowerCount) > MIN_SHARE_OF_DAUGHTER * keys.size()
        && region.getRange().contains(splitKey)
        && !splitKey.equals(region.getRange().start())) {
      Futures.logFailure(
          splitter.splitAtKey(region, splitKey, RegionBoundary.Cause.LOAD),
          "The split of the hot " + region);
    }
  }

  private @Nullable Region findHotRegion() {
    var newCounts = new HashMap<Long, Long>();
    Region busiestRegion = null;
    long busiestCount = 0;
    long totalCount = 0;
    for (Region region : host.regions().listAll()) {
      long count = region.getLoad().getOperationCount();
      long intervalCount =
          Math.max(0, count - operationCountsByRegionId.getOrDefault(region.getId(), 0L));
      newCounts.put(region.getId(), count);
      totalCount += intervalCount;
      if (intervalCount > busiestCount) {
        busiestRegion = region;
        busiestCount = intervalCount;
      }
    }
    operationCountsByRegionId = newCounts;
    return busiestRegion != null
            && busiestCount
                >= Math.max(
                    (double) minOperationsPerSecond.get() * INTERVAL.toSeconds(),
                    MIN_SHARE_OF_HOST * totalCount)
            && canSplitByLoad(busiestRegion)
        ? busiestRegion
        : null;
  }

  /** A table without a size limit, such as the metadata table, is to stay as it is. */
  private boolean canSplitByLoad(Region region) {
    return !host.hasRestriction(GrowthRestriction.NO_SPLITS)
        && host.getSchema(region.getTableId()).getMaxRegionSizeBytes() != Long.MAX_VALUE
        && host.regions().getRanges(region.getTableId()).getValues().size() < maxRegionCount.get();
  }
}
