package io.regionstore.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.JobOutput;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Commits the output of a flush or a compaction. If the region has split meanwhile, its descendants
 * get references to the output, all in one commit, so that splits never starve either job.
 */
final class JobCommitter {
  /** How a job's output changes a region. */
  interface JobResult {
    /** Returns whether {@code region} is the job's region, or inherited the job from it. */
    boolean isHeir(Region region);

    RegionRecord createRecord(RegionRecord record, JobOutput outputInRange);

    void installRecord(Region region, RegionRecord committedRecord);
  }

  private final HostContext host;
  private final CommitQueue commitQueue;

  JobCommitter(HostContext host, CommitQueue commitQueue) {
    this.host = host;
    this.commitQueue = commitQueue;
  }

  CompletableFuture<Void> commitOutput(Region origin, JobOutput output, JobResult result) {
    Set<Long> uncommittedFileIds = new LinkedHashSet<>();
    output.files().forEach(file -> uncommittedFileIds.add(file.getFileId()));
    return commitQueue
        .runExclusively(() -> commitToHeirs(origin, output, result))
        .thenAccept(
            records ->
                records.stream()
                    .flatMap(record -> record.getFilesList().stream())
                    .forEach(file -> uncommittedFileIds.remove(file.getFileId())))
        .whenComplete((_, failure) -> commitQueue.abandonFiles(List.copyOf(uncommittedFileIds)));
  }

  private CompletableFuture<List<RegionRecord>> commitToHeirs(
      Region origin, JobOutput output, JobResult result) {
    List<Region> heirs =
        host.regions().listOverlapping(origin.getTableId(), origin.getRange()).stream()
            .filter(region -> region.isOwned() && result.isHeir(region))
            .toList();
    if (heirs.isEmpty()) {
      return completedFuture(List.of());
    }
    List<CompletableFuture<RegionRecord>> replacements =
        heirs.stream()
            .map(
                heir ->
                    narrowOutput(output, origin, heir)
                        .thenApply(part -> result.createRecord(heir.getRecord(), part)))
            .toList();
    return Futures.collectAll(replacements)
        .thenCompose(records -> commitQueue.commit(heirs, records))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    for (int index = 0; index < heirs.size(); index++) {
                      result.installRecord(heirs.get(index), records.get(index));
                    }
                    yield completedFuture(records);
                  }
                  case CommitQueue.Superseded _ -> commitToHeirs(origin, output, result);
                  case CommitQueue.Lost _ ->
                      Futures.fail(ErrorCode.UNAVAILABLE, origin + " was lost");
                });
  }

  private CompletableFuture<JobOutput> narrowOutput(JobOutput output, Region origin, Region heir) {
    if (heir.equals(origin)) {
      return completedFuture(output);
    }
    return host.engine()
        .narrowReferences(output.files(), heir.getRange())
        .thenApply(files -> new JobOutput(files, output.discardedOperationTimeNanos()));
  }
}
