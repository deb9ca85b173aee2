package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares time-range deletes with a model while a downtime is unconfirmed. The clocks restart
 * ahead, and are then corrected to a time that the cluster could not predict.
 */
class UnconfirmedDeleteTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int STEP_HOURS = 10;
  private static final int ROW_COUNT = 60;
  private static final Retention AGE_LIMIT =
      Retention.keepFor(Duration.ofHours(STEP_HOURS).plusMinutes(30));
  private static final byte[] QUALIFIER = {'q'};

  private final ScriptedCluster script =
      new ScriptedCluster(1, TableDefinition.create(TABLE).withFamily(FAMILY, AGE_LIMIT), Map.of());

  /** The visible versions of each row. Version n has the timestamp n hours before the restart. */
  private final List<TreeSet<Integer>> expectedRows = new ArrayList<>();

  private long startMicros;

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 5", "1, 10", "2, 3", "3, 0", "3, 5", "3, 10", "6, 7"})
  void deletesMatchModelAtTrueTime(int maxVersions, int downtimeHours) {
    var random = new SplittableRandom(maxVersions * 100L + downtimeHours);
    script.put("clock", "value");
    startMicros =
        script
            .await(script.table.get("clock"))
            .orElseThrow()
            .getCells()
            .getFirst()
            .timestampMicros();
    for (int row = 0; row < ROW_COUNT; row++) {
      expectedRows.add(new TreeSet<>());
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        putVersion(row, random.nextInt(-2, STEP_HOURS));
      }
      expectedRows.get(row).removeIf(version -> version + downtimeHours > STEP_HOURS);
    }
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.getNodes().forEach(Node::start);
    setClockOffsets(STEP_HOURS);
    setMaxVersions(maxVersions);

    for (int round = 0; round < 4; round++) {
      for (int row = 0; row < ROW_COUNT; row++) {
        // Over 8 puts make the memtable drop versions.
        for (int count = random.nextBoolean() ? 0 : random.nextInt(12); count > 0; count--) {
          putVersion(row, random.nextInt(-12, 0));
        }
        TreeSet<Integer> versions = expectedRows.get(row);
        while (versions.size() > maxVersions) {
          versions.pollLast();
        }
        deleteVersions(row, random.nextInt(-12, STEP_HOURS), random.nextInt(1, 8));
      }
      switch (random.nextInt(3)) {
        case 0 -> script.crashOwner("row0");
        case 1 -> script.await(script.admin.flushTable(TABLE));
        default -> script.await(script.admin.compactTable(TABLE));
      }
    }
    setMaxVersions(100);
    setClockOffsets(downtimeHours);

    assertRowsMatchModel();
    script.crashOwner("row0");
    assertRowsMatchModel();
    script.await(script.admin.compactTable(TABLE));
    assertRowsMatchModel();
  }

  private void putVersion(int row, int version) {
    script.await(
        script.table.mutate(
            RowMutation.create("row" + row)
                .setCell(FAMILY, "q", getTimestampMicros(version), String.valueOf(version))));
    expectedRows.get(row).add(version);
  }

  private void deleteVersions(int row, int newestVersion, int versionCount) {
    int oldestVersion = newestVersion + versionCount - 1;
    script.await(
        script.table.mutate(
            RowMutation.create("row" + row)
                .deleteColumn(
                    FAMILY,
                    QUALIFIER,
                    getTimestampMicros(oldestVersion),
                    getTimestampMicros(newestVersion) + 1)));
    expectedRows.get(row).subSet(newestVersion, oldestVersion + 1).clear();
  }

  private void assertRowsMatchModel() {
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(
              script
                  .await(
                      script.table.get(
                          ("row" + row).getBytes(UTF_8), Selection.NEWEST.withAllVersions()))
                  .stream()
                  .flatMap(stored -> stored.getCells().stream())
                  .map(Cell::getValueAsString)
                  .map(Integer::valueOf))
          .as("row" + row)
          .containsExactlyElementsOf(expectedRows.get(row));
    }
  }

  private long getTimestampMicros(int version) {
    return startMicros - version * HOUR_MICROS;
  }

  private void setMaxVersions(int maxVersions) {
    var change =
        new TableChange.SetRetention(
            FAMILY, Retention.expireOnAny(Retention.keepVersions(maxVersions), AGE_LIMIT));
    script.await(script.admin.alterTable(TABLE, List.of(change)));
  }

  private void setClockOffsets(int offsetHours) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(offsetHours)));
    script.simulation.runFor(Duration.ofSeconds(10));
  }
}
