package io.regionstore.faulttest.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Failpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/check-hangs-without-write-quorum.md. */
class CheckTimeoutTest {
  /** The client option that {@code --timeout} sets. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(1);

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
  private final AsyncAdmin admin;

  CheckTimeoutTest() {
    var context = script.cluster.startClientProcess("operator").getContext();
    ClientOptions options =
        ClientOptions.forSeeds(List.of(script.cluster.getActiveMaster().getAddress()))
            .withOperationTimeout(OPERATION_TIMEOUT);
    admin =
        RegionStoreClient.create(context.environment(), context.transport(), options)
            .getAsyncAdmin();
    assertThat(script.await(admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void endsCheckAtOperationTimeoutWithoutWriteQuorum() {
    killWriteQuorum();

    var check = admin.checkCluster();
    script.simulation.runFor(OPERATION_TIMEOUT.multipliedBy(2));

    assertThat(check).isDone();
    assertThat(script.await(check).violations())
        .anyMatch(violation -> violation.contains("no write quorum"));
  }

  @Test
  void endsCheckAtOperationTimeoutWhileAllMastersArePaused() {
    script.cluster.getNodes(Node.Role.MASTER).forEach(node -> node.getProcess().pause());

    var check = admin.checkCluster();
    script.simulation.runFor(OPERATION_TIMEOUT.multipliedBy(2));

    assertThat(check).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flush", "compact", "snapshot", "drop"})
  void endsLongChangeAtOperationTimeoutAfterWriteQuorumIsLost(String command) {
    script.put("row", "value");
    CompletableFuture<Void> quorumLoss =
        script.runAtFailpoint(
            script.findOwner("row"), Failpoint.FLUSH_WRITTEN, this::killWriteQuorum);
    CompletableFuture<?> change =
        switch (command) {
          case "flush" -> admin.flushTable(ScriptedCluster.TABLE);
          case "compact" -> admin.compactTable(ScriptedCluster.TABLE);
          case "snapshot" -> admin.createSnapshot(ScriptedCluster.TABLE, "snapshot");
          default -> admin.dropTable(ScriptedCluster.TABLE);
        };

    script.await(quorumLoss);
    script.simulation.runFor(OPERATION_TIMEOUT.multipliedBy(2));

    assertThat(change).isCompletedExceptionally();
    assertThat(change.exceptionNow())
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("no write quorum");
  }

  private void killWriteQuorum() {
    script.cluster.getNodes(Node.Role.FILE_SERVER).stream()
        .skip(1)
        .forEach(node -> node.getProcess().kill());
  }
}
