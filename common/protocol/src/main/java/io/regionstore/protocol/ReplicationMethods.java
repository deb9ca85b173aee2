package io.regionstore.protocol;

import io.regionstore.rpc.RpcMethod;

/** The calls that manage replication. The active master serves them, and each is safe to repeat. */
public final class ReplicationMethods {
  private static final int MAX_CREATE_REQUEST_BYTES = 16 << 20;

  /** To the source. Returns the table's schema. */
  public static final RpcMethod<AddReplicaRequest, TableSchema> ADD_REPLICA =
      AdminMethods.defineMethod(
          180, "AddReplica", AddReplicaRequest.parser(), TableSchema.parser());

  /** To the target, with the source's schema, the replica's name and a {@code replica_source}. */
  public static final RpcMethod<CreateTableRequest, TableSchema> CREATE_REPLICA =
      AdminMethods.defineMethod(
          181,
          "CreateReplica",
          CreateTableRequest.parser(),
          TableSchema.parser(),
          MAX_CREATE_REQUEST_BYTES);

  /** From the target's master to the source's. Returns the table's schema. */
  public static final RpcMethod<ReportReplicaRequest, TableSchema> REPORT_REPLICA =
      AdminMethods.defineMethod(
          182, "ReportReplica", ReportReplicaRequest.parser(), TableSchema.parser());

  public static final RpcMethod<Empty, ReplicationList> LIST_REPLICATIONS =
      AdminMethods.defineMethod(183, "ListReplications", Empty.parser(), ReplicationList.parser());

  public static final RpcMethod<PromoteReplicaRequest, ReplicationStatus> PROMOTE_REPLICA =
      AdminMethods.defineMethod(
          184, "PromoteReplica", PromoteReplicaRequest.parser(), ReplicationStatus.parser());

  public static final RpcMethod<DropReplicationRequest, Empty> DROP_REPLICATION =
      AdminMethods.defineMethod(
          185, "DropReplication", DropReplicationRequest.parser(), Empty.parser());

  private ReplicationMethods() {}
}
