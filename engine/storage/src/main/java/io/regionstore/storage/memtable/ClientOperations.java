package io.regionstore.storage.memtable;

import io.regionstore.protocol.CompletedOperations;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication records of one client that arrived in the order of their operation times, as
 * nearly all do. An operation that is newer than the last one is no duplicate, so it is appended
 * without a search.
 */
final class ClientOperations {
  /** Pairs of an operation time and a record's address, by strictly ascending time. */
  private long[] entries = new long[2];

  private int count;
  private long lastTimeNanos = Long.MIN_VALUE;

  /** The event loop replaces it while a flush reads it. */
  private volatile @Nullable CompletedOperations completed;

  boolean canAppend(long timeNanos) {
    return timeNanos > lastTimeNanos;
  }

  void appendRecord(long timeNanos, long record) {
    if (2 * count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[2 * count] = timeNanos;
    entries[2 * count++ + 1] = record;
    lastTimeNanos = timeNanos;
  }

  /** Returns the record that was appended with {@code timeNanos}, or {@link Arena#NULL_ADDRESS}. */
  long findRecord(long timeNanos) {
    if (count == 0 || timeNanos > lastTimeNanos) {
      return Arena.NULL_ADDRESS;
    }
    int low = 0;
    int high = count - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[2 * middle] < timeNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return entries[2 * low] == timeNanos ? entries[2 * low + 1] : Arena.NULL_ADDRESS;
  }

  void markCompleted(CompletedOperations completed) {
    this.completed = completed;
  }

  boolean isCompleted(long timeNanos) {
    CompletedOperations range = completed;
    return range != null
        && timeNanos >= range.getFirstTimeNanos()
        && timeNanos <= range.getLastTimeNanos();
  }

  LongStream streamUncompletedRecords() {
    LongStream.Builder records = LongStream.builder();
    for (int index = 0; index < count; index++) {
      if (!isCompleted(entries[2 * index])) {
        records.add(entries[2 * index + 1]);
      }
    }
    return records.build();
  }
}
