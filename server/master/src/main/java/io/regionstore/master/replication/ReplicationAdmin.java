package io.regionstore.master.replication;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.master.store.MetadataState;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.master.table.TableAdmin;
import io.regionstore.protocol.AddReplicaRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.PromoteReplicaRequest;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.protocol.TableSchema;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Starts and ends replications, on the source's side and on the target's. */
public final class ReplicationAdmin {
  private final TableAdmin tableAdmin;
  private final ReplicationMonitor monitor;

  public ReplicationAdmin(TableAdmin tableAdmin, ReplicationMonitor monitor) {
    this.tableAdmin = tableAdmin;
    this.monitor = monitor;
  }

  public CompletableFuture<TableSchema> addReplica(AddReplicaRequest request) {
    return tableAdmin.updateSchema(
        request.getTableName(),
        schema -> {
          ReplicaTarget.Builder target = request.getTarget().toBuilder().clearReporterName();
          // Another client can take over the reports only from one that has stopped sending them.
          Replicas.findTarget(schema, target.getReplicationId())
              .filter(monitor::isReporting)
              .ifPresent(known -> target.setReporterName(known.getReporterName()));
          ReplicaSchemas.addTarget(schema, target.build(), request.getIsTentative());
        });
  }

  /** For an existing replica, it only starts a new connection to its source. */
  public CompletableFuture<TableSchema> createReplica(CreateTableRequest request) {
    SchemaRules.checkTableName(request.getSchema().getName());
    ReplicaSource source = request.getSchema().getReplicaSource();
    return tableAdmin
        .createTable(request, ReplicaSchemas.createReplicaSchema(request.getSchema()))
        .thenCompose(
            created ->
                tableAdmin.updateSchema(
                    created.getName(),
                    schema -> {
                      if (schema.getReplicaSource().getReplicationId()
                          == source.getReplicationId()) {
                        schema
                            .getReplicaSourceBuilder()
                            .clearSeeds()
                            .addAllSeeds(source.getSeedsList())
                            .setCommandId(source.getCommandId());
                      }
                    }));
  }

  /** A replica stays read-only. A table without a replication is unchanged. */
  public CompletableFuture<Empty> dropReplication(DropReplicationRequest request) {
    LongPredicate isSelected =
        id -> request.getReplicationId() == 0 || id == request.getReplicationId();
    return tableAdmin
        .updateSchema(
            request.getTableName(),
            schema -> {
              ReplicaSchemas.removeTargets(
                  schema, target -> isSelected.test(target.getReplicationId()));
              if (schema.hasReplicaSource()
                  && isSelected.test(schema.getReplicaSource().getReplicationId())) {
                markStopped(schema, requireCompletePosition(schema, /* allowsIncomplete= */ true));
              }
              if (isSelected.test(schema.getPromotedSource().getReplicationId())) {
                schema.clearPromotedSource();
              }
            })
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /**
   * First stops the replica, and only then makes it writable. So no server that could still apply a
   * change of the source can get a region that a client has written. It needs no call to the
   * source.
   */
  public CompletableFuture<ReplicationStatus> promoteReplica(PromoteReplicaRequest request) {
    String tableName = request.getTableName();
    return tableAdmin
        .updateSchema(tableName, schema -> stopReplica(schema, request.getAllowsIncomplete()))
        .thenCompose(
            stopped ->
                monitor
                    .requestCheckpoints(stopped.getTableId())
                    .thenCompose(
                        _ ->
                            tableAdmin.updateSchema(
                                tableName,
                                schema ->
                                    makeWritable(
                                        schema,
                                        stopped.getTableId(),
                                        request.getAllowsIncomplete()))))
        .thenApply(monitor::describeReplica);
  }

  private void stopReplica(TableSchema.Builder schema, boolean allowsIncomplete) {
    if (!schema.hasPromotedSource()) {
      checkArgument(
          schema.hasReplicaSource(),
          "table '%s' is no replica: run this command on the target cluster"
              .formatted(schema.getName()));
      markStopped(schema, requireCompletePosition(schema, allowsIncomplete));
    }
  }

  private static void markStopped(TableSchema.Builder schema, long completePosition) {
    if (!schema.getReplicaSource().getIsStopped()) {
      schema.getReplicaSourceBuilder().setIsStopped(true).setCompletePosition(completePosition);
    }
  }

  private void makeWritable(
      TableSchema.Builder schema, long expectedTableId, boolean allowsIncomplete) {
    if (schema.getTableId() != expectedTableId) {
      throw MetadataState.createDroppedTableError(expectedTableId);
    }
    if (schema.hasReplicaSource()) {
      schema
          .setPromotedSource(
              schema.getReplicaSource().toBuilder()
                  .setCompletePosition(requireCompletePosition(schema, allowsIncomplete)))
          .clearReplicaSource();
    }
  }

  private long requireCompletePosition(TableSchema.Builder schema, boolean allowsIncomplete) {
    long position = monitor.findCompletePosition(schema.getTableId(), schema.getReplicaSource());
    if (position == 0 && !allowsIncomplete) {
      throw monitor.createIncompleteError(schema);
    }
    return position;
  }
}
