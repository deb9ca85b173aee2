package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.store.CommitRules;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two adjacent regions of one server, whose records have grown by something other than files. */
class LargeRecordTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable(),
          Map.of(
              "region.flush-size", "256MiB",
              "region.log-max-size", "256MiB",
              "region.memtable-memory", "256MiB",
              "log.segment-size", "8MiB",
              "file-server.journal-file-size", "32MiB"));
  private final OwnerCommits commits = new OwnerCommits(script);

  LargeRecordTest() {
    script.put("a", "value");
    script.put("z", "value");
    script.await(script.admin.flushTable(TABLE));
    script.splitAt("m");
    script.await(script.admin.compactTable(TABLE));
  }

  /** A client's row is a long step above 8 MiB, and its value may have 16 MiB. */
  @ParameterizedTest
  @CsvSource({"10, 0", "10, 2", "10, 100", "18, 100"})
  void commitsAllRowsOrNoneIfMasterCrashes(int mergedMebibytes, int crashDelayMillis) {
    addLoadedRanges(mergedMebibytes / 2);
    script.simulation.runFor(Duration.ofSeconds(6));
    Node master = script.cluster.getActiveMaster();

    CompletableFuture<CommitResponse> _ = commits.startMerge();
    script.simulation.runFor(Duration.ofMillis(crashDelayMillis));
    master.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(CommitRules.isTiling(KeyRange.ALL, commits.listRecords())).isTrue();
    script.crashOwner("a");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "z");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 9})
  void writesToRegionThatEarlierReleaseHasMerged(int parentMebibytes) {
    addLoadedRanges(parentMebibytes);
    assertThat(script.await(commits.startMerge()).getIsCommitted()).isTrue();
    script.crashOwner("a");

    script.put("b", "value");
    script.await(script.admin.flushTable(TABLE));
    script.splitAt("n");

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "b", "z");
  }

  @Test
  void rejectsMergeOfLargeRecords() {
    addLoadedRanges(4);
    script.crashOwner("a");

    script.assertRejected(requestMerge(), "bytes of metadata, and a merge allows");

    script.put("b", "value");
  }

  @Test
  void rejectsMergeWhoseResultWouldRejectRangeDeletes() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(1)))));
    for (int index = 0; index < 40; index++) {
      script.await(script.table.deletePrefix("b".repeat(4000)));
      script.await(script.table.deletePrefix("n".repeat(4000)));
    }

    script.assertRejected(requestMerge(), "bytes of range deletes");
    MergeRegionsRequest request =
        MergeRegionsRequest.newBuilder()
            .setFirstRegionId(script.findRegion("a").id())
            .setSecondRegionId(script.findRegion("z").id())
            .build();
    assertThat(
            script.simulation.awaitFailure(
                script.callServer(script.findOwner("a"), ClusterMethods.MERGE_HOSTED, request),
                Duration.ofSeconds(30)))
        .hasMessageContaining("bytes of range deletes");

    script.await(script.table.deletePrefix("z"));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a");
  }

  private CompletableFuture<Void> requestMerge() {
    return script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("z").id());
  }

  private void addLoadedRanges(int mebibytesPerRegion) {
    for (RegionRecord record : commits.listRecords()) {
      ByteString prefix = record.getStartKey().concat(ByteString.copyFromUtf8("b".repeat(4095)));
      RegionRecord.Builder successor = record.toBuilder();
      for (int loadId = 1; loadId <= 128 * mebibytesPerRegion; loadId++) {
        successor
            .addLoadedRangesBuilder()
            .setLoadId(loadId)
            .setStartKey(prefix)
            .setEndKey(prefix.concat(ByteString.copyFromUtf8("b")));
      }
      commits.replaceRecord(record, successor);
    }
  }
}
