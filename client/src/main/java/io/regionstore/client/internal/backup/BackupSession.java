package io.regionstore.client.internal.backup;

import io.regionstore.backup.FileTransfers;
import io.regionstore.backup.JobHost;
import io.regionstore.backup.TaskObserver;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.call.MasterCall;
import io.regionstore.client.internal.call.SnapshotCalls;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.BeginBackupResponse;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls to the master of a {@link DirectoryJob}, and the lease of its temporary snapshot. */
final class BackupSession implements JobHost {
  /** A sixth of the master's lease timeout. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  private final ClientContext context;
  private final AdminCaller admin;
  private final RemoteClusterFiles files;
  private final FileTransfers transfers;

  BackupSession(
      ClientContext context, AdminCaller admin, RemoteClusterFiles files, FileTransfers transfers) {
    this.context = context;
    this.admin = admin;
    this.files = files;
    this.transfers = transfers;
  }

  /** Calls a method whose only effect is on the temporary snapshot, so it counts as a read. */
  <Q, R> CompletableFuture<R> callMaster(RpcMethod<Q, R> method, Q request) {
    return admin.submitCall(MasterCall.Kind.LONG_READ, method, () -> request);
  }

  @Override
  public CompletableFuture<BeginBackupResponse> beginBackup(BeginBackupRequest request) {
    return callMaster(BackupMethods.BEGIN_BACKUP, request);
  }

  @Override
  public CompletableFuture<SnapshotPage> readSnapshot(ReadSnapshotRequest request) {
    return callMaster(AdminMethods.READ_SNAPSHOT, request);
  }

  @Override
  public CompletableFuture<SnapshotHandle> beginRestore(BeginRestoreRequest request) {
    return callMaster(BackupMethods.BEGIN_RESTORE, request);
  }

  @Override
  public CompletableFuture<?> addRestoreRegions(AddRestoreRegionsRequest request) {
    return callMaster(BackupMethods.ADD_RESTORE_REGIONS, request);
  }

  @Override
  public CompletableFuture<?> createTable(SnapshotHandle snapshot) {
    return new SnapshotCalls(admin)
        .submitClone(snapshot, snapshot.getTableName(), /* dropsSnapshot= */ true);
  }

  @Override
  public CompletableFuture<BackupTaskResult> runTask(BackupTask task, TaskObserver observer) {
    return transfers.runTask(task, observer);
  }

  /**
   * Renews the lease of {@code snapshot} during {@code action}, and then drops the snapshot. If
   * that fails, the lease expires.
   */
  @Override
  public <T> CompletableFuture<T> useSnapshot(
      SnapshotHandle snapshot, Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result = Futures.invoke(action);
    PeriodicTasks.repeatWithDelay(
        context.loop,
        "renewing the lease of a snapshot",
        () -> RENEWAL_INTERVAL,
        () -> !result.isDone() && !context.isClosed(),
        () ->
            Futures.awaitEnd(
                callMaster(BackupMethods.RENEW_SNAPSHOT_LEASE, snapshot)
                    .thenCompose(unused -> files.refreshServers())));
    return Futures.awaitEnd(result)
        .thenCompose(unused -> Futures.awaitEnd(callMaster(AdminMethods.DROP_SNAPSHOT, snapshot)))
        .thenCompose(unused -> result);
  }
}
