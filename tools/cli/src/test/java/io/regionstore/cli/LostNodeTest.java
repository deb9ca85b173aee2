package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All processes are killed, one does not return, and the operator ends the wait for it. */
class LostNodeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path directory;
  private TestCluster cluster;
  private LocalCluster processes;

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file-server", "coordinator"})
  void servesAgainAfterAwaitedNodeIsDeclaredLost(String role) throws IOException {
    startCluster("--gateway");
    String lostName = role + "-1";
    Set<String> processNames = cluster.getProcesses().keySet();
    await().atMost(TIMEOUT).until(() -> listNamesInState("live"), processNames::equals);
    cluster.execute("node declare-lost --yes " + lostName).expectError(1, lostName, "is running");
    cluster.execute("node declare-lost --yes absent").expectError(1, "unknown node 'absent'");

    restartWithoutFirstProcess(role);

    String remedy = "regionstore node declare-lost " + lostName;
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              assertThat(fetchFromRunningProcesses("/health/ready")).contains(remedy);
              assertThat(fetchFromRunningProcesses("/metrics"))
                  .contains("regionstore_awaited_node{node=\"%s\"} 1".formatted(lostName));
            });
    CommandResult check = cluster.execute("check --format json");
    assertThat(check.exitStatus()).isOne();
    assertThat(check.output()).contains("\"ok\":false", remedy);
    assertThat(listNamesInState("down")).contains(lostName);
    cluster.execute("node declare-lost " + lostName).expectError(2, "--yes is required");

    cluster.execute("node declare-lost --yes " + lostName).expectSuccess();
    assertThat(cluster.queryField("node list", "name")).doesNotContain(lostName);
    assertThat(cluster.execute("get vehicles van-7 --timeout 2m").expectSuccess())
        .contains("north");
    cluster.execute("put vehicles van-8 status:depot=south").expectSuccess();
    await().atMost(TIMEOUT).untilAsserted(() -> cluster.execute("check").expectSuccess());
    await().atMost(TIMEOUT).until(() -> listNamesInState("live").size() == processNames.size() - 1);
    assertThat(cluster.queryField("node list", "name")).doesNotContain(lostName);
  }

  @Test
  void administratorEndsWaitWithTlsAlthoughNoServerCanReadRights() throws IOException {
    startCluster("--secure");
    restartWithoutFirstProcess("coordinator");
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.execute("check").output().contains("declare-lost coordinator-1"));
    cluster.execute("node declare-lost --yes coordinator-1").expectSuccess();
    assertThat(cluster.execute("get vehicles van-7 --timeout 2m").expectSuccess())
        .contains("north");
  }

  private void startCluster(String options) throws IOException {
    cluster = new TestCluster(directory, "--region-servers 1 --file-servers 3", options);
    processes = LocalCluster.open(directory);
    processes.findAdminCredential().ifPresent(cluster::setCredential);
  }

  private void restartWithoutFirstProcess(String role) throws IOException {
    cluster.execute("table create vehicles --family status").expectSuccess();
    // The third replica misses the last writes, so it cannot show that the second one has them.
    processes.signalProcess(role + "-3", Signal.KILL);
    await().atMost(TIMEOUT).until(() -> getDownSeconds(role + "-3") >= 3);
    cluster.execute("put vehicles van-7 status:depot=north").expectSuccess();
    processes.stop();
    for (String name : cluster.getProcesses().keySet()) {
      if (!name.equals(role + "-1")) {
        processes.startProcess(name);
      }
    }
    int runningCount = cluster.getProcesses().size() - 1;
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.queryField("node list", "state"))
                    .filteredOn(state -> state.matches("live|unready"))
                    .hasSize(runningCount));
  }

  private Set<String> listNamesInState(String state) {
    return cluster.executeForJson("node list").stream()
        .filter(node -> node.get("state").asText().equals(state))
        .map(node -> node.get("name").asText())
        .collect(Collectors.toSet());
  }

  private long getDownSeconds(String nodeName) {
    return cluster.executeForJson("node list").stream()
        .filter(node -> node.get("name").asText().equals(nodeName))
        .findFirst()
        .orElseThrow()
        .get("down_seconds")
        .asLong();
  }

  /** Returns the concatenated bodies of all responses. */
  private String fetchFromRunningProcesses(String path) throws IOException, InterruptedException {
    var bodies = new StringBuilder();
    try (var client = HttpClient.newHttpClient()) {
      for (JsonNode process : cluster.getProcesses().values()) {
        if (process.get("running").asBoolean()) {
          var uri = URI.create("http://" + process.get("http_address").asText() + path);
          bodies.append(
              client
                  .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                  .body());
        }
      }
    }
    return bodies.toString();
  }
}
