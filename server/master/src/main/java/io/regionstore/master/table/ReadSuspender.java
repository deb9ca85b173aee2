package io.regionstore.master.table;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.TableRecord;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Suspends a table's reads before the commit that relaxes a rule. A server that lacks the new
 * schema would otherwise omit cells that expire after the commit, and return them later. The mark
 * also suspends the puts to which it would apply the retired rule.
 */
final class ReadSuspender {
  /** Bounds how long an unreachable server keeps the reads of the other servers suspended. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(5);

  private final MetadataStore store;
  private final ServerMonitor monitor;

  ReadSuspender(MetadataStore store, ServerMonitor monitor) {
    this.store = store;
    this.monitor = monitor;
  }

  /** Returns whether {@code next} may keep a cell that {@code current} expires. */
  static boolean canRelaxRule(TableSchema current, TableSchema next) {
    return current.getFamiliesList().stream()
        .anyMatch(
            family ->
                DestructiveChanges.findFamily(next, family.getFamilyId())
                    .filter(
                        successor ->
                            !DestructiveChanges.retainsAtLeast(
                                family.getRetention(), successor.getRetention()))
                    .isPresent());
  }

  /**
   * Marks the schema, and completes once each server has the mark or is fenced. Otherwise it fails
   * with {@code UNAVAILABLE}. The caller's commit or rollback removes the mark.
   */
  CompletableFuture<Void> suspendReads(long tableId) {
    // While a server is unreachable, a retry fails before it suspends any read.
    return awaitServers(tableId)
        .thenCompose(_ -> store.update(edit -> markSchema(tableId, edit)))
        .thenCompose(_ -> awaitServers(tableId));
  }

  private void markSchema(long tableId, MetadataEdit edit) {
    TableRecord.Builder table = store.getState().getTableById(tableId).toBuilder();
    TableSchema.Builder schema = table.getSchemaBuilder();
    schema
        .setVersion(schema.getVersion() + 1)
        .getPendingSchemaChangeBuilder()
        .setSuspendsReads(true);
    edit.putRow(MetadataRows.of(table.build()));
  }

  private CompletableFuture<Void> awaitServers(long tableId) {
    String tableName = store.getState().getTableById(tableId).getSchema().getName();
    return store
        .getTerm()
        .applyTimeout(
            monitor.awaitMapPropagated(),
            PROPAGATION_TIMEOUT,
            () ->
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    ("table '%s' is unchanged, because a region server that could still apply its"
                            + " retention rule has neither responded nor been fenced within %d s")
                        .formatted(tableName, PROPAGATION_TIMEOUT.toSeconds())));
  }
}
