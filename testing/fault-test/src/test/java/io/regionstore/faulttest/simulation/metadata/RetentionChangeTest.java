package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Retention;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A change to a retention rule reveals no cell that had expired, and hides no later write. */
class RetentionChangeTest {
  private static final byte[] QUALIFIER = {'q'};
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private ScriptedCluster script;

  @Test
  void longerAgeLimitKeepsExpiredCellsHiddenAndAcceptsOldTimestamps() {
    createTable(Retention.keepFor(MAX_AGE));
    script.put("row", "expired in a file");
    script.await(script.admin.flushTable(TABLE));
    script.put("row", "expired in the log");
    script.simulation.runFor(MAX_AGE.multipliedBy(2));
    script.put("row", "kept");

    setRetention(Retention.KEEP_ALL);
    putVersion(1, "backfilled");
    script.simulation.runFor(MAX_AGE.multipliedBy(2));

    assertVersionsInEverySource("kept", "backfilled");
  }

  @Test
  void higherVersionLimitKeepsPushedOutVersionsHidden() {
    createTable(Retention.keepVersions(1));
    putVersion(10, "pushed out");
    script.await(script.admin.flushTable(TABLE));
    putVersion(20, "deleted");

    setRetention(Retention.KEEP_ALL);
    deleteVersion(20);
    putVersion(5, "later");

    assertVersionsInEverySource("later");
  }

  @Test
  void lowerVersionLimitDoesNotCountAVersionThatWasDeleted() {
    createTable(Retention.KEEP_ALL);
    putVersion(10, "kept");
    putVersion(20, "deleted");
    script.await(script.admin.flushTable(TABLE));
    deleteVersion(20);

    setRetention(Retention.keepVersions(1));

    assertVersionsInEverySource("kept");
  }

  @Test
  void scanOfStoredKeysFindsExpiredRowsButNoDeletedOnes() {
    createTable(Retention.keepFor(MAX_AGE));
    script.put("deleted", "value");
    script.put("expired", "value");
    script.await(script.table.deleteRow("deleted"));
    script.simulation.runFor(MAX_AGE.multipliedBy(2));

    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
    assertThat(script.scanKeys(Scan.ALL.withSelection(Selection.STORED_KEYS)))
        .containsExactly("expired");
  }

  @Test
  void scanOfStoredKeysAppliesTheRestOfItsSelection() {
    createTable(Retention.keepFor(MAX_AGE));
    script.put("expired-match", "obsolete");
    script.put("expired-other", "current");
    script.simulation.runFor(MAX_AGE.multipliedBy(2));
    script.put("live-match", "obsolete");
    script.put("overwritten", "obsolete");
    script.put("overwritten", "current");
    script.await(script.table.put("other-column", FAMILY, "other", "current"));

    Selection filtered = Selection.STORED_KEYS.withFilter(RowFilter.matchValue("obsolete"));
    assertThat(script.scanKeys(Scan.ALL.withSelection(filtered)))
        .containsExactly("expired-match", "live-match")
        .isEqualTo(script.scanKeys(Scan.ALL.withSelection(filtered.withKeysOnly())));
    assertThat(script.await(script.table.get("overwritten".getBytes(UTF_8), filtered))).isEmpty();
    assertThat(
            script.scanKeys(
                Scan.ALL.withSelection(Selection.STORED_KEYS.withColumn(FAMILY, "other"))))
        .containsExactly("other-column");
    assertThat(script.scanKeys(Scan.ALL.withSelection(Selection.STORED_KEYS.withTimeRange(1, 2))))
        .isEmpty();
  }

  @Test
  void rejectsATimestampInMillisecondsThatWouldExpireAtOnce() {
    long timestampMillis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    createTable(Retention.keepFor(MAX_AGE));

    assertThatThrownBy(() -> putVersion(timestampMillis, "refused"))
        .hasMessageContaining("timestamps are in microseconds");

    setRetention(Retention.KEEP_ALL);
    putVersion(timestampMillis, "kept");
    assertThat(script.readVersions("row")).containsExactly("kept");
  }

  private void createTable(Retention retention) {
    script =
        new ScriptedCluster(
            1,
            TableDefinition.create(TABLE).withFamily(FAMILY, retention),
            Map.of(
                "region.flush-size",
                "64MiB",
                "region.log-max-size",
                "64MiB",
                "region.automatic-compaction",
                "false"));
  }

  private void setRetention(Retention retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, retention))));
  }

  private void putVersion(long timestampMicros, String value) {
    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .setCell(
                    FAMILY, QUALIFIER, timestampMicros, value.getBytes(StandardCharsets.UTF_8))));
  }

  private void deleteVersion(long timestampMicros) {
    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .deleteColumn(FAMILY, QUALIFIER, timestampMicros, timestampMicros + 1)));
  }

  private void assertVersionsInEverySource(String... expectedValues) {
    assertThat(script.readVersions("row")).as("in the memtable").containsExactly(expectedValues);
    script.crashOwner("row");
    assertThat(script.readVersions("row")).as("after a replay").containsExactly(expectedValues);
    script.await(script.admin.flushTable(TABLE));
    assertThat(script.readVersions("row")).as("after a flush").containsExactly(expectedValues);
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.readVersions("row")).as("after a compaction").containsExactly(expectedValues);
  }
}
