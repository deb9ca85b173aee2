package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.protocol.ReportReplicaRequest;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ReplicationWorkload} covers splits, merges, moves and faults. */
class ReplicationTest extends ReplicationScenario {
  @Test
  void copiesExistingRowsAndFollowsEachKindOfChange() {
    IntStream.range(100, 400).forEach(index -> source.put("key-" + index, "old"));
    source.splitAt("key-250");
    assertThat(createReplica()).isEqualTo(1);
    source.put("key-100", "new");
    source.await(source.table.increment("counter", FAMILY, "q", 5));
    source.await(source.table.deleteRow("key-101"));
    source.await(source.table.deleteRange("key-200", "key-300"));

    assertEqualTables();
    assertThat(target.get("key-100")).contains("new");
    assertThat(source.await(sourceEndpoint.createReplica(targetEndpoint, 2))).isEqualTo(1);
    assertThat(List.of(getStatus(sourceEndpoint), getStatus(targetEndpoint)))
        .allSatisfy(status -> assertThat(status.getState()).isEqualTo(State.FOLLOWING));
    assertThat(getStatus(targetEndpoint).getLagMicros()).isBetween(1L, 200_000L);
    // The source adds the age of the last report, which comes once a second.
    assertThat(getStatus(sourceEndpoint).getLagMicros()).isBetween(1L, 1_200_000L);
  }

  @Test
  void rejectsChangesOfReplica() {
    createReplica();
    target.assertRejected(target.table.put("a", FAMILY, "q", "1"), "read-only replica");
    target.assertRejected(target.table.increment("a", FAMILY, "q", 1), "read-only replica");
    target.assertRejected(target.table.deleteRange("a", "b"), "read-only replica");
    target.assertRejected(
        target.admin.alterTable(TABLE, List.of(new TableChange.DropFamily(FAMILY))),
        "read-only replica");
    source.assertRejected(
        source.admin.alterTable(TABLE, List.of(new TableChange.SetChangeRetention(Duration.ZERO))),
        "replication drop");

    target.await(target.admin.dropTable(TABLE));
    target.await(target.admin.undropTable(TABLE));
    target.put("a", "1");
    assertThat(
            simulation.awaitFailure(sourceEndpoint.createReplica(targetEndpoint, 2), SETTLING_TIME))
        .hasMessageContaining("already has a table");
  }

  @Test
  void followsSchemaChangesAcrossPartition() {
    createReplica();
    source.put("a", "1");
    assertEqualTables();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    source.put("a", "2");
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepVersions(3)));
    alterSource(new TableChange.AddFamily("dropped", Retention.KEEP_ALL));
    source.await(source.table.put("a", "dropped", "q", "x"));
    alterSource(new TableChange.DropFamily("dropped"));
    alterSource(new TableChange.AddFamily("g", Retention.KEEP_ALL));
    source.put("a", "3");
    source.await(source.table.put("b", "g", "q", "4"));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(List.of(getStatus(sourceEndpoint), getStatus(targetEndpoint)))
        .allSatisfy(status -> assertThat(status.getState()).isEqualTo(State.FAILING))
        .allSatisfy(status -> assertThat(status.getLagMicros()).isGreaterThan(25_000_000));

    partition.remove();
    simulation.runFor(Duration.ofSeconds(10));
    assertEqualTables();
    assertThat(target.readVersions("a")).containsExactly("3", "2");
  }

  @Test
  void keepsVersionEvictedWhenCompactedBehindRelaxedLimit() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepVersions(1)));
    source.put("a", "evicted");

    compactReplicaBehindRuleChange(
        RowMutation.create("a").setCell(FAMILY, "q", "kept"), Retention.keepVersions(3));

    assertThat(target.readVersions("a")).containsExactly("kept");
  }

  @Test
  void losesNoVersionWhenCompactedBehindTightenedLimit() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    source.await(
        source.table.mutate(
            RowMutation.create("a")
                .setCell(FAMILY, "q", 1, "kept")
                .setCell(FAMILY, "q", 2, "deleted")));

    compactReplicaBehindRuleChange(
        RowMutation.create("a").deleteColumn(FAMILY, new byte[] {'q'}, 2, 3),
        Retention.keepVersions(1));

    assertThat(target.readVersions("a")).containsExactly("kept");
  }

  @Test
  void losesNoVersionWhenCompactedBetweenInterleavedRetentionVersions() {
    writeTwoVersions();
    createReplica();
    assertEqualTables();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    interleaveRetentionVersions();

    assertRefusalBetweenVersions(partition, source);
  }

  @Test
  void refusesPromotionOfSecondReplicaBetweenInterleavedRetentionVersions() {
    writeTwoVersions();
    var middle =
        new ScriptedCluster(new SimulatedCluster(simulation, "intermediate-", Map.of(), 3));
    ReplicationEndpoint middleEndpoint = middle.cluster.createEndpoint("operator", TABLE);
    source.await(sourceEndpoint.createReplica(middleEndpoint, 1));
    source.await(middleEndpoint.createReplica(targetEndpoint, 2));
    simulation.runFor(Duration.ofSeconds(10));
    NetworkRule partition = middle.cluster.partitionFrom(target.cluster);
    NetworkRule firstPartition = source.cluster.partitionFrom(middle.cluster);
    interleaveRetentionVersions();
    firstPartition.remove();
    simulation.runFor(Duration.ofSeconds(30));

    assertRefusalBetweenVersions(partition, middle);
  }

  private void writeTwoVersions() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    source.await(
        source.table.mutate(
            RowMutation.create("z")
                .setCell(FAMILY, "q", 1, "kept")
                .setCell(FAMILY, "q", 2, "deleted")));
  }

  /** One server of the source adopts the limit late, and its region then merges with another. */
  private void interleaveRetentionVersions() {
    source.splitAt("m");
    Node lateServer = source.findOtherServer(source.findOwner("a"));
    source.moveRegion("z", lateServer);
    source.put("before-limit", "1");
    AsyncTable outdatedTable = source.openTableWithLocationOf("z");
    NetworkRule mapLoss =
        simulation
            .getNetwork()
            .dropMessages(
                message ->
                    message.source().host().contains("master")
                        && message.destination().host().equals(lateServer.getAddress().host()));
    var alteration =
        source.admin.alterTable(
            TABLE,
            List.of(new TableChange.SetRetention(FAMILY, Retention.keepVersions(1))),
            UndoMode.PURGE);
    simulation.runFor(Duration.ofMillis(50));
    source.put("a", "under the limit");
    source.await(
        outdatedTable.mutate(RowMutation.create("z").deleteColumn(FAMILY, new byte[] {'q'}, 2, 3)));
    mapLoss.remove();
    source.await(alteration);
    source.await(
        source.admin.mergeRegions(source.findRegion("a").id(), source.findRegion("z").id()));
  }

  private void assertRefusalBetweenVersions(NetworkRule partition, ScriptedCluster directSource) {
    partition.remove();
    while (target.get("before-limit").isEmpty()) {
      simulation.runFor(Duration.ofMillis(10));
    }
    NetworkRule dataPartition = dropMessagesFromOwner(directSource, "a");
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(target.getSchema().getRetiredRulesCount()).isEqualTo(2);
    target.assertRejected(promoteTable(targetEndpoint), "may lack rows");
    target.await(target.admin.compactTable(TABLE));
    dataPartition.remove();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(target.readVersions("z")).containsExactly("kept");
  }

  /**
   * In each round, the replica learns of new limits and compacts before it has the earlier writes.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void convergesUnderRandomVersionLimits(long seed) {
    var random = new Random(seed);
    createReplica();
    source.splitAt("key-4");
    for (int round = 0; round < 5; round++) {
      NetworkRule partition = dropMessagesFromOwner("key-" + random.nextInt(8));
      for (int step = 0; step < 3; step++) {
        mutateRandomVersions(random);
        alterSource(
            new TableChange.SetRetention(FAMILY, Retention.keepVersions(1 + random.nextInt(4))));
      }
      simulation.runFor(Duration.ofSeconds(random.nextInt(20)));
      target.await(target.admin.compactTable(TABLE));
      partition.remove();
      if (random.nextBoolean()) {
        target.crashOwner("key-0");
      }
      simulation.runFor(Duration.ofSeconds(15));
      assertEqualTables();
    }
  }

  @Test
  void removesEvictedVersionsOnceCaughtUpWithRuleChange() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    createReplica();
    simulation.runFor(SETTLING_TIME);
    var random = new Random(1);
    for (int index = 0; index < 10; index++) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      source.await(source.table.mutate(RowMutation.create("a").setCell(FAMILY, "q", value)));
    }
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepVersions(1)));
    simulation.runFor(Duration.ofSeconds(10));

    target.await(target.admin.compactTable(TABLE));

    assertThat(target.findRegion("a").sizeBytes()).isBetween(10_000L, 20_000L);
  }

  @Test
  void copiesAgainAfterAgeLimitIsRelaxed() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepFor(Duration.ofSeconds(20))));
    createReplica();
    source.put("a", "1");
    assertEqualTables();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    alterSource(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    simulation.runFor(Duration.ofSeconds(30));
    target.await(target.admin.compactTable(TABLE));

    partition.remove();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(target.get("a")).contains("1");
  }

  @Test
  void copiesAgainAfterPartitionOutlastsRetention() {
    alterSource(new TableChange.SetChangeRetention(Duration.ofMinutes(1)));
    createReplica();
    List.of("deleted", "kept", "replaced").forEach(key -> source.put(key, "old"));
    assertEqualTables();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    source.await(source.table.deleteRow("deleted"));
    source.await(
        source.table.mutate(
            RowMutation.create("replaced").deleteRow().setCell(FAMILY, "other", "new")));
    source.await(source.admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(80));
    assertThat(target.scanValues(TABLE)).containsExactly("old", "old", "old");

    partition.remove();
    simulation.runFor(Duration.ofSeconds(10));
    assertEqualTables();
    assertThat(target.scanValues(TABLE)).containsExactly("old", "new");
  }

  @Test
  void promotesWithoutSourceAndReplicatesBack() {
    createReplica();
    source.put("a", "replicated");
    assertEqualTables();
    long writeMicros =
        source.await(source.table.get("a")).orElseThrow().getCells().getFirst().timestampMicros();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    source.put("lost", "lost");
    long lostMicros =
        source
            .await(source.table.get("lost"))
            .orElseThrow()
            .getCells()
            .getFirst()
            .timestampMicros();

    ReplicationStatus promoted = source.await(promoteTable(targetEndpoint));
    assertThat(promoted.getCompletePosition()).isBetween(writeMicros, lostMicros - 1);
    assertThat(source.await(promoteTable(targetEndpoint))).isEqualTo(promoted);
    target.put("a", "promoted");
    partition.remove();
    source.put("a", "barred");
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(target.scanValues(TABLE)).containsExactly("promoted");
    assertThat(getStatus(sourceEndpoint).getState()).isEqualTo(State.PROMOTED);

    source.await(source.admin.dropTable(TABLE));
    source.await(targetEndpoint.createReplica(sourceEndpoint, 2));
    simulation.runFor(SETTLING_TIME);
    source.await(promoteTable(sourceEndpoint));
    source.put("b", "back");
    assertThat(source.scanValues(TABLE)).containsExactly("promoted", "back");
  }

  @Test
  void refusesToPromoteBeforeFirstCopyEnds() {
    source.put("a", "1");
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    createReplica();
    target.assertRejected(promoteTable(targetEndpoint), "has not ended");
    source.assertRejected(promoteTable(sourceEndpoint), "is no replica");
    partition.remove();
    simulation.runFor(Duration.ofSeconds(10));
    assertEqualTables();
  }

  @Test
  void followsNoOtherTableOfSameName() {
    createReplica();
    source.put("a", "1");
    assertEqualTables();
    source.await(source.admin.dropTable(TABLE));
    source.await(
        source.admin.createTable(
            ScriptedCluster.defineTable().withChangeRetention(Duration.ofDays(1))));
    source.put("a", "2");
    simulation.runFor(SETTLING_TIME);
    assertThat(target.get("a")).contains("1");
    assertThat(getStatus(targetEndpoint).getError()).contains("no longer has this replica");
  }

  @Test
  void copiesAndFollowsLargestRows() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES - 1024];
    for (String key : List.of("copied", "followed")) {
      source.await(
          source.table.mutate(
              RowMutation.create(key)
                  .setCell(FAMILY, new byte[] {1}, value)
                  .setCell(FAMILY, new byte[] {2}, value)));
      createReplica();
      simulation.runFor(SETTLING_TIME);
    }
    target.crashOwner("copied");
    assertThat(target.await(target.table.scanToList(Scan.ALL)))
        .flatMap(Row::getCells)
        .map(cell -> cell.value().length)
        .containsExactly(value.length, value.length, value.length, value.length);
  }

  @Test
  void followsMoreRangeDeletesThanOneRegionRetains() {
    createReplica();
    source.splitAt("b");
    for (String regionPrefix : List.of("a", "b")) {
      for (int index = 10; index < 50; index++) {
        String prefix = regionPrefix + index + "x".repeat(4_000);
        source.put(prefix + "1", "deleted");
        source.put(prefix + "2", "deleted");
        source.await(source.table.deletePrefix(prefix));
      }
      source.put(regionPrefix, "kept");
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(target.scanValues(TABLE)).containsExactly("kept", "kept");
  }

  @Test
  void joinsSegmentsAfterSourceMerges() {
    createReplica();
    source.splitAt("m");
    source.put("a", "1");
    source.put("z", "1");
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(countSegments()).isEqualTo(2);
    source.await(
        source.admin.mergeRegions(source.findRegion("a").id(), source.findRegion("z").id()));
    source.put("z", "2");
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(countSegments()).isEqualTo(1);
    assertEqualTables();
  }

  @Test
  void appliesEachChangeOnceAfterCrashBetweenCheckpoints() {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    ChangeToken token = target.await(target.table.getOldestChangeToken(new byte[0], new byte[0]));
    for (String value : List.of("1", "2", "3")) {
      source.put("a", value);
      simulation.runFor(Duration.ofMillis(300));
      target.crashOwner("a");
    }
    assertEqualTables();
    assertThat(target.await(target.table.newChangeReader(token).readNextBatch()).changes())
        .hasSize(3);
  }

  @Test
  void losesNoChangeOfSlowerDaughterAfterCrash() {
    createReplica();
    source.put("a", "1");
    assertEqualTables();
    Node upperOwner = source.findOtherServer(source.findOwner("a"));
    NetworkRule partition =
        simulation
            .getNetwork()
            .dropMessages(
                source
                    .cluster
                    .matchMessagesWith(target.cluster)
                    .and(
                        message -> message.source().host().equals(upperOwner.getAddress().host())));
    source.splitAt("m");
    source.moveRegion("z", upperOwner);
    source.put("z", "earlier");
    source.put("a", "later");
    simulation.runFor(Duration.ofMillis(200));
    assertThat(target.scanValues(TABLE)).containsExactly("later");

    target.findOwner("a").getProcess().kill();
    partition.remove();
    simulation.runFor(SETTLING_TIME);
    assertEqualTables();
  }

  @Test
  void updatesSeedsWhenCreatedAgain() {
    source.put("a", "1");
    var misaddressed =
        new ReplicationEndpoint(
            sourceEndpoint.client(), List.of(Simulation.getDefaultAddress("absent")), TABLE);
    source.await(misaddressed.createReplica(targetEndpoint, 1));
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(State.FAILING);

    createReplica();
    assertEqualTables();
    assertThat(getStatus(sourceEndpoint).getState()).isEqualTo(State.FOLLOWING);
  }

  @Test
  void followsAfterConcurrentCreations() {
    source.put("a", "1");
    List<CompletableFuture<Long>> creations =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                id ->
                    source
                        .cluster
                        .createEndpoint("source-operator-" + id, TABLE)
                        .createReplica(
                            target.cluster.createEndpoint("target-operator-" + id, TABLE), id))
            .toList();

    assertThat(creations.stream().map(source::await).distinct()).hasSize(1);
    assertEqualTables();
    assertThat(source.getSchema().getReplicaTargetsList()).hasSize(1);
  }

  @Test
  void replacesTargetOfDroppedReplica() {
    createReplica();
    target.await(target.admin.dropTable(TABLE));

    source.await(sourceEndpoint.createReplica(targetEndpoint, 2));

    assertThat(source.getSchema().getReplicaTargetsList())
        .extracting(ReplicaTarget::getReplicationId)
        .containsExactly(2L);
  }

  @Test
  void rejectsReportFromCopyOfTargetCluster() {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    source.cluster.partitionFrom(target.cluster);
    simulation.runFor(Duration.ofSeconds(15));
    ReportReplicaRequest report =
        ReportReplicaRequest.newBuilder()
            .setTableName(TABLE)
            .setStatus(ReplicationStatus.newBuilder().setReplicationId(1).setState(State.PROMOTED))
            .setClusterId(-1)
            .build();

    source.assertRejected(
        sourceEndpoint.client().callMaster(ReplicationMethods.REPORT_REPLICA, report, false),
        "is a copy");
    assertThat(getStatus(sourceEndpoint).getState()).isEqualTo(State.FAILING);
  }

  private int countSegments() {
    return target.readMetadataRows().stream()
        .mapToInt(row -> row.getRegion().getReplicaSegmentsCount())
        .sum();
  }

  /** The replica learns of {@code newRule} and compacts before it receives {@code earlierWrite}. */
  private void compactReplicaBehindRuleChange(RowMutation earlierWrite, Retention newRule) {
    createReplica();
    assertEqualTables();
    NetworkRule partition = dropMessagesFromOwner("a");
    source.await(source.table.mutate(earlierWrite));
    alterSource(new TableChange.SetRetention(FAMILY, newRule));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getStatus(targetEndpoint).getLagMicros()).isGreaterThan(19_000_000);
    target.await(target.admin.compactTable(TABLE));
    partition.remove();
    simulation.runFor(Duration.ofSeconds(30));
  }

  private void mutateRandomVersions(Random random) {
    for (int index = 0; index < 20; index++) {
      RowMutation mutation = RowMutation.create("key-" + random.nextInt(8));
      long timestampMicros = 1L + random.nextInt(6);
      source.await(
          source.table.mutate(
              random.nextInt(3) == 0
                  ? mutation.deleteColumn(
                      FAMILY, new byte[] {'q'}, timestampMicros, timestampMicros + 1)
                  : mutation.setCell(FAMILY, "q", timestampMicros, "value-" + random.nextInt())));
    }
  }
}
