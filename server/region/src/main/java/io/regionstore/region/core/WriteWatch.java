package io.regionstore.region.core;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.storage.file.BloomFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * Detects writes to the rows of a load, from the assignment of its timestamp until it locks them.
 * It compares hashes, so it can report a write to another row, but misses none.
 */
public final class WriteWatch {
  private final long[] sortedKeyHashes;

  /** Indexes into {@link #sortedKeyHashes}. */
  private final BitSet writtenIndexes = new BitSet();

  private final KeyRange range;
  private boolean hasRangeDelete;

  /** Reads all keys of {@code file}, which should happen in the background. */
  public WriteWatch(LoadFileContent file) {
    range = file.getRange();
    LongStream.Builder hashes = LongStream.builder();
    for (ByteReader rows = file.openRows(); rows.hasRemaining(); ) {
      int keyLength = rows.readVarint();
      hashes.add(BloomFilter.hashKey(rows.getArray(), rows.skipBytes(keyLength), keyLength));
      rows.skipBytes(rows.readVarint());
    }
    sortedKeyHashes = hashes.build().sorted().distinct().toArray();
  }

  public boolean hasConflict() {
    return !writtenIndexes.isEmpty();
  }

  /** Returns whether a write or another load may have changed this row of the load. */
  public boolean hasConflict(byte[] array, int keyOffset, int keyLength) {
    return hasConflict()
        && writtenIndexes.get(findIndex(BloomFilter.hashKey(array, keyOffset, keyLength)));
  }

  /** Returns whether a range delete that overlaps the load has started. */
  public boolean hasRangeDelete() {
    return hasRangeDelete;
  }

  void recordRangeDelete(KeyRange deletedRange) {
    hasRangeDelete |= deletedRange.overlaps(range);
  }

  void recordWrite(byte[] array, int keyOffset, int keyLength) {
    int index = findIndex(BloomFilter.hashKey(array, keyOffset, keyLength));
    if (index >= 0) {
      writtenIndexes.set(index);
    }
  }

  /** {@code other} has the keys of a load that has committed. */
  void recordLoad(WriteWatch other) {
    // Both arrays are sorted, so one pass compares them.
    int index = 0;
    for (long hash : other.sortedKeyHashes) {
      while (index < sortedKeyHashes.length && sortedKeyHashes[index] < hash) {
        index++;
      }
      if (index < sortedKeyHashes.length && sortedKeyHashes[index] == hash) {
        writtenIndexes.set(index);
      }
    }
  }

  private int findIndex(long hash) {
    return Arrays.binarySearch(sortedKeyHashes, hash);
  }
}
