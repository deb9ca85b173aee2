package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A table with an age limit, while the masters and the only live region server have wrong clocks.
 */
class WrongClockTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepFor(Duration.ofDays(100))),
          Map.of());
  private final List<Node> minority = script.cluster.listClockMinority();
  private final List<Node> otherRegionServers =
      script.cluster.getNodes(Role.REGION_SERVER).stream()
          .filter(node -> !minority.contains(node))
          .toList();

  @BeforeEach
  void writeFlushedRow() {
    script.put("before", "value");
    script.await(script.admin.flushTable(TABLE));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, -200})
  void keepsRowsWhileOtherRegionServersArePaused(int offsetDays) {
    minority.forEach(node -> node.setClockOffset(Duration.ofDays(offsetDays)));
    otherRegionServers.forEach(node -> node.getProcess().pause());

    assertTableServesAndKeepsRows();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, -200})
  void keepsRowsWhenWrongHostsStartFirstAfterPowerLoss(int offsetDays) {
    script.cluster.getNodes().forEach(Node::losePower);
    minority.forEach(node -> node.setClockOffset(Duration.ofDays(offsetDays)));
    minority.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
    script.cluster.getNodes(Role.FILE_SERVER).forEach(Node::start);

    assertTableServesAndKeepsRows();
  }

  private void assertTableServesAndKeepsRows() {
    script.simulation.runFor(Duration.ofSeconds(30));
    script.put("during", "value");
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("before", "during");

    script.cluster.healAll();
    script.simulation.runFor(Duration.ofSeconds(5));
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("before", "during");
  }
}
