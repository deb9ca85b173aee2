package io.regionstore.storage.file;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the keys of each series in one store file, in a hash table with linear probing. The
 * suffix bounds of a whole file are useless once the clocks of its series differ; these are not.
 *
 * <pre>
 * index = commonBytes slots                                   each a varint length and the bytes
 * slot  = minHead:52 fingerprint:12 maxHead:52 rowCount:12    in bits; rowCount is 0 if empty
 * </pre>
 *
 * <p>Every suffix starts with {@code commonBytes}. Its head is the next 52 bits, padded with zeros.
 * Series whose fingerprints collide share a slot, so bounds may be too wide, but never too narrow.
 */
public record SeriesIndex(byte[] commonBytes, byte[] slots) {
  /** The index is loaded with the summary, so a file with more series has none. */
  static final int MAX_SERIES_COUNT = 1 << 15;

  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int MAX_COMMON_BYTES = 32;

  /** The bits of a word that follow the head. */
  private static final long TAIL_MASK = (1 << 12) - 1;

  /** What a file may hold of one series. A {@code rowCount} of 0 means that it is unknown. */
  public record Extent(KeyBounds bounds, int rowCount) {}

  static SeriesIndex decode(ByteReader reader) {
    var field = new Slice();
    field.readField(reader);
    byte[] commonBytes = field.toByteArray();
    field.readField(reader);
    return new SeriesIndex(commonBytes, field.toByteArray());
  }

  void encode(ByteWriter output) {
    output.writeField(commonBytes);
    output.writeField(slots);
  }

  /** Returns null if the file has no key with {@code seriesPrefix}. */
  public @Nullable Extent findExtent(byte[] seriesPrefix) {
    return findExtent(seriesPrefix, BloomFilter.hashKey(seriesPrefix, 0, seriesPrefix.length));
  }

  /** {@code hash} is {@link BloomFilter#hashKey} of {@code seriesPrefix}. */
  public @Nullable Extent findExtent(byte[] seriesPrefix, long hash) {
    int offset = findSlotOffset(hash);
    if (getRowCount(offset) == 0) {
      return null;
    }
    long endHead = getMaxHead(offset) + TAIL_MASK + 1;
    return new Extent(
        new KeyBounds(
            createLowestKey(seriesPrefix, getMinHead(offset)),
            endHead == 0 ? Bytes.EMPTY : createLowestKey(seriesPrefix, endHead)),
        getRowCount(offset));
  }

  /** Loads the cache lines that a lookup of {@code hash} probably needs. */
  public int touchSlots(long hash) {
    int offset = getFirstSlotOffset(hash);
    return slots[offset]
        + slots[Math.min(offset + 3 * SLOT_BYTES, slots.length - 1)]
        + commonBytes.length;
  }

  /** Returns the lowest key of the series whose suffix has {@code head}. */
  private byte[] createLowestKey(byte[] seriesPrefix, long head) {
    int headOffset = seriesPrefix.length + commonBytes.length;
    int headLength = Long.BYTES - Long.numberOfTrailingZeros(head) / Byte.SIZE;
    byte[] key = Arrays.copyOf(seriesPrefix, headOffset + headLength);
    System.arraycopy(commonBytes, 0, key, seriesPrefix.length, commonBytes.length);
    for (int index = 0; index < headLength; index++) {
      key[headOffset + index] = (byte) Long.rotateLeft(head, Byte.SIZE * (index + 1));
    }
    return key;
  }

  /** Returns the offset of the first slot that is empty or has the fingerprint of {@code hash}. */
  private int findSlotOffset(long hash) {
    int offset = getFirstSlotOffset(hash);
    while (getRowCount(offset) > 0 && ((Bytes.getLong(slots, offset) ^ hash) & TAIL_MASK) != 0) {
      offset = offset + SLOT_BYTES == slots.length ? 0 : offset + SLOT_BYTES;
    }
    return offset;
  }

  private int getFirstSlotOffset(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, slots.length / SLOT_BYTES) * SLOT_BYTES;
  }

  private void addSeries(long hash, long rowCount, long minHead, long maxHead) {
    int offset = findSlotOffset(hash);
    boolean isLower =
        getRowCount(offset) == 0 || Long.compareUnsigned(minHead, getMinHead(offset)) < 0;
    boolean isHigher = Long.compareUnsigned(maxHead, getMaxHead(offset)) > 0;
    Bytes.setLong(slots, offset, (isLower ? minHead : getMinHead(offset)) | (hash & TAIL_MASK));
    Bytes.setLong(
        slots,
        offset + Long.BYTES,
        (isHigher ? maxHead : getMaxHead(offset))
            | Math.min(TAIL_MASK, getRowCount(offset) + rowCount));
  }

  private int getRowCount(int slotOffset) {
    return (int) (Bytes.getLong(slots, slotOffset + Long.BYTES) & TAIL_MASK);
  }

  private long getMinHead(int slotOffset) {
    return Bytes.getLong(slots, slotOffset) & ~TAIL_MASK;
  }

  private long getMaxHead(int slotOffset) {
    return Bytes.getLong(slots, slotOffset + Long.BYTES) & ~TAIL_MASK;
  }

  /** Collects the keys of one file, which arrive in order. */
  static final class Builder {
    private final int prefixLength;

    /** For each finished series, {@code hash:8 firstSuffix lastSuffix rowCount:8}. */
    private final ByteWriter records = new ByteWriter(0);

    /** Null once the file cannot have a {@link SeriesList}. */
    private @Nullable ByteWriter prefixes = new ByteWriter(0);

    private final ByteWriter lastKey = new ByteWriter(0);
    private final Slice suffix = new Slice();
    private @Nullable Slice firstSuffix;
    private int commonLength = MAX_COMMON_BYTES;
    private int seriesCount;
    private long rowCount;

    Builder(int prefixLength) {
      this.prefixLength = prefixLength;
    }

    /** Adds a key of at least {@code prefixLength} bytes. */
    void addKey(Slice key) {
      if (seriesCount > MAX_SERIES_COUNT) {
        return;
      }
      byte[] array = key.getArray();
      int offset = key.getOffset();
      int length = Math.min(key.getLength(), prefixLength + MAX_COMMON_BYTES + Long.BYTES);
      if (seriesCount == 0
          || Bytes.compareRanges(array, offset, prefixLength, lastKey.getArray(), 0, prefixLength)
              != 0) {
        finishSeries();
        seriesCount++;
        addPrefix(array, offset);
        records.writeLong(BloomFilter.hashKey(array, offset, prefixLength));
        writeSuffix(array, offset, length);
      }
      rowCount++;
      lastKey.truncate(0);
      lastKey.writeBytes(array, offset, length);
    }

    /** Records a key that belongs to no series. */
    void addShortKey() {
      prefixes = null;
    }

    /**
     * Returns null unless the file has an index, and a list of bounded size covers all its keys.
     */
    @Nullable SeriesList buildList() {
      return prefixes == null || seriesCount == 0 || seriesCount > MAX_SERIES_COUNT
          ? null
          : new SeriesList(prefixLength, prefixes.toByteArray());
    }

    private void addPrefix(byte[] array, int offset) {
      if (prefixes != null && prefixes.getLength() + prefixLength <= SeriesList.MAX_SIZE_BYTES) {
        prefixes.writeBytes(array, offset, prefixLength);
      } else {
        prefixes = null;
      }
    }

    /** Returns null if the file has no series, or too many. */
    @Nullable SeriesIndex buildIndex() {
      if (seriesCount == 0 || seriesCount > MAX_SERIES_COUNT) {
        return null;
      }
      finishSeries();
      var index =
          new SeriesIndex(
              Arrays.copyOfRange(lastKey.getArray(), prefixLength, prefixLength + commonLength),
              new byte[(seriesCount + seriesCount / 3 + 1) * SLOT_BYTES]);
      var reader = new ByteReader();
      reader.reset(records.getArray(), 0, records.getLength());
      while (reader.hasRemaining()) {
        long hash = reader.readLong();
        long minHead = readHead(reader);
        long maxHead = readHead(reader);
        index.addSeries(hash, reader.readLong(), minHead, maxHead);
      }
      return index;
    }

    private void finishSeries() {
      if (rowCount > 0) {
        writeSuffix(lastKey.getArray(), 0, lastKey.getLength());
        records.writeLong(rowCount);
        rowCount = 0;
      }
    }

    private void writeSuffix(byte[] array, int keyOffset, int keyLength) {
      suffix.set(array, keyOffset + prefixLength, keyLength - prefixLength);
      suffix.writeField(records);
      if (firstSuffix == null) {
        firstSuffix = Slice.wrap(suffix.toByteArray());
      }
      commonLength = Math.min(commonLength, suffix.getCommonPrefixLength(firstSuffix));
    }

    private long readHead(ByteReader reader) {
      suffix.readField(reader);
      return ~TAIL_MASK
          & Bytes.getPaddedLong(
              suffix.getArray(), suffix.getOffset() + commonLength, suffix.getEndOffset());
    }
  }
}
