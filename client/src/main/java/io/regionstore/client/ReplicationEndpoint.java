package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AddReplicaRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.Empty;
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

/**
 * A table on one side of a replication, for the command line and the tests.
 *
 * @param seeds the addresses at which the other side reaches the cluster
 */
@InternalApi
public record ReplicationEndpoint(OperatorClient client, List<Address> seeds, String tableName) {
  /**
   * Creates {@code target} as a replica of this table, or updates the seeds if it is one, and
   * returns the id of the replication. {@code newId} is random. After a failure, the call can be
   * repeated.
   */
  public CompletableFuture<Long> createReplica(ReplicationEndpoint target, long newId) {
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
                                .thenCompose(id -> registerSides(target, id)))
                    .orElseGet(
                        () ->
                            registerSides(target, newId)
                                .exceptionallyCompose(failure -> undoAddition(newId, failure))));
  }

  private CompletableFuture<Long> requireReplicationId(TableSchema existingTable) {
    long replicationId = existingTable.getReplicaSource().getReplicationId();
    return client
        .callMaster(
            AdminMethods.DESCRIBE_TABLE,
            TableRequest.newBuilder().setTableName(tableName).build(),
            false)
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

  private CompletableFuture<Long> registerSides(ReplicationEndpoint target, long replicationId) {
    AddReplicaRequest addition =
        AddReplicaRequest.newBuilder()
            .setTableName(tableName)
            .setTarget(
                ReplicaTarget.newBuilder()
                    .setReplicationId(replicationId)
                    .addAllSeeds(target.formatSeeds())
                    .setTableName(target.tableName))
            .build();
    return client
        .getAsyncAdmin()
        .listRegions(tableName)
        .thenCombine(
            client.callMaster(ReplicationMethods.ADD_REPLICA, addition, true),
            (regions, schema) -> {
              CreateTableRequest.Builder creation =
                  CreateTableRequest.newBuilder().setRequestId(replicationId).setSchema(schema);
              creation
                  .getSchemaBuilder()
                  .setName(target.tableName)
                  .setReplicaSource(
                      ReplicaSource.newBuilder()
                          .setReplicationId(replicationId)
                          .addAllSeeds(formatSeeds())
                          .setTableName(tableName));
              regions.stream()
                  .skip(1)
                  .forEach(region -> creation.addSplitKeys(ByteString.copyFrom(region.startKey())));
              return creation.build();
            })
        .thenCompose(
            creation -> target.client.callMaster(ReplicationMethods.CREATE_REPLICA, creation, true))
        .thenApply(schema -> replicationId);
  }

  /** After an unknown outcome, the replica may exist. */
  private CompletableFuture<Long> undoAddition(long replicationId, Throwable failure) {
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
