package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Table;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.LocalPorts;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.Lane;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a cluster of real processes with {@code security.mode=tls} allows and refuses. */
class SecureClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String HOST = "127.0.0.1";

  private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    CommandResult.execute(
            "cluster start --secure --region-servers 2 --file-servers 3"
                + " --set security.rights-refresh-interval=100ms --base-port "
                + LocalPorts.findFreeBasePort(),
            "--directory",
            directory.toString())
        .expectSuccess();
    cluster = LocalCluster.open(directory);
    for (String tableName : List.of("shared", "private")) {
      executeAs("admin", "table create " + tableName + " --family f").expectSuccess();
      executeAs("admin", "put " + tableName + " row f:q=value").expectSuccess();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    LocalCluster.open(directory).stop();
  }

  @Test
  void readerReadsItsTableAndNothingElse() {
    createClient("reader", "shared read");
    assertThat(executeAs("reader", "scan shared").expectSuccess()).contains("value");
    assertThat(executeAs("reader", "table list").expectSuccess())
        .contains("shared")
        .doesNotContain("private");

    executeAs("reader", "put shared row f:q=other")
        .expectError(1, "'reader' lacks the write right on table 'shared'");
    executeAs("reader", "table flush shared")
        .expectError(1, "lacks the admin right on table 'shared'");
    for (String commandLine :
        List.of(
            "get private row", "region list private", "table describe private", "get absent row")) {
      executeAs("reader", commandLine).expectError(1, "'reader' has no right on table");
    }
    for (String commandLine :
        List.of("check", "security rights", "security grant reader private read")) {
      executeAs("reader", commandLine).expectError(1, "lacks the admin right on all tables");
    }
    assertThat(executeAs("admin", "get shared row").expectSuccess()).contains("value");
  }

  @Test
  void tableAdministratorManagesOnlyItsTable() {
    createClient("owner", "owned admin");
    executeAs("owner", "table create owned --family f").expectSuccess();
    executeAs("owner", "table create another --family f")
        .expectError(1, "lacks the admin right on table 'another'");

    long privateId =
        callAs(
                getClientDirectory("admin"),
                getAddresses(Role.REGION_SERVER).getFirst(),
                DataMethods.LOCATE,
                LocateRequest.newBuilder().setTableName("private").build())
            .join()
            .getSchema()
            .getTableId();
    DropTableRequest mismatchedDrop =
        DropTableRequest.newBuilder().setTableName("owned").setTableId(privateId).build();
    assertThat(getAddresses(Role.MASTER))
        .anyMatch(
            master ->
                !callAs(
                        getClientDirectory("owner"),
                        master,
                        AdminMethods.DROP_TABLE,
                        mismatchedDrop)
                    .isCompletedExceptionally());
    executeAs("owner", "table drop owned").expectSuccess();
    assertThat(executeAs("admin", "table list").expectSuccess())
        .contains("private")
        .doesNotContain("owned");
  }

  @Test
  void revocationReachesOpenConnection() {
    createClient("departing", "shared read");
    try (var client =
        RegionStoreClient.connect(
            ClientOptions.forSeeds(cluster.getSeeds())
                .withCredential(Credential.load(getClientDirectory("departing"))))) {
      Table table = client.getTable("shared");
      assertThat(table.get("row")).isPresent();
      executeAs("admin", "security revoke departing shraed").expectError(1, "no such grant");
      executeAs("admin", "security revoke departing").expectSuccess();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> table.get("row"))
                      .isInstanceOfSatisfying(
                          InvalidRequestException.class,
                          denial ->
                              assertThat(denial.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED)));
    }
  }

  @Test
  void refusesClientWithoutCredentialOrFromAnotherCluster(@TempDir Path other) {
    CommandResult.execute("security init --directory", other.toString()).expectSuccess();
    for (String commandLine : List.of("get shared row", "table list")) {
      executeWithCredential("", commandLine).expectError(1, "the server requires TLS");
      executeWithCredential(other.resolve("clients/admin").toString(), commandLine)
          .expectError(1, "belongs to another cluster");
    }
  }

  @Test
  void clientCredentialCannotCallInternalProtocols() {
    for (Role role : List.of(Role.MASTER, Role.REGION_SERVER, Role.FILE_SERVER, Role.COORDINATOR)) {
      Address address = role.getRpcAddress(getAddresses(role).getFirst());
      for (int methodId : List.of(201, 210, 300, 400)) {
        var method =
            RpcMethod.ofProtobuf(
                methodId, "Internal", Lane.CONTROL, Empty.parser(), Empty.parser());
        assertThatThrownBy(
                callAs(getClientDirectory("admin"), address, method, Empty.getDefaultInstance())
                    ::join)
            .hasMessageContaining("requires a server credential");
      }
    }
  }

  @Test
  void zooKeeperPortsAcceptOnlyServerCredentials() throws IOException {
    int checkedPortCount = 0;
    for (Address coordinator : getAddresses(Role.COORDINATOR)) {
      for (int port = coordinator.port(); port < coordinator.port() + 3; port++) {
        int checkedPort = port;
        Throwable serverOutcome =
            catchThrowable(() -> readOverTls(getServerDirectory(), checkedPort, 100));
        if (serverOutcome instanceof ConnectException) {
          continue; // Only the leader listens on its quorum port.
        }
        assertThat(serverOutcome).as("port %d", port).isInstanceOf(SocketTimeoutException.class);
        assertThatThrownBy(
                () ->
                    readOverTls(getClientDirectory("admin"), checkedPort, (int) TIMEOUT.toMillis()))
            .as("port %d", port)
            .isInstanceOfAny(SSLException.class, SocketException.class);
        checkedPortCount++;
      }
    }
    assertThat(checkedPortCount).isEqualTo(7);
  }

  @Test
  void serverRefusesToStartWithClientCredential(@TempDir Path other) throws IOException {
    Path file =
        Files.writeString(
            other.resolve("server.properties"),
            "security.mode=tls\nsecurity.credential=" + getClientDirectory("admin"));
    CommandResult.execute("server master --config", file.toString())
        .expectError(1, "is not a server credential");
  }

  @Test
  void logsHoldNoPrivateKey() throws IOException {
    String keyLine =
        Files.readAllLines(getServerDirectory().resolve(Credential.IDENTITY_FILE_NAME)).get(2);
    for (ProcessStatus process : cluster.listProcesses()) {
      assertThat(process.logFile()).content().contains("started").doesNotContain(keyLine);
    }
  }

  /** Completes a handshake and reads. A port that accepts the credential waits silently. */
  private static void readOverTls(Path credentialDirectory, int port, int timeoutMillis)
      throws IOException {
    SSLContext context =
        ((JdkSslContext)
                Credential.load(credentialDirectory)
                    .configureClient()
                    .sslProvider(SslProvider.JDK)
                    .build())
            .context();
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket(HOST, port)) {
      socket.startHandshake();
      socket.setSoTimeout(timeoutMillis);
      if (socket.getInputStream().read() < 0) {
        throw new SocketException("the server closed the connection");
      }
    }
  }

  /** Returns the completed result of one call. */
  private static <Q, R> CompletableFuture<R> callAs(
      Path credentialDirectory, Address address, RpcMethod<Q, R> method, Q request) {
    try (var runtime = NettyRuntime.create("test", 1, 1)) {
      runtime.callWithTls(Credential.load(credentialDirectory));
      CompletableFuture<R> result =
          Futures.completedVoid()
              .thenComposeAsync(
                  _ -> runtime.getTransport().call(address, method, request, TIMEOUT),
                  runtime.getEnvironment().getEventLoop());
      Futures.awaitEnd(result).join();
      return result;
    }
  }

  private static void createClient(String clientName, String tableAndRights) {
    CommandResult.execute(
            "security issue-client " + clientName,
            "--directory",
            directory.resolve("security").toString())
        .expectSuccess();
    executeAs("admin", "security grant " + clientName + " " + tableAndRights).expectSuccess();
    for (Address seed : cluster.getSeeds()) {
      await()
          .pollDelay(Duration.ZERO)
          .atMost(TIMEOUT)
          .until(
              () ->
                  !callAs(
                          getClientDirectory(clientName),
                          seed,
                          DataMethods.GET_CLUSTER_INFO,
                          Empty.getDefaultInstance())
                      .isCompletedExceptionally());
    }
  }

  private static CommandResult executeAs(String clientName, String commandLine) {
    return executeWithCredential(getClientDirectory(clientName).toString(), commandLine);
  }

  private static CommandResult executeWithCredential(
      String credentialDirectory, String commandLine) {
    return CommandResult.execute(
        commandLine + " --seeds " + cluster.formatSeeds(), "--credential", credentialDirectory);
  }

  private static List<Address> getAddresses(Role role) {
    return cluster.listProcesses().stream()
        .filter(process -> process.role() == role)
        .map(ProcessStatus::address)
        .toList();
  }

  private static Path getClientDirectory(String clientName) {
    return directory.resolve("security/clients").resolve(clientName);
  }

  private static Path getServerDirectory() {
    return directory.resolve("security/servers").resolve(HOST);
  }
}
