package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.HotKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the reads and writes of a bounded number of keys. When it is full, it evicts the keys
 * whose count is at most the median, so a frequent key keeps its count.
 */
public final class HotKeyCounter {
  private static final int MAX_KEY_COUNT = 512;

  private record TableKey(long tableId, ByteString key) {}

  private record Counts(long readCount, long writeCount) {
    Counts addCounts(Counts other) {
      return new Counts(readCount + other.readCount, writeCount + other.writeCount);
    }

    long getTotal() {
      return readCount + writeCount;
    }
  }

  private final Map<TableKey, Counts> countsByKey = new HashMap<>();

  public void addCounts(long tableId, ByteString key, long readCount, long writeCount) {
    if (countsByKey.size() == MAX_KEY_COUNT) {
      long[] totals = countsByKey.values().stream().mapToLong(Counts::getTotal).sorted().toArray();
      countsByKey.values().removeIf(counts -> counts.getTotal() <= totals[MAX_KEY_COUNT / 2]);
    }
    countsByKey.merge(
        new TableKey(tableId, key), new Counts(readCount, writeCount), Counts::addCounts);
  }

  public void addKey(HotKey key) {
    addCounts(key.getTableId(), key.getKey(), key.getReadCount(), key.getWriteCount());
  }

  /** As {@link #listHottestKeys}, and removes the counts that it returns. */
  List<HotKey> takeHottestKeys(int maxKeyCount, long minTotal) {
    List<HotKey> keys = listHottestKeys(maxKeyCount, minTotal);
    keys.forEach(key -> countsByKey.remove(new TableKey(key.getTableId(), key.getKey())));
    return keys;
  }

  /** Returns the keys with at least {@code minTotal} operations, hottest first. */
  public List<HotKey> listHottestKeys(int maxKeyCount, long minTotal) {
    return countsByKey.entrySet().stream()
        .filter(entry -> entry.getValue().getTotal() >= minTotal)
        .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(Counts::getTotal).reversed()))
        .limit(maxKeyCount)
        .map(
            entry ->
                HotKey.newBuilder()
                    .setTableId(entry.getKey().tableId())
                    .setKey(entry.getKey().key())
                    .setReadCount(entry.getValue().readCount())
                    .setWriteCount(entry.getValue().writeCount())
                    .build())
        .toList();
  }
}
