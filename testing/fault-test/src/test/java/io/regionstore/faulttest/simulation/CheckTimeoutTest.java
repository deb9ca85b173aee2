package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** See journal/check-hangs-without-write-quorum.md. */
class CheckTimeoutTest {
  /** The client option that {@code check --timeout} sets. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(1);

  @Test
  @Tag("expected-failure")
  void endsCheckAtOperationTimeoutWithoutWriteQuorum() {
    var script = new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
    var context = script.cluster.startClientProcess("operator").getContext();
    ClientOptions options =
        ClientOptions.forSeeds(List.of(script.cluster.getActiveMaster().getAddress()))
            .withOperationTimeout(OPERATION_TIMEOUT);
    AsyncAdmin admin =
        RegionStoreClient.create(context.environment(), context.transport(), options)
            .getAsyncAdmin();
    assertThat(script.await(admin.checkCluster()).violations()).isEmpty();
    script.cluster.getNodes(Node.Role.FILE_SERVER).stream()
        .skip(1)
        .forEach(node -> node.getProcess().kill());

    var check = admin.checkCluster();
    script.simulation.runFor(OPERATION_TIMEOUT.multipliedBy(2));
    boolean isDoneAfterTimeout = check.isDone();

    assertThatThrownBy(() -> assertThat(isDoneAfterTimeout).isTrue())
        .isInstanceOf(AssertionError.class);
    assertThat(script.await(check).violations())
        .anyMatch(violation -> violation.contains("no write quorum"));
  }
}
