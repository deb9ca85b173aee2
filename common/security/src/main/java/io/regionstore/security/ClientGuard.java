package io.regionstore.security;

import static io.regionstore.security.ClientRights.ALL_TABLES;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.regionstore.protocol.AddReplicaRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.CreateSnapshotRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.PromoteReplicaRequest;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReplicationList;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotList;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableList;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces a client's rights on the native protocol. A method without a rule here is denied, which
 * covers the internal protocols and every new method.
 */
final class ClientGuard implements CallGuard {

  /** Throws unless {@code rights} allow {@code request}. */
  private interface Rule<Q> {
    void checkRequest(ClientGuard guard, ClientRights rights, Q request);
  }

  private record MethodRule(String methodName, Rule<?> rule) {}

  private static final Map<Integer, MethodRule> RULES_BY_METHOD_ID =
      Map.ofEntries(
          defineRule(DataMethods.GET_CLUSTER_INFO, (_, _, _) -> {}),
          requireVisible(DataMethods.LOCATE, LocateRequest::getTableName),
          requireById(DataMethods.GET, GetRequest::getTableId, Right.READ),
          requireById(DataMethods.SCAN, ScanRequest::getTableId, Right.READ),
          requireById(DataMethods.MULTI_SCAN, MultiScanRequest::getTableId, Right.READ),
          requireById(DataMethods.READ_CHANGES, ReadChangesRequest::getTableId, Right.READ),
          requireById(DataMethods.WRITE, WriteRequest::tableId, Right.WRITE),
          requireById(DataMethods.LOAD, LoadRequest::getTableId, Right.WRITE),
          requireById(DataMethods.DELETE_RANGE, DeleteRangeRequest::getTableId, Right.ADMIN),
          requireById(
              DataMethods.REPORT_COMPLETED_OPERATIONS,
              CompletedOperations::getTableId,
              Right.WRITE),
          // Its result reveals the row's content.
          requireById(DataMethods.UPDATE, UpdateRequest::getTableId, Right.READ, Right.WRITE),
          defineRule(AdminMethods.LIST_TABLES, (_, _, _) -> {}), // Filtered by invokeHandler.
          requireVisible(AdminMethods.DESCRIBE_TABLE, TableRequest::getTableName),
          requireVisible(AdminMethods.LIST_REGIONS, TableRequest::getTableName),
          requireAdmin(AdminMethods.CREATE_TABLE, request -> request.getSchema().getName()),
          requireAdmin(AdminMethods.ALTER_TABLE, AlterTableRequest::getTableName),
          requireAdmin(AdminMethods.DROP_TABLE, DropTableRequest::getTableName),
          requireAdmin(AdminMethods.FLUSH_TABLE, TableRequest::getTableName),
          requireAdmin(AdminMethods.COMPACT_TABLE, CompactTableRequest::getTableName),
          requireAdmin(AdminMethods.SPLIT_REGION, SplitRegionRequest::getTableName),
          defineRule(AdminMethods.LIST_SNAPSHOTS, (_, _, _) -> {}), // Filtered by invokeHandler.
          requireAdmin(AdminMethods.CREATE_SNAPSHOT, CreateSnapshotRequest::getTableName),
          requireAdmin(AdminMethods.DROP_SNAPSHOT, SnapshotHandle::getTableName),
          requireAdmin(AdminMethods.READ_SNAPSHOT, request -> request.getSnapshot().getTableName()),
          defineRule(
              AdminMethods.CLONE_SNAPSHOT,
              (_, rights, request) -> {
                rights.checkRight(Right.ADMIN, request.getSnapshot().getTableName());
                rights.checkRight(Right.ADMIN, request.getNewTableName());
              }),
          requireAdmin(BackupMethods.BEGIN_BACKUP, BeginBackupRequest::getTableName),
          requireAdmin(BackupMethods.RENEW_SNAPSHOT_LEASE, SnapshotHandle::getTableName),
          requireAdmin(
              BackupMethods.READ_SNAPSHOT_FILE,
              request -> request.getFile().getSnapshot().getTableName()),
          requireAdmin(BackupMethods.BEGIN_RESTORE, request -> request.getSchema().getName()),
          requireAdmin(
              BackupMethods.CREATE_RESTORE_FILE, request -> request.getSnapshot().getTableName()),
          requireAdmin(
              BackupMethods.APPEND_RESTORE_FILE, request -> request.getSnapshot().getTableName()),
          requireAdmin(
              BackupMethods.ADD_RESTORE_REGIONS, request -> request.getSnapshot().getTableName()),
          // A destination can hold the backups of any table.
          requireAdmin(BackupMethods.START_JOB, _ -> ALL_TABLES),
          requireAdmin(BackupMethods.GET_JOB, _ -> ALL_TABLES),
          requireAdmin(BackupMethods.LIST_JOBS, _ -> ALL_TABLES),
          requireAdmin(BackupMethods.CANCEL_JOB, _ -> ALL_TABLES),
          requireAdmin(ReplicationMethods.ADD_REPLICA, AddReplicaRequest::getTableName),
          // The servers then read, with their own credential, from the addresses in the request.
          requireAdmin(ReplicationMethods.CREATE_REPLICA, _ -> ALL_TABLES),
          defineRule(
              ReplicationMethods.REPORT_REPLICA,
              (_, rights, request) -> rights.checkRight(Right.READ, request.getTableName())),
          // Filtered by invokeHandler.
          defineRule(ReplicationMethods.LIST_REPLICATIONS, (_, _, _) -> {}),
          requireAdmin(ReplicationMethods.PROMOTE_REPLICA, PromoteReplicaRequest::getTableName),
          requireAdmin(ReplicationMethods.DROP_REPLICATION, DropReplicationRequest::getTableName),
          requireAdmin(AdminMethods.MOVE_REGION, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.MERGE_REGIONS, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.GET_CLUSTER_STATUS, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.CHECK, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.GET_CLOCK_STATUS, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.CONFIRM_CLOCK, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.LIST_NODES, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.LIST_NODE_WAITS, _ -> ALL_TABLES),
          requireAdmin(AdminMethods.DECLARE_NODE_LOST, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.GET_UPGRADE_STATUS, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.FINALIZE_UPGRADE, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.CHECK_NODE_STOP, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.GET_CONFIGURATION, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.CHANGE_SETTINGS, _ -> ALL_TABLES),
          requireAdmin(OperatorMethods.CHANGE_RATE_LIMIT, _ -> ALL_TABLES),
          requireAdmin(PolicyMethods.GET_POLICY, _ -> ALL_TABLES),
          requireAdmin(PolicyMethods.CHANGE_POLICY, _ -> ALL_TABLES));

  /**
   * The methods with which an operator diagnoses and ends a wait for a quorum. None reads a table.
   */
  private static final Set<Integer> RECOVERY_METHOD_IDS =
      Set.of(
          DataMethods.GET_CLUSTER_INFO.id(),
          AdminMethods.LIST_NODES.id(),
          AdminMethods.LIST_NODE_WAITS.id(),
          AdminMethods.DECLARE_NODE_LOST.id());

  /**
   * The methods that carry rows or files. A denial of any other method is in the {@link AuditLog},
   * because a command can end at the denial of a lookup.
   */
  private static final Set<Integer> UNAUDITED_METHOD_IDS =
      Stream.<RpcMethod<?, ?>>of(
              DataMethods.GET,
              DataMethods.SCAN,
              DataMethods.MULTI_SCAN,
              DataMethods.READ_CHANGES,
              DataMethods.WRITE,
              DataMethods.LOAD,
              DataMethods.UPDATE,
              DataMethods.REPORT_COMPLETED_OPERATIONS,
              BackupMethods.APPEND_RESTORE_FILE,
              ReplicationMethods.REPORT_REPLICA)
          .map(RpcMethod::id)
          .collect(Collectors.toUnmodifiableSet());

  private static final Duration POLICY_READ_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Short, because a recovery method must work without a quorum, within a client's 2 s per call.
   */
  private static final Duration RECOVERY_READ_TIMEOUT = Duration.ofMillis(300);

  private final Caller.Client client;
  private final LongFunction<@Nullable String> tableNameFinder;

  ClientGuard(Caller.Client client, LongFunction<@Nullable String> tableNameFinder) {
    this.client = client;
    this.tableNameFinder = tableNameFinder;
  }

  static boolean hasRule(int methodId) {
    return RULES_BY_METHOD_ID.containsKey(methodId);
  }

  /** Returns whether the method manages nodes or rights, and accesses no table. */
  static boolean isOperatorMethod(int methodId) {
    return RECOVERY_METHOD_IDS.contains(methodId)
        || methodId == PolicyMethods.GET_POLICY.id()
        || methodId == PolicyMethods.CHANGE_POLICY.id();
  }

  @Override
  public CallerIdentity getIdentity() {
    return client.identity();
  }

  @Override
  public void checkMethod(int methodId) {
    if (!hasRule(methodId)) {
      throw new StoreException(
          ErrorCode.PERMISSION_DENIED,
          "permission denied: methodId=%d requires a server credential, and '%s' is a client"
              .formatted(methodId, client.getName()));
    }
    // Rejects an expired certificate, or a client with no grant, before any decoding.
    client.accessControl().checkExpiry(client);
    if (!needsPolicyRead(methodId)) {
      var _ = getRights(methodId);
    }
  }

  @Override
  public CompletableFuture<StoreException> confirmDenial(int methodId, StoreException denial) {
    return hasRule(methodId)
        ? qualifyDenial(
            methodId, denial, () -> !client.accessControl().hasAnyGrant(client.getName()))
        : CompletableFuture.completedFuture(denial);
  }

  @Override
  public @Nullable CompletableFuture<Void> prepareCall(int methodId) {
    if (!needsPolicyRead(methodId)) {
      return null;
    }
    AccessControl accessControl = client.accessControl();
    if (!RECOVERY_METHOD_IDS.contains(methodId)) {
      return accessControl.refreshForRequest(POLICY_READ_TIMEOUT);
    }
    if (methodId == DataMethods.GET_CLUSTER_INFO.id()) {
      return Futures.awaitEnd(accessControl.refreshForRequest(RECOVERY_READ_TIMEOUT));
    }
    // A declaration can lose data, so it never runs under grants that may be revoked.
    return methodId == AdminMethods.DECLARE_NODE_LOST.id()
        ? accessControl
            .checkRevocation(client, Right.ADMIN, POLICY_READ_TIMEOUT)
            .thenAccept(AccessControl::checkVerified)
        : accessControl
            .checkRevocation(client, Right.ADMIN, RECOVERY_READ_TIMEOUT)
            .thenRun(() -> {});
  }

  /**
   * The servers' addresses are no secret, so a client that had a right a moment ago gets them at
   * once.
   */
  private boolean needsPolicyRead(int methodId) {
    boolean isFenced = client.accessControl().isFencedMethod(methodId);
    return methodId == DataMethods.GET_CLUSTER_INFO.id()
        ? !isFenced && !client.accessControl().hasAnyGrant(client.getName())
        : !isFenced || isOperatorMethod(methodId);
  }

  /** A call that skipped the read of the policy passes one before a definite denial. */
  private CompletableFuture<StoreException> qualifyDenial(
      int methodId, StoreException denial, BooleanSupplier isStillDenied) {
    return denial.getCode() == ErrorCode.PERMISSION_DENIED && !needsPolicyRead(methodId)
        ? client.accessControl().confirmDenial(denial, isStillDenied, POLICY_READ_TIMEOUT)
        : CompletableFuture.completedFuture(denial);
  }

  @Override
  public void recordDenial(String callerDescription, int methodId, ErrorCode errorCode) {
    MethodRule methodRule = RULES_BY_METHOD_ID.get(methodId);
    if (methodRule != null && isAuditedDenial(methodId, errorCode)) {
      AuditLog.logFailure(callerDescription, methodRule.methodName(), errorCode);
    }
  }

  private static boolean isAuditedDenial(int methodId, ErrorCode errorCode) {
    return errorCode != ErrorCode.UNAVAILABLE && !UNAUDITED_METHOD_IDS.contains(methodId);
  }

  @Override
  @SuppressWarnings("unchecked") // A method id determines the request and response types.
  public <Q, R> CompletableFuture<R> invokeHandler(
      RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler) {
    BooleanSupplier isPolicyUnchanged = client.accessControl().watchPolicy();
    ClientRights rights;
    try {
      rights = getRights(method.id());
      ((Rule<Q>) requireNonNull(RULES_BY_METHOD_ID.get(method.id())).rule())
          .checkRequest(this, rights, request);
    } catch (StoreException failure) {
      String caller = CurrentCaller.getCaller().description();
      return qualifyDenial(method.id(), failure, isPolicyUnchanged)
          .thenCompose(
              denial -> {
                if (isAuditedDenial(method.id(), denial.getCode())) {
                  logDenial(caller, method, (Message) request, denial);
                }
                return CompletableFuture.failedFuture(denial);
              });
    }
    CompletableFuture<R> result = handler.apply(request);
    if (method.id() == AdminMethods.LIST_SNAPSHOTS.id()) {
      String caller = CurrentCaller.getCaller().description();
      return result.thenApply(
          snapshots -> {
            try {
              return (R)
                  filterSnapshots((ListSnapshotsRequest) request, (SnapshotList) snapshots, rights);
            } catch (StoreException denial) {
              logDenial(caller, method, (Message) request, denial);
              throw denial;
            }
          });
    }
    if (method.id() == ReplicationMethods.LIST_REPLICATIONS.id()) {
      return result.thenApply(list -> (R) filterReplications((ReplicationList) list, rights));
    }
    return method.id() == AdminMethods.LIST_TABLES.id()
        ? result.thenApply(tables -> (R) filterTables((TableList) tables, rights))
        : result;
  }

  private static void logDenial(
      String caller, RpcMethod<?, ?> method, Message request, StoreException denial) {
    AuditLog.logRequest(caller, method.name(), request);
    AuditLog.logFailure(caller, method.name(), denial.getCode());
  }

  private ClientRights getRights(int methodId) {
    return RECOVERY_METHOD_IDS.contains(methodId) ? client.getRecoveryRights() : client.getRights();
  }

  private static TableList filterTables(TableList tables, ClientRights rights) {
    return TableList.newBuilder()
        .addAllSchemas(
            tables.getSchemasList().stream()
                .filter(schema -> rights.isVisible(schema.getName()))
                .toList())
        .build();
  }

  private static ReplicationList filterReplications(ReplicationList list, ClientRights rights) {
    return ReplicationList.newBuilder()
        .addAllReplications(
            list.getReplicationsList().stream()
                .filter(status -> rights.hasRight(Right.ADMIN, status.getTableName()))
                .toList())
        .build();
  }

  private SnapshotList filterSnapshots(
      ListSnapshotsRequest request, SnapshotList snapshots, ClientRights rights) {
    if (!request.getTableName().isEmpty()) {
      rights.checkRight(Right.ADMIN, request.getTableName());
    }
    if (snapshots.getSnapshotsList().stream()
        .anyMatch(
            snapshot ->
                snapshot.getName().equals(request.getSnapshotName())
                    && !rights.hasRight(Right.ADMIN, snapshot.getTableName()))) {
      throw new StoreException(
          ErrorCode.PERMISSION_DENIED,
          "permission denied: client '%s' lacks the admin right on the table of snapshot '%s'"
              .formatted(client.getName(), request.getSnapshotName()));
    }
    return snapshots.toBuilder()
        .clearSnapshots()
        .addAllSnapshots(
            snapshots.getSnapshotsList().stream()
                .filter(snapshot -> rights.hasRight(Right.ADMIN, snapshot.getTableName()))
                .toList())
        .build();
  }

  private void checkRight(ClientRights rights, Right right, long tableId) {
    if (tableId == DataMethods.METADATA_TABLE_ID) {
      rights.checkRight(Right.ADMIN, ALL_TABLES);
    } else if (!rights.hasRight(right, ALL_TABLES)) {
      String tableName = tableNameFinder.apply(tableId);
      if (tableName == null || !rights.isVisible(tableName)) {
        // The client looks the table up again by name, which tells it the exact cause.
        throw new StoreException(
            ErrorCode.NOT_FOUND,
            "this server knows no tableId=%d on which client '%s' has a right"
                .formatted(tableId, client.getName()));
      }
      rights.checkRight(right, tableName);
    }
  }

  private static <Q> Map.Entry<Integer, MethodRule> requireById(
      RpcMethod<Q, ?> method, ToLongFunction<Q> tableIdGetter, Right... requiredRights) {
    return defineRule(
        method,
        (guard, rights, request) -> {
          for (Right right : requiredRights) {
            guard.checkRight(rights, right, tableIdGetter.applyAsLong(request));
          }
        });
  }

  private static <Q> Map.Entry<Integer, MethodRule> requireVisible(
      RpcMethod<Q, ?> method, Function<Q, String> tableNameGetter) {
    return defineRule(
        method, (_, rights, request) -> rights.checkVisible(tableNameGetter.apply(request)));
  }

  private static <Q> Map.Entry<Integer, MethodRule> requireAdmin(
      RpcMethod<Q, ?> method, Function<Q, String> tableNameGetter) {
    return defineRule(
        method,
        (_, rights, request) -> rights.checkRight(Right.ADMIN, tableNameGetter.apply(request)));
  }

  private static <Q> Map.Entry<Integer, MethodRule> defineRule(
      RpcMethod<Q, ?> method, Rule<Q> rule) {
    return Map.entry(method.id(), new MethodRule(method.name(), rule));
  }
}
