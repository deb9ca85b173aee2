package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.runtime.Environment;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promoted replica has every write up to its complete position, or the promotion is refused. */
class ReplicaPromotionTest extends ReplicationScenario {
  private static final Duration CATCH_UP_TIME = Duration.ofSeconds(25);
  private static final Duration CLOCK_ERROR = Duration.ofDays(60);
  private static final List<String> KEYS = List.of("a", "b", "y", "z");

  /** The source's cells, as {@link #readCells} formats them, from a time on. */
  private record SourceState(long startMicros, List<String> cells) {}

  private final Environment trueClock =
      source.cluster.startClientProcess("clock").getContext().environment();
  private final ReplicationEndpoint middleEndpoint =
      target.cluster.createEndpoint("middle-operator", "middle");

  /** One region of the source is cut off, while its schema changes and its clocks step. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void promotesStatesOfSourceFromCompletePositionOn(long seed) {
    var random = new Random(seed);
    splitSourceAcrossServers();
    createChain();
    var families = new ArrayList<>(List.of(FAMILY));
    var states = new ArrayList<>(List.of(new SourceState(0, List.of())));
    int faultStep = 10 + random.nextInt(15);
    for (int step = 0; step < 40; step++) {
      if (step == faultStep - 5 && random.nextBoolean()) {
        stepClocks(source, Duration.ofHours(1));
        stepClocks(source, Duration.ZERO);
      }
      if (step == faultStep) {
        dropMessagesFromOwner(KEYS.get(random.nextInt(KEYS.size())));
      }
      changeSourceRandomly(random, families);
      states.add(new SourceState(trueClock.getWallClockMicros(), readCells(source, TABLE)));
      simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    target.await(target.admin.compactTable(TABLE));

    for (ReplicationEndpoint replica : List.of(targetEndpoint, middleEndpoint)) {
      long completeMicros = source.await(promoteTable(replica)).getCompletePosition();
      int firstIndex =
          (int) states.stream().filter(state -> state.startMicros <= completeMicros).count() - 1;
      List<String> cells = readCells(target, replica.tableName());
      for (String key : KEYS) {
        assertThat(states.subList(firstIndex, states.size()))
            .as("the states that %s may have for %s in %s", replica.tableName(), key, cells)
            .anyMatch(state -> isRowOfState(key, cells, state));
      }
    }
  }

  /** The stop commits between the segment's arrival at a barrier and its checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotesReplicaThatStopsAtRuleChangeOfMergedRegion(boolean dropsReplication) {
    source.splitAt("m");
    source.await(
        source.admin.mergeRegions(source.findRegion("a").id(), source.findRegion("z").id()));
    source.put("a", "copied");
    createReplica();
    assertEqualTables();
    long completeMicros = getStatus(targetEndpoint).getCompletePosition();
    int retentionVersion = target.getSchema().getRetiredRulesCount();
    NetworkRule partition = dropMessagesFromOwner("a");
    source.put("b", "before the rule");
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepVersions(2)));
    source.put("z", "under the rule");
    partition.remove();
    while (target.get("b").isEmpty()) {
      simulation.runFor(Duration.ofMillis(1));
    }
    if (dropsReplication) {
      target.await(
          targetEndpoint
              .client()
              .callMaster(
                  ReplicationMethods.DROP_REPLICATION,
                  DropReplicationRequest.newBuilder().setTableName(TABLE).build(),
                  /* isWrite= */ true));
      simulation.runFor(CATCH_UP_TIME);
    }

    long promotedMicros = target.await(promoteTable(targetEndpoint)).getCompletePosition();

    assertThat(completeMicros).isPositive();
    assertThat(promotedMicros).isGreaterThanOrEqualTo(completeMicros);
    assertThat(target.getSchema().getRetiredRulesCount()).isEqualTo(retentionVersion);
    assertThat(target.scanValues(TABLE)).containsExactly("copied", "before the rule");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void chainConvergesUnderRandomSchemaChanges(long seed) {
    var random = new Random(seed);
    splitSourceAcrossServers();
    createChain();
    var families = new ArrayList<>(List.of(FAMILY));
    for (int round = 0; round < 2; round++) {
      NetworkRule partition = dropMessagesFromOwner(KEYS.get(random.nextInt(KEYS.size())));
      for (int step = 0; step < 30; step++) {
        changeSourceRandomly(random, families);
      }
      simulation.runFor(Duration.ofSeconds(12));
      target.await(target.admin.compactTable(TABLE));
      partition.remove();
      simulation.runFor(CATCH_UP_TIME.multipliedBy(2));

      assertThat(readCells(target, TABLE)).isEqualTo(readCells(source, TABLE));
      assertThat(target.await(target.admin.describeTable(TABLE)))
          .isEqualTo(source.await(source.admin.describeTable(TABLE)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFamilyUntilEarlierWritesHaveArrived(boolean addsNameAgain) {
    alterSource(new TableChange.AddFamily("new", Retention.KEEP_ALL));
    source.put("a", "old");
    lagBehindSource();
    source.await(source.table.put("a", "new", "q", "migrated"));
    alterSource(new TableChange.DropFamily(FAMILY));
    if (addsNameAgain) {
      alterSource(new TableChange.AddFamily(FAMILY, Retention.KEEP_ALL));
    }

    compactAndPromoteReplica();

    assertThat(target.get("a")).contains("old");
  }

  /** The large rows put the move into the family and the move out of it in different pages. */
  @Test
  void keepsCellsThatMovedThroughFamilyWhichWasAddedAndDroppedInPartition() {
    source.put("a", "old");
    createReplica();
    assertEqualTables();
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    alterSource(new TableChange.AddFamily("temporary", Retention.KEEP_ALL));
    source.await(
        source.table.mutate(
            RowMutation.create("a").deleteFamily(FAMILY).setCell("temporary", "q", "old")));
    putLargeRows(/* rowCount= */ 12, /* valueBytes= */ 1 << 20);
    source.put("a", "converted");
    alterSource(new TableChange.DropFamily("temporary"));
    limitLinkBandwidth(/* bytesPerSecond= */ 1 << 20);
    partition.remove();
    while (target.get("key-100").isEmpty()) {
      simulation.runFor(Duration.ofMillis(100));
    }
    source.cluster.partitionFrom(target.cluster);

    target.await(promoteTable(targetEndpoint));

    assertThat(target.get("a")).isIn(Optional.of("old"), Optional.of("converted"));
  }

  @Test
  void followsReplicaWhoseUndroppedFamiliesExceedLimit() {
    List<TableChange> additions =
        IntStream.range(1, Limits.MAX_FAMILY_COUNT)
            .<TableChange>mapToObj(
                index -> new TableChange.AddFamily("g" + index, Retention.KEEP_ALL))
            .toList();
    source.await(source.admin.alterTable(TABLE, additions));
    createChain();
    dropMessagesFromOwner("a");
    alterSource(new TableChange.DropFamily(FAMILY));
    alterSource(new TableChange.AddFamily("new", Retention.KEEP_ALL));
    simulation.runFor(SETTLING_TIME.multipliedBy(2));

    assertThat(target.getSchema().getFamiliesCount()).isEqualTo(Limits.MAX_FAMILY_COUNT + 1);
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(State.FOLLOWING);
  }

  @Test
  void keepsCellsUntilWritesBeforeStricterAgeLimitHaveArrived() {
    source.put("a", "old");
    lagBehindSource();
    simulation.runFor(Duration.ofSeconds(20));
    source.put("a", "refreshed");
    setSourceRule(Retention.keepFor(Duration.ofSeconds(15)));

    compactAndPromoteReplica();

    assertThat(target.get("a")).contains("old");
  }

  @Test
  void keepsVersionsInChainThatCompactsBehindRuleChange() {
    setSourceRule(Retention.KEEP_ALL);
    createChain();
    source.await(
        source.table.mutate(
            RowMutation.create("a")
                .setCell(FAMILY, "q", 1, "kept")
                .setCell(FAMILY, "q", 2, "deleted")));
    assertEqualTables();
    NetworkRule partition = dropMessagesFromOwner("a");
    deleteVersion("a", FAMILY, 2);
    setSourceRule(Retention.keepVersions(1));
    simulation.runFor(CATCH_UP_TIME);
    target.await(target.admin.compactTable(TABLE));
    partition.remove();
    simulation.runFor(CATCH_UP_TIME);

    assertThat(target.get("a")).contains("kept");
  }

  @Test
  void reportsLagOfFirstHopInChain() {
    createChain();
    dropMessagesFromOwner("a");
    source.put("a", "missing");
    long writeMicros = trueClock.getWallClockMicros();
    simulation.runFor(CATCH_UP_TIME);

    assertMissingWriteIsReported(writeMicros);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimsNoTimeOfCorrectedClockJump(boolean includesTarget) {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    List<ScriptedCluster> clusters = includesTarget ? List.of(source, target) : List.of(source);
    clusters.forEach(cluster -> stepClocks(cluster, CLOCK_ERROR));
    dropMessagesFromOwner("a");
    clusters.forEach(cluster -> stepClocks(cluster, Duration.ZERO));
    source.put("a", "missing");
    long writeMicros = trueClock.getWallClockMicros();
    simulation.runFor(CATCH_UP_TIME);

    assertMissingWriteIsReported(writeMicros);
  }

  /** The idle source's head position is older than its last write's acknowledgement. */
  @Test
  void reportsLagOfEveryMissingWriteDuringCatchUp() {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    NetworkRule partition = dropMessagesFromOwner("a");
    putLargeRows(/* rowCount= */ 12, /* valueBytes= */ 1 << 20);
    long writeMicros = trueClock.getWallClockMicros();
    simulation.runFor(Duration.ofSeconds(4));
    limitLinkBandwidth(/* bytesPerSecond= */ 1 << 20);
    partition.remove();

    for (simulation.runFor(SETTLING_TIME);
        target.scanKeys(Scan.ALL).size() < 11;
        simulation.runFor(Duration.ofMillis(500))) {
      long ageMicros = trueClock.getWallClockMicros() - writeMicros;
      assertThat(getStatus(targetEndpoint).getLagMicros()).isGreaterThan(ageMicros);
    }
  }

  @Test
  void refusesPromotionDuringCopyAfterRelaxedAgeLimit() {
    setSourceRule(Retention.keepFor(Duration.ofSeconds(20)));
    source.put("a", "erased by the replica");
    createReplica();
    simulation.runFor(SETTLING_TIME);
    NetworkRule dataPartition = dropMessagesFromOwner("a");
    relaxRuleWhileReplicaErasesCells(() -> setSourceRule(Retention.KEEP_ALL));

    target.assertRejected(promoteTable(targetEndpoint), "has not ended");
    target.assertRejected(target.admin.createSnapshot(TABLE, "incomplete"), "has not ended");
    assertThat(getStatus(targetEndpoint).getCompletePosition()).isZero();
    dataPartition.remove();
    simulation.runFor(CATCH_UP_TIME);
    source.await(promoteTable(targetEndpoint));
    assertThat(target.get("a")).contains("erased by the replica");
  }

  @Test
  void copiesAgainAfterRelaxationThatWasReverted() {
    Retention rule =
        Retention.expireOnAll(Retention.keepVersions(1), Retention.keepFor(Duration.ofSeconds(20)));
    setSourceRule(rule);
    createReplica();
    long timestampMicros = trueClock.getWallClockMicros();
    source.await(
        source.table.mutate(
            RowMutation.create("a")
                .setCell(FAMILY, "q", timestampMicros, "older")
                .setCell(FAMILY, "q", timestampMicros + 1, "newer")));
    assertEqualTables();

    relaxRuleWhileReplicaErasesCells(
        () -> {
          setSourceRule(Retention.KEEP_ALL);
          deleteVersion("a", FAMILY, timestampMicros + 1);
          setSourceRule(rule);
        });

    assertThat(target.get("a")).contains("older");
  }

  @Test
  void copiesCellsThatUnconfirmedTimeHides() {
    setSourceRule(Retention.keepFor(CLOCK_ERROR.dividedBy(2)));
    source.put("a", "hidden");
    stepClocks(source, CLOCK_ERROR);
    assertThat(source.get("a")).isEmpty();

    createReplica();
    simulation.runFor(SETTLING_TIME);
    stepClocks(source, Duration.ZERO);

    assertThat(target.get("a")).contains("hidden");
  }

  private void createChain() {
    source.await(sourceEndpoint.createReplica(middleEndpoint, 1));
    source.await(middleEndpoint.createReplica(targetEndpoint, 2));
    simulation.runFor(SETTLING_TIME);
  }

  private void splitSourceAcrossServers() {
    source.splitAt("m");
    source.moveRegion("z", source.findOtherServer(source.findOwner("a")));
  }

  /** The replica's master still learns of the source's schema. */
  private void lagBehindSource() {
    createReplica();
    assertEqualTables();
    dropMessagesFromOwner("a");
  }

  private void compactAndPromoteReplica() {
    simulation.runFor(SETTLING_TIME);
    target.await(target.admin.compactTable(TABLE));
    source.await(promoteTable(targetEndpoint));
  }

  private void relaxRuleWhileReplicaErasesCells(Runnable relaxation) {
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    relaxation.run();
    simulation.runFor(Duration.ofSeconds(30));
    target.await(target.admin.compactTable(TABLE));
    partition.remove();
    simulation.runFor(Duration.ofSeconds(15));
  }

  private void assertMissingWriteIsReported(long writeMicros) {
    assertThat(getStatus(targetEndpoint).getLagMicros())
        .isGreaterThan(CATCH_UP_TIME.minusSeconds(2).toMillis() * 1000);
    assertThat(source.await(promoteTable(targetEndpoint)).getCompletePosition())
        .isBetween(1L, writeMicros);
  }

  private void setSourceRule(Retention rule) {
    alterSource(new TableChange.SetRetention(FAMILY, rule));
  }

  private void deleteVersion(String key, String family, long timestampMicros) {
    source.await(
        source.table.mutate(
            RowMutation.create(key)
                .deleteColumn(family, new byte[] {'q'}, timestampMicros, timestampMicros + 1)));
  }

  private void changeSourceRandomly(Random random, List<String> families) {
    String family = families.get(random.nextInt(families.size()));
    String key = KEYS.get(random.nextInt(KEYS.size()));
    long timestampMicros = 1L + random.nextInt(3);
    Retention rule = Retention.keepVersions(1 + random.nextInt(3));
    switch (random.nextInt(10)) {
      case 0 -> alterSource(new TableChange.SetRetention(family, rule));
      case 1, 2 -> {
        String toggled = random.nextBoolean() ? "g" : "h";
        if (families.remove(toggled)) {
          alterSource(new TableChange.DropFamily(toggled));
        } else {
          families.add(toggled);
          alterSource(new TableChange.AddFamily(toggled, rule));
        }
      }
      case 3 -> deleteVersion(key, family, timestampMicros);
      default ->
          source.await(
              source.table.mutate(
                  RowMutation.create(key)
                      .setCell(family, "q", timestampMicros, Integer.toString(random.nextInt()))));
    }
  }

  /**
   * A row that is ahead of others can also have the cells of a family that the source has dropped.
   */
  private static boolean isRowOfState(String key, List<String> cells, SourceState state) {
    List<String> expected = state.cells.stream().filter(cell -> cell.startsWith(key)).toList();
    return cells.containsAll(expected)
        && cells.stream()
            .filter(cell -> cell.startsWith(key + " " + FAMILY))
            .allMatch(expected::contains);
  }

  private static List<String> readCells(ScriptedCluster script, String tableName) {
    Scan scan = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
    return script.await(script.createClient().getAsyncTable(tableName).scanToList(scan)).stream()
        .flatMap(
            row ->
                row.getCells().stream()
                    .map(
                        cell ->
                            String.join(
                                " ", row.getKeyAsString(), cell.family(), cell.getValueAsString())))
        .toList();
  }
}
