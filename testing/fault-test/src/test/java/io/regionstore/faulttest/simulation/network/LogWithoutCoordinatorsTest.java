package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults of a log's file servers while no segment can be created. All durations are simulated. */
class LogWithoutCoordinatorsTest {
  private static final int SEED_COUNT = 4;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

  enum Fault {
    PAUSE_OF_TWO,
    PAUSE_OF_ALL,
    PARTITION,
    LOST_RESPONSES,
    RESET_CONNECTIONS
  }

  @ParameterizedTest
  @EnumSource
  void resumesAfterEachOutageAndKeepsAcknowledgedRows(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ScriptedCluster script = startCluster(seed);
      Node owner = script.findOwner("a");
      script.simulation.getCoordination().setAvailable(false);
      var keys = new ArrayList<>(List.of("a"));
      for (int outageSeconds : List.of(7, 20, 2, 12)) {
        String key = "during-" + outageSeconds;
        CompletableFuture<?> write = script.table.put(key, ScriptedCluster.FAMILY, "q", "value");
        injectFault(script, owner, fault, outageSeconds);
        script.simulation.runFor(RECOVERY_TIME);

        assertThat(write).as("seed=%d, key=%s", seed, key).isCompleted();
        assertThat(script.get("a")).contains("value");
        script.put("after-" + outageSeconds, "value");
        keys.addAll(List.of(key, "after-" + outageSeconds));
      }

      owner.getProcess().kill();
      script.simulation.getCoordination().healAll();

      keys.forEach(key -> assertThat(script.get(key)).as(key).contains("value"));
    }
  }

  /** The paused server's calls time out after their barriers have succeeded on the other two. */
  @Test
  void resumesIfFileServerDiesDuringPauseOfAnother() {
    for (int killDelayMillis = 3000; killDelayMillis < 5000; killDelayMillis += 250) {
      ScriptedCluster script = startCluster(killDelayMillis);
      killFileServerDuringPause(script, killDelayMillis);

      CompletableFuture<?> write = script.table.put("b", ScriptedCluster.FAMILY, "q", "value");
      script.simulation.runFor(RECOVERY_TIME);

      assertThat(write).as("killDelayMillis=%d", killDelayMillis).isCompleted();
      assertThat(script.get("a")).contains("value");
    }
  }

  /** The paused server's replicas have been dropped, after the call timeout of 5 seconds. */
  @Test
  @Tag("expected-failure")
  void resumesIfFileServerDiesAfterTimeoutOfAnother() {
    ScriptedCluster script = startCluster(1);
    killFileServerDuringPause(script, /* killDelayMillis= */ 6000);

    assertReadsWaitForCoordinators(script);
  }

  @Test
  @Tag("expected-failure")
  void resumesAfterWriteErrorsOnTwoDisks() {
    ScriptedCluster script = startCluster(1);
    script.simulation.getCoordination().setAvailable(false);
    List<Node> servers = listFileServers(script).subList(0, 2);
    servers.forEach(server -> server.getDisk().setFailureMode(FailureMode.WRITES));
    CompletableFuture<?> _ = script.table.put("b", ScriptedCluster.FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(server -> server.getDisk().setFailureMode(FailureMode.NONE));

    assertReadsWaitForCoordinators(script);
  }

  @Test
  @Tag("expected-failure")
  void resumesAfterRestartOfTwoFileServers() {
    ScriptedCluster script = startCluster(1);
    script.simulation.getCoordination().setAvailable(false);
    for (Node server : listFileServers(script).subList(0, 2)) {
      server.getProcess().kill();
      server.start();
    }

    assertReadsWaitForCoordinators(script);
  }

  @Test
  @Tag("expected-failure")
  void resumesIfCoordinatorsFailDuringOutage() {
    ScriptedCluster script = startCluster(1);
    listFileServers(script).forEach(server -> server.getProcess().pause());
    script.simulation.runFor(Duration.ofSeconds(12));
    script.simulation.getCoordination().setAvailable(false);
    listFileServers(script).forEach(server -> server.getProcess().resume());

    assertReadsWaitForCoordinators(script);
  }

  /** Stops the coordinators, pauses one file server for 7 seconds, and kills another meanwhile. */
  private static void killFileServerDuringPause(ScriptedCluster script, int killDelayMillis) {
    List<Node> servers = listFileServers(script);
    script.simulation.getCoordination().setAvailable(false);
    servers.get(0).getProcess().pause();
    script.simulation.runFor(Duration.ofMillis(killDelayMillis));
    servers.get(1).getProcess().kill();
    script.simulation.runFor(Duration.ofMillis(7000 - killDelayMillis));
    servers.get(0).getProcess().resume();
  }

  private static void assertReadsWaitForCoordinators(ScriptedCluster script) {
    script.simulation.runFor(RECOVERY_TIME);
    CompletableFuture<?> read = script.table.get("a");
    script.simulation.runFor(RECOVERY_TIME);
    assertThat(read).isNotDone();

    script.simulation.getCoordination().healAll();
    assertThat(script.get("a")).contains("value");
  }

  private static ScriptedCluster startCluster(long seed) {
    Map<String, String> settings =
        Map.of("master.balancer-enabled", "false", "log.segment-size", "32MiB");
    var script = new ScriptedCluster(new SimulatedCluster(new Simulation(seed), settings, 3));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.put("a", "value");
    script.simulation.runFor(Duration.ofSeconds(2));
    return script;
  }

  private static List<Node> listFileServers(ScriptedCluster script) {
    return script.cluster.getNodes(Node.Role.FILE_SERVER);
  }

  private static void injectFault(ScriptedCluster script, Node owner, Fault fault, int seconds) {
    List<Node> servers = listFileServers(script);
    var network = script.simulation.getNetwork();
    switch (fault) {
      case PAUSE_OF_TWO -> servers.subList(0, 2).forEach(server -> server.getProcess().pause());
      case PAUSE_OF_ALL -> servers.forEach(server -> server.getProcess().pause());
      case PARTITION -> script.partitionNode(owner, servers);
      case LOST_RESPONSES ->
          servers.forEach(
              server -> network.partitionOneWay(server.getAddress(), owner.getAddress()));
      case RESET_CONNECTIONS -> {
        servers.forEach(
            server -> network.refuseConnections(owner.getAddress(), server.getAddress()));
        network.breakConnections(owner.getAddress());
      }
    }
    script.simulation.runFor(Duration.ofSeconds(seconds));
    network.healAll();
    servers.forEach(server -> server.getProcess().resume());
  }
}
