package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CallerDeadline;
import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.ZooKeeperTls;
import io.regionstore.master.Master;
import io.regionstore.monitoring.configuration.ConfigurationReplica;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.monitoring.configuration.RateLimitAdmin;
import io.regionstore.monitoring.configuration.SettingsAdmin;
import io.regionstore.monitoring.configuration.ShareAllocator;
import io.regionstore.monitoring.configuration.UpgradeAdmin;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.history.HistoryService;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts the parts of this package that a role runs. Each method runs on the event loop. */
public final class NodeServices {
  private NodeServices() {}

  /**
   * Reports the status of {@code service} to the RPC addresses {@code receivers} and to {@code
   * forwarder}, until the process exits. Calls {@code configurationRefresher} if a receiver has
   * another revision than {@code configuration}.
   */
  public static void startHeartbeats(
      EventLoop loop,
      Transport transport,
      NodeIdentity identity,
      Service service,
      ConfigurationReplica configuration,
      Runnable configurationRefresher,
      Supplier<List<Address>> receivers,
      Consumer<NodeHeartbeat> forwarder) {
    new HeartbeatSender(
            loop,
            identity,
            service,
            configuration,
            heartbeat -> {
              handleResponses(
                  HeartbeatSender.broadcastHeartbeat(transport, receivers.get(), heartbeat),
                  _ -> configurationRefresher.run());
              forwarder.accept(heartbeat);
            })
        .start();
  }

  /**
   * Passes those {@code responses} to a heartbeat that carry a record to {@code recordConsumer}.
   */
  public static void handleResponses(
      List<CompletableFuture<ConfigurationRecord>> responses,
      Consumer<ConfigurationRecord> recordConsumer) {
    for (CompletableFuture<ConfigurationRecord> response : responses) {
      Futures.handleOutcome(
          response,
          record -> {
            if (record.getRevision() != 0) {
              recordConsumer.accept(record);
            }
          },
          _ -> {});
    }
  }

  /** Makes a coordinator collect the heartbeats, and respond from {@code recordSupplier}. */
  public static void serveHeartbeatTable(
      EventLoop loop, Transport transport, Supplier<ConfigurationRecord> recordSupplier) {
    new HeartbeatTable().start(loop, transport, recordSupplier);
  }

  /**
   * Makes a master or region server handle the operator's requests, whatever its own state. A
   * master also fills {@code history}.
   */
  public static void serveAdminMethods(
      ProcessContext context,
      Service service,
      ConfigurationReplica configuration,
      ClusterHistory history) {
    Transport transport = context.transport();
    var registry = new NodeRegistry(context.coordinationStore());
    var coordinatorAdmin =
        new CoordinatorAdmin(
            transport, context.settings().watchValue(CoordinatorSettings.COORDINATORS));
    var queries = new NodeQueries(context, registry, coordinatorAdmin);
    var declarer = new LossDeclarer(context, registry, queries, coordinatorAdmin);
    transport.serve(AdminMethods.LIST_NODES, _ -> queries.listNodes());
    transport.serve(AdminMethods.LIST_NODE_WAITS, _ -> queries.listWaits());
    var stopChecker = new StopChecker(context, registry, queries);
    transport.serve(
        OperatorMethods.CHECK_NODE_STOP,
        AuditLog.wrapHandler(
            OperatorMethods.CHECK_NODE_STOP, request -> stopChecker.checkStop(request.getName())));
    var configurationStore = new ConfigurationStore(context.coordinationStore());
    Supplier<ConfigurationStore> writerFactory =
        () -> new ConfigurationStore(CallerDeadline.forCurrentCaller(context).createStore());
    new SettingsAdmin(writerFactory, configuration).serveMethods(transport);
    new RateLimitAdmin(writerFactory, ZooKeeperTls.isEnabled()).serveMethods(transport);
    new UpgradeAdmin(configurationStore, writerFactory, queries::listNodes).serveMethods(transport);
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
          var _ =
              HeartbeatSender.broadcastHeartbeat(
                  transport, listCoordinatorRpcAddresses(context.settings()), heartbeat);
          return completedFuture(
              HeartbeatTable.createResponse(heartbeat, configuration.getRecord()));
        });
    if (service instanceof Master master) {
      transport.serve(
          NodeMethods.GET_CACHED_NODE_REGISTRY,
          _ -> completedFuture(NodeRegistry.encodeRecords(registry.getCachedRecords())));
      var allocator = new ShareAllocator();
      EventLoop loop = context.environment().getEventLoop();
      transport.serve(
          NodeMethods.ALLOCATE_LIMIT_SHARES,
          demands -> completedFuture(allocator.allocateShares(demands, loop.getMonotonicNanos())));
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
