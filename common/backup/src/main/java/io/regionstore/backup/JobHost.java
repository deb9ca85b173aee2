package io.regionstore.backup;

import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.BeginBackupResponse;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The process that runs a {@link BackupJob}: a client for a directory, or the active master for
 * object storage. Every call is on its event loop, and is safe to repeat.
 */
public interface JobHost {
  CompletableFuture<BeginBackupResponse> beginBackup(BeginBackupRequest request);

  CompletableFuture<SnapshotPage> readSnapshot(ReadSnapshotRequest request);

  CompletableFuture<SnapshotHandle> beginRestore(BeginRestoreRequest request);

  CompletableFuture<?> addRestoreRegions(AddRestoreRegionsRequest request);

  /** Creates the table of a restore, and completes when it serves. */
  CompletableFuture<?> createTable(SnapshotHandle snapshot);

  /** Keeps the job's temporary snapshot during {@code action}, and drops it when the job ends. */
  <T> CompletableFuture<T> useSnapshot(
      SnapshotHandle snapshot, Supplier<CompletableFuture<T>> action);

  /**
   * Runs {@code task} through a {@link FileTransfers}, in this process or another, with retries.
   */
  CompletableFuture<BackupTaskResult> runTask(BackupTask task, TaskObserver observer);

  /** As {@link #runTask}, but fails after a few attempts, for a task that has an alternative. */
  default CompletableFuture<BackupTaskResult> tryTask(BackupTask task, TaskObserver observer) {
    return runTask(task, observer);
  }
}
