package io.regionstore.monitoring;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.protocol.NodeSummary;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code node list}, with what the active master knows of the process.
 *
 * @param version empty if it is not known
 * @param totals null unless this is a region server that has joined
 * @param fileServer null unless this is a file server
 */
record ProcessView(
    String name,
    String role,
    String address,
    String version,
    int supportedFeatureLevel,
    NodeSummary.State state,
    String unreadyReason,
    @Nullable Long downMillis,
    boolean awaited,
    boolean draining,
    @Nullable Totals totals,
    @Nullable FileServerSummary fileServer) {

  static List<ProcessView> listProcesses(
      List<NodeSummary> nodes, ClusterStatusView snapshot, ClusterReport report) {
    var serversByName = new HashMap<String, ClusterStatusView.Server>();
    snapshot.servers().forEach(server -> serversByName.put(server.name(), server));
    var fileServersByName = new HashMap<String, FileServerSummary>();
    snapshot.fileServers().forEach(server -> fileServersByName.put(server.name(), server));
    return nodes.stream()
        .map(
            node -> {
              NodeIdentity identity = node.getIdentity();
              ClusterStatusView.Server server = serversByName.get(identity.getName());
              return new ProcessView(
                  identity.getName(),
                  NodeRoles.formatRole(identity.getRole()),
                  identity.getAddress(),
                  node.getRelease().getVersion(),
                  node.getRelease().getSupportedFeatureLevel(),
                  node.getState(),
                  node.getUnreadyReason(),
                  node.hasDownMillis() ? node.getDownMillis() : null,
                  node.getIsAwaited(),
                  server != null && server.isDraining(),
                  server == null ? null : report.getServerTotals(server),
                  fileServersByName.get(identity.getName()));
            })
        .toList();
  }
}
