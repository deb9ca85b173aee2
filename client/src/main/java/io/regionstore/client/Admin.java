package io.regionstore.client;

import io.regionstore.client.internal.core.BlockingCaller;
import io.regionstore.protocol.SnapshotPage;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The blocking form of {@link AsyncAdmin}, which documents each operation. Thread-safe. Methods
 * throw {@link RegionStoreException}, and {@link IllegalStateException} on the event loop.
 */
public final class Admin {
  private final AsyncAdmin admin;
  private final BlockingCaller caller;

  @InternalApi
  public Admin(AsyncAdmin admin, BlockingCaller caller) {
    this.admin = admin;
    this.caller = caller;
  }

  public TableDefinition createTable(TableDefinition definition, List<byte[]> splitKeys) {
    return caller.awaitWrite(() -> admin.createTable(definition, splitKeys));
  }

  public TableDefinition createTable(TableDefinition definition) {
    return caller.awaitWrite(() -> admin.createTable(definition));
  }

  public TableDefinition alterTable(String tableName, List<TableChange> changes) {
    return caller.awaitWrite(() -> admin.alterTable(tableName, changes));
  }

  public TableDefinition alterTable(
      String tableName, List<TableChange> changes, UndoMode undoMode) {
    return caller.awaitWrite(() -> admin.alterTable(tableName, changes, undoMode));
  }

  public void dropTable(String tableName) {
    caller.awaitWrite(() -> admin.dropTable(tableName));
  }

  public void dropTable(String tableName, UndoMode undoMode) {
    caller.awaitWrite(() -> admin.dropTable(tableName, undoMode));
  }

  public TableDefinition undropTable(String tableName) {
    return caller.awaitWrite(() -> admin.undropTable(tableName));
  }

  public SnapshotInfo createSnapshot(String tableName, String snapshotName) {
    return caller.awaitWrite(() -> admin.createSnapshot(tableName, snapshotName));
  }

  public TableDefinition cloneSnapshot(String snapshotName, String newTableName) {
    return caller.awaitWrite(() -> admin.cloneSnapshot(snapshotName, newTableName));
  }

  public List<SnapshotInfo> listSnapshots() {
    return caller.awaitRead(admin::listSnapshots);
  }

  public void dropSnapshot(String snapshotName) {
    caller.awaitWrite(() -> admin.dropSnapshot(snapshotName));
  }

  public SnapshotPage readSnapshotPage(SnapshotInfo snapshot, int startIndex) {
    return caller.awaitRead(() -> admin.readSnapshotPage(snapshot, startIndex));
  }

  public BackupInfo createBackup(String tableName, Path directory, BackupOptions options) {
    return caller.awaitWrite(() -> admin.createBackup(tableName, directory, options));
  }

  public BackupInfo createBackup(String tableName, URI location, BackupOptions options) {
    return caller.awaitWrite(() -> admin.createBackup(tableName, location, options));
  }

  public List<BackupInfo> verifyBackups(Path directory, BackupOptions options) {
    return caller.awaitRead(() -> admin.verifyBackups(directory, options));
  }

  public List<BackupInfo> verifyBackups(URI location, BackupOptions options) {
    return caller.awaitRead(() -> admin.verifyBackups(location, options));
  }

  public BackupInfo restoreBackup(Path directory, String newTableName, BackupOptions options) {
    return caller.awaitWrite(() -> admin.restoreBackup(directory, newTableName, options));
  }

  public BackupInfo restoreBackup(URI location, String newTableName, BackupOptions options) {
    return caller.awaitWrite(() -> admin.restoreBackup(location, newTableName, options));
  }

  public PruneResult pruneBackups(Path directory, int keepCount, BackupOptions options) {
    return caller.awaitWrite(() -> admin.pruneBackups(directory, keepCount, options));
  }

  public PruneResult pruneBackups(URI location, int keepCount, BackupOptions options) {
    return caller.awaitWrite(() -> admin.pruneBackups(location, keepCount, options));
  }

  public List<BackupJobInfo> listBackupJobs() {
    return caller.awaitRead(admin::listBackupJobs);
  }

  public BackupJobInfo awaitBackupJob(String jobId, BackupOptions.ProgressListener listener) {
    return caller.awaitRead(() -> admin.awaitBackupJob(jobId, listener));
  }

  public void cancelBackupJob(String jobId) {
    caller.awaitWrite(() -> admin.cancelBackupJob(jobId));
  }

  public List<TableDefinition> listTables() {
    return caller.awaitRead(admin::listTables);
  }

  public TableDefinition describeTable(String tableName) {
    return caller.awaitRead(() -> admin.describeTable(tableName));
  }

  public TableDefinition lookUpTable(String tableName) {
    return caller.awaitRead(() -> admin.lookUpTable(tableName));
  }

  public void flushTable(String tableName) {
    caller.awaitWrite(() -> admin.flushTable(tableName));
  }

  public void compactTable(String tableName) {
    caller.awaitWrite(() -> admin.compactTable(tableName));
  }

  public void compactRange(String tableName, byte[] startKey, byte[] endKey) {
    caller.awaitWrite(() -> admin.compactRange(tableName, startKey, endKey));
  }

  public List<RegionInfo> listRegions(String tableName) {
    return caller.awaitRead(() -> admin.listRegions(tableName));
  }

  public void splitRegion(String tableName, byte[] key) {
    caller.awaitWrite(() -> admin.splitRegion(tableName, key));
  }

  public void moveRegion(long regionId, String serverName) {
    caller.awaitWrite(() -> admin.moveRegion(regionId, serverName));
  }

  public void mergeRegions(long firstRegionId, long secondRegionId) {
    caller.awaitWrite(() -> admin.mergeRegions(firstRegionId, secondRegionId));
  }

  public ClusterSummary getClusterStatus() {
    return caller.awaitRead(admin::getClusterStatus);
  }

  public ClockInfo getClockStatus() {
    return caller.awaitRead(admin::getClockStatus);
  }

  /** See {@link AsyncAdmin#confirmClock}. */
  public ClockInfo confirmClock() {
    return caller.awaitWrite(admin::confirmClock);
  }

  /** See {@link AsyncAdmin#confirmClock(Instant)}. */
  public ClockInfo confirmClock(Instant expectedTime) {
    return caller.awaitWrite(() -> admin.confirmClock(expectedTime));
  }

  /** See {@link AsyncAdmin#confirmClock(Instant, Duration)}. */
  public ClockInfo confirmClock(Instant statedTime, Duration elapsedTime) {
    return caller.awaitWrite(() -> admin.confirmClock(statedTime, elapsedTime));
  }

  public CheckResult checkCluster() {
    return caller.awaitRead(admin::checkCluster);
  }

  public List<NodeInfo> listNodes() {
    return caller.awaitRead(admin::listNodes);
  }

  public void declareNodeLost(String nodeName) {
    caller.awaitWrite(() -> admin.declareNodeLost(nodeName));
  }
}
