package io.regionstore.operations.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.NodeInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServer;
import io.regionstore.master.Master;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.regionserver.RegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The node commands of the Java client in a simulated cluster, whose coordinators only collect
 * heartbeats.
 */
class NodeServicesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  private static final List<String> NODE_NAMES =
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
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "coordinators",
              COORDINATORS.stream()
                  .map(name -> Simulation.getDefaultAddress(name).toString())
                  .collect(Collectors.joining(","))));

  private final Simulation simulation = new Simulation(1);
  private final Map<String, SimulatedProcess> processesByName = new HashMap<>();
  private final Map<String, SimulatedDisk> disksByName = new HashMap<>();
  private final Map<String, Master> mastersByName = new HashMap<>();
  private AsyncAdmin admin;
  private boolean hasQuorum = true;

  @BeforeEach
  void startCluster() {
    NODE_NAMES.forEach(this::startNode);
    ProcessContext context = simulation.startProcess("client").getContext();
    ClientOptions options =
        ClientOptions.forSeeds(List.of(Simulation.getDefaultAddress("region-server-1")));
    admin =
        RegionStoreClient.create(context.environment(), context.transport(), options)
            .getAsyncAdmin();
    runForSeconds(5);
  }

  @Test
  void listsEveryRoleInOrder() {
    startNode("gateway-1");
    runForSeconds(1);
    assertThat(await(admin.listNodes()))
        .allMatch(
            node ->
                node.state().equals("live")
                    && node.name().startsWith(node.role())
                    && node.downDuration().isEmpty())
        .extracting(NodeInfo::name)
        .containsExactlyElementsOf(
            Stream.concat(NODE_NAMES.stream(), Stream.of("gateway-1")).toList());
  }

  @Test
  void remembersDeadNodeAndItsDownTimeAfterRestartOfAllOthers() {
    killNode("region-server-2");
    runForSeconds(60);
    restartAllNodesExcept("region-server-2");
    runForSeconds(40);
    NodeInfo node = getNode("region-server-2");
    assertThat(node.state()).isEqualTo("down");
    assertThat(node.downDuration().orElseThrow().toSeconds()).isBetween(95L, 100L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"master-1", "master-2", "region-server-2", "file-server-4"})
  void omitsLostNodeUntilItRunsAgain(String nodeName) {
    killNode(nodeName);
    await(admin.declareNodeLost(nodeName));
    assertThat(listNodeNames()).hasSize(NODE_NAMES.size() - 1).doesNotContain(nodeName);
    runForSeconds(10);
    assertThat(listNodeNames()).doesNotContain(nodeName);

    startNode(nodeName);
    runForSeconds(5);
    killNode(nodeName);
    runForSeconds(5);
    assertThat(getNode(nodeName).state()).isEqualTo("down");
  }

  @ParameterizedTest
  @ValueSource(strings = {"region-server-2", "file-server-4"})
  void removesClockVoteOnlyAfterDeclaration(String nodeName) {
    killNode(nodeName);
    runForSeconds(600);
    assertThat(listClockVoterNames()).contains(nodeName);

    Stream.of("master-1", "master-2").forEach(this::killNode);
    await(admin.declareNodeLost(nodeName));
    startNode("master-1");
    runForSeconds(10);

    assertThat(listClockVoterNames()).contains("region-server-1").doesNotContain(nodeName);
  }

  @Test
  void declaresClockVoterLostThatRegistryLacks() {
    killNode("region-server-2");
    runForSeconds(10);
    await(
        simulation
            .startProcess("editor")
            .getContext()
            .coordinationStore()
            .delete("/nodes", CoordinationStore.ANY_VERSION));
    runForSeconds(5);
    assertThat(getNode("region-server-2").role()).isEqualTo("region-server");

    await(admin.declareNodeLost("region-server-2"));
    runForSeconds(5);

    assertThat(listClockVoterNames()).contains("region-server-1").doesNotContain("region-server-2");
  }

  @Test
  void rejectsDeclarationOfRunningNode() {
    for (String nodeName : NODE_NAMES) {
      assertThatThrownBy(() -> await(admin.declareNodeLost(nodeName)))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("node '%s' is running", nodeName);
    }
  }

  @Test
  void rejectsDeclarationOfRunningNodeJustAfterRestartOfCoordinators() {
    COORDINATORS.forEach(this::killNode);
    COORDINATORS.forEach(this::startNode);
    assertThatThrownBy(() -> await(admin.declareNodeLost("region-server-2")))
        .hasMessageContaining("is running");
  }

  @ParameterizedTest
  @ValueSource(strings = {"file-server-9", "", "../master"})
  void rejectsDeclarationOfUnknownName(String nodeName) {
    assertThatThrownBy(() -> await(admin.declareNodeLost(nodeName)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("unknown node '%s'", nodeName);
  }

  @Test
  void declaresFileServerLostWithoutMaster() {
    Stream.of("master-1", "master-2", "file-server-4").forEach(this::killNode);
    await(admin.declareNodeLost("file-server-4"));
    assertThat(listNodeNames()).contains("master-1", "master-2").doesNotContain("file-server-4");
  }

  @Test
  void reportsDeadNodesWithoutQuorum() {
    Stream.of("coordinator-1", "coordinator-2", "file-server-4").forEach(this::killNode);
    removeQuorum();
    runForSeconds(5);
    assertThat(await(admin.listNodes()))
        .filteredOn(node -> node.state().equals("down"))
        .extracting(NodeInfo::name)
        .containsExactly("file-server-4", "coordinator-1", "coordinator-2");
    assertThat(await(admin.checkCluster()).violations().getFirst())
        .contains("no quorum", "[coordinator-1, coordinator-2]");
    assertThatThrownBy(() -> await(admin.declareNodeLost("file-server-4")))
        .hasMessageContaining("must have a quorum");
  }

  @Test
  void checkPassesIfOnlyReachableCoordinatorIsInQuorum() {
    Stream.of("coordinator-1", "coordinator-2")
        .forEach(name -> simulation.getNetwork().isolate(processesByName.get(name).getAddress()));
    runForSeconds(5);
    assertThat(await(admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void reportsUnknownStateWithoutAnyCoordinator() {
    COORDINATORS.forEach(this::killNode);
    removeQuorum();
    assertThat(await(admin.listNodes()))
        .hasSizeGreaterThanOrEqualTo(COORDINATORS.size())
        .allMatch(
            node -> node.state().equals(node.role().equals("coordinator") ? "down" : "unknown"));
    assertThatThrownBy(() -> await(admin.declareNodeLost("region-server-2")))
        .hasMessageContaining("cannot verify");
  }

  @Test
  void forgetsOldestDownNodesWithoutDiskAboveLimit() {
    List<NodeRecord> records =
        IntStream.range(0, NodeRecorder.MAX_DOWN_DISKLESS_NODE_COUNT + 2)
            .mapToObj(
                index ->
                    NodeRecord.newBuilder()
                        .setIdentity(
                            NodeIdentity.newBuilder()
                                .setName("node-" + index)
                                .setRole(index == 0 ? NodeRole.FILE_SERVER : NodeRole.GATEWAY))
                        .setDownSinceMicros(index)
                        .build())
            .toList();
    var liveness = new Liveness(Map.of(), /* isComplete= */ true, 3, List.of());
    assertThat(NodeRecorder.applyLiveness(records, liveness, Long.MAX_VALUE))
        .hasSize(records.size() - 1)
        .doesNotContain(records.get(1));
  }

  /** Starts the role that {@code nodeName} begins with. */
  private void startNode(String nodeName) {
    NodeRole role =
        Stream.of(NodeRole.values())
            .filter(each -> nodeName.startsWith(NodeRoles.formatRole(each)))
            .findFirst()
            .orElseThrow();
    Address address = Simulation.getDefaultAddress(nodeName);
    Address rpcAddress =
        role == NodeRole.COORDINATOR ? CoordinatorSettings.getRpcAddress(address) : address;
    SimulatedProcess process = simulation.startProcess(nodeName, rpcAddress, SETTINGS);
    processesByName.put(nodeName, process);
    ProcessContext context = process.getContext();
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
    }
    Futures.logFailure(service.start(), "starting " + nodeName);
    if (role == NodeRole.COORDINATOR) {
      NodeServices.serveHeartbeatTable(loop, context.transport());
    } else if (NodeRoles.hostsRegions(role)) {
      NodeServices.serveAdminMethods(context, service);
    }
    NodeServices.startHeartbeats(
        loop,
        context.transport(),
        NodeIdentity.newBuilder()
            .setName(nodeName)
            .setRole(role)
            .setAddress(address.toString())
            .build(),
        service,
        role == NodeRole.GATEWAY
            ? List.of(Simulation.getDefaultAddress("master-1"))
            : NodeServices.listCoordinatorRpcAddresses(SETTINGS));
  }

  private void removeQuorum() {
    hasQuorum = false;
    simulation.getCoordination().setAvailable(false);
  }

  private void killNode(String nodeName) {
    mastersByName.remove(nodeName);
    processesByName.remove(nodeName).kill();
  }

  private void restartAllNodesExcept(String absentName) {
    NODE_NAMES.stream().filter(processesByName::containsKey).forEach(this::killNode);
    NODE_NAMES.stream().filter(name -> !name.equals(absentName)).forEach(this::startNode);
  }

  private NodeInfo getNode(String nodeName) {
    return await(admin.listNodes()).stream()
        .filter(node -> node.name().equals(nodeName))
        .findFirst()
        .orElseThrow();
  }

  private List<String> listNodeNames() {
    return await(admin.listNodes()).stream().map(NodeInfo::name).toList();
  }

  private List<String> listClockVoterNames() {
    return mastersByName.values().stream()
        .flatMap(master -> master.listClockVoters().stream())
        .map(NodeIdentity::getName)
        .toList();
  }

  private void runForSeconds(int durationSeconds) {
    simulation.runFor(Duration.ofSeconds(durationSeconds));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  /** Stands for a role that cannot run in a simulation. */
  private final class IdleService implements Service {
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
