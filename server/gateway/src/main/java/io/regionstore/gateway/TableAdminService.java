package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.CheckConsistencyRequest;
import com.google.bigtable.admin.v2.CheckConsistencyResponse;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenResponse;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ListTablesResponse;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.UpdateTableMetadata;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.longrunning.Operation;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.MethodDescriptor;
import io.grpc.stub.StreamObserver;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.GatewayClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.WriteSheddingPolicy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The service {@code google.bigtable.admin.v2.BigtableTableAdmin}. Inherited methods return
 * UNIMPLEMENTED.
 */
final class TableAdminService extends BigtableTableAdminGrpc.BigtableTableAdminImplBase {
  /**
   * There is one copy of a table, and it has every acknowledged write, so a token needs no state.
   */
  private static final String CONSISTENCY_TOKEN_PREFIX = "consistent:";

  private static final Set<String> CHANGE_METHOD_NAMES =
      Set.of("CreateTable", "UpdateTable", "ModifyColumnFamilies", "DropRowRange", "DeleteTable");

  private final GatewayClient client;

  TableAdminService(GatewayClient client) {
    this.client = client;
  }

  static boolean isChange(MethodDescriptor<?, ?> method) {
    return CHANGE_METHOD_NAMES.contains(method.getBareMethodName());
  }

  @Override
  public void createTable(CreateTableRequest request, StreamObserver<Table> observer) {
    String resourceName = ResourceNames.formatTableName(request.getParent(), request.getTableId());
    List<byte[]> splitKeys =
        request.getInitialSplitsList().stream()
            .map(CreateTableRequest.Split::getKey)
            .distinct()
            .map(ByteString::toByteArray)
            .toList();
    sendTable(
        observer,
        resourceName,
        (admin, tableName) ->
            admin.createTable(TableMessages.decodeTable(tableName, request.getTable()), splitKeys));
  }

  @Override
  public void getTable(GetTableRequest request, StreamObserver<Table> observer) {
    sendTable(observer, request.getName(), AsyncAdmin::describeTable);
  }

  @Override
  public void modifyColumnFamilies(
      ModifyColumnFamiliesRequest request, StreamObserver<Table> observer) {
    sendTable(
        observer,
        request.getName(),
        (admin, tableName) -> admin.alterTable(tableName, TableMessages.decodeChanges(request)));
  }

  /** The operation has completed when it is returned. */
  @Override
  public void updateTable(UpdateTableRequest request, StreamObserver<Operation> observer) {
    String resourceName = request.getTable().getName();
    Calls.sendResponse(
        observer,
        () ->
            Calls.callAdmin(
                    client,
                    admin ->
                        admin.alterTable(
                            ResourceNames.parseTableName(resourceName),
                            List.of(TableMessages.decodeUpdate(request))))
                .thenApply(
                    table ->
                        Operation.newBuilder()
                            .setName("operations/" + resourceName + "/update")
                            .setDone(true)
                            .setMetadata(
                                Any.pack(
                                    UpdateTableMetadata.newBuilder().setName(resourceName).build()))
                            .setResponse(Any.pack(TableMessages.encodeTable(resourceName, table)))
                            .build()));
  }

  @Override
  public void listTables(ListTablesRequest request, StreamObserver<ListTablesResponse> observer) {
    Calls.sendResponse(
        observer,
        () -> {
          ResourceNames.checkInstanceName(request.getParent());
          return Calls.callAdmin(client, AsyncAdmin::listTables)
              .thenApply(tables -> TableMessages.encodeTablePage(request, tables));
        });
  }

  @Override
  public void deleteTable(DeleteTableRequest request, StreamObserver<Empty> observer) {
    Calls.sendResponse(
        observer,
        () ->
            Calls.callAdmin(
                    client,
                    admin -> admin.dropTable(ResourceNames.parseTableName(request.getName())))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  @Override
  public void dropRowRange(DropRowRangeRequest request, StreamObserver<Empty> observer) {
    Calls.sendResponse(
        observer,
        () -> {
          if (request.hasDeleteAllDataFromTable() && !request.getDeleteAllDataFromTable()) {
            // It deletes nothing, but the table must exist and be visible to the caller.
            return describeTable(request.getName()).thenApply(_ -> Empty.getDefaultInstance());
          }
          checkArgument(
              request.getDeleteAllDataFromTable() || !request.getRowKeyPrefix().isEmpty(),
              "expected a non-empty row_key_prefix, or delete_all_data_from_table");
          AsyncTable table =
              Calls.applyDeadline(
                  client.getDelegatedTable(
                      ResourceNames.parseTableName(request.getName()),
                      CallerInterceptor.getCurrentCaller(),
                      WriteSheddingPolicy.NEVER),
                  AsyncTable::withDeadlineAfter);
          return Calls.cancelWithCall(table.deletePrefix(request.getRowKeyPrefix().toByteArray()))
              .thenApply(_ -> Empty.getDefaultInstance());
        });
  }

  @Override
  public void generateConsistencyToken(
      GenerateConsistencyTokenRequest request,
      StreamObserver<GenerateConsistencyTokenResponse> observer) {
    Calls.sendResponse(
        observer,
        () ->
            getConsistencyToken(request.getName())
                .thenApply(
                    token ->
                        GenerateConsistencyTokenResponse.newBuilder()
                            .setConsistencyToken(token)
                            .build()));
  }

  @Override
  public void checkConsistency(
      CheckConsistencyRequest request, StreamObserver<CheckConsistencyResponse> observer) {
    Calls.sendResponse(
        observer,
        () ->
            getConsistencyToken(request.getName())
                .thenApply(
                    token -> {
                      checkArgument(
                          token.equals(request.getConsistencyToken()),
                          "the consistency token was not generated for this table");
                      return CheckConsistencyResponse.newBuilder().setConsistent(true).build();
                    }));
  }

  private CompletableFuture<String> getConsistencyToken(String resourceName) {
    return describeTable(resourceName).thenApply(table -> CONSISTENCY_TOKEN_PREFIX + table.name());
  }

  private CompletableFuture<TableDefinition> describeTable(String resourceName) {
    return Calls.callAdmin(
        client, admin -> admin.describeTable(ResourceNames.parseTableName(resourceName)));
  }

  /** Responds with the result of {@code action}, which takes the name of the table. */
  private void sendTable(
      StreamObserver<Table> observer,
      String resourceName,
      BiFunction<AsyncAdmin, String, CompletableFuture<TableDefinition>> action) {
    Calls.sendResponse(
        observer,
        () ->
            Calls.callAdmin(
                    client,
                    admin -> action.apply(admin, ResourceNames.parseTableName(resourceName)))
                .thenApply(table -> TableMessages.encodeTable(resourceName, table)));
  }
}
