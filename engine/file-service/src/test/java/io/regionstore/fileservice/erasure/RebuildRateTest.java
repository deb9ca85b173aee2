package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.placement.ShardGroups;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The design point: 60 disks on 24 hosts. */
class RebuildRateTest {
  private static final int SERVER_COUNT = 60;
  private static final int HOST_COUNT = 24;
  private static final int FILE_COUNT = 6000;
  private static final int SHARD_BYTES = 1024;
  private static final int SCALED_REPAIR_RATE = 8 * SHARD_BYTES;

  /** Measures the rate that the throttles and the choice of sources allow, in simulated time. */
  @Test
  void rebuilds20TerabytesWithinSixHours() {
    var fixture =
        new ShardFixture(
            1,
            SERVER_COUNT,
            Map.of(
                FileServiceSettings.REPAIR_DELAY.key(),
                "0s",
                FileServiceSettings.SCRUB_RATE.key(),
                "1KiB"));
    List<Node> nodes = fixture.cluster.nodes;
    nodes.forEach(
        node ->
            node.restartWithSetting(
                FileServiceSettings.FAILURE_DOMAIN, "host-" + nodes.indexOf(node) % HOST_COUNT));
    IntStream.range(0, FILE_COUNT).forEach(_ -> fixture.writeFile(6 * SHARD_BYTES));
    Client converter = fixture.startMaster();
    fixture.waitUntil(() -> fixture.listDiskFiles().size() == 12 * FILE_COUNT);
    fixture.cluster.runForSeconds(1);
    converter.process().kill();
    nodes.forEach(
        node -> node.restartWithSetting(FileServiceSettings.REPAIR_RATE, SCALED_REPAIR_RATE + "B"));
    fixture.cluster.clientSettings =
        fixture.cluster.clientSettings.withValue(
            FileServiceSettings.REPAIR_RATE, SCALED_REPAIR_RATE + "B");
    nodes.getFirst().process.kill();
    int lostShardCount =
        9 * FILE_COUNT
            - (int)
                fixture.listDiskFiles().stream()
                    .filter(it -> ShardIds.isShardId(it.shardId()))
                    .count();
    NetworkRule builds =
        fixture
            .simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchReplies(FileMethods.BUILD), Duration.ZERO);

    fixture.startMaster();
    Duration duration =
        fixture.cluster.measureTime(
            () ->
                fixture.simulation.runUntil(
                    () -> builds.getMatchCount() == lostShardCount, Duration.ofMinutes(5)));

    fixture.cluster.runForSeconds(1);
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    double rateMultiple =
        1e3 * lostShardCount * SHARD_BYTES / duration.toMillis() / SCALED_REPAIR_RATE;
    double hours =
        20e12 / (rateMultiple * new Settings(Map.of()).get(FileServiceSettings.REPAIR_RATE)) / 3600;
    System.out.printf("A rebuild of 20 TB takes %.2f hours%n", hours);
    assertThat(hours).isBetween(4.0, 6.0);
  }

  @Test
  void fewSetsOfFourDisksShareGroup() {
    Map<String, String> domainsByName =
        IntStream.range(0, SERVER_COUNT)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> "server-" + index, index -> "host-" + index % HOST_COUNT));
    var fatalSets = new HashSet<Set<String>>();
    for (List<String> group : new ShardGroups(domainsByName, 9).getGroups()) {
      assertThat(group.stream().map(domainsByName::get).distinct()).hasSize(9);
      LongStream.range(0, 1 << 9)
          .filter(mask -> Long.bitCount(mask) == 4)
          .forEach(
              mask ->
                  fatalSets.add(
                      BitSet.valueOf(new long[] {mask}).stream()
                          .mapToObj(group::get)
                          .collect(Collectors.toSet())));
    }
    // There are 487,635 sets of four among 60 disks.
    assertThat(fatalSets.size() / 487_635.0).isBetween(0.025, 0.032);
  }
}
