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
  private final int visitCount;
  private final boolean isSequential;
  private final int onlySuccessor;
  private final long @Nullable [] successors;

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
    successors = successorCount > 1 ? readSuccessors(input, successorCount, visitCount) : null;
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
    return successors == null ? onlySuccessor : (int) successors[visit];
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
    for (int visit = firstVisit; visit < endVisit; visit++) {
      nodes[(int) successors[visit]].pendingPathCount++;
    }
  }

  private static long[] readSuccessors(BlockInput input, int successorCount, int visitCount) {
    int[] nodeIndexes = new int[successorCount];
    for (int choice = 0; choice < successorCount; choice++) {
      nodeIndexes[choice] = input.readLength();
    }
    long[] successors = IntegerSequence.readSequence(input, visitCount).decodeRange(0, visitCount);
    for (int visit = 0; visit < visitCount; visit++) {
      successors[visit] = nodeIndexes[(int) successors[visit]];
    }
    return successors;
  }
}
