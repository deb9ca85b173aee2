package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.master.TestCluster;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.FamilyChange;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a cluster does under a growth restriction. See journal/bugs/clones-fill-master-heap.md. */
class GrowthRestrictionTest {
  private static final int ROW_COUNT = 20;
  private static final String LIMIT_ERROR = "bytes of the master's heap";

  @Test
  void compactsAndFlushesIdleTableAfterCrash() {
    TestCluster cluster = startCluster(Map.of());
    cluster.writeRows(ROW_COUNT);
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    restartMastersAboveFlushLimit(cluster);
    killFirstOwner(cluster);

    cluster.compactTable();
    cluster.callForTable(AdminMethods.FLUSH_TABLE);

    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void compactsTableWithUnflushedRowsWhileSnapshotShareIsFree() {
    TestCluster cluster = startCluster(Map.of());
    cluster.writeRows(ROW_COUNT / 2);
    restartMasters(cluster, 0.65);
    assertThat(cluster.check().getViolationsList()).singleElement().asString().contains("flushes");

    cluster.compactTable();

    assertThat(cluster.listRegions()).extracting(RegionSummary::getFileCount).containsExactly(1, 0);
    cluster.assertRows(ROW_COUNT / 2);
  }

  @Test
  void compactsTableWithFilesAndUnflushedRows() {
    TestCluster cluster = startCluster(Map.of("region.automatic-compaction", "false"));
    cluster.writeRows(ROW_COUNT);
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    cluster.writeRows(ROW_COUNT);
    restartMastersAboveFlushLimit(cluster);

    cluster.compactTable();

    assertThat(cluster.listRegions()).extracting(RegionSummary::getFileCount).containsExactly(1, 1);
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  @Tag("expected-failure")
  void compactsTableWithUnflushedRows() {
    TestCluster cluster = startCluster(Map.of());
    cluster.writeRows(ROW_COUNT);
    restartMastersAboveFlushLimit(cluster);

    CompletableFuture<?> compaction =
        cluster.sendToMaster(
            AdminMethods.COMPACT_TABLE,
            CompactTableRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build(),
            TestCluster.TIMEOUT);

    assertThatThrownBy(() -> cluster.await(compaction)).hasMessageContaining("at its limit");
  }

  @Test
  void startsNoFlushOfRecoveredRows() {
    TestCluster cluster = startCluster(Map.of());
    cluster.writeRows(ROW_COUNT);
    restartMastersAboveFlushLimit(cluster);
    killFirstOwner(cluster);

    assertSendsNoCommit(cluster);
  }

  @Test
  void startsNoSplitOfHotRegion() {
    TestCluster cluster = startCluster(Map.of("region.split-load", "1"));
    cluster.writeRows(ROW_COUNT);
    restartMastersAboveFlushLimit(cluster);

    assertSendsNoCommit(cluster);
  }

  @Test
  void startsNoSplitOfLargeRegion() {
    TestCluster cluster = startCluster(Map.of());
    cluster.writeRows(ROW_COUNT);
    cluster.writeKeys(createLongKeys(ROW_COUNT, 1));
    restartMastersAboveFlushLimit(cluster);

    cluster.alterTable(AlterTableRequest.newBuilder().setMaxRegionSizeBytes(1 << 10));

    assertSendsNoCommit(cluster);
  }

  @Test
  void rejectsRangeDeleteAsOverloaded() {
    TestCluster cluster = startCluster(Map.of());
    restartMastersAboveFlushLimit(cluster);

    DeleteRangeResponse response =
        cluster.await(
            cluster
                .client
                .transport()
                .call(
                    TestCluster.getAddress(cluster.listRegions().getFirst().getServerName()),
                    DataMethods.DELETE_RANGE,
                    DeleteRangeRequest.newBuilder()
                        .setTableId(cluster.getTableId())
                        .setSchemaVersion(1)
                        .build(),
                    TestCluster.TIMEOUT));

    assertThat(response.getRejection().getMessage()).contains("at its limit");
  }

  /** Two files are too few for a merge without a restriction. */
  @Test
  void endsRestrictionByMergingFiles() {
    TestCluster cluster = startCluster(Map.of());
    for (int round = 0; round < 2; round++) {
      cluster.writeKeys(createLongKeys(2, 10));
      cluster.callForTable(AdminMethods.FLUSH_TABLE);
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listRegions()).extracting(RegionSummary::getFileCount).containsOnly(2);

    restartMasters(cluster, 0.55);

    cluster.writeRows(ROW_COUNT);
    assertThat(cluster.listRegions()).extracting(RegionSummary::getFileCount).contains(1);
    cluster.assertKeys(createLongKeys(2, 10));
  }

  @Test
  void rejectsAlterationWhoseUndoSnapshotWouldStopWrites() {
    TestCluster cluster = startClusterWithLongKeys(0.44);
    AlterTableRequest.Builder familyDrop =
        AlterTableRequest.newBuilder()
            .addFamilyChanges(
                FamilyChange.newBuilder().setAdd(FamilySchema.newBuilder().setName("g")))
            .addFamilyChanges(FamilyChange.newBuilder().setDrop("f"));

    assertThatThrownBy(() -> cluster.alterTable(familyDrop))
        .hasMessageContainingAll(LIMIT_ERROR, "--purge");

    assertThat(cluster.check().getViolationsList()).isEmpty();
    assertThat(cluster.listMetadataRows())
        .filteredOn(MetadataRow::hasTable)
        .singleElement()
        .matches(row -> !row.getTable().getSchema().hasPendingSchemaChange());
    cluster.alterTable(familyDrop.setIsPurge(true));
  }

  @Test
  void chargesExcessOfUndoSnapshotToCreationsExceptItsUndrop() {
    TestCluster cluster = startClusterWithLongKeys(0.38);
    long heapBytes = (long) (cluster.estimateMetadataBytes() / 0.38);
    dropTable(cluster);
    // An empty region counts for about 1,250 bytes.
    CreateTableRequest creation =
        TestCluster.createTableRequest((int) (0.35 * heapBytes / 1_250)).toBuilder()
            .setRequestId(2)
            .build();

    assertThatThrownBy(() -> cluster.callMaster(AdminMethods.CREATE_TABLE, creation))
        .hasMessageContaining(LIMIT_ERROR);

    long snapshotId =
        cluster.listMetadataRows().stream()
            .filter(MetadataRow::hasSnapshot)
            .findFirst()
            .orElseThrow()
            .getSnapshot()
            .getSummary()
            .getSnapshotId();
    cluster.callMaster(
        AdminMethods.CLONE_SNAPSHOT,
        CloneSnapshotRequest.newBuilder()
            .setSnapshot(
                SnapshotHandle.newBuilder()
                    .setSnapshotId(snapshotId)
                    .setTableName(TestCluster.TABLE_NAME))
            .setNewTableName(TestCluster.TABLE_NAME)
            .setDropsSnapshot(true)
            .build());
  }

  @Test
  void chargesExcessOfUndoSnapshotToWrites() {
    TestCluster cluster = startClusterWithLongKeys(0.38);
    long tableBytes = cluster.estimateMetadataBytes();
    dropTable(cluster);

    restartMastersWithHeap(cluster, tableBytes);

    assertThat(cluster.check().getViolationsList()).singleElement().asString().contains("writes");
  }

  private static TestCluster startCluster(Map<String, String> settingValues) {
    var allValues = new HashMap<>(settingValues);
    allValues.put("master.balancer-enabled", "false");
    var cluster = new TestCluster(1, 2, allValues);
    cluster.createTable(2);
    return cluster;
  }

  /** The table's metadata takes {@code heapShare}, and a snapshot of it almost as much. */
  private static TestCluster startClusterWithLongKeys(double heapShare) {
    TestCluster cluster = startCluster(Map.of("region.automatic-compaction", "false"));
    for (int round = 0; round < 5; round++) {
      cluster.writeKeys(createLongKeys(2, 10));
      cluster.callForTable(AdminMethods.FLUSH_TABLE);
    }
    restartMasters(cluster, heapShare);
    return cluster;
  }

  private static List<ByteString> createLongKeys(int keyCount, int keyStep) {
    return IntStream.range(0, keyCount)
        .mapToObj(
            index ->
                MetadataFixture.createKey(keyStep * index)
                    .concat(ByteString.copyFromUtf8("k".repeat(4_000))))
        .toList();
  }

  private static void dropTable(TestCluster cluster) {
    cluster.callMaster(
        AdminMethods.DROP_TABLE,
        DropTableRequest.newBuilder().setTableId(cluster.getTableId()).build());
  }

  private static void restartMastersAboveFlushLimit(TestCluster cluster) {
    restartMasters(cluster, /* heapShare= */ 1);
    assertThat(cluster.check().getViolationsList()).singleElement().asString().contains("flushes");
  }

  private static void restartMasters(TestCluster cluster, double heapShare) {
    restartMastersWithHeap(cluster, (long) (cluster.estimateMetadataBytes() / heapShare));
  }

  private static void restartMastersWithHeap(TestCluster cluster, long heapBytes) {
    cluster.setSetting(MasterSettings.MAX_HEAP_SIZE, heapBytes + "B");
    List<String> names = List.of("master-0", "master-1");
    names.forEach(name -> cluster.getProcess(name).kill());
    names.forEach(cluster::start);
    cluster.simulation.runFor(Duration.ofSeconds(3));
  }

  private static void killFirstOwner(TestCluster cluster) {
    cluster.getProcess(cluster.listRegions().getFirst().getServerName()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  /** Reads the first region for 20 s. The master would reject the commit of a flush or a split. */
  private static void assertSendsNoCommit(TestCluster cluster) {
    NetworkRule commits =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    for (int round = 0; round < 200 && commits.getMatchCount() == 0; round++) {
      cluster.assertRows(10);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(commits.getMatchCount()).isZero();
  }
}
