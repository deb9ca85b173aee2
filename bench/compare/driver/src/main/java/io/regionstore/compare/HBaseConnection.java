package io.regionstore.compare;

import static io.regionstore.compare.HBaseDriver.FAMILY;

import io.regionstore.workload.LazyList;
import io.regionstore.workload.Row;
import io.regionstore.workload.TableConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;

/** Translates the operations of a benchmark for one HBase connection, which it owns. */
final class HBaseConnection implements TableConnection {
  private static final byte[] FIRST_QUALIFIER = Row.encodeQualifier(0);

  private final AsyncConnection connection;
  private final AsyncTable<?> table;
  private final KeyOrder keyOrder;
  private final int partitionCount;

  HBaseConnection(
      AsyncConnection connection, TableName tableName, KeyOrder keyOrder, int partitionCount) {
    this.connection = connection;
    this.keyOrder = keyOrder;
    this.partitionCount = partitionCount;
    table = connection.getTable(tableName);
  }

  @Override
  public CompletableFuture<?> putRows(List<Row> rows) {
    if (rows.size() == 1) {
      return table.put(createPut(rows.get(0)));
    }
    List<Put> puts =
        rows.stream()
            .map(this::createPut)
            .sorted(Comparator.comparing(Put::getRow, Arrays::compareUnsigned))
            .toList();
    CompletableFuture<?>[] calls =
        new CompletableFuture<?>[Math.max(1, Math.min(partitionCount, puts.size()))];
    Arrays.setAll(
        calls,
        index ->
            table.putAll(
                puts.subList(
                    index * puts.size() / calls.length, (index + 1) * puts.size() / calls.length)));
    return CompletableFuture.allOf(calls);
  }

  @Override
  public CompletableFuture<?> deleteRows(List<byte[]> keys) {
    return table.deleteAll(keys.stream().map(key -> new Delete(keyOrder.convertKey(key))).toList());
  }

  @Override
  public CompletableFuture<List<Row>> getRow(byte[] key) {
    return table
        .get(new Get(keyOrder.convertKey(key)))
        .thenApply(result -> convertResults(result.isEmpty() ? List.of() : List.of(result)));
  }

  @Override
  public CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit) {
    return runScan(keyOrder.convertRange(startKey, endKey), isReverse, limit);
  }

  /** Both bounds keep the prefix, so that HBase consults its prefix Bloom filter. */
  @Override
  public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
    byte[] startKey = keyOrder.convertKey(prefix);
    byte[] endKey = Arrays.copyOf(startKey, KeyOrder.INVERTED_KEY_LENGTH + 1);
    Arrays.fill(endKey, prefix.length, endKey.length, (byte) 0xff);
    return runScan(new KeyOrder.Range(startKey, endKey), true, limit);
  }

  @Override
  public CompletableFuture<Long> incrementCounter(byte[] key) {
    return table.incrementColumnValue(keyOrder.convertKey(key), FAMILY, FIRST_QUALIFIER, 1);
  }

  @Override
  public CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue) {
    Put put = createPut(row);
    return table
        .checkAndMutate(
            CheckAndMutate.newBuilder(put.getRow())
                .ifEquals(FAMILY, FIRST_QUALIFIER, expectedValue)
                .build(put))
        .thenApply(CheckAndMutateResult::isSuccess);
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private CompletableFuture<List<Row>> runScan(
      KeyOrder.Range storedRange, boolean isReverse, int limit) {
    Scan scan = new Scan().setLimit(limit).setCaching(limit).setReadType(Scan.ReadType.PREAD);
    if (keyOrder.convertDirection(isReverse)) {
      // The client takes an empty start row for the end of the table only if it is inclusive.
      scan.setReversed(true)
          .withStartRow(storedRange.endKey(), storedRange.endKey().length == 0)
          .withStopRow(storedRange.startKey(), true);
    } else {
      scan.withStartRow(storedRange.startKey()).withStopRow(storedRange.endKey());
    }
    return table.scanAll(scan).thenApply(this::convertResults);
  }

  private Put createPut(Row row) {
    Put put = new Put(keyOrder.convertKey(row.key()), true);
    for (int column = 0; column < row.values().size(); column++) {
      put.addColumn(FAMILY, Row.encodeQualifier(column), row.values().get(column));
    }
    return put;
  }

  private List<Row> convertResults(List<Result> results) {
    return new LazyList<>(
        results,
        result ->
            new Row(
                keyOrder.convertKey(result.getRow()),
                new LazyList<>(result.listCells(), CellUtil::cloneValue)));
  }
}
