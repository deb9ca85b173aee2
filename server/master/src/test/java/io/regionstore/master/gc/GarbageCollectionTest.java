package io.regionstore.master.gc;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.log.ReplicatedLogService;
import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MaintainTableRequest;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.TableRequest;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GarbageCollectionTest {
  private static final int ROW_COUNT = 10;

  private final TestCluster cluster =
      new TestCluster(
          3,
          2,
          Map.of(
              "master.balancer-enabled", "false",
              "master.garbage-delay", "0ms",
              "master.sweep-interval", "1s",
              "region.automatic-compaction", "false"));
  private final Simulation simulation = cluster.simulation;
  private long tableId;

  @BeforeEach
  void writeRows() {
    tableId = cluster.createTable(1).getTableId();
    cluster.writeRows(ROW_COUNT);
  }

  @Test
  void keepsParentFileUntilMovedDaughterHasCompacted() {
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    Set<Long> parentFileIds = cluster.listStoreFileIds();
    cluster.callMaster(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(5));
    RegionSummary upper = cluster.listRegions().getLast();
    cluster.callMaster(
        AdminMethods.MOVE_REGION,
        MoveRegionRequest.newBuilder()
            .setRegionId(upper.getRegionId())
            .setServerName(upper.getServerName().equals("server-0") ? "server-1" : "server-0")
            .build());
    long ownerId =
        cluster.listMetadataRows().stream()
            .map(MetadataRow::getRegion)
            .filter(record -> record.getEndKey().equals(upper.getStartKey()))
            .findAny()
            .orElseThrow()
            .getOwnerId();
    MaintainTableRequest compaction =
        MaintainTableRequest.newBuilder()
            .setServerId(ownerId)
            .addRanges(MaintainTableRequest.Range.newBuilder().setEndKey(upper.getStartKey()))
            .setTableId(tableId)
            .setIsCompaction(true)
            .build();
    cluster.await(
        cluster
            .client
            .transport()
            .call(
                TestCluster.getAddress(upper.getServerName()),
                ClusterMethods.MAINTAIN_TABLE,
                compaction,
                TestCluster.TIMEOUT));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listStoreFileIds()).containsAll(parentFileIds);
    assertThat(cluster.listMetadataRows()).anyMatch(MetadataRow::hasSplitParent);

    cluster.compactTable();
    cluster.waitUntil(() -> Collections.disjoint(cluster.listStoreFileIds(), parentFileIds));
    assertThat(cluster.listMetadataRows()).noneMatch(MetadataRow::hasSplitParent);
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void collectsUncommittedFileOnlyAfterItsCreatorIsRevoked() {
    NetworkRule lostCommits =
        simulation.getNetwork().dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    String ownerName = cluster.listRegions().getFirst().getServerName();
    TableRequest request = TableRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build();
    Futures.logFailure(
        cluster.sendToMaster(AdminMethods.FLUSH_TABLE, request, TestCluster.TIMEOUT), "the flush");
    simulation.runFor(Duration.ofSeconds(20));
    Set<Long> uncommittedFileIds = cluster.listStoreFileIds();
    assertThat(uncommittedFileIds).hasSize(1);

    cluster.getProcess(ownerName).kill();
    simulation.runFor(Duration.ofMillis(10));
    lostCommits.remove();
    cluster.waitUntil(() -> Collections.disjoint(cluster.listStoreFileIds(), uncommittedFileIds));
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void keepsFileOfLiveCreatorWhileCollectingOrphan() {
    Map<String, Long> fileIdsByCreatorName =
        cluster.listMetadataRows().stream()
            .filter(MetadataRow::hasServer)
            .collect(
                Collectors.toMap(
                    row -> row.getServer().getName(),
                    row ->
                        cluster
                            .await(
                                cluster.fileService.createFile(
                                    FileKind.STORE_FILE, row.getServer().getServerId()))
                            .getFileId()));

    cluster.getProcess("server-0").kill();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.listStoreFileIds())
        .contains(fileIdsByCreatorName.get("server-1"))
        .doesNotContain(fileIdsByCreatorName.get("server-0"));
  }

  @Test
  void deletesNothingWhileGarbageRowIsNotDurable() {
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    Set<Long> fileIds = cluster.listStoreFileIds();
    SimulatedProcess master = cluster.getActiveMaster();
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.source().equals(master.getAddress())
                    && message.method().name().startsWith("Append"));
    CompletableFuture<Empty> drop =
        cluster.sendToMaster(
            AdminMethods.DROP_TABLE,
            DropTableRequest.newBuilder().setTableId(tableId).setIsPurge(true).build(),
            TestCluster.TIMEOUT);
    simulation.runFor(Duration.ofMillis(800));
    assertThat(drop).isNotDone();
    master.kill();
    cluster.assertRows(ROW_COUNT);
    assertThat(cluster.listStoreFileIds()).isEqualTo(fileIds);
  }

  @Test
  void collectsDroppedTableAndLogsOfDeadProcesses() {
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    cluster.getActiveMaster().kill();
    cluster.getProcess("server-0").kill();
    cluster.assertRows(ROW_COUNT);
    cluster.callMaster(
        AdminMethods.DROP_TABLE,
        DropTableRequest.newBuilder().setTableId(tableId).setIsPurge(true).build());
    var logService = new ReplicatedLogService(cluster.client, cluster.fileService);
    cluster.waitUntil(
        () ->
            cluster.listStoreFileIds().isEmpty()
                && cluster.await(logService.listLogIds()).size() == 2);
    cluster.waitUntil(() -> cluster.check().getGarbageFiles() == 0);
    assertThat(cluster.listMetadataRows())
        .extracting(MetadataRow::getContentCase)
        .filteredOn(kind -> kind != MetadataRow.ContentCase.CLOCK_VOTER)
        .containsExactly(
            MetadataRow.ContentCase.CLOCK_STATE,
            MetadataRow.ContentCase.CLUSTER_TIME_MICROS,
            MetadataRow.ContentCase.COUNTERS,
            MetadataRow.ContentCase.SERVER);
  }

  @Test
  void checkNamesReferencedFileThatIsMissing() {
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    long fileId = cluster.listStoreFileIds().iterator().next();
    cluster.await(cluster.fileService.deleteFile(fileId));
    assertThat(cluster.check().getViolationsList())
        .singleElement()
        .asString()
        .startsWith("LIVE_FILES")
        .endsWith("fileId=" + fileId + ", which does not exist");
  }

  /**
   * HBASE-13331: failed reads of the catalog must not turn into deletions, or into false alarms.
   */
  @Test
  void keepsLiveFilesWhileCoordinationCallsFailDuringSplitsAndCompactions() {
    simulation.getCoordination().setFailureProbability(0.02);
    for (int key = 1; key < ROW_COUNT; key++) {
      CompletableFuture<?> check =
          cluster
              .startCall(AdminMethods.CHECK, Empty.getDefaultInstance())
              .thenAccept(report -> assertThat(report.getViolationsList()).isEmpty());
      cluster.writeRows(ROW_COUNT);
      cluster.callMaster(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key));
      cluster.compactTable();
      cluster.await(check);
    }
    simulation.getCoordination().healAll();
    // A file whose creation had an unknown outcome is an orphan until its creator is revoked.
    for (String name : List.of("server-0", "server-1")) {
      cluster.getProcess(name).kill();
      cluster.start(name);
    }
    cluster.waitUntil(() -> cluster.listStoreFileIds().size() == ROW_COUNT);
    cluster.assertRows(ROW_COUNT);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }
}
