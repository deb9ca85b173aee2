package io.regionstore.monitoring.node;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.NodeInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.master.Master;
import io.regionstore.monitoring.configuration.ConfigurationReplica;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.monitoring.configuration.RegisteringStore;
import io.regionstore.monitoring.configuration.SettingTarget;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.regionserver.RegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/**
 * The node commands of the Java client in a simulated cluster, whose coordinators only collect
 * heartbeats.
 */
abstract class NodeClusterFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  static final List<String> NODE_NAMES =
      Stream.concat(
              Stream.of(
                  "master-1",
                  "master-2",
                  "region-server-1",
                  "region-server-2",
                  "file-server-1",
                  "file-server-2",
                  "file-server-3",
                  "file-server-4"),
              COORDINATORS.stream())
          .toList();
  static final Settings SETTINGS =
      new Settings(
          Map.of(
              "coordinators",
              COORDINATORS.stream()
                  .map(name -> Simulation.getDefaultAddress(name).toString())
                  .collect(Collectors.joining(","))));

  final Simulation simulation = new Simulation(1);
  final Map<String, SimulatedProcess> processesByName = new HashMap<>();
  final Map<String, SimulatedDisk> disksByName = new HashMap<>();
  final Map<String, Master> mastersByName = new HashMap<>();
  final Map<String, RegionServer> regionServersByName = new HashMap<>();
  final Map<String, ClusterHistory> historiesByName = new HashMap<>();

  final Set<String> invalidCertificateNames = new HashSet<>();

  final Map<String, ConfigurationReplica> configurationsByName = new HashMap<>();
  final Map<String, StoreException> refusalsByName = new HashMap<>();

  /**
   * The feature level that the nodes which start next support. Their version is "release-LEVEL".
   */
  int supportedLevel = Feature.SUPPORTED_LEVEL;

  RegionStoreClient client;
  AsyncAdmin admin;
  private Transport clientTransport;
  boolean areIdleServicesWarmingUp;
  private boolean hasQuorum = true;

  @BeforeEach
  void startCluster() {
    NODE_NAMES.forEach(this::startNode);
    ProcessContext context = simulation.startProcess("client").getContext();
    ClientOptions options =
        ClientOptions.forSeeds(List.of(Simulation.getDefaultAddress("region-server-1")));
    client = RegionStoreClient.create(context.environment(), context.transport(), options);
    admin = client.getAsyncAdmin();
    clientTransport = context.transport();
    runForSeconds(5);
  }

  /** Starts the role that {@code nodeName} begins with. */
  void startNode(String nodeName) {
    startNode(nodeName, nodeName);
  }

  /**
   * {@code nodeName} selects the role and address, and {@code serverName} is {@code server.name}.
   */
  void startNode(String nodeName, String serverName) {
    NodeRole role =
        Stream.of(NodeRole.values())
            .filter(each -> nodeName.startsWith(NodeRoles.formatRole(each)))
            .findFirst()
            .orElseThrow();
    Address address = Simulation.getDefaultAddress(nodeName);
    Address rpcAddress =
        role == NodeRole.COORDINATOR ? CoordinatorSettings.getRpcAddress(address) : address;
    SimulatedProcess process = simulation.startProcess(serverName, rpcAddress, SETTINGS);
    processesByName.put(nodeName, process);
    ConfigurationReplica configuration = createConfiguration(nodeName);
    ProcessContext plainContext = process.getContext();
    var store = new RegisteringStore(plainContext.coordinationStore(), serverName, configuration);
    var context =
        new ProcessContext(
            serverName,
            rpcAddress,
            plainContext.settings(),
            plainContext.environment(),
            plainContext.transport(),
            store,
            configuration.getFeatures());
    EventLoop loop = context.environment().getEventLoop();
    Service service =
        switch (role) {
          case MASTER -> new Master(context);
          case REGION_SERVER -> new RegionServer(context);
          case FILE_SERVER ->
              new FileServer(
                  context,
                  disksByName.computeIfAbsent(
                      nodeName, _ -> new SimulatedDisk(simulation.getRandom())));
          default -> new IdleService();
        };
    if (service instanceof Master master) {
      mastersByName.put(nodeName, master);
      master.setCertificateCheck(() -> !invalidCertificateNames.contains(nodeName));
    }
    if (service instanceof RegionServer server) {
      regionServersByName.put(nodeName, server);
      server.enforceRateLimits(configuration::getRecord);
      server.setCertificateCheck(() -> !invalidCertificateNames.contains(nodeName));
    } else if (service instanceof FileServer server) {
      server.setCertificateCheck(() -> !invalidCertificateNames.contains(nodeName));
    }
    Futures.logFailure(service.start(), "starting " + nodeName);
    if (role == NodeRole.COORDINATOR) {
      NodeServices.serveHeartbeatTable(loop, context.transport(), this::readConfigurationRecord);
    } else if (NodeRoles.hostsRegions(role)) {
      var history = new ClusterHistory(context.environment()::getWallClockMicros);
      historiesByName.put(nodeName, history);
      NodeServices.serveAdminMethods(context, service, configuration, history);
    }
    NodeServices.startHeartbeats(
        loop,
        context.transport(),
        NodeIdentity.newBuilder()
            .setName(serverName)
            .setRole(role)
            .setAddress(address.toString())
            .build(),
        service,
        configuration,
        role == NodeRole.COORDINATOR || role == NodeRole.GATEWAY
            ? () -> configuration.applyRecord(readConfigurationRecord())
            : store::refreshRecord,
        () ->
            role == NodeRole.GATEWAY
                ? List.of(Simulation.getDefaultAddress("master-1"))
                : NodeServices.listCoordinatorRpcAddresses(SETTINGS),
        _ -> {});
  }

  ConfigurationReplica createConfiguration(String nodeName) {
    var configuration =
        new ConfigurationReplica(
            NodeRelease.newBuilder()
                .setVersion("release-" + supportedLevel)
                .setSupportedFeatureLevel(supportedLevel)
                .build(),
            new NoSettings(),
            refusal -> refusalsByName.put(nodeName, refusal));
    configurationsByName.put(nodeName, configuration);
    return configuration;
  }

  ConfigurationRecord readConfigurationRecord() {
    return simulation
        .getCoordination()
        .read(ConfigurationStore.PATH)
        .map(stored -> ConfigurationStore.parseRecord(stored.value()))
        .orElse(ConfigurationRecord.getDefaultInstance());
  }

  <Q, R> CompletableFuture<R> callSeed(RpcMethod<Q, R> method, Q request) {
    return callServer("region-server-1", method, request);
  }

  <Q, R> CompletableFuture<R> callServer(String nodeName, RpcMethod<Q, R> method, Q request) {
    return clientTransport.call(
        Simulation.getDefaultAddress(nodeName), method, request, Duration.ofSeconds(15));
  }

  void removeQuorum() {
    hasQuorum = false;
    simulation.getCoordination().setAvailable(false);
  }

  void killNode(String nodeName) {
    mastersByName.remove(nodeName);
    processesByName.remove(nodeName).kill();
  }

  void restartAllNodesExcept(String absentName) {
    NODE_NAMES.stream().filter(processesByName::containsKey).forEach(this::killNode);
    NODE_NAMES.stream().filter(name -> !name.equals(absentName)).forEach(this::startNode);
  }

  NodeInfo getNode(String nodeName) {
    return await(admin.listNodes()).stream()
        .filter(node -> node.name().equals(nodeName))
        .findFirst()
        .orElseThrow();
  }

  List<String> listNodeNames() {
    return await(admin.listNodes()).stream().map(NodeInfo::name).toList();
  }

  List<String> listClockVoterNames() {
    return mastersByName.values().stream()
        .flatMap(master -> master.listClockVoters().stream())
        .map(NodeIdentity::getName)
        .toList();
  }

  void runForSeconds(int durationSeconds) {
    simulation.runFor(Duration.ofSeconds(durationSeconds));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  /** The launcher, which has the catalog of settings, is no dependency of this module. */
  static final class NoSettings implements SettingTarget {
    @Override
    public void checkKey(String key) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, "unknown setting " + key);
    }

    @Override
    public void checkValue(String key, String text) {
      checkKey(key);
    }

    @Override
    public void applyValues(Map<String, String> textsByKey) {}
  }

  /** Represents a role that cannot run in a simulation. */
  final class IdleService implements Service {
    @Override
    public boolean isWarmingUp() {
      return areIdleServicesWarmingUp;
    }

    @Override
    public Optional<String> findUnreadyReason() {
      return hasQuorum ? Optional.empty() : Optional.of("it is in no quorum");
    }

    @Override
    public CompletableFuture<Void> start() {
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> stop() {
      return Futures.completedVoid();
    }
  }
}
