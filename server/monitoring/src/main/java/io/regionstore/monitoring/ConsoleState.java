package io.regionstore.monitoring;

import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.Optional;

/**
 * Everything that one response of the console is computed from.
 *
 * @param snapshot empty unless this master is active
 * @param activeMaster the RPC address of the last known active master, which may be dead
 * @param nodes empty if the nodes cannot be listed
 * @param waits the descriptions of the waits for absent nodes
 */
record ConsoleState(
    String masterName,
    Optional<ClusterStatusView> snapshot,
    Optional<Address> activeMaster,
    List<NodeSummary> nodes,
    List<String> waits,
    HistorySnapshot history) {

  /** Returns the active master if it is another process, and not known to be down. */
  Optional<NodeSummary> findOtherActiveMaster() {
    return nodes.stream()
        .filter(node -> node.getState() != NodeSummary.State.DOWN)
        .filter(node -> !node.getIdentity().getName().equals(masterName))
        .filter(
            node ->
                activeMaster
                    .map(Address::toString)
                    .equals(Optional.of(node.getIdentity().getAddress())))
        .findFirst();
  }
}
