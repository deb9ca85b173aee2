package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Searches every file of every disk for a deleted value. All values are random bytes, which no
 * codec changes, and each test first confirms that the search finds the value.
 */
class ErasureTest {
  /** As docs/guides/operations.md states it. */
  private static final Duration ERASURE_DEADLINE = Duration.ofMinutes(15);

  private static final int VALUE_BYTES = 2_000;
  private static final int SAMPLE_BYTES = 32;
  private static final byte[] KEY = {'k'};
  private static final byte[] QUALIFIER = {'q'};

  private final Random random = new Random(1);
  private final byte[] erasedValue = createValue();
  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable(),
          Map.of(
              "region.flush-size", "256MiB",
              "region.log-max-size", "256MiB",
              "log.segment-size", "32MiB",
              "storage.max-file-size", "1GiB",
              "file-server.journal-file-size", "1MiB",
              "file-server.recycled-space", "1GiB",
              "master.merge-enabled", "false"));

  @Test
  void erasesRowFromQuietLogAndJournalOfPreviousOwner() {
    script.await(script.table.put(KEY, FAMILY, QUALIFIER, erasedValue));
    script.moveRegion("k", script.findOtherServer(script.findOwner("k")));
    script.await(script.table.deleteRow(KEY));

    assertErasedAfterCompaction();
  }

  @Test
  void erasesRangeFromRecycledJournalFileAndFileOfSibling() {
    script.await(script.table.put(KEY, FAMILY, QUALIFIER, erasedValue));
    putRows("z", 2_000);
    script.splitAt("m");
    script.await(script.admin.flushTable(TABLE));
    script.await(script.table.deletePrefix(KEY));

    assertErasedAfterCompaction();
    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(2_000);
  }

  @Test
  void erasesPackedFileThatTableAndCloneReference() {
    // With one shard, every reference of both tables is counted by the same host.
    script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(node -> !node.equals(script.findOwner("k")))
        .toList()
        .forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(10));
    script.splitAt("m");
    script.await(script.table.put(KEY, FAMILY, QUALIFIER, erasedValue));
    putRows("z", 20);
    script.await(script.admin.flushTable(TABLE));
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    List<String> cloneNames = List.of("first", "second", "third", "fourth");
    cloneNames.forEach(name -> script.await(script.admin.cloneSnapshot("snapshot", name)));
    script.await(script.admin.dropSnapshot("snapshot"));
    for (String name : cloneNames) {
      script.await(script.createClient().getAsyncTable(name).deletePrefix(KEY));
      script.await(script.admin.compactRange(name, KEY, KeyRange.computePrefixEnd(KEY)));
    }
    script.await(script.table.deletePrefix(KEY));

    assertErasedAfterCompaction();
    assertThat(script.scanValues("first")).hasSize(20);
    NetworkRule commits = script.countRequests(ClusterMethods.COMMIT);
    script.simulation.runFor(ERASURE_DEADLINE);
    assertThat(commits.getMatchCount()).isZero();
  }

  @Test
  void erasesResultOfAppendFromDeduplicationRecord() {
    script.put("a", "value");
    script.await(script.table.append(KEY, FAMILY, QUALIFIER, erasedValue));
    script.await(script.table.deleteRow(KEY));

    assertErasedAfterCompaction();
  }

  @Test
  void erasesResultOfAppendDuringCorrectedClockJump() {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(30)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.put("a", "value");
    script.await(script.table.append(KEY, FAMILY, QUALIFIER, erasedValue));
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.table.deleteRow(KEY));

    assertErasedAfterCompaction();
  }

  @Test
  void erasesSmallRangeWithoutRequestAfterOneDay() {
    script.await(script.table.put(KEY, FAMILY, QUALIFIER, erasedValue));
    putRows("z", 100);
    script.await(script.table.deletePrefix(KEY));
    script.simulation.runFor(ERASURE_DEADLINE);
    assertThat(listFilesWithValue()).isNotEmpty();

    // The day passes as a proved downtime of the master.
    script.cluster.getActiveMaster().getProcess().kill();
    for (Node node : script.cluster.getNodes()) {
      node.setClockOffset(Duration.ofDays(1));
      node.getBootClock().addRunningTime(Duration.ofDays(1));
    }
    script.simulation.runFor(Duration.ofMinutes(1));

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void freesSpaceOfLargeRangeWithoutRequest() {
    putRows("k", 100);
    putRows("z", 100);
    script.await(script.table.deletePrefix(KEY));

    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.findRegion("k").sizeBytes())
        .isBetween(100L * VALUE_BYTES, 120L * VALUE_BYTES);
  }

  /** Together these tombstones exceed the size at which a region rejects range deletes. */
  @Test
  void compactsTombstonesBeforeTheyReachTheirLimit() {
    putRows("k", 10);
    script.await(script.admin.flushTable(TABLE));

    for (int index = 0; index < 400; index++) {
      script.await(script.table.deletePrefix("k5" + "x".repeat(1_000) + index));
    }

    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(10);
  }

  private void assertErasedAfterCompaction() {
    script.await(script.admin.compactRange(TABLE, KEY, KeyRange.computePrefixEnd(KEY)));
    Duration garbageDelay = Duration.ofSeconds(30);
    script.simulation.runFor(garbageDelay);
    assertThat(listFilesWithValue()).isNotEmpty();

    script.simulation.runFor(ERASURE_DEADLINE.minus(garbageDelay));

    assertThat(listFilesWithValue()).isEmpty();
  }

  /** A page header can interrupt one of the two samples, but not both. */
  private List<String> listFilesWithValue() {
    return script.cluster.getNodes(Node.Role.FILE_SERVER).stream()
        .flatMap(
            node ->
                Stream.of(0, SAMPLE_BYTES)
                    .flatMap(
                        offset ->
                            node
                                .getDisk()
                                .listFilesContaining(
                                    Arrays.copyOfRange(erasedValue, offset, offset + SAMPLE_BYTES))
                                .stream()))
        .toList();
  }

  private void putRows(String prefix, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      script.await(
          script.table.put(
              (prefix + index).getBytes(ISO_8859_1), FAMILY, QUALIFIER, createValue()));
    }
  }

  private byte[] createValue() {
    var value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return value;
  }
}
