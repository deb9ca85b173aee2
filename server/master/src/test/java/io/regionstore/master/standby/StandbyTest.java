package io.regionstore.master.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStorage;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takeovers by a standby that follows the metadata log. All durations are simulated. */
class StandbyTest {
  private static final int REGION_COUNT = 4;
  private static final int ROW_COUNT = 10 * REGION_COUNT;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(4);

  @Test
  void takesOverWithoutScanningTheTable() {
    var cluster = new TestCluster(1, 2, Map.of("storage.scan-page-size", "4KiB"));
    cluster.createTable(2_000);
    cluster.simulation.runFor(SETTLING_TIME);
    // A scan would wait for over 60 of these barriers in sequence.
    cluster
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.barrier()),
            Duration.ofMillis(50));
    long startNanos = cluster.simulation.getNowNanos();

    cluster.getActiveMaster().kill();

    assertThat(cluster.listRegions()).hasSize(2_000);
    assertThat(Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    cluster.writeRows(ROW_COUNT);
  }

  @Test
  void appliesTheCommitsThatItHasNotReceived() {
    TestCluster cluster = createCluster(Map.of());
    interruptFeed(cluster);
    splitAt(cluster, 5, 15, 25);

    assertTakeoverKeepsRegions(cluster);
  }

  @Test
  void loadsTheTableIfTheLogHasDroppedEntriesThatItLacks() {
    TestCluster cluster =
        createCluster(Map.of("region.flush-size", "1KiB", "log.segment-size", "1KiB"));
    interruptFeed(cluster);
    splitAt(cluster, IntStream.range(1, ROW_COUNT).toArray());
    cluster.simulation.runFor(SETTLING_TIME);

    assertTakeoverKeepsRegions(cluster);
  }

  @Test
  void keepsACommitThatThePredecessorMakesBetweenTheClaimAndTheFence() {
    TestCluster cluster = createCluster(Map.of());
    SimulatedProcess predecessor = cluster.getActiveMaster();
    var successors = new ArrayList<SimulatedProcess>();
    cluster.simulation.setFailpointListener(
        (process, failpoint) -> {
          if (failpoint == Failpoint.MASTER_ELECTED && successors.isEmpty()) {
            successors.add(process);
            process.pause();
          }
        });
    cluster.simulation.getCoordination().partition(TestCluster.getAddress(predecessor.getName()));
    cluster
        .simulation
        .getNetwork()
        .partition(TestCluster.getAddress("master-0"), TestCluster.getAddress("master-1"));
    cluster.waitUntil(() -> !successors.isEmpty());
    cluster.await(
        cluster
            .client
            .transport()
            .call(
                TestCluster.getAddress(predecessor.getName()),
                AdminMethods.SPLIT_REGION,
                TestCluster.createSplitRequest(5),
                TestCluster.TIMEOUT));

    successors.getFirst().resume();

    assertThat(cluster.getActiveMaster()).isSameAs(successors.getFirst());
    assertThat(cluster.listRegions()).hasSize(REGION_COUNT + 1);
    assertStateEqualsTable(cluster);
  }

  @Test
  void appliesTheLogOfATermThatItNeverFollowed() {
    TestCluster cluster = createCluster(Map.of());
    cluster.start("master-2");
    cluster.simulation.runFor(SETTLING_TIME);
    interruptFeed(cluster);
    // Without a flush, the first term's log stays a redo point.
    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.method().trafficClass() == TrafficClass.BULK
                    && message.method().name().contains("Append"));
    cluster.getProcess("master-2").pause();
    cluster.getActiveMaster().kill();
    splitAt(cluster, 5);
    cluster.getProcess("master-2").resume();
    cluster.simulation.runFor(Duration.ofMillis(200));

    assertTakeoverKeepsRegions(cluster);
  }

  @Test
  void copiesTheRowsDuringCommitsAndLostResponses() {
    var cluster = new TestCluster(1, 2, Map.of());
    String standbyName = cluster.getStandbyName();
    cluster.getProcess(standbyName).kill();
    cluster.createTable(REGION_COUNT);
    cluster.writeRows(ROW_COUNT);

    cluster.start(standbyName);
    for (int key = 1; key < ROW_COUNT; key++) {
      var _ = cluster.startCall(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key));
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    cluster.simulation.runFor(SETTLING_TIME);
    NetworkRule loss =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchReplies(MetadataFeed.FOLLOW_METADATA));
    splitAt(cluster, ROW_COUNT + 1);
    cluster.waitUntil(() -> loss.getMatchCount() > 0);
    loss.remove();
    cluster.simulation.runFor(Duration.ofSeconds(7));

    assertTakeoverKeepsRegions(cluster);
  }

  /** The first loss makes the standby start again, and each later one makes it repeat a request. */
  @Test
  void completesTheFirstCopyIfEverySecondResponseIsLost() {
    var cluster = new TestCluster(1, 2, Map.of());
    String standbyName = cluster.getStandbyName();
    cluster.getProcess(standbyName).kill();
    cluster.createTable(REGION_COUNT);
    cluster.writeRows(ROW_COUNT);
    var responseCount = new AtomicInteger();
    NetworkRule loss =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchReplies(MetadataFeed.FOLLOW_METADATA)
                    .and(_ -> responseCount.getAndIncrement() % 2 == 0));

    cluster.start(standbyName);
    for (int key = 1; key < ROW_COUNT; key++) {
      splitAt(cluster, key);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(loss.getMatchCount()).isGreaterThan(3);
    assertThat(cluster.findUnreadyReason(standbyName)).isEmpty();

    assertTakeoverKeepsRegions(cluster);
  }

  @Test
  void isUnreadyIfItReachesOnlyTheFirstServers() {
    var cluster = new TestCluster(1, 10, Map.of());
    String standbyName = cluster.getStandbyName();
    List<String> serverAddresses =
        cluster.listMetadataRows().stream()
            .filter(MetadataRow::hasServer)
            .map(row -> row.getServer().getAddress())
            .toList();

    for (String address : serverAddresses.subList(3, 10)) {
      cluster
          .simulation
          .getNetwork()
          .partition(TestCluster.getAddress(standbyName), Address.parse(address));
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.findUnreadyReason(standbyName))
        .contains("it is cut off from most region servers");
  }

  @Test
  void isUnreadyIfItReceivesNoLargeMessageFromServers() {
    var cluster = new TestCluster(1, 1, Map.of());
    String standbyName = cluster.getStandbyName();

    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.byteCount() > 1_280
                    && message.source().host().equals(TestCluster.getAddress("server-0").host())
                    && message.destination().equals(TestCluster.getAddress(standbyName)));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.findUnreadyReason(standbyName))
        .contains("it is cut off from most region servers");
  }

  @Test
  void succeedsALeaderThatClaimedItsTermAfterTheStandbyReadTheRecord() {
    TestCluster cluster = createCluster(Map.of());
    String leaderName = cluster.getMasterRecord().getName();
    SimulatedProcess standby = cluster.getProcess(cluster.getStandbyName());
    standby.pause();
    cluster.getProcess(leaderName).kill();
    cluster.start(leaderName);
    cluster.simulation.runFor(Duration.ofMillis(500));
    standby.resume();
    cluster.simulation.runFor(Duration.ofSeconds(15));
    long leaderTerm = cluster.getMasterRecord().getTerm();

    cluster.getProcess(leaderName).pause();
    cluster.simulation.runFor(Duration.ofMillis(400));

    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(leaderTerm + 1);
  }

  @Test
  void capturesRowsBetweenTwoWrites() {
    var simulation = new Simulation(1);
    var term = new MasterTerm(simulation.startProcess("master").getContext(), 1);
    var writtenRows = new ArrayList<MetadataRow>();
    var store =
        new MetadataStore(
            term,
            new MetadataState(1),
            new MetadataStorage() {
              @Override
              public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
                return Futures.sleep(term.getLoop(), Duration.ofMillis(1))
                    .thenRun(() -> changes.forEach(change -> writtenRows.add(change.newRow())));
              }

              @Override
              public CompletableFuture<Void> awaitReadBarrier() {
                return Futures.completedVoid();
              }
            });
    LongConsumer writer =
        fileId ->
            term.runInBackground(
                store.update(edit -> edit.putRow(MetadataRows.ofGarbageFile(fileId))), "a write");
    writer.accept(1);
    writer.accept(2);

    CompletableFuture<Void> comparison =
        store
            .captureRows()
            .thenAccept(rows -> assertThat(rows).hasSize(2).containsExactlyElementsOf(writtenRows));
    writer.accept(3);

    simulation.await(comparison, TestCluster.TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void handsOverWhileNoRangeIsOffline(long seed) {
    var cluster = new TestCluster(seed, 2, Map.of());
    cluster.createTable(20);
    cluster.simulation.runFor(SETTLING_TIME);
    MasterRecord predecessor = cluster.getMasterRecord();
    var offlineServers = new HashSet<SimulatedProcess>();
    var offlineCountsDuringHandover = new ArrayList<Integer>();
    cluster.simulation.setFailpointListener(
        (process, failpoint) -> {
          switch (failpoint) {
            case SPLIT_PARENT_OFFLINE -> offlineServers.add(process);
            case SPLIT_DAUGHTERS_OPEN -> offlineServers.remove(process);
            case MASTER_PREDECESSOR_FENCED ->
                offlineCountsDuringHandover.add(offlineServers.size());
            default -> {}
          }
        });
    var splits = new ArrayList<CompletableFuture<?>>();
    IntStream.range(1, 200)
        .forEach(
            key ->
                cluster.simulation.schedule(
                    Duration.ofMillis(3L * key),
                    () ->
                        splits.add(
                            cluster.startCall(
                                AdminMethods.SPLIT_REGION,
                                TestCluster.createSplitRequest(key * 11 % 200)))));
    cluster.simulation.runFor(Duration.ofMillis(50));

    cluster.stop(predecessor.getName());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.await(Futures.awaitAll(splits));

    assertThat(offlineCountsDuringHandover).containsExactly(0);
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(predecessor.getTerm() + 1);
    assertThat(cluster.listRegions()).hasSize(200);
  }

  private static TestCluster createCluster(Map<String, String> settingValues) {
    var cluster = new TestCluster(1, 2, settingValues);
    cluster.createTable(REGION_COUNT);
    cluster.writeRows(ROW_COUNT);
    cluster.simulation.runFor(SETTLING_TIME);
    return cluster;
  }

  private static void interruptFeed(TestCluster cluster) {
    cluster
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(MetadataFeed.FOLLOW_METADATA));
  }

  private static void splitAt(TestCluster cluster, int... keys) {
    for (int key : keys) {
      cluster.callMaster(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key));
    }
  }

  private static void assertTakeoverKeepsRegions(TestCluster cluster) {
    List<Long> expectedIds = listRegionIds(cluster);

    cluster.getActiveMaster().kill();

    assertThat(listRegionIds(cluster)).isEqualTo(expectedIds);
    assertStateEqualsTable(cluster);
  }

  private static void assertStateEqualsTable(TestCluster cluster) {
    assertThat(listRegionIds(cluster))
        .containsExactlyInAnyOrderElementsOf(
            cluster.listMetadataRows().stream()
                .filter(MetadataRow::hasRegion)
                .map(row -> row.getRegion().getRegionId())
                .toList());
    cluster.assertRows(ROW_COUNT);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  private static List<Long> listRegionIds(TestCluster cluster) {
    return cluster.listRegions().stream().map(RegionSummary::getRegionId).toList();
  }
}
