package io.regionstore.master.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One host runs a master and two of the three region servers, and its clock goes a year ahead. */
class ClusterTimeTest {
  private static final List<String> COLOCATED_SERVERS = List.of("server-1", "server-2");

  private final TestCluster cluster = new TestCluster(1, 1, Map.of());

  @BeforeEach
  void createTable() {
    cluster.createTable(/* regionCount= */ 1);
  }

  @Test
  void ignoresWrongClockOfActiveMastersHost() {
    advanceClockOfHost(cluster.getMasterRecord().getName());

    assertClusterTimeStaysCorrect();
  }

  @Test
  void waitsForAnotherHostAfterFailoverToWrongClock() {
    String activeName = cluster.getMasterRecord().getName();
    advanceClockOfHost(activeName.equals("master-0") ? "master-1" : "master-0");

    cluster.getProcess("server-0").pause();
    cluster.simulation.schedule(Duration.ofMillis(700), cluster.getProcess("server-0")::resume);
    cluster.getProcess(activeName).kill();

    assertClusterTimeStaysCorrect();
  }

  private void advanceClockOfHost(String masterName) {
    String host = TestCluster.getAddress(masterName).host();
    COLOCATED_SERVERS.forEach(
        name -> cluster.start(name, new Address(host, 100 + COLOCATED_SERVERS.indexOf(name))));
    cluster.waitUntil(() -> cluster.getStatus().getRegionServersCount() == 3);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.getProcess(masterName).setClockOffset(Duration.ofDays(365));
    COLOCATED_SERVERS.forEach(
        name -> cluster.getProcess(name).setClockOffset(Duration.ofDays(365)));
  }

  private void assertClusterTimeStaysCorrect() {
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getClusterTimeErrorMicros()).isBetween(-1_000_000L, 1_000_000L);
    assertThat(cluster.hasClockStep()).isFalse();
  }
}
