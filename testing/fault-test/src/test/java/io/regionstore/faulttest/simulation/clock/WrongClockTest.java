package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

    assertTableServesAndKeepsRows(() -> script.put("during", "value"));
  }

  @Test
  void keepsRowsWhenHostsThatAreBehindStartFirstAfterPowerLoss() {
    restartWithMinorityFirst(Duration.ofDays(-200));

    assertTableServesAndKeepsRows(() -> script.put("during", "value"));
  }

  /** The responses are the same as after a downtime of 200 days with stopped file server clocks. */
  @Test
  void keepsRowsWhenHostsThatAreAheadStartFirstAfterPowerLoss() {
    long timestampMicros =
        script
            .await(script.table.get("before"))
            .orElseThrow()
            .getCells()
            .getFirst()
            .timestampMicros();
    restartWithMinorityFirst(Duration.ofDays(200));

    assertTableServesAndKeepsRows(
        () -> {
          assertNoTimestampIsAssigned();
          script.await(
              script.table.mutate(
                  RowMutation.create("during").setCell(FAMILY, "q", timestampMicros, "value")));
        });
  }

  @Test
  void rejectsWriteThatWouldExpireWhenTimeIsConfirmed() {
    script.cluster.getNodes().forEach(Node::losePower);
    // The downtime is 101 days, during which the minority's clocks have stopped.
    script.cluster.getNodes().stream()
        .filter(node -> !minority.contains(node))
        .forEach(node -> node.setClockOffset(Duration.ofDays(101)));
    minority.forEach(Node::start);
    script.cluster.getNodes(Role.FILE_SERVER).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(30));

    assertNoTimestampIsAssigned();

    otherRegionServers.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
    script.put("after", "value");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("after");
  }

  private void restartWithMinorityFirst(Duration clockOffset) {
    script.cluster.getNodes().forEach(Node::losePower);
    minority.forEach(node -> node.setClockOffset(clockOffset));
    minority.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
    script.cluster.getNodes(Role.FILE_SERVER).forEach(Node::start);
  }

  private void assertNoTimestampIsAssigned() {
    CompletableFuture<Void> write = script.table.put("rejected", FAMILY, "q", "value");
    assertThat(script.simulation.awaitFailure(write, Duration.ofMinutes(3)))
        .hasMessageContaining("until the hosts confirm cluster time");
  }

  private void assertTableServesAndKeepsRows(Runnable writeRow) {
    script.simulation.runFor(Duration.ofSeconds(30));
    writeRow.run();
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("before", "during");

    script.cluster.healAll();
    script.simulation.runFor(Duration.ofSeconds(5));
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("before", "during");
  }
}
