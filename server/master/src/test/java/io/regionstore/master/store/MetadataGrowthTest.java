package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.master.TestCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.SplitAtKeyRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the master's estimate of a table's metadata with {@code master.max-heap-size}. See
 * journal/bugs/clones-fill-master-heap.md.
 */
class MetadataGrowthTest {
  private static final long HEAP_BYTES = 128 << 10;
  private static final int SERVER_COUNT = 10;
  private static final int REGION_COUNT = 30;
  private static final int ROW_COUNT = 10 * REGION_COUNT;
  private static final String CAUSE = "the tables' metadata is at its limit in the master's heap";
  private static final ByteString FIRST_KEY = MetadataFixture.createKey(0);

  /** One for each region. The references of one flush of these would exceed the heap. */
  private static final List<ByteString> LONG_KEYS =
      IntStream.range(0, REGION_COUNT)
          .mapToObj(
              index ->
                  MetadataFixture.createKey(10 * index)
                      .concat(ByteString.copyFromUtf8("k".repeat(2_000))))
          .toList();

  private final TestCluster cluster =
      new TestCluster(
          1,
          SERVER_COUNT,
          Map.of(
              "master.max-heap-size",
              HEAP_BYTES + "B",
              "region.automatic-compaction",
              "false",
              "master.balancer-enabled",
              "false"));

  MetadataGrowthTest() {
    cluster.createTable(REGION_COUNT);
    assertThat(cluster.estimateMetadataBytes()).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void flushesKeepMetadataWithinHeap() {
    flushUntilWritesAreRejected();

    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES);
    assertWritesAreRejected();
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void splitsKeepMetadataWithinHeap() {
    CompletableFuture<?> lastSplit = Futures.completedVoid();
    for (int key = 1; key < ROW_COUNT; key += 2) {
      lastSplit = requestSplit(key);
    }

    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES);
    assertIsRejected(lastSplit);
    assertThat(requestSplit(1)).as("a repeated split").isCompleted();
    cluster.writeRows(ROW_COUNT);
  }

  /** An owner can start a split before a heartbeat has told it of the restriction. */
  @Test
  void rollsBackSplitsThatOwnersCommitAboveLimit() {
    cluster.writeRows(ROW_COUNT);
    List<RegionSummary> regions = cluster.listRegions();
    CompletableFuture<?> lastSplit = Futures.completedVoid();
    for (int key = 1; key < ROW_COUNT; key += 2) {
      SplitAtKeyRequest request =
          SplitAtKeyRequest.newBuilder()
              .setTableId(cluster.getTableId())
              .setKey(MetadataFixture.createKey(key))
              .build();
      Address owner = TestCluster.getAddress(regions.get(key / 10).getServerName());
      lastSplit =
          cluster
              .client
              .transport()
              .call(owner, ClusterMethods.SPLIT_AT_KEY, request, TestCluster.TIMEOUT);
      cluster.await(Futures.awaitEnd(lastSplit));
    }

    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES / 2);
    assertIsRejected(lastSplit);
    cluster.writeRows(ROW_COUNT);
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void compactionEndsRestriction() {
    flushUntilWritesAreRejected();

    cluster.compactTable();

    cluster.writeRows(ROW_COUNT);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void dropWithUndoSnapshotEndsRestriction() {
    flushUntilWritesAreRejected();

    cluster.callMaster(
        AdminMethods.DROP_TABLE,
        DropTableRequest.newBuilder()
            .setTableName(TestCluster.TABLE_NAME)
            .setTableId(cluster.getTableId())
            .build());

    assertThat(cluster.listMetadataRows()).anyMatch(MetadataRow::hasSnapshot);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void keepsRowsWhoseFlushIsRejectedAcrossRestart() {
    exceedFlushLimit();

    cluster.listProcessNames().forEach(name -> cluster.getProcess(name).kill());
    cluster.listProcessNames().forEach(cluster::start);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    cluster.assertKeys(LONG_KEYS);
    assertWritesAreRejected();
    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES);
  }

  @Test
  void mergesAndCompactionsEndRestrictionOfFlushes() {
    exceedFlushLimit();

    for (int regionCount = REGION_COUNT; regionCount > 1; regionCount--) {
      List<RegionSummary> regions = cluster.listRegions();
      cluster.callMaster(
          AdminMethods.MERGE_REGIONS,
          MergeRegionsRequest.newBuilder()
              .setFirstRegionId(regions.get(0).getRegionId())
              .setSecondRegionId(regions.get(1).getRegionId())
              .build());
    }
    cluster.compactTable();

    cluster.assertKeys(LONG_KEYS);
    cluster.writeRows(ROW_COUNT);
  }

  @Test
  void compactsRegionsWhoseFlushIsRejected() {
    cluster.writeRows(ROW_COUNT);
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    exceedFlushLimit();
    int fileCount = countFiles();

    cluster.await(
        Futures.awaitEnd(
            cluster.sendToMaster(
                AdminMethods.COMPACT_TABLE,
                CompactTableRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build(),
                TestCluster.TIMEOUT)));

    assertThat(countFiles()).isLessThan(fileCount);
    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES);
    cluster.assertKeys(LONG_KEYS);
    cluster.assertRows(ROW_COUNT);
  }

  private void flushUntilWritesAreRejected() {
    for (int flushIndex = 0;
        flushIndex < 12 && cluster.attemptWrite(FIRST_KEY).getRejectionsCount() == 0;
        flushIndex++) {
      cluster.writeRows(ROW_COUNT);
      cluster.callForTable(AdminMethods.FLUSH_TABLE);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.check().getViolationsList()).singleElement().asString().contains(CAUSE);
  }

  private void exceedFlushLimit() {
    cluster.writeKeys(LONG_KEYS);
    CompletableFuture<?> flush =
        cluster.sendToMaster(
            AdminMethods.FLUSH_TABLE,
            TableRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build(),
            TestCluster.TIMEOUT);

    assertThatThrownBy(() -> cluster.await(flush)).hasMessageContaining(CAUSE);
    assertThat(cluster.estimateMetadataBytes()).isLessThanOrEqualTo(HEAP_BYTES);
  }

  private CompletableFuture<?> requestSplit(int key) {
    CompletableFuture<?> split =
        cluster.sendToMaster(
            AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key), TestCluster.TIMEOUT);
    cluster.await(Futures.awaitEnd(split));
    return split;
  }

  private void assertIsRejected(CompletableFuture<?> request) {
    assertThat(request).isCompletedExceptionally();
    assertThat(request.exceptionNow()).hasMessageContaining(CAUSE);
    assertThat(StoreException.getCode(request.exceptionNow())).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void assertWritesAreRejected() {
    Rejection rejection = cluster.attemptWrite(FIRST_KEY).getRejections(0);
    assertThat(rejection.getReason()).isEqualTo(Rejection.Reason.OVERLOADED);
    assertThat(rejection.getMessage()).contains(CAUSE);
  }

  private int countFiles() {
    return cluster.listRegions().stream().mapToInt(RegionSummary::getFileCount).sum();
  }
}
