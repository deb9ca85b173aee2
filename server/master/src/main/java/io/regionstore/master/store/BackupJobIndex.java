package io.regionstore.master.store;

import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The backup jobs of a {@link MetadataState}. Getters return live views. */
public final class BackupJobIndex {
  private final Map<Long, BackupJobRecord> jobsById = new TreeMap<>();
  private final Map<Long, NavigableMap<Integer, BackupJobCheckpoint>> checkpointsByJobId =
      new TreeMap<>();

  public static long getJobId(BackupJobRecord job) {
    return job.getStatus().getSpec().getJobId();
  }

  public static boolean isRunning(BackupJobRecord job) {
    return job.getStatus().getState() == BackupJobStatus.State.RUNNING;
  }

  void addJob(BackupJobRecord job) {
    jobsById.put(getJobId(job), job);
  }

  void removeJob(BackupJobRecord job) {
    jobsById.remove(getJobId(job));
  }

  void addCheckpoint(BackupJobCheckpoint checkpoint) {
    checkpointsByJobId
        .computeIfAbsent(checkpoint.getJobId(), _ -> new TreeMap<>())
        .put(checkpoint.getIndex(), checkpoint);
  }

  void removeCheckpoint(BackupJobCheckpoint checkpoint) {
    MetadataState.removeFromGroup(checkpointsByJobId, checkpoint.getJobId(), checkpoint.getIndex());
  }

  /** Returns all jobs, oldest first. */
  public Stream<BackupJobRecord> streamJobs() {
    return jobsById.values().stream()
        .sorted(Comparator.comparingLong(BackupJobRecord::getSequence));
  }

  public Stream<BackupJobSpec> streamRunningSpecs() {
    return streamJobs().filter(BackupJobIndex::isRunning).map(job -> job.getStatus().getSpec());
  }

  public Optional<BackupJobRecord> findJob(long jobId) {
    return Optional.ofNullable(jobsById.get(jobId));
  }

  /** Returns the job, or throws {@code NOT_FOUND}. */
  public BackupJobRecord getJob(long jobId) {
    return findJob(jobId)
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.NOT_FOUND, "backup job %016x does not exist".formatted(jobId)));
  }

  public boolean hasSucceededJob(String location) {
    return streamJobs()
        .map(BackupJobRecord::getStatus)
        .anyMatch(
            status ->
                status.getState() == BackupJobStatus.State.SUCCEEDED
                    && status.getSpec().getLocation().equals(location));
  }

  public boolean isJobRunning(long jobId) {
    return findJob(jobId).filter(BackupJobIndex::isRunning).isPresent();
  }

  /** Returns whether a running job needs {@code snapshot}, which then needs no lease. */
  public boolean isSnapshotInUse(SnapshotRecord snapshot) {
    return streamRunningSpecs().anyMatch(spec -> isSnapshotOfJob(snapshot, spec.getJobId()));
  }

  /** {@code BackupAdmin} names a temporary snapshot after the request id, which is the job id. */
  public static boolean isSnapshotOfJob(SnapshotRecord snapshot, long jobId) {
    return SnapshotQuota.isTemporaryCause(snapshot.getSummary().getCause())
        && snapshot.getSummary().getName().endsWith(HexFormat.of().toHexDigits(jobId));
  }

  public Collection<BackupJobCheckpoint> getCheckpoints(long jobId) {
    return checkpointsByJobId.getOrDefault(jobId, Collections.emptyNavigableMap()).values();
  }

  /** Returns the checkpoints of the jobs that have ended. */
  public Stream<BackupJobCheckpoint> streamObsoleteCheckpoints() {
    return checkpointsByJobId.keySet().stream()
        .filter(jobId -> !isJobRunning(jobId))
        .flatMap(jobId -> getCheckpoints(jobId).stream());
  }
}
