package io.regionstore.master.table;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.Placement;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.IdCounters;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataSize;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RegionBatch;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.KeyedSequencer;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.transition.RegionIds;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Writes the metadata of new tables, empty or cloned. A transaction on all regions of a large table
 * would stall the event loop, so the regions go first, in batches, and the table's row goes with
 * the last batch.
 */
public final class TableCreator {
  private static final int TABLE_ID_SKIP_BOUND = 1 << 24;

  /** A table, the regions that remain to be written, and a further step of the last transaction. */
  private record Creation(
      TableRecord table,
      Iterator<RegionRecord> remainingRegions,
      Consumer<MetadataEdit> commitAction) {}

  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final ClusterClock clock;
  private final KeyedSequencer requestsByName;
  private final TableQuota quota;

  /** The size of the regions that each creation in progress has yet to write. */
  private final Map<Long, MetadataSize> reservedSizesByTableId = new HashMap<>();

  TableCreator(MetadataStore store, ServerMonitor monitor, ClusterClock clock) {
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.clock = clock;
    requestsByName = new KeyedSequencer(store.getTerm());
    quota = new TableQuota(store.getTerm(), state);
  }

  /** Completes when the table and all its regions are durable. */
  CompletableFuture<TableSchema> createTable(CreateTableRequest request, TableSchema schema) {
    List<RegionRecord> contents =
        SchemaRules.divideKeySpace(request.getSplitKeysList()).stream()
            .map(
                range ->
                    RegionRecord.newBuilder()
                        .setStartKey(range.start())
                        .setEndKey(range.end())
                        .build())
            .toList();
    MetadataSize regionsSize =
        contents.stream()
            .map(MetadataSize::estimateRegionSize)
            .reduce(MetadataSize.ZERO, MetadataSize::addSize);
    return runCreation(
        schema.getName(),
        request.getRequestId(),
        edit -> {
          if (request.hasEarlierDropCount()) {
            DroppedCreations.checkDropsRetained(
                state, request.getEarlierDropCount(), "table", schema.getName());
          }
          return beginCreation(
              schema,
              request.getRequestId(),
              contents.stream(),
              regionsSize,
              /* consumesUndoSnapshot= */ false,
              _ -> {},
              edit);
        });
  }

  /** As {@link #createTable}, with the regions and files of a snapshot. */
  CompletableFuture<TableSchema> cloneSnapshot(CloneSnapshotRequest request) {
    SchemaRules.checkTableName(request.getNewTableName());
    return runCreation(
        request.getNewTableName(),
        request.getRequestId(),
        edit -> {
          if (request.hasEarlierDropCount()) {
            DroppedCreations.checkDropsRetained(
                state, request.getEarlierDropCount(), "table", request.getNewTableName());
          }
          return beginClone(request, edit);
        });
  }

  public static StoreException createExistingTableError(String name) {
    return new StoreException(ErrorCode.ALREADY_EXISTS, "table '" + name + "' already exists");
  }

  private CompletableFuture<TableSchema> runCreation(
      String name, long requestId, Function<MetadataEdit, Creation> firstTransaction) {
    return requestsByName.submitTask(
        name,
        () ->
            store
                .transact(
                    edit ->
                        findEarlierAttempt(name, requestId)
                            .orElseGet(() -> firstTransaction.apply(edit)))
                .thenCompose(this::finishCreation));
  }

  private Optional<Creation> findEarlierAttempt(String name, long requestId) {
    DroppedCreations.checkNotDropped(state, requestId, "table", name);
    TableRecord existing = state.findTable(name);
    if (existing != null && (requestId == 0 || existing.getCreateRequestId() != requestId)) {
      throw createExistingTableError(name);
    }
    return Optional.ofNullable(existing)
        .map(table -> new Creation(table, Collections.emptyIterator(), _ -> {}));
  }

  /**
   * Returns whether {@code summary} is of a drop, and a later table of its name was dropped too.
   */
  private boolean hasLaterDrop(SnapshotSummary summary) {
    return summary.getCause() == SnapshotSummary.Cause.DROP
        && state.getSnapshots().getRecords().stream()
            .map(SnapshotRecord::getSummary)
            .anyMatch(
                other ->
                    other.getCause() == SnapshotSummary.Cause.DROP
                        && other.getTableName().equals(summary.getTableName())
                        && other.getSnapshotId() > summary.getSnapshotId());
  }

  /**
   * Files hold family ids and retention versions, but no table id. So the clone keeps all of the
   * schema.
   */
  private Creation beginClone(CloneSnapshotRequest request, MetadataEdit edit) {
    SnapshotIndex snapshots = state.getSnapshots();
    SnapshotRecord snapshot = snapshots.getByHandle(request.getSnapshot());
    checkArgument(
        !snapshot.getIsLoading(),
        "snapshot '" + snapshot.getSummary().getName() + "' belongs to an unfinished restore");
    if (request.getDropsSnapshot() && hasLaterDrop(snapshot.getSummary())) {
      // An undrop chose its snapshot before that drop, while the table still existed.
      throw createExistingTableError(request.getNewTableName());
    }
    long snapshotId = snapshot.getSummary().getSnapshotId();
    Creation creation =
        beginCreation(
            Replicas.clearReplication(snapshot.getSchema())
                .setName(request.getNewTableName())
                .setChangeStreamStartMicros(
                    snapshot.getSchema().getChangeStreamId() == 0 ? 0 : clock.estimateTimeMicros())
                .clearOriginalStreamStartMicros()
                .build(),
            request.getRequestId(),
            snapshots.streamRegionRecords(snapshotId, /* startIndex= */ 0),
            snapshots.getCloneSize(snapshotId),
            request.getDropsSnapshot()
                && SnapshotQuota.isUndoCause(snapshot.getSummary().getCause()),
            lastEdit -> {
              if (request.getDropsSnapshot()) {
                lastEdit.removeRow(MetadataRows.of(snapshot));
              }
            },
            edit);
    if (!creation.remainingRegions.hasNext()) {
      return creation;
    }
    // LIVE_FILES: a drop of the snapshot must not release files that later batches will name.
    snapshots.pinRegions(snapshotId);
    return new Creation(
        creation.table,
        creation.remainingRegions,
        creation.commitAction.andThen(_ -> snapshots.unpinRegions(snapshotId)));
  }

  /**
   * With the time in it, an id that a client has cached names no table of another cluster, nor one
   * that is created after a return to a copy of the directories. The stored time and {@code
   * lastTableId} repeat there, so an id that derives from them adds bits of the random {@code
   * requestId}.
   */
  private long chooseTableId(long lastTableId, long requestId) {
    long timeMicros = clock.estimateTimeMicros();
    return clock.isSynchronized() && timeMicros > lastTableId
        ? timeMicros
        : Math.max(lastTableId + 1, timeMicros) + Math.floorMod(requestId, TABLE_ID_SKIP_BOUND);
  }

  /**
   * {@code contents} has the range and files of each region. This method assigns all ids and
   * owners.
   */
  private Creation beginCreation(
      TableSchema schema,
      long requestId,
      Stream<RegionRecord> contents,
      MetadataSize regionsSize,
      boolean consumesUndoSnapshot,
      Consumer<MetadataEdit> commitAction,
      MetadataEdit edit) {
    SchemaRules.checkFeatures(schema, store.getTerm().getContext().features());
    MetadataSize tableSize = regionsSize.addSize(MetadataSize.estimateSchemaSize(schema));
    quota.checkCapacity(
        schema.getName(),
        reservedSizesByTableId.values().stream().reduce(tableSize, MetadataSize::addSize),
        consumesUndoSnapshot);
    IdCounters counters = state.getCounters();
    long tableId = chooseTableId(counters.getLastTableId(), requestId);
    var placement = new Placement(state, monitor.listCreationTargets());
    RegionBoundary boundary =
        RegionBoundary.newBuilder()
            .setCause(RegionBoundary.Cause.REQUEST)
            .setCreationTimeMicros(
                clock.isSynchronized() ? clock.getSynchronizedTimes().latestMicros() : 0)
            .build();
    // No server ever gets this incarnation id, so no daughter can get one of these region ids.
    long reservedId = counters.getLastServerId() + 1;
    edit.putRow(
        MetadataRows.of(
            counters.toBuilder().setLastServerId(reservedId).setLastTableId(tableId).build()));
    var nextRegionId = new AtomicLong(RegionIds.createId(reservedId, /* counter= */ 0));
    Iterator<RegionRecord> regions =
        contents
            .map(
                content ->
                    RecordTransitions.cloneContent(
                        RecordTransitions.createRegion(
                            tableId,
                            nextRegionId.getAndIncrement(),
                            KeyRange.of(content),
                            placement.chooseServerId()),
                        content))
            .map(record -> record.toBuilder().setStartBoundary(boundary).build())
            .iterator();
    TableSchema.Builder newSchema = schema.toBuilder().setTableId(tableId);
    if (StreamHistories.lacksRestartId(newSchema)) {
      // Otherwise the next failover would change the schema to add one.
      StreamHistories.addRestart(newSchema, Long.hashCode(tableId));
    }
    TableRecord table =
        TableRecord.newBuilder().setSchema(newSchema).setCreateRequestId(requestId).build();
    state.beginTableCreation(tableId);
    reservedSizesByTableId.put(tableId, regionsSize);
    return addNextRegions(new Creation(table, regions, commitAction), edit);
  }

  private CompletableFuture<TableSchema> finishCreation(Creation creation) {
    return creation.remainingRegions.hasNext()
        ? store.transact(edit -> addNextRegions(creation, edit)).thenCompose(this::finishCreation)
        : CompletableFuture.completedFuture(creation.table.getSchema());
  }

  private Creation addNextRegions(Creation creation, MetadataEdit edit) {
    long tableId = creation.table.getSchema().getTableId();
    for (var batch = new RegionBatch(); !batch.isFull() && creation.remainingRegions.hasNext(); ) {
      RegionRecord record = creation.remainingRegions.next();
      batch.addRecord(record);
      reservedSizesByTableId.merge(
          tableId, MetadataSize.estimateRegionSize(record), MetadataSize::subtractSize);
      edit.putRow(MetadataRows.of(record));
    }
    if (!creation.remainingRegions.hasNext()) {
      // Commit point: without this row, the next master removes the regions as those of a drop.
      edit.putRow(MetadataRows.of(creation.table));
      creation.commitAction.accept(edit);
      reservedSizesByTableId.remove(tableId);
    }
    return creation;
  }
}
