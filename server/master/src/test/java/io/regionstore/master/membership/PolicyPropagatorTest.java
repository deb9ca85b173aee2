package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BoolValue;
import io.regionstore.master.TestCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the master confirms a change of rights, which is stored just before each test. */
class PolicyPropagatorTest {
  private static final int ROW_COUNT = 30;
  private final TestCluster cluster = new TestCluster(1, 3, Map.of());
  private final SimulatedProcess firstMaster = cluster.getActiveMaster();
  private final Set<String> refreshedNames = new HashSet<>();
  private final Set<String> failingNames = new HashSet<>();

  @BeforeEach
  void createTable() {
    cluster.createTable(3);
    cluster.writeRows(ROW_COUNT);
    cluster.policyReader =
        name -> {
          if (failingNames.contains(name)) {
            return Futures.fail(ErrorCode.UNAVAILABLE, "injected");
          }
          refreshedNames.add(name);
          return Futures.completedVoid();
        };
  }

  @Test
  void waitsForLiveServerThatCannotReadPolicy() {
    failingNames.add("server-1");
    CompletableFuture<Empty> propagation = startPropagation();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(propagation).isNotDone();

    failingNames.clear();
    cluster.await(propagation);

    assertThat(refreshedNames)
        .containsExactlyInAnyOrder(
            cluster.getMasterRecord().getName(), "server-0", "server-1", "server-2");
  }

  @Test
  void waitsForPausedServerUntilItIsFenced() {
    cluster.simulation.getCoordination().setAvailable(false);
    cluster.getProcess("server-1").pause();
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(attemptPropagation()).isCompletedExceptionally();
    assertThat(refreshedNames).contains("server-0", "server-2");

    cluster.simulation.getCoordination().setAvailable(true);
    cluster.await(startPropagation());
    assertThat(refreshedNames).doesNotContain("server-1");
  }

  @Test
  void fencedServerRejoinsOnlyAfterReadingPolicy() {
    cluster.getProcess("server-1").pause();
    cluster.await(startPropagation());
    failingNames.add("server-1");
    cluster.getProcess("server-1").resume();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getStatus().getRegionServersCount()).isEqualTo(2);

    failingNames.clear();
    cluster.waitUntil(() -> cluster.getStatus().getRegionServersCount() == 3);

    assertThat(refreshedNames).contains("server-1");
  }

  @Test
  void standbyActivatesOnlyAfterReadingPolicy() {
    failingNames.addAll(Set.of("master-0", "master-1"));
    cluster.getActiveMaster().kill();
    CompletableFuture<Empty> probe =
        cluster.startCall(ClusterMethods.PROBE_MASTER, BoolValue.of(false));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(probe).isNotDone();

    failingNames.clear();
    cluster.await(probe);

    assertThat(refreshedNames).contains(cluster.getMasterRecord().getName());
  }

  /** Without a read barrier, the master cannot exclude a successor that lacks the change. */
  @Test
  void masterWithoutLogQuorumConfirmsNothing() {
    cluster.getProcess("files-0").pause();
    cluster.getProcess("files-1").pause();

    assertThat(attemptPropagation()).isCompletedExceptionally();
  }

  private CompletableFuture<Empty> startPropagation() {
    return cluster.startCall(ClusterMethods.PROPAGATE_POLICY, Empty.getDefaultInstance());
  }

  /** Returns the completed result of one call to the first active master. */
  private CompletableFuture<Empty> attemptPropagation() {
    CompletableFuture<Empty> attempt =
        cluster
            .client
            .transport()
            .call(
                firstMaster.getAddress(),
                ClusterMethods.PROPAGATE_POLICY,
                Empty.getDefaultInstance(),
                Duration.ofSeconds(10));
    cluster.await(Futures.awaitEnd(attempt));
    return attempt;
  }
}
