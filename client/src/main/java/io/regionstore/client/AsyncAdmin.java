package io.regionstore.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The asynchronous administrative operations. Thread-safe. They follow a master failover, and their
 * futures behave as those of {@link AsyncTable} do.
 */
public interface AsyncAdmin {
  /** Creates a table with one region more than {@code splitKeys} has keys. */
  CompletableFuture<TableDefinition> createTable(
      TableDefinition definition, List<byte[]> splitKeys);

  default CompletableFuture<TableDefinition> createTable(TableDefinition definition) {
    return createTable(definition, List.of());
  }

  /** Applies {@code changes} in order and atomically. */
  CompletableFuture<TableDefinition> alterTable(String tableName, List<TableChange> changes);

  /** Deletes a table and its data. */
  CompletableFuture<Void> dropTable(String tableName);

  CompletableFuture<List<TableDefinition>> listTables();

  CompletableFuture<TableDefinition> describeTable(String tableName);

  /** Writes the table's memtables to files. */
  CompletableFuture<Void> flushTable(String tableName);

  /** Rewrites the table's files, without references and expired cells. */
  CompletableFuture<Void> compactTable(String tableName);

  /** Returns one snapshot of the table's regions, in key order. */
  CompletableFuture<List<RegionInfo>> listRegions(String tableName);

  /** Makes {@code key} the start of a region. Completes when both daughters serve. */
  CompletableFuture<Void> splitRegion(String tableName, byte[] key);

  /** Completes when the server named {@code serverName} serves the region. */
  CompletableFuture<Void> moveRegion(long regionId, String serverName);

  CompletableFuture<ClusterSummary> getClusterStatus();

  /** Verifies the cluster's invariants. */
  CompletableFuture<CheckResult> checkCluster();
}
