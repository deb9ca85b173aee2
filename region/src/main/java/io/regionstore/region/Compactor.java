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
        : startCompaction(region, new CompactionPlan(files, /* olderFiles= */ List.of(), 0));
  }

  /** Runs {@code plan}. No other compaction of {@code region} is running. */
  CompletableFuture<Void> startCompaction(Region region, CompactionPlan plan) {
    var job = new Job();
    region.setLastCompaction(job);
    runningCount++;
    host.environment().reachFailpoint(Failpoint.COMPACTION_STARTED);
    return job.endWith(
        Futures.invoke(() -> writeFiles(region, plan))
            .thenCompose(output -> commitFiles(new CompactionResult(job, region, plan, output)))
            .whenComplete((_, _) -> runningCount--));
  }

  private CompletableFuture<JobOutput> writeFiles(Region region, CompactionPlan plan) {
    return host.engine()
        .compact(
            region.getStore(),
            plan,
            host.getSchema(region.getTableId()),
            host.cluster().getClusterTimeMicros());
  }

  private CompletableFuture<Void> commitFiles(CompactionResult result) {
    host.environment().reachFailpoint(Failpoint.COMPACTION_WRITTEN);
    return jobCommitter
        .commitResults(List.of(result))
        .thenRun(() -> host.environment().reachFailpoint(Failpoint.COMPACTION_COMMITTED));
  }

  private record CompactionResult(Job job, Region origin, CompactionPlan plan, JobOutput output)
      implements JobCommitter.JobResult {
    @Override
    public boolean isHeir(Region region) {
      return region.getLastCompaction().equals(job);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      Set<Long> inputFileIds =
          plan.inputs().stream().map(FileReference::getFileId).collect(Collectors.toSet());
      return RecordTransitions.compact(record, inputFileIds, outputInRange);
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.setRecord(committedRecord);
    }
  }
}
