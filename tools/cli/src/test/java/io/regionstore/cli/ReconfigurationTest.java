package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Table;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Signal;
import io.regionstore.runtime.Feature;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes a cluster with TLS while a client increments a counter. No increment may fail or repeat.
 */
@Timeout(600)
class ReconfigurationTest {
  @TempDir static Path directory;

  private static SecureTestCluster cluster;

  private final AtomicBoolean isLoadStopped = new AtomicBoolean();
  private CompletableFuture<Void> load;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new SecureTestCluster(directory);
    execute("table create counters --family f --split-key m").expectSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.getProcesses().stop();
  }

  @BeforeEach
  void startLoad() {
    var client = RegionStoreClient.connect(cluster.getProcesses().createClientOptions());
    load = CompletableFuture.runAsync(() -> runIncrements(client), Thread.ofPlatform()::start);
  }

  @AfterEach
  void verifyLoad() {
    isLoadStopped.set(true);
    assertThat(load).succeedsWithin(SecureTestCluster.TIMEOUT);
  }

  @Test
  void restartsEveryProcessInTurn() {
    List<OptionalLong> oldPids = listPids();

    CommandResult.execute("cluster restart --rolling", "--directory", directory.toString())
        .expectSuccess();

    assertThat(listPids()).allMatch(OptionalLong::isPresent).doesNotContainAnyElementsOf(oldPids);
    execute("check").expectSuccess();
  }

  @Test
  void refusesStopUntilOtherFileServerHasReturned() throws IOException {
    cluster.getProcesses().signalProcess("file-server-1", Signal.KILL);
    CommandResult refusal = execute("node check-stop file-server-2 --format json");
    cluster.getProcesses().startProcess("file-server-1");

    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("\"may_stop\":false", "not ready: file-server-1");
    assertThat(execute("node check-stop file-server-2 --wait 3m").expectSuccess())
        .isEqualTo("file-server-2 may stop now\n");
  }

  @Test
  void startsAtSupportedFeatureLevel() {
    execute("upgrade finalize").expectError(2, "--yes is required");
    for (String commandLine : List.of("upgrade status", "upgrade finalize --yes")) {
      CommandResult result = execute(commandLine + " --format json");
      JsonNode status = result.expectJsonLines().getFirst();
      assertThat(status.get("feature_level").asInt()).isEqualTo(Feature.SUPPORTED_LEVEL);
      assertThat(status.get("supported_feature_level").asInt()).isEqualTo(Feature.SUPPORTED_LEVEL);
      assertThat(result.errors()).as("the warning of processes without the level").isEmpty();
    }
  }

  private void runIncrements(RegionStoreClient client) {
    byte[] key = {'k'};
    try (client) {
      Table table = client.getTable("counters");
      long expectedValue = table.increment(key, "f", key, 1);
      while (!isLoadStopped.get()) {
        assertThat(table.increment(key, "f", key, 1)).isEqualTo(++expectedValue);
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  private static List<OptionalLong> listPids() {
    return cluster.getProcesses().listProcesses().stream().map(ProcessStatus::pid).toList();
  }

  private static CommandResult execute(String commandLine) {
    return cluster.executeAs("admin", commandLine);
  }
}
