package io.regionstore.storage.cache;

import io.regionstore.storage.file.BlockHandle;
import io.regionstore.storage.row.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verified blocks in their stored form, in a ring of slabs that are reused, so that the garbage
 * collector has nothing to copy or to free. It is deterministic, and confined to the event loop.
 *
 * <pre>
 * slab   = record*
 * record = fileId:8 fileOffset:8 useCount:4 blockLength:4 scanTick:8 block
 * slot   = hashTag:16 slabIndex:24 recordOffset:24
 * </pre>
 *
 * <p>When the ring returns to a slab, the records that were used since the last pass move to its
 * start, and the others are evicted. The index is set-associative, with one cache line of slots per
 * bucket. A slot always points to a record, but a record may lose its slot to a collision.
 */
final class CompressedBlockCache {
  private static final int FILE_OFFSET_OFFSET = 8;
  private static final int USE_COUNT_OFFSET = 16;
  private static final int BLOCK_LENGTH_OFFSET = 20;
  private static final int SCAN_TICK_OFFSET = 24;
  private static final int RECORD_HEADER_BYTES = 32;

  private static final int SLOTS_PER_BUCKET = 8;
  private static final int CAPACITY_BYTES_PER_BUCKET = 4 << 10;
  private static final int FIELD_BITS = 24;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final long TAG_MASK = -1L << (2 * FIELD_BITS);
  private static final long EMPTY_SLOT = 0;
  private static final int NO_SLOT = -1;

  private final SlabRing slabs;
  private final BooleanSupplier mayGrow;
  private final long[] slots;
  private byte[] nativeBlockCopy = Bytes.EMPTY;

  /** A cached block at {@code array[offset]}. It is valid until the next call of the cache. */
  record Hit(byte[] array, int offset, int useCount) {}

  /**
   * Grows from {@code baseBytes} toward {@code maxBytes} instead of evicting, if it {@code
   * mayGrow}.
   */
  CompressedBlockCache(long baseBytes, long maxBytes, BooleanSupplier mayGrow) {
    this.slabs = new SlabRing(baseBytes, maxBytes);
    this.mayGrow = mayGrow;
    slots = new long[Math.toIntExact(1 + maxBytes / CAPACITY_BYTES_PER_BUCKET) * SLOTS_PER_BUCKET];
  }

  /** Evicts everything, and frees all slabs but one permanently. */
  void shrink() {
    Arrays.fill(slots, EMPTY_SLOT);
    slabs.shrink();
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
    ByteBuffer slab = slabs.getSlab(getSlabIndex(slots[slotIndex]));
    int recordOffset = getRecordOffset(slots[slotIndex]);
    int useCount = slab.getInt(recordOffset + USE_COUNT_OFFSET) + (countsAsUse ? 1 : 0);
    slab.putInt(recordOffset + USE_COUNT_OFFSET, useCount);
    if (slab.hasArray()) {
      return new Hit(
          slab.array(), slab.arrayOffset() + recordOffset + RECORD_HEADER_BYTES, useCount);
    }
    int blockLength = slab.getInt(recordOffset + BLOCK_LENGTH_OFFSET);
    if (nativeBlockCopy.length < blockLength) {
      nativeBlockCopy = new byte[blockLength];
    }
    slab.get(recordOffset + RECORD_HEADER_BYTES, nativeBlockCopy, 0, blockLength);
    return new Hit(nativeBlockCopy, 0, useCount);
  }

  /** Stores {@code scanTick} with a cached block, and returns its previous one, or 0. */
  long exchangeScanTick(long fileId, long fileOffset, long scanTick) {
    long slot = slots[findSlotIndex(fileId, fileOffset)];
    ByteBuffer slab = slabs.getSlab(getSlabIndex(slot));
    int tickOffset = getRecordOffset(slot) + SCAN_TICK_OFFSET;
    long previousTick = slab.getLong(tickOffset);
    slab.putLong(tickOffset, scanTick);
    return previousTick;
  }

  /** Copies the verified block at {@code array[offset]}, or returns false if it is too large. */
  boolean addBlock(long fileId, BlockHandle handle, byte[] array, int offset) {
    int slabBytes = getCurrentSlab().capacity();
    if (handle.length() > slabBytes / 2 - RECORD_HEADER_BYTES) {
      return false;
    }
    if (containsBlock(fileId, handle.offset())) {
      return true;
    }
    int recordLength = RECORD_HEADER_BYTES + handle.length();
    if (recordLength > getCurrentSlab().remaining()) {
      slabs.advance(mayGrow.getAsBoolean());
      reuseCurrentSlab(Math.min(slabBytes / 4 * 3, slabBytes - recordLength));
    }
    ByteBuffer slab = getCurrentSlab();
    long hash = BlockId.computeHash(fileId, handle.offset());
    slots[chooseSlotIndex(hash)] = encodeSlot(hash, slab.position());
    slab.putLong(fileId)
        .putLong(handle.offset())
        .putInt(0)
        .putInt(handle.length())
        .putLong(0)
        .put(array, offset, handle.length());
    return true;
  }

  /** Evicts the records of the current slab, except used ones up to {@code maxKeptBytes}. */
  private void reuseCurrentSlab(int maxKeptBytes) {
    ByteBuffer slab = getCurrentSlab();
    int keptBytes = 0;
    for (int recordOffset = 0; recordOffset < slab.position(); ) {
      int recordLength = RECORD_HEADER_BYTES + slab.getInt(recordOffset + BLOCK_LENGTH_OFFSET);
      if (keepOrEvictRecord(recordOffset, keptBytes, keptBytes + recordLength <= maxKeptBytes)) {
        slab.put(keptBytes, slab, recordOffset, recordLength);
        keptBytes += recordLength;
      }
      recordOffset += recordLength;
    }
    slab.position(keptBytes);
  }

  /** Returns true if the record is kept. Its slot then points to {@code newRecordOffset}. */
  private boolean keepOrEvictRecord(int recordOffset, int newRecordOffset, boolean hasSpace) {
    ByteBuffer slab = getCurrentSlab();
    long hash =
        BlockId.computeHash(
            slab.getLong(recordOffset), slab.getLong(recordOffset + FILE_OFFSET_OFFSET));
    int slotIndex = findEqualSlot(hash, encodeSlot(hash, recordOffset));
    if (slotIndex == NO_SLOT) {
      return false;
    }
    boolean isKept = hasSpace && slab.getInt(recordOffset + USE_COUNT_OFFSET) != 0;
    slab.putInt(recordOffset + USE_COUNT_OFFSET, 0);
    slots[slotIndex] = isKept ? encodeSlot(hash, newRecordOffset) : EMPTY_SLOT;
    return isKept;
  }

  private ByteBuffer getCurrentSlab() {
    return slabs.getSlab(slabs.getCurrentIndex());
  }

  private int findSlotIndex(long fileId, long fileOffset) {
    long hash = BlockId.computeHash(fileId, fileOffset);
    int firstIndex = getFirstSlotIndex(hash);
    for (int index = firstIndex; index < firstIndex + SLOTS_PER_BUCKET; index++) {
      if ((slots[index] & TAG_MASK) == getTag(hash)) {
        ByteBuffer slab = slabs.getSlab(getSlabIndex(slots[index]));
        int recordOffset = getRecordOffset(slots[index]);
        if (slab.getLong(recordOffset) == fileId
            && slab.getLong(recordOffset + FILE_OFFSET_OFFSET) == fileOffset) {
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
    return getTag(hash) | (long) slabs.getCurrentIndex() << FIELD_BITS | recordOffset;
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
