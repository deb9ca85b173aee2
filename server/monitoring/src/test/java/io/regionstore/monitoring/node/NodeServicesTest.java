package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.NodeInfo;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node commands, and the waits that they report. */
class NodeServicesTest extends NodeClusterFixture {
  @Test
  void dropsDisplacedRecordOfEarlierRelease() {
    var registry =
        new NodeRegistry(processesByName.get("master-1").getContext().coordinationStore());
    NodeRecord displaced =
        NodeRecord.newBuilder()
            .setIdentity(NodeIdentity.newBuilder().setName("gateway-9").setRole(NodeRole.GATEWAY))
            .setIsDisplaced(true)
            .build();

    await(
        registry.updateRecords(
            records ->
                CompletableFuture.completedFuture(
                    Stream.concat(records.stream(), Stream.of(displaced)).toList())));

    assertThat(listNodeNames()).containsExactlyElementsOf(NODE_NAMES);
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
  void reportsUnknownOutcomeOfDeclarationThatIsPartlyStored() {
    String path = "/file-service/servers/file-server-4";
    var coordination = simulation.getCoordination();
    killNode("file-server-4");
    int version = coordination.read(path).orElseThrow().version();
    var declaration =
        simulation
            .startProcess("caller")
            .getContext()
            .transport()
            .call(
                Simulation.getDefaultAddress("master-1"),
                AdminMethods.DECLARE_NODE_LOST,
                DeclareNodeLostRequest.newBuilder().setName("file-server-4").build(),
                Duration.ofMinutes(1));
    simulation.runUntil(
        () -> coordination.read(path).orElseThrow().version() > version, Duration.ofMinutes(1));

    coordination.setAvailable(false);

    assertThat(simulation.awaitFailure(declaration, Duration.ofSeconds(30)).getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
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
        .filteredOn(node -> node.state().equals("unknown"))
        .extracting(NodeInfo::name)
        .containsExactly("file-server-4", "coordinator-1", "coordinator-2");
    assertThat(await(admin.checkCluster()).violations().getFirst())
        .contains("no quorum", "[coordinator-1, coordinator-2]");
    startNode("coordinator-2");
    assertThat(getNode("file-server-4").state()).isEqualTo("down");
    assertThatThrownBy(() -> await(admin.declareNodeLost("file-server-4")))
        .hasMessageContaining("must have a quorum");
  }

  @Test
  void checkReportsLostQuorumOfRunningCoordinators() {
    removeQuorum();
    runForSeconds(1);
    assertThat(simulation.await(admin.checkCluster(), Duration.ofSeconds(15)).violations())
        .anyMatch(violation -> violation.contains("coordinator-1 is not ready"));
  }

  @Test
  void checkEndsIfOnlyMasterReachesNoCoordinationStore() {
    killNode("master-2");
    runForSeconds(10);
    simulation.getCoordination().setAvailable(false);
    assertThat(simulation.await(admin.checkCluster(), Duration.ofSeconds(15)).violations())
        .singleElement()
        .asString()
        .contains("AVAILABLE", "master-1", "coordinators");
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
        .allMatch(node -> node.state().equals("unknown"));
    assertThatThrownBy(() -> await(admin.declareNodeLost("region-server-2")))
        .hasMessageContaining("cannot verify");
  }

  /** The test removes the start times as a master of 0.4.0 does. */
  @Test
  void restoresRemovedStartTimesRarely() {
    var registry =
        new NodeRegistry(processesByName.get("region-server-1").getContext().coordinationStore());
    int restorationCount = 0;
    for (int second = 0; second < 20; second++) {
      await(
          registry
              .updateRecords(
                  records ->
                      CompletableFuture.completedFuture(
                          records.stream()
                              .map(it -> it.toBuilder().clearStartNanos().build())
                              .toList()))
              .exceptionally(_ -> null));
      runForSeconds(1);
      restorationCount +=
          await(registry.readRecords()).stream().anyMatch(it -> it.getStartNanos() != 0) ? 1 : 0;
    }
    assertThat(restorationCount).isLessThanOrEqualTo(2);

    runForSeconds(35);
    assertThat(await(registry.readRecords())).anyMatch(record -> record.getStartNanos() != 0);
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
    var liveness = new Liveness(Map.of(), Map.of(), /* isComplete= */ true, 3, List.of());
    assertThat(NodeRecorder.applyLiveness(records, liveness, Long.MAX_VALUE))
        .hasSize(records.size() - 1)
        .doesNotContain(records.get(1));
  }
}
