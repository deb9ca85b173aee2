package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.OpenRegionsRequest;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules and the copies of a replica that has yet to receive some of its source's rows. */
class LaggingReplicaTest extends ReplicationScenario {
  private static final TableChange RELAXATION =
      new TableChange.SetRetention("relaxed", Retention.KEEP_ALL);
  private static final UnknownFieldSet HIDDEN_FLAG =
      UnknownFieldSet.newBuilder()
          .addField(/* number= */ 1000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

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
  void keepsRowWhoseRuleTightensBesideRepeatedCopy(boolean tightensFirst) {
    replicateOldCellBehindLargeRows(/* rowCount= */ 40, Duration.ofMinutes(5));
    if (tightensFirst) {
      NetworkRule partition = dropMessagesFromOwner("z");
      refreshRowAndTightenRule();
      alterSource(RELAXATION);
      assertRowStaysReadable(Duration.ofSeconds(10));
      partition.remove();
    } else {
      alterSource(RELAXATION);
      simulation.runFor(Duration.ofSeconds(10));
      refreshRowAndTightenRule();
    }
    awaitBothRules();

    target.assertRejected(target.admin.createSnapshot(TABLE, "incomplete"), "has not ended");
    target.assertRejected(promoteTable(targetEndpoint), "has not ended");
    assertRowStaysReadable(Duration.ofSeconds(90));
    assertThat(getStatus(targetEndpoint).getCompletePosition()).isPositive();
    assertEqualTables();
  }

  /** A new owner finds the changes that the uncopied keys have had since the last checkpoint. */
  @Test
  void returnsNoUncopiedRowToEarlierStateAfterCrash() {
    replicateOldCellBehindLargeRows(/* rowCount= */ 16, Duration.ofSeconds(15));
    alterSource(RELAXATION);
    simulation.runFor(Duration.ofSeconds(5));
    source.put("z", "first");
    source.put("z", "second");
    for (int step = 0; step < 300 && !target.readVersions("z").contains("second"); step++) {
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofMillis(100));
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(ReplicationStatus.State.COPYING);

    target.crashOwner("z");

    for (int step = 0; step < 400; step++) {
      assertThat(target.readVersions("z")).contains("second");
      simulation.runFor(Duration.ofMillis(100));
    }
    assertEqualTables();
  }

  /** The new owner does not find the changes of the uncopied keys since the last checkpoint. */
  @Test
  void returnsNoUncopiedRowToEarlierStateOnServerOfPreviousRelease() {
    replicateOldCellBehindLargeRows(/* rowCount= */ 40, Duration.ofSeconds(15));
    alterSource(RELAXATION);
    simulation.runFor(Duration.ofSeconds(15));
    source.await(source.table.deleteRow("y"));
    source.await(
        source.table.mutate(RowMutation.create("z").setCell(FAMILY, "q", new byte[1 << 20])));
    source.put("y", "after the delete");
    assertThat(pollPresence("y", /* isPresent= */ true)).isTrue();
    simulation.runFor(Duration.ofMillis(100));

    List<ReplicaSegment> openedSegments = emulatePreviousReleaseOnNextOwner();
    target.crashOwner("y");

    assertThat(pollPresence("y", /* isPresent= */ false)).isFalse();
    assertThat(openedSegments)
        .map(ReplicaSegment::getCursor)
        .anyMatch(cursor -> cursor.getFollowsUncopiedKeys() && cursor.hasCopyKey());
    simulation.runFor(Duration.ofSeconds(60));
    assertEqualTables();
  }

  /** The new owners continue the copy, and keep applying changes to the uncopied rows. */
  @Test
  void keepsRowWhoseRuleTightensAfterSplitAndCrashDuringRepeatedCopy() {
    replicateOldCellBehindLargeRows(/* rowCount= */ 40, Duration.ofMinutes(5));
    alterSource(RELAXATION);
    simulation.runFor(Duration.ofSeconds(15));
    target.splitAt("key-101");
    target.crashOwner("z");
    refreshRowAndTightenRule();
    awaitBothRules();
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(ReplicationStatus.State.COPYING);

    assertRowStaysReadable(Duration.ofSeconds(45));
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(ReplicationStatus.State.FOLLOWING);
    assertEqualTables();
  }

  /** A source of release 0.4.0 sends no change of the keys that the copy has yet to reach. */
  @Test
  void copiesAgainFromSourceThatOmitsUncopiedKeys() {
    replicateOldCellBehindLargeRows(/* rowCount= */ 16, Duration.ofSeconds(15));
    var followsUncopiedKeys = new ArrayList<Boolean>();
    simulation
        .getNetwork()
        .rewriteReplies(
            DataMethods.READ_CHANGES,
            response -> {
              ReadChangesResponse.Builder rewritten = response.toBuilder();
              for (ChangeResult.Builder result : rewritten.getResultsBuilderList()) {
                followsUncopiedKeys.add(result.getCursor().getFollowsUncopiedKeys());
                result.clearMayInterleave();
              }
              return rewritten.build();
            });
    alterSource(RELAXATION);
    source.put("z", "new");
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(followsUncopiedKeys).contains(true).endsWith(false);
    assertEqualTables();
  }

  /** The source no longer has the change that has replaced the old cell. */
  @Test
  @Tag("expected-failure")
  void keepsRowWhoseRuleTightensInPartitionThatOutlastsChangeRetention() {
    alterSource(new TableChange.SetChangeRetention(Duration.ofMinutes(1)));
    replicateOldCellBehindLargeRows(/* rowCount= */ 40, Duration.ofMinutes(5));
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    refreshRowAndTightenRule();
    source.await(source.admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(80));
    partition.remove();
    simulation.runUntil(
        () -> target.getSchema().getRetiredRulesCount() == 1, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(source.await(source.table.get("z"))).isPresent();
    assertThat(target.await(target.table.get("z"))).isEmpty();
    target.assertRejected(target.admin.createSnapshot(TABLE, "incomplete"), "has not ended");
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

  private void replicateOldCellBehindLargeRows(int rowCount, Duration age) {
    alterSource(new TableChange.AddFamily("relaxed", Retention.keepFor(Duration.ofDays(1))));
    alterSource(new TableChange.AddFamily("tightened", Retention.KEEP_ALL));
    source.await(source.table.put("z", "tightened", "q", "old"));
    putLargeRows(rowCount, /* valueBytes= */ 1 << 20);
    createReplica();
    simulation.runFor(age);
    assertThat(target.await(target.table.get("z"))).isPresent();
    limitLinkBandwidth(/* bytesPerSecond= */ 1 << 20);
  }

  /**
   * Release 0.4.0 keeps and sends {@code follows_uncopied_keys} as an unknown field. Returns a list
   * that receives the stored segments of each region that is opened.
   */
  private List<ReplicaSegment> emulatePreviousReleaseOnNextOwner() {
    var openedSegments = new ArrayList<ReplicaSegment>();
    SimulatedNetwork network = simulation.getNetwork();
    network.rewriteRequests(
        ClusterMethods.OPEN_REGIONS,
        request -> {
          OpenRegionsRequest.Builder rewritten = request.toBuilder();
          for (RegionRecord.Builder record : rewritten.getRecordsBuilderList()) {
            openedSegments.addAll(record.getReplicaSegmentsList());
            record
                .getReplicaSegmentsBuilderList()
                .forEach(segment -> hideUncopiedKeysFlag(segment.getCursorBuilder()));
          }
          return rewritten.build();
        });
    network.rewriteRequests(
        DataMethods.READ_CHANGES,
        request -> {
          ReadChangesRequest.Builder rewritten = request.toBuilder();
          for (ChangeQuery.Builder query : rewritten.getQueriesBuilderList()) {
            if (query.getCursor().getUnknownFields().equals(HIDDEN_FLAG)) {
              query.getCursorBuilder().setFollowsUncopiedKeys(true);
            }
          }
          return rewritten.build();
        });
    network.rewriteReplies(
        DataMethods.READ_CHANGES,
        response -> {
          ReadChangesResponse.Builder rewritten = response.toBuilder();
          rewritten
              .getResultsBuilderList()
              .forEach(result -> hideUncopiedKeysFlag(result.getCursorBuilder()));
          return rewritten.build();
        });
    return openedSegments;
  }

  private static void hideUncopiedKeysFlag(ChangeCursor.Builder cursor) {
    if (cursor.getFollowsUncopiedKeys()) {
      cursor.clearFollowsUncopiedKeys().setUnknownFields(HIDDEN_FLAG);
    }
  }

  /** Returns whether a read of the replica finds {@code key} in that state within 15 seconds. */
  private boolean pollPresence(String key, boolean isPresent) {
    for (int step = 0; step < 300; step++) {
      if (target.await(target.table.get(key)).isPresent() == isPresent) {
        return true;
      }
      simulation.runFor(Duration.ofMillis(50));
    }
    return false;
  }

  private void refreshRowAndTightenRule() {
    source.await(source.table.put("z", "tightened", "q", "refreshed"));
    alterSource(
        new TableChange.SetRetention("tightened", Retention.keepFor(Duration.ofMinutes(4))));
    source.put("a", "under the tightened rule");
  }

  private void awaitBothRules() {
    for (int step = 0; step < 60 && target.getSchema().getRetiredRulesCount() < 2; step++) {
      assertRowStaysReadable(Duration.ofSeconds(1));
    }
    assertThat(target.getSchema().getRetiredRulesCount()).isEqualTo(2);
  }

  private void assertRowStaysReadable(Duration duration) {
    for (int step = 0; step < duration.toMillis() / 100; step++) {
      assertThat(target.await(target.table.get("z"))).isPresent();
      simulation.runFor(Duration.ofMillis(100));
    }
  }
}
