package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ListTablesRequest;
import io.grpc.Channel;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Table;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.Feature;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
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
  void enablesBalancerWithoutRestart() throws IOException {
    execute("settings set master.balancer-enabled=true storage.compaction-rate=96")
        .expectError(1, "storage.compaction-rate=96");
    assertThat(execute("settings list").expectSuccess()).isEmpty();
    cluster.getProcesses().signalProcess("region-server-2", Signal.KILL);
    execute(
            "table create skewed --family f"
                + IntStream.range(0, 9)
                    .mapToObj(key -> " --split-key " + key)
                    .collect(Collectors.joining()))
        .expectSuccess();
    cluster.getProcesses().startProcess("region-server-2");
    execute("node check-stop region-server-1 --wait 3m").expectSuccess();
    assertThat(execute("region list skewed").expectSuccess()).doesNotContain("region-server-2");

    CommandResult change = execute("settings set master.balancer-enabled=true --format json");

    assertThat(change.expectSuccess())
        .isEqualTo("{\"key\":\"master.balancer-enabled\",\"value\":\"true\"}\n");
    assertThat(change.errors()).as("the warning of processes without the change").isEmpty();
    await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> execute("region list skewed").expectSuccess().contains("region-server-2"));
    assertThat(execute("settings reset master.balancer-enabled").expectSuccess()).isEmpty();
  }

  @Test
  void resumesCompactionAfterReset() {
    for (String commandLine :
        List.of(
            "settings set region.automatic-compaction=false",
            "table create halves --family f",
            "put halves a f:q=1",
            "put halves z f:q=2",
            "table flush halves",
            "region split halves --key m")) {
      execute(commandLine).expectSuccess();
    }
    Callable<Boolean> hasReferences =
        () ->
            execute("region list halves --format json")
                .expectSuccess()
                .contains("\"reference_count\":1");
    await()
        .pollInterval(Duration.ofSeconds(1))
        .during(Duration.ofSeconds(5))
        .atMost(SecureTestCluster.TIMEOUT)
        .until(hasReferences);

    execute("settings reset region.automatic-compaction").expectSuccess();

    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(SecureTestCluster.TIMEOUT)
        .until(() -> !hasReferences.call());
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

  @Test
  void replacesAuthoritiesWithoutRestart(@TempDir Path oldAdminDirectory) throws Exception {
    Path adminDirectory = cluster.getClientDirectory("admin");
    Files.copy(
        adminDirectory.resolve(Credential.IDENTITY_FILE_NAME),
        oldAdminDirectory.resolve(Credential.IDENTITY_FILE_NAME));
    List<OptionalLong> expectedPids = listPids();

    Credential oldAdmin = Credential.load(adminDirectory);
    HttpRequest metricsRequest =
        HttpRequest.newBuilder(URI.create(cluster.getProcesses().formatConsoleUrl() + "metrics"))
            .build();
    try (var httpClient =
        HttpClient.newBuilder()
            .sslContext(oldAdmin.buildJdkContext(oldAdmin::configureClient))
            .build()) {
      Callable<Boolean> canReadMetrics =
          () ->
              httpClient
                  .sendAsync(metricsRequest, HttpResponse.BodyHandlers.discarding())
                  .handle((response, _) -> response != null && response.statusCode() == 200)
                  .join();
      assertThat(canReadMetrics.call()).isTrue();
      List<SSLSocket> oldServerSockets = connectToZooKeeper();
      // Neither of these two clients reloads its files.
      cluster.callGateway(
          "admin",
          channel -> {
            for (String step : List.of("prepare", "switch", "finish")) {
              assertListsTables(channel);
              assertThat(oldServerSockets).allMatch(ReconfigurationTest::isOpen);
              runReplacementStep(step);
            }
            await()
                .untilAsserted(
                    () ->
                        assertThatThrownBy(() -> assertListsTables(channel))
                            .hasMessageStartingWith("UNAVAILABLE"));
          });
      assertThat(canReadMetrics.call()).isFalse();
      await()
          .atMost(SecureTestCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(oldServerSockets).noneMatch(ReconfigurationTest::isOpen));
    }

    assertThat(listPids()).isEqualTo(expectedPids);
    Files.copy(
        adminDirectory.resolve(Credential.SERVER_CA_FILE_NAME),
        oldAdminDirectory.resolve(Credential.SERVER_CA_FILE_NAME));
    cluster
        .executeWithCredential(oldAdminDirectory.toString(), "table list")
        .expectError(1, "did not accept");
    cluster.callGateway("admin", ReconfigurationTest::assertListsTables);
    // These open new connections to the other coordinators' client, election and quorum ports.
    for (String name : List.of("file-server-1", "coordinator-1")) {
      cluster.getProcesses().signalProcess(name, Signal.KILL);
      cluster.getProcesses().startProcess(name);
      execute("node check-stop --wait 3m " + name.replace('1', '2')).expectSuccess();
    }
  }

  /** Returns connections with a server's credential to a client port and an election port. */
  private static List<SSLSocket> connectToZooKeeper() throws IOException {
    Credential credential = Credential.load(cluster.getServerDirectory());
    SSLSocketFactory factory =
        credential.buildJdkContext(credential::configureClient).getSocketFactory();
    Address address = cluster.getAddresses(Role.COORDINATOR).getFirst();
    var clientSocket = (SSLSocket) factory.createSocket(address.host(), address.port());
    clientSocket.startHandshake();
    var electionSocket = (SSLSocket) factory.createSocket(address.host(), address.port() + 2);
    // The election port keeps the connection of a peer with a higher server id.
    new DataOutputStream(electionSocket.getOutputStream()).writeLong(Long.MAX_VALUE - 1);
    return List.of(clientSocket, electionSocket);
  }

  /** Closes {@code socket} if its peer has closed it. */
  private static boolean isOpen(SSLSocket socket) {
    Throwable failure =
        catchThrowable(
            () -> {
              socket.setSoTimeout(100);
              socket.getInputStream().readAllBytes();
              socket.close();
            });
    return failure instanceof SocketTimeoutException;
  }

  private static void runReplacementStep(String step) {
    CommandResult.execute(
            "security replace-authorities " + step,
            "--directory",
            directory.resolve("security").toString())
        .expectSuccess();
    Credential expected = Credential.load(cluster.getServerDirectory());
    await().atMost(SecureTestCluster.TIMEOUT).untilAsserted(() -> assertEveryProcessUses(expected));
  }

  private static void assertListsTables(Channel channel) {
    var request = ListTablesRequest.newBuilder().setParent("projects/p/instances/i").build();
    assertThat(BigtableTableAdminGrpc.newBlockingStub(channel).listTables(request).getTablesList())
        .isNotEmpty();
  }

  private static void assertEveryProcessUses(Credential expected)
      throws IOException, InterruptedException {
    try (var client =
        HttpClient.newBuilder()
            .sslContext(expected.buildJdkContext(expected::configureClient))
            .build()) {
      for (ProcessStatus process : cluster.getProcesses().listProcesses()) {
        URI uri =
            URI.create("https://" + process.role().getHttpAddress(process.address()) + "/metrics");
        String metrics =
            client
                .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                .body();
        assertThat(metrics)
            .contains(
                "regionstore_certificate_expiry_timestamp_seconds{issuer=\""
                    + expected.getCertificate().getIssuerX500Principal().getName(),
                "regionstore_credential_reload_failed 0");
        assertThat(
                metrics
                    .lines()
                    .filter(
                        line -> line.startsWith("regionstore_authority_expiry_timestamp_seconds")))
            .hasSameSizeAs(expected.listAuthorities());
      }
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
