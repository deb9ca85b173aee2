package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The masters' comparison includes region servers that are known only by their heartbeats. */
class UnregisteredServerTest extends NodeClusterFixture {
  /** Each test starts its own nodes. */
  @Override
  void startCluster() {}

  @Test
  void startsNewClusterWhoseFirstMasterNoServerCanCall() {
    startNodesExcept(List.of("master-2", "region-server-1", "region-server-2"));
    startNode("master-2");

    startServerCutOffFromFirstMaster("region-server-1");
    startServerCutOffFromFirstMaster("region-server-2");

    assertSecondMasterGetsTerm();
  }

  @Test
  void replacesLeaderThatLosesAllServersExceptUnregisteredOne() {
    startNodesExcept(List.of("master-2", "region-server-2"));
    startNode("master-2");
    startServerCutOffFromFirstMaster("region-server-2");
    runForSeconds(15);
    assertThat(isActive("master-1")).isTrue();

    killNode("region-server-1");

    assertSecondMasterGetsTerm();
  }

  private void startNodesExcept(List<String> absentNames) {
    NODE_NAMES.stream().filter(name -> !absentNames.contains(name)).forEach(this::startNode);
    runForSeconds(5);
    assertThat(isActive("master-1")).isTrue();
  }

  private void startServerCutOffFromFirstMaster(String name) {
    simulation
        .getNetwork()
        .partition(Simulation.getDefaultAddress("master-1"), Simulation.getDefaultAddress(name));
    startNode(name);
  }

  private void assertSecondMasterGetsTerm() {
    runForSeconds(15);
    for (int second = 0; second < 30; second++) {
      assertThat(isActive("master-2")).isTrue();
      assertThat(regionServersByName.get("region-server-2").findUnreadyReason()).isEmpty();
      runForSeconds(1);
    }
  }

  private boolean isActive(String masterName) {
    return mastersByName
        .get(masterName)
        .findActiveMasterAddress()
        .filter(Simulation.getDefaultAddress(masterName)::equals)
        .isPresent();
  }
}
