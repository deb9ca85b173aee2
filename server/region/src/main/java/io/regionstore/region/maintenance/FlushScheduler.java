package io.regionstore.region.maintenance;

import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.region.commit.FlushBatches;
import io.regionstore.region.core.CheckTimer;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionCursor;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.SpillSpace;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.Memtable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Decides when a host flushes, and truncates its log behind the flushes. */
public final class FlushScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** The number of checks while the log grows by the smallest of the limits that cause a flush. */
  private static final int CHECKS_PER_LIMIT = 256;

  /** Each move leaves frozen memtables in the other regions, and every read consults them. */
  private static final int MAX_FROZEN_MEMTABLES = 6;

  /**
   * Large flushes save compaction work, which justifies a longer replay only under heavy writes.
   */
  private static final Duration HEAVY_WRITE_INTERVAL = Duration.ofSeconds(4);

  /**
   * A flush at full speed saturates the disks and delays the log. It writes this many times as fast
   * as its memtable filled, and at least at {@link #MIN_BYTES_PER_SECOND}.
   */
  private static final int FILL_RATE_FACTOR = 3;

  private static final long MIN_BYTES_PER_SECOND = 48 << 20;

  /** Regions of one table in key order: all idle ones if {@code freezesTable}. */
  private record TableFlush(List<Region> regions, boolean freezesTable) {
    long getTableId() {
      return regions.getFirst().getTableId();
    }

    long sumUnflushedBytes() {
      return regions.stream().mapToLong(Region::getUnflushedBytes).sum();
    }
  }

  private final HostContext host;
  private final Flusher flusher;
  private final SpillSpace spillSpace;
  private final long flushSizeBytes;
  private final long memoryThresholdBytes;
  private final long logMaxSizeBytes;
  private final Supplier<Integer> maxConcurrentFlushes;

  /** The tables of this scheduler's running flushes. Other flushes delay only their own regions. */
  private final Set<Long> flushingTableIds = new HashSet<>();

  private int runningBatchCount;
  private long lastTableFlushNanos;

  /** A check visits every region, so a host with thousands of them skips intervals. */
  private int intervalCountSinceCheck;

  public FlushScheduler(HostContext host, Flusher flusher, SpillSpace spillSpace) {
    this.host = host;
    this.spillSpace = spillSpace;
    this.flusher = flusher;
    lastTableFlushNanos = host.environment().getEventLoop().getMonotonicNanos();
    long memoryBytes = host.settings().get(RegionSettings.MEMTABLE_MEMORY);
    flushSizeBytes = host.settings().get(RegionSettings.FLUSH_SIZE);
    // The other half takes the writes that arrive during the flush.
    memoryThresholdBytes = memoryBytes / 2;
    logMaxSizeBytes = host.settings().get(RegionSettings.LOG_MAX_SIZE);
    maxConcurrentFlushes = host.settings().watchValue(RegionSettings.MAX_CONCURRENT_FLUSHES);
  }

  public void start() {
    host.startCheckTimer(CHECK_INTERVAL, this::runCheck);
  }

  private long runCheck() {
    intervalCountSinceCheck++;
    if (intervalCountSinceCheck * RegionCursor.REGIONS_PER_CHECK < host.regions().getRegionCount()
        && (flusher.getRunningCount() > 0 || !isFlushUrgent())) {
      return CheckTimer.WORK_PENDING;
    }
    intervalCountSinceCheck = 0;
    truncateLog();
    if (host.hasRestriction(GrowthRestriction.NO_FLUSHES)) {
      startEmptyFlushes();
      return CheckTimer.WORK_PENDING;
    }
    startFlushes();
    if (flusher.getRunningCount() > 0 || !host.regions().areAllOnline()) {
      return CheckTimer.WORK_PENDING;
    }
    long minLimitBytes =
        Math.min(flushSizeBytes, Math.min(getFlushThresholdBytes(), logMaxSizeBytes));
    return Math.ceilDiv(minLimitBytes, CHECKS_PER_LIMIT);
  }

  /** As the disks fill, the memtables shrink with the host's share of the space for recovery. */
  private long getFlushThresholdBytes() {
    long diskThresholdBytes = spillSpace.getEqualShareBytes() / 2;
    return diskThresholdBytes == 0
        ? memoryThresholdBytes
        : Math.min(memoryThresholdBytes, diskThresholdBytes);
  }

  /** Every region pins the log by itself, also while it is offline or lost. */
  private void truncateLog() {
    long lastUnneededLsn = host.log().getLastLsn();
    for (Region region : host.regions().listAll()) {
      lastUnneededLsn = Math.min(lastUnneededLsn, region.getOldestUnflushedLsn() - 1);
    }
    host.log().truncateThrough(lastUnneededLsn);
  }

  /** Small tables share a job, so that they cost no more files and commits than small regions. */
  private void startFlushes() {
    List<List<Region>> tables =
        host.regions().listTables().stream()
            .filter(regions -> !flushingTableIds.contains(regions.getFirst().getTableId()))
            .map(Flusher::selectIdleRegions)
            .filter(regions -> !regions.isEmpty())
            .toList();
    boolean isMemoryScarce =
        runningBatchCount == 0 && host.engine().getMemtableBytes() > getFlushThresholdBytes();
    List<TableFlush> largestTables = isMemoryScarce ? selectLargestTables(tables) : List.of();
    List<TableFlush> flushes = largestTables.isEmpty() ? selectDueFlushes(tables) : largestTables;
    for (List<TableFlush> batch : FlushBatches.partition(flushes, TableFlush::sumUnflushedBytes)) {
      if (runningBatchCount < maxConcurrentFlushes.get()) {
        startBatch(batch);
      }
    }
  }

  /** These add no reference, so the master admits them. They release the earlier owners' logs. */
  private void startEmptyFlushes() {
    if (runningBatchCount > 0) {
      return;
    }
    List<TableFlush> flushes =
        host.regions().listTables().stream()
            .map(Flusher::selectIdleRegions)
            .map(
                regions ->
                    regions.stream()
                        .filter(Region::isOwned)
                        .filter(Region::hasOnlyEmptyMemtablesToFlush)
                        .toList())
            .filter(regions -> !regions.isEmpty())
            .map(regions -> new TableFlush(regions, /* freezesTable= */ false))
            .toList();
    if (!flushes.isEmpty()) {
      startBatch(flushes);
    }
  }

  /** Returns the largest tables that together hold half of the memory of {@code tables}. */
  private List<TableFlush> selectLargestTables(List<List<Region>> tables) {
    record Candidate(List<Region> regions, long memoryBytes) {}
    List<Candidate> candidates =
        tables.stream()
            .map(regions -> new Candidate(regions, sumMemtableBytes(regions)))
            .sorted(Comparator.comparingLong(Candidate::memoryBytes).reversed())
            .toList();
    long totalBytes = candidates.stream().mapToLong(Candidate::memoryBytes).sum();
    if (totalBytes < Math.max(1, getFlushThresholdBytes() / 8)) {
      return List.of(); // Replays hold the memory, and flushes would only write tiny files.
    }
    var flushes = new ArrayList<TableFlush>();
    for (long selectedBytes = 0; 2 * selectedBytes < totalBytes; ) {
      Candidate candidate = candidates.get(flushes.size());
      flushes.add(new TableFlush(candidate.regions, /* freezesTable= */ true));
      selectedBytes += candidate.memoryBytes;
    }
    return flushes;
  }

  private List<TableFlush> selectDueFlushes(List<List<Region>> tables) {
    long elapsedNanos = host.environment().getEventLoop().getMonotonicNanos() - lastTableFlushNanos;
    boolean isWrittenHeavily = elapsedNanos < HEAVY_WRITE_INTERVAL.toNanos();
    long memtableLimitBytes = isWrittenHeavily ? flushSizeBytes : flushSizeBytes / 2;
    long truncationLsn = host.log().findTruncationLsn(logMaxSizeBytes);
    var flushes = new ArrayList<TableFlush>();
    for (List<Region> regions : tables) {
      boolean isTableDue =
          regions.getFirst().getActiveMemtable().getSizeBytes() >= memtableLimitBytes;
      var urgentRegions = new ArrayList<Region>();
      for (Region region : regions) {
        isTableDue |= region.getOldestUnflushedLsn() <= truncationLsn;
        if (hasUrgentFrozenMemtables(region)) {
          urgentRegions.add(region);
        }
      }
      if (isTableDue || !urgentRegions.isEmpty()) {
        flushes.add(new TableFlush(isTableDue ? regions : urgentRegions, isTableDue));
      }
    }
    return flushes;
  }

  private void startBatch(List<TableFlush> batch) {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    long fillNanos = Math.max(1, nowNanos - lastTableFlushNanos);
    double fileBytes = 0;
    for (TableFlush flush : batch) {
      if (flush.freezesTable) {
        fileBytes +=
            flush.sumUnflushedBytes() * host.engine().getStoredBytesRatio(flush.getTableId());
        lastTableFlushNanos = nowNanos;
        flusher.freezeTable(flush.getTableId());
      }
    }
    List<Long> tableIds = batch.stream().map(TableFlush::getTableId).toList();
    flushingTableIds.addAll(tableIds);
    runningBatchCount++;
    Futures.logFailure(
        flushRegions(
                batch.stream().flatMap(flush -> flush.regions.stream()),
                FILL_RATE_FACTOR * 1e9 * fileBytes / fillNanos)
            .whenComplete(
                (_, _) -> {
                  tableIds.forEach(flushingTableIds::remove);
                  runningBatchCount--;
                }),
        "A flush");
  }

  private CompletableFuture<Void> flushRegions(Stream<Region> regions, double bytesPerSecond) {
    var throttle =
        new Throttle(
            host.environment().getEventLoop(),
            () ->
                isFlushUrgent()
                    ? Double.POSITIVE_INFINITY
                    : Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond));
    return Futures.invoke(
        () -> flusher.flushFrozenMemtables(regions.filter(Region::isOwned).toList(), throttle));
  }

  /** Writes are rejected at twice the memory threshold, and at four times the log size. */
  private boolean isFlushUrgent() {
    return flusher.hasWaiter()
        || host.engine().getMemtableBytes() > getFlushThresholdBytes() * 3 / 2
        || host.log().getRetainedBytes() > 2 * logMaxSizeBytes;
  }

  /** A recovered memtable keeps a dead server's log alive, and lengthens the next recovery. */
  private static boolean hasUrgentFrozenMemtables(Region region) {
    return region.getFrozenMemtableCount() >= MAX_FROZEN_MEMTABLES
        || (region.getFrozenMemtableCount() > 0 && region.getRecord().getRedoPointsCount() > 1);
  }

  private static long sumMemtableBytes(List<Region> regions) {
    var memtables = new HashSet<Memtable>();
    regions.forEach(region -> memtables.addAll(region.getMemtables()));
    return memtables.stream().mapToLong(Memtable::getSizeBytes).sum();
  }
}
