package io.regionstore.master;

import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableList;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates, alters, drops and describes tables. */
final class TableAdmin {
  private static final int RETAINED_ALTER_REQUEST_IDS = 64;

  /** The regions and file references that one transaction of a drop removes. */
  private static final int MAX_REMOVAL_COUNT = 5_000;

  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final ClusterClock clock;
  private final RegionAdmin regionAdmin;
  private final TableCreator creator;

  TableAdmin(
      MetadataStore store, ServerMonitor monitor, ClusterClock clock, RegionAdmin regionAdmin) {
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.clock = clock;
    this.regionAdmin = regionAdmin;
    creator = new TableCreator(store, monitor, clock);
  }

  CompletableFuture<TableSchema> createTable(CreateTableRequest request) {
    return creator
        .createTable(request)
        .thenCompose(this::awaitVisible)
        .thenCompose(
            schema -> regionAdmin.awaitTableServing(schema.getTableId()).thenApply(_ -> schema));
  }

  CompletableFuture<TableSchema> alterTable(AlterTableRequest request) {
    return store.transact(edit -> changeTable(request, edit)).thenCompose(this::awaitVisible);
  }

  CompletableFuture<Empty> dropTable(DropTableRequest request) {
    return store
        .update(edit -> removeTable(request.getTableId(), request.getTableName(), edit))
        .thenCompose(_ -> finishDrops())
        .thenCompose(_ -> awaitVisible(Empty.getDefaultInstance()));
  }

  /** Removes the remaining regions of dropped tables, which may be from an earlier term. */
  CompletableFuture<Void> finishDrops() {
    return state
        .findPartlyRemovedTableId()
        .map(
            tableId ->
                store
                    .update(edit -> removeSomeRegions(tableId, edit))
                    .thenCompose(_ -> finishDrops()))
        .orElseGet(Futures::completedVoid);
  }

  CompletableFuture<TableList> listTables() {
    return store.read(
        () ->
            TableList.newBuilder()
                .addAllSchemas(state.getTables().stream().map(TableRecord::getSchema).toList())
                .build());
  }

  CompletableFuture<TableSchema> describeTable(TableRequest request) {
    return store.read(
        () ->
            request.getTableName().equals(MetadataRegion.SCHEMA.getName())
                ? MetadataRegion.SCHEMA
                : state.getTable(request.getTableName()).getSchema());
  }

  private <T> CompletableFuture<T> awaitVisible(T result) {
    return monitor.awaitMapPropagated().thenApply(_ -> result);
  }

  private TableSchema changeTable(AlterTableRequest request, MetadataEdit edit) {
    SchemaRules.checkTableName(request.getTableName());
    TableRecord table = state.getTable(request.getTableName());
    List<Long> requestIds = table.getAlterRequestIdsList();
    if (request.getRequestId() != 0 && requestIds.contains(request.getRequestId())) {
      return table.getSchema();
    }
    TableSchema schema =
        SchemaRules.alterSchema(table.getSchema(), request, clock::getConfirmedTimeMicros);
    edit.putRow(
        MetadataRows.of(
            table.toBuilder()
                .setSchema(schema)
                .clearAlterRequestIds()
                .addAllAlterRequestIds(
                    requestIds.subList(
                        requestIds.size() < RETAINED_ALTER_REQUEST_IDS ? 0 : 1, requestIds.size()))
                .addAlterRequestIds(request.getRequestId())
                .build()));
    return schema;
  }

  private void removeTable(long tableId, String tableName, MetadataEdit edit) {
    if (tableId == MetadataRegion.TABLE_ID) {
      throw MetadataRegion.createReadOnlyError();
    }
    TableRecord namedTable = state.findTable(tableName);
    if (!tableName.isEmpty()
        && (namedTable == null || namedTable.getSchema().getTableId() != tableId)) {
      return; // Dropped already, or tableId is not the table on which the right was checked.
    }
    state.getTables().stream()
        .filter(table -> table.getSchema().getTableId() == tableId)
        .forEach(table -> edit.removeRow(MetadataRows.of(table)));
    removeSomeRegions(tableId, edit);
  }

  /** A transaction on all regions of a large table would stall the loop and overflow a write. */
  private void removeSomeRegions(long tableId, MetadataEdit edit) {
    int removalCount = 0;
    for (RegionRecord record : state.getTableRegions(tableId)) {
      if (removalCount >= MAX_REMOVAL_COUNT) {
        return;
      }
      edit.removeRow(MetadataRows.of(record));
      removalCount += 1 + record.getFilesCount();
    }
  }
}
