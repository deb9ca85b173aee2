package io.regionstore.faulttest.simulation.disk;

import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A whole cluster restarts without one of its three file servers. Times are simulated. */
class AbsentFileServerTest {
  static final List<Integer> SEEDS = List.of(1, 2, 3, 4, 5, 6);
  private static final List<String> KEYS = List.of("a", "b", "c", "d");
  private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(10);

  private ScriptedCluster script;
  private Node absent;
  private Node restored;
  private Node lagging;

  @ParameterizedTest
  @FieldSource("SEEDS")
  void keepsWritesAcrossUndetectedRollbackBesideAbsentServer(int seed) {
    startCluster(seed);
    // Without the coordination store, no disk epoch is published that would expose the rollback.
    script.simulation.getCoordination().setAvailable(false);
    lagging.getProcess().pause();
    SimulatedDisk.Snapshot oldDisk = restored.getDisk().takeSnapshot();
    KEYS.forEach(key -> script.put(key, "new"));
    script.cluster.getNodes().forEach(Node::losePower);
    restored.getDisk().rollBack(oldDisk);
    script.simulation.getCoordination().setAvailable(true);
    startAllButAbsent();
    assertUnavailableFor(Duration.ofMinutes(2));

    absent.start();

    assertServes("new");
  }

  @ParameterizedTest
  @FieldSource("SEEDS")
  void servesAfterDeclaration(int seed) {
    startClusterAndLosePower(seed);
    assertUnavailableFor(Duration.ofMinutes(1));

    var files = new FileServiceClient(script.cluster.startClientProcess("operator").getContext());
    script.await(files.declareServerLost(absent.getName()));

    assertServes("old");
    absent.start();
    script.simulation.runFor(Duration.ofSeconds(30));
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.healAll();
    assertServes("last");
  }

  @ParameterizedTest
  @FieldSource("SEEDS")
  void servesAfterEmptyReplacement(int seed) {
    startClusterAndLosePower(seed);
    assertUnavailableFor(Duration.ofMinutes(1));

    absent.getDisk().wipe();
    absent.start();

    assertServes("old");
  }

  @ParameterizedTest
  @FieldSource("SEEDS")
  void servesWithoutWaitIfServerFailedBeforePowerLoss(int seed) {
    startCluster(seed);
    absent.getProcess().pause();
    script.simulation.runFor(Duration.ofSeconds(8));
    KEYS.forEach(key -> script.put(key, "new"));
    script.cluster.getNodes().forEach(Node::losePower);

    startAllButAbsent();

    assertServes("new");
  }

  @ParameterizedTest
  @FieldSource("SEEDS")
  void servesWithoutWaitAfterCleanShutdownOfFileServers(int seed) {
    startCluster(seed);
    List<Node> stoppedNodes = List.of(restored, lagging);
    script.cluster.getNodes().stream()
        .filter(it -> !stoppedNodes.contains(it))
        .forEach(Node::losePower);
    stoppedNodes.forEach(Node::stopGracefully);
    script.simulation.runFor(Duration.ofSeconds(3));

    startAllButAbsent();

    assertServes("old");
  }

  /** See journal/bugs/absent-process-stops-service-after-power-loss.md. */
  @Test
  @Tag("expected-failure")
  void servesWithin30SecondsOfPowerLossWithoutAbsentServer() {
    startClusterAndLosePower(1);
    script.simulation.runFor(Duration.ofSeconds(25));
    CompletableFuture<?> scan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> assertThat(scan.state()).isEqualTo(Future.State.SUCCESS))
        .isInstanceOf(AssertionError.class);
  }

  /** Gives each key a region of its own, and spreads the regions over the servers' logs. */
  private void startCluster(int seed) {
    script = new ScriptedCluster(new SimulatedCluster(new Simulation(seed), Map.of(), 3));
    script.await(script.admin.createTable(defineTable()));
    KEYS.forEach(script::splitAt);
    List<Node> regionServers = script.cluster.getNodes(Role.REGION_SERVER);
    for (int index = 0; index < KEYS.size(); index++) {
      script.moveRegion(KEYS.get(index), regionServers.get(index % regionServers.size()));
      script.put(KEYS.get(index), "old");
    }
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    absent = fileServers.get(0);
    restored = fileServers.get(1);
    lagging = fileServers.get(2);
  }

  private void startClusterAndLosePower(int seed) {
    startCluster(seed);
    script.cluster.getNodes().forEach(Node::losePower);
    startAllButAbsent();
  }

  private void startAllButAbsent() {
    script.cluster.getNodes().stream().filter(node -> !node.equals(absent)).forEach(Node::start);
  }

  private void assertUnavailableFor(Duration duration) {
    CompletableFuture<?> scan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(duration.minusSeconds(5));
    CompletableFuture<?> laterScan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(List.of(scan.state(), laterScan.state())).doesNotContain(Future.State.SUCCESS);
  }

  /** Asserts that all keys have {@code expectedValue}, and overwrites it with "last". */
  private void assertServes(String expectedValue) {
    long startNanos = script.simulation.getNowNanos();
    List<Row> rows = script.await(script.table.scanToList(Scan.ALL));
    assertThat(rows)
        .hasSameSizeAs(KEYS)
        .extracting(ScriptedCluster::getValue)
        .containsOnly(expectedValue);
    KEYS.forEach(key -> script.put(key, "last"));
    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isLessThan(MAX_RECOVERY_TIME);
  }
}
