package io.regionstore.faulttest.simulation.network;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While one master reaches the cluster, every region serves and the terms stop changing, however
 * long a partition of the other masters lasts. All durations are simulated.
 */
class LastingPartitionTest {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** What happens to the connections that one process opens to another. */
  enum Link {
    WORKING,
    DROPPING,
    REFUSING
  }

  private ScriptedCluster script;
  private Simulation simulation;
  private SimulatedNetwork network;
  private List<Node> servers;
  private Node leader;
  private Node standby;

  static Stream<Arguments> listFaultyLinkPairs() {
    return Stream.of(Link.values())
        .flatMap(first -> Stream.of(Link.values()).map(second -> Arguments.of(first, second)))
        .skip(1);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 24 * Integer.getInteger("simulation.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesAllRegionsUnderRandomLinks(int seed) {
    startCluster(seed, /* serverCount= */ 2 + seed % 4, /* masterCount= */ 2 + seed / 4 % 2);
    List<Node> masters = script.cluster.getNodes(Node.Role.MASTER);
    Node connectedMaster = script.cluster.chooseFrom(masters);
    for (Node master : masters) {
      var peers = new ArrayList<>(masters);
      peers.addAll(master.equals(connectedMaster) ? List.of() : servers);
      peers.remove(master);
      boolean isUniform = simulation.getRandom().nextBoolean();
      Link outgoing = drawLink();
      Link incoming = drawLink();
      for (Node peer : peers) {
        setLinks(
            master,
            List.of(peer),
            isUniform ? outgoing : drawLink(),
            isUniform ? incoming : drawLink());
      }
    }
    if (simulation.getRandom().nextBoolean()) {
      restartProcesses(
          script.cluster.chooseFrom(List.of(List.of(leader), script.cluster.getNodes())));
    }
    assertServesWithStableTerm();

    // With any server as the victim, a master that reaches only that one must give up its term.
    script.cluster.chooseFrom(servers).getProcess().kill();
    assertServesWithStableTerm();
  }

  @ParameterizedTest
  @MethodSource("listFaultyLinkPairs")
  void replacesLeaderThatIsCutOffFromServersWithoutFence(Link outgoing, Link incoming) {
    startCluster();
    List<Long> epochs = listEpochs();

    setLinks(leader, servers, outgoing, incoming);

    assertServesWithStableTerm();
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void replacesLeaderThatReachesOneServerWithoutFence(Link link) {
    startCluster();
    List<Long> epochs = listEpochs();

    setLinks(leader, List.of(standby, servers.get(1), servers.get(2)), link, link);

    assertServesWithStableTerm();
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void keepsServersWhileOnlyMasterIsCutOffFromThem(Link link) {
    startCluster();
    List<Long> epochs = listEpochs();
    setLinks(standby, servers, link, link);

    leader.getProcess().kill();
    simulation.runFor(Duration.ofSeconds(40));
    assertRowsAreServed();
    leader.start();

    assertServesWithStableTerm();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void keepsServersWhenPartitionOfOnlyMasterHeals(Link link) {
    startCluster();
    List<Long> epochs = listEpochs();
    standby.getProcess().kill();
    setLinks(leader, servers, link, link);
    simulation.runFor(Duration.ofSeconds(40));

    for (Node server : servers) {
      network.heal(server.getAddress());
      simulation.runFor(Duration.ofMillis(500));
    }

    assertServesWithStableTerm();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void keepsTermWhileStandbyIsCutOffFromLeaderAndServers(Link link) {
    startCluster();
    long term = readTerm();

    setLinks(standby, servers, link, link);
    setLinks(standby, List.of(leader), link, link);
    simulation.runFor(Duration.ofSeconds(30));
    restartProcesses(List.of(standby));

    assertServesWithStableTerm();
    assertThat(readTerm()).isEqualTo(term);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void replacesDeadLeaderWithinSecondsAfterLongPartitionBetweenMasters(Link link) {
    startCluster();
    long term = readTerm();
    setLinks(leader, List.of(standby), link, link);
    simulation.runFor(Duration.ofSeconds(135));
    assertThat(readTerm()).isEqualTo(term);
    long startNanos = simulation.getNowNanos();

    leader.getProcess().kill();
    servers.getFirst().getProcess().kill();

    assertRowsAreServed();
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(8));
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "REFUSING"})
  void keepsTermIfEachMasterReachesHalfOfTheServers(Link link) {
    startCluster(/* seed= */ 1, /* serverCount= */ 4, /* masterCount= */ 2);

    setLinks(leader, List.of(standby, servers.get(0), servers.get(1)), link, link);
    setLinks(standby, servers.subList(2, 4), link, link);

    assertServesWithStableTerm();
  }

  @ParameterizedTest
  @EnumSource(names = {"FILE_SERVER", "REGION_SERVER"})
  void replacesLeaderThatLosesStandbyAndThenOtherProcesses(Node.Role role) {
    startCluster();
    setLinks(leader, List.of(standby), Link.DROPPING, Link.DROPPING);
    simulation.runFor(Duration.ofSeconds(10));

    setLinks(leader, script.cluster.getNodes(role), Link.DROPPING, Link.DROPPING);

    assertServesWithStableTerm();
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
  }

  /** The server that the leader still reaches is evidence enough for its verdicts on the others. */
  @Test
  void deposedMasterThatReachesOneServerFencesNoOther() {
    startCluster();
    List<Long> epochs = listEpochs();
    var peers = new ArrayList<>(script.cluster.getNodes());
    peers.removeAll(List.of(leader, servers.getFirst()));
    simulation.getCoordination().partition(leader.getAddress());
    setLinks(leader, peers, Link.DROPPING, Link.DROPPING);
    simulation.runFor(Duration.ofSeconds(12));

    simulation.getCoordination().healAll();
    network.healAll();

    assertServesWithStableTerm();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void fencesDeadServerOnlyAfterReadBarrierHasConfirmedTerm() {
    startCluster();
    standby.getProcess().kill();
    List<String> logMethodNames = List.of("AppendLogSegment", "ConfirmLogSegment");
    NetworkRule logCalls =
        network.dropMessages(
            message ->
                message.source().equals(leader.getAddress())
                    && logMethodNames.contains(message.method().name()));
    // A server registers again once its log is fenced.
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    setLink(leader, servers.getFirst(), Link.DROPPING);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(registrations.getMatchCount()).isZero();
    logCalls.remove();
    simulation.runUntil(() -> registrations.getMatchCount() > 0, RECOVERY_TIMEOUT);
  }

  @Test
  void replacesLeaderWhoseOnlyServerReachesNoFileServer() {
    startCluster(/* seed= */ 1, /* serverCount= */ 2, /* masterCount= */ 2);
    setLinks(leader, List.of(servers.getLast()), Link.DROPPING, Link.DROPPING);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(leader);

    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    setLinks(servers.getFirst(), fileServers, Link.DROPPING, Link.DROPPING);

    assertServesWithStableTerm();
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
  }

  @Test
  void keepsTermIfNoServerOfEitherMasterReachesFileServers() {
    startCluster(/* seed= */ 1, /* serverCount= */ 2, /* masterCount= */ 2);
    setLinks(leader, List.of(servers.getLast()), Link.DROPPING, Link.DROPPING);
    setLinks(standby, List.of(servers.getFirst()), Link.DROPPING, Link.DROPPING);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    servers.forEach(server -> setLinks(server, fileServers, Link.DROPPING, Link.DROPPING));
    simulation.runFor(Duration.ofSeconds(15));
    long term = readTerm();

    simulation.runFor(Duration.ofSeconds(60));

    assertThat(readTerm()).isEqualTo(term);
  }

  @Test
  void replacesLeaderWhoseLargeMessagesReachNoServer() {
    startCluster();
    List<Long> epochs = listEpochs();

    // Every heartbeat counts as large, as while it carries a large schema.
    network.dropMessages(
        message ->
            message.source().equals(leader.getAddress())
                && (message.byteCount() > 1_280
                    || message.method().equals(ClusterMethods.HEARTBEAT))
                && servers.stream()
                    .anyMatch(it -> it.getAddress().host().equals(message.destination().host())));

    simulation.runFor(Duration.ofSeconds(8));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
    assertServesWithStableTerm();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void replacesLeaderWhoseOnlyFailingHeartbeatsCarryLargeSchema() {
    startCluster();
    network.dropMessages(
        message ->
            message.source().equals(leader.getAddress())
                && message.byteCount() > 1_280
                && servers.stream()
                    .anyMatch(it -> it.getAddress().host().equals(message.destination().host())));
    List<TableChange> changes =
        IntStream.range(0, 60)
            .<TableChange>mapToObj(
                index ->
                    new TableChange.AddFamily(
                        "family_with_a_long_name_" + index, Retention.KEEP_ALL))
            .toList();

    simulation.await(script.admin.alterTable(TABLE, changes), Duration.ofSeconds(15));

    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
  }

  @Test
  void replacesLeaderWhoseHeartbeatResponsesAreLost() {
    startCluster();
    List<Long> epochs = listEpochs();

    dropHeartbeatResponses();

    simulation.runFor(Duration.ofSeconds(8));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
    assertServesWithStableTerm();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void keepsLeaderWithoutHeartbeatResponsesIfStandbyIsCutOff() {
    startCluster();
    long term = readTerm();
    setLinks(standby, servers, Link.DROPPING, Link.DROPPING);

    dropHeartbeatResponses();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(readTerm()).isEqualTo(term);
  }

  @Test
  void replacesLeaderThatReceivesNoLargeMessage() {
    startCluster();

    network.dropMessages(
        message ->
            message.destination().equals(leader.getAddress())
                && (message.byteCount() > 1_280
                    || message.method().equals(ClusterMethods.HEARTBEAT))
                && servers.subList(1, 3).stream()
                    .anyMatch(it -> it.getAddress().host().equals(message.source().host())));

    simulation.runFor(Duration.ofSeconds(8));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(standby);
    assertServesWithStableTerm();
  }

  @Test
  void replacesActivatingMasterWithoutFileServersAfterLongOutage() {
    startCluster();
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.forEach(server -> server.getProcess().kill());
    restartProcesses(List.of(leader, standby));
    simulation.runFor(Duration.ofMinutes(6));
    long term = readTerm();
    simulation.runUntil(() -> readTerm() > term, Duration.ofMinutes(11));
    boolean isLeaderClaiming = readMasterRecord().getName().equals(leader.getName());

    fileServers.forEach(Node::start);
    setLinks(isLeaderClaiming ? leader : standby, fileServers, Link.DROPPING, Link.DROPPING);

    simulation.runFor(RECOVERY_TIMEOUT);
    assertServesWithStableTerm();
  }

  @Test
  void reportsRegionsAndPurgesTableAfterAllServersHaveExited() {
    startCluster();
    int regionCount = script.listRegions().size();

    servers.forEach(server -> server.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(35));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .hasSize(regionCount)
        .allSatisfy(violation -> assertThat(violation).startsWith("SINGLE_OWNER"));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
  }

  private void startCluster() {
    startCluster(/* seed= */ 1, /* serverCount= */ 3, /* masterCount= */ 2);
  }

  /** Each region server owns one region, with a row whose key is the server's name. */
  private void startCluster(long seed, int serverCount, int masterCount) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    var cluster = new SimulatedCluster(simulation, Map.of("master.balancer-enabled", "false"));
    cluster.resizeRegionServers(serverCount);
    IntStream.range(2, masterCount).forEach(_ -> cluster.addNode(Node.Role.MASTER));
    script = new ScriptedCluster(cluster);
    servers = cluster.getNodes(Node.Role.REGION_SERVER);
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    for (Node server : servers) {
      script.splitAt(server.getName());
      script.moveRegion(server.getName(), server);
      script.put(server.getName(), "value");
    }
    simulation.runFor(Duration.ofSeconds(5));
    leader = cluster.getActiveMaster();
    standby =
        cluster.getNodes(Node.Role.MASTER).stream()
            .filter(master -> !master.equals(leader))
            .findFirst()
            .orElseThrow();
  }

  private void dropHeartbeatResponses() {
    network.dropMessages(
        message ->
            message.destination().equals(leader.getAddress())
                && message.method().equals(ClusterMethods.HEARTBEAT));
  }

  private Link drawLink() {
    return script.cluster.chooseFrom(List.of(Link.values()));
  }

  private void setLinks(Node node, List<Node> peers, Link outgoing, Link incoming) {
    for (Node peer : peers) {
      setLink(node, peer, outgoing);
      setLink(peer, node, incoming);
    }
  }

  private void setLink(Node client, Node server, Link link) {
    switch (link) {
      case WORKING -> {}
      case DROPPING -> network.dropConnections(client.getAddress(), server.getAddress());
      case REFUSING -> network.refuseConnections(client.getAddress(), server.getAddress());
    }
  }

  private void restartProcesses(List<Node> nodes) {
    nodes.forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(3_000)));
    nodes.forEach(Node::start);
  }

  /** A flush needs the calls between the master and each owner, in both directions. */
  private void assertServesWithStableTerm() {
    long startNanos = simulation.getNowNanos();
    assertRowsAreServed();
    simulation.runFor(RECOVERY_TIMEOUT.minusNanos(simulation.getNowNanos() - startNanos));
    long term = readTerm();
    for (int round = 0; round < 4; round++) {
      assertRowsAreServed();
      simulation.await(script.admin.flushTable(TABLE), RECOVERY_TIMEOUT);
      simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(readTerm()).isEqualTo(term);
  }

  private void assertRowsAreServed() {
    simulation.await(
        Futures.awaitAll(
            servers.stream()
                .map(
                    server ->
                        script
                            .table
                            .get(server.getName())
                            .thenAccept(row -> assertThat(row).isPresent())
                            .thenCompose(
                                _ -> script.table.put(server.getName(), FAMILY, "q", "value")))
                .toList()),
        RECOVERY_TIMEOUT);
  }

  private List<Long> listEpochs() {
    return script.listRegions().stream().map(RegionInfo::epoch).toList();
  }

  private long readTerm() {
    return readMasterRecord().getTerm();
  }

  private MasterRecord readMasterRecord() {
    byte[] record = simulation.getCoordination().read(MasterRegistry.PATH).orElseThrow().value();
    return MasterRegistry.parseRecord(record);
  }
}
