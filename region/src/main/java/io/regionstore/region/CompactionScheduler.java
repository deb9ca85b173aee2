package io.regionstore.region;

import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.CompactionPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs the most useful compactions of a host, a bounded number at a time. */
final class CompactionScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Cells expire and packed files age without any change to a region's record. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(5);

  /**
   * What is due for a region whose record is at {@code recordVersion}.
   *
   * @param regionNumber orders the regions by their first assessment
   */
  private record Assessment(
      Region region,
      long regionNumber,
      long recordVersion,
      long expiryNanos,
      Optional<CompactionPlan> plan) {}

  private final HostContext host;
  private final Compactor compactor;
  private final WriteAdmission writeAdmission;
  private final RegionCursor cursor;
  private final int maxConcurrentCompactions;

  /** Planning every region after every compaction would take milliseconds of the event loop. */
  private final Map<Region, Assessment> assessmentsByRegion = new HashMap<>();

  /** The assessments with a plan that has not started, most useful first. */
  private final NavigableSet<Assessment> dueAssessments =
      new TreeSet<>(
          Comparator.<Assessment>comparingDouble(
                  assessment -> -assessment.plan.orElseThrow().priority())
              .thenComparingLong(Assessment::regionNumber));

  private final Set<Region> regionsWithTooManyFiles = new HashSet<>();
  private long dueInputBytes;
  private long nextRegionNumber;

  CompactionScheduler(HostContext host, Compactor compactor) {
    this.host = host;
    this.compactor = compactor;
    cursor = new RegionCursor(host.regions());
    writeAdmission = new WriteAdmission(host);
    maxConcurrentCompactions =
        host.settings().get(RegionSettings.AUTOMATIC_COMPACTION)
            ? host.settings().get(RegionSettings.MAX_CONCURRENT_COMPACTIONS)
            : 0;
  }

  void start() {
    host.regions().addRemovalListener(this::forgetRegion);
    host.repeatWhileRunning(CHECK_INTERVAL, this::startCompactions);
  }

  private void startCompactions() {
    cursor.takeNextRegions().forEach(this::updateAssessment);
    host.engine().setCompactionBacklog(getBacklogBytes());
    for (int count = 0;
        count < RegionCursor.REGIONS_PER_CHECK && hasFreeSlot() && !dueAssessments.isEmpty();
        count++) {
      Assessment assessment = dueAssessments.first();
      dequeueAssessment(assessment);
      if (canCompact(assessment.region) && isCurrent(assessment)) {
        startCompaction(assessment);
      } else {
        updateAssessment(assessment.region);
      }
    }
  }

  /** Compactions run at the maximum rate while a request or a region's writes wait for one. */
  private long getBacklogBytes() {
    return compactor.hasWaiter() || !regionsWithTooManyFiles.isEmpty()
        ? Long.MAX_VALUE
        : compactor.getRunningInputBytes() + dueInputBytes;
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

  private static boolean canCompact(Region region) {
    return region.isServing() && !region.getLastCompaction().isRunning();
  }

  private void updateAssessment(Region region) {
    if (region.isOwned() && writeAdmission.hasTooManyFiles(region)) {
      regionsWithTooManyFiles.add(region);
    } else {
      regionsWithTooManyFiles.remove(region);
    }
    Assessment assessment = assessmentsByRegion.get(region);
    dequeueAssessment(assessment);
    if (maxConcurrentCompactions == 0 || !canCompact(region)) {
      return;
    }
    if (assessment == null || !isCurrent(assessment)) {
      assessment =
          assessRegion(region, assessment == null ? nextRegionNumber++ : assessment.regionNumber);
      assessmentsByRegion.put(region, assessment);
    }
    if (assessment.plan.isPresent()) {
      dueAssessments.add(assessment);
      dueInputBytes += assessment.plan.get().getInputBytes();
    }
  }

  private boolean isCurrent(Assessment assessment) {
    return assessment.recordVersion == assessment.region.getRecord().getVersion()
        && host.environment().getEventLoop().getMonotonicNanos() - assessment.expiryNanos < 0;
  }

  private void dequeueAssessment(@Nullable Assessment assessment) {
    if (assessment != null && assessment.plan.isPresent() && dueAssessments.remove(assessment)) {
      dueInputBytes -= assessment.plan.get().getInputBytes();
    }
  }

  private void forgetRegion(Region region) {
    dequeueAssessment(assessmentsByRegion.remove(region));
    regionsWithTooManyFiles.remove(region);
  }

  private Assessment assessRegion(Region region, long regionNumber) {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    // The jitter spreads the regions' next assessments over time.
    long lifetimeNanos =
        host.environment().getRandom().nextLong(MAX_PLAN_AGE.toNanos() / 2, MAX_PLAN_AGE.toNanos());
    RegionRecord record = region.getRecord();
    return new Assessment(
        region,
        regionNumber,
        record.getVersion(),
        nowNanos + lifetimeNanos,
        host.engine()
            .planCompaction(
                record.getFilesList(),
                host.regions().getPackedFileUsage()::isMostlyLive,
                host.getSchema(region.getTableId()),
                host.cluster().getClusterTimeMicros()));
  }
}
