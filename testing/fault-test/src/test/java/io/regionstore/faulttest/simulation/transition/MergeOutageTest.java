package io.regionstore.faulttest.simulation.transition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All file servers lose power during a merge, or are full. See
 * journal/bugs/stalls-in-long-fault-tests.md. All durations are simulated.
 */
class MergeOutageTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of("master.balancer-enabled", "false"));

  @ParameterizedTest
  @ValueSource(ints = {500, 1_200, 3_000, 3_300})
  void servesWithin450MillisOfTheRestart(int outageMillis) {
    assertThat(measureStall(Duration.ofMillis(outageMillis)).toMillis())
        .isBetween((long) outageMillis, outageMillis + 450L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_100, 2_300, 2_500, 2_700, 2_900, 6_100})
  void acceptsWritesWithin450MillisOfFreedSpace(int outageMillis) {
    script.put("a", "before");
    List<SimulatedDisk> disks =
        script.cluster.getNodes(Node.Role.FILE_SERVER).stream().map(Node::getDisk).toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
    script.simulation.runFor(Duration.ofMillis(outageMillis - 100));
    CompletableFuture<?> write = script.table.put("a", ScriptedCluster.FAMILY, "q", "during");
    script.simulation.runFor(Duration.ofMillis(100));
    assertThat(write).isNotDone();

    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + (16L << 30)));
    script.simulation.runFor(Duration.ofMillis(450));

    assertThat(write).isCompleted();
  }

  /** The fault test's bound counts this stall, although no range can serve meanwhile. */
  @Test
  @Tag("expected-failure")
  void stallsForUnder2SecondsInAnOutageOf3Seconds() {
    Duration stall = measureStall(Duration.ofSeconds(3));

    assertThatThrownBy(() -> assertThat(stall).isLessThan(Duration.ofSeconds(2)))
        .isInstanceOf(AssertionError.class);
  }

  private Duration measureStall(Duration outage) {
    script.splitAt("m");
    script.put("a", "before");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    CompletableFuture<Void> powerLoss =
        script.runAtFailpoint(
            script.findOwner("a"),
            Failpoint.MERGE_PARENTS_OFFLINE,
            () -> {
              script.simulation.schedule(Duration.ZERO, () -> fileServers.forEach(Node::losePower));
              script.simulation.schedule(outage, () -> fileServers.forEach(Node::start));
            });
    CompletableFuture<?> merge =
        script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("m").id());
    script.await(powerLoss);
    long startNanos = script.simulation.getNowNanos();

    script.put("z", "during");
    Duration stall = Duration.ofNanos(script.simulation.getNowNanos() - startNanos);

    script.await(merge);
    assertThat(script.listRegions()).hasSize(1);
    assertThat(script.get("a")).contains("before");
    assertThat(script.get("z")).contains("during");
    return stall;
  }
}
