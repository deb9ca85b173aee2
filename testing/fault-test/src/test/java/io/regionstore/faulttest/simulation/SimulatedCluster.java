package io.regionstore.faulttest.simulation;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.DeploymentRecord;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.log.LogSettings;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedCoordination;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Every server role of the production code in one {@link Simulation}. The seed chooses the number
 * of servers, the latencies, and sizes so small that a few seconds of load cause many log rolls,
 * flushes, compactions, splits and deletions.
 */
public final class SimulatedCluster {
  private final Simulation simulation;
  private final Settings settings;
  private final String namePrefix;
  private final SimulatedCoordination coordination;
  private final SimulatedObjectStore objectStore = new SimulatedObjectStore();
  private final List<Node> nodes = new ArrayList<>();
  private Settings currentSettings;

  /** Starts all servers, with {@code fixedSettings} in place of the seed's choices. */
  public SimulatedCluster(Simulation simulation, Map<String, String> fixedSettings) {
    this(simulation, fixedSettings, Math.max(3, simulation.getRandom().nextInt(2, 6)));
  }

  public SimulatedCluster(
      Simulation simulation, Map<String, String> fixedSettings, int fileServerCount) {
    this(simulation, /* namePrefix= */ "", fixedSettings, fileServerCount);
  }

  /** A cluster with a {@code namePrefix} is a further one, with a coordination store of its own. */
  public SimulatedCluster(
      Simulation simulation,
      String namePrefix,
      Map<String, String> fixedSettings,
      int fileServerCount) {
    this.simulation = simulation;
    this.namePrefix = namePrefix;
    coordination =
        namePrefix.isEmpty()
            ? simulation.getCoordination()
            : simulation.addCoordination(namePrefix);
    var values = new HashMap<>(chooseSettings().values());
    values.putAll(fixedSettings);
    this.currentSettings = new Settings(values);
    this.settings = Settings.createView(() -> currentSettings);
    simulation.getNetwork().setLatency(Duration.ofNanos(choose(30_000, 100_000, 1_000_000)));
    coordination.setLatency(Duration.ofNanos(choose(200_000, 2_000_000)));
    // A real store creates this record with its first session.
    coordination.createRecord(
        DeploymentCheck.PATH,
        DeploymentRecord.newBuilder()
            .setDeploymentId(1L + namePrefix.length())
            .build()
            .toByteArray());
    addNodes(Role.FILE_SERVER, fileServerCount);
    addNodes(Role.MASTER, 2);
    addNodes(Role.REGION_SERVER, choose(2, 3, 4));
    nodes.forEach(Node::start);
  }

  Simulation getSimulation() {
    return simulation;
  }

  public SimulatedObjectStore getObjectStore() {
    return objectStore;
  }

  /** Changes a live setting in every process. */
  public void changeSetting(Setting<?> setting, String text) {
    currentSettings = currentSettings.withValue(setting, text);
  }

  Settings getSettings() {
    return settings;
  }

  public List<Node> getNodes() {
    return nodes;
  }

  public List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  /** Returns the masters and one region server, which are fewer than half of the voting hosts. */
  public List<Node> listClockMinority() {
    var minority = new ArrayList<>(getNodes(Role.MASTER));
    minority.add(getNodes(Role.REGION_SERVER).getFirst());
    return minority;
  }

  /** Starts a stopped cluster in part, so that its time is unconfirmed until {@link #healAll}. */
  public void startWithoutClockMajority() {
    listClockMinority().forEach(Node::start);
    for (Node fileServer : getNodes(Role.FILE_SERVER)) {
      fileServer.start();
      fileServer.setClockOffset(Duration.ofDays(-1));
    }
  }

  /** Starts or kills region servers, so that {@code serverCount} remain. */
  public void resizeRegionServers(int serverCount) {
    List<Node> servers = getNodes(Role.REGION_SERVER);
    for (Node server : servers.stream().skip(serverCount).toList()) {
      server.getProcess().kill();
      nodes.remove(server);
    }
    for (int count = servers.size(); count < serverCount; count++) {
      addNode(Role.REGION_SERVER);
    }
  }

  public void addNode(Role role) {
    nodes.add(
        new Node(simulation, namePrefix, role, getNodes(role).size() + 1, settings, objectStore));
    nodes.getLast().start();
  }

  public Optional<Node> findNode(String name) {
    return nodes.stream().filter(node -> node.getName().equals(name)).findAny();
  }

  /** Returns the node that has claimed the newest term, or the first master before any has. */
  public Node getActiveMaster() {
    String name =
        coordination
            .read("/master")
            .map(stored -> StoredMessages.parse(MasterRecord.parser(), stored.value(), "/master"))
            .map(MasterRecord::getName)
            .orElse("");
    return findNode(name).orElse(getNodes(Role.MASTER).getFirst());
  }

  /** Starts a process with no server role. */
  public SimulatedProcess startClientProcess(String name) {
    return simulation.startProcess(namePrefix + name, settings);
  }

  public RegionStoreClient createClient(SimulatedProcess process) {
    return connectClient(process.getContext());
  }

  /** Starts a client process, and returns its transport, whose calls carry the cluster id. */
  public Transport createClientTransport(String processName) {
    var transport = new ClusterTransport(startClientProcess(processName).getContext().transport());
    transport.adoptClusterId(
        DeploymentCheck.parseRecord(coordination.read(DeploymentCheck.PATH).orElseThrow())
            .getDeploymentId());
    return transport;
  }

  public List<Address> listSeeds() {
    return nodes.stream()
        .filter(node -> node.getRole() != Role.FILE_SERVER)
        .map(Node::getAddress)
        .toList();
  }

  /** Starts a client process, and returns {@code tableName} as one side of a replication. */
  public ReplicationEndpoint createEndpoint(String processName, String tableName) {
    return new ReplicationEndpoint(
        OperatorClient.fromClient(createClient(startClientProcess(processName))),
        listSeeds(),
        tableName);
  }

  private RegionStoreClient connectClient(ProcessContext context) {
    return RegionStoreClient.create(
        context.environment(), context.transport(), ClientOptions.forSeeds(listSeeds()));
  }

  /** Ends every fault. Dead processes restart with the disks that they have. */
  public void healAll() {
    simulation.getNetwork().healAll();
    coordination.healAll();
    for (Node node : nodes) {
      node.getDisk().removeCapacityLimit();
      node.getDisk().setFailureMode(FailureMode.NONE);
      node.getProcess().setDiskBlocked(false);
      node.start();
      node.setClockOffset(Duration.ZERO);
      node.getProcess().resume();
      node.getProcess().setDiskLatency(SimulatedProcess.DEFAULT_POOL_LATENCY);
      node.getProcess().setBackgroundLatency(SimulatedProcess.DEFAULT_POOL_LATENCY);
    }
  }

  @SafeVarargs
  final <T> T choose(T... options) {
    return options[simulation.getRandom().nextInt(options.length)];
  }

  public <T> T chooseFrom(List<T> options) {
    return options.get(simulation.getRandom().nextInt(options.size()));
  }

  private void addNodes(Role role, int count) {
    for (int index = 1; index <= count; index++) {
      nodes.add(new Node(simulation, namePrefix, role, index, settings, objectStore));
    }
  }

  private Settings chooseSettings() {
    return new Settings(Map.of())
        .withValue(LogSettings.SEGMENT_SIZE, choose("4KiB", "16KiB", "64KiB"))
        .withValue(
            FileServiceSettings.JOURNAL_FILE_SIZE,
            simulation.getSeed() % 4 == 0 ? "32MiB" : "128KiB")
        .withValue(
            FileServiceSettings.RECYCLED_SPACE, simulation.getSeed() % 3 == 0 ? "1GiB" : "512KiB")
        .withValue(RegionSettings.FOLLOWER_BACKLOG, simulation.getSeed() % 5 < 2 ? "1KiB" : "1MiB")
        .withValue(RegionSettings.FLUSH_SIZE, choose("2KiB", "8KiB", "1MiB"))
        .withValue(RegionSettings.LOG_MAX_SIZE, choose("32KiB", "256KiB"))
        .withValue(StorageSettings.BLOCK_SIZE, choose("256B", "1KiB"))
        .withValue(StorageSettings.BLOCK_CACHE_SIZE, choose("16KiB", "4MiB"))
        .withValue(StorageSettings.MAX_FILE_SIZE, choose("4KiB", "1GiB"))
        .withValue(StorageSettings.SCAN_PAGE_SIZE, choose("512B", "256KiB"))
        .withValue(MasterSettings.UNDO_PERIOD, "10s")
        .withValue(MasterSettings.GARBAGE_DELAY, choose("0s", "100ms", "2s"));
  }

  /** Selects the messages between the servers of this cluster and those of {@code other}. */
  public Predicate<NetworkRule.Message> matchMessagesWith(SimulatedCluster other) {
    return message ->
        (hasServer(message.source()) && other.hasServer(message.destination()))
            || (other.hasServer(message.source()) && hasServer(message.destination()));
  }

  public NetworkRule partitionFrom(SimulatedCluster other) {
    return simulation.getNetwork().dropMessages(matchMessagesWith(other));
  }

  private boolean hasServer(Address address) {
    return nodes.stream().anyMatch(node -> node.getAddress().host().equals(address.host()));
  }
}
