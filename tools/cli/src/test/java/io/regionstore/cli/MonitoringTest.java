package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP endpoints of real processes. The test that kills processes runs last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\bregionstore_[a-z_]+");

  private static TestCluster cluster;
  private static Map<String, JsonNode> processes;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, TestCluster.STABLE_OPTIONS);
    processes = cluster.getProcesses();
    for (String commandLine :
        List.of(
            "table create t --family f",
            "put t a f:q=1",
            "put t z f:q=1",
            "table flush t",
            "region split t --key m",
            "region split t --key s")) {
      cluster.execute(commandLine).expectSuccess();
    }
    cluster.execute("get absent row").expectError(1, "absent");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void everyProcessIsLiveAndReady() {
    for (String name : processes.keySet()) {
      waitUntilAsserted(
          () ->
              assertThat(fetchPage(name, "/health/live") + fetchPage(name, "/health/ready"))
                  .isEqualTo("live\nready\n"));
    }
  }

  @Test
  void exportsEveryMetricThatAlertsAndDocumentationName() throws IOException {
    String documents =
        Files.readString(Path.of("../../deploy/prometheus/alerts.yml"))
            + Files.readString(Path.of("../../docs/guides/monitoring.md"))
            + Files.readString(Path.of("../../docs/reference/metrics.md"));
    List<String> expectedNames =
        METRIC_NAME
            .matcher(documents)
            .results()
            .map(MatchResult::group)
            // Only with TLS, so ReconfigurationTest has them.
            .filter(name -> !name.matches("regionstore_(authority|certificate|credential)_.*"))
            // Only with a replica, so ClientCommandsTest has them.
            .filter(name -> !name.startsWith("regionstore_replication_"))
            .toList();

    waitUntilAsserted(
        () ->
            assertThat(
                    METRIC_NAME
                        .matcher(scrapeProcesses(""))
                        .results()
                        .map(MatchResult::group)
                        .distinct()
                        .toList())
                .containsAll(expectedNames));
    assertThat(scrapeProcesses(""))
        .contains("regionstore_table_regions{table=\"t\"} 3.0")
        .containsPattern("regionstore_splits_total\\{outcome=\"committed\"} [12]")
        .containsPattern("regionstore_rpc_duration_seconds_count\\{method=\"Write\"} [1-9]");
  }

  @Test
  void consoleListsEveryProcessAsHealthy() {
    waitUntilAsserted(
        () -> {
          JsonNode view = fetchActiveConsole();
          assertThat(view.at("/health/level").asText()).isEqualTo("HEALTHY");
          assertThat(view.get("processes"))
              .extracting(process -> process.get("name").asText())
              .containsExactlyInAnyOrderElementsOf(processes.keySet());
        });
  }

  @Test
  void consoleReportsLineageOfSplits() {
    waitUntilAsserted(
        () -> {
          var splits = new ArrayList<JsonNode>();
          fetchActiveConsole().at("/splits/items").forEach(splits::add);
          splits.sort(Comparator.comparing(split -> split.at("/key/text").asText()));
          assertThat(splits)
              .extracting(split -> split.get("step").asText())
              .containsExactly("COMMITTED", "COMMITTED");
          assertThat(splits.getLast().get("lineage"))
              .containsExactly(
                  splits.getFirst().at("/lineage/0"), splits.getFirst().at("/daughters/1"));
          assertThat(splits.getLast().get("stallMillis").asDouble()).isPositive();
        });
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void reportsLostFileServersAndLostQuorum() {
    // With two of four file servers left, no file can have three replicas.
    List.of("file-server-1", "file-server-2")
        .forEach(name -> cluster.getHandle(name).destroyForcibly());
    waitUntilAsserted(
        () ->
            assertThat(scrapeProcesses("master"))
                .contains("regionstore_file_servers{state=\"unreachable\"} 2.0")
                .containsPattern("\nregionstore_under_replicated_files [1-9]"));

    List.of("coordinator-1", "coordinator-2")
        .forEach(name -> cluster.getHandle(name).destroyForcibly());
    waitUntilAsserted(
        () ->
            assertThat(fetchPage("coordinator-3", "/health/ready"))
                .contains("not ready: it is in no quorum"));
  }

  private static String scrapeProcesses(String namePrefix) {
    return processes.keySet().stream()
        .filter(name -> name.startsWith(namePrefix))
        .map(name -> fetchPage(name, "/metrics"))
        .collect(Collectors.joining());
  }

  private static String fetchPage(String processName, String path) {
    URI uri =
        URI.create("http://" + processes.get(processName).get("http_address").asText() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .join()
          .body();
    }
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(assertion);
  }

  private static JsonNode fetchActiveConsole() throws Exception {
    var mapper = new ObjectMapper();
    JsonNode view = mapper.readTree(fetchPage("master-1", "/console.json"));
    return view.get("standby").asBoolean()
        ? mapper.readTree(fetchPage("master-2", "/console.json"))
        : view;
  }
}
