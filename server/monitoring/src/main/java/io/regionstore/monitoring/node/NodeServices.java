package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.Master;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.history.HistoryService;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import java.util.List;
import java.util.function.Consumer;

/** Starts the parts of this package that a role runs. Each method runs on the event loop. */
public final class NodeServices {
  private NodeServices() {}

  /**
   * Reports the status of {@code service} to the RPC addresses {@code receivers} and to {@code
   * forwarder}, until the process exits.
   */
  public static void startHeartbeats(
      EventLoop loop,
      Transport transport,
      NodeIdentity identity,
      Service service,
      List<Address> receivers,
      Consumer<NodeHeartbeat> forwarder) {
    new HeartbeatSender(
            loop,
            identity,
            service,
            heartbeat -> {
              HeartbeatSender.broadcastHeartbeat(transport, receivers, heartbeat);
              forwarder.accept(heartbeat);
            })
        .start();
  }

  /** Makes a coordinator collect the heartbeats. */
  public static void serveHeartbeatTable(EventLoop loop, Transport transport) {
    new HeartbeatTable().start(loop, transport);
  }

  /**
   * Makes a master or region server handle the operator's requests, whatever its own state. A
   * master also fills {@code history}.
   */
  public static void serveAdminMethods(
      ProcessContext context, Service service, ClusterHistory history) {
    Transport transport = context.transport();
    var registry = new NodeRegistry(context.coordinationStore());
    var coordinatorAdmin =
        new CoordinatorAdmin(transport, context.settings().get(CoordinatorSettings.COORDINATORS));
    var queries = new NodeQueries(context, registry, coordinatorAdmin);
    var declarer = new LossDeclarer(context, registry, queries, coordinatorAdmin);
    transport.serve(AdminMethods.LIST_NODES, _ -> queries.listNodes());
    transport.serve(AdminMethods.LIST_NODE_WAITS, _ -> queries.listWaits());
    transport.serve(
        AdminMethods.DECLARE_NODE_LOST,
        AuditLog.wrapHandler(
            AdminMethods.DECLARE_NODE_LOST,
            request ->
                declarer
                    .declareLost(request.getName())
                    .thenApply(_ -> Empty.getDefaultInstance())));
    transport.serve(
        NodeMethods.RECORD_NODE_HEARTBEAT,
        heartbeat -> {
          HeartbeatSender.broadcastHeartbeat(
              transport, listCoordinatorRpcAddresses(context.settings()), heartbeat);
          return completedFuture(Empty.getDefaultInstance());
        });
    if (service instanceof Master master) {
      transport.serve(
          NodeMethods.GET_CACHED_NODE_REGISTRY,
          _ -> completedFuture(NodeRegistry.encodeRecords(registry.getCachedRecords())));
      new NodeRecorder(context, registry, master, history).start();
      new HistoryService(context, master, history).start();
    }
  }

  public static List<Address> listCoordinatorRpcAddresses(Settings settings) {
    return settings.get(CoordinatorSettings.COORDINATORS).stream()
        .map(CoordinatorSettings::getRpcAddress)
        .toList();
  }
}
