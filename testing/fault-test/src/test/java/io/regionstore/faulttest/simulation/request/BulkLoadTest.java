package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.LoadAttempts;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.metadata.LoadedRanges;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.NamedLoadIds;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The family keeps all versions, so a load that applies twice leaves a second one. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class BulkLoadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** With it, a region keeps the ranges of only the minimum number of loads. */
  private static final String LONG_KEY = "z".repeat(1100);

  private final ScriptedCluster script;
  private final SimulatedNetwork network;
  private long lastLoadId;

  enum LayoutChange {
    NONE,
    COMPACTION,
    SPLIT,
    MERGE,
    MOVE,
    CRASH
  }

  BulkLoadTest(long seed) {
    script =
        new ScriptedCluster(
            seed,
            defineTable().withFamily("aged", Retention.keepFor(Duration.ofDays(1))),
            Map.of(
                "region.flush-size",
                "64MiB",
                "region.log-max-size",
                "64MiB",
                "storage.max-row-size",
                "1MiB",
                "region.automatic-compaction",
                "false"));
    changeRetention(Retention.KEEP_ALL);
    network = script.simulation.getNetwork();
  }

  @ParameterizedTest
  @EnumSource
  void appliesRepeatedLoadOnce(LayoutChange change) {
    LoadFile file = createFile("loaded", "b", "n");
    load(file);
    script.await(script.table.deleteRow("b"));
    applyChange(change);

    load(LoadFile.parse(file.toByteArray()));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("n");
    assertThat(script.readVersions("n")).containsExactly("loaded");
  }

  @ParameterizedTest
  @EnumSource
  void rejectsRepetitionWithAnotherRowChecksum(LayoutChange change) {
    LoadFile file = createFile("loaded", "b", "n");
    load(file.withRowChecksum(1));
    applyChange(change);

    load(file.withRowChecksum(1));
    assertThat(script.simulation.awaitFailure(script.table.load(file.withRowChecksum(2)), TIMEOUT))
        .hasMessageContaining("had other rows");
    assertThat(script.readVersions("n")).containsExactly("loaded");
  }

  /** A server of release 0.4.0 records no checksum. */
  @Test
  void rejectsOtherRowsIfEarlierAttemptHasNoRowChecksum() {
    load(createNamedFile(/* rowChecksum= */ 1, "b", "n").withRowChecksum(0));

    assertThatThrownBy(() -> load(createNamedFile(/* rowChecksum= */ 2, "b", "c", "n")))
        .hasMessageContaining("had other rows");

    load(createNamedFile(/* rowChecksum= */ 1, "b", "n"));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b", "n");
    assertThat(script.readVersions("n")).containsExactly("loaded");
  }

  @Test
  void rejectsOtherRowsUnderNameWhoseRangeWasDiscarded() {
    load(createNamedFile(/* rowChecksum= */ 1, "b"));
    loadOthers(LoadedRanges.MIN_LOAD_COUNT, LONG_KEY);

    assertThatThrownBy(() -> load(createNamedFile(/* rowChecksum= */ 2, "b", "c")))
        .hasMessageContaining("too many later loads");

    assertThat(script.readVersions("b")).containsExactly("loaded");
  }

  @Test
  void appliesOneOfTwoConcurrentLoadsWithOneName() {
    List<CompletableFuture<Void>> loads =
        List.of(
            script.table.load(createNamedFile(/* rowChecksum= */ 1, "b")),
            script.table.load(createNamedFile(/* rowChecksum= */ 2, "b", "c")));

    script.simulation.runUntil(() -> loads.stream().allMatch(CompletableFuture::isDone), TIMEOUT);

    assertThat(loads).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(script.readVersions("b")).containsExactly("loaded");
  }

  @Test
  void rejectsNamedFileOnlyIfItHasRowInRangeOfOtherRows() {
    load(createNamedFile(/* rowChecksum= */ 1, "f"));
    load(createNamedFile(/* rowChecksum= */ 2, "c"));

    for (String coveredKey : List.of("c", "f")) {
      assertThatThrownBy(() -> load(createNamedFile(/* rowChecksum= */ 3, "b", coveredKey, "g")))
          .hasMessageContaining("had other rows");
    }
    load(createNamedFile(/* rowChecksum= */ 3, "b", "d", "g"));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b", "c", "d", "f", "g");
  }

  private LoadFile createNamedFile(long rowChecksum, String... keys) {
    long previousLoadId = lastLoadId;
    lastLoadId = NamedLoadIds.composeId(/* nameHash= */ -1, rowChecksum) - 1;
    LoadFile file = createFile("loaded", keys).withRowChecksum(rowChecksum);
    lastLoadId = previousLoadId;
    return file;
  }

  @ParameterizedTest
  @EnumSource
  void followsEarlierWritesAndPrecedesLaterOnes(LayoutChange change) {
    script.await(script.table.deletePrefix("n"));
    script.put("c", "earlier");
    script.await(script.table.deleteRow("b"));

    load(createFile("loaded", "b", "c", "n"));
    applyChange(change);
    script.put("c", "later");

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b", "c", "n");
    assertThat(script.readVersions("c")).containsExactly("later", "loaded", "earlier");
  }

  @Test
  void completesLoadAfterMergeOfLoadedAndUnloadedRegion() {
    NetworkRule lostRequests = dropUpperPart();
    LoadFile file = createFile("loaded", "b", "n");
    assertThatThrownBy(() -> load(file)).hasMessageContaining("partly loaded");
    lostRequests.remove();
    mergeRegions();

    load(file);

    assertThat(script.readVersions("b")).containsExactly("loaded");
    assertThat(script.readVersions("n")).containsExactly("loaded");
  }

  @Test
  void rejectsDelayedDuplicateWhoseRangeWasDiscarded() {
    network
        .delayMessages(NetworkRule.matchRequests(DataMethods.LOAD), Duration.ofSeconds(28))
        .limitTo(1);
    long arrivalNanos = script.simulation.getNowNanos() + Duration.ofSeconds(28).toNanos();
    load(createFile("loaded", "b"));
    for (int index = 0; index < LoadedRanges.MIN_LOAD_COUNT; index++) {
      load(createFile("other", LONG_KEY + index));
      if (index % 8 == 0) {
        applyChange(LayoutChange.COMPACTION);
      }
    }

    assertThat(script.simulation.getNowNanos()).isLessThan(arrivalNanos);
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(script.readVersions("b")).containsExactly("loaded");
  }

  @Test
  void rejectsRepetitionWhoseRangeWasDiscarded() {
    LoadFile file = createFile("loaded", "b");
    load(file);
    script.put("b", "later");
    loadOthers(LoadedRanges.MIN_LOAD_COUNT, LONG_KEY);

    script.assertRejected(script.table.load(file), "too many later loads");

    load(createFile("new", "b"));
    assertThat(script.readVersions("b")).containsExactly("new", "later", "loaded");
  }

  @Test
  void countsLoadOfMergedRegionsOnce() {
    script.splitAt("m");
    LoadFile file = createFile("loaded", "b", "n");
    load(file);
    loadOthers(LoadedRanges.MIN_LOAD_COUNT - 2, LONG_KEY, "c".repeat(1100));
    mergeRegions();
    load(createFile("other", "x"));

    assertThat(script.await(script.table.loadAndListSkipped(file, new LoadAttempts())))
        .containsExactly(file.getContent().getRange());
    assertThat(script.readVersions("b")).containsExactly("loaded");
  }

  @Test
  void skipsRepetitionInCloneRestoredAndUndroppedTable(@TempDir Path directory) {
    LoadFile file = createFile("loaded", "b", "n");
    assertThat(script.await(script.table.loadAndListSkipped(file, new LoadAttempts()))).isEmpty();
    script.await(script.table.deleteRow("b"));
    script.put("n", "later");
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    script.await(script.admin.cloneSnapshot("snapshot", "clone"));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    script.await(script.admin.dropTable(TABLE));
    script.await(script.admin.undropTable(TABLE));

    for (String tableName : List.of("clone", "restored", TABLE)) {
      script.await(script.createClient().getAsyncTable(tableName).load(file));
      assertThat(script.scanValues(tableName)).as(tableName).containsExactly("later");
    }
  }

  @Test
  void includesLoadWithDelayedCommitInUndoSnapshot() {
    NetworkRule commits =
        network.delayMessages(
            NetworkRule.matchRequests(ClusterMethods.COMMIT), Duration.ofMillis(800));
    CompletableFuture<Void> load = script.table.load(createFile("loaded", "b"));
    script.simulation.runUntil(() -> commits.getMatchCount() > 0, TIMEOUT);

    script.await(script.admin.alterTable(TABLE, List.of(new TableChange.DropFamily(FAMILY))));
    script.await(load);

    commits.remove();
    String snapshotName = script.await(script.admin.listSnapshots()).getFirst().name();
    script.await(script.admin.cloneSnapshot(snapshotName, "clone"));
    assertThat(script.scanValues("clone")).containsExactly("loaded");
  }

  @Test
  void ordersLoadAmongConcurrentAppends() {
    for (int round = 0; round < 5; round++) {
      String key = "row-" + round;
      script.put(key, "old");
      CompletableFuture<Void> load = script.table.load(createFile("loaded", key));
      do {
        appendMark(key);
      } while (!load.isDone());
      script.await(load);
      appendMark(key);

      assertThat(script.get(key).orElseThrow()).matches("loaded\\++");
    }
  }

  /** The first load has the earlier timestamp, and then waits for a flush that the second skips. */
  @Test
  void ordersConcurrentLoadsOfOneRowByCommit() {
    var random = new Random(1);
    for (int index = 0; index < 20; index++) {
      var value = new byte[500_000];
      random.nextBytes(value);
      script.await(
          script.table.mutate(RowMutation.create("c" + index).setCell(FAMILY, "q", value)));
    }
    NetworkRule requests = script.countRequests(DataMethods.LOAD);
    CompletableFuture<Void> slowLoad = script.table.load(createFile("slow", "b", "n"));
    script.simulation.runUntil(() -> requests.getMatchCount() > 0, TIMEOUT);
    script.simulation.runFor(Duration.ofMillis(2));

    load(createFile("fast", "b"));
    assertThat(script.readVersions("b")).containsExactly("fast");

    script.await(slowLoad);

    assertThat(script.readVersions("b")).containsExactly("slow", "fast");
  }

  @Test
  void loadsLargeRowBesideAnotherLargeRow() {
    script.splitAt("m");
    String largeValue = "x".repeat(600_000);
    script.put("stored", largeValue);

    load(
        buildFile(
            List.of(
                createRow("a", "small"),
                createRow("n", largeValue),
                createRow("stored", "small"),
                createRow("z", "small"))));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "n", "stored", "z");
  }

  @Test
  void readsStoredRowsBeforeItLocksWrites() {
    script.put("c", "small");
    var incompressibleBytes = new byte[450_000];
    new Random(1).nextBytes(incompressibleBytes);
    script.put("m", Base64.getEncoder().encodeToString(incompressibleBytes));
    script.await(script.admin.flushTable(TABLE));
    applyChange(LayoutChange.CRASH);
    script.put("z", "small");
    NetworkRule reads =
        network.delayMessages(
            NetworkRule.matchReplies(FileMethods.READ_SMALL)
                .or(NetworkRule.matchReplies(FileMethods.READ_BULK)),
            Duration.ofMillis(300));
    CompletableFuture<Void> load =
        script.table.load(createFile("x".repeat(600_000), "b", "c", "n"));
    script.simulation.runUntil(() -> reads.getMatchCount() > 0, TIMEOUT);

    CompletableFuture<Void> delete = script.table.deleteRow("d");
    script.simulation.runFor(Duration.ofMillis(200));

    assertThat(delete).isCompleted();
    assertThat(load).isNotDone();
    script.await(load);
  }

  @Test
  void rejectsRowThatGrowsAfterItsFirstCheck() {
    String largeValue = "x".repeat(600_000);
    script.put("m", largeValue);
    script.await(script.admin.flushTable(TABLE));
    NetworkRule probes =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.PROBE_MASTER), Duration.ofMillis(300));
    CompletableFuture<Void> load = script.table.load(createFile(largeValue, "b", "n"));
    script.simulation.runUntil(() -> probes.getMatchCount() > 0, TIMEOUT);

    script.put("n", largeValue);

    script.assertRejected(load, "row 'n'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "n", "z"})
  void changesNoRegionIfRowOutgrowsLimitWithStoredCells(String storedKey) {
    script.splitAt("m");
    script.splitAt("t");
    String largeValue = "x".repeat(600_000);
    script.put(storedKey, largeValue);
    LoadFile file = createFile(largeValue, "a", "n", "z");

    script.assertRejected(script.table.load(file), "row '" + storedKey + "'");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly(storedKey);

    script.await(script.table.deleteRow(storedKey));
    load(file);
    Stream.of("a", "n", "z").forEach(key -> assertThat(script.readVersions(key)).hasSize(1));
  }

  @Test
  @Tag("expected-failure")
  void changesNoRegionIfStreamIsEnabledBetweenTwoRegions() {
    LoadFile file = createFile("loaded", "b", "n");
    NetworkRule lostRequests = dropUpperPart();
    CompletableFuture<Void> load = script.table.load(file);
    while (script.get("b").isEmpty()) {
      script.simulation.runFor(Duration.ofMillis(10));
    }
    changeStreamRetention(Duration.ofDays(1));
    lostRequests.remove();

    assertThatThrownBy(() -> script.await(load)).hasMessageContaining("partly loaded");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b");

    changeStreamRetention(Duration.ZERO);
    load(file);
    assertThat(script.readVersions("b")).containsExactly("loaded");
    assertThat(script.readVersions("n")).containsExactly("loaded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsNoSuccessOfWriteThatIsDividedBetweenTwoTables(boolean isLoad) {
    dropUpperPart().remove();
    script.put("b", "old");
    script.put("n", "old");
    var method = isLoad ? DataMethods.LOAD : DataMethods.DELETE_RANGE;
    var upperAddress = script.findOwner("n").getAddress();
    var requestCount = new AtomicInteger();
    var replyCount = new AtomicInteger();
    int checkCount = isLoad ? 1 : 0;
    NetworkRule upperRequest =
        network.delayMessages(
            NetworkRule.matchRequests(method)
                .and(message -> message.destination().equals(upperAddress))
                .and(_ -> requestCount.getAndIncrement() == checkCount),
            Duration.ofMillis(60));
    network.delayMessages(
        NetworkRule.matchReplies(method)
            .and(message -> !message.source().equals(upperAddress))
            .and(_ -> replyCount.getAndIncrement() == checkCount),
        Duration.ofMillis(95));
    CompletableFuture<Void> write =
        isLoad
            ? script.table.load(createFile("loaded", "b", "n"))
            : script.table.deleteRange(new byte[] {'a'}, new byte[] {'z'});
    script.simulation.runUntil(() -> upperRequest.getMatchCount() > 0, TIMEOUT);
    script.simulation.runUntil(() -> replyCount.get() > checkCount, TIMEOUT);

    script.await(script.admin.dropTable(ScriptedCluster.TABLE, UndoMode.PURGE));
    script.await(script.admin.createTable(defineTable()));

    assertThatThrownBy(() -> script.await(write)).hasMessageContaining("partly");
  }

  @Test
  void reportsNoRangeOfOwnFailedCallAsSkipped() {
    LoadFile file = createFile("loaded", "b", "n");
    NetworkRule lostRequests = dropUpperPart();
    var attempts = new LoadAttempts();
    assertThatThrownBy(() -> script.await(script.table.loadAndListSkipped(file, attempts)))
        .hasMessageContaining("partly loaded");
    lostRequests.remove();

    assertThat(script.await(script.table.loadAndListSkipped(file, attempts))).isEmpty();
    assertThat(script.await(script.table.loadAndListSkipped(file, new LoadAttempts()))).hasSize(2);
  }

  @Test
  void reportsEarlierRangeAsSkippedAfterOwnFailedCallHasContinuedIt() {
    LoadFile file = createFile("loaded", "b", "n");
    var earlierRange =
        new KeyRange(file.getContent().getRange().start(), ByteString.copyFromUtf8("m"));
    load(LoadFile.parse(file.getContent().narrowTo(earlierRange).getBytes()));
    var replyCount = new AtomicInteger();
    NetworkRule lostReplies =
        network.dropMessages(
            NetworkRule.matchReplies(DataMethods.LOAD).and(_ -> replyCount.incrementAndGet() > 1));
    var attempts = new LoadAttempts();
    assertThatThrownBy(() -> script.await(script.table.loadAndListSkipped(file, attempts)))
        .isInstanceOf(OutcomeUnknownException.class);
    lostReplies.remove();
    assertThat(script.get("n")).contains("loaded");

    assertThat(script.await(script.table.loadAndListSkipped(file, attempts)))
        .containsExactly(earlierRange);
  }

  @Test
  void delaysRequestsWithinRangeDuringCommit() {
    NetworkRule replies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.COMMIT), Duration.ofMillis(300));
    CompletableFuture<Void> load = script.table.load(createFile("loaded", "b", "n"));
    script.simulation.runUntil(() -> replies.getMatchCount() > 0, TIMEOUT);

    CompletableFuture<Void> delete = script.table.deleteRow("b");
    script.put("z", "value");
    assertThat(load).isNotDone();
    assertThat(delete).isNotDone();

    assertThat(script.get("n")).contains("loaded");
    script.await(delete);
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("n", "z");
  }

  @Test
  void changesNoRegionIfLastRowIsInvalid() {
    script.splitAt("m");
    Map<String, RowMutation> rowsByExpectedMessage =
        new TreeMap<>(
            Map.of(
                "the family 'absent'", RowMutation.create("z").setCell("absent", "q", "value"),
                "lies in 1970",
                    RowMutation.create("z").setCell("aged", "q", 1_700_000_000_000L, "value"),
                "storage.max-row-size",
                    RowMutation.create("z").setCell(FAMILY, "q", new byte[2 << 20])));

    rowsByExpectedMessage.forEach(
        (expectedMessage, row) ->
            script.assertRejected(
                script.table.load(buildFile(List.of(createRow("a", "valid"), row))),
                expectedMessage));

    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
  }

  @Test
  void addsUpRowSizesOnlyOfOverlappingFiles() {
    String largeValue = "x".repeat(400 << 10);
    Stream.of("b", "c", "d", "d").forEach(key -> load(createFile(largeValue, key)));

    load(createFile("small", "a", "z"));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "b", "c", "d", "z");
    script.assertRejected(script.table.load(createFile(largeValue, "d")), "storage.max-row-size");
  }

  @Test
  void rejectsFileThatNoBuilderWouldWrite() {
    var cell = new ByteWriter(0);
    PackedMutations.writeSetCell(cell, 1, new byte[0], 1, new byte[0]);
    var delete = new ByteWriter(0);
    PackedMutations.writeDeleteRow(delete);
    var nanosecondCell = new ByteWriter(0);
    PackedMutations.writeSetCell(
        nanosecondCell, 1, new byte[0], 1_700_000_000_000_000_000L, new byte[0]);
    byte[] corrupt = encodeFile(cell, "b");
    corrupt[corrupt.length - 10] ^= 1;

    assertServerRejects(corrupt, "checksum");
    assertServerRejects(encodeFile(cell, "c", "b"), "out of order");
    assertServerRejects(encodeFile(cell, "b", "z"), "outside");
    assertServerRejects(encodeFile(delete, "b"), "only adds cells");
    assertServerRejects(encodeFile(nanosecondCell, "b"), "probably in nanoseconds");
    cell.truncate(cell.getLength() - 2);
    assertServerRejects(encodeFile(cell, "b"), "malformed");
    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
  }

  @Test
  void rejectsLoadThatCouldExceedRowLimit() {
    script.await(
        script.table.mutate(RowMutation.create("b").setCell(FAMILY, "first", new byte[600_000])));

    script.assertRejected(
        script.table.load(
            buildFile(
                List.of(RowMutation.create("b").setCell(FAMILY, "second", new byte[600_000])))),
        "together exceed");
    load(buildFile(List.of(RowMutation.create("c").setCell(FAMILY, "second", new byte[600_000]))));

    assertThat(script.await(script.table.get("b")).orElseThrow().getCells()).hasSize(1);
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b", "c");
  }

  @Test
  void rejectsTableWithChangeStream() {
    changeStreamRetention(Duration.ofDays(1));

    script.assertRejected(script.table.load(createFile("loaded", "b")), "has a change stream");
    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
  }

  @Test
  void appliesRetentionRulesFromLoadOn() {
    changeRetention(Retention.keepVersions(1));
    load(createFile("first", "b"));
    load(createFile("second", "b"));
    changeRetention(Retention.KEEP_ALL);
    load(createFile("third", "b"));
    load(buildFile(List.of(RowMutation.create("expired").setCell("aged", "q", 1, "value"))));

    assertThat(script.readVersions("b")).containsExactly("third", "second");
    applyChange(LayoutChange.COMPACTION);
    assertThat(script.readVersions("b")).containsExactly("third", "second");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("b");
  }

  @Test
  void includesLoadedRowsInLaterSnapshotsAndBackups(@TempDir Path directory) {
    load(createFile("first", "b"));
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    load(createFile("second", "n"));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    script.await(script.admin.cloneSnapshot("snapshot", "clone"));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    assertThat(script.scanValues("clone")).containsExactly("first");
    assertThat(script.scanValues("restored")).containsExactly("first", "second");
  }

  private static RowMutation createRow(String key, String value) {
    return RowMutation.create(key).setCell(FAMILY, "q", value);
  }

  private LoadFile buildFile(List<RowMutation> rows) {
    var files = new ArrayList<LoadFile>();
    var builder = new LoadFileBuilder(++lastLoadId, List.of(), files::add);
    rows.forEach(builder::add);
    builder.finish();
    return files.getFirst();
  }

  private LoadFile createFile(String value, String... keys) {
    return buildFile(Stream.of(keys).map(key -> createRow(key, value)).toList());
  }

  private static byte[] encodeFile(ByteWriter mutations, String... keys) {
    var rows = new ByteWriter(0);
    for (String key : keys) {
      rows.writeField(key.getBytes(UTF_8));
      rows.writeField(mutations.toByteArray());
    }
    var range = new KeyRange(ByteString.copyFromUtf8("a"), ByteString.copyFromUtf8("y"));
    return LoadFileContent.encode(
            /* loadId= */ 1, range, List.of("aged"), rows.getArray(), 0, rows.getLength())
        .getBytes();
  }

  private void assertServerRejects(byte[] file, String expectedMessage) {
    LoadRequest request =
        LoadRequest.newBuilder()
            .setTableId(script.getTableId())
            .setSchemaVersion(script.getSchema().getVersion())
            .setFile(ByteString.copyFrom(file))
            .setOperationTimeNanos(1)
            .build();
    Node owner = script.findOwner("a");
    assertThat(
            script.simulation.awaitFailure(
                script
                    .cluster
                    .createClientTransport("caller-" + expectedMessage)
                    .call(owner.getAddress(), DataMethods.LOAD, request, TIMEOUT),
                TIMEOUT))
        .hasMessageContaining(expectedMessage);
  }

  /** Splits at "m", and drops the load requests for the upper region, apart from its check. */
  private NetworkRule dropUpperPart() {
    script.splitAt("m");
    script.moveRegion("n", script.findOtherServer(script.findOwner("a")));
    Node upperOwner = script.findOwner("n");
    var requestCount = new AtomicInteger();
    return network.dropMessages(
        NetworkRule.matchRequests(DataMethods.LOAD)
            .and(message -> message.destination().equals(upperOwner.getAddress()))
            .and(_ -> requestCount.incrementAndGet() > 1));
  }

  private void changeStreamRetention(Duration retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetChangeRetention(retention))));
  }

  private void load(LoadFile file) {
    script.await(script.table.load(file));
  }

  private void loadOthers(int loadCount, String... keyPrefixes) {
    for (int index = 0; index < loadCount; index++) {
      String suffix = Integer.toString(index);
      load(
          createFile(
              "other",
              Stream.of(keyPrefixes)
                  .sorted()
                  .map(prefix -> prefix + suffix)
                  .toArray(String[]::new)));
      if (index % 8 == 0) {
        applyChange(LayoutChange.COMPACTION);
      }
    }
  }

  private void appendMark(String key) {
    script.await(
        script.table.append(key.getBytes(UTF_8), FAMILY, "q".getBytes(UTF_8), "+".getBytes(UTF_8)));
  }

  private void changeRetention(Retention retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, retention))));
  }

  private void applyChange(LayoutChange change) {
    switch (change) {
      case NONE -> {}
      case COMPACTION -> script.await(script.admin.compactTable(TABLE));
      case SPLIT -> script.splitAt("m");
      case MERGE -> {
        script.splitAt("m");
        mergeRegions();
      }
      case MOVE -> script.moveRegion("a", script.findOtherServer(script.findOwner("a")));
      case CRASH -> script.crashOwner("a");
    }
  }

  private void mergeRegions() {
    script.await(
        script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("n").id()));
  }
}
