package io.regionstore.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.MasterCall.Kind;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.CreateSnapshotRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Builds each administrative request on the caller's thread, and runs it as an {@link AdminCall}.
 */
final class DefaultAsyncAdmin implements AsyncAdmin {
  private static final Empty NO_ARGUMENTS = Empty.getDefaultInstance();

  private final ClientContext context;

  // Confined to the event loop.
  private final Set<AdminCall<?>> outstandingCalls = new LinkedHashSet<>();

  DefaultAsyncAdmin(ClientContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<TableDefinition> createTable(
      TableDefinition definition, List<byte[]> splitKeys) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setSchema(AdminMessages.encodeTable(definition));
    return Futures.invoke(
            () -> {
              splitKeys.forEach(key -> request.addSplitKeys(encodeKey(key)));
              return submitCall(
                  Kind.WRITE,
                  AdminMethods.CREATE_TABLE,
                  () -> request.setRequestId(context.random.nextLong()).build());
            })
        .thenApply(AdminMessages::decodeTable);
  }

  @Override
  public CompletableFuture<TableDefinition> alterTable(
      String tableName, List<TableChange> changes, UndoMode undoMode) {
    AlterTableRequest.Builder request =
        AlterTableRequest.newBuilder()
            .setTableName(tableName)
            .setIsPurge(undoMode == UndoMode.PURGE);
    changes.forEach(change -> AdminMessages.addChange(request, change));
    return submitCall(
            Kind.LONG_WRITE,
            AdminMethods.ALTER_TABLE,
            () -> request.setRequestId(context.random.nextLong()).build())
        .thenApply(AdminMessages::decodeTable);
  }

  @Override
  public CompletableFuture<Void> dropTable(String tableName, UndoMode undoMode) {
    return callForTable(Kind.READ, AdminMethods.DESCRIBE_TABLE, tableName)
        .thenApply(
            schema ->
                DropTableRequest.newBuilder()
                    .setTableId(schema.getTableId())
                    .setIsPurge(undoMode == UndoMode.PURGE)
                    .setTableName(tableName)
                    .build())
        .thenCompose(request -> submitCall(Kind.LONG_WRITE, AdminMethods.DROP_TABLE, () -> request))
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<TableDefinition> undropTable(String tableName) {
    return findNewestSnapshot(
            snapshot ->
                snapshot.cause() == SnapshotInfo.Cause.DROP
                    && snapshot.tableName().equals(tableName),
            "no dropped table '"
                + tableName
                + "' has an undo snapshot; it may have been purged, or its snapshot may have expired")
        .thenCompose(handle -> submitClone(handle, tableName, /* dropsSnapshot= */ true));
  }

  @Override
  public CompletableFuture<SnapshotInfo> createSnapshot(String tableName, String snapshotName) {
    var request =
        CreateSnapshotRequest.newBuilder().setTableName(tableName).setSnapshotName(snapshotName);
    return submitCall(
            Kind.LONG_WRITE,
            AdminMethods.CREATE_SNAPSHOT,
            () -> request.setRequestId(context.random.nextLong()).build())
        .thenApply(AdminMessages::decodeSnapshot);
  }

  @Override
  public CompletableFuture<TableDefinition> cloneSnapshot(
      String snapshotName, String newTableName) {
    return findSnapshot(snapshotName)
        .thenCompose(handle -> submitClone(handle, newTableName, /* dropsSnapshot= */ false));
  }

  @Override
  public CompletableFuture<List<SnapshotInfo>> listSnapshots() {
    return submitCall(Kind.READ, AdminMethods.LIST_SNAPSHOTS, () -> NO_ARGUMENTS)
        .thenApply(
            list -> list.getSnapshotsList().stream().map(AdminMessages::decodeSnapshot).toList());
  }

  @Override
  public CompletableFuture<Void> dropSnapshot(String snapshotName) {
    return findSnapshot(snapshotName)
        .thenCompose(handle -> submitCall(Kind.WRITE, AdminMethods.DROP_SNAPSHOT, () -> handle))
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<SnapshotPage> readSnapshotPage(SnapshotInfo snapshot, int startIndex) {
    var request =
        ReadSnapshotRequest.newBuilder()
            .setSnapshot(AdminMessages.encodeHandle(snapshot))
            .setStartIndex(startIndex);
    return submitCall(Kind.READ, AdminMethods.READ_SNAPSHOT, request::build);
  }

  @Override
  public CompletableFuture<BackupInfo> createBackup(
      String tableName, Path directory, BackupOptions options) {
    return submitCall(
        () ->
            new BackupCreation(
                context, new BackupSession(context, this), tableName, directory, options));
  }

  @Override
  public CompletableFuture<List<BackupInfo>> verifyBackups(Path directory, BackupOptions options) {
    return submitCall(() -> new BackupVerification(context, directory, options));
  }

  @Override
  public CompletableFuture<BackupInfo> restoreBackup(
      Path directory, String newTableName, BackupOptions options) {
    return submitCall(
        () ->
            new BackupRestore(
                context, new BackupSession(context, this), directory, newTableName, options));
  }

  @Override
  public CompletableFuture<List<TableDefinition>> listTables() {
    return submitCall(Kind.READ, AdminMethods.LIST_TABLES, () -> NO_ARGUMENTS)
        .thenApply(list -> list.getSchemasList().stream().map(AdminMessages::decodeTable).toList());
  }

  @Override
  public CompletableFuture<TableDefinition> describeTable(String tableName) {
    return callForTable(Kind.READ, AdminMethods.DESCRIBE_TABLE, tableName)
        .thenApply(AdminMessages::decodeTable);
  }

  @Override
  public CompletableFuture<Void> flushTable(String tableName) {
    return callForTable(Kind.LONG_WRITE, AdminMethods.FLUSH_TABLE, tableName)
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<Void> compactTable(String tableName) {
    return compactRange(tableName, new byte[0], new byte[0]);
  }

  @Override
  public CompletableFuture<Void> compactRange(String tableName, byte[] startKey, byte[] endKey) {
    return Futures.invoke(
            () -> {
              KeyRange range = Arguments.copyRange(startKey, endKey);
              var request =
                  CompactTableRequest.newBuilder()
                      .setTableName(tableName)
                      .setStartKey(range.start())
                      .setEndKey(range.end());
              return submitCall(Kind.LONG_WRITE, AdminMethods.COMPACT_TABLE, request::build);
            })
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<List<RegionInfo>> listRegions(String tableName) {
    return callForTable(Kind.READ, AdminMethods.LIST_REGIONS, tableName)
        .thenApply(
            list -> list.getRegionsList().stream().map(AdminMessages::decodeRegion).toList());
  }

  @Override
  public CompletableFuture<Void> splitRegion(String tableName, byte[] key) {
    return Futures.invoke(
            () -> {
              var request =
                  SplitRegionRequest.newBuilder().setTableName(tableName).setKey(encodeKey(key));
              return submitCall(Kind.WRITE, AdminMethods.SPLIT_REGION, request::build);
            })
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<Void> moveRegion(long regionId, String serverName) {
    var request = MoveRegionRequest.newBuilder().setRegionId(regionId).setServerName(serverName);
    return submitCall(Kind.WRITE, AdminMethods.MOVE_REGION, request::build)
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<Void> mergeRegions(long firstRegionId, long secondRegionId) {
    var request =
        MergeRegionsRequest.newBuilder()
            .setFirstRegionId(firstRegionId)
            .setSecondRegionId(secondRegionId);
    return submitCall(Kind.WRITE, AdminMethods.MERGE_REGIONS, request::build)
        .thenAccept(unused -> {});
  }

  @Override
  public CompletableFuture<ClusterSummary> getClusterStatus() {
    return submitCall(Kind.READ, AdminMethods.GET_CLUSTER_STATUS, () -> NO_ARGUMENTS)
        .thenApply(AdminMessages::decodeClusterStatus);
  }

  @Override
  public CompletableFuture<CheckResult> checkCluster() {
    return submitCall(() -> new CheckCall(context));
  }

  @Override
  public CompletableFuture<List<NodeInfo>> listNodes() {
    return submitCall(
            () ->
                new AnyServerCall<>(
                    context, /* isWrite= */ false, AdminMethods.LIST_NODES, NO_ARGUMENTS))
        .thenApply(list -> list.getNodesList().stream().map(AdminMessages::decodeNode).toList());
  }

  @Override
  public CompletableFuture<Void> declareNodeLost(String nodeName) {
    DeclareNodeLostRequest request = DeclareNodeLostRequest.newBuilder().setName(nodeName).build();
    return submitCall(
            () ->
                new AnyServerCall<>(
                    context, /* isWrite= */ true, AdminMethods.DECLARE_NODE_LOST, request))
        .thenAccept(unused -> {});
  }

  /** Runs on the event loop. */
  void abortCalls() {
    List.copyOf(outstandingCalls)
        .forEach(call -> call.fail(ErrorCode.UNAVAILABLE, ClientContext.CLOSED_MESSAGE));
  }

  private CompletableFuture<SnapshotHandle> findSnapshot(String snapshotName) {
    return findNewestSnapshot(
        snapshot -> snapshot.name().equals(snapshotName),
        "snapshot '" + snapshotName + "' does not exist");
  }

  private CompletableFuture<SnapshotHandle> findNewestSnapshot(
      Predicate<SnapshotInfo> filter, String notFoundMessage) {
    return listSnapshots()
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

  CompletableFuture<TableDefinition> submitClone(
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

  private <R> CompletableFuture<R> callForTable(
      Kind kind, RpcMethod<TableRequest, R> method, String tableName) {
    return submitCall(kind, method, TableRequest.newBuilder().setTableName(tableName)::build);
  }

  /** Calls {@code requestFactory} once, on the event loop. */
  <Q, R> CompletableFuture<R> submitCall(
      Kind kind, RpcMethod<Q, R> method, Supplier<Q> requestFactory) {
    return submitCall(() -> new MasterCall<>(context, kind, method, requestFactory.get()));
  }

  private <R> CompletableFuture<R> submitCall(Supplier<AdminCall<R>> callFactory) {
    return context.submit(
        0,
        () -> {
          AdminCall<R> call = callFactory.get();
          outstandingCalls.add(call);
          return call.start().whenComplete((response, failure) -> outstandingCalls.remove(call));
        });
  }
}
