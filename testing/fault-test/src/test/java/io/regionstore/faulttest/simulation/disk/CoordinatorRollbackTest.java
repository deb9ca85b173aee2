package io.regionstore.faulttest.simulation.disk;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedCoordination;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All coordinators return to an older copy, and the file servers keep their data. */
class CoordinatorRollbackTest {
  private static final int ROW_COUNT = 50;
  private static final String ROOT_PATH = "/metadata-root";
  private static final String SERVERS_PATH = "/file-service/servers/";
  private static final String FILES_PATH = "/file-service/files/";

  /** Exceeds every delay of a deletion. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(200);

  private ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of("log.segment-size", "1KiB"));

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void servesAndDeletesNothingUntilCurrentCoordinatorsReturn(
      boolean restartsFileServers, boolean flushesTable) {
    script.put("first", "value");
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    writeRows();
    if (flushesTable) {
      script.await(script.admin.flushTable(TABLE));
    }
    List<Node> restartedNodes =
        script.cluster.getNodes().stream()
            .filter(
                node ->
                    restartsFileServers
                        || !script.cluster.getNodes(Node.Role.FILE_SERVER).contains(node))
            .toList();
    killNodes(restartedNodes);
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    script.simulation.getCoordination().restoreSnapshot(oldRecords);
    restartedNodes.forEach(Node::start);
    var scan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(OBSERVATION_PERIOD);
    assertThat(scan).isCompletedExceptionally();

    restartOnRecords(currentRecords);
    assertThat(script.scanValues(TABLE)).hasSize(ROW_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsNothingToOlderCoordinatorsThatFileServersCannotReach(boolean flushesTable) {
    if (flushesTable) {
      // The commit must go to a metadata segment that both histories list.
      script = createClusterWithLargeSegments();
    }
    script.simulation.runFor(Duration.ofSeconds(5));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("first", "value");
    script.simulation.runFor(Duration.ofMillis(100));
    partitionFileServersFromCoordinators();
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    script.simulation.getCoordination().restoreSnapshot(oldRecords);
    var acknowledgedKeys = new ArrayList<>(List.of("first"));
    if (flushesTable) {
      var _ = script.admin.flushTable(TABLE);
    }
    for (int index = 0; index < ROW_COUNT; index++) {
      if (!flushesTable) {
        String key = "row-" + index;
        var _ =
            script
                .table
                .put(key, FAMILY, "q", "v".repeat(200))
                .thenRun(() -> acknowledgedKeys.add(key));
      }
      script.simulation.runFor(Duration.ofMillis(200));
    }

    restartOnRecords(currentRecords);
    assertThat(script.scanKeys(Scan.ALL)).containsAll(acknowledgedKeys);
  }

  @Test
  void overrideDoesNotReplayDeletedSegmentAsEmpty() throws IOException {
    script = createClusterWithLargeSegments();
    script.put("first", "value");
    script.simulation.runFor(Duration.ofSeconds(1));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    // The logs roll past every segment that the old records list.
    killNodes(script.cluster.getNodes(Node.Role.FILE_SERVER));
    script.cluster.getNodes(Node.Role.FILE_SERVER).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
    script.put("later", "value");
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(10));
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      node.getDisk().createFile("accept-older-coordinators");
      node.getDisk().syncDirectory();
    }

    restartOnRecords(oldRecords);

    // Neither the row nor the table is reported as absent.
    assertThat(
            script.simulation.awaitFailure(script.table.scanToList(Scan.ALL), OBSERVATION_PERIOD))
        .isInstanceOf(RequestRefusedException.class);
  }

  @Test
  void checkNamesSegmentThatPreventsRecovery() {
    script = createClusterWithLargeSegments();
    script.put("first", "value");
    script.simulation.runFor(Duration.ofSeconds(1));
    // As after an override: the used segments are shorter than their records require.
    var records = new TreeMap<>(script.simulation.getCoordination().takeSnapshot());
    records.replaceAll(
        (path, stored) -> {
          if (!path.startsWith(FILES_PATH)) {
            return stored;
          }
          FileRecord file = StoredMessages.parse(FileRecord.parser(), stored.value(), path);
          return new VersionedRecord(
              file.toBuilder().setMinLength(file.getMinLength() << 20).build().toByteArray(),
              stored.version());
        });
    script.simulation.getCoordination().restoreSnapshot(records);

    script.findOwner("first").getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(40));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .contains("no serving owner", "cannot seal fileId=", "They were deleted or lost");
  }

  @Test
  void detectsCopyAfterWhichNoFileServerReachedCoordinators() {
    assertDetectsRollbackAfterPartition();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void detectsCopyAfterWhichNoFileServerReachedCoordinators(int fileServerCount) {
    script = createClusterWithFileServers(1, fileServerCount, "1KiB");
    assertDetectsRollbackAfterPartition();
  }

  private void assertDetectsRollbackAfterPartition() {
    partitionFileServersFromCoordinators();
    script.simulation.runFor(Duration.ofSeconds(1));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    writeRows();
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    restartOnRecords(oldRecords);

    assertThat(
            script.simulation.awaitFailure(script.table.scanToList(Scan.ALL), OBSERVATION_PERIOD))
        .isInstanceOf(RequestRefusedException.class);
    restartOnRecords(currentRecords);
    assertThat(script.scanValues(TABLE)).hasSize(ROW_COUNT);
  }

  /** All processes crash before a seal of any segment that the restored copy lists. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void detectsCopyThatLacksSegmentOnOtherFileServers(long seed) {
    script = createClusterWithFileServers(seed, 30, "1KiB");
    SimulatedCoordination coordination = script.simulation.getCoordination();
    partitionFileServersFromCoordinators();
    script.simulation.runFor(Duration.ofSeconds(1));
    var oldRecords = coordination.takeSnapshot();
    var isSealBlocked = new AtomicBoolean(true);
    for (int index = 0; index < 1000; index++) {
      coordination.failNextWrite(
          path ->
              isSealBlocked.get() && path.startsWith(FILES_PATH) && oldRecords.containsKey(path),
          SimulatedCoordination.UnknownOutcome.NOT_APPLIED);
    }
    // The rows exceed the current segment and its two spares.
    for (int index = 0; index < 16; index++) {
      script.put("row-" + index, "v".repeat(200));
      script.simulation.runFor(Duration.ofMillis(50));
    }
    killNodes(script.cluster.getNodes());
    isSealBlocked.set(false);

    restartOnRecords(oldRecords);

    var scan = script.table.scanToList(Scan.ALL).thenApply(List::size);
    script.simulation.runFor(OBSERVATION_PERIOD);
    assertThat(scan).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void detectsCopyAfterWhichAllServersOfItsSegmentsWereDown(long seed) throws IOException {
    var oldRecords = copyRecordsAndWriteWithoutTheirServers(seed);
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    restartOnRecords(oldRecords);

    assertScanFails();
    returnToCurrentRecords(currentRecords, listServersOfFiles(oldRecords));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first", "later");
  }

  @Test
  void servesAndDeletesNothingWhileNewerFileServersAreAbsent() throws IOException {
    var oldRecords = copyRecordsAndWriteWithoutTheirServers(1);
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    restartOnRecordsWithout(oldRecords, listServersWithoutFiles(oldRecords));

    assertScanFails();
    returnToCurrentRecords(currentRecords, listServersOfFiles(oldRecords));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first", "later");
  }

  @Test
  void restartsOnceOnlyOneFailureDomainIsAbsent() {
    script = createClusterWithFileServers(1, 3, "1MiB");
    script.put("first", "value");
    var records = new TreeMap<>(script.simulation.getCoordination().takeSnapshot());
    addAbsentServer(records, "absent-1", "rack-1");
    addAbsentServer(records, "absent-2", "rack-2");
    addAbsentServer(records, "absent-3", "rack-2");

    restartOnRecordsWithout(records, List.of());

    assertScanFails();
    var files = new FileServiceClient(script.cluster.startClientProcess("operator").getContext());
    script.await(files.declareServerLost("absent-1"));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first");
  }

  /** The copy lacks the two servers that are added afterwards, or lists them as lost. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void keepsRowsIfCopyLacksTheAbsentNewerFileServers(boolean listsThemAsLost, int stoppedCount)
      throws IOException {
    var oldRecords = copyRecordsAndJoinTwoServers(listsThemAsLost, stoppedCount);
    script.put("later", "value");
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    // The one absent failure domain that a restart tolerates has a witness too.
    restartOnRecordsWithout(oldRecords, servers.subList(servers.size() - 3, servers.size()));

    assertScanFails();
    returnToCurrentRecords(currentRecords, servers.subList(0, stoppedCount));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first", "later");
  }

  /** Rows on the joined servers alone would be lost after a restart on the copy. */
  @ParameterizedTest
  @CsvSource({"false, 3", "false, 4", "true, 3", "true, 4"})
  void writesNothingToJoinedServersWithoutTwoWitnesses(boolean listsThemAsLost, int stoppedCount) {
    var _ = copyRecordsAndJoinTwoServers(listsThemAsLost, stoppedCount);
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    killNodes(servers.subList(4, 6));
    servers.subList(4, 6).forEach(Node::start);

    var put = script.table.put("later", FAMILY, "q", "value");
    script.simulation.runFor(OBSERVATION_PERIOD);

    assertThat(put).isCompletedExceptionally();
    assertThat(servers.getLast().getService().findUnreadyReason())
        .get()
        .asString()
        .contains("takes no new files", servers.getFirst().getName());
    servers.subList(0, stoppedCount).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(servers.getLast().getService().findUnreadyReason()).isEmpty();
    assertThat(script.scanKeys(Scan.ALL)).contains("first");
  }

  @Test
  void acceptsWitnessThatHasCompletedItsOwnJoinMeanwhile() {
    var _ = copyRecordsAndJoinTwoServers(/* listsThemAsLost= */ false, /* stoppedCount= */ 3);
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    script
        .simulation
        .getNetwork()
        .partition(servers.getLast().getAddress(), servers.getFirst().getAddress());

    servers.getFirst().start();
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(servers.getLast().getService().findUnreadyReason()).isEmpty();
  }

  @Test
  void writesToJoinedServersOnceAbsentOnesAreDeclaredLost() {
    var _ = copyRecordsAndJoinTwoServers(/* listsThemAsLost= */ false, /* stoppedCount= */ 4);
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    declareLost(servers.subList(0, 4));
    script.simulation.runFor(Duration.ofSeconds(10));

    script.put("later", "value");
    assertThat(servers.getLast().getService().findUnreadyReason()).isEmpty();
  }

  /** A joining server's catalog version does not show that the restart check has passed. */
  @Test
  void keepsWaitingForNewerFileServersAfterJoin() {
    var oldRecords = copyRecordsAndWriteWithoutTheirServers(1);
    restartOnRecordsWithout(oldRecords, listServersWithoutFiles(oldRecords));

    script.cluster.addNode(Node.Role.FILE_SERVER);

    assertScanFails();
  }

  @Test
  void deletesNothingThroughClientThatOutlivesRestore() {
    script = createClusterWithFileServers(1, 6, "1MiB");
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    var files = new FileServiceClient(script.cluster.startClientProcess("survivor").getContext());
    script.simulation.runFor(Duration.ofSeconds(3));
    script.await(files.advanceAllCatalogVersions());
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    killNodes(servers.subList(0, 3));
    script.simulation.runFor(Duration.ofSeconds(10));
    killNodes(script.cluster.getNodes());

    script.simulation.getCoordination().restoreSnapshot(oldRecords);
    servers.subList(0, 3).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));

    // Every deletion and seal has this check.
    assertThat(script.simulation.awaitFailure(files.advanceCatalogVersions(), OBSERVATION_PERIOD))
        .hasMessageContaining("the coordinators are older");
  }

  /** File servers of 0.4.0 join without witnesses, so a copy can lack them and have no evidence. */
  @Test
  @Tag("expected-failure")
  void keepsRowsIfCopyLacksServersThatJoinedWithoutWitnesses() throws IOException {
    var oldRecords = new TreeMap<>(copyRecordsAndWriteWithoutTheirServers(1));
    var currentRecords = script.simulation.getCoordination().takeSnapshot();
    List<Node> newerServers = listServersWithoutFiles(oldRecords);
    newerServers.forEach(node -> oldRecords.remove(SERVERS_PATH + node.getName()));

    restartOnRecordsWithout(oldRecords, newerServers);
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first");

    returnToCurrentRecords(currentRecords, listServersOfFiles(oldRecords));
    assertScanFails();
  }

  /** No tool reads the rows that only the lost records lead to. */
  @Test
  @Tag("expected-failure")
  void readsLaterRowsAfterOlderCoordinatorsAreAccepted() throws IOException {
    var oldRecords = copyRecordsAndWriteWithoutTheirServers(1);

    returnToCurrentRecords(oldRecords, script.cluster.getNodes(Node.Role.FILE_SERVER));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first");
  }

  /** All processes crash as soon as the flush is committed. */
  @Test
  void detectsCopyThatPrecedesOnlySealOfStoreFile() {
    script = createClusterWithFileServers(1, 3, "1MiB");
    script.put("first", "value");
    partitionFileServersFromCoordinators();
    script.simulation.runFor(Duration.ofSeconds(1));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    script
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(FileMethods.STORE_CATALOG_VERSION), Duration.ofSeconds(1));
    script.await(script.admin.flushTable(TABLE));
    killNodes(script.cluster.getNodes());
    script.simulation.runFor(Duration.ofSeconds(2));
    script.simulation.getNetwork().healAll();
    var currentRecords = script.simulation.getCoordination().takeSnapshot();

    restartOnRecords(oldRecords);
    script.simulation.runFor(OBSERVATION_PERIOD);

    restartOnRecords(currentRecords);
    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  /** The restored copy precedes only the last write of the root, which adds the new term's log. */
  @Test
  void detectsCopyThatPrecedesOnlyRootOfNewTerm() {
    script = createClusterWithLargeSegments();
    SimulatedCoordination coordination = script.simulation.getCoordination();
    partitionFileServersFromCoordinators();
    script.simulation.runFor(Duration.ofSeconds(1));
    IntSupplier rootVersion = () -> coordination.read(ROOT_PATH).orElseThrow().version();
    int takeoverVersion = rootVersion.getAsInt() + 1;
    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runUntil(() -> rootVersion.getAsInt() == takeoverVersion, OBSERVATION_PERIOD);
    // The retries let the new log list all of its spare segments first, as a long replay does.
    for (int index = 0; index < 15; index++) {
      coordination.failNextWrite(
          ROOT_PATH::equals, SimulatedCoordination.UnknownOutcome.NOT_APPLIED);
    }
    script.simulation.runFor(Duration.ofMillis(500));
    assertThat(rootVersion.getAsInt()).isEqualTo(takeoverVersion);
    var oldRecords = coordination.takeSnapshot();

    script.await(script.admin.createTable(TableDefinition.create("later").withFamily(FAMILY)));
    script.await(script.createClient().getAsyncTable("later").put("key", FAMILY, "q", "value"));
    var currentRecords = coordination.takeSnapshot();

    restartOnRecords(oldRecords);

    var scan = script.createClient().getAsyncTable("later").scanToList(Scan.ALL);
    assertThat(script.simulation.awaitFailure(scan, OBSERVATION_PERIOD))
        .isInstanceOf(RequestRefusedException.class);
    restartOnRecords(currentRecords);
    assertThat(script.scanValues("later")).containsExactly("value");
  }

  @Test
  void servesCopyOfAllDirectories() {
    script.put("first", "value");
    List<Node> nodes = script.cluster.getNodes();
    killNodes(nodes);
    var disks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    var records = script.simulation.getCoordination().takeSnapshot();
    startAllNodes();
    writeRows();

    killNodes(nodes);
    IntStream.range(0, nodes.size())
        .forEach(index -> nodes.get(index).getDisk().rollBack(disks.get(index)));
    script.simulation.getCoordination().restoreSnapshot(records);
    startAllNodes();

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  private static ScriptedCluster createClusterWithLargeSegments() {
    return new ScriptedCluster(
        1,
        ScriptedCluster.defineTable(),
        Map.of("log.segment-size", "1MiB", "region.flush-size", "1MiB"));
  }

  private static ScriptedCluster createClusterWithFileServers(
      long seed, int fileServerCount, String segmentSize) {
    var created =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(seed),
                Map.of("log.segment-size", segmentSize, "region.flush-size", "1MiB"),
                fileServerCount));
    created.await(created.admin.createTable(ScriptedCluster.defineTable()));
    return created;
  }

  private Map<String, VersionedRecord> copyRecordsAndWriteWithoutTheirServers(long seed) {
    script = createClusterWithFileServers(seed, 30, "1MiB");
    script.put("first", "value");
    script.simulation.runFor(Duration.ofSeconds(3));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    killNodes(listServersOfFiles(oldRecords));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.put("later", "value");
    return oldRecords;
  }

  /** Of four file servers, the first {@code stoppedCount} stop at the copy. Two more then join. */
  private Map<String, VersionedRecord> copyRecordsAndJoinTwoServers(
      boolean listsThemAsLost, int stoppedCount) {
    script = createClusterWithFileServers(1, listsThemAsLost ? 6 : 4, "1MiB");
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    List<Node> lostServers = servers.subList(4, servers.size());
    for (Node server : lostServers) {
      server.getProcess().kill();
      declareLost(List.of(server));
      script.simulation.runFor(Duration.ofSeconds(30));
    }
    script.put("first", "value");
    script.simulation.runFor(Duration.ofSeconds(3));
    var oldRecords = script.simulation.getCoordination().takeSnapshot();
    killNodes(servers.subList(0, stoppedCount));
    lostServers.forEach(Node::start);
    for (int count = servers.size(); count < 6; count++) {
      script.cluster.addNode(Node.Role.FILE_SERVER);
    }
    script.simulation.runFor(Duration.ofSeconds(10));
    return oldRecords;
  }

  private void declareLost(List<Node> servers) {
    String processName = "operator-" + servers.getFirst().getName();
    var files = new FileServiceClient(script.cluster.startClientProcess(processName).getContext());
    servers.forEach(server -> script.await(files.declareServerLost(server.getName())));
  }

  private List<Node> listServersOfFiles(Map<String, VersionedRecord> records) {
    return records.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(FILES_PATH))
        .map(it -> StoredMessages.parse(FileRecord.parser(), it.getValue().value(), it.getKey()))
        .flatMap(file -> FileRecords.getServerNames(file).stream())
        .distinct()
        .map(name -> script.cluster.findNode(name).orElseThrow())
        .toList();
  }

  /** {@code overriddenServers} may have published disk epochs to the older coordinators. */
  private void returnToCurrentRecords(
      Map<String, VersionedRecord> records, List<Node> overriddenServers) throws IOException {
    for (Node node : overriddenServers) {
      node.getDisk().createFile("accept-older-coordinators");
      node.getDisk().syncDirectory();
    }
    restartOnRecords(records);
  }

  private void assertScanFails() {
    var scan = script.table.scanToList(Scan.ALL);
    script.simulation.runFor(OBSERVATION_PERIOD);
    assertThat(scan).isCompletedExceptionally();
  }

  private void partitionFileServersFromCoordinators() {
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(node -> script.simulation.getCoordination().partition(node.getAddress()));
  }

  private void restartOnRecords(Map<String, VersionedRecord> records) {
    killNodes(script.cluster.getNodes());
    script.simulation.getCoordination().healAll();
    script.simulation.getCoordination().restoreSnapshot(records);
    startAllNodes();
  }

  private static void addAbsentServer(
      Map<String, VersionedRecord> records, String name, String failureDomain) {
    ServerRecord server =
        ServerRecord.newBuilder()
            .setFormatVersion(Catalog.SERVER_FORMAT_VERSION)
            .setAddress(name + ":1")
            .setFailureDomain(failureDomain)
            .setIncarnation(1)
            .build();
    records.put(SERVERS_PATH + name, new VersionedRecord(server.toByteArray(), 0));
  }

  private List<Node> listServersWithoutFiles(Map<String, VersionedRecord> records) {
    var servers = new ArrayList<>(script.cluster.getNodes(Node.Role.FILE_SERVER));
    servers.removeAll(listServersOfFiles(records));
    return servers;
  }

  private void restartOnRecordsWithout(
      Map<String, VersionedRecord> records, List<Node> absentNodes) {
    killNodes(script.cluster.getNodes());
    script.simulation.getCoordination().restoreSnapshot(records);
    script.cluster.getNodes().stream().filter(not(absentNodes::contains)).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(30));
  }

  private void writeRows() {
    for (int index = 0; index < ROW_COUNT; index++) {
      script.await(script.table.put("row-" + index, FAMILY, "q", "v".repeat(200)));
    }
  }

  private void startAllNodes() {
    script.cluster.getNodes().forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
  }

  private static void killNodes(List<Node> nodes) {
    nodes.forEach(node -> node.getProcess().kill());
  }
}
