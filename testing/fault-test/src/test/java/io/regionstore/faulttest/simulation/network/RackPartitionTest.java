package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The link between two racks fails, while the coordinators and clients reach both. */
class RackPartitionTest {
  /** If the masters miss two file servers, they reach as many as the second rack, but others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void keepsServingIfNoTargetReachesLog(int missedByMasterCount) {
    ScriptedCluster script = startCluster();
    SimulatedCluster cluster = script.cluster;
    List<Node> servers = cluster.getNodes(Node.Role.REGION_SERVER);
    Node source = servers.getFirst();
    // These join last, so that the log of the source has two replicas in the first rack.
    cluster.addNode(Node.Role.FILE_SERVER);
    cluster.addNode(Node.Role.FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(20));
    List<Node> fileServers = cluster.getNodes(Node.Role.FILE_SERVER);
    var secondRack = new ArrayList<>(servers.subList(1, 3));
    secondRack.addAll(fileServers.subList(2, 5));

    for (Node node : List.of(source, fileServers.get(0), fileServers.get(1))) {
      script.partitionNode(node, secondRack);
    }
    for (Node master : cluster.getNodes(Node.Role.MASTER)) {
      script.partitionNode(master, fileServers.subList(3, 3 + missedByMasterCount));
    }
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(source);
    assertThat(script.get("a")).contains("value");
    script.put("a", "new value");
  }

  /** The region servers reach each other. A move would flush to the first rack's file servers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOwnerWhileNoOtherServerReachesItsFiles(boolean restartsTarget) {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    Node source = servers.getFirst();
    addFileServers(script);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    for (Node fileServer : fileServers.subList(0, 2)) {
      script.partitionNode(fileServer, servers.subList(1, 3));
      script.partitionNode(fileServer, fileServers.subList(2, 6));
    }
    script.partitionNode(source, fileServers.subList(2, 6));
    script.simulation.runFor(Duration.ofSeconds(30));
    if (restartsTarget) {
      servers.getLast().getProcess().kill();
      servers.getLast().start();
    }
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.findOwner("a")).isEqualTo(source);
    assertThat(script.get("a")).contains("value");

    // Each target still misses one of the two file servers that the source reaches.
    script.simulation.getNetwork().healAll();
    script.partitionNode(source, fileServers.subList(2, 6));
    servers.subList(1, 3).forEach(it -> script.partitionNode(it, fileServers.subList(1, 3)));
    script.simulation.runFor(Duration.ofSeconds(90));

    assertEveryServerCanServe(script);
  }

  @Test
  void servesOnServersThatReachOneOfThreeReplicas() {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    addFileServers(script);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    script.partitionNode(servers.getFirst(), fileServers.subList(3, 6));
    servers.subList(1, 3).forEach(it -> script.partitionNode(it, fileServers.subList(0, 2)));
    script.simulation.runFor(Duration.ofSeconds(30));

    assertEveryServerCanServe(script);
  }

  @Test
  void servesOnServersThatAlsoMissStoppedFileServers() {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    addFileServers(script);
    addFileServers(script);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    fileServers.subList(10, 12).forEach(it -> it.getProcess().kill());
    script.partitionNode(servers.getFirst(), fileServers.subList(3, 6));
    servers.subList(1, 3).forEach(it -> script.partitionNode(it, fileServers.subList(0, 1)));
    script.simulation.runFor(Duration.ofSeconds(60));

    assertEveryServerCanServe(script);
  }

  @Test
  void keepsOwnerIfOnlyItMayReachLastReplica() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    addFileServers(script);
    addFileServers(script);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    script.partitionNode(fileServers.get(9), script.cluster.getNodes(Node.Role.MASTER));
    script.partitionNode(fileServers.get(9), servers.subList(1, 3));
    fileServers.subList(10, 12).forEach(it -> it.getProcess().kill());
    script.partitionNode(servers.getFirst(), fileServers.subList(3, 6));
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(servers.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void keepsMasterIfStandbySharesPartition(int partitionedServerCount, boolean restartsStandby) {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    SimulatedCluster cluster = script.cluster;
    List<Node> servers = cluster.getNodes(Node.Role.REGION_SERVER);
    Node master = cluster.getActiveMaster();
    Node owner = servers.getFirst();
    List<Node> oldFileServers = addFileServers(script);
    var partitionedNodes = new ArrayList<>(cluster.getNodes(Node.Role.MASTER));
    partitionedNodes.addAll(servers.subList(1, partitionedServerCount));

    // One replica at a time, the logs of these processes move to the new file servers.
    for (Node fileServer : oldFileServers) {
      script.partitionNode(fileServer, partitionedNodes);
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    owner.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(45));
    for (Node node : cluster.getNodes(Node.Role.MASTER)) {
      if (restartsStandby && !node.equals(master)) {
        node.getProcess().kill();
        node.start();
        script.simulation.runFor(Duration.ofSeconds(15));
      }
    }

    assertThat(script.listRegions()).hasSize(1);
    assertThat(cluster.getActiveMaster()).isEqualTo(master);
    script.simulation.getNetwork().healAll();
    assertThat(script.get("a")).contains("value");
  }

  @Test
  void reportsUnservedRegionInCheckWhileItsOwnersRestart() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    addFileServers(script).forEach(fileServer -> script.partitionNode(fileServer, servers));
    servers.forEach(server -> server.getProcess().kill());
    servers.forEach(Node::start);

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      script.simulation.runFor(Duration.ofSeconds(15));
      script.crashOwner("a");
    }
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("SINGLE_OWNER");
    script.simulation.getNetwork().healAll();
    assertThat(script.get("a")).contains("value");
    script.simulation.runFor(Duration.ofSeconds(5));
    script.crashOwner("a");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void reportsUnservedRegionInCheckAfterTimeWithoutLiveOwner() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    addFileServers(script).forEach(fileServer -> script.partitionNode(fileServer, servers));
    servers.forEach(server -> server.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(45));

    servers.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("SINGLE_OWNER");
  }

  @Test
  void reportsNoUnservedRegionInCheckOnceItServes() {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.forEach(server -> server.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(45));

    servers.forEach(Node::start);

    assertThat(script.get("a")).contains("value");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void keepsMasterWhoseLogStallsIfStandbySharesPartition() {
    ScriptedCluster script = startCluster();
    List<Node> masters = script.cluster.getNodes(Node.Role.MASTER);

    addFileServers(script).forEach(fileServer -> script.partitionNode(fileServer, masters));
    script.simulation.runFor(Duration.ofSeconds(45));

    assertThat(script.listRegions()).hasSize(1);
  }

  @Test
  void keepsMasterWhenFileServerStopsIfStandbySharesPartition() {
    ScriptedCluster script = startCluster();
    Node master = script.cluster.getActiveMaster();
    Node owner = script.findOwner("a");
    for (Node fileServer : addFileServers(script)) {
      script.partitionNode(fileServer, script.cluster.getNodes(Node.Role.MASTER));
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    owner.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(45));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);

    script.cluster.getNodes(Node.Role.FILE_SERVER).getLast().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(5));

    Node laterMaster = script.cluster.getActiveMaster();
    assertThat(laterMaster).isEqualTo(master);
  }

  @Test
  void servesFlushedRegionOutsideRackOfItsFiles() {
    ScriptedCluster script = startCluster();

    separateOwnerFromFlushedFile(script);

    assertEveryServerCanServe(script);
  }

  /** See journal/decisions/relayed-file-calls.md. */
  @Test
  void movesFlushedRegionToRackOfItsFilesWithoutRelay() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    Node firstOwner = script.findOwner("a");

    separateOwnerFromFlushedFile(script);

    assertThat(script.findOwner("a")).isNotEqualTo(firstOwner);
    assertThat(script.get("a")).contains("value");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  /** The second rack is the worse connected one for minutes, which must not count for ever. */
  @Test
  void movesFlushedRegionToRackThatWasPartitionedFirst() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    Node firstOwner = script.findOwner("a");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));

    separateOwnerFromOldFileServers(script, /* secondRackLead= */ Duration.ofMinutes(2));
    script.simulation.runFor(Duration.ofSeconds(90));

    assertThat(script.findOwner("a")).isNotEqualTo(firstOwner);
    assertThat(script.get("a")).contains("value");
  }

  /** The flush of a move would write the new row to file servers that no target reaches. */
  @Test
  @Tag("expected-failure")
  void movesRegionWithRowsInBothRacksWithoutRelay() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    Node firstOwner = script.findOwner("a");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));

    separateOwnerFromOldFileServers(script, Duration.ZERO);
    script.put("b", "value");
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(firstOwner);
    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .contains("has no intact replica within the reach of its owner " + firstOwner.getName());
    script.simulation.getNetwork().healAll();
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void movesFlushedRegionWithoutLinkBetweenRegionServers() {
    ScriptedCluster script = startCluster();
    script.dropRelayedCalls();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    script.partitionNode(servers.getFirst(), servers.subList(1, 3));

    separateOwnerFromFlushedFile(script);

    assertThat(script.findOwner("a")).isNotEqualTo(servers.getFirst());
    assertThat(script.get("a")).contains("value");
    script.put("a", "new value");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void takesOverInRackOfLog(int remoteServerIndex) {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    // A follower in the first rack would get the region in any case.
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.PREPARE_TAKEOVER));
    separateServerFromFirstRack(script, servers.get(remoteServerIndex), addFileServers(script));
    script.simulation.runFor(Duration.ofSeconds(25));

    servers.getFirst().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.findOwner("a")).isEqualTo(servers.get(3 - remoteServerIndex));
    assertThat(script.get("a")).contains("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reassignsRegionWhoseNewOwnerCannotReadLog(boolean restartsMasters) {
    ScriptedCluster script = startBlockedReplay();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    if (restartsMasters) {
      script.cluster.getNodes(Node.Role.MASTER).forEach(master -> master.getProcess().kill());
      script.cluster.getNodes(Node.Role.MASTER).forEach(Node::start);
    }

    servers.getLast().start();
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(servers.getLast());
    assertThat(script.get("a")).contains("value");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  /** The segment has two copies, but its record also lists file servers of the other rack. */
  @Test
  void takesOverInRackOfTwoFileServers() {
    ScriptedCluster script = startSmallRacks();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    script.put("b", "value");
    servers.getLast().getProcess().kill();

    servers.getFirst().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(20));
    servers.getLast().start();
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(servers.getLast());
    assertThat(script.scanValues(ScriptedCluster.TABLE)).hasSize(2);
  }

  @Test
  void returnsRegionToRackWithBothCopiesOfItsFile() {
    ScriptedCluster script = startSmallRacks();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    script.put("b", "value");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    script.simulation.runFor(Duration.ofSeconds(30));

    script.moveRegion("a", servers.get(1));
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isNotEqualTo(servers.get(1));
    assertThat(script.get("a")).contains("value");
  }

  /** Each rack has two file servers, and the second has the second region server. */
  private static ScriptedCluster startSmallRacks() {
    ScriptedCluster script = startCluster();
    script.cluster.addNode(Node.Role.FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(20));
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    var firstRack =
        List.of(servers.getFirst(), servers.getLast(), fileServers.get(0), fileServers.get(1));
    fileServers.subList(2, 4).forEach(it -> script.partitionNode(it, firstRack));
    script.partitionNode(servers.get(1), fileServers.subList(0, 2));
    script.simulation.runFor(Duration.ofSeconds(30));
    return script;
  }

  /** The takeover precedes the reports of the partition. */
  @Test
  void reassignsRegionsOfServerThatFailsAtStartOfPartition() {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    List<String> keys = List.of("b", "c", "d");
    keys.forEach(script::splitAt);
    keys.forEach(key -> script.put(key, "value"));
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.PREPARE_TAKEOVER));
    separateServerFromFirstRack(script, servers.get(1), addFileServers(script));

    servers.getFirst().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.scanValues(ScriptedCluster.TABLE)).hasSize(4);
  }

  /** The second owner has claimed the region, so its log counts although it has only other rows. */
  @Test
  @Tag("expected-failure")
  void opensRegionWhoseOwnersFailInBothRacks() {
    ScriptedCluster script = startBlockedReplay();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    script.await(
        script.admin.createTable(
            TableDefinition.create("other").withFamily(ScriptedCluster.FAMILY)));
    script.await(
        script
            .createClient()
            .getAsyncTable("other")
            .put("a", ScriptedCluster.FAMILY, "q", "value"));

    servers.get(1).getProcess().kill();
    servers.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("SINGLE_OWNER");
    script.simulation.getNetwork().healAll();
    assertThat(script.get("a")).contains("value");
  }

  /** The replay ends while the commit of the reassignment is on its way. */
  @Test
  void servesNoRegionDuringItsReassignment() {
    ScriptedCluster script = startBlockedReplay();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    SimulatedNetwork network = script.simulation.getNetwork();
    Predicate<NetworkRule.Message> isCommit =
        NetworkRule.matchRequests(ClusterMethods.COMMIT)
            .and(message -> message.source().host().equals(servers.get(1).getAddress().host()));
    NetworkRule firstRule = network.dropMessages(isCommit);
    servers.getLast().start();
    script.simulation.runUntil(() -> firstRule.getMatchCount() > 0, Duration.ofMinutes(1));
    network.healAll();
    NetworkRule secondRule = network.dropMessages(isCommit);
    script.simulation.runFor(Duration.ofSeconds(20));

    CompletableFuture<?> put = script.table.put("b", ScriptedCluster.FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(2));
    secondRule.remove();
    script.await(put);
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(script.findOwner("a")).isEqualTo(servers.getLast());
    assertThat(script.scanValues(ScriptedCluster.TABLE)).hasSize(2);
  }

  @Test
  void rejectsReassignmentThatArrivesAfterRegionHasServed() {
    ScriptedCluster script = startBlockedReplay();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    SimulatedNetwork network = script.simulation.getNetwork();
    NetworkRule rule =
        network.delayMessages(
            NetworkRule.matchRequests(ClusterMethods.REASSIGN_REGION), Duration.ofSeconds(9));
    servers.getLast().start();
    script.simulation.runUntil(() -> rule.getMatchCount() > 0, Duration.ofMinutes(1));

    network.healAll();
    // After a flush, the record itself would rule the reassignment out.
    NetworkRule lostFlushes =
        network.dropMessages(NetworkRule.matchRequests(FileMethods.STORE_FILE_WRITER.create()));
    script.put("b", "value");
    script.simulation.runFor(Duration.ofSeconds(10));
    lostFlushes.remove();
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(script.findOwner("a")).isEqualTo(servers.get(1));
    assertThat(script.scanValues(ScriptedCluster.TABLE)).hasSize(2);
  }

  /** Leaves the region with the second server, in another rack than the log. No other one runs. */
  private static ScriptedCluster startBlockedReplay() {
    ScriptedCluster script = startCluster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    separateServerFromFirstRack(script, servers.get(1), addFileServers(script));
    servers.getLast().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(25));
    servers.getFirst().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(10));
    return script;
  }

  /** The second rack has {@code server} and the three newest file servers. */
  private static void separateServerFromFirstRack(
      ScriptedCluster script, Node server, List<Node> oldFileServers) {
    var firstRack = new ArrayList<>(script.cluster.getNodes(Node.Role.REGION_SERVER));
    firstRack.remove(server);
    firstRack.addAll(oldFileServers);
    script.partitionNode(server, firstRack);
    for (Node fileServer : script.cluster.getNodes(Node.Role.FILE_SERVER).subList(3, 6)) {
      script.partitionNode(fileServer, firstRack);
    }
  }

  private static void separateOwnerFromFlushedFile(ScriptedCluster script) {
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    separateOwnerFromOldFileServers(script, Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(90));
  }

  private static void separateOwnerFromOldFileServers(
      ScriptedCluster script, Duration secondRackLead) {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    List<Node> oldFileServers = addFileServers(script);
    List<Node> newFileServers =
        List.copyOf(script.cluster.getNodes(Node.Role.FILE_SERVER)).subList(3, 6);
    script.cluster.addNode(Node.Role.FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(20));
    Node lastFileServer = script.cluster.getNodes(Node.Role.FILE_SERVER).getLast();

    servers.subList(1, 3).forEach(it -> script.partitionNode(it, newFileServers));
    script.simulation.runFor(secondRackLead);
    script.partitionNode(servers.getFirst(), List.of(lastFileServer));
    for (Node fileServer : oldFileServers) {
      script.partitionNode(servers.getFirst(), List.of(fileServer));
      script.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  /** Each owner reads the files that the earlier ones have flushed. */
  private static void assertEveryServerCanServe(ScriptedCluster script) {
    assertThat(script.get("a")).contains("value");
    var expectedValues = new ArrayList<>(List.of("value"));
    for (Node server : script.cluster.getNodes(Node.Role.REGION_SERVER).reversed()) {
      script.moveRegion("a", server);
      script.put(server.getName(), "value");
      expectedValues.add("value");
      script.await(script.admin.flushTable(ScriptedCluster.TABLE));
      assertThat(script.findOwner("a")).isEqualTo(server);
      assertThat(script.scanValues(ScriptedCluster.TABLE)).isEqualTo(expectedValues);
    }
  }

  /** Doubles the file servers, and returns the earlier ones, which hold every file. */
  private static List<Node> addFileServers(ScriptedCluster script) {
    List<Node> oldFileServers = List.copyOf(script.cluster.getNodes(Node.Role.FILE_SERVER));
    oldFileServers.forEach(_ -> script.cluster.addNode(Node.Role.FILE_SERVER));
    script.simulation.runFor(Duration.ofSeconds(20));
    return oldFileServers;
  }

  /** The first of three region servers owns the only region. There are three file servers. */
  private static ScriptedCluster startCluster() {
    var cluster =
        new SimulatedCluster(
            new Simulation(1),
            Map.of("master.balancer-enabled", "false"),
            /* fileServerCount= */ 3);
    cluster.resizeRegionServers(3);
    var script = new ScriptedCluster(cluster);
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.moveRegion("a", cluster.getNodes(Node.Role.REGION_SERVER).getFirst());
    script.put("a", "value");
    return script;
  }
}
