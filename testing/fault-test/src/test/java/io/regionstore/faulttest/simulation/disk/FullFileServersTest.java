package io.regionstore.faulttest.simulation.disk;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RowMutation;
import io.regionstore.client.RowUpdate;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks reject writes, and nothing else. */
class FullFileServersTest {
  private static final int VALUE_BYTES = 100_000;

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable(),
          Map.of(
              "file-server.reserved-space",
              "16MiB",
              "file-server.journal-file-size",
              "1MiB",
              "log.segment-size",
              "64MiB",
              "region.log-max-size",
              "256MiB",
              "region.memtable-memory",
              "256MiB"));

  @BeforeEach
  void writeFirstRow() {
    script.put("first", "value");
    script.await(script.admin.flushTable(TABLE));
  }

  @Test
  void servesReadsAndPurgeAfterWritesHaveFilledDisks() {
    setFreeBytes(12 << 20);
    script.simulation.runFor(Duration.ofSeconds(2));
    List<CompletableFuture<?>> writes =
        IntStream.range(0, 200)
            .<CompletableFuture<?>>mapToObj(
                index -> script.table.put("row-" + index, FAMILY, "q", createValue()))
            .toList();
    script.simulation.runFor(Duration.ofSeconds(60));
    long acknowledgedCount =
        writes.stream().filter(write -> !write.isCompletedExceptionally()).count();

    assertThat(acknowledgedCount).isBetween(1L, 199L);
    assertThat(script.scanKeys(Scan.ALL)).hasSize((int) acknowledgedCount + 1);
    assertThat(writes)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .anySatisfy(
            write -> assertThat(write.exceptionNow()).hasMessageContaining("disks are full"));
    assertCheckAndPurgeSucceed();
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    AsyncTable newTable = script.createClient().getAsyncTable(TABLE);
    for (int index = 0; index < 30; index++) {
      script.await(newTable.put("row-" + index, FAMILY, "q", createValue()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesReadsAndPurgeWithOnlyMetadataReserveLeft(boolean restartsCluster) {
    setFreeBytes(1536 << 10);

    script.simulation.runFor(Duration.ofSeconds(15));

    if (restartsCluster) {
      script.cluster.getNodes().forEach(node -> node.getProcess().kill());
      script.cluster.getNodes().forEach(Node::start);
    }

    assertThat(script.get("first")).contains("value");
    assertCheckAndPurgeSucceed();
  }

  @Test
  void servesReadsCheckAndPurgeWhileAdmittedWriteExceedsReserve() {
    setFreeBytes(0);
    CompletableFuture<?> write = script.table.put("large", FAMILY, "q", createValue(80));
    runWithoutFreeSpace(Duration.ofSeconds(5));

    assertThat(script.get("first")).contains("value");
    assertThat(write).isNotDone();
    assertCheckAndPurgeSucceed();
  }

  @Test
  void servesReadsAndCheckWhileAdmittedWriteHasNoSpace() {
    fillDisksWithoutReserve();
    CompletableFuture<?> write = script.table.put("large", FAMILY, "q", createValue(10));
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.get("first")).contains("value");
    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("AVAILABLE: the disks of");
    assertThat(write).isNotDone();
    setFreeBytes(1 << 30);
    script.await(write);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesLargeRowWhileLargeWriteHasNoSpace(boolean readsWaitingRow) {
    String flushedValue = createValue(20);
    script.put("flushed", flushedValue);
    script.await(script.admin.flushTable(TABLE));
    setFreeBytes(0);
    CompletableFuture<?> write = appendToLargeRow();
    runWithoutFreeSpace(Duration.ofSeconds(3));
    List<CompletableFuture<?>> waitingReads =
        Stream.<CompletableFuture<?>>generate(
                () -> script.createClient().getAsyncTable(TABLE).get("large"))
            .limit(readsWaitingRow ? 4 : 0)
            .toList();
    runWithoutFreeSpace(Duration.ofSeconds(3));

    for (String key : List.of("first", "flushed")) {
      assertThat(script.simulation.await(script.table.get(key), Duration.ofSeconds(2))).isPresent();
    }
    assertThat(write).isNotDone();
    assertThat(waitingReads).noneMatch(CompletableFuture::isDone);
    setFreeBytes(1 << 30);
    script.await(write);
    waitingReads.forEach(script::await);
    script.put("later", flushedValue);
  }

  @Test
  void reassignsRegionsWhileEverySurvivingLogWaitsForSpace() {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    for (Node server : servers) {
      script.splitAt(server.getName());
      script.moveRegion(server.getName(), server);
    }
    script.put("logged", "value");
    // The reserve suffices for the metadata log, but not for the entry of any of these writes.
    setFreeBytes(0);
    var writes =
        servers.stream()
            .map(server -> script.table.put(server.getName(), FAMILY, "q", createValue(80)))
            .toList();
    runWithoutFreeSpace(Duration.ofSeconds(15));

    script.findOwner("first").getProcess().kill();

    assertThat(script.get("first")).contains("value");
    assertThat(script.get("logged")).contains("value");
    assertThat(writes).noneMatch(CompletableFuture::isDone);
    setFreeBytes(1 << 30);
    writes.forEach(script::await);
  }

  @Test
  void rejectsOnlyTheWaitingRowOfAGet() {
    Node owner = script.findOwner("first");
    GetRequest request = createGetRequest("waiting", "first");
    CompletableFuture<?> write = startWaitingAppend();
    runWithoutFreeSpace(Duration.ofSeconds(3));

    GetResponse response = script.await(script.callServer(owner, DataMethods.GET, request));

    assertThat(write).isNotDone();
    assertThat(response.getRejectionsList()).hasSize(1);
    assertThat(response.getRejections(0).getReason()).isEqualTo(Rejection.Reason.OVERLOADED);
    assertThat(response.getRejections(0).getRowIndexesList()).containsExactly(0);
    assertThat(response.getRowsList()).extracting(ByteString::isEmpty).containsExactly(true, false);
  }

  @Test
  void rejectsOnlyTheWaitingRowOfADeferredGet() {
    Node owner = script.findOwner("first");
    GetRequest request = createGetRequest("first", "large");
    var transport = script.cluster.createClientTransport("caller");
    setFreeBytes(0);
    CompletableFuture<?> write = appendToLargeRow();
    runWithoutFreeSpace(Duration.ofSeconds(3));

    List<CompletableFuture<GetResponse>> reads =
        Stream.generate(
                () ->
                    transport.call(
                        owner.getAddress(), DataMethods.GET, request, Duration.ofSeconds(30)))
            .limit(8)
            .toList();
    runWithoutFreeSpace(Duration.ofSeconds(5));

    assertThat(write).isNotDone();
    assertThat(reads)
        .extracting(read -> read.resultNow().getRejections(0).getRowIndexesList())
        .containsOnly(List.of(1));
  }

  private GetRequest createGetRequest(String... keys) {
    return GetRequest.newBuilder()
        .setTableId(script.getTableId())
        .setSchemaVersion(script.getSchema().getVersion())
        .addAllKeys(Stream.of(keys).map(ByteString::copyFromUtf8).toList())
        .build();
  }

  private CompletableFuture<?> appendToLargeRow() {
    return script.table.update(
        RowUpdate.create("large")
            .withAppend(FAMILY, new byte[] {1}, createValue(120).getBytes(UTF_8))
            .withAppend(FAMILY, new byte[] {2}, createValue(120).getBytes(UTF_8)));
  }

  @Test
  void servesReadsAfterResponsesWereHeldWhenTheDisksFilled() {
    script.put("waiting", createValue(7));
    List<AsyncTable> tables =
        Stream.generate(() -> script.openTableWithLocationOf("first")).limit(100).toList();
    NetworkRule delay =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                // A write is applied only after a barrier.
                NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.barrier())
                    .negate()
                    .and(
                        message ->
                            script.cluster.getNodes(Node.Role.FILE_SERVER).stream()
                                .anyMatch(node -> node.getAddress().equals(message.destination()))),
                Duration.ofMillis(200));
    CompletableFuture<?> write = startWaitingAppend();
    script.simulation.runFor(Duration.ofMillis(50));
    var waitingReads = tables.stream().map(table -> table.get("waiting")).toList();
    script.simulation.runFor(Duration.ofMillis(50));
    delay.remove();
    runWithoutFreeSpace(Duration.ofSeconds(3));

    assertThat(script.simulation.await(script.table.get("first"), Duration.ofSeconds(2)))
        .isPresent();
    assertThat(waitingReads).noneMatch(CompletableFuture::isDone);
    setFreeBytes(1 << 30);
    script.await(write);
    waitingReads.forEach(script::await);
  }

  /** Fills the disks, and appends a cell to the row "waiting" whose log entry does not fit. */
  private CompletableFuture<?> startWaitingAppend() {
    fillDisksWithoutReserve();
    return script.table.update(
        RowUpdate.create("waiting")
            .withAppend(FAMILY, new byte[] {1}, createValue().getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsLargeWriteWhoseLogEntryWouldLeaveNoSpaceForItsSpill(boolean isAppend) {
    byte[] value = createValue(100).getBytes(UTF_8);
    byte[] qualifier = {1};
    int entryBytes = isAppend ? 2 * value.length : value.length;
    Supplier<CompletableFuture<?>> write =
        () ->
            isAppend
                ? script.table.update(
                    RowUpdate.create("large").withAppend(FAMILY, qualifier, value))
                : script.table.mutate(
                    RowMutation.create("large").setCell(FAMILY, qualifier, value));
    setFreeBytes(entryBytes);
    script.simulation.runFor(Duration.ofSeconds(2));

    assertThat(script.simulation.awaitFailure(write.get(), Duration.ofMinutes(1)))
        .hasMessageContaining("disks are full");

    script.put("small", "value");
    setFreeBytes(4L * entryBytes);
    script.await(write.get());
  }

  @Test
  void acceptsStoreFilesOnDisksTooSmallForWholeReserve() {
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(node -> node.getDisk().deleteFile("reserve"));
    setFreeBytes(19 << 20);
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("second", "value");

    script.await(script.admin.flushTable(TABLE));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first", "second");
  }

  @Test
  void countsReserveAsFreeSpaceForStoreFiles() {
    setFreeBytes(15 << 20);
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("second", "value");

    script.await(script.admin.flushTable(TABLE));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("first", "second");
  }

  @Test
  void countsReserveAsFreeSpaceForWrites() {
    setFreeBytes(3 << 20);
    script.simulation.runFor(Duration.ofSeconds(5));

    script.put("second", "value");

    assertThat(script.get("second")).contains("value");
  }

  /** Other file servers on the same disk count this reserve as used space. */
  @Test
  void createsSmallReserveAfterStartBelowReservedSpace() {
    List<Node> nodes = script.cluster.getNodes(Node.Role.FILE_SERVER);
    nodes.forEach(node -> node.getProcess().kill());
    nodes.forEach(node -> node.getDisk().deleteFile("reserve"));
    setFreeBytes(12 << 20);

    nodes.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(nodes)
        .extracting(node -> node.getDisk().getSizeBytes("reserve"))
        .containsOnly(512L << 10);
  }

  @Test
  void flushesOtherTableAfterPurgeOfUnflushedRows() {
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    AsyncTable purgedTable = script.createClient().getAsyncTable(TABLE);
    script.await(purgedTable.put("row", FAMILY, "q", createValue(6)));
    script.simulation.runFor(Duration.ofSeconds(30));
    setFreeBytes((12 << 20) - (64 << 10));
    script.simulation.runFor(Duration.ofSeconds(2));

    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.simulation.runFor(Duration.ofSeconds(30));

    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.await(script.createClient().getAsyncTable(TABLE).put("row", FAMILY, "q", "value"));
    script.await(script.admin.flushTable(TABLE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesPurgedRowsBehindUnflushedRowOfOtherTable(boolean restartsServer) {
    Node server = writeRowsBehindRowOfOtherTable();
    setFreeBytes(6 << 20);
    script.simulation.runFor(Duration.ofSeconds(2));
    if (restartsServer) {
      server.getProcess().kill();
      server.start();
      assertThat(script.get("first")).contains("value");
    }

    assertPurgeFreesLog(/* otherRowCount= */ 1);
  }

  @Test
  @Tag("expected-failure")
  void freesPurgedRowsBehindUnflushedRowsThatExceedQuarterOfReserve() {
    writeRowsBehindRowOfOtherTable();
    script.await(
        script.createClient().getAsyncTable("other").put("second", FAMILY, "q", createValue(15)));
    runWithoutFreeSpace(Duration.ofSeconds(5));

    assertThatThrownBy(() -> assertPurgeFreesLog(/* otherRowCount= */ 2))
        .hasMessageContaining("unfreed bytes");
    assertThat(script.cluster.getNodes(Node.Role.FILE_SERVER))
        .allSatisfy(
            node -> assertThat(node.getDisk().getSizeBytes("reserve")).isGreaterThan(3L << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesPurgedRowsBehindUnflushedRowOfOtherTableWithoutFreeSpace(boolean restartsServer) {
    Node server = writeRowsBehindRowOfOtherTable();
    runWithoutFreeSpace(Duration.ofSeconds(5));
    if (restartsServer) {
      server.getProcess().kill();
      server.start();
      assertThat(script.get("first")).contains("value");
    }

    assertPurgeFreesLog(/* otherRowCount= */ 1);
  }

  @Test
  void keepsReserveAfterRestartWhileReleasedBlocksAreOnlyForRoot() {
    List<Node> nodes = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fillPrivilegedBlocks(16 << 20);

    nodes.forEach(node -> node.getProcess().kill());
    nodes.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(30));

    assertRootHasGainedLittle();
    assertThat(nodes)
        .allSatisfy(
            node -> assertThat(node.getDisk().getSizeBytes("reserve")).isGreaterThan(3L << 20));
  }

  @Test
  void keepsReserveWhileReleasedBlocksAreOnlyForRoot() {
    fillPrivilegedBlocks(16 << 20);

    assertRootHasGainedLittle();
    assertThat(script.cluster.getNodes(Node.Role.FILE_SERVER))
        .allSatisfy(
            node -> assertThat(node.getDisk().getSizeBytes("reserve")).isGreaterThan(3L << 20));
    setFreeBytes(1 << 30);
    script.put("second", "value");
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.cluster.getNodes(Node.Role.FILE_SERVER))
        .extracting(node -> node.getDisk().getSizeBytes("reserve"))
        .containsOnly(4L << 20);
    assertCheckAndPurgeSucceed();
  }

  @Test
  void purgesWhileReserveExceedsFilledPrivilegedBlocks() {
    fillPrivilegedBlocks(1 << 20);

    assertCheckAndPurgeSucceed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void purgesAfterRootHasFilledPrivilegedBlocks(int delayMinutes) {
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    script.await(script.createClient().getAsyncTable("other").put("row", FAMILY, "q", "value"));
    fillPrivilegedBlocks(16 << 20);
    script.simulation.runFor(Duration.ofMinutes(delayMinutes));

    assertCheckAndPurgeSucceed();

    script.cluster.getNodes().forEach(node -> node.getProcess().kill());
    script.cluster.getNodes(Node.Role.FILE_SERVER).forEach(node -> node.getDisk().losePower());
    setFreeBytes(1 << 30);
    script.cluster.getNodes().forEach(Node::start);
    assertThat(script.scanValues("other")).containsExactly("value");
    assertThatThrownBy(() -> script.get("first")).hasMessageContaining("does not exist");
  }

  @Test
  @Tag("expected-failure")
  void purgesAgainAfterRestartOnDisksWhosePrivilegedBlocksRootHasFilled() {
    List<Node> nodes = script.cluster.getNodes(Node.Role.FILE_SERVER);
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    fillPrivilegedBlocks(16 << 20);
    script.await(script.admin.dropTable("other", UndoMode.PURGE));
    nodes.forEach(node -> node.getProcess().kill());
    nodes.forEach(Node::start);

    CompletableFuture<?> purge = script.admin.dropTable(TABLE, UndoMode.PURGE);
    script.simulation.runFor(Duration.ofSeconds(25));

    assertThat(purge).isNotDone();
    setFreeBytes(1 << 30);
    script.await(purge);
  }

  @Test
  void servesReadsAfterRestartWithFullMemtables() {
    int rowCount = restartWithFullMemtables("4MiB");

    assertThat(script.scanKeys(Scan.ALL)).hasSize(rowCount);
    assertCheckAndPurgeSucceed();
  }

  @Test
  void servesReadsAfterRestartWithTooLittleMemtableMemory() {
    int rowCount = restartWithFullMemtables("2MiB");

    assertThat(script.get("first")).contains("value");
    assertThat(script.scanKeys(Scan.ALL)).hasSize(rowCount);
    assertCheckAndPurgeSucceed();
  }

  @Test
  @Tag("expected-failure")
  void servesReadsAfterRestartWithoutMemoryOrFreeSpace() {
    int rowCount = restartWithFullMemtables("2MiB");
    runWithoutFreeSpace(Duration.ofSeconds(30));

    assertThatThrownBy(() -> script.get("first")).hasMessageContaining("timeout");

    setFreeBytes(1 << 30);
    assertThat(script.scanKeys(Scan.ALL)).hasSize(rowCount);
  }

  @Test
  void opensRegionsThatFitWhileOtherRegionOfSameLogHasNoMemoryOrFreeSpace() {
    script.splitAt("g");
    script.splitAt("s");
    int rowCount = restartWithFullMemtables("2MiB");
    runWithoutFreeSpace(Duration.ofSeconds(30));

    assertThat(script.get("first")).contains("value");
    assertThat(script.get("unwritten")).isEmpty();

    setFreeBytes(1 << 30);
    assertThat(script.scanKeys(Scan.ALL)).hasSize(rowCount);
    script.splitAt("c");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  /** A value that repeats in one batch takes far less space in the log than in a store file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversAllServersOnOneAfterWritesHaveFilledDisks(boolean repeatsValue) {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    for (int index = 0; index < servers.size(); index++) {
      script.splitAt("row-" + index);
      script.moveRegion("row-" + index, servers.get(index));
    }
    setFreeBytes(15 << 20);
    script.simulation.runFor(Duration.ofSeconds(2));
    var expectedKeys = new ArrayList<String>();
    for (int index = 0; index < servers.size(); index++) {
      expectedKeys.addAll(writeUntilRejected("row-" + index, repeatsValue));
    }

    servers.forEach(node -> node.getProcess().kill());
    servers.getFirst().overrideSetting(RegionSettings.MEMTABLE_MEMORY, "1MiB");
    servers.getFirst().start();

    assertThat(script.scanKeys(Scan.ALL)).hasSizeGreaterThan(100).containsAll(expectedKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesReadOfWrittenRowAndPurgeWithoutAnyFreeSpace(boolean restartsCluster) {
    setFreeBytes(0);
    String value = createValue(10);
    CompletableFuture<?> write = script.table.put("first", FAMILY, "q", value);
    runWithoutFreeSpace(Duration.ofSeconds(5));
    if (restartsCluster) {
      script.cluster.getNodes().forEach(node -> node.getProcess().kill());
      script.cluster.getNodes().forEach(Node::start);
    }

    assertThat(write).isCompleted();
    assertThat(script.get("first")).contains(value);
    assertCheckAndPurgeSucceed();
  }

  @Test
  void keepsReserveForPurgeDuringLongPeriodWithoutFreeSpace() {
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      node.getProcess().kill();
      node.overrideSetting(FileServiceSettings.RESERVED_SPACE, "4MiB");
      node.start();
      script.simulation.runFor(Duration.ofSeconds(5));
    }

    runWithoutFreeSpace(Duration.ofMinutes(25));

    assertThat(script.get("first")).contains("value");
    assertCheckAndPurgeSucceed();
  }

  @Test
  void freesUnflushedRowsAndRefillsReserveAfterPurgeWithoutFreeSpace() {
    for (int index = 0; index < 200; index++) {
      script.put("row-" + index, createValue());
    }
    runWithoutFreeSpace(Duration.ofSeconds(10));

    assertCheckAndPurgeSucceed();
    script.simulation.runFor(Duration.ofSeconds(30));

    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.await(script.createClient().getAsyncTable(TABLE).put("row", FAMILY, "q", "value"));
    assertThat(script.cluster.getNodes(Node.Role.FILE_SERVER))
        .extracting(node -> node.getDisk().getSizeBytes("reserve"))
        .containsOnly(4L << 20);
  }

  @Test
  void commitsMoreThanMetadataMemtableLimitWithoutStoreFileSpace() {
    restartMastersWithSmallMemtable();
    setFreeBytes(11 << 20);
    script.simulation.runFor(Duration.ofSeconds(2));

    for (int index = 0; index < 150; index++) {
      script.splitAt(createLongKey(index));
    }

    assertThat(script.get("first")).contains("value");
    assertCheckAndPurgeSucceed();
  }

  @Test
  void reportsFullMetadataMemtableWithoutSpillSpace() {
    NetworkRule spillLoss = fillMetadataMemtableWithoutSpillSpace();
    // From here on, only the free space prevents a spill. It suffices for the metadata log.
    fillDisksWithoutReserve();
    setFreeBytes(512 << 10);
    script.simulation.runFor(Duration.ofSeconds(2));
    spillLoss.remove();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .contains("are too full for a flush of the metadata region");
    assertThat(script.get("first")).contains("value");
    setFreeBytes(11 << 20);
    script.simulation.runFor(Duration.ofSeconds(15));
    assertCheckAndPurgeSucceed();
  }

  @Test
  void purgesWithFullMetadataMemtableWithoutSpillSpace() {
    for (int index = 0; index < 15; index++) {
      script.splitAt(createLongKey(index));
    }
    Node owner = script.findOwner("first");
    fillMetadataMemtableWithoutSpillSpace();
    // The takeover of these regions exceeds the ordinary limit.
    owner.getProcess().kill();
    runWithoutFreeSpace(Duration.ofSeconds(5));
    assertThatThrownBy(
            () ->
                script.await(
                    script.admin.createTable(TableDefinition.create("new").withFamily(FAMILY))))
        .hasMessageContaining("too full for a flush of the metadata region");

    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    assertThatThrownBy(() -> script.get("first")).hasMessageContaining("does not exist");
  }

  @Test
  void purgesAfterTakeoversHaveWrittenMoreThanDoubledMetadataMemtable() {
    createLargeCatalog();

    restartRegionServersWithoutFreeSpace();

    assertThat(script.get("first")).contains("value");
    assertCheckAndPurgeSucceed();
  }

  @Test
  @Tag("expected-failure")
  void purgesAfterTakeoversWithLessThanQuarterOfReserve() throws IOException {
    createLargeCatalog();
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      try (var file = node.getDisk().openFile("reserve")) {
        file.truncate(1000 << 10);
      }
    }

    restartRegionServersWithoutFreeSpace();

    assertThatThrownBy(() -> script.await(script.admin.dropTable(TABLE, UndoMode.PURGE)))
        .hasMessageContaining("timed out");
  }

  private void createLargeCatalog() {
    restartMastersWithSmallMemtable();
    for (int index = 0; index < 60; index++) {
      script.splitAt(createLongKey(index));
    }
  }

  private void restartRegionServersWithoutFreeSpace() {
    runWithoutFreeSpace(Duration.ofSeconds(5));
    for (int round = 0; round < 3; round++) {
      script.cluster.getNodes(Node.Role.REGION_SERVER).forEach(node -> node.getProcess().kill());
      script.cluster.getNodes(Node.Role.REGION_SERVER).forEach(Node::start);
      runWithoutFreeSpace(Duration.ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesReadsOfRangeWhoseCommitCouldFillMetadataMemtable(boolean isSplit) {
    fillMetadataMemtableWithoutSpillSpace();

    CompletableFuture<?> request =
        isSplit
            ? script.admin.splitRegion(TABLE, "g".getBytes(UTF_8))
            : script.table.deleteRange("a", "g");
    runWithoutFreeSpace(Duration.ofSeconds(2));

    assertThat(request).isNotDone();
    assertThat(script.simulation.await(script.table.get("first"), Duration.ofSeconds(2)))
        .isPresent();
    assertThat(script.scanValues("other")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"split", "merge", "move", "delete-range"})
  void servesReadsOfRangeWhoseCommitWouldHaveNoSpace(String operation) {
    script.splitAt("m");
    long lowerId = script.findRegion("first").id();
    long upperId = script.findRegion("m").id();
    Node owner = script.findOwner("first");
    Node target =
        script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
            .filter(node -> !node.equals(owner))
            .findFirst()
            .orElseThrow();
    fillDisksWithoutReserve();
    runWithoutFreeSpace(Duration.ofSeconds(2));

    CompletableFuture<?> request =
        switch (operation) {
          case "split" -> script.admin.splitRegion(TABLE, "g".getBytes(UTF_8));
          case "merge" -> script.admin.mergeRegions(lowerId, upperId);
          case "move" -> script.admin.moveRegion(lowerId, target.getName());
          default -> script.table.deleteRange("a", "g");
        };
    runWithoutFreeSpace(Duration.ofSeconds(5));

    assertThat(request).isNotDone();
    assertThat(script.simulation.await(script.table.get("first"), Duration.ofSeconds(2)))
        .isPresent();
    setFreeBytes(1 << 30);
    script.await(request);
  }

  @Test
  void ignoresFreeSpaceOfDecommissionedServer() {
    script.cluster.addNode(Node.Role.FILE_SERVER);
    Node node = script.cluster.getNodes(Node.Role.FILE_SERVER).getLast();
    script.simulation.runFor(Duration.ofSeconds(5));
    node.getProcess().kill();
    node.overrideSetting(FileServiceSettings.DECOMMISSION, "true");
    node.start();
    script.simulation.runFor(Duration.ofSeconds(30));
    fillDisksWithoutReserve();
    node.getDisk().setCapacityBytes(1 << 30);
    script.cluster.getNodes(Node.Role.FILE_SERVER).getFirst().getDisk().setCapacityBytes(1 << 30);
    script.simulation.runFor(Duration.ofSeconds(2));

    CompletableFuture<?> split = script.admin.splitRegion(TABLE, "g".getBytes(UTF_8));
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(split).isNotDone();
    assertThat(script.get("first")).contains("value");
    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("AVAILABLE: the disks of");
  }

  @Test
  void drainsStoppingServerWhileOnlyMetadataLogHasSpace() {
    Node owner = script.findOwner("first");
    fillDisksWithoutReserve();
    setFreeBytes(1536 << 10);
    script.simulation.runFor(Duration.ofSeconds(2));

    owner.stopGracefully();
    script.simulation.runFor(Duration.ofSeconds(2));

    assertThat(owner.getProcess().isAlive()).isFalse();
    assertThat(script.get("first")).contains("value");
    assertCheckAndPurgeSucceed();
  }

  @Test
  void namesFullDisksInErrorOfRejectedSplit() {
    fillDisksWithoutReserve();
    setFreeBytes(1536 << 10);
    script.simulation.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> script.await(script.admin.splitRegion(TABLE, "g".getBytes(UTF_8))))
        .isNotInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("disks are too full for a split");
  }

  private void restartMastersWithSmallMemtable() {
    for (Node node : script.cluster.getNodes(Node.Role.MASTER)) {
      node.getProcess().kill();
      node.overrideSetting(RegionSettings.MEMTABLE_MEMORY, "1MiB");
      node.start();
    }
    script.simulation.runFor(Duration.ofSeconds(15));
  }

  /** Returns the rule that keeps spills out of the reserve files, as release 0.4.0 does. */
  private NetworkRule fillMetadataMemtableWithoutSpillSpace() {
    restartMastersWithSmallMemtable();
    NetworkRule spillLoss =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(FileMethods.STORE_FILE_WRITER.create()));
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    CompletableFuture<?> split;
    int index = 0;
    do {
      split = script.admin.splitRegion("other", createLongKey(index++).getBytes(UTF_8));
      runWithoutFreeSpace(Duration.ofSeconds(1));
    } while (split.state() == Future.State.SUCCESS);
    return spillLoss;
  }

  private static String createLongKey(int index) {
    return "%04d".formatted(index) + "k".repeat(4000);
  }

  /** Leaves about 20 MB of unflushed rows in the log of the only region server, and returns it. */
  private Node writeRowsBehindRowOfOtherTable() {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.forEach(node -> node.getProcess().kill());
    servers.getFirst().overrideSetting(RegionSettings.FLUSH_SIZE, "64MiB");
    servers.getFirst().start();
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.createClient().getAsyncTable("other").put("row", FAMILY, "q", "value"));
    for (int index = 0; index < 200; index++) {
      script.put("row-" + index, createValue());
    }
    return servers.getFirst();
  }

  private void assertPurgeFreesLog(int otherRowCount) {
    assertCheckAndPurgeSucceed();
    // A log's rows are flushed after 4 minutes at the latest.
    script.simulation.runFor(Duration.ofSeconds(270));

    assertThat(script.scanValues("other")).startsWith("value").hasSize(otherRowCount);
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      assertThat(node.getDisk().getUsedBytes() - node.getDisk().getSizeBytes("reserve"))
          .as("unfreed bytes")
          .isLessThan(4L << 20);
    }
  }

  /** Returns the acknowledged keys. */
  private List<String> writeUntilRejected(String prefix, boolean repeatsValue) {
    var keys = new ArrayList<String>();
    while (true) {
      String value = createValue();
      List<String> batchKeys =
          IntStream.range(keys.size(), keys.size() + 20)
              .mapToObj(index -> prefix + "-" + index)
              .toList();
      List<RowMutation> rows =
          IntStream.range(0, batchKeys.size())
              .mapToObj(
                  index ->
                      RowMutation.create(batchKeys.get(index))
                          .setCell(
                              FAMILY,
                              "q",
                              (repeatsValue ? value : createValue()).substring(0, 12_000)))
              .toList();
      CompletableFuture<?> write =
          script.table.mutateBatch(rows).thenAccept(result -> result.throwIfFailed());
      script.simulation.runUntil(write::isDone, Duration.ofMinutes(5));
      if (write.isCompletedExceptionally()) {
        return keys;
      }
      keys.addAll(batchKeys);
    }
  }

  /** Fills each disk as root would, including {@code privilegedBytes} that only root may use. */
  private void fillPrivilegedBlocks(long privilegedBytes) {
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(node -> node.getDisk().setPrivilegedBytes(privilegedBytes));
    script.simulation.runFor(Duration.ofSeconds(2));
    setFreeBytes(-privilegedBytes);
    CompletableFuture<?> _ = script.table.put("row", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(30));
  }

  /** The reserve files have 4 MiB. */
  private void assertRootHasGainedLittle() {
    assertThat(script.cluster.getNodes(Node.Role.FILE_SERVER))
        .allSatisfy(
            node -> assertThat(node.getDisk().getPrivilegedFreeBytes()).isLessThan(1L << 20));
  }

  private void fillDisksWithoutReserve() {
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      node.getDisk().deleteFile("reserve");
    }
    setFreeBytes(0);
  }

  /** Takes all free space each second, as another program would. */
  private void runWithoutFreeSpace(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      setFreeBytes(0);
      script.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private String createValue(int partCount) {
    return Stream.generate(this::createValue).limit(partCount).collect(Collectors.joining());
  }

  /**
   * Fills 4 MiB of memtables on the only region server, which cannot flush. Returns the row count.
   */
  private int restartWithFullMemtables(String memoryAfterRestart) {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.forEach(node -> node.getProcess().kill());
    Node server = servers.getFirst();
    server.overrideSetting(RegionSettings.MEMTABLE_MEMORY, "4MiB");
    server.start();
    assertThat(script.get("first")).contains("value");
    setFreeBytes(15 << 20);
    script.simulation.runFor(Duration.ofSeconds(2));
    int rowCount = 1;
    while (server.readGauge("memtable.bytes") <= 4 << 20) {
      script.put("row-" + rowCount++, createValue());
    }
    server.getProcess().kill();
    server.overrideSetting(RegionSettings.MEMTABLE_MEMORY, memoryAfterRestart);
    server.start();
    return rowCount;
  }

  private void assertCheckAndPurgeSucceed() {
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
  }

  private void setFreeBytes(long freeBytes) {
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(
            node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes));
  }

  private String createValue() {
    byte[] bytes = new byte[VALUE_BYTES];
    script.simulation.getRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
