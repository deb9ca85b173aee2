package io.regionstore.master;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.RegionIds;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Writes the metadata of new tables. A transaction on all regions of a large table would stall the
 * event loop, so the regions go first, in batches, and the table's row goes with the last batch.
 */
final class TableCreator {
  private static final int MAX_REGIONS_PER_TRANSACTION = 2_000;

  /** A table, and the regions that remain to be written. */
  private record Creation(TableRecord table, Iterator<RegionRecord> remainingRegions) {}

  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final ClusterClock clock;

  /** The last running request for each name. Requests for one name run one after another. */
  private final Map<String, CompletableFuture<?>> lastRequestsByName = new HashMap<>();

  TableCreator(MetadataStore store, ServerMonitor monitor, ClusterClock clock) {
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.clock = clock;
  }

  /** Completes when the table and all its regions are durable. */
  CompletableFuture<TableSchema> createTable(CreateTableRequest request) {
    String name = request.getSchema().getName();
    CompletableFuture<TableSchema> result =
        Futures.awaitEnd(lastRequestsByName.getOrDefault(name, Futures.completedVoid()))
            .thenCompose(_ -> store.transact(edit -> beginCreation(request, edit)))
            .thenCompose(this::finishCreation);
    lastRequestsByName.put(name, result);
    return result.whenComplete((_, _) -> lastRequestsByName.remove(name, result));
  }

  private Creation beginCreation(CreateTableRequest request, MetadataEdit edit) {
    IdCounters counters = state.getCounters();
    long tableId = counters.getLastTableId() + 1;
    TableSchema schema = SchemaRules.createSchema(request.getSchema(), tableId);
    List<KeyRange> ranges = SchemaRules.divideKeySpace(request.getSplitKeysList());
    TableRecord existing = state.findTable(schema.getName());
    if (existing != null) {
      if (request.getRequestId() != 0 && existing.getCreateRequestId() == request.getRequestId()) {
        return new Creation(existing, Collections.emptyIterator());
      }
      throw new StoreException(
          ErrorCode.ALREADY_EXISTS, "table '" + schema.getName() + "' already exists");
    }
    var placement = new Placement(state, monitor.listAssignableServers());
    RegionBoundary boundary =
        RegionBoundary.newBuilder()
            .setCause(RegionBoundary.Cause.REQUEST)
            .setCreationTimeMicros(clock.isConfirmed() ? clock.getTimeMicros() : 0)
            .build();
    // No server ever gets this incarnation id, so no daughter can get one of these region ids.
    long reservedId = counters.getLastServerId() + 1;
    edit.putRow(
        MetadataRows.of(
            counters.toBuilder().setLastServerId(reservedId).setLastTableId(tableId).build()));
    long firstRegionId = RegionIds.createId(reservedId, /* counter= */ 0);
    Iterator<RegionRecord> regions =
        IntStream.range(0, ranges.size())
            .mapToObj(
                index ->
                    RecordTransitions.createRegion(
                        tableId,
                        firstRegionId + index,
                        ranges.get(index),
                        placement.chooseServerId()))
            .map(record -> record.toBuilder().setStartBoundary(boundary).build())
            .iterator();
    TableRecord table =
        TableRecord.newBuilder()
            .setSchema(schema)
            .setCreateRequestId(request.getRequestId())
            .build();
    state.beginTableCreation(tableId);
    return addNextRegions(new Creation(table, regions), edit);
  }

  private CompletableFuture<TableSchema> finishCreation(Creation creation) {
    return creation.remainingRegions.hasNext()
        ? store.transact(edit -> addNextRegions(creation, edit)).thenCompose(this::finishCreation)
        : CompletableFuture.completedFuture(creation.table.getSchema());
  }

  private static Creation addNextRegions(Creation creation, MetadataEdit edit) {
    for (int count = 0;
        count < MAX_REGIONS_PER_TRANSACTION && creation.remainingRegions.hasNext();
        count++) {
      edit.putRow(MetadataRows.of(creation.remainingRegions.next()));
    }
    if (!creation.remainingRegions.hasNext()) {
      // Commit point: without this row, the next master removes the regions as those of a drop.
      edit.putRow(MetadataRows.of(creation.table));
    }
    return creation;
  }
}
