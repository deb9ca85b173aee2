package io.regionstore.bench;

import static io.regionstore.bench.RegionStoreDriver.FAMILY;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.Cell;
import io.regionstore.client.Condition;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.workload.LazyList;
import io.regionstore.workload.Row;
import io.regionstore.workload.ScenarioDriver.FilteringConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Translates the operations of a benchmark for one client, which it owns. */
final class RegionStoreConnection implements FilteringConnection {
  private static final byte[] FIRST_QUALIFIER = Row.encodeQualifier(0);

  private final RegionStoreClient client;
  private final AsyncTable table;

  RegionStoreConnection(RegionStoreClient client, String tableName) {
    this.client = client;
    table = client.getAsyncTable(tableName);
  }

  @Override
  public CompletableFuture<?> putRows(List<Row> rows) {
    return mutateRows(rows.stream().map(RegionStoreConnection::createMutation).toList());
  }

  @Override
  public CompletableFuture<?> deleteRows(List<byte[]> keys) {
    return mutateRows(keys.stream().map(key -> RowMutation.create(key).deleteRow()).toList());
  }

  @Override
  public CompletableFuture<List<Row>> getRow(byte[] key) {
    return table.get(key).thenApply(row -> convertRows(row.map(List::of).orElse(List.of())));
  }

  @Override
  public CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit) {
    Scan scan = Scan.forRange(startKey, endKey).withLimit(limit);
    return runScan(isReverse ? scan.withReverseOrder() : scan);
  }

  @Override
  public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
    return runScan(Scan.forPrefix(prefix).withReverseOrder().withLimit(limit));
  }

  @Override
  public CompletableFuture<List<Row>> scanMatchingRows(
      byte[] startKey, byte[] endKey, String regex) {
    return runScan(
        Scan.forRange(startKey, endKey)
            .withSelection(Selection.NEWEST.withFilter(RowFilter.matchValue(regex))));
  }

  @Override
  public CompletableFuture<Long> incrementCounter(byte[] key) {
    return table.increment(key, FAMILY, FIRST_QUALIFIER, 1);
  }

  @Override
  public CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue) {
    return table.checkAndMutate(
        Condition.valueEquals(FAMILY, FIRST_QUALIFIER, expectedValue), createMutation(row));
  }

  @Override
  public void close() {
    client.close();
  }

  private CompletableFuture<?> mutateRows(List<RowMutation> mutations) {
    return mutations.size() == 1
        ? table.mutate(mutations.getFirst())
        : table.mutateBatch(mutations).thenAccept(BatchResult::throwIfFailed);
  }

  private CompletableFuture<List<Row>> runScan(Scan scan) {
    return table.scanToList(scan).thenApply(RegionStoreConnection::convertRows);
  }

  private static RowMutation createMutation(Row row) {
    RowMutation mutation = RowMutation.create(row.key());
    for (int column = 0; column < row.values().size(); column++) {
      mutation.setCell(FAMILY, Row.encodeQualifier(column), row.values().get(column));
    }
    return mutation;
  }

  private static List<Row> convertRows(List<io.regionstore.client.Row> rows) {
    return new LazyList<>(
        rows, row -> new Row(row.getKey(), new LazyList<>(row.getCells(), Cell::value)));
  }
}
