package io.regionstore.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** A correct store of one table. A test makes it faulty by overriding a method. */
class InMemoryStore implements StoreDriver, TableConnection {
  final NavigableMap<byte[], Row> rowsByKey = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  // Guarded by this.
  private final NavigableMap<byte[], Integer> regionIdsByStartKey =
      new TreeMap<>(Arrays::compareUnsigned);
  private int nextRegionId;

  @Override
  public synchronized void createTable(TableLayout layout) {
    regionIdsByStartKey.put(new byte[0], nextRegionId++);
    layout.splitKeys().forEach(key -> regionIdsByStartKey.put(key, nextRegionId++));
  }

  @Override
  public synchronized void dropTable(String tableName) {
    rowsByKey.clear();
    regionIdsByStartKey.clear();
  }

  @Override
  public void flushTable(String tableName) {}

  @Override
  public void setMaxRegionSize(String tableName, long maxRegionSizeBytes) {}

  @Override
  public synchronized List<Region> listRegions(String tableName) {
    List<Region> regions = new ArrayList<>();
    regionIdsByStartKey.forEach(
        (startKey, id) -> {
          byte[] endKey =
              Objects.requireNonNullElse(regionIdsByStartKey.higherKey(startKey), new byte[0]);
          regions.add(new Region(id.toString(), startKey, endKey, getRegionSize(id), 1, 0));
        });
    return regions;
  }

  long getRegionSize(int regionId) {
    return 0;
  }

  @Override
  public synchronized CompletableFuture<?> splitRegion(
      String tableName, Region region, byte[] splitKey) {
    regionIdsByStartKey.put(region.startKey(), nextRegionId++);
    regionIdsByStartKey.put(splitKey, nextRegionId++);
    return completedFuture(null);
  }

  @Override
  public OptionalInt getGarbageFileCount() {
    return OptionalInt.empty();
  }

  @Override
  public TableConnection openConnection(String tableName) {
    return this;
  }

  @Override
  public CompletableFuture<?> putRows(List<Row> rows) {
    rows.forEach(row -> rowsByKey.put(row.key(), row));
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<?> deleteRows(List<byte[]> keys) {
    keys.forEach(rowsByKey::remove);
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<List<Row>> getRow(byte[] key) {
    return completedFuture(Stream.ofNullable(rowsByKey.get(key)).toList());
  }

  @Override
  public CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit) {
    NavigableMap<byte[], Row> range =
        endKey.length == 0
            ? rowsByKey.tailMap(startKey, true)
            : rowsByKey.subMap(startKey, true, endKey, false);
    List<Row> rows = new ArrayList<>();
    for (var iterator = (isReverse ? range.descendingMap() : range).values().iterator();
        iterator.hasNext() && rows.size() < limit; ) {
      rows.add(iterator.next());
    }
    return completedFuture(rows);
  }

  @Override
  public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
    byte[] endKey = Arrays.copyOf(prefix, prefix.length + 1);
    endKey[prefix.length] = (byte) 0xff;
    return scanRows(prefix, endKey, true, limit);
  }

  @Override
  public synchronized CompletableFuture<Long> incrementCounter(byte[] key) {
    long sum = ByteBuffer.wrap(rowsByKey.get(key).values().get(0)).getLong() + 1;
    rowsByKey.put(key, new Row(key, List.of(ByteBuffer.allocate(Long.BYTES).putLong(sum).array())));
    return completedFuture(sum);
  }

  @Override
  public synchronized CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue) {
    boolean isEqual = Arrays.equals(rowsByKey.get(row.key()).values().get(0), expectedValue);
    if (isEqual) {
      rowsByKey.put(row.key(), row);
    }
    return completedFuture(isEqual);
  }

  @Override
  public void close() {}
}
