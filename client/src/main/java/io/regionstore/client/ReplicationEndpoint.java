package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AddReplicaRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A table on one side of a replication, for the command line and the tests.
 *
 * @param seeds the addresses at which the other side reaches the cluster
 */
@InternalApi
public record ReplicationEndpoint(OperatorClient client, List<Address> seeds, String tableName) {
  /**
   * Creates {@code target} as a replica of this table, or reconnects it if it is one, and returns
   * the id of the replication. {@code newId} is random. After a failure, the call can be repeated.
   */
  public CompletableFuture<Long> createReplica(ReplicationEndpoint target, long newId) {
    // The source changes before the target does. This read needs the right of CREATE_REPLICA.
    return target
        .client
        .callMaster(AdminMethods.GET_CLOCK_STATUS, Empty.getDefaultInstance(), false)
        .thenCompose(status -> describeTable())
        .thenCompose(
            before ->
                createOrReconnect(target, newId)
                    .exceptionallyCompose(failure -> reportEnabledStream(before, failure)));
  }

  private CompletableFuture<Long> createOrReconnect(ReplicationEndpoint target, long newId) {
    // A concurrent call can create the table first. The second attempt then finds it.
    return attemptCreation(target, newId)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.ALREADY_EXISTS
                    ? attemptCreation(target, newId)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Long> attemptCreation(ReplicationEndpoint target, long newId) {
    return target
        .client
        .callMaster(AdminMethods.LIST_TABLES, Empty.getDefaultInstance(), false)
        .thenCompose(
            tables ->
                tables.getSchemasList().stream()
                    .filter(table -> table.getName().equals(target.tableName))
                    .findAny()
                    .map(
                        table ->
                            requireReplicationId(table)
                                .thenCompose(id -> registerSides(target, id, newId)))
                    .orElseGet(
                        () ->
                            registerSides(target, newId, newId)
                                .exceptionallyCompose(failure -> undoAddition(newId, failure))))
        .thenCompose(
            created ->
                addTarget(created, /* isTentative= */ false)
                    .thenApply(schema -> created.getReplicationId()));
  }

  /** The stream stays enabled, because a consumer may have started to read it. */
  private CompletableFuture<Long> reportEnabledStream(TableSchema before, Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (before.getChangeStreamId() != 0 || cause instanceof OutcomeUnknownException) {
      return CompletableFuture.failedFuture(failure);
    }
    return describeTable()
        .exceptionally(unused -> before)
        .thenCompose(
            after ->
                CompletableFuture.failedFuture(
                    after.getChangeStreamId() == 0
                        ? failure
                        : new StoreException(
                            StoreException.getCode(failure),
                            "%s. The source table now has a change stream: if nothing reads it, disable it with 'table alter %s --change-retention 0s'"
                                .formatted(cause.getMessage(), tableName))));
  }

  private CompletableFuture<TableSchema> describeTable() {
    return client.callMaster(
        AdminMethods.DESCRIBE_TABLE,
        TableRequest.newBuilder().setTableName(tableName).build(),
        false);
  }

  private CompletableFuture<Long> requireReplicationId(TableSchema existingTable) {
    long replicationId = existingTable.getReplicaSource().getReplicationId();
    return describeTable()
        .thenApply(
            schema -> {
              if (!Replicas.isFollowing(existingTable)
                  || !Replicas.hasTarget(schema, replicationId)) {
                throw new StoreException(
                    ErrorCode.ALREADY_EXISTS,
                    "the target cluster already has a table '%s', which does not follow this one: drop it, or name another target table"
                        .formatted(existingTable.getName()));
              }
              return replicationId;
            });
  }

  /** Leaves the source's other targets, because one of them may own the target's table. */
  private CompletableFuture<ReplicaTarget> registerSides(
      ReplicationEndpoint target, long replicationId, long commandId) {
    return target
        .client
        .callMaster(DataMethods.GET_CLUSTER_INFO, Empty.getDefaultInstance(), false)
        .thenCompose(
            targetCluster -> {
              ReplicaTarget added =
                  ReplicaTarget.newBuilder()
                      .setReplicationId(replicationId)
                      .addAllSeeds(target.formatSeeds())
                      .setTableName(target.tableName)
                      .setClusterId(targetCluster.getClusterId())
                      .build();
              return client
                  .getAsyncAdmin()
                  .listRegions(tableName)
                  .thenCombine(
                      addTarget(added, /* isTentative= */ true),
                      (regions, schema) -> describeCreation(added, commandId, schema, regions))
                  .thenCompose(
                      creation ->
                          target.client.callMaster(
                              ReplicationMethods.CREATE_REPLICA, creation, true))
                  .thenApply(schema -> added);
            });
  }

  private CompletableFuture<TableSchema> addTarget(ReplicaTarget target, boolean isTentative) {
    AddReplicaRequest addition =
        AddReplicaRequest.newBuilder()
            .setTableName(tableName)
            .setTarget(target)
            .setIsTentative(isTentative)
            .build();
    return client.callMaster(ReplicationMethods.ADD_REPLICA, addition, true);
  }

  private CreateTableRequest describeCreation(
      ReplicaTarget target, long commandId, TableSchema schema, List<RegionInfo> regions) {
    return CreateTableRequest.newBuilder()
        .setRequestId(target.getReplicationId())
        .setSchema(
            schema.toBuilder()
                .setName(target.getTableName())
                .setReplicaSource(
                    ReplicaSource.newBuilder()
                        .setReplicationId(target.getReplicationId())
                        .addAllSeeds(formatSeeds())
                        .setCommandId(commandId)
                        .setIsChained(schema.hasReplicaSource())
                        .setTableName(tableName)))
        .addAllSplitKeys(selectSplitKeys(regions.stream().map(RegionInfo::startKey).toList()))
        .build();
  }

  /**
   * Returns evenly spaced boundaries, as many as a new table may have. A replica needs none of its
   * source's, which can be longer than any key.
   */
  static List<ByteString> selectSplitKeys(List<byte[]> boundaries) {
    List<ByteString> keys =
        boundaries.stream()
            .filter(key -> key.length > 0 && key.length <= Limits.MAX_KEY_BYTES)
            .map(ByteString::copyFrom)
            .toList();
    while (keys.size() > Limits.MAX_SPLIT_KEY_COUNT
        || keys.stream().mapToLong(ByteString::size).sum() > Limits.MAX_TOTAL_SPLIT_KEY_BYTES) {
      List<ByteString> all = keys;
      keys = IntStream.range(0, all.size() / 2).mapToObj(index -> all.get(2 * index + 1)).toList();
    }
    return keys;
  }

  /** After an unknown outcome, the replica may exist. */
  private CompletableFuture<ReplicaTarget> undoAddition(long replicationId, Throwable failure) {
    DropReplicationRequest drop =
        DropReplicationRequest.newBuilder()
            .setTableName(tableName)
            .setReplicationId(replicationId)
            .build();
    return (Futures.unwrap(failure) instanceof OutcomeUnknownException
            ? Futures.completedVoid()
            : Futures.awaitEnd(client.callMaster(ReplicationMethods.DROP_REPLICATION, drop, true)))
        .thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  private List<String> formatSeeds() {
    return seeds.stream().map(Address::toString).toList();
  }
}
