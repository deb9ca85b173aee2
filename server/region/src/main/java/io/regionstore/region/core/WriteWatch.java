package io.regionstore.region.core;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.storage.file.BloomFilter;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Detects writes to the rows of a load, from the assignment of its timestamp until it locks them.
 * It compares hashes, so it can report a write to another row, but misses none.
 */
public final class WriteWatch {
  private final long[] sortedKeyHashes;
  private boolean hasConflict;

  /** Reads all keys of {@code file}, which should happen in the background. */
  public WriteWatch(LoadFileContent file) {
    LongStream.Builder hashes = LongStream.builder();
    for (ByteReader rows = file.openRows(); rows.hasRemaining(); ) {
      int keyLength = rows.readVarint();
      hashes.add(BloomFilter.hashKey(rows.getArray(), rows.skipBytes(keyLength), keyLength));
      rows.skipBytes(rows.readVarint());
    }
    sortedKeyHashes = hashes.build().sorted().toArray();
  }

  public boolean hasConflict() {
    return hasConflict;
  }

  void recordWrite(byte[] array, int keyOffset, int keyLength) {
    hasConflict = hasConflict || containsHash(BloomFilter.hashKey(array, keyOffset, keyLength));
  }

  /** {@code other} has the keys of a load that has committed. */
  void recordLoad(WriteWatch other) {
    // Both arrays are sorted, so one pass compares them.
    int index = 0;
    for (long hash : other.sortedKeyHashes) {
      while (index < sortedKeyHashes.length && sortedKeyHashes[index] < hash) {
        index++;
      }
      hasConflict |= index < sortedKeyHashes.length && sortedKeyHashes[index] == hash;
    }
  }

  private boolean containsHash(long hash) {
    return Arrays.binarySearch(sortedKeyHashes, hash) >= 0;
  }
}
