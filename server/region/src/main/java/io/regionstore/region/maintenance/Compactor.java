package io.regionstore.region.maintenance;

import static io.regionstore.protocol.FileReferences.isPartOf;
import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.metadata.RangeTombstones;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.AppliedRetention;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.row.RetentionVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Rewrites a region's files and references. */
public final class Compactor {
  /**
   * A job of less than {@link #SMALL_JOB_BYTES} mostly waits for round trips, so this many of them
   * count as one against {@link RegionSettings#MAX_CONCURRENT_COMPACTIONS}.
   */
  private static final int SMALL_JOBS_PER_SLOT = 4;

  private static final long SMALL_JOB_BYTES = 1 << 20;

  private final HostContext host;
  private final JobCommitter jobCommitter;

  /** Its unit is one partial reference. */
  private final Throttle referenceThrottle;

  private int runningCount;
  private int runningWeight;
  private long runningInputBytes;

  /** The calls of {@link #compactRegions} in progress. */
  private int waiterCount;

  public Compactor(HostContext host, JobCommitter jobCommitter) {
    this.host = host;
    this.jobCommitter = jobCommitter;
    Supplier<Integer> referencesPerSecond =
        host.settings().watchValue(RegionSettings.REFERENCE_REWRITE_RATE);
    referenceThrottle = new Throttle(host.environment().getEventLoop(), referencesPerSecond::get);
  }

  public int getRunningCount() {
    return runningCount;
  }

  long getRunningInputBytes() {
    return runningInputBytes;
  }

  /** Returns whether a request waits for a compaction. */
  boolean hasWaiter() {
    return waiterCount > 0;
  }

  /** Returns the number of slots that the running jobs fill completely. */
  int getUsedSlotCount() {
    return runningWeight / SMALL_JOBS_PER_SLOT;
  }

  /**
   * Rewrites every file of {@code regions}, with one large job at a time. Returns the regions for
   * which all output was committed.
   */
  CompletableFuture<Set<Region>> compactRegions(List<Region> regions) {
    Set<Region> compactedRegions = new HashSet<>();
    var trafficClasses =
        new ArrayList<>(Collections.nCopies(SMALL_JOBS_PER_SLOT, Futures.completedVoid()));
    for (int index = 0; index < regions.size(); index++) {
      Region region = regions.get(index);
      int trafficClassIndex =
          isSmall(region.getRecord().getFilesList()) ? index % trafficClasses.size() : 0;
      trafficClasses.set(
          trafficClassIndex,
          trafficClasses
              .get(trafficClassIndex)
              .thenComposeAsync(_ -> compactAllFiles(region), host.environment().getEventLoop())
              .thenRun(
                  () -> {
                    if (region.hasContinuousOwnership()) {
                      compactedRegions.add(region);
                    }
                  }));
    }
    waiterCount++;
    host.scheduleChecks();
    return Futures.awaitAll(trafficClasses)
        .whenComplete((_, _) -> waiterCount--)
        .thenApply(_ -> compactedRegions);
  }

  /** Rewrites every file of {@code region} or, if it has split, of its descendants. */
  private CompletableFuture<Void> compactAllFiles(Region region) {
    return runWhenIdle(region, idle -> rewriteFiles(idle, idle.getRecord().getFilesList()));
  }

  /** Rewrites what {@code region} holds of {@code requestedFiles}. */
  private CompletableFuture<Void> rewriteFiles(Region region, List<FileReference> requestedFiles) {
    List<FileReference> files =
        region.getRecord().getFilesList().stream()
            .filter(
                file -> requestedFiles.stream().anyMatch(requested -> isPartOf(file, requested)))
            .toList();
    return host.engine()
        .planRequestedRewrite(
            region.getRecord().getFilesList(),
            files.stream().map(FileReference::getFileId).collect(Collectors.toSet()),
            host.getSchema(region.getTableId()),
            host.getStorageTimes())
        .map(
            plan -> {
              List<FileReference> remainingFiles =
                  files.stream().filter(file -> !plan.inputs().contains(file)).toList();
              return startCompaction(region, plan, /* isRequested= */ true)
                  .thenCompose(
                      _ ->
                          remainingFiles.isEmpty()
                              ? Futures.completedVoid()
                              : runWhenIdle(region, idle -> rewriteFiles(idle, remainingFiles)));
            })
        .orElseGet(Futures::completedVoid);
  }

  /** Applies {@code action} to {@code region} or its descendants, once they can be compacted. */
  private CompletableFuture<Void> runWhenIdle(
      Region region, Function<Region, CompletableFuture<Void>> action) {
    if (!region.isOwned()) {
      return Futures.awaitAll(
          region.getDaughters().stream().map(it -> runWhenIdle(it, action)).toList());
    }
    Job conflictingJob =
        region.isOpening() ? region.getLastTransition() : region.getLastCompaction();
    return conflictingJob.isRunning()
        ? conflictingJob.awaitEnd().thenCompose(_ -> runWhenIdle(region, action))
        : action.apply(region);
  }

  /** Runs {@code plan}. No other compaction of {@code region} is running. */
  CompletableFuture<Void> startCompaction(Region region, CompactionPlan plan, boolean isRequested) {
    var job = new Job();
    region.setLastCompaction(job);
    int weight = isSmall(plan.inputs()) ? 1 : SMALL_JOBS_PER_SLOT;
    runningCount++;
    runningWeight += weight;
    runningInputBytes += plan.getInputBytes();
    host.environment().reachFailpoint(Failpoint.COMPACTION_STARTED);
    CompletableFuture<Void> permit = awaitReferencePermit(plan);
    CompletableFuture<JobOutput> writing =
        Futures.invoke(() -> writeFiles(region, plan, isRequested));
    AppliedRetention retention = describeRetention(region);
    return job.endWith(
        writing
            .thenCompose(
                output ->
                    commitFiles(
                        new CompactionResult(
                            job, region, plan, output, host.getMinOperationTimeNanos()),
                        retention))
            .thenCompose(_ -> permit)
            .whenComplete(
                (_, _) -> {
                  runningCount--;
                  runningWeight -= weight;
                  runningInputBytes -= plan.getInputBytes();
                }));
  }

  /**
   * A job starts at once, on the region as it was planned, and keeps its slot until this permit.
   */
  private CompletableFuture<Void> awaitReferencePermit(CompactionPlan plan) {
    int referenceCount = (int) plan.inputs().stream().filter(FileReference::getIsPartial).count();
    return referenceCount == 0
        ? Futures.completedVoid()
        : referenceThrottle.awaitPermit(referenceCount);
  }

  private static boolean isSmall(List<FileReference> files) {
    return sumSizes(files) < SMALL_JOB_BYTES;
  }

  private CompletableFuture<JobOutput> writeFiles(
      Region region, CompactionPlan plan, boolean isRequested) {
    var erasurePolicy = new ErasurePolicy(host);
    UnaryOperator<FileReference> annotator =
        erasurePolicy.createOutputAnnotator(region.getRecord(), plan, isRequested);
    TableSchema schema = host.getSchema(region.getTableId());
    return host.engine()
        .compact(
            region.getStore(),
            plan.withExpectsEarlierRetentionVersion(
                Replicas.expectsEarlierRetentionVersion(region.getRecord(), schema)
                    // A load whose commit is in flight may precede the last change of the rules.
                    || (region.getRangeLocks().hasReadLockedRange()
                        && schema.getRetiredRulesCount() > 0)),
            () ->
                host.regions().getRanges(region.getTableId()).getValues().stream()
                    .flatMap(hosted -> hosted.getRecord().getFilesList().stream()),
            schema,
            host.getStorageTimes(),
            erasurePolicy.getMaxResultTimeNanos())
        .thenApply(
            output ->
                new JobOutput(
                    output.files().stream().map(annotator).toList(),
                    output.discardedOperationTimeNanos()));
  }

  /** Describes the rules of a job that was planned and started in this turn of the event loop. */
  private AppliedRetention describeRetention(Region region) {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    return AppliedRetention.newBuilder()
        .setRetentionVersion(schema == null ? 0 : RetentionVersions.getCurrent(schema))
        .setTimeMicros(host.cluster().getClusterTimes().erasureMicros())
        .build();
  }

  private CompletableFuture<Void> commitFiles(CompactionResult result, AppliedRetention retention) {
    host.environment().reachFailpoint(Failpoint.COMPACTION_WRITTEN);
    return jobCommitter
        .commitResults(List.of(result), Optional.of(retention))
        .thenRun(() -> host.regions().getSharedFileUsage().recordRewrite(result.plan.inputs()))
        .thenRun(() -> host.environment().reachFailpoint(Failpoint.COMPACTION_COMMITTED));
  }

  private record CompactionResult(
      Job job, Region origin, CompactionPlan plan, JobOutput output, long minOperationTimeNanos)
      implements JobCommitter.JobResult {
    @Override
    public boolean isHeir(Region region) {
      return region.getLastCompaction().equals(job);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RangeTombstones.discardObsolete(
          RecordTransitions.compact(record, plan.inputs(), outputInRange), minOperationTimeNanos);
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.setRecord(committedRecord);
    }
  }
}
