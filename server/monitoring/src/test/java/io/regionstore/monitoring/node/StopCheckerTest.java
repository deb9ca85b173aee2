package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.PortProbeResponse;
import io.regionstore.protocol.CheckNodeStopRequest;
import io.regionstore.protocol.NodeStopCheck;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StopCheckerTest extends NodeClusterFixture {
  private static final String UNVERIFIED_PORTS_REASON =
      "coordinator-3 does not report whether it reaches the other coordinators' ports";

  @Test
  void allowsStopOfAnyNodeOfHealthyCluster() {
    for (String nodeName : NODE_NAMES) {
      assertThat(listReasons(nodeName)).as(nodeName).isEmpty();
      simulation.runFor(OperatorMethods.STOP_RESERVATION_TIME);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "file-server", "master", "region-server"})
  void allowsOnlyOneOfTwoConcurrentStops(String role) {
    List<NodeStopCheck> checks =
        await(Futures.collectAll(List.of(checkStop(role + "-1"), checkStop(role + "-2"))));

    assertThat(checks).map(NodeStopCheck::getReasonsCount).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void reservesStopWithinItsRoleUntilNodeHasRestarted() {
    assertThat(listReasons("file-server-1")).isEmpty();

    assertThat(listReasons("file-server-2"))
        .containsExactly("a check in the last 30 s has reserved the stop of file-server-1");
    assertThat(listReasons("file-server-1")).isEmpty();
    assertThat(listReasons("master-1")).isEmpty();

    killNode("file-server-1");
    startNode("file-server-1");
    runForSeconds(10);
    assertThat(listReasons("file-server-2")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "coordinator-1, coordinator-2, '1 other coordinator processes are ready, and 2 must be'",
    "file-server-1, file-server-2, '2 other file-server processes are ready, and 3 must be'",
    "master-1, master-2, '0 other master processes are ready, and 1 must be'",
    "region-server-1, region-server-2, '0 other region-server processes are ready, and 1 must be'"
  })
  void refusesStopWhileHeartbeatOfStoppedPeerIsStillListed(
      String nodeName, String peerName, String expectedReason) {
    killNode(peerName);

    assertThat(listReasons(nodeName))
        .containsExactly(expectedReason + " (not ready: " + peerName + ")");

    runForSeconds(5);
    assertThat(listReasons(peerName)).isEmpty();
    startNode(peerName);
    runForSeconds(5);
    assertThat(listReasons(nodeName)).isEmpty();
  }

  @Test
  void refusesStopOfOneOfLastTwoFileServersWithSpace() {
    for (String name : List.of("file-server-3", "file-server-4")) {
      disksByName.get(name).setCapacityBytes(disksByName.get(name).getUsedBytes());
    }
    runForSeconds(10);

    assertThat(listReasons("file-server-1"))
        .containsExactly("the other file servers have space in fewer than 2 failure domains");
    assertThat(listReasons("file-server-3")).isEmpty();
  }

  @Test
  void ignoresFileServerThatIsDeclaredLost() {
    killNode("file-server-4");
    await(admin.declareNodeLost("file-server-4"));

    assertThat(listReasons("file-server-1")).isEmpty();
  }

  @Test
  void refusesStopOfActiveMasterThatCompletesClockMajority() {
    for (String name : List.of("region-server-2", "file-server-4", "file-server-3")) {
      killNode(name);
      runForSeconds(15);
    }

    assertThat(listReasons("master-1"))
        .singleElement()
        .asString()
        .contains("no majority of the hosts' clocks", "file-server-3");

    startNode("region-server-2");
    runForSeconds(5);
    assertThat(listReasons("master-1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"master-1, master-2", "region-server-1", "file-server-2"})
  void refusesStopOfOnlyCoordinatorThatServersReach(String serverNames) {
    for (String name : serverNames.split(", ", -1)) {
      for (String coordinatorName : COORDINATORS.subList(1, 3)) {
        simulation
            .getNetwork()
            .partition(
                Simulation.getDefaultAddress(name),
                processesByName.get(coordinatorName).getAddress());
      }
    }
    runForSeconds(5);

    assertThat(listReasons("coordinator-1"))
        .singleElement()
        .asString()
        .startsWith("no other coordinator is known to get heartbeats from")
        .contains(serverNames);
    // The first region server runs the check.
    assertThat(listReasons("coordinator-2"))
        .isEqualTo(
            serverNames.equals("region-server-1") ? List.of(UNVERIFIED_PORTS_REASON) : List.of());
  }

  @Test
  void refusesStopIfPortProbeTimesOut() {
    processesByName
        .get("coordinator-3")
        .getContext()
        .transport()
        .serve(CoordinatorAdmin.PROBE_PEER_PORTS, _ -> new CompletableFuture<>());

    assertThat(listReasons("coordinator-1")).containsExactly(UNVERIFIED_PORTS_REASON);
  }

  /** Coordinators of 0.4.0 have no probe, and a refusal would block their rolling upgrade. */
  @Test
  @Tag("expected-failure")
  void refusesStopIfCoordinatorsOfEarlierReleaseReachOnlyEachOthersRpcPort() {
    blockZooKeeperPorts();

    assertThat(listReasons("coordinator-1")).isEmpty();
  }

  /** In the other tests, the coordinators lack the probe, as those of 0.4.0 do. */
  @Test
  void refusesStopIfOtherCoordinatorsReachOnlyEachOthersRpcPort() {
    COORDINATORS.forEach(this::servePortProbe);
    blockZooKeeperPorts();

    int port = Simulation.getDefaultAddress("coordinator-2").port() + 1;
    assertThat(listReasons("coordinator-1"))
        .containsExactlyInAnyOrder(
            "coordinator-2 cannot connect to port " + port + " of coordinator-3",
            "coordinator-3 cannot connect to port " + port + " of coordinator-2");
    assertThat(listReasons("coordinator-2")).isEmpty();
  }

  @Test
  void refusesStopWhileAnotherNodeIsWarmingUp() {
    areIdleServicesWarmingUp = true;

    assertThat(listReasons("coordinator-1"))
        .containsExactlyInAnyOrder("coordinator-2 is warming up", "coordinator-3 is warming up");
  }

  @Test
  void rejectsUnknownName() {
    assertThat(simulation.awaitFailure(checkStop("nobody"), Duration.ofMinutes(1)).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  /** Passes only the RPC port between the second and the third coordinator. */
  private void blockZooKeeperPorts() {
    List<Address> rpcAddresses =
        COORDINATORS.subList(1, 3).stream()
            .map(name -> processesByName.get(name).getAddress())
            .toList();
    List<String> hosts = rpcAddresses.stream().map(Address::host).toList();
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                hosts.contains(message.source().host())
                    && hosts.contains(message.destination().host())
                    && !rpcAddresses.contains(message.destination()));
    runForSeconds(5);
  }

  /** Probes the peer's quorum port in the simulated network, where no process listens on it. */
  private void servePortProbe(String coordinatorName) {
    Transport transport = processesByName.get(coordinatorName).getContext().transport();
    transport.serve(
        CoordinatorAdmin.PROBE_PEER_PORTS,
        request -> {
          Address peer = Address.parse(request.getAddress());
          var address = new Address(peer.host(), peer.port() + 1);
          return LivenessProbe.sendProbe(transport, address, CoordinatorAdmin.PEER_CALL_TIMEOUT)
              .handle(
                  (_, failure) ->
                      StoreException.getCode(failure) == ErrorCode.CONNECTION_REFUSED
                          ? PortProbeResponse.getDefaultInstance()
                          : PortProbeResponse.newBuilder()
                              .addUnreachablePorts(address.port())
                              .build());
        });
  }

  private List<String> listReasons(String nodeName) {
    return await(checkStop(nodeName)).getReasonsList();
  }

  private CompletableFuture<NodeStopCheck> checkStop(String nodeName) {
    return callSeed(
        OperatorMethods.CHECK_NODE_STOP,
        CheckNodeStopRequest.newBuilder().setName(nodeName).build());
  }
}
