package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.simulation.NetworkRule;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules and the copies of a replica that has yet to receive some of its source's rows. */
class LaggingReplicaTest extends ReplicationScenario {
  /** The large rows keep the replica between the change of the rule and the drop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesLastRuleOfFamilyThatSourceHasDropped(boolean isChained) {
    alterSource(new TableChange.AddFamily("dropped", Retention.keepVersions(3)));
    if (isChained) {
      var middleEndpoint = target.cluster.createEndpoint("middle-operator", "middle");
      source.await(sourceEndpoint.createReplica(middleEndpoint, 1));
      source.await(middleEndpoint.createReplica(targetEndpoint, 2));
    } else {
      createReplica();
    }
    simulation.runFor(SETTLING_TIME);
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    alterSource(new TableChange.SetRetention("dropped", Retention.keepVersions(1)));
    source.await(source.table.mutate(RowMutation.create("a").setCell("dropped", "q", 1, "old")));
    source.await(source.table.mutate(RowMutation.create("a").setCell("dropped", "q", 2, "new")));
    var expectedCells = describeRows(source);
    putLargeRows(/* rowCount= */ 24, /* valueBytes= */ 1 << 20);
    alterSource(new TableChange.DropFamily("dropped"));
    limitLinkBandwidth(/* bytesPerSecond= */ 1 << 20);
    partition.remove();
    while (target.get("key-100").isEmpty()) {
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(describeRows(target))
        .filteredOn(cell -> cell.startsWith("a "))
        .hasSize(1)
        .isEqualTo(expectedCells);
  }

  /** The source has the row throughout. The large rows delay the copy of the last key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("expected-failure")
  void keepsRowWhoseRuleTightensBesideRepeatedCopy(boolean tightensFirst) {
    alterSource(new TableChange.AddFamily("relaxed", Retention.keepFor(Duration.ofDays(1))));
    alterSource(new TableChange.AddFamily("tightened", Retention.KEEP_ALL));
    source.await(source.table.put("z", "tightened", "q", "old"));
    putLargeRows(/* rowCount= */ 40, /* valueBytes= */ 1 << 20);
    createReplica();
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(target.await(target.table.get("z"))).isPresent();
    var relaxation = new TableChange.SetRetention("relaxed", Retention.KEEP_ALL);
    limitLinkBandwidth(/* bytesPerSecond= */ 1 << 20);
    if (tightensFirst) {
      dropMessagesFromOwner("z");
    } else {
      alterSource(relaxation);
      simulation.runFor(Duration.ofSeconds(10));
    }

    source.await(source.table.put("z", "tightened", "q", "refreshed"));
    alterSource(
        new TableChange.SetRetention("tightened", Retention.keepFor(Duration.ofMinutes(4))));
    source.put("a", "under the tightened rule");
    if (tightensFirst) {
      alterSource(relaxation);
    }
    simulation.runUntil(
        () -> target.getSchema().getRetiredRulesCount() == 2, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(source.await(source.table.get("z"))).isPresent();
    assertThat(target.await(target.table.get("z"))).isEmpty();
    target.assertRejected(target.admin.createSnapshot(TABLE, "incomplete"), "has not ended");
    target.assertRejected(promoteTable(targetEndpoint), "has not ended");
  }

  @Test
  void refusesSnapshotAndBackupUntilFirstCopyHasEnded(@TempDir Path directory) {
    source.put("a", "value");
    NetworkRule partition = dropMessagesFromOwner("a");
    createReplica();
    simulation.runFor(SETTLING_TIME);

    target.assertRejected(target.admin.createSnapshot(TABLE, "early"), "has not ended");
    assertThatThrownBy(
            () -> target.await(target.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT)))
        .hasMessageContaining("has not ended");

    partition.remove();
    simulation.runFor(Duration.ofSeconds(25));
    source.cluster.partitionFrom(target.cluster);
    simulation.runFor(Duration.ofSeconds(25));
    target.await(target.admin.createSnapshot(TABLE, "complete"));
    target.await(target.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    assertThat(target.scanValues("restored")).containsExactly("value");
  }
}
