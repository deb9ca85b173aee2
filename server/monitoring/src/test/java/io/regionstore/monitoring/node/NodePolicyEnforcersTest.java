package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRole;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class NodePolicyEnforcersTest extends NodeClusterFixture {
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
  @Tag("expected-failure")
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

    assertThatThrownBy(
            () ->
                assertThatThrownBy(() -> awaitVersion(1)).hasMessageContaining("[region-server-2]"))
        .isInstanceOf(AssertionError.class);
  }

  private void awaitVersion(long policyVersion) {
    ProcessContext context = processesByName.get("master-1").getContext();
    var enforcers = new NodePolicyEnforcers(context, NodeIdentity.getDefaultInstance());
    await(
        Futures.invokeOn(
            context.environment().getEventLoop(),
            () -> enforcers.awaitVersion(policyVersion, Duration.ofSeconds(20))));
  }
}
