package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CheckNodeStopRequest;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing heartbeat authorizes nothing while its node may only be paused or cut off. */
class PartitionedViewTest extends NodeClusterFixture {
  private static final List<String> FIRST_HOST_NAMES =
      NODE_NAMES.stream().filter(name -> name.endsWith("-1")).toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noServerAllowsStopThatEndsServiceOfMajority(boolean isRefusing) {
    partitionFirstHost(isRefusing);

    for (String server : List.of("master-1", "region-server-1", "master-2", "region-server-2")) {
      for (String name : List.of("coordinator-2", "file-server-2", "master-2", "region-server-2")) {
        assertThat(listReasons(server, name)).as("%s, asked about %s", server, name).isNotEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void minorityListsNoNodeAsDownAndDeclaresNoneLost(boolean isRefusing) {
    partitionFirstHost(isRefusing);

    assertThat(await(callSeed(AdminMethods.LIST_NODES, Empty.getDefaultInstance())).getNodesList())
        .filteredOn(node -> !FIRST_HOST_NAMES.contains(node.getIdentity().getName()))
        .extracting(NodeSummary::getState)
        .containsOnly(NodeSummary.State.UNKNOWN);
    DeclareNodeLostRequest request =
        DeclareNodeLostRequest.newBuilder().setName("coordinator-2").build();
    assertThat(
            simulation.awaitFailure(
                callSeed(AdminMethods.DECLARE_NODE_LOST, request), Duration.ofMinutes(1)))
        .hasMessageContaining("cannot verify that node 'coordinator-2' is down");
  }

  @Test
  void refusesStopOfPausedNodeWhilePeerIsDown() {
    killNode("coordinator-1");
    killNode("file-server-1");
    processesByName.get("file-server-2").pause();
    runForSeconds(6);

    assertThat(listReasons("master-1", "file-server-2")).isNotEmpty();
    assertThat(listReasons("master-1", "file-server-1")).isEmpty();
    assertThat(listReasons("master-1", "coordinator-1")).isEmpty();
  }

  @Test
  void reservesStopOfPausedNodeThatResumes() {
    processesByName.get("file-server-2").pause();
    runForSeconds(6);
    assertThat(listReasons("master-1", "file-server-2")).isEmpty();

    processesByName.get("file-server-2").resume();
    runForSeconds(5);

    assertThat(listReasons("master-1", "file-server-1"))
        .containsExactly("a check in the last 30 s has reserved the stop of file-server-2");
    runForSeconds(30);
    assertThat(listReasons("master-1", "file-server-1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReservationOfPausedNodeAfterCheckOfPeer(boolean hasPeerExited) {
    startNode("region-server-3");
    runForSeconds(10);
    processesByName.get("region-server-2").pause();
    runForSeconds(6);
    assertThat(listReasons("master-1", "region-server-2")).isEmpty();
    if (hasPeerExited) {
      killNode("region-server-3");
      runForSeconds(6);
    }
    assertThat(listReasons("master-1", "region-server-3")).isEmpty();
    if (!hasPeerExited) {
      killNode("region-server-3");
    }

    startNode("region-server-3");
    processesByName.get("region-server-2").resume();
    runForSeconds(10);

    assertThat(listReasons("master-1", "region-server-1"))
        .containsExactly("a check in the last 30 s has reserved the stop of region-server-2");
    runForSeconds(30);
    assertThat(listReasons("master-1", "region-server-1")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void refusesStopOfMasterWhoseStandbyIsCutOffFromServers(
      boolean dropsOutgoing, boolean dropsIncoming) {
    boolean isFirstActive = !mastersByName.get("master-1").listClockVoters().isEmpty();
    String activeName = isFirstActive ? "master-1" : "master-2";
    Address standby = getAddress(isFirstActive ? "master-2" : "master-1");
    for (String name : List.of("region-server-1", "region-server-2")) {
      if (dropsOutgoing) {
        simulation.getNetwork().dropConnections(standby, getAddress(name));
      }
      if (dropsIncoming) {
        simulation.getNetwork().dropConnections(getAddress(name), standby);
      }
    }
    runForSeconds(6);

    assertThat(listReasons(activeName, activeName)).isNotEmpty();
    simulation.getNetwork().healAll();
    runForSeconds(6);
    assertThat(listReasons(activeName, activeName)).isEmpty();
  }

  @Test
  void refusesStopOfMasterWhoseStandbyIsCutOffFromFileServers() {
    boolean isFirstActive = !mastersByName.get("master-1").listClockVoters().isEmpty();
    String activeName = isFirstActive ? "master-1" : "master-2";
    Address standby = getAddress(isFirstActive ? "master-2" : "master-1");
    NODE_NAMES.stream()
        .filter(name -> name.startsWith("file-server"))
        .forEach(name -> simulation.getNetwork().partition(standby, getAddress(name)));
    runForSeconds(6);

    assertThat(listReasons(activeName, activeName))
        .singleElement()
        .asString()
        .startsWith("0 other master processes are ready");
    simulation.getNetwork().healAll();
    runForSeconds(6);
    assertThat(listReasons(activeName, activeName)).isEmpty();
  }

  @Test
  void refusesStopOfCoordinatorThatConnectsOtherTwo() {
    simulation.getNetwork().partition(getAddress("coordinator-2"), getAddress("coordinator-3"));
    runForSeconds(6);

    assertThat(listReasons("master-1", "coordinator-1"))
        .containsExactly(
            "coordinator-2 gets no heartbeats from coordinator-3",
            "coordinator-3 gets no heartbeats from coordinator-2");
    assertThat(listReasons("master-1", "coordinator-2")).isEmpty();
  }

  @Test
  void reservesStopOfRunningNodeThatRefusesConnections() {
    Address address = getAddress("file-server-2");
    for (String peer : NODE_NAMES.stream().filter(it -> !it.equals("file-server-2")).toList()) {
      simulation.getNetwork().refuseConnections(address, getAddress(peer));
      simulation.getNetwork().refuseConnections(getAddress(peer), address);
    }
    runForSeconds(6);
    assertThat(listReasons("master-1", "file-server-2")).isEmpty();

    simulation.getNetwork().healAll();
    runForSeconds(5);

    assertThat(listReasons("master-1", "file-server-1"))
        .containsExactly("a check in the last 30 s has reserved the stop of file-server-2");
    runForSeconds(30);
    assertThat(listReasons("master-1", "file-server-1")).isEmpty();
  }

  private void partitionFirstHost(boolean isRefusing) {
    for (String name : FIRST_HOST_NAMES) {
      simulation.getCoordination().partition(getAddress(name));
      for (String peer :
          NODE_NAMES.stream().filter(it -> !FIRST_HOST_NAMES.contains(it)).toList()) {
        if (isRefusing) {
          simulation.getNetwork().refuseConnections(getAddress(name), getAddress(peer));
          simulation.getNetwork().refuseConnections(getAddress(peer), getAddress(name));
        } else {
          simulation.getNetwork().partition(getAddress(name), getAddress(peer));
        }
      }
    }
    runForSeconds(12);
  }

  private Address getAddress(String nodeName) {
    return processesByName.get(nodeName).getAddress();
  }

  private List<String> listReasons(String serverName, String nodeName) {
    CheckNodeStopRequest request = CheckNodeStopRequest.newBuilder().setName(nodeName).build();
    return await(callServer(serverName, OperatorMethods.CHECK_NODE_STOP, request)).getReasonsList();
  }
}
