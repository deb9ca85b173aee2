package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Cell;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The row size limit as a client meets it, across flushes, moves and crashes. */
class RowLimitTest {
  private static final int VALUE_BYTES = 300_000;

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of("storage.max-row-size", "1MiB"));

  @Test
  void nextOwnerRejectsGrowthOfAFullRowUntilADelete() {
    putValue("a", '1');
    script.await(script.admin.flushTable(TABLE));
    putValue("b", '1');
    script.moveRegion("row", script.findOtherServer(script.findOwner("row")));
    putValue("c", '1');
    script.crashOwner("row");

    assertThatThrownBy(() -> putValue("d", '1'))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("storage.max-row-size");
    script.await(script.table.mutate(RowMutation.create("row").deleteColumn(FAMILY, "a")));
    putValue("d", '2');

    assertThat(readValues()).containsExactly(createValue('1'), createValue('1'), createValue('2'));
  }

  @Test
  void overwritesNeverFillARow() {
    putValue("a", '0');
    for (char content = '1'; content <= '9'; content++) {
      putValue("b", content);
    }
    script.crashOwner("row");

    assertThat(readValues()).containsExactly(createValue('0'), createValue('9'));
  }

  private void putValue(String qualifier, char content) {
    script.await(script.table.put("row", FAMILY, qualifier, createValue(content)));
  }

  private static String createValue(char content) {
    return String.valueOf(content).repeat(VALUE_BYTES);
  }

  private List<String> readValues() {
    return script.await(script.table.get("row")).orElseThrow().getCells().stream()
        .map(Cell::getValueAsString)
        .toList();
  }

  @Test
  void deletesTimeRangeOfRowAboveLoweredLimit() {
    var largeRows =
        new ScriptedCluster(
            1,
            TableDefinition.create(ScriptedCluster.TABLE)
                .withFamily(ScriptedCluster.FAMILY, Retention.keepVersions(5)),
            Map.of());
    byte[] qualifier = {'q'};
    for (int timestampMicros = 1; timestampMicros <= 4; timestampMicros++) {
      largeRows.await(
          largeRows.table.mutate(
              RowMutation.create("row")
                  .setCell(ScriptedCluster.FAMILY, qualifier, timestampMicros, new byte[5_000])));
    }
    for (Node server : largeRows.cluster.getNodes(Node.Role.REGION_SERVER)) {
      server.overrideSetting(StorageSettings.MAX_ROW_SIZE, "8KiB");
      server.getProcess().kill();
      server.start();
    }

    largeRows.await(
        largeRows.table.mutate(
            RowMutation.create("row").deleteColumn(ScriptedCluster.FAMILY, qualifier, 1, 2)));

    assertThat(largeRows.readVersions("row")).hasSize(3);
  }
}
