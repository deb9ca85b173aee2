package io.regionstore.region;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.JobOutput;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Rewrites a region's files and references. */
final class Compactor {
  private final HostContext host;
  private final JobCommitter jobCommitter;
  private int runningCount;

  Compactor(HostContext host, JobCommitter jobCommitter) {
    this.host = host;
    this.jobCommitter = jobCommitter;
  }

  int getRunningCount() {
    return runningCount;
  }

  /** Rewrites every file of {@code region} or, if it has split, of its descendants. */
  CompletableFuture<Void> compactAllFiles(Region region) {
    if (region.getState() == Region.State.CLOSED) {
      List<Region> descendants =
          host.regions().listOverlapping(region.getTableId(), region.getRange());
      return Futures.awaitAll(descendants.stream().map(this::compactAllFiles).toList());
    }
    if (region.getLastCompaction().isRunning()) {
      return region.getLastCompaction().awaitEnd().thenCompose(_ -> compactAllFiles(region));
    }
    List<FileReference> files = region.getRecord().getFilesList();
    return files.isEmpty()
        ? Futures.completedVoid()
        : startCompaction(region, new CompactionPlan(files, /* includesOldestFile= */ true, 0));
  }

  /** Runs {@code plan}. No other compaction of {@code region} is running. */
  CompletableFuture<Void> startCompaction(Region region, CompactionPlan plan) {
    Set<Long> inputFileIds =
        plan.inputs().stream().map(FileReference::getFileId).collect(Collectors.toSet());
    var compaction = new Compaction(new Job(), inputFileIds);
    region.setLastCompaction(compaction.job);
    runningCount++;
    host.environment().reachFailpoint(Failpoint.COMPACTION_STARTED);
    return compaction.job.endWith(
        Futures.invoke(() -> writeFiles(region, plan))
            .thenCompose(output -> commitFiles(region, output, compaction))
            .whenComplete((_, failure) -> runningCount--));
  }

  private CompletableFuture<JobOutput> writeFiles(Region region, CompactionPlan plan) {
    return host.engine()
        .compact(plan, host.getSchema(region.getTableId()), host.cluster().getClusterTimeMicros());
  }

  private CompletableFuture<Void> commitFiles(
      Region region, JobOutput output, Compaction compaction) {
    host.environment().reachFailpoint(Failpoint.COMPACTION_WRITTEN);
    return jobCommitter
        .commitOutput(region, output, compaction)
        .thenRun(() -> host.environment().reachFailpoint(Failpoint.COMPACTION_COMMITTED));
  }

  private record Compaction(Job job, Set<Long> inputFileIds) implements JobCommitter.JobResult {
    @Override
    public boolean isHeir(Region region) {
      return region.getLastCompaction().equals(job);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RecordTransitions.compact(record, inputFileIds, outputInRange);
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.setRecord(committedRecord);
    }
  }
}
