package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.master.standby.MetadataFeed;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A new master without a copy loads metadata of many pages, each of which waits for a delayed read
 * barrier. All durations are simulated. See journal/bugs/splits-settle-late-after-restart.md.
 */
class ActivationTest {
  private static final int REGION_COUNT = 2_000;
  private static final int PAGE_BYTES = 4_096;

  /** A row counts for at least 128 bytes of its page. */
  private static final int MIN_PAGE_COUNT = REGION_COUNT * 128 / PAGE_BYTES;

  /** With this size, the metadata stays in the log, and is loaded by one scan. */
  private static final String LARGE_FLUSH_SIZE = "16MiB";

  @Test
  void keepsTermWhileItsLoadAdvances() {
    TestCluster cluster = createCluster(LARGE_FLUSH_SIZE);
    long firstTerm = cluster.getMasterRecord().getTerm();
    delayMasterBarriers(cluster, Duration.ofMillis(400));

    Duration activationTime = measureFailover(cluster);

    assertThat(activationTime).isGreaterThan(Duration.ofSeconds(20));
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm + 1);
  }

  @Test
  void scansKeyRangesConcurrently() {
    TestCluster cluster = createCluster(/* flushSize= */ "64KiB");
    List<RegionSummary> expectedRegions = cluster.listRegions();
    Duration barrierDelay = Duration.ofMillis(100);
    delayMasterBarriers(cluster, barrierDelay);

    Duration activationTime = measureFailover(cluster);

    assertThat(activationTime).isLessThan(barrierDelay.multipliedBy(MIN_PAGE_COUNT));
    assertThat(cluster.listRegions()).isEqualTo(expectedRegions);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5000, 3, 0", "5000, 8, 1", "10, 3, 1"})
  void waitsLongerForMasterOnlyDuringBulkTakeover(
      int regionCount, int pauseSeconds, int expectedFailoverCount) {
    var cluster = new TestCluster(1, 1, Map.of());
    cluster.createTable(regionCount);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    long firstTerm = cluster.getMasterRecord().getTerm();
    cluster.getProcess("server-0").kill();
    cluster.start("server-0");
    cluster.simulation.runFor(Duration.ofSeconds(1));

    SimulatedProcess master = cluster.getActiveMaster();
    master.pause();
    cluster.simulation.runFor(Duration.ofSeconds(pauseSeconds));
    master.resume();

    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm + expectedFailoverCount);
  }

  @Test
  @Tag("expected-failure")
  void servesSplittingRangeWithin30SecondsAlthoughOtherRecordsLoadSlowly() {
    TestCluster cluster = createCluster(LARGE_FLUSH_SIZE);
    cluster.writeRows(1);
    NetworkRule lostCommits =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    var _ =
        cluster.sendToMaster(
            AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(5), TestCluster.TIMEOUT);
    cluster.waitUntil(() -> lostCommits.getMatchCount() > 0);
    cluster.listProcessNames().forEach(name -> cluster.getProcess(name).kill());
    lostCommits.remove();
    NetworkRule delay = delayMasterBarriers(cluster, Duration.ofMillis(500));
    cluster.simulation.schedule(Duration.ofSeconds(31), delay::remove);

    long startNanos = cluster.simulation.getNowNanos();
    cluster.listProcessNames().forEach(cluster::start);
    cluster.assertRows(1);
    Duration stall = Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos);

    assertThatThrownBy(() -> assertThat(stall).isLessThan(Duration.ofSeconds(30)))
        .isInstanceOf(AssertionError.class);
  }

  private static TestCluster createCluster(String flushSize) {
    var cluster =
        new TestCluster(
            1,
            1,
            Map.of("storage.scan-page-size", PAGE_BYTES + "B", "region.flush-size", flushSize));
    cluster
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(MetadataFeed.FOLLOW_METADATA));
    String standbyName = cluster.getStandbyName();
    cluster.getProcess(standbyName).kill();
    cluster.start(standbyName);
    cluster.createTable(REGION_COUNT);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return cluster;
  }

  private static NetworkRule delayMasterBarriers(TestCluster cluster, Duration delay) {
    return cluster
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.barrier())
                .and(message -> message.source().host().startsWith("master")),
            delay);
  }

  /** Restarts the active master, and returns the time until a master responds to a request. */
  private static Duration measureFailover(TestCluster cluster) {
    String masterName = cluster.getMasterRecord().getName();
    long startNanos = cluster.simulation.getNowNanos();
    cluster.getProcess(masterName).kill();
    cluster.simulation.runFor(Duration.ofMillis(500));
    cluster.start(masterName);
    cluster.listRegions();
    return Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos);
  }
}
