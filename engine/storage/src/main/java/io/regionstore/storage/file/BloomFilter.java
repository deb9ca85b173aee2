package io.regionstore.storage.file;

import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;

/**
 * A Bloom filter whose probes for one key share a 64-byte line. With 10 bits per key, about 1% of
 * absent keys pass. The hash function and the probe sequence are part of the file format.
 */
public record BloomFilter(byte[] bits) implements Cacheable {
  private static final int BITS_PER_KEY = 10;
  private static final int PROBE_COUNT = 6;
  private static final int LINE_BYTES = 64;
  private static final int LINE_BIT_INDEX_WIDTH = 9;

  boolean mayContain(byte[] key) {
    long hash = hashKey(key, 0, key.length);
    for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
      int bitIndex = getBitIndex(hash, probeIndex);
      if ((bits[bitIndex / Byte.SIZE] & (1 << (bitIndex % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long getSizeBytes() {
    return bits.length;
  }

  private void addHash(long hash) {
    for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
      int bitIndex = getBitIndex(hash, probeIndex);
      bits[bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
    }
  }

  private int getBitIndex(long hash, int probeIndex) {
    int lineIndex =
        (int) Math.unsignedMultiplyHigh(hash * Bytes.GOLDEN_RATIO, bits.length / LINE_BYTES);
    int bitInLine =
        (int) (hash >>> (probeIndex * LINE_BIT_INDEX_WIDTH)) & (LINE_BYTES * Byte.SIZE - 1);
    return lineIndex * LINE_BYTES * Byte.SIZE + bitInLine;
  }

  public static long hashKey(byte[] array, int offset, int length) {
    long hash = Bytes.mixBits(length);
    for (int index = offset; index < offset + length; index += Long.BYTES) {
      hash = Bytes.mixBits(hash ^ Bytes.getPaddedLong(array, index, offset + length));
    }
    return hash;
  }

  /** Collects the keys of one filter after another. */
  static final class Builder {
    private final int prefixLength;
    private long[] hashes = new long[64];
    private int hashCount;

    /**
     * Collects the first {@code prefixLength} bytes of keys that have them, or whole keys if it is
     * 0.
     */
    Builder(int prefixLength) {
      this.prefixLength = prefixLength;
    }

    /** Consecutive repeats take no space. */
    void addKey(Slice key) {
      if (key.getLength() < prefixLength) {
        return;
      }
      int length = prefixLength == 0 ? key.getLength() : prefixLength;
      long hash = hashKey(key.getArray(), key.getOffset(), length);
      if (hashCount > 0 && hashes[hashCount - 1] == hash) {
        return;
      }
      if (hashCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * hashCount);
      }
      hashes[hashCount++] = hash;
    }

    /** Returns the filter of the keys that were added since the last call. */
    BloomFilter buildFilter() {
      int lineCount = 1 + hashCount * BITS_PER_KEY / (LINE_BYTES * Byte.SIZE);
      var filter = new BloomFilter(new byte[lineCount * LINE_BYTES]);
      for (int index = 0; index < hashCount; index++) {
        filter.addHash(hashes[index]);
      }
      hashCount = 0;
      return filter;
    }
  }
}
