package io.regionstore.client.internal.call;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.internal.call.MasterCall.Kind;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.CreateSnapshotRequest;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** The steps that find and clone snapshots, which several operations share. */
public record SnapshotCalls(AdminCaller caller) {
  public CompletableFuture<List<SnapshotInfo>> fetchSnapshots(ListSnapshotsRequest request) {
    return caller
        .submitCall(Kind.READ, AdminMethods.LIST_SNAPSHOTS, () -> request)
        .thenApply(
            list -> list.getSnapshotsList().stream().map(AdminMessages::decodeSnapshot).toList());
  }

  public CompletableFuture<SnapshotInfo> submitCreation(String tableName, String snapshotName) {
    var request =
        CreateSnapshotRequest.newBuilder().setTableName(tableName).setSnapshotName(snapshotName);
    return caller
        .submitCreation(
            dropCount -> {
              dropCount.ifPresent(request::setEarlierDropCount);
              return caller.changeTable(
                  Kind.LONG_WRITE,
                  AdminMethods.CREATE_SNAPSHOT,
                  tableName,
                  tableId ->
                      request.setTableId(tableId).setRequestId(caller.createRequestId()).build());
            })
        .thenApply(AdminMessages::decodeSnapshot);
  }

  /** Finds none if the master is of 0.4.0, which does not record the request. */
  public CompletableFuture<List<SnapshotInfo>> findUndoSnapshots(long alterRequestId) {
    return caller
        .submitCall(
            Kind.READ, AdminMethods.LIST_SNAPSHOTS, ListSnapshotsRequest::getDefaultInstance)
        .thenApply(
            list ->
                list.getSnapshotsList().stream()
                    .filter(snapshot -> snapshot.getAlterRequestId() == alterRequestId)
                    .map(AdminMessages::decodeSnapshot)
                    .toList());
  }

  public CompletableFuture<SnapshotHandle> findSnapshot(String snapshotName) {
    return findNewestSnapshot(
        ListSnapshotsRequest.newBuilder().setSnapshotName(snapshotName).build(),
        snapshot -> snapshot.name().equals(snapshotName),
        "snapshot '" + snapshotName + "' does not exist");
  }

  public CompletableFuture<SnapshotHandle> findNewestSnapshot(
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

  public CompletableFuture<TableDefinition> submitClone(
      SnapshotHandle handle, String newTableName, boolean dropsSnapshot) {
    var request =
        CloneSnapshotRequest.newBuilder()
            .setSnapshot(handle)
            .setNewTableName(newTableName)
            .setDropsSnapshot(dropsSnapshot);
    Function<OptionalLong, CompletableFuture<TableSchema>> creation =
        dropCount -> {
          dropCount.ifPresent(request::setEarlierDropCount);
          return caller.submitCall(
              Kind.LONG_WRITE,
              AdminMethods.CLONE_SNAPSHOT,
              () -> request.setRequestId(caller.createRequestId()).build());
        };
    // A clone that drops its snapshot cannot take effect twice.
    return (dropsSnapshot ? creation.apply(OptionalLong.empty()) : caller.submitCreation(creation))
        .thenApply(AdminMessages::decodeTable);
  }
}
