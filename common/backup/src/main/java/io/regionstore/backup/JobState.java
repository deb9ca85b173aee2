package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.runtime.Futures;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** What outlives one attempt of a job. The defaults suit a job that has only one attempt. */
public interface JobState {
  /** Returns whether the attempt should stop. */
  boolean isCancelled();

  void reportProgress(long completedBytes, long totalBytes);

  /**
   * Precedes the step that makes the job's effect visible. On completion, all results are durable,
   * and no request can cancel the job. Later attempts find {@code plannedResult}.
   */
  CompletableFuture<Void> beginCommit(BackupJobResult plannedResult);

  default Optional<BackupJobResult> findPlannedResult() {
    return Optional.empty();
  }

  /** Returns whether an earlier attempt has taken the job's snapshot. */
  default boolean hasSnapshot() {
    return false;
  }

  /** Stores the number of a new backup, or of the newest one that a pruning counts. */
  default CompletableFuture<Void> reserveNumber(int number) {
    return Futures.completedVoid();
  }

  default OptionalInt findReservedNumber() {
    return OptionalInt.empty();
  }

  /** Makes later attempts restore the backup with {@code number}, even if a newer one exists. */
  default CompletableFuture<Void> pinNumber(int number) {
    return Futures.completedVoid();
  }

  /** Records that the task for {@code file} has finished. A failover may lose the last results. */
  default void recordResult(BackupFile file, long result) {}

  default OptionalLong findResult(BackupFile file) {
    return OptionalLong.empty();
  }

  /**
   * The attempt has loaded all its files, so it needs no memory for more than {@code fileCount}.
   */
  default void reportFileCount(int fileCount) {}
}
