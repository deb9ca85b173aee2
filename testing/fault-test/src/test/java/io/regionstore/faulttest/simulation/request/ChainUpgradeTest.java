package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.OriginProgress;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second replica of a chain, beside processes that behave as those of release 0.4.0. */
class ChainUpgradeTest extends ReplicationScenario {
  private static final Duration CATCH_UP_TIME = Duration.ofSeconds(25);
  private static final String UPGRADE_ADVICE = "upgrade the region servers";

  private final SimulatedNetwork network = simulation.getNetwork();
  private final ReplicationEndpoint middleEndpoint =
      target.cluster.createEndpoint("middle-operator", "middle");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesSnapshotWhileServersIgnoreProgressOfSource(boolean isClientOutdated) {
    ignoreOriginProgress();
    if (isClientOutdated) {
      omitChainFromCreation();
    }
    NetworkRule partition = createChainBehindEmptyReplica();
    simulation.runFor(CATCH_UP_TIME);

    assertIncomplete(UPGRADE_ADVICE);

    upgradeServers();
    simulation.runFor(CATCH_UP_TIME);
    assertIncomplete("its source is a replica without complete_until");
    partition.remove();
    assertCompleteAfterCatchUp();
  }

  @Test
  void advisesUpgradeBehindReplicaThatReportsNoProgress() {
    rewriteResults(ChangeResult.Builder::clearOriginProgress);
    createChainBehindEmptyReplica().remove();
    simulation.runFor(CATCH_UP_TIME);

    assertIncomplete(UPGRADE_ADVICE);

    upgradeServers();
    assertCompleteAfterCatchUp();
  }

  @Test
  void refusesSnapshotAfterRepeatedCopyFromReplicaThatReportsNoProgress() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepFor(Duration.ofDays(1))));
    createChainBehindEmptyReplica().remove();
    simulation.runFor(CATCH_UP_TIME);
    assertThat(getStatus(targetEndpoint).getCompletePosition()).isPositive();

    rewriteResults(ChangeResult.Builder::clearOriginProgress);
    dropMessagesFromOwner("a");
    alterSource(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    simulation.runFor(CATCH_UP_TIME);

    assertIncomplete(UPGRADE_ADVICE);
  }

  @Test
  void takesSnapshotOfFirstReplicaUnderServersThatIgnoreProgress() {
    ignoreOriginProgress();
    source.put("a", "value");
    createReplica();

    assertCompleteAfterCatchUp();
  }

  /** Nothing that release 0.4.0 stores tells a chain from a single replica. */
  @Test
  @Tag("expected-failure")
  void refusesSnapshotBeforeUpgradedMasterHasReachedSource() {
    ignoreOriginProgress();
    omitChainFromCreation();
    network.dropMessages(NetworkRule.matchRequests(ReplicationMethods.REPORT_REPLICA));
    createChainBehindEmptyReplica();
    simulation.runFor(CATCH_UP_TIME);

    assertThat(cloneTarget()).isEmpty();
  }

  /** Returns the partition that keeps the middle replica in its first copy. */
  private NetworkRule createChainBehindEmptyReplica() {
    source.put("a", "value");
    NetworkRule partition = dropMessagesFromOwner("a");
    source.await(sourceEndpoint.createReplica(middleEndpoint, 1));
    source.await(middleEndpoint.createReplica(targetEndpoint, 2));
    return partition;
  }

  /** A region server of 0.4.0 takes every source for complete, and certifies no position. */
  private void ignoreOriginProgress() {
    rewriteResults(
        result ->
            result.setOriginProgress(
                OriginProgress.newBuilder().setCompletePosition(Long.MAX_VALUE)));
    network.rewriteRequests(
        ClusterMethods.COMMIT,
        request -> {
          CommitRequest.Builder rewritten = request.toBuilder();
          rewritten.getReplacementsBuilderList().stream()
              .flatMap(record -> record.getReplicaSegmentsBuilderList().stream())
              .forEach(ReplicaSegment.Builder::clearCertifiedPosition);
          return rewritten.build();
        });
  }

  private void omitChainFromCreation() {
    network.rewriteRequests(
        ReplicationMethods.CREATE_REPLICA,
        request -> {
          CreateTableRequest.Builder rewritten = request.toBuilder();
          rewritten.getSchemaBuilder().getReplicaSourceBuilder().clearIsChained();
          return rewritten.build();
        });
  }

  private void rewriteResults(Consumer<ChangeResult.Builder> change) {
    network.rewriteReplies(
        DataMethods.READ_CHANGES,
        response -> {
          ReadChangesResponse.Builder rewritten = response.toBuilder();
          rewritten.getResultsBuilderList().stream()
              .filter(ChangeResult.Builder::hasOriginProgress)
              .forEach(change);
          return rewritten.build();
        });
  }

  private void upgradeServers() {
    network.rewriteReplies(DataMethods.READ_CHANGES, UnaryOperator.identity());
    network.rewriteRequests(ClusterMethods.COMMIT, UnaryOperator.identity());
  }

  private void assertIncomplete(String expectedMessage) {
    target.assertRejected(target.admin.createSnapshot(TABLE, "incomplete"), expectedMessage);
    target.assertRejected(promoteTable(targetEndpoint), expectedMessage);
  }

  private void assertCompleteAfterCatchUp() {
    simulation.runFor(CATCH_UP_TIME);
    assertThat(cloneTarget()).containsExactly("value");
  }

  /** Returns the values of a clone of a new snapshot. */
  private List<String> cloneTarget() {
    target.await(target.admin.createSnapshot(TABLE, "snapshot"));
    target.await(target.admin.cloneSnapshot("snapshot", "clone"));
    return target.scanValues("clone");
  }
}
