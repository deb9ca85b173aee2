package io.regionstore.protocol;

/** The properties of a {@link NodeSummary.State}. */
public final class NodeStates {
  private NodeStates() {}

  /** Returns whether no process is left whose stop could matter. */
  public static boolean hasExited(NodeStopCheckOrBuilder check) {
    return check.getNode().getState() == NodeSummary.State.DOWN && !check.getMayResume();
  }

  public static boolean isRunning(NodeSummary node) {
    return node.getState() == NodeSummary.State.LIVE
        || node.getState() == NodeSummary.State.UNREADY;
  }
}
