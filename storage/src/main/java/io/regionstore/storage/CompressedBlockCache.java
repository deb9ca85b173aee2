package io.regionstore.storage;

import org.jspecify.annotations.Nullable;

/**
 * Verified blocks in their stored form, in a ring of slabs that are reused, so that the garbage
 * collector has nothing to copy or to free. It is deterministic, and confined to the event loop.
 *
 * <pre>
 * slab   = record*
 * record = fileId:8 fileOffset:8 useCount:4 block
 * slot   = hashTag:16 slabIndex:24 recordOffset:24
 * </pre>
 *
 * <p>When the ring returns to a slab, the records that were used since the last pass move to its
 * start, and the others are evicted. The index is set-associative, with one cache line of slots per
 * bucket. A slot always points to a record, but a record may lose its slot to a collision.
 */
final class CompressedBlockCache {
  /** With its array header, a slab fills whole regions of a collector, which never moves it. */
  private static final int MAX_SLAB_BYTES = (2 << 20) - 64;

  private static final int MIN_SLAB_COUNT = 8;
  private static final int FILE_OFFSET_OFFSET = 8;
  private static final int USE_COUNT_OFFSET = 16;
  private static final int RECORD_HEADER_BYTES = 20;

  private static final int SLOTS_PER_BUCKET = 8;
  private static final int CAPACITY_BYTES_PER_BUCKET = 4 << 10;
  private static final int FIELD_BITS = 24;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final long TAG_MASK = -1L << (2 * FIELD_BITS);
  private static final long EMPTY_SLOT = 0;
  private static final int NO_SLOT = -1;

  private final int slabBytes;
  private final byte[][] slabs;
  private final int[] slabLengths;
  private final long[] slots;
  private int currentSlabIndex;

  /** A cached block at {@code array[offset]}. It is valid until a block is added. */
  record Hit(byte[] array, int offset, int useCount) {}

  CompressedBlockCache(long capacityBytes) {
    slabBytes = (int) Math.min(MAX_SLAB_BYTES, capacityBytes / MIN_SLAB_COUNT);
    slabs = new byte[Math.toIntExact(Math.max(MIN_SLAB_COUNT, capacityBytes / MAX_SLAB_BYTES))][];
    slabLengths = new int[slabs.length];
    slots =
        new long[Math.toIntExact(1 + capacityBytes / CAPACITY_BYTES_PER_BUCKET) * SLOTS_PER_BUCKET];
    slabs[0] = new byte[slabBytes];
  }

  boolean containsBlock(long fileId, long fileOffset) {
    return findSlotIndex(fileId, fileOffset) != NO_SLOT;
  }

  /** Returns a block, or null. A block that {@code countsAsUse} survives the next pass. */
  @Nullable Hit findBlock(long fileId, long fileOffset, boolean countsAsUse) {
    int slotIndex = findSlotIndex(fileId, fileOffset);
    if (slotIndex == NO_SLOT) {
      return null;
    }
    byte[] slab = slabs[getSlabIndex(slots[slotIndex])];
    int recordOffset = getRecordOffset(slots[slotIndex]);
    int useCount = Bytes.getInt(slab, recordOffset + USE_COUNT_OFFSET) + (countsAsUse ? 1 : 0);
    Bytes.setInt(slab, recordOffset + USE_COUNT_OFFSET, useCount);
    return new Hit(slab, recordOffset + RECORD_HEADER_BYTES, useCount);
  }

  /** Copies the verified block at {@code array[offset]}, or returns false if it is too large. */
  boolean addBlock(long fileId, BlockHandle handle, byte[] array, int offset) {
    if (handle.length() > slabBytes / 2 - RECORD_HEADER_BYTES) {
      return false;
    }
    if (containsBlock(fileId, handle.offset())) {
      return true;
    }
    int recordLength = RECORD_HEADER_BYTES + handle.length();
    if (recordLength > slabBytes - slabLengths[currentSlabIndex]) {
      currentSlabIndex = (currentSlabIndex + 1) % slabs.length;
      reuseCurrentSlab(Math.min(slabBytes / 4 * 3, slabBytes - recordLength));
    }
    byte[] slab = slabs[currentSlabIndex];
    int recordOffset = slabLengths[currentSlabIndex];
    Bytes.setLong(slab, recordOffset, fileId);
    Bytes.setLong(slab, recordOffset + FILE_OFFSET_OFFSET, handle.offset());
    Bytes.setInt(slab, recordOffset + USE_COUNT_OFFSET, 0);
    System.arraycopy(array, offset, slab, recordOffset + RECORD_HEADER_BYTES, handle.length());
    slabLengths[currentSlabIndex] += recordLength;
    long hash = BlockId.computeHash(fileId, handle.offset());
    slots[chooseSlotIndex(hash)] = encodeSlot(hash, recordOffset);
    return true;
  }

  /** Evicts the records of the current slab, except used ones up to {@code maxKeptBytes}. */
  private void reuseCurrentSlab(int maxKeptBytes) {
    byte[] slab = slabs[currentSlabIndex];
    int keptBytes = 0;
    if (slab == null) {
      slabs[currentSlabIndex] = new byte[slabBytes];
    } else {
      for (int recordOffset = 0; recordOffset < slabLengths[currentSlabIndex]; ) {
        int recordLength =
            RECORD_HEADER_BYTES
                + (int) BlockCodec.getBlockLength(slab, recordOffset + RECORD_HEADER_BYTES);
        if (keepOrEvictRecord(recordOffset, keptBytes, keptBytes + recordLength <= maxKeptBytes)) {
          System.arraycopy(slab, recordOffset, slab, keptBytes, recordLength);
          keptBytes += recordLength;
        }
        recordOffset += recordLength;
      }
    }
    slabLengths[currentSlabIndex] = keptBytes;
  }

  /** Returns true if the record is kept. Its slot then points to {@code newRecordOffset}. */
  private boolean keepOrEvictRecord(int recordOffset, int newRecordOffset, boolean hasSpace) {
    byte[] slab = slabs[currentSlabIndex];
    long hash =
        BlockId.computeHash(
            Bytes.getLong(slab, recordOffset),
            Bytes.getLong(slab, recordOffset + FILE_OFFSET_OFFSET));
    int slotIndex = findEqualSlot(hash, encodeSlot(hash, recordOffset));
    if (slotIndex == NO_SLOT) {
      return false;
    }
    boolean isKept = hasSpace && Bytes.getInt(slab, recordOffset + USE_COUNT_OFFSET) != 0;
    Bytes.setInt(slab, recordOffset + USE_COUNT_OFFSET, 0);
    slots[slotIndex] = isKept ? encodeSlot(hash, newRecordOffset) : EMPTY_SLOT;
    return isKept;
  }

  private int findSlotIndex(long fileId, long fileOffset) {
    long hash = BlockId.computeHash(fileId, fileOffset);
    int firstIndex = getFirstSlotIndex(hash);
    for (int index = firstIndex; index < firstIndex + SLOTS_PER_BUCKET; index++) {
      if ((slots[index] & TAG_MASK) == getTag(hash)) {
        byte[] slab = slabs[getSlabIndex(slots[index])];
        int recordOffset = getRecordOffset(slots[index]);
        if (Bytes.getLong(slab, recordOffset) == fileId
            && Bytes.getLong(slab, recordOffset + FILE_OFFSET_OFFSET) == fileOffset) {
          return index;
        }
      }
    }
    return NO_SLOT;
  }

  private int findEqualSlot(long hash, long slot) {
    int firstIndex = getFirstSlotIndex(hash);
    for (int index = firstIndex; index < firstIndex + SLOTS_PER_BUCKET; index++) {
      if (slots[index] == slot) {
        return index;
      }
    }
    return NO_SLOT;
  }

  /** Returns an empty slot of the bucket, or else one that the hash selects. */
  private int chooseSlotIndex(long hash) {
    int emptyIndex = findEqualSlot(hash, EMPTY_SLOT);
    return emptyIndex != NO_SLOT
        ? emptyIndex
        : getFirstSlotIndex(hash) + Math.floorMod(hash, SLOTS_PER_BUCKET);
  }

  private int getFirstSlotIndex(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, slots.length / SLOTS_PER_BUCKET)
        * SLOTS_PER_BUCKET;
  }

  private long encodeSlot(long hash, int recordOffset) {
    return getTag(hash) | (long) currentSlabIndex << FIELD_BITS | recordOffset;
  }

  /** The sign bit distinguishes every tag from an empty slot. */
  private static long getTag(long hash) {
    return hash << (2 * FIELD_BITS) | Long.MIN_VALUE;
  }

  private static int getSlabIndex(long slot) {
    return (int) (slot >>> FIELD_BITS) & FIELD_MASK;
  }

  private static int getRecordOffset(long slot) {
    return (int) slot & FIELD_MASK;
  }
}
