package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The only region server dies after an undrop has committed, and before it has opened the table.
 */
class UndropOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Test
  void undropThatHasCreatedItsTableIsNotRefused(@TempDir Path directory)
      throws IOException, InterruptedException {
    // The master fences its only server after ten failure timeouts. That must precede the end of
    // its 20 s for a schema change, which would make the outcome unknown by itself.
    var cluster =
        new TestCluster(
            directory,
            TestCluster.STABLE_OPTIONS.replace(
                "master.failure-timeout=15s", "master.failure-timeout=1500ms"),
            "--region-servers 1 --file-servers 3");
    // Below the 20 s for which the master tries to open the table, so that the call ends with the
    // master's second response.
    var options =
        ClientOptions.forSeeds(cluster.getSeeds()).withOperationTimeout(Duration.ofSeconds(18));
    try (var client = RegionStoreClient.connect(options)) {
      cluster.execute("table create readings --family f").expectSuccess();
      cluster.execute("table drop readings --yes").expectSuccess();
      ProcessHandle server = cluster.getHandle("region-server-1");
      assertThat(client.getAdmin().listSnapshots()).hasSize(1);
      assertThat(new ProcessBuilder("bash", "-c", "kill -STOP " + server.pid()).start().waitFor())
          .isZero();

      var undrop = client.getAsyncAdmin().undropTable("readings");
      try {
        await()
            .atMost(TIMEOUT)
            .until(() -> undrop.isDone() || !client.getAdmin().listTables().isEmpty());
      } finally {
        server.destroyForcibly();
      }

      // On a loaded machine, the master can notice the pause first, and rightly refuse.
      assumeFalse(client.getAdmin().listTables().isEmpty());
      assertThat(undrop)
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(OutcomeUnknownException.class);
      assertThat(client.getAdmin().listSnapshots()).isEmpty();
    } finally {
      cluster.stop();
    }
  }
}
