package io.regionstore.region;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.CompactionPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Runs the most useful compactions of a host, a bounded number at a time. */
final class CompactionScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Cells expire and packed files age without any change to a region's record. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(5);

  private static final Duration MAX_LIVE_BYTES_AGE = Duration.ofSeconds(1);

  /** What is due for a region whose record is at {@code recordVersion}. */
  private record Assessment(
      Region region, long recordVersion, long expiryNanos, Optional<CompactionPlan> plan) {}

  private final HostContext host;
  private final Compactor compactor;
  private final WriteAdmission writeAdmission;
  private final int maxConcurrentCompactions;

  /** Planning every region after every compaction would take milliseconds of the event loop. */
  private Map<Long, Assessment> assessmentsByRegionId = Map.of();

  private Map<Long, Long> liveBytesByFileId = Map.of();
  private long liveBytesExpiryNanos;

  CompactionScheduler(HostContext host, Compactor compactor) {
    this.host = host;
    this.compactor = compactor;
    writeAdmission = new WriteAdmission(host);
    maxConcurrentCompactions =
        host.settings().get(RegionSettings.AUTOMATIC_COMPACTION)
            ? host.settings().get(RegionSettings.MAX_CONCURRENT_COMPACTIONS)
            : 0;
  }

  void start() {
    host.repeatWhileRunning(CHECK_INTERVAL, this::startCompactions);
  }

  private void startCompactions() {
    if (maxConcurrentCompactions > 0) {
      updateAssessments();
    }
    host.engine().setCompactionBacklog(getBacklogBytes());
    if (!hasFreeSlot()) {
      return;
    }
    assessmentsByRegionId.values().stream()
        .filter(assessment -> assessment.plan.isPresent())
        .sorted(Comparator.comparingDouble(assessment -> -assessment.plan.orElseThrow().priority()))
        .toList()
        .forEach(
            assessment -> {
              if (hasFreeSlot()) {
                startCompaction(assessment);
              }
            });
  }

  /** Compactions run at the maximum rate while a request or a region's writes wait for one. */
  private long getBacklogBytes() {
    if (compactor.hasWaiter()
        || host.regions().listAll().stream().anyMatch(writeAdmission::hasTooManyFiles)) {
      return Long.MAX_VALUE;
    }
    return compactor.getRunningInputBytes()
        + assessmentsByRegionId.values().stream()
            .mapToLong(assessment -> assessment.plan.map(CompactionPlan::getInputBytes).orElse(0L))
            .sum();
  }

  private boolean hasFreeSlot() {
    return compactor.getUsedSlotCount() < maxConcurrentCompactions;
  }

  /**
   * Starts the next as soon as this one has succeeded. After a failure, the periodic check does.
   */
  private void startCompaction(Assessment assessment) {
    Futures.logFailure(
        compactor
            .startCompaction(assessment.region, assessment.plan.orElseThrow())
            .thenRunAsync(this::startCompactions, host.environment().getEventLoop()),
        "The compaction of " + assessment.region);
  }

  private void updateAssessments() {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    var updated = new LinkedHashMap<Long, Assessment>();
    for (Region region : host.regions().listAll()) {
      if (region.isServing() && !region.getLastCompaction().isRunning()) {
        Assessment known = assessmentsByRegionId.get(region.getId());
        boolean isCurrent =
            known != null
                && known.recordVersion == region.getRecord().getVersion()
                && nowNanos - known.expiryNanos < 0;
        updated.put(
            region.getId(), known != null && isCurrent ? known : assessRegion(region, nowNanos));
      }
    }
    assessmentsByRegionId = updated;
  }

  /** Returns the bytes of a packed file that this host's regions used at most a second ago. */
  private long getLiveBytes(long fileId, long nowNanos) {
    if (liveBytesByFileId.isEmpty() || nowNanos - liveBytesExpiryNanos >= 0) {
      liveBytesExpiryNanos = nowNanos + MAX_LIVE_BYTES_AGE.toNanos();
      liveBytesByFileId =
          host.regions().listAll().stream()
              .flatMap(region -> region.getRecord().getFilesList().stream())
              .filter(FileReference::hasPackedAtMicros)
              .collect(
                  Collectors.groupingBy(
                      FileReference::getFileId,
                      Collectors.summingLong(FileReference::getSizeEstimateBytes)));
    }
    return liveBytesByFileId.getOrDefault(fileId, 0L);
  }

  private Assessment assessRegion(Region region, long nowNanos) {
    // The jitter spreads the regions' next assessments over time.
    long lifetimeNanos =
        host.environment().getRandom().nextLong(MAX_PLAN_AGE.toNanos() / 2, MAX_PLAN_AGE.toNanos());
    RegionRecord record = region.getRecord();
    return new Assessment(
        region,
        record.getVersion(),
        nowNanos + lifetimeNanos,
        host.engine()
            .planCompaction(
                record.getFilesList(),
                file -> 2 * getLiveBytes(file.getFileId(), nowNanos) >= file.getPackedSizeBytes(),
                host.getSchema(region.getTableId()),
                host.cluster().getClusterTimeMicros()));
  }
}
