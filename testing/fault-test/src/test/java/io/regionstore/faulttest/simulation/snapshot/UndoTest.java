package io.regionstore.faulttest.simulation.snapshot;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The snapshots that precede drops and shorter retention rules. */
class UndoTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable().withFamily("other"),
          Map.of(
              "master.clock-step-delay",
              "15s",
              "master.undo-period",
              "24h",
              "master.snapshot-memory",
              "350KiB",
              "file-server.reserved-space",
              "4MiB",
              "file-server.recycled-space",
              "512KiB",
              "storage.max-file-size",
              "1GiB",
              "region.flush-size",
              "1MiB",
              "region.log-max-size",
              "1MiB"));

  @Test
  void undropRestoresEveryAcknowledgedWrite() {
    List<String> expectedValues = writeUntilRejected(script.admin.dropTable(TABLE));

    script.await(script.admin.undropTable(TABLE));

    assertThat(script.scanValues(TABLE)).containsExactlyElementsOf(expectedValues);
    assertThat(listSnapshots()).isEmpty();
  }

  @Test
  void snapshotOfDroppedFamilyHasEveryAcknowledgedWrite() {
    List<String> expectedValues =
        writeUntilRejected(alterTable(new TableChange.DropFamily(FAMILY)));

    assertThat(restoreNewestSnapshot()).containsExactlyElementsOf(expectedValues);
  }

  @Test
  void dropOfFamilyDelaysNoWriteToOtherFamily() {
    NetworkRule slowFlush =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE));
    CompletableFuture<?> drop = alterTable(new TableChange.DropFamily("other"));
    script.simulation.runUntil(() -> slowFlush.getMatchCount() > 0, Duration.ofSeconds(5));

    script.put("a", "value");

    assertThat(drop).isNotDone();
  }

  @Test
  void undropRestoresMostRecentlyDroppedTable() {
    dropAndRecreateTable("first");
    dropAndRecreateTable("second");
    script.assertRejected(script.admin.undropTable(TABLE), "already exists");
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    script.await(script.admin.undropTable(TABLE));

    assertThat(script.get("a")).contains("second");
  }

  @Test
  void undropThatPrecedesDropRestoresNoEarlierTable() {
    dropAndRecreateTable("first");
    script.put("a", "second");
    NetworkRule lostClones =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(AdminMethods.CLONE_SNAPSHOT));
    var undrop = script.createClient().getAsyncAdmin().undropTable(TABLE);
    script.simulation.runUntil(() -> lostClones.getMatchCount() > 0, Duration.ofMinutes(1));
    script.await(script.admin.dropTable(TABLE));
    lostClones.remove();

    assertThatThrownBy(() -> script.await(undrop)).hasMessageContaining("already exists");
    script.await(script.admin.undropTable(TABLE));
    assertThat(script.get("a")).contains("second");
  }

  @Test
  void takesSnapshotOnlyForShorterRetentionWithoutPurge() {
    script.put("a", "value");
    script.simulation.runFor(Duration.ofSeconds(2));
    script.await(alterTable(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL)));
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.DropFamily("other")), UndoMode.PURGE));
    assertThat(listSnapshots()).isEmpty();

    script.await(
        alterTable(new TableChange.SetRetention(FAMILY, Retention.keepFor(Duration.ofSeconds(1)))));
    script.await(script.admin.compactTable(TABLE));

    assertThat(script.get("a")).isEmpty();
    assertThat(restoreNewestSnapshot()).containsExactly("value");
  }

  @Test
  void keepsUndoSnapshotThatHoldsTheMissingSpace() {
    var value = new byte[100_000];
    var random = new Random(1);
    for (int index = 0; index < 60; index++) {
      random.nextBytes(value);
      script.put("key" + index, Base64.getEncoder().encodeToString(value));
    }
    script.await(script.admin.dropTable(TABLE));
    script.simulation.runFor(Duration.ofMinutes(1));
    assertThat(script.await(script.admin.checkCluster()).warnings()).isEmpty();

    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(
            node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (15 << 20)));
    script.simulation.runFor(Duration.ofMinutes(1));

    assertThat(script.await(script.admin.checkCluster()).warnings())
        .singleElement()
        .asString()
        .contains("low on disk space", "undo-1", "snapshot drop");
    script.await(script.admin.undropTable(TABLE));
    assertThat(script.scanValues(TABLE)).hasSize(60);
  }

  @Test
  void rejectsChangesAboveQuotaAndKeepsUndoSnapshots() {
    IntStream.range(0, 3).forEach(_ -> dropAndRecreateTable("value"));

    script.assertRejected(script.admin.dropTable(TABLE), "undo-1, undo-2, undo-3");
    script.assertRejected(alterTable(new TableChange.DropFamily(FAMILY)), "--purge");

    script.put("a", "accepted");
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .singleElement()
        .asString()
        .contains("master.snapshot-memory", "undo-1", "snapshot drop");
    script.await(script.admin.dropSnapshot("undo-2"));
    script.await(script.admin.dropTable(TABLE));
    assertThat(listSnapshots())
        .extracting(SnapshotInfo::name)
        .containsExactly("undo-1", "undo-3", "undo-4");
  }

  @Test
  void rejectsDropWhileRegionIsUnavailableAndServesOtherRegions() {
    script.splitAt("m");
    Node brokenServer = script.findOtherServer(script.findOwner("a"));
    script.moveRegion("z", brokenServer);
    script.put("a", "available");
    script.put("z", "unavailable");
    NetworkRule outage =
        script
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS)
                    .or(NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE))
                    .and(message -> message.destination().equals(brokenServer.getAddress())));

    CompletableFuture<Void> drop = script.admin.dropTable(TABLE);
    script.simulation.runFor(Duration.ofSeconds(1));
    script.simulation.await(
        script.table.put("b", FAMILY, "q", "concurrent"), Duration.ofSeconds(1));
    assertThatThrownBy(() -> script.await(drop))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("--purge");
    assertThat(listSnapshots()).isEmpty();

    outage.remove();
    script.await(script.admin.dropTable(TABLE));
    assertThat(listSnapshots()).extracting(SnapshotInfo::isComplete).containsExactly(true);
    assertThat(restoreNewestSnapshot()).containsExactly("available", "concurrent", "unavailable");
  }

  @Test
  void nextMasterRollsBackInterruptedDrop() {
    Node master = script.cluster.getActiveMaster();
    SimulatedProcess client = script.cluster.startClientProcess("dropping-client");
    var _ = script.cluster.createClient(client).getAsyncAdmin().dropTable(TABLE);
    script.await(
        script.runAtFailpoint(
            master, Failpoint.SNAPSHOT_REGIONS_WRITTEN, master.getProcess()::kill));
    client.kill();

    script.put("a", "value");

    assertThat(listSnapshots()).isEmpty();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  /** Returns the acknowledged values, once {@code drop} has succeeded. */
  private List<String> writeUntilRejected(CompletableFuture<?> drop) {
    var values = new ArrayList<String>();
    while (true) {
      String key = "%05d".formatted(values.size());
      if (script.await(
          script.table.put(key, FAMILY, "q", key).handle((_, failure) -> failure != null))) {
        script.await(drop);
        assertThat(values).isNotEmpty();
        return values;
      }
      values.add(key);
    }
  }

  private void dropAndRecreateTable(String value) {
    script.put("a", value);
    script.await(script.admin.dropTable(TABLE));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
  }

  private List<String> restoreNewestSnapshot() {
    script.await(script.admin.cloneSnapshot(listSnapshots().getLast().name(), "restored"));
    return script.scanValues("restored");
  }

  private CompletableFuture<?> alterTable(TableChange change) {
    return script.admin.alterTable(TABLE, List.of(change));
  }

  private List<SnapshotInfo> listSnapshots() {
    return script.await(script.admin.listSnapshots());
  }
}
