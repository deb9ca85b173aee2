package io.regionstore.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupJobInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.CheckResult;
import io.regionstore.client.ClockInfo;
import io.regionstore.client.ClusterSummary;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.NodeInfo;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.PruneResult;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.client.WriteSheddingPolicy;
import io.regionstore.client.internal.backup.BackupJobs;
import io.regionstore.client.internal.backup.BackupMessages;
import io.regionstore.client.internal.backup.ClusterJobCall;
import io.regionstore.client.internal.call.AdminCall;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.call.AdminMessages;
import io.regionstore.client.internal.call.CheckCall;
import io.regionstore.client.internal.call.MasterCall.Kind;
import io.regionstore.client.internal.call.SnapshotCalls;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.ClockStatus;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.ConfirmClockRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.RegionPageToken;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.StoreException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Builds each administrative request on the caller's thread, and runs it as an {@link AdminCall}.
 */
final class DefaultAsyncAdmin implements AsyncAdmin {
  private static final Empty NO_ARGUMENTS = Empty.getDefaultInstance();

  private final ClientContext context;
  private final AdminCaller caller;
  private final BackupJobs backupJobs;

  DefaultAsyncAdmin(ClientContext context, AdminCaller caller) {
    this.context = context;
    this.caller = caller;
    backupJobs = new BackupJobs(context, caller);
  }

  AsyncAdmin withCaller(CallerIdentity identity) {
    return new DefaultAsyncAdmin(
        context, caller.withScope(CallerScope.createScope(identity, WriteSheddingPolicy.NEVER)));
  }

  @Override
  public AsyncAdmin withDeadlineAfter(Duration timeout) {
    CallerScope scope =
        caller.getScope().withDeadlineAfter(timeout, context.loop.getMonotonicNanos());
    return new DefaultAsyncAdmin(context, caller.withScope(scope));
  }

  @Override
  public CompletableFuture<TableDefinition> createTable(
      TableDefinition definition, List<byte[]> splitKeys) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setSchema(AdminMessages.encodeTable(definition));
    return caller.startCall(
        admin -> {
          splitKeys.forEach(key -> request.addSplitKeys(encodeKey(key)));
          return admin
              .submitCreation(
                  dropCount -> {
                    dropCount.ifPresent(request::setEarlierDropCount);
                    return admin.submitCall(
                        Kind.WRITE,
                        AdminMethods.CREATE_TABLE,
                        () -> request.setRequestId(admin.createRequestId()).build());
                  })
              .thenApply(
                  schema ->
                      AdminMessages.decodeChangedTable(
                          schema, request.getSchema().getChangeRetentionMicros()));
        });
  }

  @Override
  public CompletableFuture<TableDefinition> alterTable(
      String tableName, List<TableChange> changes, UndoMode undoMode) {
    AlterTableRequest.Builder request = encodeAlteration(tableName, changes, undoMode);
    return caller.startCall(admin -> submitAlteration(admin, request));
  }

  CompletableFuture<OperatorClient.Alteration> alterTableWithUndo(
      String tableName, List<TableChange> changes) {
    AlterTableRequest.Builder request = encodeAlteration(tableName, changes, UndoMode.SNAPSHOT);
    return caller.startCall(
        admin ->
            submitAlteration(admin, request)
                .thenCompose(
                    table ->
                        new SnapshotCalls(admin)
                            .findUndoSnapshots(request.getRequestId())
                            // The change has committed, whatever this read does.
                            .exceptionally(failure -> List.of())
                            .thenApply(
                                snapshots -> new OperatorClient.Alteration(table, snapshots))));
  }

  private static AlterTableRequest.Builder encodeAlteration(
      String tableName, List<TableChange> changes, UndoMode undoMode) {
    AlterTableRequest.Builder request =
        AlterTableRequest.newBuilder()
            .setTableName(tableName)
            .setIsPurge(undoMode == UndoMode.PURGE);
    changes.forEach(change -> AdminMessages.addChange(request, change));
    return request;
  }

  private static CompletableFuture<TableDefinition> submitAlteration(
      AdminCaller admin, AlterTableRequest.Builder request) {
    return admin
        .changeTable(
            Kind.LONG_WRITE,
            AdminMethods.ALTER_TABLE,
            request.getTableName(),
            tableId -> request.setTableId(tableId).setRequestId(admin.createRequestId()).build())
        .thenApply(
            schema -> AdminMessages.decodeChangedTable(schema, request.getChangeRetentionMicros()));
  }

  @Override
  public CompletableFuture<Void> dropTable(String tableName, UndoMode undoMode) {
    var request =
        DropTableRequest.newBuilder()
            .setIsPurge(undoMode == UndoMode.PURGE)
            .setTableName(tableName);
    return caller.startVoidCall(
        admin ->
            admin.changeTable(
                Kind.LONG_WRITE,
                AdminMethods.DROP_TABLE,
                tableName,
                tableId -> request.setTableId(tableId).build()));
  }

  @Override
  public CompletableFuture<TableDefinition> undropTable(String tableName) {
    return caller.startCall(
        admin ->
            new SnapshotCalls(admin)
                .findNewestSnapshot(
                    ListSnapshotsRequest.newBuilder().setTableName(tableName).build(),
                    snapshot ->
                        snapshot.cause() == SnapshotInfo.Cause.DROP
                            && snapshot.tableName().equals(tableName),
                    "no dropped table '"
                        + tableName
                        + "' has an undo snapshot; it may have been purged, or its snapshot may have expired")
                .thenCompose(
                    handle ->
                        new SnapshotCalls(admin)
                            .submitClone(handle, tableName, /* dropsSnapshot= */ true)));
  }

  @Override
  public CompletableFuture<SnapshotInfo> createSnapshot(String tableName, String snapshotName) {
    return caller.startCall(
        admin -> new SnapshotCalls(admin).submitCreation(tableName, snapshotName));
  }

  @Override
  public CompletableFuture<TableDefinition> cloneSnapshot(
      String snapshotName, String newTableName) {
    return caller.startCall(
        admin ->
            new SnapshotCalls(admin)
                .findSnapshot(snapshotName)
                .thenCompose(
                    handle ->
                        new SnapshotCalls(admin)
                            .submitClone(handle, newTableName, /* dropsSnapshot= */ false)));
  }

  @Override
  public CompletableFuture<List<SnapshotInfo>> listSnapshots() {
    return caller.startCall(
        admin ->
            new SnapshotCalls(admin).fetchSnapshots(ListSnapshotsRequest.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<Void> dropSnapshot(String snapshotName) {
    return caller.startVoidCall(
        admin ->
            new SnapshotCalls(admin)
                .findSnapshot(snapshotName)
                .thenCompose(
                    handle ->
                        admin.submitCall(Kind.WRITE, AdminMethods.DROP_SNAPSHOT, () -> handle)));
  }

  @Override
  public CompletableFuture<SnapshotPage> readSnapshotPage(SnapshotInfo snapshot, int startIndex) {
    var request =
        ReadSnapshotRequest.newBuilder()
            .setSnapshot(AdminMessages.encodeHandle(snapshot))
            .setStartIndex(startIndex);
    return caller.startRead(AdminMethods.READ_SNAPSHOT, request.build(), Function.identity());
  }

  @Override
  public CompletableFuture<BackupInfo> createBackup(
      String tableName, Path directory, BackupOptions options) {
    return backupJobs.runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.CREATE, options).setTableName(tableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<BackupInfo> createBackup(
      String tableName, URI location, BackupOptions options) {
    return backupJobs.runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.CREATE, options).setTableName(tableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<List<BackupInfo>> verifyBackups(Path directory, BackupOptions options) {
    return backupJobs.runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.VERIFY, options),
        options,
        BackupMessages::decodeBackups);
  }

  @Override
  public CompletableFuture<List<BackupInfo>> verifyBackups(URI location, BackupOptions options) {
    return backupJobs.runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.VERIFY, options),
        options,
        BackupMessages::decodeBackups);
  }

  @Override
  public CompletableFuture<BackupInfo> restoreBackup(
      Path directory, String newTableName, BackupOptions options) {
    return backupJobs.runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.RESTORE, options).setTableName(newTableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<BackupInfo> restoreBackup(
      URI location, String newTableName, BackupOptions options) {
    return backupJobs.runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.RESTORE, options).setTableName(newTableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<PruneResult> pruneBackups(
      Path directory, int keepCount, BackupOptions options) {
    return backupJobs.runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.PRUNE, options).setKeepCount(keepCount),
        options,
        BackupMessages::decodePruning);
  }

  @Override
  public CompletableFuture<PruneResult> pruneBackups(
      URI location, int keepCount, BackupOptions options) {
    return backupJobs.runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.PRUNE, options).setKeepCount(keepCount),
        options,
        BackupMessages::decodePruning);
  }

  @Override
  public CompletableFuture<List<BackupJobInfo>> listBackupJobs() {
    return caller.startRead(
        BackupMethods.LIST_JOBS,
        Empty.getDefaultInstance(),
        list -> list.getJobsList().stream().map(BackupMessages::decodeJob).toList());
  }

  @Override
  public CompletableFuture<BackupJobInfo> awaitBackupJob(
      String jobId, BackupOptions.ProgressListener listener) {
    return caller.startCall(
        admin ->
            admin
                .submitCall(
                    () ->
                        new ClusterJobCall(
                            context, admin, BackupMessages.encodeJobId(jobId), listener))
                .thenApply(BackupMessages::decodeJob));
  }

  @Override
  public CompletableFuture<Void> cancelBackupJob(String jobId) {
    return caller.startVoidCall(
        admin ->
            admin.submitCall(
                Kind.WRITE, BackupMethods.CANCEL_JOB, () -> BackupMessages.encodeJobId(jobId)));
  }

  @Override
  public CompletableFuture<List<TableDefinition>> listTables() {
    return caller.startRead(
        AdminMethods.LIST_TABLES,
        NO_ARGUMENTS,
        list -> list.getSchemasList().stream().map(AdminMessages::decodeTable).toList());
  }

  @Override
  public CompletableFuture<TableDefinition> lookUpTable(String tableName) {
    LocateRequest request =
        LocateRequest.newBuilder().setTableName(tableName).setMaxLocationCount(1).build();
    return caller.startCall(
        admin ->
            admin
                .submitAnyServerCall(DataMethods.LOCATE, request, /* isWrite= */ false)
                .thenApply(response -> AdminMessages.decodeTable(response.getSchema())));
  }

  @Override
  public CompletableFuture<TableDefinition> describeTable(String tableName) {
    return caller.startRead(
        AdminMethods.DESCRIBE_TABLE,
        buildTableRequest(tableName).build(),
        AdminMessages::decodeTable);
  }

  @Override
  public CompletableFuture<Void> flushTable(String tableName) {
    return caller.startVoidCall(
        admin ->
            admin.changeTable(
                Kind.LONG_WRITE,
                AdminMethods.FLUSH_TABLE,
                tableName,
                tableId -> buildTableRequest(tableName).setTableId(tableId).build()));
  }

  @Override
  public CompletableFuture<Void> compactTable(String tableName) {
    return compactRange(tableName, new byte[0], new byte[0]);
  }

  @Override
  public CompletableFuture<Void> compactRange(String tableName, byte[] startKey, byte[] endKey) {
    return caller.startVoidCall(
        admin -> {
          KeyRange range = Arguments.copyRange(startKey, endKey);
          var request =
              CompactTableRequest.newBuilder()
                  .setTableName(tableName)
                  .setStartKey(range.start())
                  .setEndKey(range.end());
          return admin.changeTable(
              Kind.LONG_WRITE,
              AdminMethods.COMPACT_TABLE,
              tableName,
              tableId -> request.setTableId(tableId).build());
        });
  }

  @Override
  public CompletableFuture<List<RegionInfo>> listRegions(String tableName) {
    return caller.startCall(
        admin ->
            listRemainingRegions(
                admin,
                buildTableRequest(tableName)
                    .setPageToken(RegionPageToken.getDefaultInstance())
                    .build(),
                new ArrayList<>()));
  }

  private static CompletableFuture<List<RegionInfo>> listRemainingRegions(
      AdminCaller admin, TableRequest request, List<RegionInfo> regions) {
    return admin
        .submitCall(Kind.READ, AdminMethods.LIST_REGIONS, () -> request)
        .thenCompose(
            page -> {
              if (page.getRegionsCount() > 0 && page.getRegions(0).getStartKey().isEmpty()) {
                regions.clear(); // A new snapshot, as after a change of master.
              }
              page.getRegionsList()
                  .forEach(region -> regions.add(AdminMessages.decodeRegion(region)));
              return page.hasNextPageToken()
                  ? listRemainingRegions(
                      admin,
                      request.toBuilder().setPageToken(page.getNextPageToken()).build(),
                      regions)
                  : CompletableFuture.completedFuture(List.copyOf(regions));
            });
  }

  @Override
  public CompletableFuture<Void> splitRegion(String tableName, byte[] key) {
    return caller.startVoidCall(
        admin -> {
          var request =
              SplitRegionRequest.newBuilder().setTableName(tableName).setKey(encodeKey(key));
          return admin.changeTable(
              Kind.WRITE,
              AdminMethods.SPLIT_REGION,
              tableName,
              tableId -> request.setTableId(tableId).build());
        });
  }

  @Override
  public CompletableFuture<Void> moveRegion(long regionId, String serverName) {
    var request = MoveRegionRequest.newBuilder().setRegionId(regionId).setServerName(serverName);
    return caller.startVoidCall(
        admin -> admin.submitCall(Kind.WRITE, AdminMethods.MOVE_REGION, request::build));
  }

  @Override
  public CompletableFuture<Void> mergeRegions(long firstRegionId, long secondRegionId) {
    var request =
        MergeRegionsRequest.newBuilder()
            .setFirstRegionId(firstRegionId)
            .setSecondRegionId(secondRegionId);
    return caller.startVoidCall(
        admin -> admin.submitCall(Kind.WRITE, AdminMethods.MERGE_REGIONS, request::build));
  }

  @Override
  public CompletableFuture<ClusterSummary> getClusterStatus() {
    return caller.startRead(
        AdminMethods.GET_CLUSTER_STATUS, NO_ARGUMENTS, AdminMessages::decodeClusterStatus);
  }

  @Override
  public CompletableFuture<ClockInfo> getClockStatus() {
    return caller.startRead(
        AdminMethods.GET_CLOCK_STATUS, NO_ARGUMENTS, AdminMessages::decodeClockStatus);
  }

  @Override
  public CompletableFuture<ClockInfo> confirmClock() {
    return caller.startCall(
        admin ->
            admin
                .submitCall(
                    Kind.WRITE, AdminMethods.CONFIRM_CLOCK, ConfirmClockRequest::getDefaultInstance)
                .thenApply(AdminMessages::decodeClockStatus));
  }

  @Override
  public CompletableFuture<ClockInfo> confirmClock(Instant statedTime, Duration elapsedTime) {
    long statedMicros = TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, statedTime));
    long elapsedMicros = TimeUnit.MICROSECONDS.convert(elapsedTime);
    Arguments.checkRange("the stated time in microseconds", statedMicros, 1, Long.MAX_VALUE / 2);
    Arguments.checkRange("elapsedTime in microseconds", elapsedMicros, 0, Long.MAX_VALUE / 4);
    long timeMicros = statedMicros + elapsedMicros;
    long startNanos = context.loop.getMonotonicNanos();
    return caller.startCall(
        admin ->
            admin
                .submitCall(Kind.READ, AdminMethods.GET_CLOCK_STATUS, () -> NO_ARGUMENTS)
                .thenCompose(
                    before -> {
                      checkStatedTime(before, timeMicros);
                      return admin
                          .submitCall(
                              Kind.WRITE,
                              AdminMethods.CONFIRM_CLOCK,
                              () ->
                                  createConfirmRequest(
                                      before, statedMicros, advanceTime(timeMicros, startNanos)))
                          .thenApply(after -> checkConfirmedTime(after, timeMicros, startNanos));
                    })
                .thenApply(AdminMessages::decodeClockStatus));
  }

  /** Adds the time since {@code startNanos}, which may include a pause of the master's machine. */
  private long advanceTime(long timeMicros, long startNanos) {
    return timeMicros + (context.loop.getMonotonicNanos() - startNanos) / 1_000;
  }

  /**
   * {@code expectedMicros} lacks the time between the reading of a clock and the call, which can
   * equal a pause. So this machine's wall clock must refute that pause too.
   */
  private ConfirmClockRequest createConfirmRequest(
      ClockStatus status, long statedMicros, long expectedMicros) {
    long latestMicros = Math.max(expectedMicros, context.environment.getWallClockMicros());
    return ConfirmClockRequest.newBuilder()
        .setExpectedTimeMicros(expectedMicros)
        .setStatedTimeMicros(statedMicros)
        .setMasterTerm(status.getMasterTerm())
        .setMaxClockOffsetMicros(latestMicros - status.getMonotonicClockMicros())
        .build();
  }

  /**
   * A master of 0.4.0 confirms any time, and without a majority the retries confirm a later one.
   */
  private static void checkStatedTime(ClockStatus status, long expectedTimeMicros) {
    if (!status.getChecksExpectedTime()) {
      try {
        StoreException.checkArgument(
            status.getHasMajority(),
            "the time is not confirmed, because no majority of the known hosts confirms it: check it again with 'regionstore clock status'");
        ClusterTimes.checkStatedTimeError(status.getClusterTimeMicros() - expectedTimeMicros);
      } catch (StoreException failure) {
        throw new InvalidRequestException(String.valueOf(failure.getMessage()));
      }
    }
  }

  /** A master of 0.4.0 also confirms a jump that follows {@link #checkStatedTime}. */
  private ClockStatus checkConfirmedTime(ClockStatus status, long statedMicros, long startNanos) {
    long leadMicros = status.getClusterTimeMicros() - advanceTime(statedMicros, startNanos);
    if (!status.getChecksExpectedTime()
        && leadMicros > ClusterTimes.MAX_CONFIRMATION_ERROR_MICROS) {
      throw new OutcomeUnknownException(
          "the clocks have jumped to %d s after the stated time, and the master of 0.4.0 may have confirmed that: correct them at once, before compactions erase the cells that it expires"
              .formatted(leadMicros / 1_000_000),
          null);
    }
    return status;
  }

  @Override
  public CompletableFuture<CheckResult> checkCluster() {
    return caller.startCall(
        admin -> admin.submitCall(() -> new CheckCall(context, admin.getScope())));
  }

  @Override
  public CompletableFuture<List<NodeInfo>> listNodes() {
    return caller.startCall(
        admin ->
            admin
                .submitAnyServerCall(AdminMethods.LIST_NODES, NO_ARGUMENTS, /* isWrite= */ false)
                .thenApply(
                    list -> list.getNodesList().stream().map(AdminMessages::decodeNode).toList()));
  }

  @Override
  public CompletableFuture<Void> declareNodeLost(String nodeName) {
    DeclareNodeLostRequest request = DeclareNodeLostRequest.newBuilder().setName(nodeName).build();
    return caller.startVoidCall(
        admin ->
            admin.submitAnyServerCall(
                AdminMethods.DECLARE_NODE_LOST, request, /* isWrite= */ true));
  }

  private static ByteString encodeKey(byte[] key) {
    return UnsafeByteOperations.unsafeWrap(Arguments.copyKey(key));
  }

  private static TableRequest.Builder buildTableRequest(String tableName) {
    return TableRequest.newBuilder().setTableName(tableName);
  }
}
