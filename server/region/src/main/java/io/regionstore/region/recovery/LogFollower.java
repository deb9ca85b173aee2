package io.regionstore.region.recovery;

import io.regionstore.metadata.CopyCoverage;
import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ShipRowsRequest;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this host's copies of other hosts' logs. A copy only shortens a takeover, so it uses the
 * memtable memory that the host's own regions leave free, and is dropped when they need it. Owned
 * by the event loop.
 */
public final class LogFollower {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration COPY_TIMEOUT = FollowerStream.KEEPALIVE_INTERVAL.multipliedBy(4);

  /** Below the shares of the memtable memory at which writes yield and replays spill. */
  private static final double MAX_MEMTABLE_SHARE = 0.8;

  private final HostContext host;
  private final long maxBacklogBytes;
  private final long maxMemoryBytes;
  private final Map<Long, LogCopy> copiesByLogId = new TreeMap<>();
  private final AtomicLong insertingBytes = new AtomicLong();
  private long openedRegionCount;

  public LogFollower(HostContext host) {
    this.host = host;
    maxBacklogBytes = host.getShardLimitBytes(host.settings().get(RegionSettings.FOLLOWER_BACKLOG));
    maxMemoryBytes = host.settings().get(RegionSettings.MEMTABLE_MEMORY);
  }

  public void start() {
    host.repeatWhileRunning(CHECK_INTERVAL, this::dropExpiredAndExcessCopies);
  }

  /** Extends a copy, or throws {@code UNAVAILABLE}, which ends the owner's stream. */
  public void addRows(ShipRowsRequest request) {
    long logId = request.getLogId();
    LogCopy copy = copiesByLogId.get(logId);
    if (copy == null || request.getStreamId() > copy.getStreamId()) {
      dropCopy(logId);
      copy = new LogCopy(host, logId, request.getStreamId(), insertingBytes);
    }
    if (!copy.isContinuedBy(request)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "no copy of logId=%d ends before streamId=%d and sequence=%d"
              .formatted(logId, request.getStreamId(), request.getSequence()));
    }
    copiesByLogId.put(logId, copy);
    copy.addRows(request);
    if (isMemoryExceeded()) {
      dropCopy(logId);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s has no space for a copy of logId=%d"
              .formatted(RegionSettings.MEMTABLE_MEMORY.key(), logId));
    }
    copy.insertRows(maxBacklogBytes);
  }

  /** Starts to build the memtables of the copy of {@code logId}, and returns its ranges. */
  public FollowedRanges prepareTakeover(long logId) {
    LogCopy copy = findInsertableCopy(logId);
    if (copy == null) {
      return FollowedRanges.getDefaultInstance();
    }
    copy.insertRows(/* maxPendingBytes= */ 0);
    return copy.getRanges();
  }

  /** Returns a test of whether a present copy covers a region. */
  Predicate<RegionRecord> createCoverageTest() {
    List<CopyCoverage> coverages =
        copiesByLogId.values().stream().map(LogCopy::createCoverage).toList();
    return record -> coverages.stream().anyMatch(coverage -> coverage.coversRegion(record));
  }

  public void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "follower.backlog.bytes",
        "Rows of other servers that await a takeover or their flush",
        (double) getPendingBytes());
    sink.addCounter(
        "follower.opened.regions",
        "Regions that were taken over from a copy",
        (double) openedRegionCount);
  }

  void recordOpenedRegions(int regionCount) {
    openedRegionCount += regionCount;
  }

  /** Returns the size of the copied rows that are in no memtable. */
  private long getPendingBytes() {
    return copiesByLogId.values().stream().mapToLong(LogCopy::getPendingBytes).sum();
  }

  /** Removes the copy of {@code logId} if it covers all {@code regions}. The caller releases it. */
  @Nullable LogCopy takeCopy(long logId, List<Region> regions) {
    LogCopy copy = findInsertableCopy(logId);
    return copy != null
            && regions.stream().map(Region::getRecord).allMatch(copy.createCoverage()::coversRegion)
        ? copiesByLogId.remove(logId)
        : null;
  }

  /** Returns the copy of {@code logId}, or drops it if its rows do not fit once decompressed. */
  private @Nullable LogCopy findInsertableCopy(long logId) {
    LogCopy copy = copiesByLogId.get(logId);
    if (copy != null
        && copy.getPendingBytes() > 0
        && getUsedBytes() - copy.getStoredBytes() + copy.getPendingBytes() > maxMemoryBytes) {
      dropCopy(logId);
      return null;
    }
    return copy;
  }

  private long getUsedBytes() {
    return host.engine().getMemtableBytes()
        + insertingBytes.get()
        + copiesByLogId.values().stream().mapToLong(LogCopy::getStoredBytes).sum();
  }

  private void dropExpiredAndExcessCopies() {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    new TreeMap<>(copiesByLogId)
        .forEach(
            (logId, copy) -> {
              if (nowNanos - copy.getLastRequestNanos() > COPY_TIMEOUT.toNanos()
                  || isMemoryExceeded()) {
                dropCopy(logId);
              }
            });
  }

  private boolean isMemoryExceeded() {
    return host.engine().getMemtableBytes() > MAX_MEMTABLE_SHARE * maxMemoryBytes
        || getUsedBytes() > maxMemoryBytes;
  }

  private void dropCopy(long logId) {
    LogCopy copy = copiesByLogId.remove(logId);
    if (copy != null) {
      copy.release();
    }
  }
}
