package io.regionstore.region;

import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Decides when a host flushes, and truncates its log behind the flushes. */
final class FlushScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** Each move leaves frozen memtables in the other regions, and every read consults them. */
  private static final int MAX_FROZEN_MEMTABLES = 6;

  /** Large flushes save compaction work, which is worth a longer replay only under heavy writes. */
  private static final Duration HEAVY_WRITE_INTERVAL = Duration.ofSeconds(4);

  /**
   * A flush at full speed saturates the disks and delays the log. It writes this many times as fast
   * as its memtable filled, and at least at {@link #MIN_BYTES_PER_SECOND}.
   */
  private static final int FILL_RATE_FACTOR = 3;

  private static final long MIN_BYTES_PER_SECOND = 48 << 20;

  private final HostContext host;
  private final Flusher flusher;
  private final long flushSizeBytes;
  private final long memoryThresholdBytes;
  private final long logMaxSizeBytes;
  private final int maxConcurrentFlushes;
  private long lastTableFlushNanos;

  FlushScheduler(HostContext host, Flusher flusher) {
    this.host = host;
    this.flusher = flusher;
    lastTableFlushNanos = host.environment().getEventLoop().getMonotonicNanos();
    long memoryBytes = host.settings().get(RegionSettings.MEMTABLE_MEMORY);
    flushSizeBytes = host.settings().get(RegionSettings.FLUSH_SIZE);
    // The other half takes the writes that arrive during the flush.
    memoryThresholdBytes = memoryBytes / 2;
    logMaxSizeBytes = host.settings().get(RegionSettings.LOG_MAX_SIZE);
    maxConcurrentFlushes = host.settings().get(RegionSettings.MAX_CONCURRENT_FLUSHES);
  }

  void start() {
    host.repeatWhileRunning(
        CHECK_INTERVAL,
        () -> {
          truncateLog();
          startFlushes();
        });
  }

  /** Every region pins the log by itself, also while it is offline or lost. */
  private void truncateLog() {
    long lastUnneededLsn = host.log().getLastLsn();
    for (Region region : host.regions().listAll()) {
      lastUnneededLsn = Math.min(lastUnneededLsn, region.getOldestUnflushedLsn() - 1);
    }
    host.log().truncateThrough(lastUnneededLsn);
  }

  private void startFlushes() {
    long elapsedNanos = host.environment().getEventLoop().getMonotonicNanos() - lastTableFlushNanos;
    boolean isWrittenHeavily = elapsedNanos < HEAVY_WRITE_INTERVAL.toNanos();
    long memtableLimitBytes = isWrittenHeavily ? flushSizeBytes : flushSizeBytes / 2;
    long truncationLsn = host.log().findTruncationLsn(logMaxSizeBytes);
    List<List<Region>> tables =
        host.regions().listTableIds().stream()
            .map(tableId -> host.regions().getRanges(tableId).getValues())
            .filter(
                regions -> regions.stream().noneMatch(region -> region.getLastFlush().isRunning()))
            .toList();
    boolean isMemoryScarce =
        flusher.getRunningCount() == 0 && host.engine().getMemtableBytes() > memoryThresholdBytes;
    if (isMemoryScarce) {
      tables.stream()
          .max(Comparator.comparingLong(FlushScheduler::sumUnflushedBytes))
          .ifPresent(this::flushTable);
      return;
    }
    for (List<Region> regions : tables) {
      if (flusher.getRunningCount() >= maxConcurrentFlushes) {
        return;
      }
      if (regions.getFirst().getActiveMemtable().getSizeBytes() >= memtableLimitBytes
          || regions.stream().anyMatch(region -> region.getOldestUnflushedLsn() <= truncationLsn)) {
        flushTable(regions);
      } else {
        flushRegions(
            regions.stream().filter(FlushScheduler::hasUrgentFrozenMemtables),
            MIN_BYTES_PER_SECOND);
      }
    }
  }

  private void flushTable(List<Region> regions) {
    long tableId = regions.getFirst().getTableId();
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    double fileBytes = sumUnflushedBytes(regions) * host.engine().getStoredBytesRatio(tableId);
    double fillBytesPerSecond = 1e9 * fileBytes / Math.max(1, nowNanos - lastTableFlushNanos);
    lastTableFlushNanos = nowNanos;
    flusher.freezeTable(tableId);
    flushRegions(regions.stream(), FILL_RATE_FACTOR * fillBytesPerSecond);
  }

  private void flushRegions(Stream<Region> regions, double bytesPerSecond) {
    var throttle =
        new Throttle(
            host.environment().getEventLoop(),
            () ->
                isFlushUrgent()
                    ? Double.POSITIVE_INFINITY
                    : Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond));
    Futures.logFailure(
        flusher.flushFrozenMemtables(regions.filter(Region::isOwned).toList(), throttle),
        "A flush");
  }

  /** Writes are refused at twice the memory threshold, and at four times the log size. */
  private boolean isFlushUrgent() {
    return flusher.hasWaiter()
        || host.engine().getMemtableBytes() > memoryThresholdBytes * 3 / 2
        || host.log().getRetainedBytes() > 2 * logMaxSizeBytes;
  }

  /** A recovered memtable keeps a dead server's log alive, and lengthens the next recovery. */
  private static boolean hasUrgentFrozenMemtables(Region region) {
    return region.getRecord().getRedoPointsCount() > 1
        || region.getFrozenMemtables().size() >= MAX_FROZEN_MEMTABLES;
  }

  private static long sumUnflushedBytes(List<Region> regions) {
    return regions.stream().mapToLong(Region::getUnflushedBytes).sum();
  }
}
