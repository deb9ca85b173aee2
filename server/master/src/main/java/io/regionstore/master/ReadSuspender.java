package io.regionstore.master;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.row.Retention;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Suspends a table's reads before the commit that relaxes an age limit. A server that lacks the new
 * schema would otherwise omit cells that expire after the commit, and return them later.
 */
final class ReadSuspender {
  /** A longer wait would let cells expire that the change is meant to keep. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(2);

  private final MetadataStore store;
  private final ServerMonitor monitor;

  ReadSuspender(MetadataStore store, ServerMonitor monitor) {
    this.store = store;
    this.monitor = monitor;
  }

  /** Returns whether {@code next} may keep a cell that {@code current} expires by its age. */
  static boolean canRelaxAgeLimit(TableSchema current, TableSchema next) {
    List<FamilySchema> relaxedFamilies =
        current.getFamiliesList().stream()
            .filter(
                family ->
                    DestructiveChanges.findFamily(next, family.getFamilyId())
                        .filter(
                            successor ->
                                !DestructiveChanges.retainsAtLeast(
                                    family.getRetention(), successor.getRetention()))
                        .isPresent())
            .toList();
    return Retention.hasAgeLimit(TableSchema.newBuilder().addAllFamilies(relaxedFamilies).build());
  }

  /** Marks the schema. The caller's commit or rollback removes the mark. */
  CompletableFuture<Void> suspendReads(long tableId) {
    return store
        .update(
            edit -> {
              TableRecord.Builder table = store.getState().getTableById(tableId).toBuilder();
              TableSchema.Builder schema = table.getSchemaBuilder();
              schema
                  .setVersion(schema.getVersion() + 1)
                  .getPendingDropBuilder()
                  .setSuspendsReads(true);
              edit.putRow(MetadataRows.of(table.build()));
            })
        .thenCompose(
            _ ->
                Futures.awaitEnd(
                    store
                        .getTerm()
                        .applyTimeout(
                            monitor.awaitMapPropagated(),
                            PROPAGATION_TIMEOUT,
                            () ->
                                new StoreException(
                                    ErrorCode.UNAVAILABLE, "a server lacks the schema"))));
  }
}
