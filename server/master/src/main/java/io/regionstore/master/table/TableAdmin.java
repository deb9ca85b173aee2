package io.regionstore.master.table;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.KeyedSequencer;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.PendingSchemaChange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableList;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.EffectTracker;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Creates, clones, alters, drops and describes tables. */
public final class TableAdmin {
  private static final int RETAINED_ALTER_REQUEST_IDS = 64;

  /** The regions and file references that one transaction of a drop removes. */
  private static final int MAX_REMOVAL_COUNT = 5_000;

  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final ClusterClock clock;
  private final RegionAdmin regionAdmin;
  private final TableCreator creator;
  private final TableQuota quota;
  private final SchemaVersions versions;
  private final UndoSnapshots undoSnapshots;
  private final KeyedSequencer changesByTableName;

  public TableAdmin(
      MetadataStore store,
      ServerMonitor monitor,
      ClusterClock clock,
      RegionAdmin regionAdmin,
      UndoSnapshots undoSnapshots) {
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.clock = clock;
    changesByTableName = new KeyedSequencer(store.getTerm());
    this.regionAdmin = regionAdmin;
    this.undoSnapshots = undoSnapshots;
    versions = new SchemaVersions(store);
    creator = new TableCreator(store, monitor, clock);
    quota = new TableQuota(store.getTerm(), state);
  }

  public CompletableFuture<TableSchema> createTable(CreateTableRequest request) {
    return createTable(request, SchemaRules.createSchema(request.getSchema(), /* tableId= */ 0));
  }

  /**
   * Creates a table with {@code schema}, which the caller has validated, in place of the request's.
   */
  public CompletableFuture<TableSchema> createTable(
      CreateTableRequest request, TableSchema schema) {
    return creator.createTable(request, schema).thenCompose(this::awaitServing);
  }

  /**
   * Applies {@code change} to the next version of a table's schema, and commits that unless it is
   * otherwise equal. Completes once each server has the result or is fenced.
   */
  public CompletableFuture<TableSchema> updateSchema(
      String tableName, Consumer<TableSchema.Builder> change) {
    SchemaRules.checkTableName(tableName);
    return changesByTableName
        .submitTask(
            tableName, () -> store.transact(edit -> putChangedSchema(tableName, change, edit)))
        .thenCompose(this::awaitVisible)
        .thenCompose(this::finishStreamStart);
  }

  /**
   * Runs {@code action} after the earlier changes of a table's schema. Later ones wait until it has
   * ended, or has run for {@code maxDelay}.
   */
  public <T> CompletableFuture<T> delayChangesDuring(
      String tableName, Duration maxDelay, Supplier<CompletableFuture<T>> action) {
    var outcome = new CompletableFuture<T>();
    return changesByTableName
        .submitTask(
            tableName,
            () -> {
              Futures.handleOutcome(
                  action.get(), outcome::complete, outcome::completeExceptionally);
              return CompletableFuture.anyOf(
                  outcome, Futures.sleep(store.getTerm().getLoop(), maxDelay));
            })
        .thenCompose(_ -> outcome);
  }

  private TableSchema putChangedSchema(
      String tableName, Consumer<TableSchema.Builder> change, MetadataEdit edit) {
    TableRecord table = state.getTable(tableName);
    TableSchema current = table.getSchema();
    TableSchema.Builder next = current.toBuilder().setVersion(current.getVersion() + 1);
    change.accept(next);
    if (next.clone().setVersion(current.getVersion()).build().equals(current)) {
      return current;
    }
    TableSchema schema = versions.randomizeVersion(current, next.build());
    SchemaRules.checkFeatures(schema, store.getTerm().getContext().features());
    quota.checkSchemaChange(current, schema);
    edit.putRow(MetadataRows.of(table.toBuilder().setSchema(schema).build()));
    return schema;
  }

  public CompletableFuture<TableSchema> cloneSnapshot(CloneSnapshotRequest request) {
    return creator.cloneSnapshot(request).thenCompose(this::awaitServing);
  }

  public CompletableFuture<TableSchema> alterTable(AlterTableRequest request) {
    SchemaRules.checkTableName(request.getTableName());
    return changesByTableName
        .submitTask(
            request.getTableName(),
            () ->
                store
                    .read(
                        () ->
                            TableIds.getRequestedTable(
                                state, request.getTableName(), request.getTableId()))
                    .thenCompose(table -> commitAlteration(table, request)))
        .thenCompose(this::awaitVisible)
        .thenCompose(this::finishStreamStart);
  }

  public CompletableFuture<Empty> dropTable(DropTableRequest request) {
    if (request.getTableId() == MetadataRegion.TABLE_ID) {
      throw MetadataRegion.createReadOnlyError();
    }
    return changesByTableName
        .submitTask(findNameToDrop(request).orElse(""), () -> commitDrop(request))
        .thenCompose(_ -> finishDrops())
        .thenCompose(_ -> awaitVisible(Empty.getDefaultInstance()));
  }

  /** Removes the remaining regions of dropped tables, which may be from an earlier term. */
  public CompletableFuture<Void> finishDrops() {
    return state
        .findPartlyRemovedTableId()
        .map(
            tableId ->
                store
                    .update(edit -> removeSomeRegions(tableId, edit))
                    .thenCompose(_ -> finishDrops()))
        .orElseGet(Futures::completedVoid);
  }

  public CompletableFuture<TableList> listTables() {
    return store.read(
        () ->
            TableList.newBuilder()
                .addAllSchemas(state.getTables().stream().map(TableRecord::getSchema).toList())
                .build());
  }

  public CompletableFuture<TableSchema> describeTable(TableRequest request) {
    return store.read(
        () ->
            request.getTableName().equals(MetadataRegion.SCHEMA.getName())
                ? MetadataRegion.SCHEMA
                : state.getTable(request.getTableName()).getSchema());
  }

  /**
   * Call it at the start of a term, before any server joins.
   *
   * @param mayFollowRestart whether every process of the cluster may have stopped since the last
   *     term. See {@link StreamHistories}
   */
  public CompletableFuture<Void> resumeStreams(boolean mayFollowRestart) {
    List<TableRecord> tables =
        state.getTables().stream()
            .filter(table -> table.getSchema().getChangeStreamId() != 0)
            .toList();
    // The previous term may have followed a restart, and have ended early or run release 0.4.0.
    boolean isIdDue =
        mayFollowRestart
            || state.getCounters().getRestartIdTerm() != store.getTerm().getNumber() - 1;
    return Futures.awaitAll(
            tables.stream()
                .filter(_ -> isIdDue)
                .map(table -> store.update(edit -> addRestart(table, edit)))
                .toList())
        .thenCompose(_ -> store.update(this::recordRestartIdTerm))
        .thenCompose(_ -> store.getTerm().retry(monitor::awaitMapWithoutForcingFences))
        .thenCompose(
            _ ->
                Futures.awaitAll(
                    tables.stream().map(table -> finishStreamStart(table.getSchema())).toList()));
  }

  private void addRestart(TableRecord table, MetadataEdit edit) {
    TableSchema current = table.getSchema();
    TableSchema.Builder next = current.toBuilder().setVersion(current.getVersion() + 1);
    StreamHistories.addRestart(next, drawRestartId());
    edit.putRow(
        MetadataRows.of(
            table.toBuilder().setSchema(versions.randomizeVersion(current, next.build())).build()));
  }

  private void recordRestartIdTerm(MetadataEdit edit) {
    edit.putRow(
        MetadataRows.of(
            state.getCounters().toBuilder().setRestartIdTerm(store.getTerm().getNumber()).build()));
  }

  private int drawRestartId() {
    return store.getTerm().getContext().environment().getRandom().nextInt();
  }

  /** A server acknowledges writes without changes until it has {@code visible}, or is fenced. */
  private CompletableFuture<TableSchema> finishStreamStart(TableSchema visible) {
    if (visible.getChangeStreamStartMicros() != StreamHistories.PENDING_START_MICROS) {
      return completedFuture(visible);
    }
    return updateSchema(
        visible.getName(),
        schema -> {
          if (schema.getTableId() == visible.getTableId()
              && schema.getChangeStreamId() == visible.getChangeStreamId()
              && schema.getChangeStreamStartMicros() == StreamHistories.PENDING_START_MICROS) {
            schema
                .setChangeStreamStartMicros(clock.estimateTimeMicros())
                .clearOriginalStreamStartMicros();
            // A discarded history can have had a stream with the same id.
            StreamHistories.addRestart(schema, drawRestartId());
          }
        });
  }

  /**
   * Lowers each start of a stream that is after a confirmed time, until the time has reached it.
   * Either the clocks were ahead at that start, or the confirmed time is behind.
   */
  public CompletableFuture<Void> lowerStreamStarts() {
    return Futures.awaitAll(
        List.copyOf(state.getTables()).stream()
            .map(TableRecord::getSchema)
            .filter(found -> hasStreamStartInFuture(found) || hasReachedOriginalStart(found))
            .map(
                found ->
                    updateSchema(
                        found.getName(),
                        schema -> {
                          if (hasStreamStartInFuture(schema.build())) {
                            schema
                                .setOriginalStreamStartMicros(
                                    Math.max(
                                        schema.getOriginalStreamStartMicros(),
                                        schema.getChangeStreamStartMicros()))
                                .setChangeStreamStartMicros(clock.estimateTimeMicros());
                          } else if (hasReachedOriginalStart(schema.build())) {
                            schema
                                .setChangeStreamStartMicros(
                                    Math.max(
                                        schema.getOriginalStreamStartMicros(),
                                        schema.getChangeStreamStartMicros()))
                                .clearOriginalStreamStartMicros();
                          }
                        }))
            .toList());
  }

  /** Applies {@link ClusterClock#confirmExtensions} to each table that follows no source. */
  public CompletableFuture<Void> confirmLifetimeExtensions() {
    return Futures.awaitAll(
        List.copyOf(state.getTables()).stream()
            .map(TableRecord::getSchema)
            .filter(
                found ->
                    !computeConfirmedExtensions(found).equals(found.getLifetimeExtensionsList()))
            .map(
                found ->
                    updateSchema(
                        found.getName(),
                        schema -> {
                          List<LifetimeExtension> extensions =
                              computeConfirmedExtensions(schema.build());
                          schema.clearLifetimeExtensions().addAllLifetimeExtensions(extensions);
                        }))
            .toList());
  }

  private List<LifetimeExtension> computeConfirmedExtensions(TableSchema schema) {
    return schema.hasReplicaSource()
        ? schema.getLifetimeExtensionsList()
        : clock.confirmExtensions(schema.getLifetimeExtensionsList());
  }

  private boolean hasReachedOriginalStart(TableSchema schema) {
    return schema.getChangeStreamId() != 0
        && schema.getOriginalStreamStartMicros() != 0
        && schema.getOriginalStreamStartMicros() <= clock.estimateTimeMicros();
  }

  private boolean hasStreamStartInFuture(TableSchema schema) {
    long startMicros = schema.getChangeStreamStartMicros();
    return startMicros != StreamHistories.PENDING_START_MICROS
        && ClusterTimes.filterForwardStep(startMicros - clock.estimateTimeMicros()) > 0
        && clock.isSynchronized()
        && !clock.hasUnconfirmedStep();
  }

  private <T> CompletableFuture<T> awaitVisible(T result) {
    return monitor.awaitMapPropagated().thenApply(_ -> result);
  }

  private CompletableFuture<TableSchema> awaitServing(TableSchema schema) {
    return EffectTracker.reportFailureAsUnknown(
            monitor
                .awaitMapPropagated()
                .thenCompose(_ -> regionAdmin.awaitTableServing(schema.getTableId())))
        .thenApply(_ -> schema);
  }

  private CompletableFuture<TableSchema> commitAlteration(
      TableRecord table, AlterTableRequest request) {
    TableSchema current = table.getSchema();
    if (request.getRequestId() != 0
        && table.getAlterRequestIdsList().contains(request.getRequestId())) {
      return completedFuture(current);
    }
    TableSchema next = SchemaRules.alterSchema(current, request, clock::getSynchronizedTimes);
    SchemaRules.checkFeatures(next, store.getTerm().getContext().features());
    Function<MetadataEdit, TableSchema> change = edit -> changeTable(request, edit);
    boolean suspendsReads = ReadSuspender.canRelaxRule(current, next);
    if (request.getIsPurge() || !DestructiveChanges.canDestroyCells(current, next)) {
      return suspendsReads
          ? undoSnapshots.commitWithSuspendedReads(current.getTableId(), change)
          : store.transact(change);
    }
    PendingSchemaChange drop =
        PendingSchemaChange.newBuilder()
            .addAllFamilyIds(DestructiveChanges.listDroppedFamilyIds(current, next))
            .setSuspendsReads(suspendsReads)
            .build();
    return undoSnapshots.commitWithSnapshot(
        current.getTableId(), request.getRequestId(), drop, change);
  }

  private TableSchema changeTable(AlterTableRequest request, MetadataEdit edit) {
    TableRecord table = state.getTable(request.getTableName());
    List<Long> requestIds = table.getAlterRequestIdsList();
    TableSchema schema =
        versions.randomizeVersion(
            table.getSchema(),
            SchemaRules.alterSchema(table.getSchema(), request, clock::getSynchronizedTimes));
    quota.checkSchemaChange(table.getSchema(), schema);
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

  /**
   * Returns nothing if the table is dropped already, or is not the one on which the right was
   * checked.
   */
  private Optional<String> findNameToDrop(DropTableRequest request) {
    return Optional.of(request.getTableId())
        .filter(state::hasTable)
        .map(tableId -> state.getTableById(tableId).getSchema().getName())
        .filter(name -> request.getTableName().isEmpty() || request.getTableName().equals(name));
  }

  private CompletableFuture<Void> commitDrop(DropTableRequest request) {
    if (findNameToDrop(request).isEmpty()) {
      return store.probe();
    }
    long tableId = request.getTableId();
    Function<MetadataEdit, TableRecord> removal = edit -> removeTable(tableId, edit);
    CompletableFuture<TableRecord> commit =
        request.getIsPurge()
            ? store.transact(removal)
            : undoSnapshots.commitWithSnapshot(
                tableId,
                /* alterRequestId= */ 0,
                PendingSchemaChange.newBuilder().setIsWholeTable(true).build(),
                removal);
    return commit.thenAccept(_ -> {});
  }

  private TableRecord removeTable(long tableId, MetadataEdit edit) {
    TableRecord table = state.getTableById(tableId);
    edit.removeRow(MetadataRows.of(table));
    DroppedCreations.recordDrop(state, table.getCreateRequestId(), edit);
    removeSomeRegions(tableId, edit);
    return table;
  }

  /** A transaction on all regions of a large table would stall the loop and overflow a write. */
  private void removeSomeRegions(long tableId, MetadataEdit edit) {
    int removalCount = 0;
    for (RegionRecord record : state.getTableRegions(tableId)) {
      if (removalCount >= MAX_REMOVAL_COUNT) {
        return;
      }
      edit.removeRow(MetadataRows.of(record));
      removalCount += 1 + record.getFilesCount() + record.getChangeHistory().getFilesCount();
    }
  }
}
