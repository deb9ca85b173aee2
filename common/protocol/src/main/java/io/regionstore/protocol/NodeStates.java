package io.regionstore.protocol;

/** The properties of a {@link NodeSummary.State}. */
public final class NodeStates {
  private NodeStates() {}

  public static boolean isRunning(NodeSummary node) {
    return node.getState() == NodeSummary.State.LIVE
        || node.getState() == NodeSummary.State.UNREADY;
  }
}
