package io.regionstore.client;

import io.regionstore.protocol.SnapshotPage;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The asynchronous administrative operations. Thread-safe. They follow a master failover, and their
 * futures behave as those of {@link AsyncTable} do. A change of a table applies to the table that
 * it first finds, and never to a later one of the same name.
 */
public interface AsyncAdmin {
  /**
   * Returns a view with one deadline for all its calls, {@code timeout} from now. No request is
   * sent after it, and no server starts a change after it.
   */
  AsyncAdmin withDeadlineAfter(Duration timeout);

  /** Creates a table with one region more than {@code splitKeys} has keys. */
  CompletableFuture<TableDefinition> createTable(
      TableDefinition definition, List<byte[]> splitKeys);

  default CompletableFuture<TableDefinition> createTable(TableDefinition definition) {
    return createTable(definition, List.of());
  }

  /**
   * Applies {@code changes} in order and atomically. {@code undoMode} matters if they drop a family
   * or shorten a retention rule.
   */
  CompletableFuture<TableDefinition> alterTable(
      String tableName, List<TableChange> changes, UndoMode undoMode);

  /** Alters a table with {@link UndoMode#SNAPSHOT}. */
  default CompletableFuture<TableDefinition> alterTable(
      String tableName, List<TableChange> changes) {
    return alterTable(tableName, changes, UndoMode.SNAPSHOT);
  }

  /** Deletes a table, and the data that no snapshot or clone shares. */
  CompletableFuture<Void> dropTable(String tableName, UndoMode undoMode);

  /** Drops a table with {@link UndoMode#SNAPSHOT}. */
  default CompletableFuture<Void> dropTable(String tableName) {
    return dropTable(tableName, UndoMode.SNAPSHOT);
  }

  /**
   * Restores the most recently dropped table of this name that has an undo snapshot, and drops that
   * snapshot.
   */
  CompletableFuture<TableDefinition> undropTable(String tableName);

  /**
   * Takes a snapshot, which copies no data. It has each row as it was at some moment during this
   * call, so it has every write that was acknowledged before.
   */
  CompletableFuture<SnapshotInfo> createSnapshot(String tableName, String snapshotName);

  /**
   * Creates a table with the definition, regions and rows of a snapshot. Completes when it serves.
   */
  CompletableFuture<TableDefinition> cloneSnapshot(String snapshotName, String newTableName);

  /** Returns the snapshots of the tables that the client may administer, oldest first. */
  CompletableFuture<List<SnapshotInfo>> listSnapshots();

  /** Deletes a snapshot. Its clones keep their rows. */
  CompletableFuture<Void> dropSnapshot(String snapshotName);

  /**
   * Returns a snapshot's stored schema, and about 1 MiB of its region records from {@code
   * startIndex} on. It is for backup tools: the messages follow the stored format, and may change
   * with it.
   */
  CompletableFuture<SnapshotPage> readSnapshotPage(SnapshotInfo snapshot, int startIndex);

  /**
   * Adds a backup with the rows of a new snapshot to {@code directory}, on the client's machine. It
   * copies only the files that the directory lacks, so it also resumes an interrupted backup. A
   * directory holds the backups of one table, and admits one creation at a time.
   */
  CompletableFuture<BackupInfo> createBackup(
      String tableName, Path directory, BackupOptions options);

  /**
   * As {@link #createBackup(String, Path, BackupOptions)}, to {@code s3://BUCKET/PREFIX}. Each
   * method with such a location starts a job in the cluster, and waits for it. The job continues if
   * the wait is cancelled or the client ends.
   */
  CompletableFuture<BackupInfo> createBackup(String tableName, URI location, BackupOptions options);

  /**
   * Reads every file of the backups in {@code directory}, and returns the backups, oldest first.
   * Fails with the code {@code CORRUPTED} if a file is missing, short or corrupt. Calls no server.
   */
  CompletableFuture<List<BackupInfo>> verifyBackups(Path directory, BackupOptions options);

  /**
   * As {@link #verifyBackups(Path, BackupOptions)}, as a job in which the region servers read the
   * files.
   */
  CompletableFuture<List<BackupInfo>> verifyBackups(URI location, BackupOptions options);

  /**
   * Creates a table from the newest backup in {@code directory}, which may be from another cluster.
   * Completes when it serves. The table appears atomically, after all files have been verified.
   */
  CompletableFuture<BackupInfo> restoreBackup(
      Path directory, String newTableName, BackupOptions options);

  /** As {@link #restoreBackup(Path, String, BackupOptions)}, as a job. */
  CompletableFuture<BackupInfo> restoreBackup(
      URI location, String newTableName, BackupOptions options);

  /**
   * Verifies the newest backup in {@code directory}, and then removes all but the newest {@code
   * keepCount} backups, and each file that those do not need. It removes nothing if the
   * verification fails.
   */
  CompletableFuture<PruneResult> pruneBackups(Path directory, int keepCount, BackupOptions options);

  /** As {@link #pruneBackups(Path, int, BackupOptions)}, as a job. */
  CompletableFuture<PruneResult> pruneBackups(URI location, int keepCount, BackupOptions options);

  /** Returns the unfinished jobs on object storage, and the 200 that ended last. */
  CompletableFuture<List<BackupJobInfo>> listBackupJobs();

  /** Completes when a job has succeeded. Fails if it has failed or was cancelled. */
  CompletableFuture<BackupJobInfo> awaitBackupJob(
      String jobId, BackupOptions.ProgressListener listener);

  /**
   * Ends a job, which then adds no backup and no table, and removes no backup. Fails if the job has
   * begun to commit.
   */
  CompletableFuture<Void> cancelBackupJob(String jobId);

  CompletableFuture<List<TableDefinition>> listTables();

  CompletableFuture<TableDefinition> describeTable(String tableName);

  /**
   * As {@link #describeTable}, but needs no active master. It may lack a change whose call has not
   * succeeded.
   */
  CompletableFuture<TableDefinition> lookUpTable(String tableName);

  /** Writes the table's memtables to files. */
  CompletableFuture<Void> flushTable(String tableName);

  /** Rewrites the table's files, without references and expired cells. */
  CompletableFuture<Void> compactTable(String tableName);

  /**
   * As {@link #compactTable}, for the regions that overlap [startKey, endKey). An empty key is
   * unbounded.
   */
  CompletableFuture<Void> compactRange(String tableName, byte[] startKey, byte[] endKey);

  /** Returns one snapshot of the table's regions, in key order. */
  CompletableFuture<List<RegionInfo>> listRegions(String tableName);

  /** Makes {@code key} the start of a region. Completes when both daughters serve. */
  CompletableFuture<Void> splitRegion(String tableName, byte[] key);

  /** Completes when the server named {@code serverName} serves the region. */
  CompletableFuture<Void> moveRegion(long regionId, String serverName);

  /** Merges two adjacent regions, in either order. Completes when the merged region serves. */
  CompletableFuture<Void> mergeRegions(long firstRegionId, long secondRegionId);

  CompletableFuture<ClusterSummary> getClusterStatus();

  CompletableFuture<ClockInfo> getClockStatus();

  /**
   * States that the clocks of the hosts are correct. If they are ahead, the cells that they have
   * expired are lost permanently.
   */
  CompletableFuture<ClockInfo> confirmClock();

  /**
   * States that it is now {@code expectedTime}, and confirms the cluster time only if it is within
   * 5 seconds of that. Otherwise it fails with {@link InvalidRequestException}.
   */
  default CompletableFuture<ClockInfo> confirmClock(Instant expectedTime) {
    return confirmClock(expectedTime, Duration.ZERO);
  }

  /**
   * As {@link #confirmClock(Instant)}, for a {@code statedTime} that was read {@code elapsedTime}
   * ago. It dismisses no pause of the hosts that follows that reading.
   */
  CompletableFuture<ClockInfo> confirmClock(Instant statedTime, Duration elapsedTime);

  /**
   * Verifies the cluster's invariants. A wait for an absent node is a violation of {@code
   * AVAILABLE}, and is reported even without an active master.
   */
  CompletableFuture<CheckResult> checkCluster();

  /**
   * Returns every known server process, including those that are down, by role and name. It needs
   * neither an active master nor a quorum of coordinators.
   */
  default CompletableFuture<List<NodeInfo>> listNodes() {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException(getClass().getName() + " does not implement listNodes"));
  }

  /**
   * States that a process and its disk will not return, which ends every wait for it and removes it
   * from {@link #listNodes}. Fails with {@link InvalidRequestException} if the process runs or is
   * unknown. It needs no active master, and for a coordinator no quorum.
   */
  default CompletableFuture<Void> declareNodeLost(String nodeName) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException(
            getClass().getName() + " does not implement declareNodeLost"));
  }
}
