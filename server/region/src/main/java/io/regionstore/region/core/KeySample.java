package io.regionstore.region.core;

import io.regionstore.protocol.SampledKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A weighted sample of row keys within a memory limit, of which each table gets an equal share.
 *
 * <p>It uses priority sampling (Duffield, Lund and Thorup, 2007), so the weights in any key range
 * sum to an estimate of the weight that was added there, and samples can be sampled again.
 */
public final class KeySample {
  private static final int OVERHEAD_BYTES_PER_KEY = 96;

  private record Entry(SampledKey key, double priority) {}

  private static final class TableSample {
    final PriorityQueue<Entry> entries =
        new PriorityQueue<>(Comparator.comparingDouble(Entry::priority));
    int sizeBytes;
    double maxEvictedPriority;

    /** Keeps at least one key, so that the table's weight is not lost. */
    void trimToSize(int maxBytes) {
      while (sizeBytes > maxBytes && entries.size() > 1) {
        Entry evicted = entries.remove();
        sizeBytes -= getSizeBytes(evicted.key());
        maxEvictedPriority = evicted.priority();
      }
    }

    Stream<SampledKey> streamKeys() {
      return entries.stream()
          .map(entry -> entry.key().toBuilder())
          .map(key -> key.setRowCount(Math.max(key.getRowCount(), maxEvictedPriority)).build());
    }
  }

  private final int maxBytes;
  private final RandomGenerator random;
  private final Map<Long, TableSample> samplesByTableId = new HashMap<>();

  public KeySample(int maxBytes, RandomGenerator random) {
    this.maxBytes = maxBytes;
    this.random = random;
  }

  public void addKey(SampledKey key) {
    TableSample sample = samplesByTableId.computeIfAbsent(key.getTableId(), _ -> new TableSample());
    var entry = new Entry(key, key.getRowCount() / (1 - random.nextDouble()));
    if (entry.priority() > sample.maxEvictedPriority) {
      sample.entries.add(entry);
      sample.sizeBytes += getSizeBytes(key);
      sample.trimToSize(maxBytes / samplesByTableId.size());
    }
  }

  /**
   * Returns the sample. If the limit is too small for one key per table, light tables are omitted.
   */
  public List<SampledKey> listKeys() {
    samplesByTableId
        .values()
        .forEach(sample -> sample.trimToSize(maxBytes / samplesByTableId.size()));
    List<SampledKey> keys =
        samplesByTableId.values().stream()
            .flatMap(TableSample::streamKeys)
            .sorted(Comparator.comparingDouble(SampledKey::getRowCount).reversed())
            .toList();
    int keyCount = 0;
    for (int sizeBytes = 0; keyCount < keys.size() && sizeBytes < maxBytes; keyCount++) {
      sizeBytes += getSizeBytes(keys.get(keyCount));
    }
    return keys.subList(0, keyCount);
  }

  private static int getSizeBytes(SampledKey key) {
    return OVERHEAD_BYTES_PER_KEY + key.getKey().size();
  }
}
