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
