package io.regionstore.client.internal;

import static java.util.concurrent.CompletableFuture.failedFuture;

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
import io.regionstore.client.PruneResult;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.client.WriteSheddingPolicy;
import io.regionstore.client.internal.backup.BackupMessages;
import io.regionstore.client.internal.backup.ClusterJobCall;
import io.regionstore.client.internal.backup.DirectoryJob;
import io.regionstore.client.internal.call.AdminCall;
import io.regionstore.client.internal.call.AdminMessages;
import io.regionstore.client.internal.call.AnyServerCall;
import io.regionstore.client.internal.call.CheckCall;
import io.regionstore.client.internal.call.MasterCall;
import io.regionstore.client.internal.call.MasterCall.Kind;
import io.regionstore.client.internal.call.MasterCaller;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.CreateSnapshotRequest;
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
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Builds each administrative request on the caller's thread, and runs it as an {@link AdminCall}.
 */
final class DefaultAsyncAdmin implements AsyncAdmin, MasterCaller {
  private static final Empty NO_ARGUMENTS = Empty.getDefaultInstance();
  private static final long UNUSED_TABLE_ID = Long.MAX_VALUE;

  /** Ends an abandoned call that only waits. A call also checks its scope before each attempt. */
  private static final Duration SCOPE_CHECK_INTERVAL = Duration.ofMillis(100);

  private final ClientContext context;
  private final CallerScope scope;

  // Confined to the event loop.
  private final Set<AdminCall<?>> outstandingCalls;

  DefaultAsyncAdmin(ClientContext context) {
    this(context, CallerScope.UNLIMITED, new LinkedHashSet<>());
  }

  private DefaultAsyncAdmin(
      ClientContext context, CallerScope scope, Set<AdminCall<?>> outstandingCalls) {
    this.context = context;
    this.scope = scope;
    this.outstandingCalls = outstandingCalls;
  }

  AsyncAdmin withCaller(CallerIdentity identity) {
    return new DefaultAsyncAdmin(
        context, CallerScope.createScope(identity, WriteSheddingPolicy.NEVER), outstandingCalls);
  }

  @Override
  public AsyncAdmin withDeadlineAfter(Duration timeout) {
    return new DefaultAsyncAdmin(
        context,
        scope.withDeadlineAfter(timeout, context.loop.getMonotonicNanos()),
        outstandingCalls);
  }

  @Override
  public CompletableFuture<TableDefinition> createTable(
      TableDefinition definition, List<byte[]> splitKeys) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setSchema(AdminMessages.encodeTable(definition));
    return startCall(
        admin -> {
          splitKeys.forEach(key -> request.addSplitKeys(encodeKey(key)));
          return admin
              .submitCall(
                  Kind.WRITE,
                  AdminMethods.CREATE_TABLE,
                  () -> request.setRequestId(context.random.nextLong()).build())
              .thenApply(AdminMessages::decodeTable);
        });
  }

  @Override
  public CompletableFuture<TableDefinition> alterTable(
      String tableName, List<TableChange> changes, UndoMode undoMode) {
    AlterTableRequest.Builder request =
        AlterTableRequest.newBuilder()
            .setTableName(tableName)
            .setIsPurge(undoMode == UndoMode.PURGE);
    changes.forEach(change -> AdminMessages.addChange(request, change));
    return startCall(
        admin ->
            admin
                .changeTable(
                    Kind.LONG_WRITE,
                    AdminMethods.ALTER_TABLE,
                    tableName,
                    tableId ->
                        request.setTableId(tableId).setRequestId(context.random.nextLong()).build())
                .thenApply(AdminMessages::decodeTable));
  }

  @Override
  public CompletableFuture<Void> dropTable(String tableName, UndoMode undoMode) {
    var request =
        DropTableRequest.newBuilder()
            .setIsPurge(undoMode == UndoMode.PURGE)
            .setTableName(tableName);
    return startVoidCall(
        admin ->
            admin.changeTable(
                Kind.LONG_WRITE,
                AdminMethods.DROP_TABLE,
                tableName,
                tableId -> request.setTableId(tableId).build()));
  }

  @Override
  public CompletableFuture<TableDefinition> undropTable(String tableName) {
    return startCall(
        admin ->
            admin
                .findNewestSnapshot(
                    ListSnapshotsRequest.newBuilder().setTableName(tableName).build(),
                    snapshot ->
                        snapshot.cause() == SnapshotInfo.Cause.DROP
                            && snapshot.tableName().equals(tableName),
                    "no dropped table '"
                        + tableName
                        + "' has an undo snapshot; it may have been purged, or its snapshot may have expired")
                .thenCompose(
                    handle -> admin.submitClone(handle, tableName, /* dropsSnapshot= */ true)));
  }

  @Override
  public CompletableFuture<SnapshotInfo> createSnapshot(String tableName, String snapshotName) {
    var request =
        CreateSnapshotRequest.newBuilder().setTableName(tableName).setSnapshotName(snapshotName);
    return startCall(
        admin ->
            admin
                .changeTable(
                    Kind.LONG_WRITE,
                    AdminMethods.CREATE_SNAPSHOT,
                    tableName,
                    tableId ->
                        request.setTableId(tableId).setRequestId(context.random.nextLong()).build())
                .thenApply(AdminMessages::decodeSnapshot));
  }

  @Override
  public CompletableFuture<TableDefinition> cloneSnapshot(
      String snapshotName, String newTableName) {
    return startCall(
        admin ->
            admin
                .findSnapshot(snapshotName)
                .thenCompose(
                    handle -> admin.submitClone(handle, newTableName, /* dropsSnapshot= */ false)));
  }

  @Override
  public CompletableFuture<List<SnapshotInfo>> listSnapshots() {
    return startCall(admin -> admin.fetchSnapshots(ListSnapshotsRequest.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<Void> dropSnapshot(String snapshotName) {
    return startVoidCall(
        admin ->
            admin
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
    return startRead(AdminMethods.READ_SNAPSHOT, request.build(), Function.identity());
  }

  @Override
  public CompletableFuture<BackupInfo> createBackup(
      String tableName, Path directory, BackupOptions options) {
    return runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.CREATE, options).setTableName(tableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<BackupInfo> createBackup(
      String tableName, URI location, BackupOptions options) {
    return runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.CREATE, options).setTableName(tableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<List<BackupInfo>> verifyBackups(Path directory, BackupOptions options) {
    return runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.VERIFY, options),
        options,
        BackupMessages::decodeBackups);
  }

  @Override
  public CompletableFuture<List<BackupInfo>> verifyBackups(URI location, BackupOptions options) {
    return runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.VERIFY, options),
        options,
        BackupMessages::decodeBackups);
  }

  @Override
  public CompletableFuture<BackupInfo> restoreBackup(
      Path directory, String newTableName, BackupOptions options) {
    return runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.RESTORE, options).setTableName(newTableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<BackupInfo> restoreBackup(
      URI location, String newTableName, BackupOptions options) {
    return runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.RESTORE, options).setTableName(newTableName),
        options,
        BackupMessages::decodeOnlyBackup);
  }

  @Override
  public CompletableFuture<PruneResult> pruneBackups(
      Path directory, int keepCount, BackupOptions options) {
    return runJob(
        directory,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.PRUNE, options).setKeepCount(keepCount),
        options,
        BackupMessages::decodePruning);
  }

  @Override
  public CompletableFuture<PruneResult> pruneBackups(
      URI location, int keepCount, BackupOptions options) {
    return runJob(
        location,
        BackupMessages.encodeSpec(BackupJobSpec.Kind.PRUNE, options).setKeepCount(keepCount),
        options,
        BackupMessages::decodePruning);
  }

  @Override
  public CompletableFuture<List<BackupJobInfo>> listBackupJobs() {
    return startRead(
        BackupMethods.LIST_JOBS,
        Empty.getDefaultInstance(),
        list -> list.getJobsList().stream().map(BackupMessages::decodeJob).toList());
  }

  @Override
  public CompletableFuture<BackupJobInfo> awaitBackupJob(
      String jobId, BackupOptions.ProgressListener listener) {
    return startCall(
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
    return startVoidCall(
        admin ->
            admin.submitCall(
                Kind.WRITE, BackupMethods.CANCEL_JOB, () -> BackupMessages.encodeJobId(jobId)));
  }

  @Override
  public CompletableFuture<List<TableDefinition>> listTables() {
    return startRead(
        AdminMethods.LIST_TABLES,
        NO_ARGUMENTS,
        list -> list.getSchemasList().stream().map(AdminMessages::decodeTable).toList());
  }

  @Override
  public CompletableFuture<TableDefinition> lookUpTable(String tableName) {
    LocateRequest request =
        LocateRequest.newBuilder().setTableName(tableName).setMaxLocationCount(1).build();
    return startCall(
        admin ->
            admin
                .submitCall(
                    () ->
                        new AnyServerCall<>(
                            context,
                            admin.scope,
                            /* isWrite= */ false,
                            DataMethods.LOCATE,
                            request))
                .thenApply(response -> AdminMessages.decodeTable(response.getSchema())));
  }

  @Override
  public CompletableFuture<TableDefinition> describeTable(String tableName) {
    return startRead(
        AdminMethods.DESCRIBE_TABLE,
        buildTableRequest(tableName).build(),
        AdminMessages::decodeTable);
  }

  @Override
  public CompletableFuture<Void> flushTable(String tableName) {
    return startVoidCall(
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
    return startVoidCall(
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
    return startCall(
        admin ->
            listRemainingRegions(
                admin,
                buildTableRequest(tableName)
                    .setPageToken(RegionPageToken.getDefaultInstance())
                    .build(),
                new ArrayList<>()));
  }

  private static CompletableFuture<List<RegionInfo>> listRemainingRegions(
      DefaultAsyncAdmin admin, TableRequest request, List<RegionInfo> regions) {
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
    return startVoidCall(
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
    return startVoidCall(
        admin -> admin.submitCall(Kind.WRITE, AdminMethods.MOVE_REGION, request::build));
  }

  @Override
  public CompletableFuture<Void> mergeRegions(long firstRegionId, long secondRegionId) {
    var request =
        MergeRegionsRequest.newBuilder()
            .setFirstRegionId(firstRegionId)
            .setSecondRegionId(secondRegionId);
    return startVoidCall(
        admin -> admin.submitCall(Kind.WRITE, AdminMethods.MERGE_REGIONS, request::build));
  }

  @Override
  public CompletableFuture<ClusterSummary> getClusterStatus() {
    return startRead(
        AdminMethods.GET_CLUSTER_STATUS, NO_ARGUMENTS, AdminMessages::decodeClusterStatus);
  }

  @Override
  public CompletableFuture<ClockInfo> getClockStatus() {
    return startRead(AdminMethods.GET_CLOCK_STATUS, NO_ARGUMENTS, AdminMessages::decodeClockStatus);
  }

  @Override
  public CompletableFuture<ClockInfo> confirmClock() {
    return startCall(
        admin ->
            admin
                .submitCall(Kind.WRITE, AdminMethods.CONFIRM_CLOCK, () -> NO_ARGUMENTS)
                .thenApply(AdminMessages::decodeClockStatus));
  }

  @Override
  public CompletableFuture<CheckResult> checkCluster() {
    return startCall(admin -> admin.submitCall(() -> new CheckCall(context, admin.scope)));
  }

  @Override
  public CompletableFuture<List<NodeInfo>> listNodes() {
    return startCall(
        admin ->
            admin
                .submitAnyServerCall(AdminMethods.LIST_NODES, NO_ARGUMENTS, /* isWrite= */ false)
                .thenApply(
                    list -> list.getNodesList().stream().map(AdminMessages::decodeNode).toList()));
  }

  @Override
  public CompletableFuture<Void> declareNodeLost(String nodeName) {
    DeclareNodeLostRequest request = DeclareNodeLostRequest.newBuilder().setName(nodeName).build();
    return startVoidCall(
        admin ->
            admin.submitAnyServerCall(
                AdminMethods.DECLARE_NODE_LOST, request, /* isWrite= */ true));
  }

  <Q, R> CompletableFuture<R> callIdempotentMethod(
      RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return submitCall(
        () -> new MasterCall<>(context, scope, isWrite ? Kind.WRITE : Kind.READ, method, request));
  }

  <Q, R> CompletableFuture<R> callAnyServer(RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return startCall(admin -> admin.submitAnyServerCall(method, request, isWrite));
  }

  private <Q, R> CompletableFuture<R> submitAnyServerCall(
      RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return submitCall(() -> new AnyServerCall<>(context, scope, isWrite, method, request));
  }

  /** Runs on the event loop. */
  void abortCalls() {
    List.copyOf(outstandingCalls)
        .forEach(call -> call.fail(ErrorCode.UNAVAILABLE, ClientContext.CLOSED_MESSAGE));
  }

  /** Passes {@code steps} a view that sends nothing once the returned future is done. */
  private <R> CompletableFuture<R> startCall(
      Function<DefaultAsyncAdmin, CompletableFuture<R>> steps) {
    return scope.startCall(
        callScope -> steps.apply(new DefaultAsyncAdmin(context, callScope, outstandingCalls)));
  }

  private CompletableFuture<Void> startVoidCall(
      Function<DefaultAsyncAdmin, CompletableFuture<Empty>> steps) {
    return startCall(admin -> steps.apply(admin).thenAccept(result -> {}));
  }

  private <Q, R, T> CompletableFuture<T> startRead(
      RpcMethod<Q, R> method, Q request, Function<R, T> decoder) {
    return startCall(
        admin -> admin.submitCall(Kind.READ, method, () -> request).thenApply(decoder));
  }

  private <T> CompletableFuture<T> runJob(
      Path directory,
      BackupJobSpec.Builder spec,
      BackupOptions options,
      Function<BackupJobResult, T> decoder) {
    return startCall(
        admin ->
            admin
                .submitCall(
                    () ->
                        new DirectoryJob(
                            context,
                            admin,
                            directory,
                            assignJobId(spec),
                            options.progressListener()))
                .thenApply(decoder));
  }

  private <T> CompletableFuture<T> runJob(
      URI location,
      BackupJobSpec.Builder spec,
      BackupOptions options,
      Function<BackupJobResult, T> decoder) {
    return startCall(
        admin -> {
          spec.setLocation(BackupMessages.encodeLocation(location));
          return admin
              .submitCall(
                  () ->
                      new ClusterJobCall(
                          context, admin, assignJobId(spec), options.progressListener()))
              .thenApply(BackupJobStatus::getResult)
              .thenApply(decoder);
        });
  }

  private BackupJobSpec assignJobId(BackupJobSpec.Builder spec) {
    return spec.setJobId(context.random.nextLong(1, Long.MAX_VALUE)).build();
  }

  private CompletableFuture<List<SnapshotInfo>> fetchSnapshots(ListSnapshotsRequest request) {
    return submitCall(Kind.READ, AdminMethods.LIST_SNAPSHOTS, () -> request)
        .thenApply(
            list -> list.getSnapshotsList().stream().map(AdminMessages::decodeSnapshot).toList());
  }

  private CompletableFuture<SnapshotHandle> findSnapshot(String snapshotName) {
    return findNewestSnapshot(
        ListSnapshotsRequest.newBuilder().setSnapshotName(snapshotName).build(),
        snapshot -> snapshot.name().equals(snapshotName),
        "snapshot '" + snapshotName + "' does not exist");
  }

  private CompletableFuture<SnapshotHandle> findNewestSnapshot(
      ListSnapshotsRequest request, Predicate<SnapshotInfo> filter, String notFoundMessage) {
    return fetchSnapshots(request)
        .thenApply(
            snapshots ->
                snapshots.stream()
                    .filter(filter)
                    .max(Comparator.comparingLong(SnapshotInfo::id))
                    .map(AdminMessages::encodeHandle)
                    .orElseThrow(
                        () ->
                            new InvalidRequestException(
                                ErrorCode.NOT_FOUND, notFoundMessage, null)));
  }

  @Override
  public CompletableFuture<TableDefinition> submitClone(
      SnapshotHandle handle, String newTableName, boolean dropsSnapshot) {
    var request =
        CloneSnapshotRequest.newBuilder()
            .setSnapshot(handle)
            .setNewTableName(newTableName)
            .setDropsSnapshot(dropsSnapshot);
    return submitCall(
            Kind.LONG_WRITE,
            AdminMethods.CLONE_SNAPSHOT,
            () -> request.setRequestId(context.random.nextLong()).build())
        .thenApply(AdminMessages::decodeTable);
  }

  private static ByteString encodeKey(byte[] key) {
    return UnsafeByteOperations.unsafeWrap(Arguments.copyKey(key));
  }

  private static TableRequest.Builder buildTableRequest(String tableName) {
    return TableRequest.newBuilder().setTableName(tableName);
  }

  /** Resolves the table's id first, so that no attempt changes a later table of the same name. */
  private <Q, R> CompletableFuture<R> changeTable(
      Kind kind, RpcMethod<Q, R> method, String tableName, LongFunction<Q> requestFactory) {
    return submitCall(Kind.READ, AdminMethods.DESCRIBE_TABLE, buildTableRequest(tableName)::build)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.PERMISSION_DENIED
                    // The denial of the change itself names the right that it needs.
                    ? submitCall(Kind.READ, method, () -> requestFactory.apply(UNUSED_TABLE_ID))
                        .thenCompose(result -> failedFuture(failure))
                    : failedFuture(failure))
        .thenCompose(
            schema -> submitCall(kind, method, () -> requestFactory.apply(schema.getTableId())));
  }

  /** Calls {@code requestFactory} once, on the event loop. */
  @Override
  public <Q, R> CompletableFuture<R> submitCall(
      Kind kind, RpcMethod<Q, R> method, Supplier<Q> requestFactory) {
    return submitCall(() -> new MasterCall<>(context, scope, kind, method, requestFactory.get()));
  }

  private <R> CompletableFuture<R> submitCall(Supplier<AdminCall<R>> callFactory) {
    return context.submit(
        0,
        () -> {
          AdminCall<R> call = callFactory.get();
          outstandingCalls.add(call);
          PeriodicTasks.repeatAtInterval(
              context.loop,
              SCOPE_CHECK_INTERVAL,
              () -> outstandingCalls.contains(call),
              () -> call.failIfAbandoned(scope, context.loop.getMonotonicNanos()));
          return call.start().whenComplete((response, failure) -> outstandingCalls.remove(call));
        });
  }
}
