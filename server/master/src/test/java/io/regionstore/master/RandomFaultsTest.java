package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.Empty;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RandomFaultsTest {
  private static final List<String> VICTIM_NAMES =
      List.of("master-0", "master-1", "server-0", "server-1", "server-2");

  @Property(tries = 12, seed = "4", shrinking = ShrinkingMode.OFF)
  void convergesAfterOverlappingFaultsDuringSplits(@ForAll long seed) {
    var cluster =
        new TestCluster(
            seed, 3, Map.of("master.garbage-delay", "0ms", "master.sweep-interval", "1s"));
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.createTable(3);
    int rowCount = 0;
    for (int round = 0; round < 8; round++) {
      rowCount += 5;
      cluster.writeRows(rowCount);
      CompletableFuture<Empty> split =
          cluster.startCall(
              AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(rowCount - 2));
      var targetNames = new ArrayList<>(VICTIM_NAMES);
      Collections.shuffle(targetNames, random);
      var repairs = new ArrayList<Runnable>();
      for (String name : targetNames.subList(0, 2)) {
        cluster.simulation.runFor(
            Duration.ofNanos(random.nextLong(10_000_000L << (7 * repairs.size()))));
        repairs.add(injectFault(cluster, name, random));
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
      repairs.forEach(Runnable::run);
      cluster.await(split);
      cluster.assertRows(rowCount);
      assertThat(cluster.check().getViolationsList()).isEmpty();
    }
    cluster.compactTable();
    cluster.waitUntil(
        () ->
            cluster.check().toBuilder()
                .clearLogicalBytes()
                .clearDiskBytes()
                .build()
                .equals(CheckReport.getDefaultInstance()));
    assertThat(cluster.listRegions()).hasSize(11);
    cluster.assertRows(rowCount);
  }

  /** Returns the action that ends the fault. */
  private static Runnable injectFault(TestCluster cluster, String name, RandomGenerator random) {
    SimulatedProcess process = cluster.getProcess(name);
    return switch (random.nextInt(3)) {
      case 0 -> {
        process.kill();
        yield () -> cluster.start(name);
      }
      case 1 -> {
        process.pause();
        yield process::resume;
      }
      default -> {
        cluster.simulation.getNetwork().isolate(process.getAddress());
        yield () -> cluster.simulation.getNetwork().heal(process.getAddress());
      }
    };
  }
}
