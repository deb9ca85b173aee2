package io.regionstore.region.maintenance;

import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.CheckTimer;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionCursor;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.region.maintenance.CompactionQueue.Assessment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.storage.CompactionPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the most useful compactions of a host, a bounded number at a time. */
public final class CompactionScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Cells expire and packed files age without any change to a region's record. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(5);

  /**
   * A busy server starts deferrable merges only above this many files per region. That keeps the
   * count level while splits multiply the regions. See journal/decisions/file-count-target.md.
   */
  private static final int TARGET_MEAN_FILE_COUNT = 16;

  /** Planning takes time for each family of each file, and a record has bytes for each. */
  private static final long RECORD_BYTES_PER_CHECK = 4 << 20;

  private final HostContext host;
  private final Compactor compactor;
  private final WriteAdmission writeAdmission;
  private final RegionCursor cursor;
  private final Supplier<Boolean> isEnabled;
  private final Supplier<Integer> maxConcurrentCompactions;
  private final Supplier<Integer> maxDeferredReferenceCount;

  /** Planning every region after every compaction would take milliseconds of the event loop. */
  private final Map<Region, Assessment> assessmentsByRegion = new HashMap<>();

  private final CompactionQueue duePlans = new CompactionQueue();
  private final CompactionQueue deferredMerges = new CompactionQueue();
  private final CompactionQueue deferredRewrites = new CompactionQueue();

  private final Set<Region> regionsNearFileLimit = new HashSet<>();

  private long nextRegionNumber;

  public CompactionScheduler(HostContext host, Compactor compactor, WriteAdmission writeAdmission) {
    this.host = host;
    this.compactor = compactor;
    cursor = new RegionCursor(host.regions());
    this.writeAdmission = writeAdmission;
    maxDeferredReferenceCount = host.settings().watchValue(RegionSettings.MAX_DEFERRED_REFERENCES);
    isEnabled = host.settings().watchValue(RegionSettings.AUTOMATIC_COMPACTION);
    maxConcurrentCompactions =
        host.settings().watchValue(RegionSettings.MAX_CONCURRENT_COMPACTIONS);
  }

  public void start() {
    host.engine().setLogDelaySource(host.log()::getAppendDelayNanos);
    host.regions().addRemovalListener(this::forgetRegion);
    host.startCheckTimer(CHECK_INTERVAL, this::runCheck);
  }

  public void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "compaction.backlog.bytes",
        "The input of running, due and deferred compactions",
        (double)
            (compactor.getRunningInputBytes()
                + duePlans.getInputBytes()
                + deferredMerges.getInputBytes()
                + deferredRewrites.getInputBytes()));
  }

  /** Writes change no plan until their flush commits. */
  private long runCheck() {
    startCompactions();
    boolean isIdle =
        compactor.getUsedSlotCount() == 0
            && !compactor.hasWaiter()
            && findStartablePlan().isEmpty()
            && cursor.hasCheckedAllRegions();
    return isIdle ? Long.MAX_VALUE : CheckTimer.WORK_PENDING;
  }

  private void startCompactions() {
    cursor.takeNextRegions(RECORD_BYTES_PER_CHECK).forEach(this::updateAssessment);
    host.engine().setCompactionBacklog(getBacklogBytes());
    for (int count = 0; count < RegionCursor.REGIONS_PER_CHECK && hasFreeSlot(); count++) {
      Assessment assessment = findStartablePlan().orElse(null);
      if (assessment == null) {
        return;
      }
      dequeueAssessment(assessment);
      if (canCompact(assessment.region()) && isCurrent(assessment)) {
        startCompaction(assessment);
      } else {
        updateAssessment(assessment.region());
      }
    }
  }

  /**
   * Compactions run at the maximum rate while a request waits for one, writes are restricted, or a
   * region near its file limit needs one. The backlog has only one plan per region, so it
   * understates that region's.
   */
  private long getBacklogBytes() {
    return compactor.hasWaiter()
            || host.hasRestriction(GrowthRestriction.NO_WRITES)
            || regionsNearFileLimit.stream().anyMatch(this::hasPlan)
        ? Long.MAX_VALUE
        : compactor.getRunningInputBytes()
            + duePlans.getInputBytes()
            + (hasExcessFiles() ? deferredMerges.getInputBytes() : 0)
            + (long) (deferredRewrites.getInputBytes() * getExcessReferenceShare());
  }

  private boolean hasPlan(Region region) {
    Assessment assessment = assessmentsByRegion.get(region);
    return assessment != null && assessment.plan().isPresent();
  }

  private Optional<Assessment> findStartablePlan() {
    return duePlans
        .findFirst()
        .or(
            () ->
                hasExcessFiles() || !host.engine().isBusy()
                    ? deferredMerges.findFirst()
                    : Optional.empty())
        .or(
            () ->
                getExcessReferenceShare() > 0
                    ? deferredRewrites.findFirst().or(deferredMerges::findFirst)
                    : Optional.empty());
  }

  private boolean hasExcessFiles() {
    return host.regions().getSharedFileUsage().getFileCount()
        > TARGET_MEAN_FILE_COUNT * host.regions().getRegionCount();
  }

  /** Returns the share of the host's partial references that may not be deferred. */
  private double getExcessReferenceShare() {
    if (!host.engine().isBusy()) {
      return 1;
    }
    int referenceCount = host.regions().getSharedFileUsage().getReferenceCount();
    return referenceCount > maxDeferredReferenceCount.get()
        ? 1 - (double) maxDeferredReferenceCount.get() / referenceCount
        : 0;
  }

  private boolean hasFreeSlot() {
    return isEnabled.get() && compactor.getUsedSlotCount() < maxConcurrentCompactions.get();
  }

  /**
   * Starts the next as soon as this one has succeeded. After a failure, the periodic check does.
   */
  private void startCompaction(Assessment assessment) {
    Futures.logFailure(
        compactor
            .startCompaction(
                assessment.region(), assessment.plan().orElseThrow(), /* isRequested= */ false)
            .thenRunAsync(this::startCompactions, host.environment().getEventLoop()),
        "The compaction of " + assessment.region());
  }

  private static boolean canCompact(Region region) {
    return region.isServing() && !region.getLastCompaction().isRunning();
  }

  private void updateAssessment(Region region) {
    if (region.isOwned() && writeAdmission.isNearFileLimit(region)) {
      regionsNearFileLimit.add(region);
    } else {
      regionsNearFileLimit.remove(region);
    }
    Assessment assessment = assessmentsByRegion.get(region);
    dequeueAssessment(assessment);
    if (!isEnabled.get() || !canCompact(region)) {
      return;
    }
    if (assessment == null || !isCurrent(assessment)) {
      assessment = assessRegion(region, assessment);
      assessmentsByRegion.put(region, assessment);
    }
    if (assessment.plan().isPresent()) {
      selectQueue(assessment, assessment.plan().get()).addAssessment(assessment);
    }
  }

  private CompactionQueue selectQueue(Assessment assessment, CompactionPlan plan) {
    if (regionsNearFileLimit.contains(assessment.region())) {
      return duePlans;
    }
    if (plan.isDeferrableMerge()) {
      return deferredMerges;
    }
    return plan.isDeferrable() ? deferredRewrites : duePlans;
  }

  private boolean isCurrent(Assessment assessment) {
    return assessment.recordVersion() == assessment.region().getRecord().getVersion()
        && host.environment().getEventLoop().getMonotonicNanos() - assessment.expiryNanos() < 0;
  }

  private void dequeueAssessment(@Nullable Assessment assessment) {
    if (assessment != null) {
      duePlans.removeAssessment(assessment);
      deferredMerges.removeAssessment(assessment);
      deferredRewrites.removeAssessment(assessment);
    }
  }

  private void forgetRegion(Region region) {
    dequeueAssessment(assessmentsByRegion.remove(region));
    regionsNearFileLimit.remove(region);
  }

  private Assessment assessRegion(Region region, @Nullable Assessment previous) {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    // The jitter spreads the regions' next assessments over time.
    long lifetimeNanos =
        host.environment().getRandom().nextLong(MAX_PLAN_AGE.toNanos() / 2, MAX_PLAN_AGE.toNanos());
    RegionRecord record = region.getRecord();
    return new Assessment(
        region,
        previous == null ? nextRegionNumber++ : previous.regionNumber(),
        record.getVersion(),
        nowNanos + lifetimeNanos,
        Stream.of(
                host.engine()
                    .planCompaction(
                        record.getFilesList(),
                        host.regions().getSharedFileUsage()::isMostlyLive,
                        host.getSchema(region.getTableId()),
                        host.getStorageTimes(),
                        host.cluster().getGrowthRestriction()),
                new ErasurePolicy(host).planRewrite(record))
            .flatMap(Optional::stream)
            .max(Comparator.comparingDouble(CompactionPlan::priority)));
  }
}
