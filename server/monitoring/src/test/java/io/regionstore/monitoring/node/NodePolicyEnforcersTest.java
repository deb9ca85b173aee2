package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.DeploymentRecord;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.GatewaySocket;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.security.AccessControl;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodePolicyEnforcersTest extends NodeClusterFixture {
  private static final Address SHARED_ADDRESS = Simulation.getDefaultAddress("shared");

  private record StartedGateway(SimulatedProcess process, NodePolicyEnforcers enforcers) {}

  @Test
  void namesRunningProcessWithOlderVersion() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 2L));
    policyVersionsByName.put("region-server-2", 1L);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
    assertThatThrownBy(() -> awaitVersion(2)).hasMessageContaining("[region-server-2]");
  }

  @Test
  void waitsForPausedProcessUntilItIsDeclaredLostButNotForStoppedOne() {
    processesByName.get("region-server-2").pause();
    killNode("file-server-4");
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[region-server-2]");

    await(admin.declareNodeLost("region-server-2"));
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForRegisteredProcessThatHasSentNoHeartbeat() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    SimulatedProcess gateway = simulation.startProcess("gateway-1");
    NodeIdentity identity =
        NodeIdentity.newBuilder()
            .setName("gateway-1")
            .setRole(NodeRole.GATEWAY)
            .setAddress(gateway.getAddress().toString())
            .build();
    await(new NodePolicyEnforcers(gateway.getContext(), identity).registerProcess());

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");
  }

  @Test
  void refusedConnectionProvesNothingAboutLoopbackAddressOfAnotherMachine() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    NodeIdentity identity =
        NodeIdentity.newBuilder()
            .setName("gateway-1")
            .setRole(NodeRole.GATEWAY)
            .setAddress("127.0.0.1:7440")
            .setLoopbackScope("other machine")
            .build();
    await(
        new NodePolicyEnforcers(simulation.startProcess("gateway-1").getContext(), identity)
            .registerProcess());

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");
  }

  @Test
  void waitsForUnconfirmedProcessWithNameOfAnother() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    SimulatedProcess duplicate = simulation.startProcess("duplicate");
    NodeIdentity identity =
        NodeIdentity.newBuilder()
            .setName("region-server-2")
            .setRole(NodeRole.REGION_SERVER)
            .setAddress(duplicate.getAddress().toString())
            .build();
    await(new NodePolicyEnforcers(duplicate.getContext(), identity).registerProcess());

    assertThatThrownBy(() -> awaitVersion(1))
        .hasMessageContaining("[region-server-2@" + duplicate.getAddress() + "]");
  }

  @ParameterizedTest
  @CsvSource({
    "gateway, gateway-1", "gateway, gateway-3",
    "master, master-2", "master, master-3",
    "region-server, region-server-2", "region-server, region-server-3"
  })
  void waitsForEachProcessOfOneNameUntilItIsDeclaredLost(String role, String pausedName) {
    startNode("gateway-1");
    String serverName = role.equals("gateway") ? "gateway-1" : role + "-2";
    startNode(role + "-3", serverName);
    processesByName.keySet().forEach(name -> policyVersionsByName.put(name, 1L));
    policyVersionsByName.put(pausedName, 0L);
    runForSeconds(5);
    assertThat(listNodeNames()).filteredOn(serverName::equals).hasSize(2);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[" + serverName);

    processesByName.get(pausedName).pause();
    runForSeconds(10);

    String displacedName = serverName + "@" + Simulation.getDefaultAddress(pausedName);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[" + displacedName + "]");
    await(admin.declareNodeLost(displacedName));
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
    assertThat(getNode(serverName).state()).isEqualTo("live");

    processesByName.get(pausedName).resume();
    runForSeconds(5);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[" + displacedName + "]");
    assertThatThrownBy(() -> await(admin.declareNodeLost(displacedName)))
        .hasMessageContaining("is running");
  }

  @Test
  void keepsClockVoteOfNameAfterDisplacedProcessIsDeclaredLost() {
    registerProcess("duplicate", createIdentity("file-server-4", "duplicate"));
    runForSeconds(5);

    await(admin.declareNodeLost("file-server-4@" + Simulation.getDefaultAddress("duplicate")));

    for (int i = 0; i < 100; i++) {
      simulation.runFor(Duration.ofMillis(50));
      assertThat(listClockVoterNames()).contains("file-server-4");
    }
  }

  @Test
  void ignoresStoppedPredecessorWhoseMachineBecomesUnreachable() {
    startNode("gateway-1");
    runForSeconds(5);
    killNode("gateway-1");
    startNode("gateway-2", "gateway-1");
    registerProcess("registrar", createIdentity("gateway-1", "gateway-2"));
    processesByName.keySet().forEach(name -> policyVersionsByName.put(name, 1L));
    runForSeconds(15);

    simulation.getNetwork().isolate(Simulation.getDefaultAddress("gateway-1"));

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForLoopbackAddressOfAnotherHostButNotOfEarlierBoot() {
    NodeIdentity.Builder identity = createIdentity("gateway-1", "gateway-1").toBuilder();
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    String address = identity.getAddress();
    registerProcess("a-1", identity.setLoopbackHostName("a").setLoopbackScope("1 net").build());
    registerProcess("b-1", identity.setLoopbackHostName("b").setLoopbackScope("2 net").build());
    registerProcess("b-2", identity.setLoopbackScope("2 other-net").build());
    registerProcess("b-3", identity.setLoopbackScope("3 net").setAddress("gateway-1:1").build());

    assertThatThrownBy(() -> awaitVersion(1))
        .hasMessageContaining("[gateway-1, gateway-1@" + address + "@a]");
  }

  @Test
  void ignoresProcessesOfOriginalInCopyOfCluster() {
    serveDeployment(registerOriginalAndChangeDeployment(), /* deploymentId= */ 1);
    startRegisteredGateway("gateway-2", "gateway-1");
    policyVersionsByName.put("gateway-2", 1L);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));

    processesByName.get("gateway-2").pause();
    runForSeconds(5);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForProcessOfEarlierReleaseWhoseNameIsTaken(boolean isHeartbeatFirst) {
    NodeIdentity oldIdentity = createIdentity("gateway-1", "old-gateway");
    SimulatedProcess oldGateway = simulation.startProcess("old-gateway");
    storeRecordOfEarlierRelease(oldIdentity);
    if (isHeartbeatFirst) {
      startNode("gateway-1");
      runForSeconds(5);
    }
    registerProcess("registrar", createIdentity("gateway-1", "gateway-1"));
    if (!isHeartbeatFirst) {
      startNode("gateway-1");
    }
    processesByName.keySet().forEach(name -> policyVersionsByName.put(name, 1L));

    assertThatThrownBy(() -> awaitVersion(1))
        .hasMessageContaining("[gateway-1@" + oldIdentity.getAddress() + "]");

    oldGateway.kill();
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host"})
  void ignoresLoopbackProcessOfEarlierReleaseAfterUpgradeAtItsAddress(String hostName) {
    storeRecordOfEarlierRelease(createIdentity("gateway-1", "gateway-1"));

    startLoopbackGateway("gateway-1", hostName, "1 net");

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @CsvSource({"0, gateway-1", "5, gateway-1", "0, gateway-3", "5, gateway-3"})
  void ignoresStoppedProcessesWhoseAddressesAreTaken(int downtimeSeconds, String secondName) {
    startRegisteredGateway("gateway-1", "gateway-1");
    startRegisteredGateway("gateway-2", "gateway-2");
    runForSeconds(5);
    killNode("gateway-1");
    killNode("gateway-2");
    runForSeconds(downtimeSeconds);

    startRegisteredGateway("gateway-1", "gateway-2");
    startRegisteredGateway("gateway-2", secondName);
    runForSeconds(10);
    processesByName.keySet().forEach(name -> policyVersionsByName.put(name, 1L));

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:7440", "localhost:7440", "[::1]:7440"})
  void waitsForLoopbackGatewayOfEarlierReleaseOnUnknownMachine(String address) {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    storeRecordOfEarlierRelease(
        createIdentity("gateway-1", "gateway-1").toBuilder().setAddress(address).build());
    simulation.startProcess("closed-port", Address.parse(address), new Settings(Map.of())).kill();

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");

    await(admin.declareNodeLost("gateway-1"));
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForProcessThatReturnsToItsAddress() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    simulation.startProcess("gateway-1");
    registerProcess("first", createIdentity("gateway-1", "gateway-1"));
    registerProcess("second", createIdentity("gateway-2", "gateway-1"));
    registerProcess("third", createIdentity("gateway-1", "gateway-1"));

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");
  }

  @Test
  void ignoresStaleHeartbeatOfRestartedLoopbackGateway() {
    SimulatedProcess predecessor = startLoopbackGateway("predecessor", "host", "1 net");
    runForSeconds(5);
    processesByName.get("coordinator-1").pause();
    runForSeconds(2);
    predecessor.kill();
    startLoopbackGateway("successor", "host", "1 other-net");
    runForSeconds(5);
    processesByName.get("coordinator-1").resume();
    runForSeconds(10);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForLoopbackGatewayThatRanAfterRegistrationOfItsDuplicate() {
    SimulatedProcess first = startLoopbackGateway("first", "host", "1 net");
    startLoopbackGateway("second", "host", "2 net");
    runForSeconds(5);
    first.pause();
    runForSeconds(10);

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1@");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void waitsForDuplicateGatewayWhoseRefreshFails(long policyVersion) {
    startGateway("first", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"));
    policyVersionsByName.put("first", AccessControl.UNKNOWN_VERSION);
    runForSeconds(5);
    startGateway("second", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 other-net"));
    runForSeconds(10);

    assertThatThrownBy(() -> awaitVersion(policyVersion)).hasMessageContaining("[gateway-1@");

    policyVersionsByName.put("first", 1L);
    assertThatNoException().isThrownBy(() -> awaitVersion(policyVersion));
  }

  /** The second machine's registration equals that of the first after a reboot. */
  @Test
  @Tag("expected-failure")
  void waitsForLoopbackAddressOfAnotherMachineWithEqualHostName() {
    NodeIdentity.Builder identity =
        createIdentity("gateway-1", "gateway-1").toBuilder().setLoopbackHostName("a");
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    registerProcess("first-machine", identity.setLoopbackScope("1 net").build());
    registerProcess("second-machine", identity.setLoopbackScope("2 net").build());

    String failureMessage = catchThrowable(() -> awaitVersion(1)).getMessage();

    assertThat(failureMessage).contains("[gateway-1");
    assertThatThrownBy(() -> assertThat(failureMessage).contains("gateway-1@"))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @CsvSource({
    "gateway-1, 10.0.0.1, gateway-1@SHARED@a", "gateway-1, 10.0.0.2, gateway-1@SHARED@a",
    "gateway-2, 10.0.0.1, gateway-1", "gateway-2, 10.0.0.2, gateway-1"
  })
  void waitsForGatewayWhoseAddressIsReusedOnAnotherMachine(
      String secondName, String secondBoundHost, String expectedNamePattern) {
    String expectedName = expectedNamePattern.replace("SHARED", SHARED_ADDRESS.toString());
    // Every probe reaches the second machine, which refuses it.
    closePorts("shared", "10.0.0.1", "10.0.0.2");
    startGateway("first", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"))
        .process()
        .pause();
    startGateway("second", createSocketIdentity(secondName, secondBoundHost, "b", "2 net"));
    runForSeconds(15);

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[" + expectedName + "]");

    await(admin.declareNodeLost(expectedName));
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForGatewayWhoseHostNameResolvesToClosedPortOfAnotherMachine() {
    closePorts("shared");
    SimulatedProcess gateway =
        startGateway("10.0.0.1", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"))
            .process();
    gateway.pause();
    runForSeconds(5);

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");

    gateway.kill();
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @CsvSource({
    "gateway-1, 10.0.0.1, 1 net", "gateway-2, 10.0.0.1, 1 net",
    "gateway-1, 10.0.0.1, 2 net", "gateway-1, 10.0.0.2, 1 other-net"
  })
  void ignoresKilledGatewayAfterRestartOnItsHost(String name, String boundHost, String scope) {
    simulation.startProcess("shared");
    startGateway("first", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"))
        .process()
        .kill();
    startGateway("second", createSocketIdentity(name, boundHost, "a", scope));
    runForSeconds(10);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway-1", "gateway-2"})
  void ignoresDeregisteredGatewayWhoseAddressIsReusedOnAnotherMachine(String secondName) {
    simulation.startProcess("shared");
    StartedGateway first =
        startGateway("first", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"));
    await(first.enforcers().deregisterProcess());
    first.process().kill();
    startGateway("second", createSocketIdentity(secondName, "10.0.0.1", "b", "2 net"));
    runForSeconds(10);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForSuccessorThatRegistersBeforeDeregistrationOfItsPredecessor() {
    simulation.startProcess("shared");
    NodeIdentity identity = createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net");
    StartedGateway first = startGateway("first", identity);
    startGateway("second", identity).process().pause();

    await(first.enforcers().deregisterProcess());
    first.process().kill();
    runForSeconds(10);

    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");
  }

  @Test
  @Tag("expected-failure")
  void ignoresProcessOfOriginalThatEarlierReleaseRecorded() {
    simulation.startProcess("gateway-2");
    storeRecordOfEarlierRelease(createIdentity("gateway-2", "gateway-2"));
    serveDeployment(registerOriginalAndChangeDeployment(), /* deploymentId= */ 1);

    Throwable failure = catchThrowable(() -> awaitVersion(1));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[gateway-2]");
  }

  @Test
  void ignoresProcessOfOriginalThatCopyOfClusterLacks() {
    // The original's master is stopped while the copy starts.
    registerOriginalAndChangeDeployment().kill();
    registerNode("master-1", NodeRole.MASTER);
    runForSeconds(15);
    serveDeployment(simulation.startProcess("original-master"), /* deploymentId= */ 1);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForProcessesThatRegisteredBeforeMoveOfCoordinators(boolean canReachCoordinators) {
    SimulatedProcess master = registerOriginalAndChangeDeployment();
    if (canReachCoordinators) {
      serveDeployment(master, /* deploymentId= */ 2);
    }
    registerNode("master-1", NodeRole.MASTER);

    assertThatThrownBy(() -> awaitVersion(1))
        .hasMessageContaining("[gateway-1, master-1@" + master.getAddress() + "]");
  }

  @Test
  void trustsDeregistrationUntilAllCoordinatorsRestartAtOnce() {
    stopGateway(startGateway("gateway-1", createIdentity("gateway-1", "gateway-1")));
    // A return to a copy discards this process's registration.
    SimulatedProcess successor = simulation.startProcess("gateway-1");
    COORDINATORS.forEach(name -> restartCoordinators(List.of(name)));
    assertThatNoException().isThrownBy(() -> awaitVersion(1));

    restartCoordinators(COORDINATORS);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");

    successor.kill();
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  @Test
  void waitsForGatewayWhoseDeregistrationIsClearedDuringPoll() {
    stopGateway(startGateway("gateway-1", createIdentity("gateway-1", "gateway-1")));
    // A return to a copy discards this process's registration.
    simulation.startProcess("gateway-1");
    unregisteredNames.addAll(COORDINATORS);
    runForSeconds(5);
    ProcessContext poller = simulation.startProcess("poller", SETTINGS).getContext();
    NetworkRule delayRule =
        simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchRequests(NodeMethods.LIST_NODE_HEARTBEATS)
                    .and(message -> message.source().equals(poller.address())),
                Duration.ofMillis(800));

    CompletableFuture<Void> poll =
        new NodePolicyEnforcers(poller, NodeIdentity.getDefaultInstance())
            .awaitVersion(1, Duration.ZERO);
    simulation.runFor(Duration.ofMillis(200));
    assertThat(delayRule.getMatchCount()).isEqualTo(COORDINATORS.size());
    COORDINATORS.forEach(name -> registerNode(name, NodeRole.COORDINATOR));
    unregisteredNames.clear();

    assertThatThrownBy(() -> await(poll)).hasMessageContaining("[gateway-1]");
  }

  @Test
  @Tag("expected-failure")
  void trustsDeregistrationWhileUnregisteredCoordinatorRuns() {
    StartedGateway gateway = startGateway("gateway-1", createIdentity("gateway-1", "gateway-1"));
    stopGateway(gateway);
    simulation.getNetwork().isolate(gateway.process().getAddress());
    killNode("coordinator-3");
    // coordinator-1 has restarted, and has not registered yet.
    unregisteredNames.add("coordinator-1");
    runForSeconds(10);
    restartCoordinators(List.of("coordinator-2"));
    unregisteredNames.clear();

    Throwable failure = catchThrowable(() -> awaitVersion(1));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[gateway-1]");
  }

  @Test
  @Tag("expected-failure")
  void waitsForGatewayThatRestoredRegistryLacks() {
    NodeRegistry registry = createRegistry();
    List<NodeRecord> copiedRecords = await(registry.readRecords());
    startGateway("gateway-1", createIdentity("gateway-1", "gateway-1")).process().pause();
    runForSeconds(10);
    await(registry.updateRecords(_ -> completedFuture(copiedRecords)));
    restartCoordinators(COORDINATORS);

    Throwable failure = catchThrowable(() -> awaitVersion(1));

    assertThatThrownBy(() -> assertThat(failure).hasMessageContaining("[gateway-1]"))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresDeregisteredGatewayWhoseSuccessorHasAnotherAddress(boolean hasOverlap) {
    StartedGateway first = startGateway("first", createIdentity("gateway-1", "first"));
    if (!hasOverlap) {
      stopGateway(first);
    }
    startGateway("second", createIdentity("gateway-1", "second"));
    if (hasOverlap) {
      stopGateway(first);
    }
    simulation.getNetwork().isolate(first.process().getAddress());
    runForSeconds(10);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
    assertThat(await(createRegistry().readRecords())).noneMatch(NodeRecord::getIsDisplaced);
  }

  @Test
  void keepsTombstoneWhilePausedCoordinatorHasStaleHeartbeat() {
    StartedGateway first = startGateway("first", createIdentity("gateway-1", "first"));
    processesByName.get("coordinator-1").pause();
    stopGateway(first);
    startGateway("second", createIdentity("gateway-1", "second"));
    simulation.getNetwork().isolate(first.process().getAddress());
    runForSeconds(10);
    NodeRegistry registry = createRegistry();
    List<NodeRecord> recordsDuringPause = await(registry.readRecords());

    processesByName.get("coordinator-1").resume();
    runForSeconds(10);

    assertThatNoException().isThrownBy(() -> awaitVersion(1));
    assertThat(recordsDuringPause).anyMatch(NodeRecord::getIsDisplaced);
    assertThat(await(registry.readRecords())).noneMatch(NodeRecord::getIsDisplaced);
  }

  @Test
  @Tag("expected-failure")
  void ignoresDeregisteredGatewayWhoseHeartbeatIsForwardedLate() {
    NodeIdentity identity = createIdentity("gateway-1", "first");
    StartedGateway first = startGateway("first", identity);
    startGateway("second", createIdentity("gateway-1", "second"));
    stopGateway(first);
    simulation.getNetwork().isolate(first.process().getAddress());
    runForSeconds(10);
    HeartbeatSender.broadcastHeartbeat(
        simulation.startProcess("delayed-sender").getContext().transport(),
        List.of(Simulation.getDefaultAddress("master-1")),
        NodeHeartbeat.newBuilder().setIdentity(identity).setPolicyVersion(1).build());
    runForSeconds(10);

    Throwable failure = catchThrowable(() -> awaitVersion(1));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[gateway-1@");
  }

  @Test
  void ignoresGatewayWhoseAddressServerBindsOnlyOnSameMachine() {
    NodeIdentity gateway = createSocketIdentity("gateway-1", "region-server-2", "a", "1 net");
    startGateway("gateway-1", gateway).process().kill();
    ProcessContext context = processesByName.get("region-server-2").getContext();
    NodeIdentity server = createNodeIdentity("region-server-2", NodeRole.REGION_SERVER);
    GatewaySocket socket = gateway.getGatewaySocket();

    await(
        new NodePolicyEnforcers(context, server, socket.toBuilder().setScope("2 net").build())
            .registerProcess());
    runForSeconds(10);
    assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[gateway-1]");

    await(new NodePolicyEnforcers(context, server, socket).registerProcess());
    assertThatNoException().isThrownBy(() -> awaitVersion(1));
  }

  /** The master cannot tell that its probe has reached another machine than the gateway's. */
  @Test
  @Tag("expected-failure")
  void waitsForGatewayWhosePrivateAddressIsClosedPortOfAnotherMachine() {
    closePorts("shared", "10.0.0.1");
    startGateway("first", createSocketIdentity("gateway-1", "10.0.0.1", "a", "1 net"))
        .process()
        .pause();
    runForSeconds(5);

    Throwable failure = catchThrowable(() -> awaitVersion(1));

    assertThatThrownBy(() -> assertThat(failure).hasMessageContaining("[gateway-1]"))
        .isInstanceOf(AssertionError.class);
  }

  /** Registers gateway-1 and the returned master under deployment id 1, and then stores id 2. */
  private SimulatedProcess registerOriginalAndChangeDeployment() {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    SimulatedProcess master = simulation.startProcess("original-master");
    CoordinationStore store = master.getContext().coordinationStore();
    await(store.create(DeploymentCheck.PATH, createDeployment(1).toByteArray()));
    registerProcess("gateway-1", createIdentity("gateway-1", "gateway-1"));
    registerIdentity(
        master.getContext(),
        createIdentity("master-1", "original-master").toBuilder().setRole(NodeRole.MASTER).build());
    await(
        store.compareAndSet(
            DeploymentCheck.PATH, /* expectedVersion= */ 0, createDeployment(2).toByteArray()));
    return master;
  }

  private static DeploymentRecord createDeployment(long deploymentId) {
    return DeploymentRecord.newBuilder().setDeploymentId(deploymentId).build();
  }

  /** Starts a server's handlers in {@code process}, on a store with {@code deploymentId}. */
  private void serveDeployment(SimulatedProcess process, long deploymentId) {
    ProcessContext context = process.getContext();
    NodeServices.serveAdminMethods(
        new ProcessContext(
            context.name(),
            context.address(),
            SETTINGS,
            context.environment(),
            context.transport(),
            new ReadOnlyDeploymentStore(deploymentId)),
        new IdleService(),
        new ClusterHistory(context.environment()::getWallClockMicros));
  }

  private void restartCoordinators(List<String> names) {
    names.forEach(this::killNode);
    unregisteredNames.addAll(names);
    runForSeconds(1);
    names.forEach(this::startNode);
    runForSeconds(1);
    for (String name : names) {
      registerNode(name, NodeRole.COORDINATOR);
      unregisteredNames.remove(name);
      runForSeconds(2);
    }
  }

  private void registerNode(String nodeName, NodeRole role) {
    registerIdentity(
        processesByName.get(nodeName).getContext(), createNodeIdentity(nodeName, role));
  }

  private static NodeIdentity createNodeIdentity(String nodeName, NodeRole role) {
    return createIdentity(nodeName, nodeName).toBuilder().setRole(role).build();
  }

  private void stopGateway(StartedGateway gateway) {
    await(gateway.enforcers().deregisterProcess());
    gateway.process().kill();
  }

  private NodeRegistry createRegistry() {
    return new NodeRegistry(
        simulation.startProcess("registry-client").getContext().coordinationStore());
  }

  private void closePorts(String... hosts) {
    for (String host : hosts) {
      simulation.startProcess(host).kill();
    }
  }

  private static NodeIdentity createSocketIdentity(
      String serverName, String boundHost, String hostName, String scope) {
    return createIdentity(serverName, "shared").toBuilder()
        .setGatewaySocket(
            GatewaySocket.newBuilder()
                .setBoundAddress(Simulation.getDefaultAddress(boundHost).toString())
                .setHostName(hostName)
                .setScope(scope))
        .build();
  }

  /** The gateway reports version 1, and then runs for long enough to be recorded as live. */
  private StartedGateway startGateway(String processName, NodeIdentity identity) {
    StartedGateway gateway = startEnforcer(processName, identity);
    runForSeconds(2);
    return gateway;
  }

  private static NodeIdentity createIdentity(String serverName, String nodeName) {
    return NodeIdentity.newBuilder()
        .setName(serverName)
        .setRole(NodeRole.GATEWAY)
        .setAddress(Simulation.getDefaultAddress(nodeName).toString())
        .build();
  }

  private void storeRecordOfEarlierRelease(NodeIdentity identity) {
    NodeRegistry registry = createRegistry();
    NodeRecord record = NodeRecord.newBuilder().setIdentity(identity).build();
    await(
        registry.updateRecords(
            records ->
                completedFuture(Stream.concat(records.stream(), Stream.of(record)).toList())));
  }

  private void startRegisteredGateway(String nodeName, String serverName) {
    startNode(nodeName, serverName);
    registerIdentity(
        processesByName.get(nodeName).getContext(), createIdentity(serverName, nodeName));
  }

  /** Starts a process with the name and address of gateway-1. All processes enforce version 1. */
  private SimulatedProcess startLoopbackGateway(String processName, String hostName, String scope) {
    NodeIdentity identity =
        createIdentity("gateway-1", "gateway-1").toBuilder()
            .setLoopbackHostName(hostName)
            .setLoopbackScope(scope)
            .build();
    return startEnforcer(processName, identity).process();
  }

  private StartedGateway startEnforcer(String processName, NodeIdentity identity) {
    NODE_NAMES.forEach(name -> policyVersionsByName.put(name, 1L));
    SimulatedProcess process = simulation.startProcess(processName);
    ProcessContext context = process.getContext();
    NodePolicyEnforcers enforcers = registerIdentity(context, identity);
    NodeServices.startHeartbeats(
        context.environment().getEventLoop(),
        context.transport(),
        identity,
        new IdleService(),
        () -> OptionalLong.of(policyVersionsByName.getOrDefault(processName, 1L)),
        List.of(Simulation.getDefaultAddress("master-1")),
        _ -> {});
    return new StartedGateway(process, enforcers);
  }

  private NodePolicyEnforcers registerIdentity(ProcessContext context, NodeIdentity identity) {
    var enforcers = new NodePolicyEnforcers(context, identity);
    await(Futures.retry(context.environment(), Futures::isTransient, enforcers::registerProcess));
    return enforcers;
  }

  private void registerProcess(String processName, NodeIdentity identity) {
    registerIdentity(simulation.startProcess(processName).getContext(), identity);
  }

  private void awaitVersion(long policyVersion) {
    ProcessContext context = processesByName.get("master-1").getContext();
    var enforcers = new NodePolicyEnforcers(context, NodeIdentity.getDefaultInstance());
    await(
        Futures.invokeOn(
            context.environment().getEventLoop(),
            () -> enforcers.awaitVersion(policyVersion, Duration.ofSeconds(20))));
  }

  /** A second coordination store, which has only the record at {@link DeploymentCheck#PATH}. */
  private record ReadOnlyDeploymentStore(long deploymentId) implements CoordinationStore {
    @Override
    public CompletableFuture<Optional<VersionedRecord>> read(String path) {
      var record = new VersionedRecord(createDeployment(deploymentId).toByteArray(), 0);
      return completedFuture(
          path.equals(DeploymentCheck.PATH) ? Optional.of(record) : Optional.empty());
    }

    @Override
    public CompletableFuture<Boolean> create(String path, byte[] value) {
      throw new UnsupportedOperationException("create of path=" + path);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(
        String path, int expectedVersion, byte[] value) {
      throw new UnsupportedOperationException("compareAndSet of path=" + path);
    }

    @Override
    public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
      throw new UnsupportedOperationException("delete of path=" + path);
    }

    @Override
    public CompletableFuture<List<String>> listChildren(String path) {
      throw new UnsupportedOperationException("listChildren of path=" + path);
    }
  }
}
