package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ChangeStreamWorkload} covers splits, merges, moves and faults. */
class ChangeStreamTest {
  private static final byte[] UNBOUNDED = new byte[0];
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable().withChangeRetention(RETENTION),
          Map.of(
              "region.flush-size",
              "64MiB",
              "region.log-max-size",
              "256MiB",
              "log.segment-size",
              "16MiB"));
  private ChangeToken token = getOldestToken();

  @Test
  void rejectsSplitAtLongKeyWithinThousandsOfRetainedRangeDeletes() {
    script.await(
        script.admin.alterTable(
            ScriptedCluster.TABLE,
            List.of(new TableChange.SetChangeRetention(Duration.ofDays(1)))));
    for (int index = 0; index < 3_900; index++) {
      script.await(script.table.deleteRange("a", "z"));
    }

    assertThatThrownBy(() -> script.splitAt("m".repeat(4096)))
        .hasMessageContaining("use a shorter split key");

    script.put("b", "served");
    script.splitAt("m");
    assertThat(script.get("b")).contains("served");
  }

  @Test
  void reportsEffectOfEachKindOfWrite() {
    script.put("a", "1");
    script.await(script.table.increment("b", FAMILY, "q", 5));
    script.await(script.table.increment("b", FAMILY, "q", 2));
    script.await(script.table.deleteRow("a"));
    script.await(script.table.deleteRange("b", ""));

    List<Change> changes = readChanges();

    assertThat(changes).hasSize(5).extracting(Change::position).isSorted();
    assertThat(getCell(changes.get(2)).getValueAsLong()).isEqualTo(7);
    assertThat(((Change.RowWrite) changes.get(3)).mutations())
        .containsExactly(new Change.DeleteRow());
    assertThat(((Change.RangeDelete) changes.get(4)).startKey()).asString(UTF_8).isEqualTo("b");
    assertThat(readChanges()).isEmpty();
  }

  @Test
  void expiresChangesOfTableWithFewWrites() {
    script.put("a", "deleted");
    script.simulation.runFor(RETENTION.minusSeconds(1));
    token = getOldestToken();
    assertThat(readValues()).containsExactly("deleted");

    script.simulation.runFor(RETENTION.dividedBy(4));

    token = getOldestToken();
    assertThat(readValues()).isEmpty();
  }

  @Test
  void startsLatestTokenAfterRecoveredChanges() {
    script.put("a", "1");
    script.findOwner("a").getProcess().kill();
    token = script.await(script.table.getLatestChangeToken(UNBOUNDED, UNBOUNDED));
    script.put("a", "2");
    assertThat(readValues()).containsExactly("2");
  }

  @Test
  void withholdsChangeUntilItIsDurable() {
    script.put("a", "1");
    assertThat(readValues()).containsExactly("1");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.forEach(node -> node.getProcess().setDiskBlocked(true));
    CompletableFuture<Void> write = script.table.put("a", FAMILY, "q", "2");
    script.simulation.runFor(Duration.ofMillis(50));
    CompletableFuture<ChangeBatch> read = script.table.newChangeReader(token).readNextBatch();
    script.simulation.runFor(Duration.ofMillis(500));
    assertThat(read).isNotDone();
    fileServers.forEach(node -> node.getProcess().setDiskBlocked(false));
    script.await(write);
    assertThat(script.await(read).changes()).hasSize(1);
  }

  @Test
  void keepsIdleWatermarkAfterClocksStepBackAndClusterRestarts() {
    script.put("a", "1");
    long position = readChanges().getFirst().position();
    script.simulation.runFor(Duration.ofSeconds(20));
    assertThat(readChanges()).isEmpty();
    assertThat(token.getWatermark()).isGreaterThan(position + 19_000_000);

    script.cluster.getNodes().forEach(node -> node.getProcess().kill());
    for (Node node : script.cluster.getNodes()) {
      node.start();
      node.setClockOffset(Duration.ofHours(-1));
    }
    script.simulation.runFor(Duration.ofSeconds(8));
    script.await(script.admin.confirmClock());
    script.put("a", "2");
    assertThat(readValues()).containsExactly("2");
  }

  @Test
  void rejectsOnlyTokensThatPrecedeExpiredChanges() {
    ChangeToken firstToken = token;
    script.put("a", "1");
    assertThat(readValues()).containsExactly("1");
    script.await(script.admin.flushTable(TABLE));
    assertThat(countChangeFiles()).isEqualTo(1);
    script.simulation.runFor(RETENTION.plusSeconds(15));
    assertThat(countChangeFiles()).isZero();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    script.put("a", "2");

    assertExpired(firstToken);
    assertThat(readValues()).containsExactly("2");
    token = getOldestToken();
    assertThat(readValues()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOldestTokenOfNewStreamInMergeWithRegionOfDiscardedStream(boolean isFlushed) {
    setRetention(Duration.ofDays(1));
    script.splitAt("m");
    script.moveRegion("z", script.findOtherServer(script.findOwner("a")));
    // These stay in their memtable, and fill several pages.
    for (int index = 0; index < 12; index++) {
      script.put("z" + index, "x".repeat(500_000));
    }
    script.put("a", "discarded");
    script.await(script.table.deleteRange("a", "b"));
    for (Duration retention : List.of(Duration.ZERO, Duration.ofDays(1))) {
      setRetention(retention);
      script.simulation.runFor(Duration.ofSeconds(15));
    }
    script.put("z", "new");
    if (isFlushed) {
      script.await(script.admin.flushTable(TABLE));
    }
    token = getOldestToken();

    mergeBothRegions();

    assertThat(readValues()).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource({"none, 0", "memtable, 2", "file, 2", "range delete, 3"})
  void keepsUnreadOldestTokenInMergeWithRegionWhoseChangesHaveExpired(
      String firstSource, int expectedCount) {
    script.splitAt("m");
    script.put("a", "expired");
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(RETENTION.plusSeconds(15));
    if (firstSource.equals("range delete")) {
      script.await(script.table.deleteRange("x", "y"));
    }
    if (expectedCount > 0) {
      script.put("z", "first");
      if (firstSource.equals("file")) {
        script.await(script.admin.flushTable(TABLE));
      }
      script.put("n", "second");
    }
    token = getOldestToken();

    mergeBothRegions();
    script.splitAt("t");

    assertThat(readChanges()).hasSize(expectedCount);
  }

  @Test
  void rejectsOldestTokenWhoseFirstChangeExpiresAfterMerge() {
    script.splitAt("m");
    script.put("z", "expired");
    token = getOldestToken();

    mergeBothRegions();
    script.simulation.runFor(RETENTION.plusSeconds(15));

    assertExpired(token);
  }

  @Test
  void keepsCaughtUpAndLatestTokensInMergeWithRegionWhoseChangesHaveExpired() {
    script.splitAt("m");
    script.put("a", "expired");
    script.simulation.runFor(RETENTION.dividedBy(2));
    assertThat(readValues()).containsExactly("expired");
    script.simulation.runFor(RETENTION.minusSeconds(10));
    assertThat(countChangeFiles()).isZero();
    ChangeToken latestToken = script.await(script.table.getLatestChangeToken(UNBOUNDED, UNBOUNDED));

    mergeBothRegions();
    script.put("z", "new");

    assertThat(readValues()).containsExactly("new");
    token = latestToken;
    assertThat(readValues()).containsExactly("new");
  }

  /** The idle region's watermark is up to 5 s behind the other region's last change. */
  @Test
  @Tag("expected-failure")
  void keepsTokenOlderThanRetentionThatHasMissedNoChangeInMerge() {
    script.splitAt("m");
    script.moveRegion("z", script.findOtherServer(script.findOwner("a")));
    script.put("a", "read");
    assertThat(readValues()).containsExactly("read");
    script.simulation.runFor(RETENTION.plusSeconds(15));
    ChangeToken oldToken = token;
    assertThat(readValues()).isEmpty();

    mergeBothRegions();

    assertExpired(oldToken);
  }

  @Test
  void passesChangeFilesOnlyToDaughtersThatHaveTheirRows() {
    int splitCount = 20;
    for (int index = 10; index < 10 + splitCount; index++) {
      script.put("k" + index, "v" + index);
      script.await(script.admin.flushTable(TABLE));
      script.splitAt("k" + (index + 1));
    }

    assertThat(countChangeFiles()).isEqualTo(splitCount);
    assertThat(readValues()).hasSize(splitCount).doesNotHaveDuplicates();
  }

  /** A row behind the ascending ones makes each file overlap all later regions. */
  @Test
  void rewritesManySharedFilesWithoutLosingOrRepeatingChanges() {
    setRetention(Duration.ofDays(1));
    int splitCount = 80;
    for (int index = 100; index < 100 + splitCount; index++) {
      script.put("k" + index, "v" + index);
      script.put("z", "z" + index);
      script.await(script.admin.flushTable(TABLE));
      script.splitAt("k" + (index + 1));
    }
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.readMetadataRows())
        .allMatch(row -> row.getRegion().getChangeHistory().getFilesCount() <= 65);
    script.await(
        script.admin.mergeRegions(script.findRegion("k179").id(), script.findRegion("z").id()));
    assertThat(readValues()).hasSize(2 * splitCount).doesNotHaveDuplicates();
  }

  @Test
  void concatenatesFilesWithoutAffectingTokens() {
    setRetention(Duration.ofDays(30));
    List<String> values = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    for (String value : values) {
      script.put("a", value);
      script.await(script.admin.flushTable(TABLE));
    }
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(countChangeFiles()).isLessThan(13);
    assertThat(readValues()).isEqualTo(values);
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  @Test
  void startsNewStreamWhenEnabledAgain() {
    script.put("a", "1");
    setRetention(Duration.ZERO);
    script.assertRejected(
        script.table.getOldestChangeToken(UNBOUNDED, UNBOUNDED), "has no change stream");
    script.put("a", "2");
    setRetention(RETENTION);
    script.put("a", "3");
    assertExpired(token);
    token = getOldestToken();
    assertThat(readValues()).containsExactly("3");
    script.await(script.admin.flushTable(TABLE));
    setRetention(Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(2));
    assertThat(countChangeFiles()).isZero();
  }

  @Test
  void restoresTableWithEmptyStream() {
    script.put("a", "1");
    script.await(script.admin.dropTable(TABLE));
    script.await(script.admin.undropTable(TABLE));
    script.put("b", "2");
    assertExpired(token);
    token = getOldestToken();
    assertThat(readValues()).containsExactly("2");
    assertThat(script.get("a")).contains("1");
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  @Test
  void readsLargestKeyAndValuesFromMemtableAndFile() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES - 1024];
    script.await(
        script.table.mutate(
            RowMutation.create("k".repeat(Limits.MAX_KEY_BYTES))
                .setCell(FAMILY, new byte[] {1}, value)
                .setCell(FAMILY, new byte[] {2}, value)));
    script.put("a", "1");
    assertThat(readChanges())
        .extracting(change -> getCell(change).value().length)
        .containsExactly(value.length, 1);
    script.await(script.admin.flushTable(TABLE));
    token = getOldestToken();
    assertThat(readChanges())
        .extracting(change -> getCell(change).value().length)
        .containsExactly(value.length, 1);
  }

  @Test
  void rejectsDamagedTokenAndInvalidRetention() {
    String text = token.toString();
    for (String damaged :
        List.of("", "?", text.substring(0, text.length() - 4), "A" + text.substring(1))) {
      assertThatThrownBy(() -> ChangeToken.parse(damaged))
          .isInstanceOf(InvalidRequestException.class);
    }
    script.assertRejected(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofSeconds(-1)))),
        "from 1 minute to 30 days");
  }

  private void setRetention(Duration retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetChangeRetention(retention))));
  }

  private ChangeToken getOldestToken() {
    return script.await(script.table.getOldestChangeToken(UNBOUNDED, UNBOUNDED));
  }

  private void mergeBothRegions() {
    script.await(
        script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("z").id()));
  }

  private void assertExpired(ChangeToken expiredToken) {
    assertThat(
            script.simulation.awaitFailure(
                script.table.newChangeReader(expiredToken).readNextBatch(), RETENTION))
        .isInstanceOfSatisfying(
            InvalidRequestException.class,
            failure ->
                assertThat(failure.getReason())
                    .isEqualTo(InvalidRequestException.Reason.EXPIRED_CHANGE_TOKEN));
  }

  /** Advances {@link #token}. */
  private List<Change> readChanges() {
    var changes = new ArrayList<Change>();
    ChangeReader reader = script.table.newChangeReader(token);
    ChangeBatch batch;
    do {
      batch = script.await(reader.readNextBatch());
      changes.addAll(batch.changes());
    } while (!batch.isCaughtUp());
    token = batch.token();
    return changes;
  }

  private List<String> readValues() {
    return readChanges().stream().map(change -> getCell(change).getValueAsString()).toList();
  }

  private int countChangeFiles() {
    return script.readMetadataRows().stream()
        .mapToInt(row -> row.getRegion().getChangeHistory().getFilesCount())
        .sum();
  }

  private static Cell getCell(Change change) {
    return ((Change.SetCell) ((Change.RowWrite) change).mutations().getFirst()).cell();
  }
}
