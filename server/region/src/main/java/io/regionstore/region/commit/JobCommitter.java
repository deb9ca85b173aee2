package io.regionstore.region.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.metadata.ChangeHistories;
import io.regionstore.protocol.AppliedRetention;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.row.Retention;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Commits the output of a flush or a compaction. If a region has split meanwhile, its descendants
 * get references to the output, all in one commit, so that splits never starve either job.
 */
public final class JobCommitter {
  /** What a job has produced for one region. */
  public interface JobResult {
    /** Returns the region for which the job was started. */
    Region origin();

    JobOutput output();

    /** Returns whether {@code region}, which overlaps the origin, is it or inherited its job. */
    boolean isHeir(Region region);

    RegionRecord createRecord(RegionRecord record, JobOutput outputInRange);

    void installRecord(Region region, RegionRecord committedRecord);
  }

  private record Heir(Region region, JobResult result) {}

  private final HostContext host;
  private final CommitQueue commitQueue;

  public JobCommitter(HostContext host, CommitQueue commitQueue) {
    this.host = host;
    this.commitQueue = commitQueue;
  }

  public CompletableFuture<Void> commitResults(List<? extends JobResult> results) {
    return commitResults(results, Optional.empty());
  }

  /** {@code retention} is present for a job that applies age limits. */
  public CompletableFuture<Void> commitResults(
      List<? extends JobResult> results, Optional<AppliedRetention> retention) {
    Set<Long> uncommittedFileIds = collectFileIds(results);
    return commitQueue
        .runExclusively(() -> commitToHeirs(results, retention))
        .thenAccept(
            records ->
                records.stream()
                    .flatMap(record -> FileReferences.listAllFiles(record).stream())
                    .forEach(file -> uncommittedFileIds.remove(file.getFileId())))
        .whenComplete((_, _) -> commitQueue.abandonFiles(List.copyOf(uncommittedFileIds)));
  }

  /** Lets the master delete the files of {@code results}, whose commit was never attempted. */
  public void abandonResults(List<? extends JobResult> results) {
    commitQueue.abandonFiles(List.copyOf(collectFileIds(results)));
  }

  private static Set<Long> collectFileIds(List<? extends JobResult> results) {
    return results.stream()
        .flatMap(result -> result.output().streamAllFiles())
        .map(FileReference::getFileId)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private CompletableFuture<List<RegionRecord>> commitToHeirs(
      List<? extends JobResult> results, Optional<AppliedRetention> retention) {
    List<Heir> heirs = results.stream().flatMap(this::findHeirs).toList();
    if (heirs.isEmpty()) {
      return completedFuture(List.of());
    }
    return Futures.collectAll(heirs.stream().map(this::createReplacement).toList())
        .thenCompose(
            records ->
                commitQueue.commitJobOutput(
                    heirs.stream().map(Heir::region).toList(), records, retention))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    for (int index = 0; index < heirs.size(); index++) {
                      Heir heir = heirs.get(index);
                      if (heir.region.isOwned()) {
                        heir.result.installRecord(heir.region, records.get(index));
                      }
                    }
                    yield completedFuture(records);
                  }
                  case CommitQueue.Superseded _ -> commitToHeirs(results, retention);
                  case CommitQueue.Lost _ ->
                      Futures.fail(ErrorCode.UNAVAILABLE, "the job's regions were lost");
                });
  }

  private Stream<Heir> findHeirs(JobResult result) {
    return host
        .regions()
        .listOverlapping(result.origin().getTableId(), result.origin().getRange())
        .stream()
        .filter(region -> region.isOwned() && result.isHeir(region))
        .map(region -> new Heir(region, result));
  }

  private CompletableFuture<RegionRecord> createReplacement(Heir heir) {
    JobOutput output = heir.result.output();
    // If this commit is too large, the job is repeated in smaller batches.
    heir.region.reserveReferences(output.files().size());
    return host.engine()
        .narrowReferences(
            output.files(), heir.region.getRange(), host.cluster().getClusterTimeMicros())
        .thenApply(
            files ->
                heir.result.createRecord(
                    heir.region.getRecord(),
                    new JobOutput(
                        annotateFiles(files, heir.region),
                        output.discardedOperationTimeNanos(),
                        annotateChangeFiles(heir))));
  }

  /** Lets a later owner tell which timestamps contain the unconfirmed steps of cluster time. */
  private List<FileReference> annotateFiles(List<FileReference> files, Region region) {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    if (schema == null
        || schema.hasReplicaSource()
        || !region.isServing()
        || !Retention.hasAgeLimit(schema)
        || !host.cluster().getClusterTimes().mayHideCells()) {
      return files;
    }
    long maxMicros = region.getMaxExplicitTimestampMicros();
    return files.stream()
        .map(file -> file.toBuilder().setMaxExplicitTimestampMicros(maxMicros).build())
        .toList();
  }

  private List<ChangeFile> annotateChangeFiles(Heir heir) {
    return ChangeHistories.narrowFiles(heir.result.output().changeFiles(), heir.region.getRange())
        .stream()
        .map(
            file ->
                file.toBuilder()
                    .setWriteTimeMicros(host.cluster().getClusterTimes().getMaxTimeMicros())
                    .build())
        .toList();
  }
}
