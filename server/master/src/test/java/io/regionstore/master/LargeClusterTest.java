package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStorage;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The batching and paging that many regions need. */
class LargeClusterTest {
  private static final int LARGE_REGION_COUNT = 30_000;

  @Test
  void opensManyRegionsInFewCommitsAndLoadsThemAfterFailover() {
    var cluster = new TestCluster(1, 2, Map.of("storage.scan-page-size", "4KiB"));
    NetworkRule commits = countRequests(cluster, ClusterMethods.COMMIT);
    cluster.createTable(2000);
    assertThat(commits.getMatchCount()).isEqualTo(8);

    List<RegionSummary> expectedRegions = cluster.listRegions();
    cluster.getActiveMaster().kill();
    assertThat(cluster.listRegions()).isEqualTo(expectedRegions);
  }

  @Test
  void finishesDropOfLargeTableAfterFailover() {
    var cluster = new TestCluster(1, 2, Map.of());
    long tableId = cluster.createTable(16_000).getTableId();
    delayLogWrites(cluster);
    CompletableFuture<Empty> drop =
        cluster.sendToMaster(
            AdminMethods.DROP_TABLE,
            DropTableRequest.newBuilder().setTableId(tableId).build(),
            TestCluster.TIMEOUT);
    var locate = LocateRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build();
    while (cluster.await(
        cluster
            .sendToMaster(DataMethods.LOCATE, locate, TestCluster.TIMEOUT)
            .handle((_, failure) -> failure == null))) {
      cluster.simulation.runFor(Duration.ofNanos(100_000));
    }
    assertThat(drop).isNotDone();

    cluster.getActiveMaster().kill();

    cluster.waitUntil(() -> cluster.getStatus().getRegionCount() == 0);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void removesRegionsOfCreationThatFailoverInterrupted() {
    var cluster = new TestCluster(1, 2, Map.of());
    CompletableFuture<TableSchema> _ = startSlowCreation(cluster);

    cluster.getActiveMaster().kill();

    cluster.waitUntil(() -> cluster.getStatus().getRegionCount() == 0);
    cluster.createTable(3);
    assertThat(cluster.listRegions()).hasSize(3);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void finishesCreationDespiteDropAndSecondCreation() {
    var cluster = new TestCluster(1, 2, Map.of());
    CompletableFuture<TableSchema> creation = startSlowCreation(cluster);

    CompletableFuture<TableSchema> secondCreation =
        cluster.sendToMaster(
            AdminMethods.CREATE_TABLE,
            TestCluster.createTableRequest(1).toBuilder().clearRequestId().build(),
            TestCluster.TIMEOUT);
    cluster.callMaster(
        AdminMethods.DROP_TABLE, DropTableRequest.newBuilder().setTableId(99).build());

    cluster.await(creation);
    assertThat(cluster.simulation.awaitFailure(secondCreation, TestCluster.TIMEOUT))
        .hasMessageContaining("already exists");
    assertThat(cluster.listRegions()).hasSize(LARGE_REGION_COUNT);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void fillsEmptyServerInFewRounds() {
    var cluster = new TestCluster(1, 3, Map.of());
    cluster.createTable(1200);
    cluster.start("server-3");
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.countRegionsPerServer()).hasSize(4).allMatch(count -> count >= 225);
  }

  @Test
  void sharesFlushesAmongConcurrentMoves() {
    var cluster = new TestCluster(1, 1, Map.of(MasterSettings.BALANCER_ENABLED.key(), "false"));
    cluster.createTable(20);
    cluster.writeRows(200);
    cluster.start("server-1");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 2);

    cluster.await(
        Futures.awaitAll(
            cluster.listRegions().stream()
                .map(
                    region ->
                        MoveRegionRequest.newBuilder()
                            .setRegionId(region.getRegionId())
                            .setServerName("server-1")
                            .build())
                .map(request -> cluster.startCall(AdminMethods.MOVE_REGION, request))
                .toList()));

    assertThat(cluster.countRegionsPerServer()).containsExactly(0, 20);
    assertThat(cluster.listRegions()).allMatch(region -> region.getFileCount() == 1);
    assertThat(cluster.listStoreFileIds()).hasSizeLessThanOrEqualTo(2);
    cluster.assertRows(200);
  }

  @Test
  void pushesMoveOnlyToItsOwnersAmongManyServers() {
    var cluster = new TestCluster(1, 40, Map.of(MasterSettings.BALANCER_ENABLED.key(), "false"));
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 40);
    cluster.createTable(1);
    long regionId = cluster.listRegions().getFirst().getRegionId();
    IntConsumer mover =
        serverIndex ->
            cluster.callMaster(
                AdminMethods.MOVE_REGION,
                MoveRegionRequest.newBuilder()
                    .setRegionId(regionId)
                    .setServerName("server-" + serverIndex)
                    .build());
    mover.accept(1);
    NetworkRule ownerHeartbeats = countHeartbeats(cluster, "server-0");
    NetworkRule otherHeartbeats = countHeartbeats(cluster, "server-2");

    IntStream.range(0, 20).map(moveIndex -> moveIndex % 2).forEach(mover);
    cluster.simulation.runFor(Duration.ofMillis(200));

    assertThat(ownerHeartbeats.getMatchCount() - otherHeartbeats.getMatchCount())
        .isGreaterThanOrEqualTo(20);
    var lookup = LocateRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build();
    var locations =
        cluster.await(
            cluster
                .client
                .transport()
                .call(
                    TestCluster.getAddress("server-2"),
                    DataMethods.LOCATE,
                    lookup,
                    TestCluster.TIMEOUT));
    assertThat(locations.getLocations(0).getAddress())
        .isEqualTo(TestCluster.getAddress("server-1").toString());
  }

  @Test
  void givesLocationsOnlyToAdvertisedServers() {
    var cluster = new TestCluster(1, 66, Map.of(MasterSettings.BALANCER_ENABLED.key(), "false"));
    cluster.createTable(66);
    cluster.start("server-66");
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.writeRows(660);
    assertThat(countLookupHops(cluster, "server-66")).isEqualTo(2);

    Stream.of("server-0", "server-1", "server-2")
        .map(cluster::getProcess)
        .forEach(SimulatedProcess::kill);
    cluster.getActiveMaster().kill();
    cluster.assertRows(660);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(countLookupHops(cluster, "server-66")).isEqualTo(1);
  }

  /** A server without locations forwards a lookup to the master. */
  private static int countLookupHops(TestCluster cluster, String serverName) {
    NetworkRule lookups = countRequests(cluster, DataMethods.LOCATE);
    var lookup =
        LocateRequest.newBuilder()
            .setTableName(TestCluster.TABLE_NAME)
            .setMaxLocationCount(100)
            .build();
    LocateResponse response =
        cluster.await(
            cluster
                .client
                .transport()
                .call(
                    TestCluster.getAddress(serverName),
                    DataMethods.LOCATE,
                    lookup,
                    TestCluster.TIMEOUT));
    assertThat(response.getLocationsList()).hasSize(66);
    lookups.remove();
    return lookups.getMatchCount();
  }

  private static NetworkRule countHeartbeats(TestCluster cluster, String serverName) {
    return cluster
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
                .and(message -> message.destination().equals(TestCluster.getAddress(serverName))),
            Duration.ZERO);
  }

  @Test
  void givesNewServerCurrentMapAfterHistoryIsTrimmed() {
    var cluster = new TestCluster(1, 1, Map.of(MasterSettings.BALANCER_ENABLED.key(), "false"));
    long tableId = cluster.createTable(1).getTableId();
    // Each schema change weighs as much as 10 locations, so these exceed the history's bound.
    for (int round = 0; round < 5100; round++) {
      cluster.callMaster(
          AdminMethods.ALTER_TABLE,
          AlterTableRequest.newBuilder()
              .setTableName(TestCluster.TABLE_NAME)
              .setMaxRegionSizeBytes(1_000_000 + round)
              .build());
    }
    cluster.start("server-1");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 2);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    List.of("master-0", "master-1").forEach(name -> cluster.getProcess(name).kill());

    LocateResponse response =
        cluster.await(
            cluster
                .client
                .transport()
                .call(
                    TestCluster.getAddress("server-1"),
                    DataMethods.LOCATE,
                    LocateRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build(),
                    TestCluster.TIMEOUT));
    assertThat(response.getSchema().getVersion()).isEqualTo(5101);
    assertThat(response.getLocationsList())
        .singleElement()
        .matches(location -> location.getTableId() == tableId);
  }

  @Test
  void dividesQueuedTransactionsIntoBoundedWrites() {
    var cluster = new TestCluster(1, 1, Map.of());
    var rowCounts = new ArrayList<Integer>();
    var storage =
        new MetadataStorage() {
          @Override
          public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
            rowCounts.add(changes.size());
            return Futures.sleep(cluster.client.environment().getEventLoop(), Duration.ofMillis(1));
          }

          @Override
          public CompletableFuture<Void> awaitReadBarrier() {
            return Futures.completedVoid();
          }
        };
    var store = new MetadataStore(new MasterTerm(cluster.client, 1), new MetadataState(1), storage);
    ServerRecord.Builder largeServer = ServerRecord.newBuilder().setName("n".repeat(600 << 10));

    cluster.await(
        Futures.awaitAll(
            IntStream.rangeClosed(1, 6)
                .mapToObj(
                    id ->
                        store.update(
                            edit ->
                                edit.putRow(MetadataRows.of(largeServer.setServerId(id).build()))))
                .toList()));

    assertThat(rowCounts).containsExactly(1, 2, 2, 1);
  }

  @Test
  void rejectsOversizedRowAndKeepsTerm() {
    var cluster = new TestCluster(1, 1, Map.of());
    long initialTerm = cluster.getMasterRecord().getTerm();
    RegisterRequest request =
        RegisterRequest.newBuilder().setName("n".repeat(33 << 20)).setAddress("host:1").build();

    Throwable failure =
        cluster.simulation.awaitFailure(
            cluster.sendToMaster(ClusterMethods.REGISTER, request, TestCluster.TIMEOUT),
            TestCluster.TIMEOUT);

    assertThat(failure).hasMessageContaining("the metadata row has");
    cluster.createTable(1);
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(initialTerm);
  }

  /** Returns once some, but not all, of the new table's regions are in the metadata. */
  private static CompletableFuture<TableSchema> startSlowCreation(TestCluster cluster) {
    delayLogWrites(cluster);
    CompletableFuture<TableSchema> creation =
        cluster.sendToMaster(
            AdminMethods.CREATE_TABLE,
            TestCluster.createTableRequest(LARGE_REGION_COUNT),
            TestCluster.TIMEOUT);
    cluster.simulation.runFor(Duration.ofMillis(30));
    assertThat(cluster.getStatus().getRegionCount()).isBetween(1, LARGE_REGION_COUNT / 2);
    return creation;
  }

  /** Keeps a sequence of transactions from fitting between two steps of a test. */
  private static void delayLogWrites(TestCluster cluster) {
    cluster
        .simulation
        .getNetwork()
        .delayMessages(
            message -> !message.isReply() && message.method().name().contains("Append"),
            Duration.ofMillis(10));
  }

  private static NetworkRule countRequests(TestCluster cluster, RpcMethod<?, ?> method) {
    return cluster
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(method), Duration.ZERO);
  }
}
