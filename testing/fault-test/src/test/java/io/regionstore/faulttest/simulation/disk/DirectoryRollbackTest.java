package io.regionstore.faulttest.simulation.disk;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/client-never-finds-owner-after-rollback.md. */
class DirectoryRollbackTest {
  private ScriptedCluster script;
  private List<Node> nodes;

  /** The discarded version is higher than the new one for some seeds, and lower for others. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void idleClientDoesNotWriteToFamilyAddedAfterRollback(long seed) {
    script = new ScriptedCluster(seed, ScriptedCluster.defineTable(), Map.of());
    nodes = script.cluster.getNodes();
    Runnable rollback = copyDirectories();
    startNodes();
    addFamily("discarded");
    AsyncTable idleTable = script.openTableWithLocationOf("row");
    Node cachedOwner = script.findOwner("row");

    rollback.run();
    startNodes();
    addFamily("added");
    script.moveRegion("row", cachedOwner);
    script.await(Futures.awaitEnd(idleTable.put("row", "discarded", "q", "value")));

    List<String> familyNames =
        script.await(script.openTableWithLocationOf("row").get("row")).stream()
            .flatMap(row -> row.getCells().stream())
            .map(Cell::family)
            .toList();
    assertThat(familyNames).isEmpty();
    script.await(idleTable.put("row", "added", "q", "value"));
    assertThat(
            script.await(script.openTableWithLocationOf("row").get("row")).orElseThrow().getCells())
        .extracting(Cell::family)
        .containsExactly("added");
  }

  @Test
  void tableIdAssignedBeforeTimeConfirmationDoesNotRepeatAfterRollback() {
    script = new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
    nodes = script.cluster.getNodes();
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    Runnable rollback = copyDirectories();
    long discardedTableId = createTableBeforeTimeConfirmation();

    rollback.run();

    assertThat(createTableBeforeTimeConfirmation()).isNotEqualTo(discardedTableId);
  }

  /** Returns the table's id. */
  private long createTableBeforeTimeConfirmation() {
    var creation = script.admin.createTable(ScriptedCluster.defineTable());
    script.cluster.startWithoutClockMajority();
    script.simulation.runFor(Duration.ofSeconds(15));
    script.cluster.healAll();
    script.await(creation);
    return script.getTableId();
  }

  /** Kills the nodes, and returns an action that kills them and restores their directories. */
  private Runnable copyDirectories() {
    killNodes();
    var diskSnapshots = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    var coordinationSnapshot = script.simulation.getCoordination().takeSnapshot();
    return () -> {
      killNodes();
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).getDisk().rollBack(diskSnapshots.get(index));
      }
      script.simulation.getCoordination().restoreSnapshot(coordinationSnapshot);
    };
  }

  private void addFamily(String familyName) {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.AddFamily(familyName, Retention.DEFAULT))));
  }

  private void killNodes() {
    nodes.forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(1));
  }

  private void startNodes() {
    nodes.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
  }
}
