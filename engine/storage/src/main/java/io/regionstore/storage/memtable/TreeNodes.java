package io.regionstore.storage.memtable;

import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;

/**
 * The layout of {@link ArenaTree}'s nodes, and the operations within one node.
 *
 * <pre>
 * node = slotCount:4 prefixLength:4 weight:8 nextLeaf:8 parent:8 leftLink:8 slot*
 * slot = head:16 keyAddress:8 value:8
 * </pre>
 *
 * <p>The left link is the value of slot -1: the first child of an inner node, or the predecessor of
 * a leaf. A head is the 16 key bytes after the prefix that all keys of the node share, so a search
 * rarely reads a key. The prefix stays empty until two heads collide.
 */
final class TreeNodes {
  static final int CAPACITY = 32;
  static final int LEFT_LINK_INDEX = -1;

  private static final int PREFIX_LENGTH_OFFSET = 4;
  private static final int WEIGHT_OFFSET = 8;
  private static final int NEXT_LEAF_OFFSET = 16;
  private static final int PARENT_OFFSET = 24;
  private static final int HEADER_BYTES = 40;
  private static final int KEY_ADDRESS_OFFSET = 16;
  private static final int VALUE_OFFSET = 24;
  private static final int SLOT_BYTES = 32;

  private static final int NODE_BYTES = HEADER_BYTES + CAPACITY * SLOT_BYTES;

  private final Arena arena;
  private final Arena.SlabAllocator leafAllocator;
  private final Arena.SlabAllocator innerNodeAllocator;

  /** Keeps the compiler from removing the loads of {@link #touchNodes}. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  TreeNodes(Arena arena) {
    this.arena = arena;
    leafAllocator = arena.new SlabAllocator(NODE_BYTES);
    innerNodeAllocator = arena.new SlabAllocator(NODE_BYTES);
  }

  long createLeaf(long previousLeaf) {
    return initializeNode(leafAllocator.allocateElement(), previousLeaf);
  }

  long createInnerNode(long firstChild) {
    return initializeNode(innerNodeAllocator.allocateElement(), firstChild);
  }

  private long initializeNode(long node, long leftLink) {
    int offset = Arena.getOffset(node);
    Arrays.fill(arena.getChunk(node), offset, offset + NEXT_LEAF_OFFSET, (byte) 0);
    setNextLeaf(node, Arena.NULL_ADDRESS);
    setParent(node, Arena.NULL_ADDRESS);
    setValue(node, LEFT_LINK_INDEX, leftLink);
    return node;
  }

  /**
   * Loads the used cache lines of {@code nodes}: first all headers, so that their misses overlap.
   */
  void touchNodes(long[] nodes) {
    int sum = 0;
    for (long node : nodes) {
      sum += getSlotCount(node);
    }
    touchedSum += sum;
    for (long node : nodes) {
      touchedSum += arena.touchBytes(node, HEADER_BYTES + (getSlotCount(node) + 1) * SLOT_BYTES);
    }
  }

  /** Loads every cache line of {@code node} at once. A search would wait for three in turn. */
  void touchNode(long node) {
    touchedSum += arena.touchBytes(node, NODE_BYTES);
  }

  int getSlotCount(long node) {
    return arena.getInt(node);
  }

  void setSlotCount(long node, int slotCount) {
    arena.setInt(node, slotCount);
  }

  long getWeight(long node) {
    return arena.getLong(node + WEIGHT_OFFSET);
  }

  void addWeight(long node, long weight) {
    arena.setLong(node + WEIGHT_OFFSET, getWeight(node) + weight);
  }

  long getNextLeaf(long node) {
    return arena.getLong(node + NEXT_LEAF_OFFSET);
  }

  void setNextLeaf(long node, long nextLeaf) {
    arena.setLong(node + NEXT_LEAF_OFFSET, nextLeaf);
  }

  long getParent(long node) {
    return arena.getLong(node + PARENT_OFFSET);
  }

  void setParent(long node, long parent) {
    arena.setLong(node + PARENT_OFFSET, parent);
  }

  long getKeyAddress(long node, int index) {
    return arena.getLong(getSlotAddress(node, index) + KEY_ADDRESS_OFFSET);
  }

  Slice getKey(long node, int index) {
    var key = new Slice();
    arena.readSlice(getKeyAddress(node, index), key);
    return key;
  }

  long getValue(long node, int index) {
    return arena.getLong(getSlotAddress(node, index) + VALUE_OFFSET);
  }

  void setValue(long node, int index, long value) {
    arena.setLong(getSlotAddress(node, index) + VALUE_OFFSET, value);
  }

  /** Returns the slot index of {@code key}, or the bitwise complement of its insertion index. */
  int searchNode(long node, Slice key) {
    int slotCount = getSlotCount(node);
    int prefixLength = getPrefixLength(node);
    if (prefixLength > 0) {
      Slice firstKey = getKey(node, 0);
      if (key.getCommonPrefixLength(firstKey) < prefixLength) {
        return key.compareTo(firstKey) < 0 ? ~0 : ~slotCount;
      }
    }
    long highHead = getHeadWord(key, prefixLength);
    long lowHead = getHeadWord(key, prefixLength + Long.BYTES);
    byte[] chunk = arena.getChunk(node);
    int slotsOffset = Arena.getOffset(node) + HEADER_BYTES;
    if (slotCount == 0
        || compareHead(chunk, slotsOffset + (slotCount - 1) * SLOT_BYTES, highHead, lowHead) < 0) {
      return ~slotCount;
    }
    // A linear search lets the processor fetch a cold node's cache lines in parallel.
    int low = 0;
    while (compareHead(chunk, slotsOffset + low * SLOT_BYTES, highHead, lowHead) < 0) {
      low++;
    }
    int high = low;
    while (high < slotCount
        && compareHead(chunk, slotsOffset + high * SLOT_BYTES, highHead, lowHead) == 0) {
      high++;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = getKey(node, middle).compareTo(key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Inserts a slot into a node that is not full. */
  void insertSlot(long node, int index, long keyAddress, long value) {
    int slotCount = getSlotCount(node);
    copySlots(node, index, node, index + 1, slotCount - index);
    setSlotCount(node, slotCount + 1);
    arena.setLong(getSlotAddress(node, index) + KEY_ADDRESS_OFFSET, keyAddress);
    setValue(node, index, value);
    if (getPrefixLength(node) > 0 && (index == 0 || index == slotCount)) {
      updatePrefix(node);
    }
    writeHead(node, index);
    if ((index > 0 && hasSameHeadAsNext(node, index - 1))
        || (index < slotCount && hasSameHeadAsNext(node, index))) {
      updatePrefix(node);
    }
  }

  /** Moves the slots from {@code firstIndex} on into the empty node {@code target}. */
  void moveSlots(long source, int firstIndex, long target) {
    int movedCount = getSlotCount(source) - firstIndex;
    copySlots(source, firstIndex, target, 0, movedCount);
    arena.setInt(target + PREFIX_LENGTH_OFFSET, getPrefixLength(source));
    setSlotCount(target, movedCount);
    setSlotCount(source, firstIndex);
  }

  private void updatePrefix(long node) {
    int slotCount = getSlotCount(node);
    int prefixLength = getKey(node, 0).getCommonPrefixLength(getKey(node, slotCount - 1));
    if (prefixLength != getPrefixLength(node)) {
      arena.setInt(node + PREFIX_LENGTH_OFFSET, prefixLength);
      for (int index = 0; index < slotCount; index++) {
        writeHead(node, index);
      }
    }
  }

  private void writeHead(long node, int index) {
    long keyAddress = getKeyAddress(node, index);
    byte[] chunk = arena.getChunk(keyAddress);
    int keyOffset = Arena.getOffset(keyAddress) + Integer.BYTES;
    int endOffset = keyOffset + arena.getInt(keyAddress);
    int headOffset = keyOffset + getPrefixLength(node);
    long slot = getSlotAddress(node, index);
    arena.setLong(slot, Bytes.getPaddedLong(chunk, headOffset, endOffset));
    arena.setLong(
        slot + Long.BYTES, Bytes.getPaddedLong(chunk, headOffset + Long.BYTES, endOffset));
  }

  private boolean hasSameHeadAsNext(long node, int index) {
    long slot = getSlotAddress(node, index);
    return compareHead(
            arena.getChunk(node),
            Arena.getOffset(slot) + SLOT_BYTES,
            arena.getLong(slot),
            arena.getLong(slot + Long.BYTES))
        == 0;
  }

  private void copySlots(long source, int sourceIndex, long target, int targetIndex, int count) {
    System.arraycopy(
        arena.getChunk(source),
        Arena.getOffset(getSlotAddress(source, sourceIndex)),
        arena.getChunk(target),
        Arena.getOffset(getSlotAddress(target, targetIndex)),
        count * SLOT_BYTES);
  }

  private int getPrefixLength(long node) {
    return arena.getInt(node + PREFIX_LENGTH_OFFSET);
  }

  private static int compareHead(byte[] chunk, int slotOffset, long highHead, long lowHead) {
    long slotHighHead = Bytes.getLong(chunk, slotOffset);
    return slotHighHead != highHead
        ? Long.compareUnsigned(slotHighHead, highHead)
        : Long.compareUnsigned(Bytes.getLong(chunk, slotOffset + Long.BYTES), lowHead);
  }

  private static long getHeadWord(Slice key, int index) {
    return Bytes.getPaddedLong(
        key.getArray(), key.getOffset() + index, key.getOffset() + key.getLength());
  }

  private static long getSlotAddress(long node, int index) {
    return node + HEADER_BYTES + (long) index * SLOT_BYTES;
  }
}
