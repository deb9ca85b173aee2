package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All coordinators return to an older copy, and the file servers keep their data. */
class CoordinatorRollbackTest {
  private static final int ROW_COUNT = 50;

  /** Exceeds every delay of a deletion. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(200);

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of("log.segment-size", "1KiB"));

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void servesAndDeletesNothingUntilCurrentCoordinatorsReturn(
      boolean restartsFileServers, boolean flushesTable) {
    script.put("first", "value");
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    writeRows();
    if (flushesTable) {
      script.await(script.admin.flushTable(TABLE));
    }
    List<Node> restartedNodes =
        script.cluster.getNodes().stream()
            .filter(
                node ->
                    restartsFileServers
                        || !script.cluster.getNodes(Node.Role.FILE_SERVER).contains(node))
            .toList();
    killNodes(restartedNodes);
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    script.simulation.getCoordination().restoreSnapshot(oldRecords);
    restartedNodes.forEach(Node::start);
    var scan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(OBSERVATION_PERIOD);
    assertThat(scan).isCompletedExceptionally();

    killNodes(script.cluster.getNodes());
    script.simulation.getCoordination().restoreSnapshot(currentRecords);
    startAllNodes();
    assertThat(script.scanValues(TABLE)).hasSize(ROW_COUNT + 1);
  }

  @Test
  void servesCopyOfAllDirectories() {
    script.put("first", "value");
    List<Node> nodes = script.cluster.getNodes();
    killNodes(nodes);
    var disks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    var records = script.simulation.getCoordination().takeSnapshot();
    startAllNodes();
    writeRows();

    killNodes(nodes);
    IntStream.range(0, nodes.size())
        .forEach(index -> nodes.get(index).getDisk().rollBack(disks.get(index)));
    script.simulation.getCoordination().restoreSnapshot(records);
    startAllNodes();

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  private void writeRows() {
    for (int index = 0; index < ROW_COUNT; index++) {
      script.await(script.table.put("row-" + index, FAMILY, "q", "v".repeat(200)));
    }
  }

  private void startAllNodes() {
    script.cluster.getNodes().forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
  }

  private static void killNodes(List<Node> nodes) {
    nodes.forEach(node -> node.getProcess().kill());
  }
}
