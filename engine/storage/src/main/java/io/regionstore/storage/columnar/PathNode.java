package io.regionstore.storage.columnar;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node of a graph that stores a sequence of paths, each from node 0 back to node 0. A row is a
 * path through columns, and a value is a path through tokens. A node stores its successor for each
 * visit, so an optional part costs about one bit, and a mandatory one nothing.
 *
 * <pre>
 * edges = 0        every path visits the node once, and continues at the next, cyclically
 *       | successorCount visitCount nodeIndex* integers?      each visit's choice, if there is one
 * </pre>
 */
class PathNode {
  private static final long[] NO_CHOICES = {};

  /** The width of a counter of visits, of which a word holds several. */
  private static final int COUNTER_BITS = 16;

  private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;

  private final int visitCount;
  private final boolean isSequential;
  private final int onlySuccessor;

  /** Null unless there are several. */
  private final int @Nullable [] successors;

  private final @Nullable IntegerSequence choices;

  /** For each visit, an index into {@link #successors}. Empty until a path needs it. */
  private long[] decodedChoices = NO_CHOICES;

  // The visits by the selected paths.
  private int startVisit;
  private int endVisit;
  private int currentVisit;

  private int pendingPathCount;

  PathNode(BlockInput input, int nextIndex, int pathCount, int maxVisitCount) {
    int successorCount = input.readBounded(maxVisitCount);
    isSequential = successorCount == 0;
    visitCount = isSequential ? pathCount : input.readBounded(maxVisitCount);
    onlySuccessor = successorCount == 1 ? input.readLength() : nextIndex;
    successors = successorCount > 1 ? readSuccessors(input, successorCount) : null;
    choices = successorCount > 1 ? IntegerSequence.readSequence(input, visitCount) : null;
  }

  /**
   * Positions all nodes at the path with {@code startIndex}, without following each earlier one.
   */
  static void selectPaths(PathNode[] nodes, int startIndex, int endIndex) {
    boolean isChain = true;
    for (PathNode node : nodes) {
      isChain &= node.isSequential;
      node.endVisit = 0;
    }
    if (!isChain) {
      advancePaths(nodes, startIndex);
    }
    for (PathNode node : nodes) {
      node.startVisit = isChain ? startIndex : node.endVisit;
      node.currentVisit = node.startVisit;
      node.endVisit = isChain ? endIndex : node.endVisit;
    }
    if (!isChain) {
      advancePaths(nodes, endIndex - startIndex);
    }
  }

  /** Returns, for each node, the index of the path of each of its visits. */
  static int[][] tracePaths(PathNode[] nodes) {
    int[][] pathIndexes = new int[nodes.length][];
    for (int index = 0; index < nodes.length; index++) {
      pathIndexes[index] = new int[nodes[index].visitCount];
      nodes[index].currentVisit = 0;
      nodes[index].decodeChoices();
    }
    for (int pathIndex = 0; pathIndex < nodes[0].visitCount; pathIndex++) {
      int index = 0;
      do {
        pathIndexes[index][nodes[index].currentVisit] = pathIndex;
        index = nodes[index].takeSuccessor();
      } while (index != 0);
    }
    return pathIndexes;
  }

  final int getSuccessorCount() {
    return successors == null ? 1 : successors.length;
  }

  final int getSuccessor(int choice) {
    return successors == null ? onlySuccessor : successors[choice];
  }

  /** Returns whether every path visits this node once, and continues at the next. */
  final boolean isSequential() {
    return isSequential;
  }

  final int getVisitCount() {
    return visitCount;
  }

  final int getStartVisit() {
    return startVisit;
  }

  final int getEndVisit() {
    return endVisit;
  }

  /** Returns the index of the current visit among the selected ones. */
  final int getSelectedIndex() {
    return currentVisit - startVisit;
  }

  /** Ends the current visit, and returns the index of the next node. */
  final int takeSuccessor() {
    int visit = currentVisit++;
    return successors == null ? onlySuccessor : successors[(int) decodedChoices[visit]];
  }

  /**
   * Moves {@code pathCount} paths through the graph together. The visits that each node receives do
   * not depend on the order in which paths take their steps.
   */
  private static void advancePaths(PathNode[] nodes, int pathCount) {
    nodes[0].pendingPathCount = pathCount;
    nodes[0].forwardPaths(nodes);
    while (nodes[0].pendingPathCount < pathCount) {
      for (int index = 1; index < nodes.length; index++) {
        while (nodes[index].pendingPathCount > 0) {
          nodes[index].forwardPaths(nodes);
        }
      }
    }
  }

  private void forwardPaths(PathNode[] nodes) {
    int pathCount = pendingPathCount;
    int firstVisit = Objects.checkFromIndexSize(endVisit, pathCount, visitCount);
    pendingPathCount = 0;
    endVisit += pathCount;
    if (successors == null) {
      nodes[onlySuccessor].pendingPathCount += pathCount;
      return;
    }
    decodeChoices();
    if (successors.length > Long.SIZE / COUNTER_BITS || pathCount > COUNTER_MASK) {
      for (int visit = firstVisit; visit < endVisit; visit++) {
        nodes[successors[(int) decodedChoices[visit]]].pendingPathCount++;
      }
      return;
    }
    // Counters in a register do not wait for each other's stores.
    long counters = 0;
    for (int visit = firstVisit; visit < endVisit; visit++) {
      counters += 1L << (COUNTER_BITS * decodedChoices[visit]);
    }
    for (int successor : successors) {
      nodes[successor].pendingPathCount += (int) counters & COUNTER_MASK;
      counters >>>= COUNTER_BITS;
    }
  }

  private void decodeChoices() {
    if (choices != null && decodedChoices.length == 0) {
      decodedChoices = choices.decodeRange(0, visitCount);
    }
  }

  private static int[] readSuccessors(BlockInput input, int successorCount) {
    int[] successors = new int[successorCount];
    for (int choice = 0; choice < successorCount; choice++) {
      successors[choice] = input.readLength();
    }
    return successors;
  }
}
