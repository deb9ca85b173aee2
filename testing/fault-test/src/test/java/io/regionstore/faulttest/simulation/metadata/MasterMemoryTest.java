package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.runtime.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An empty region counts for about 1.2 KB of 40% of the heap, and a small snapshot for 100 KiB. */
class MasterMemoryTest {
  private static final String HEAP_ERROR = "bytes of the master's heap";

  @TempDir Path directory;

  @Test
  void rejectsCreationCloneUndropAndRestoreUntilHeapIsFree() {
    ScriptedCluster script = startCluster("master.max-heap-size", "30MiB");
    script.await(createTable(script, "dropped", 4_000));
    script.await(script.admin.createSnapshot("dropped", "saved"));
    script.await(script.admin.createBackup("dropped", directory, BackupOptions.DEFAULT));
    script.await(script.admin.dropTable("dropped"));
    script.await(createTable(script, "large", 8_000));

    script.assertRejected(createTable(script, "new", 4_000), HEAP_ERROR);
    script.assertRejected(script.admin.cloneSnapshot("saved", "new"), HEAP_ERROR);
    script.assertRejected(script.admin.undropTable("dropped"), HEAP_ERROR);
    script.assertRejected(
        script.admin.restoreBackup(directory, "new", BackupOptions.DEFAULT), HEAP_ERROR);

    script.await(script.admin.dropTable("large"));
    script.await(script.admin.undropTable("dropped"));
    assertThat(script.await(script.admin.listRegions("dropped"))).hasSize(4_000);
  }

  /** Each schema has 14 KB, and counts for about 600 KB. */
  @Test
  void rejectsSchemasAndTheirSnapshotsByParsedSize() {
    ScriptedCluster script = startCluster("master.max-heap-size", "8MiB");
    for (String name : List.of("a", "b", "c")) {
      script.await(script.admin.createTable(defineNestedRules(name)));
      script.await(script.admin.createSnapshot("a", "snapshot-" + name));
    }

    script.assertRejected(
        script.admin.createTable(defineNestedRules("d")), "retention rules of all tables");
    script.assertRejected(
        script.admin.alterTable(
            TABLE,
            defineNestedRules("d").families().stream()
                .<TableChange>map(
                    family -> new TableChange.AddFamily(family.name(), family.retention()))
                .toList()),
        "retention rules of all tables");
    script.assertRejected(script.admin.createSnapshot("a", "excess"), "would exceed its limit");
    script.await(script.admin.alterTable("a", List.of(new TableChange.DropFamily("f0"))));
  }

  /** Release 0.4.0 admitted such schemas in the smaller heap. The simulation has no real limit. */
  @Test
  @Tag("expected-failure")
  void startsWithinHeapAlthoughDistinctRulesExceedIt() {
    ScriptedCluster script = startCluster("master.max-heap-size", "64MiB");
    for (int tableIndex = 0; tableIndex < 4; tableIndex++) {
      TableDefinition definition = TableDefinition.create("table-" + tableIndex);
      for (int familyIndex = 0; familyIndex < 28; familyIndex++) {
        int firstVersionCount = 1 + 50 * (28 * tableIndex + familyIndex);
        Retention[] rules =
            IntStream.range(firstVersionCount, firstVersionCount + 50)
                .mapToObj(Retention::keepVersions)
                .toArray(Retention[]::new);
        definition = definition.withFamily("f" + familyIndex, Retention.expireOnAny(rules));
      }
      script.await(script.admin.createTable(definition));
    }

    for (Node master : script.cluster.getNodes(Node.Role.MASTER)) {
      master.getProcess().kill();
      master.overrideSetting(MasterSettings.MAX_HEAP_SIZE, "99000B");
      master.start();
    }

    assertThat(script.await(script.admin.checkCluster()).violations())
        .anySatisfy(
            violation ->
                assertThat(violation).containsPattern("metadataBytes=\\d{6,}, heapBytes=99000"));
  }

  @Test
  void countsUnwrittenRegionsOfConcurrentClones() {
    ScriptedCluster script = startCluster("master.max-heap-size", "46MiB");
    script.await(createTable(script, "source", 6_000));
    script.await(script.admin.createSnapshot("source", "saved"));

    List<CompletableFuture<?>> clones =
        List.of(script.admin.cloneSnapshot("saved", "a"), script.admin.cloneSnapshot("saved", "b"));
    clones.forEach(clone -> script.await(Futures.awaitEnd(clone)));

    assertThat(clones).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @Test
  void backsUpAndRestoresWithoutEvictionWhileUndoSnapshotsFillQuota() {
    ScriptedCluster script = fillQuotaWithUndoSnapshots();

    backUpAndRestore(script);

    assertThat(listSnapshotNames(script)).containsExactlyElementsOf(listUndoNames(1, 10));
  }

  @Test
  void rejectsRequestedSnapshotWhileUndoSnapshotsFillQuota() {
    ScriptedCluster script = fillQuotaWithUndoSnapshots();

    script.assertRejected(script.admin.createSnapshot(TABLE, "saved"), "snapshot drop");

    assertThat(listSnapshotNames(script)).containsExactlyElementsOf(listUndoNames(1, 10));
  }

  @Test
  void backsUpAndRestoresWhileRequestedSnapshotsFillQuota() {
    ScriptedCluster script = startCluster("master.snapshot-memory", "1MiB");
    for (int index = 0; index < 10; index++) {
      script.await(script.admin.createSnapshot(TABLE, "saved-" + index));
    }
    script.assertRejected(script.admin.createSnapshot(TABLE, "excess"), "would exceed its limit");

    backUpAndRestore(script);
  }

  /** The tables take about 65% of the heap. */
  @Test
  void backsUpAndSnapshotsUnflushedRowsAboveFlushLimit() {
    ScriptedCluster script = startCluster("master.max-heap-size", "30MiB");
    script.await(createTable(script, "large", 4_000));
    script.put("key", "in backup");
    script.await(
        script.createClient().getAsyncTable("large").put("key", FAMILY, "q", "in snapshot"));
    restartMasters(script, "7500KiB");
    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .contains("flushes");

    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.createSnapshot("large", "saved"));

    restartMasters(script, "30MiB");
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    script.await(script.admin.cloneSnapshot("saved", "clone"));
    assertThat(script.scanValues("restored")).containsExactly("in backup");
    assertThat(script.scanValues("clone")).containsExactly("in snapshot");
  }

  /** The table takes about 72% of the heap, and its snapshot would take 23%. */
  @Test
  void rejectsSnapshotThatDoesNotFitBesideTables() {
    ScriptedCluster script = startCluster("master.max-heap-size", "30MiB");
    script.await(createTable(script, "large", 4_000));
    restartMasters(script, "7000KiB");

    script.assertRejected(script.admin.createSnapshot("large", "saved"), HEAP_ERROR);
  }

  private static void restartMasters(ScriptedCluster script, String heapSize) {
    for (Node master : script.cluster.getNodes(Node.Role.MASTER)) {
      master.getProcess().kill();
      master.overrideSetting(MasterSettings.MAX_HEAP_SIZE, heapSize);
      master.start();
    }
    script.simulation.runFor(Duration.ofSeconds(5));
  }

  private void backUpAndRestore(ScriptedCluster script) {
    script.put("key", "value");
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    assertThat(script.scanValues("restored")).containsExactly("value");
  }

  private static ScriptedCluster fillQuotaWithUndoSnapshots() {
    ScriptedCluster script = startCluster("master.snapshot-memory", "1MiB");
    for (int index = 0; index < 10; index++) {
      script.await(createTable(script, "dropped", 1));
      script.await(script.admin.dropTable("dropped"));
    }
    return script;
  }

  private static TableDefinition defineNestedRules(String name) {
    Retention nested = Retention.keepVersions(1);
    for (int depth = 0; depth < 6; depth++) {
      nested = Retention.expireOnAny(nested);
    }
    Retention rule =
        Retention.expireOnAny(Collections.nCopies(17, nested).toArray(Retention[]::new));
    TableDefinition definition = TableDefinition.create(name);
    for (int index = 0; index < 28; index++) {
      definition = definition.withFamily("f" + index, rule);
    }
    return definition;
  }

  private static List<String> listUndoNames(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId).mapToObj(id -> "undo-" + id).toList();
  }

  /** Lists the snapshots after the next search for expired ones. */
  private static List<String> listSnapshotNames(ScriptedCluster script) {
    script.simulation.runFor(Duration.ofSeconds(1));
    return script.await(script.admin.listSnapshots()).stream().map(SnapshotInfo::name).toList();
  }

  private static ScriptedCluster startCluster(String settingKey, String value) {
    return new ScriptedCluster(
        1,
        defineTable(),
        Map.of(
            settingKey,
            value,
            "region.flush-size",
            "16MiB",
            "region.log-max-size",
            "64MiB",
            "log.segment-size",
            "8MiB",
            "storage.block-size",
            "16KiB",
            "storage.max-file-size",
            "1GiB"));
  }

  private static CompletableFuture<?> createTable(
      ScriptedCluster script, String name, int regionCount) {
    return script.admin.createTable(
        TableDefinition.create(name).withFamily(FAMILY),
        IntStream.range(1, regionCount)
            .mapToObj(index -> "%06d".formatted(index).getBytes(UTF_8))
            .toList());
  }
}
