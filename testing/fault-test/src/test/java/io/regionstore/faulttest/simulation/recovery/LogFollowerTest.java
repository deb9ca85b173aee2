package io.regionstore.faulttest.simulation.recovery;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ShipRowsRequest;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover from a follower's copy gives the rows that a replay of the sealed log gives. */
class LogFollowerTest {
  private static final List<String> KEYS = List.of("a", "e", "i", "m", "q", "u");

  /** What the owner does between two writes of every key. */
  enum Transition {
    NONE,
    FLUSH,
    SPLIT,
    MERGE,
    RANGE_DELETE,
    MOVE_AWAY_AND_BACK
  }

  private final Map<String, List<String>> expectedVersionsByKey = new TreeMap<>();
  private ScriptedCluster script;
  private Node owner;
  private int writeCount;

  static Stream<Arguments> listTransitions() {
    return Stream.of(Transition.values())
        .flatMap(
            transition ->
                Stream.of("1B", "1MiB").map(backlog -> Arguments.of(transition, backlog)));
  }

  @ParameterizedTest
  @MethodSource("listTransitions")
  void opensEveryRegionFromCopyAndTail(Transition transition, String backlog) {
    startCluster(Map.of("region.follower-backlog", backlog));
    writeAndShipRows();
    runTransition(transition);
    // The halves of a merged region may have had different followers.
    if (transition == Transition.MERGE) {
      script.await(script.admin.flushTable(TABLE));
      shipRows();
    }
    writeAndShipRows();
    writeRows();

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isEqualTo(script.listRegions().size());
  }

  @ParameterizedTest
  @EnumSource
  void opensRegionsFromCopyThatPredatesTransition(Transition transition) {
    startCluster(Map.of());
    writeAndShipRows();
    dropShipments();
    writeRows();
    runTransition(transition);
    writeRows();

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isEqualTo(script.listRegions().size());
  }

  @Test
  void usesCopyOfFollowerThatHasNotYetRespondedToNewMaster() {
    startCluster(Map.of());
    writeAndShipRows();
    Node follower = findFollower();
    script
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchReplies(ClusterMethods.HEARTBEAT)
                .and(message -> message.source().equals(follower.getAddress())),
            Duration.ofMillis(300));

    owner.getProcess().kill();
    script.cluster.getActiveMaster().getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isEqualTo(script.listRegions().size());
  }

  @Test
  void replaysRangeWhoseOlderRowsWereNeverShipped() {
    startCluster(Map.of());
    NetworkRule lostShipments = dropShipments();
    writeRows();
    script.simulation.runFor(Duration.ofSeconds(30));
    lostShipments.remove();
    shipRows();
    writeAndShipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isPositive();

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysMergedRegionOfWhichCopyHasOnePart(boolean shipsRowsAfterMerge) {
    startCluster(Map.of());
    script.splitAt("m");
    writeAndShipRows();
    script.await(script.admin.flushTable(TABLE));
    writeAndShipRows();
    mergeRegions();
    writeRows();
    if (shipsRowsAfterMerge) {
      shipRows();
    }

    owner.getProcess().kill();

    assertExpectedRows();
  }

  @Test
  void appliesNoRowBeyondSealedLength() {
    startCluster(Map.of());
    writeAndShipRows();
    // A write is applied only after a barrier.
    script
        .simulation
        .getNetwork()
        .dropMessages(
            NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.append())
                .or(NetworkRule.matchRequests(FileMethods.FORWARD_APPEND))
                .and(message -> message.source().equals(owner.getAddress())));
    SimulatedProcess client = script.cluster.startClientProcess("crashing-client");
    var _ =
        script
            .cluster
            .createClient(client)
            .getAsyncTable(TABLE)
            .put("a", FAMILY, "q", "x".repeat(40_000));
    script.simulation.runUntil(
        () -> owner.readGauge("log.retained.bytes") > 40_000, Duration.ofSeconds(5));
    client.kill();
    script.simulation.runFor(Duration.ofMillis(50));

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"OPEN_COMMITTED", "OPEN_REPLAYED", "FLUSH_WRITTEN", "FLUSH_COMMITTED"})
  void keepsRowsWhenSuccessorCrashes(Failpoint failpoint) {
    startCluster(Map.of());
    writeAndShipRows();
    writeRows();
    Node successor = findFollower();
    CompletableFuture<Void> crash =
        script.runAtFailpoint(successor, failpoint, successor.getProcess()::kill);

    owner.getProcess().kill();

    script.await(crash);
    assertExpectedRows();
  }

  @Test
  void replaysBothLogsWhenSuccessorCrashesBeforeItsFirstFlush() {
    startCluster(Map.of());
    writeAndShipRows();
    Node successor = findFollower();
    script
        .simulation
        .getNetwork()
        .dropMessages(
            NetworkRule.matchRequests(FileMethods.STORE_FILE_WRITER.create())
                .and(message -> message.source().equals(successor.getAddress())));
    owner.getProcess().kill();
    writeAndShipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isPositive();

    successor.getProcess().kill();

    assertExpectedRows();
  }

  @Test
  void keepsRowsWhenFollowerRestarts() {
    startCluster(Map.of());
    writeAndShipRows();
    Node follower = findFollower();
    follower.getProcess().kill();
    follower.start();
    writeAndShipRows();
    script.await(script.admin.flushTable(TABLE));
    writeAndShipRows();

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isOne();
  }

  @Test
  void rejectsShipmentAfterGap() {
    startCluster(Map.of());
    writeAndShipRows();
    Node follower = findFollower();

    Transport transport = script.cluster.createClientTransport("caller");
    List<String> errors = new ArrayList<>();
    for (long serverId = 1; serverId <= script.cluster.getNodes().size(); serverId++) {
      var request =
          ShipRowsRequest.newBuilder().setServerId(serverId).setLogId(1_000).setSequence(1).build();
      errors.add(
          script
              .simulation
              .awaitFailure(
                  transport.call(
                      follower.getAddress(),
                      ClusterMethods.SHIP_ROWS,
                      request,
                      Duration.ofSeconds(1)),
                  Duration.ofSeconds(1))
              .getMessage());
    }

    assertThat(errors).anyMatch(error -> error.contains("no copy of logId=1000"));
  }

  /** A memtable applies the version limit when it merges the writes of a row. */
  @Test
  void insertsNoRowUnderOutdatedSchema() {
    startCluster(Map.of("region.follower-backlog", "1B", "master.failure-timeout", "10m"));
    script.await(setRetention(new Retention.MaxVersions(1)));
    var _ = setRetention(Retention.KEEP_ALL);
    SimulatedNetwork network = script.simulation.getNetwork();
    NetworkRule slowReplies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.HEARTBEAT), Duration.ofMillis(500));
    while (!script.getSchema().getPendingSchemaChange().getSuspendsReads()) {
      script.simulation.runFor(Duration.ofMillis(50));
    }
    script.simulation.runFor(Duration.ofMillis(300));
    slowReplies.remove();
    NetworkRule slowHeartbeats =
        network.delayMessages(
            NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
                .and(message -> !message.destination().equals(owner.getAddress())),
            Duration.ofSeconds(12));
    script.simulation.runFor(Duration.ofSeconds(2));
    for (int index = 0; index < 10; index++) {
      writeRows();
    }
    shipRows();
    assertThat(sumMetric("memtable.bytes")).isEqualTo(owner.readGauge("memtable.bytes"));
    slowHeartbeats.remove();
    script.simulation.runFor(Duration.ofSeconds(15));

    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(countRegionsOpenedFromCopies()).isOne();
  }

  private CompletableFuture<?> setRetention(Retention rule) {
    return script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, rule)));
  }

  @Test
  void dropsCopyThatExceedsMemtableMemory() {
    startCluster(Map.of("region.flush-size", "4MiB"));
    for (Node node : listLiveServers()) {
      if (!node.equals(owner)) {
        node.getProcess().kill();
        node.overrideSetting(RegionSettings.MEMTABLE_MEMORY, "256KiB");
        node.start();
      }
    }
    shipRows();
    writeAndShipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isPositive();

    script.put("large", "x".repeat(300 << 10));
    writeAndShipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isLessThan(256 << 10);
    owner.getProcess().kill();

    assertExpectedRows();
    assertThat(script.get("large").orElseThrow()).hasSize(300 << 10);
    assertThat(countRegionsOpenedFromCopies()).isZero();
  }

  /** The rows take 2 MB, and less than 1.5 MiB in their copy. */
  @ParameterizedTest
  @CsvSource({"16MiB, 1", "1536KiB, 0"})
  void opensFromCompressedCopyIfItsRowsFitMemtableMemory(String memory, int expectedRegionCount) {
    startCluster(
        Map.of(
            "region.flush-size",
            "8MiB",
            "region.log-max-size",
            "8MiB",
            "region.follower-backlog",
            "8MiB",
            "region.memtable-memory",
            "64MiB"));
    for (Node node : listLiveServers()) {
      if (!node.equals(owner)) {
        node.getProcess().kill();
        node.overrideSetting(RegionSettings.MEMTABLE_MEMORY, memory);
        node.start();
      }
    }
    shipRows();
    // The codec finds the records by strings that occur once in each.
    String state = new String(new Random(1).ints(350, 'g', 'z').toArray(), 0, 350);
    var expectedValues = new ArrayList<String>();
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      var rows = new ArrayList<RowMutation>();
      for (int count = 0; count < 250; count++) {
        int index = expectedValues.size();
        expectedValues.add("{\"reading\":%06d,\"state\":\"%s\"}".formatted(index, state));
        rows.add(
            RowMutation.create("%06d".formatted(index))
                .setCell(FAMILY, "q", expectedValues.getLast()));
      }
      script.await(script.table.mutateBatch(rows)).throwIfFailed();
    }
    shipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isGreaterThan(2_000_000);

    owner.getProcess().kill();

    assertThat(script.await(script.table.scanToList(Scan.ALL)))
        .map(ScriptedCluster::getValue)
        .isEqualTo(expectedValues);
    assertThat(countRegionsOpenedFromCopies()).isEqualTo(expectedRegionCount);
  }

  @Test
  void releasesCopyAfterFlushAndAfterDrop() {
    startCluster(Map.of());
    writeAndShipRows();
    assertThat(sumMetric("follower.backlog.bytes")).isPositive();

    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(2));
    assertThat(sumMetric("follower.backlog.bytes")).isZero();

    writeAndShipRows();
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.simulation.runFor(Duration.ofSeconds(2));
    assertThat(sumMetric("follower.backlog.bytes")).isZero();
  }

  private void startCluster(Map<String, String> overrides) {
    var settings =
        new HashMap<>(
            Map.of(
                "region.shard-count",
                "1",
                "region.flush-size",
                "1MiB",
                "region.log-max-size",
                "1MiB",
                "region.follower-backlog",
                "1MiB"));
    settings.putAll(overrides);
    script =
        new ScriptedCluster(
            1, TableDefinition.create(TABLE).withFamily(FAMILY, Retention.KEEP_ALL), settings);
    owner = script.findOwner("a");
    shipRows();
  }

  private void runTransition(Transition transition) {
    switch (transition) {
      case NONE -> {}
      case FLUSH -> script.await(script.admin.flushTable(TABLE));
      case SPLIT -> script.splitAt("m");
      case MERGE -> {
        script.splitAt("m");
        writeRows();
        mergeRegions();
      }
      case RANGE_DELETE -> deleteRange();
      case MOVE_AWAY_AND_BACK -> {
        Node otherServer = script.findOtherServer(owner);
        script.moveRegion("a", otherServer);
        deleteRange();
        writeRows();
        script.moveRegion("a", owner);
      }
    }
  }

  private void mergeRegions() {
    script.await(
        script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("m").id()));
  }

  private void deleteRange() {
    script.await(script.table.deleteRange("d", "j"));
    expectedVersionsByKey.keySet().removeAll(List.of("e", "i"));
  }

  private void writeRows() {
    for (String key : KEYS) {
      String value = "value-" + ++writeCount;
      script.put(key, value);
      expectedVersionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).addFirst(value);
    }
  }

  private void writeAndShipRows() {
    writeRows();
    shipRows();
  }

  /** Waits for the keepalive request, which carries rows that are too few for one of their own. */
  private void shipRows() {
    script.simulation.runFor(Duration.ofSeconds(7));
  }

  private NetworkRule dropShipments() {
    return script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.SHIP_ROWS));
  }

  private void assertExpectedRows() {
    expectedVersionsByKey.forEach(
        (key, versions) -> assertThat(script.readVersions(key)).as(key).isEqualTo(versions));
  }

  private Node findFollower() {
    return listLiveServers().stream()
        .filter(node -> node.readGauge("follower.backlog.bytes") > 0)
        .findAny()
        .orElseThrow();
  }

  private long countRegionsOpenedFromCopies() {
    return sumMetric("follower.opened.regions");
  }

  private long sumMetric(String name) {
    return listLiveServers().stream().mapToLong(node -> node.readGauge(name)).sum();
  }

  private List<Node> listLiveServers() {
    return script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(node -> node.getProcess().isAlive())
        .toList();
  }
}
