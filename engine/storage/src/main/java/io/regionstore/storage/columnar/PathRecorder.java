package io.regionstore.storage.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records one block's paths through a graph, in the format of {@link PathNode}. */
@SuppressWarnings("ReferenceEquality")
final class PathRecorder<N extends PathRecorder.Node<N>> {
  /** From the visit with {@code firstVisit} on, paths continue at {@code successor}. */
  private record Branch<N>(int firstVisit, N successor) {}

  /** A node outlives a block, so that it predicts the paths of the next. */
  static class Node<N> {
    private final List<Branch<N>> branches = new ArrayList<>();
    private @Nullable N lastSuccessor;
    private int visitCount;

    /** The index among the visited nodes, or -1. */
    private int index = -1;

    final @Nullable N getLastSuccessor() {
      return lastSuccessor;
    }
  }

  private final List<N> visitedNodes = new ArrayList<>();

  /** Discards all paths. The next ones start and end at {@code startNode}. */
  void startBlock(N startNode) {
    for (Node<N> node : visitedNodes) {
      node.branches.clear();
      node.visitCount = 0;
      node.index = -1;
    }
    visitedNodes.clear();
    addNode(startNode);
  }

  /** Returns the nodes in the order of their first visits. */
  List<N> getVisitedNodes() {
    return visitedNodes;
  }

  void addEdge(Node<N> source, N successor) {
    if (source.lastSuccessor != successor || source.visitCount == 0) {
      addBranch(source, successor);
    }
    source.visitCount++;
  }

  /** Writes the edges of a visited node. */
  void writeEdges(BlockOutput output, Node<N> node) {
    Node<N> startNode = visitedNodes.getFirst();
    Node<N> firstSuccessor = node.branches.getFirst().successor;
    if (node.branches.size() == 1
        && node.visitCount == startNode.visitCount
        && firstSuccessor.index == (node.index + 1) % visitedNodes.size()) {
      output.writeUnsigned(0);
      return;
    }
    var choicesByNodeIndex = new LinkedHashMap<Integer, Integer>();
    long[] choices = new long[node.visitCount];
    int endVisit = node.visitCount;
    for (Branch<N> branch : node.branches.reversed()) {
      Node<N> successor = branch.successor;
      int choice =
          choicesByNodeIndex.computeIfAbsent(successor.index, _ -> choicesByNodeIndex.size());
      Arrays.fill(choices, branch.firstVisit, endVisit, choice);
      endVisit = branch.firstVisit;
    }
    output.writeUnsigned(choicesByNodeIndex.size());
    output.writeUnsigned(node.visitCount);
    choicesByNodeIndex.keySet().forEach(output::writeUnsigned);
    if (choicesByNodeIndex.size() > 1) {
      IntegerEncoder.writeSequence(output, choices, choices.length);
    }
  }

  private void addBranch(Node<N> source, N successor) {
    source.branches.add(new Branch<>(source.visitCount, successor));
    source.lastSuccessor = successor;
    addNode(successor);
  }

  private void addNode(N visitedNode) {
    Node<N> node = visitedNode;
    if (node.index < 0) {
      node.index = visitedNodes.size();
      visitedNodes.add(visitedNode);
    }
  }
}
