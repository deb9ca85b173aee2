package io.regionstore.storage.memtable;

import static io.regionstore.storage.memtable.Arena.NULL_ADDRESS;
import static io.regionstore.storage.memtable.TreeNodes.CAPACITY;
import static io.regionstore.storage.memtable.TreeNodes.LEFT_LINK_INDEX;

import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.List;

/**
 * A B+-tree in an {@link Arena} that maps keys to addresses. Keys are never removed.
 *
 * <p>Each node records the weight of its subtree, which gives size estimates and quantiles in
 * logarithmic time. Only {@link #prefetchLeaves}, {@link #prepareUpdate} and {@link #commitUpdate}
 * change any state, so threads may share a tree that is no longer written.
 */
public final class ArenaTree {
  /** The slots that the last leaf keeps when it splits, since ascending keys never return to it. */
  private static final int APPEND_SPLIT_INDEX = CAPACITY - 4;

  private final Arena arena;
  private final TreeNodes nodes;
  private long root = NULL_ADDRESS;
  private int innerLevelCount;
  private long keyCount;
  private long appendedKeyCount;

  // The position of the prepared update, as TreeNodes.searchNode returns it.
  private long updateLeaf = NULL_ADDRESS;
  private int updateIndex;

  /** The likely leaves of the next updates. Each is verified, so a stale one only costs time. */
  private long[] leafHints = {};

  private int nextHintIndex;

  ArenaTree(Arena arena) {
    this.arena = arena;
    this.nodes = new TreeNodes(arena);
  }

  boolean isEmpty() {
    return keyCount == 0;
  }

  /** Returns whether the tree has several leaves, and nearly all keys entered the last one. */
  public boolean isWrittenAscending() {
    return innerLevelCount > 0 && appendedKeyCount >= 0.9 * keyCount;
  }

  /** Returns the value of {@code key}, or {@link Arena#NULL_ADDRESS}. */
  long findValue(Slice key) {
    if (isEmpty()) {
      return NULL_ADDRESS;
    }
    long leaf = findLeaf(key);
    int index = nodes.searchNode(leaf, key);
    return index < 0 ? NULL_ADDRESS : nodes.getValue(leaf, index);
  }

  /**
   * As {@link #findValue}, and remembers the position for {@link #commitUpdate}. It first tries the
   * next prefetched leaf, or else the leaf of the last update.
   */
  long prepareUpdate(Slice key) {
    if (root == NULL_ADDRESS) {
      root = nodes.createLeaf(NULL_ADDRESS);
      updateLeaf = root;
    }
    if (nextHintIndex < leafHints.length) {
      updateLeaf = leafHints[nextHintIndex++];
    }
    updateIndex = nodes.searchNode(updateLeaf, key);
    if (updateIndex < 0 && mayBelongToOtherLeaf(updateLeaf, ~updateIndex)) {
      updateLeaf = findLeaf(key);
      updateIndex = nodes.searchNode(updateLeaf, key);
    }
    return updateIndex < 0 ? NULL_ADDRESS : nodes.getValue(updateLeaf, updateIndex);
  }

  /** Sets the value of the key that was last passed to {@link #prepareUpdate}. */
  void commitUpdate(Slice key, long value, long addedWeight) {
    long leaf = updateLeaf;
    for (long node = leaf; node != NULL_ADDRESS; node = nodes.getParent(node)) {
      nodes.addWeight(node, addedWeight);
    }
    if (updateIndex >= 0) {
      nodes.setValue(leaf, updateIndex, value);
      return;
    }
    int index = ~updateIndex;
    nodes.insertSlot(leaf, index, arena.allocateSlice(0, key), value);
    keyCount++;
    boolean isLastLeaf = nodes.getNextLeaf(leaf) == NULL_ADDRESS;
    if (isLastLeaf) {
      appendedKeyCount++;
    }
    if (nodes.getSlotCount(leaf) == CAPACITY) {
      splitLeaf(
          leaf, isLastLeaf && index >= APPEND_SPLIT_INDEX ? APPEND_SPLIT_INDEX : CAPACITY / 2);
    }
  }

  /**
   * Touches the nodes on the paths to {@code keys}, one level at a time for all of them. The two
   * lowest levels of a large tree are cold, and this overlaps their cache misses. The updates of
   * {@code keys} that follow in the same order start at their leaves.
   */
  void prefetchLeaves(List<Slice> keys) {
    if (innerLevelCount < 2) {
      return;
    }
    long[] currentNodes = new long[keys.size()];
    Arrays.fill(currentNodes, root);
    for (int level = innerLevelCount; level > 0; level--) {
      for (int index = 0; index < currentNodes.length; index++) {
        long node = currentNodes[index];
        currentNodes[index] = nodes.getValue(node, findChildIndex(node, keys.get(index)));
      }
      if (level <= 2) {
        nodes.touchNodes(currentNodes);
      }
    }
    leafHints = currentNodes;
    nextHintIndex = 0;
  }

  public long estimateWeight(KeyBounds bounds) {
    if (isEmpty()) {
      return 0;
    }
    long endWeight =
        bounds.hasEnd() ? estimateWeightBelow(Slice.wrap(bounds.end())) : nodes.getWeight(root);
    return Math.max(0, endWeight - estimateWeightBelow(Slice.wrap(bounds.start())));
  }

  /** Returns the weight of the keys below {@code key}. Keys of one leaf count as equally heavy. */
  public long estimateWeightBelow(Slice key) {
    if (isEmpty() || key.getLength() == 0) {
      return 0;
    }
    long weight = 0;
    long node = root;
    for (int level = innerLevelCount; level > 0; level--) {
      int childIndex = findChildIndex(node, key);
      weight += sumChildWeights(node, childIndex);
      node = nodes.getValue(node, childIndex);
    }
    return weight + nodes.getWeight(node) * findCeilingIndex(node, key) / nodes.getSlotCount(node);
  }

  /** Returns the key at which the cumulative weight passes {@code weight}. The tree has a key. */
  public Slice findKeyAtWeight(long weight) {
    long remainingWeight = weight;
    long node = root;
    for (int level = innerLevelCount; level > 0; level--) {
      int childIndex = LEFT_LINK_INDEX;
      while (childIndex < nodes.getSlotCount(node) - 1
          && remainingWeight >= getChildWeight(node, childIndex)) {
        remainingWeight -= getChildWeight(node, childIndex++);
      }
      node = nodes.getValue(node, childIndex);
    }
    int slotCount = nodes.getSlotCount(node);
    long index = remainingWeight * slotCount / Math.max(1, nodes.getWeight(node));
    return nodes.getKey(node, Math.clamp(index, 0, slotCount - 1));
  }

  /** Returns a position just outside {@code bounds}, on the side where the scan starts. */
  Position openPosition(KeyBounds bounds, boolean isReverse) {
    if (isEmpty()) {
      return new Position(NULL_ADDRESS, 0, bounds, isReverse);
    }
    if (isReverse && !bounds.hasEnd()) {
      long node = root;
      for (int level = innerLevelCount; level > 0; level--) {
        node = nodes.getValue(node, nodes.getSlotCount(node) - 1);
      }
      return new Position(node, nodes.getSlotCount(node), bounds, isReverse);
    }
    Slice key = Slice.wrap(isReverse ? bounds.end() : bounds.start());
    long leaf = findLeaf(key);
    return new Position(leaf, findCeilingIndex(leaf, key) - (isReverse ? 0 : 1), bounds, isReverse);
  }

  private boolean mayBelongToOtherLeaf(long leaf, int insertionIndex) {
    return insertionIndex == 0
        || (insertionIndex == nodes.getSlotCount(leaf) && nodes.getNextLeaf(leaf) != NULL_ADDRESS);
  }

  private void splitLeaf(long leaf, int splitIndex) {
    long sibling = nodes.createLeaf(leaf);
    nodes.moveSlots(leaf, splitIndex, sibling);
    long nextLeaf = nodes.getNextLeaf(leaf);
    nodes.setNextLeaf(sibling, nextLeaf);
    nodes.setNextLeaf(leaf, sibling);
    if (nextLeaf != NULL_ADDRESS) {
      nodes.setValue(nextLeaf, LEFT_LINK_INDEX, sibling);
    }
    long movedWeight = nodes.getWeight(leaf) * (CAPACITY - splitIndex) / CAPACITY;
    attachSibling(leaf, sibling, nodes.getKeyAddress(sibling, 0), movedWeight);
  }

  private void splitInnerNode(long node) {
    int separatorIndex = CAPACITY / 2;
    long sibling = nodes.createInnerNode(nodes.getValue(node, separatorIndex));
    long separatorAddress = nodes.getKeyAddress(node, separatorIndex);
    nodes.moveSlots(node, separatorIndex + 1, sibling);
    nodes.setSlotCount(node, separatorIndex);
    for (int index = LEFT_LINK_INDEX; index < nodes.getSlotCount(sibling); index++) {
      nodes.setParent(nodes.getValue(sibling, index), sibling);
    }
    attachSibling(
        node, sibling, separatorAddress, sumChildWeights(sibling, nodes.getSlotCount(sibling)));
  }

  /** Adds the new right sibling of {@code node} to their parent. */
  private void attachSibling(long node, long sibling, long separatorAddress, long movedWeight) {
    if (node == root) {
      root = nodes.createInnerNode(node);
      nodes.addWeight(root, nodes.getWeight(node));
      nodes.setParent(node, root);
      innerLevelCount++;
    }
    nodes.addWeight(node, -movedWeight);
    nodes.addWeight(sibling, movedWeight);
    long parent = nodes.getParent(node);
    nodes.setParent(sibling, parent);
    int nodeIndex = LEFT_LINK_INDEX;
    while (nodes.getValue(parent, nodeIndex) != node) {
      nodeIndex++;
    }
    nodes.insertSlot(parent, nodeIndex + 1, separatorAddress, sibling);
    if (nodes.getSlotCount(parent) == CAPACITY) {
      splitInnerNode(parent);
    }
  }

  private long findLeaf(Slice key) {
    long node = root;
    for (int level = innerLevelCount; level > 0; level--) {
      node = nodes.getValue(node, findChildIndex(node, key));
      if (level <= 2) {
        nodes.touchNode(node);
      }
    }
    return node;
  }

  private int findChildIndex(long node, Slice key) {
    int index = nodes.searchNode(node, key);
    return index >= 0 ? index : ~index - 1;
  }

  private int findCeilingIndex(long leaf, Slice key) {
    int index = nodes.searchNode(leaf, key);
    return index >= 0 ? index : ~index;
  }

  private long getChildWeight(long node, int childIndex) {
    return nodes.getWeight(nodes.getValue(node, childIndex));
  }

  private long sumChildWeights(long node, int endIndex) {
    long weight = 0;
    for (int childIndex = LEFT_LINK_INDEX; childIndex < endIndex; childIndex++) {
      weight += getChildWeight(node, childIndex);
    }
    return weight;
  }

  /** A slot of a leaf. It is valid until the tree changes. */
  final class Position {
    private final KeyBounds bounds;
    private final boolean isReverse;
    private long leaf;
    private int index;

    /** The first index of the leaf, in scan direction, that is beyond the bounds or the slots. */
    private int stopIndex;

    private Position(long leaf, int index, KeyBounds bounds, boolean isReverse) {
      this.leaf = leaf;
      this.index = index;
      this.bounds = bounds;
      this.isReverse = isReverse;
      this.stopIndex = leaf == NULL_ADDRESS ? 0 : findStopIndex();
    }

    /** Moves to the next slot in scan direction, or returns false at the end of the bounds. */
    boolean advance() {
      index += isReverse ? -1 : 1;
      while (leaf != NULL_ADDRESS && getRemainingSlotCount() <= 0) {
        enterNextLeaf();
      }
      return leaf != NULL_ADDRESS;
    }

    /** Returns the slots of this leaf from the current one to the end of the bounds. */
    int getRemainingSlotCount() {
      return isReverse ? index - stopIndex : stopIndex - index;
    }

    private void enterNextLeaf() {
      if (stopIndex != (isReverse ? -1 : nodes.getSlotCount(leaf))) {
        leaf = NULL_ADDRESS;
        return;
      }
      leaf = isReverse ? nodes.getValue(leaf, LEFT_LINK_INDEX) : nodes.getNextLeaf(leaf);
      if (leaf != NULL_ADDRESS) {
        index = isReverse ? nodes.getSlotCount(leaf) - 1 : 0;
        stopIndex = findStopIndex();
      }
    }

    /** Compares the leaf's key heads, which is cheaper than reading each row's key. */
    private int findStopIndex() {
      if (isReverse) {
        return findCeilingIndex(leaf, Slice.wrap(bounds.start())) - 1;
      }
      return bounds.hasEnd()
          ? findCeilingIndex(leaf, Slice.wrap(bounds.end()))
          : nodes.getSlotCount(leaf);
    }

    /** Returns the key address of the slot that is {@code distance} ahead in this leaf. */
    long getKeyAddress(int distance) {
      return nodes.getKeyAddress(leaf, isReverse ? index - distance : index + distance);
    }

    /** Returns the value of the slot that is {@code distance} ahead in this leaf. */
    long getValue(int distance) {
      return nodes.getValue(leaf, isReverse ? index - distance : index + distance);
    }
  }
}
