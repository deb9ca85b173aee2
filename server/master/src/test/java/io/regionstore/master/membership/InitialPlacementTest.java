package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialPlacementTest {
  private static final int SERVER_COUNT = 20;
  private static final int REGION_COUNT = 180;

  @ParameterizedTest
  @CsvSource({"2, 10", "15, 9"})
  void newTableAvoidsSuspectServersOnlyIfTheyAreFew(int suspectCount, int expectedMaxRegionCount) {
    var cluster =
        new TestCluster(
            1,
            SERVER_COUNT,
            Map.of("master.balancer-enabled", "false", "master.failure-timeout", "8s"));
    cluster.waitUntil(() -> cluster.getStatus().getRegionServersCount() == SERVER_COUNT);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    List<SimulatedProcess> suspects =
        IntStream.range(0, suspectCount)
            .mapToObj(index -> cluster.getProcess("server-" + index))
            .toList();
    suspects.forEach(SimulatedProcess::pause);
    cluster.simulation.runFor(Duration.ofMillis(950));

    CompletableFuture<?> creation =
        cluster.startCall(AdminMethods.CREATE_TABLE, TestCluster.createTableRequest(REGION_COUNT));
    cluster.simulation.runFor(Duration.ofMillis(50));
    suspects.forEach(SimulatedProcess::resume);
    cluster.await(creation);

    assertThat(Collections.max(cluster.countRegionsPerServer())).isEqualTo(expectedMaxRegionCount);
  }
}
