package io.regionstore.cli;

import static io.regionstore.cli.SecureTestCluster.HOST;
import static io.regionstore.cli.SecureTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ListTablesResponse;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import io.grpc.Channel;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Table;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ChangeSettingsRequest;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReportReplicaRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a cluster of real processes with {@code security.mode=tls} allows and rejects. */
class SecureClusterTest {
  private static final String INSTANCE = "projects/project/instances/instance";

  private static SecureTestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureTestCluster(directory);
    for (String tableName : List.of("shared", "private")) {
      cluster.executeAs("admin", "table create " + tableName + " --family f").expectSuccess();
      cluster.executeAs("admin", "put " + tableName + " row f:q=value").expectSuccess();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.getProcesses().stop();
  }

  @Test
  void deniedReplicationEnablesNoChangeStream() {
    cluster.executeAs("admin", "table create unreplicated --family f").expectSuccess();
    cluster.createClient("replica-owner", "denied-replica admin");
    String command =
        "replication create unreplicated --target-table denied-replica --target-seeds %s --target-credential %s"
            .formatted(
                cluster.getProcesses().formatSeeds(), cluster.getClientDirectory("replica-owner"));

    cluster.executeAs("admin", command).expectError(1, "permission denied");

    assertThat(
            cluster
                .executeAs("admin", "table describe unreplicated --format json")
                .expectJsonLines()
                .getFirst()
                .hasNonNull("change_retention"))
        .isFalse();
  }

  @Test
  void onlyReplicaReportsAndTableAdministratorDropsReplication() {
    cluster.executeAs("admin", "table create replicated --family f").expectSuccess();
    cluster.createClient("replication", "replicated read");
    cluster.createClient("forger", "replicated read");
    cluster.createClient("owner", "replicated admin");
    cluster
        .executeAs(
            "owner",
            "replication create replicated --target-table replica --target-seeds %s --target-credential %s"
                .formatted(
                    cluster.getProcesses().formatSeeds(), cluster.getClientDirectory("admin")))
        .expectSuccess();

    try (var client =
        RegionStoreClient.connect(
            ClientOptions.forSeeds(cluster.getProcesses().formatSeeds())
                .withCredential(Credential.load(cluster.getClientDirectory("forger"))))) {
      OperatorClient forger = OperatorClient.fromClient(client);
      TableRequest table = TableRequest.newBuilder().setTableName("replicated").build();
      ReportReplicaRequest.Builder report =
          ReportReplicaRequest.newBuilder().setTableName("replicated");
      report
          .getStatusBuilder()
          .setReplicationId(
              forger
                  .callMaster(AdminMethods.DESCRIBE_TABLE, table, false)
                  .join()
                  .getReplicaTargets(0)
                  .getReplicationId());
      assertThat(forger.callMaster(ReplicationMethods.REPORT_REPLICA, report.build(), false))
          .failsWithin(SecureTestCluster.TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("reports as the client 'replication'");
    }
    assertThat(cluster.executeAs("forger", "replication status").expectSuccess())
        .doesNotContain("replicated");
    cluster
        .executeAs("forger", "replication drop replicated")
        .expectError(1, "lacks the admin right");
    cluster.executeAs("owner", "replication drop replicated").expectSuccess();
    cluster.executeAs("admin", "table drop replica --purge --yes").expectSuccess();
  }

  @Test
  void readerReadsItsTableAndNothingElse() {
    cluster.createClient("reader", "shared read");
    assertThat(cluster.executeAs("reader", "scan shared").expectSuccess()).contains("value");
    assertThat(cluster.executeAs("reader", "table list").expectSuccess())
        .contains("shared")
        .doesNotContain("private");

    cluster
        .executeAs("reader", "put shared row f:q=other")
        .expectError(1, "'reader' lacks the write right on table 'shared'");
    cluster
        .executeAs("reader", "table flush shared")
        .expectError(1, "lacks the admin right on table 'shared'");
    for (String commandLine :
        List.of(
            "get private row", "region list private", "table describe private", "get absent row")) {
      cluster.executeAs("reader", commandLine).expectError(1, "'reader' has no right on table");
    }
    for (String commandLine :
        List.of(
            "check", "region merge 1 2", "security rights", "security grant reader private read")) {
      cluster
          .executeAs("reader", commandLine)
          .expectError(1, "lacks the admin right on all tables");
    }
    assertThat(cluster.executeAs("admin", "get shared row").expectSuccess()).contains("value");
  }

  @Test
  void tableAdministratorManagesOnlyItsTable() {
    cluster.createClient("owner", "owned admin");
    cluster.executeAs("owner", "table create owned --family f").expectSuccess();
    cluster
        .executeAs("owner", "table create another --family f")
        .expectError(1, "lacks the admin right on table 'another'");

    LocateResponse privateTable =
        cluster
            .callAs(
                cluster.getClientDirectory("admin"),
                cluster.getAddresses(Role.REGION_SERVER).getFirst(),
                DataMethods.LOCATE,
                LocateRequest.newBuilder().setTableName("private").build())
            .join();
    long privateId = privateTable.getSchema().getTableId();
    DropTableRequest mismatchedDrop =
        DropTableRequest.newBuilder().setTableName("owned").setTableId(privateId).build();
    assertThat(cluster.getAddresses(Role.MASTER))
        .anyMatch(
            master ->
                !cluster
                    .callAs(
                        cluster.getClientDirectory("owner"),
                        master,
                        AdminMethods.DROP_TABLE.withClusterId(privateTable.getClusterId()),
                        mismatchedDrop)
                    .isCompletedExceptionally());
    cluster.executeAs("owner", "table drop owned").expectSuccess();
    assertThat(cluster.executeAs("admin", "table list").expectSuccess())
        .contains("private")
        .doesNotContain("owned");
  }

  @Test
  void snapshotsRequireAdminRightOnTheirTables() {
    cluster.createClient("cloner", "cloned admin");
    cluster.executeAs("admin", "snapshot create private secret").expectSuccess();
    cluster.executeAs("cloner", "table create cloned --family f").expectSuccess();
    cluster.executeAs("cloner", "snapshot create cloned own").expectSuccess();

    assertThat(cluster.executeAs("cloner", "snapshot list").expectSuccess())
        .contains("own")
        .doesNotContain("secret");
    for (String commandLine :
        List.of("snapshot create private other", "snapshot clone own other")) {
      cluster.executeAs("cloner", commandLine).expectError(1, "lacks the admin right on table");
    }
    for (String commandLine :
        List.of(
            "snapshot drop secret --yes", "snapshot clone secret cloned", "table undrop private")) {
      cluster.executeAs("cloner", commandLine).expectError(1, "'cloner' lacks the admin right");
    }
    cluster.executeAs("cloner", "snapshot drop absent --yes").expectError(1, "does not exist");
    SnapshotHandle secret = SnapshotHandle.newBuilder().setTableName("private").build();
    assertDeniedToCloner(AdminMethods.DROP_SNAPSHOT, secret);
    assertDeniedToCloner(
        AdminMethods.READ_SNAPSHOT, ReadSnapshotRequest.newBuilder().setSnapshot(secret).build());
    assertDeniedToCloner(
        AdminMethods.CLONE_SNAPSHOT,
        CloneSnapshotRequest.newBuilder().setSnapshot(secret).setNewTableName("cloned").build());
  }

  @Test
  void backupsRequireAdminRightOnTheirTables(@TempDir Path backupDirectory) {
    cluster.createClient("archiver", "archived admin");
    cluster.createClient("archive-reader", "archived read");
    String creation = "backup create archived " + backupDirectory;
    String restore = "backup restore " + backupDirectory + " archived";
    for (String commandLine :
        List.of(
            "table create archived --family f",
            "put archived row f:q=saved",
            creation,
            "table drop archived --purge",
            restore)) {
      cluster.executeAs("archiver", commandLine).expectSuccess();
    }

    assertThat(cluster.executeAs("archive-reader", "get archived row").expectSuccess())
        .contains("saved");
    cluster.executeAs("archive-reader", creation).expectError(1, "lacks the admin right");
    cluster.executeAs("archiver", restore + "-other").expectError(1, "lacks the admin right");
  }

  private static <Q> void assertDeniedToCloner(RpcMethod<Q, ?> method, Q request) {
    assertThatThrownBy(
            () ->
                cluster
                    .callAs(
                        cluster.getClientDirectory("cloner"),
                        cluster.getAddresses(Role.MASTER).getFirst(),
                        method,
                        request)
                    .join())
        .hasMessageContaining("lacks the admin right on table 'private'");
  }

  @Test
  void revocationReachesOpenConnection() {
    cluster.createClient("departing", "shared read");
    try (var client =
        RegionStoreClient.connect(
            ClientOptions.forSeeds(cluster.getProcesses().getSeeds())
                .withCredential(Credential.load(cluster.getClientDirectory("departing"))))) {
      Table table = client.getTable("shared");
      assertThat(table.get("row")).isPresent();
      cluster
          .executeAs("admin", "security revoke departing shraed")
          .expectError(1, "no such grant");
      cluster.executeAs("admin", "security revoke departing").expectSuccess();
      assertThatThrownBy(() -> table.get("row"))
          .isInstanceOfSatisfying(
              InvalidRequestException.class,
              denial -> assertThat(denial.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }
  }

  @Test
  void revocationAppliesToPausedGateway() throws IOException {
    cluster.createClient("revoked", "shared read");
    cluster.callGateway(
        "revoked", channel -> assertThat(readTable(channel, "shared")).contains("value"));

    cluster.getProcesses().signalProcess("gateway-1", Signal.STOP);
    try {
      cluster.executeAs("admin", "security revoke revoked").expectSuccess();
    } finally {
      cluster.getProcesses().signalProcess("gateway-1", Signal.CONT);
    }

    cluster.executeAs("admin", "security revoke revoked").expectError(1, "no such grant");
    cluster.callGateway(
        "revoked",
        channel ->
            assertThatThrownBy(() -> readTable(channel, "shared"))
                .hasMessageStartingWith("PERMISSION_DENIED"));
  }

  @Test
  void revocationAppliesToSettingsAtPausedMaster() throws IOException {
    cluster.createClient("tuner", "* admin");
    Path credentialDirectory = cluster.getClientDirectory("tuner");
    ClusterInfo info =
        cluster
            .callAs(
                credentialDirectory,
                cluster.getAddresses(Role.REGION_SERVER).getFirst(),
                DataMethods.GET_CLUSTER_INFO,
                Empty.getDefaultInstance())
            .join();
    Address master = Address.parse(info.getMasterAddress());
    String masterName =
        cluster.getProcesses().listProcesses().stream()
            .filter(process -> process.address().equals(master))
            .findFirst()
            .orElseThrow()
            .name();
    try (var runtime = NettyRuntime.create("test", 1, 1)) {
      runtime.callWithTls(Credential.load(credentialDirectory));
      Function<String, CompletableFuture<?>> moveLimitSetter =
          value ->
              Futures.invokeOn(
                  runtime.getEnvironment().getEventLoop(),
                  () ->
                      runtime
                          .getTransport()
                          .call(
                              master,
                              OperatorMethods.CHANGE_SETTINGS.withClusterId(info.getClusterId()),
                              ChangeSettingsRequest.newBuilder()
                                  .putNewSettings("master.balancer-max-moves", value)
                                  .build(),
                              SecureTestCluster.TIMEOUT));
      moveLimitSetter.apply("255").join();

      CompletableFuture<?> revokedChange;
      cluster.getProcesses().signalProcess(masterName, Signal.STOP);
      try {
        cluster.executeAs("admin", "security revoke tuner").expectSuccess();
        revokedChange = moveLimitSetter.apply("7");
      } finally {
        cluster.getProcesses().signalProcess(masterName, Signal.CONT);
      }

      assertThatThrownBy(revokedChange::join).hasMessageContaining("rights");
    }
    assertThat(cluster.executeAs("admin", "settings list").expectSuccess()).contains("255");
  }

  @Test
  void auditLogHasDeniedRequests() throws IOException {
    cluster.createClient("denied", "shared read");
    DeleteTableRequest deletion =
        DeleteTableRequest.newBuilder().setName(INSTANCE + "/tables/shared").build();

    cluster.executeAs("denied", "table undrop shared").expectError(1, "lacks the admin right");
    cluster.executeAs("denied", "delete-range private --all").expectError(1, "has no right");
    for (String commandLine : List.of("clock confirm --yes", "node check-stop master-1", "check")) {
      cluster.executeAs("denied", commandLine).expectError(1, "lacks the admin right");
    }
    cluster.executeAs("denied", "table flush shared").expectError(1, "lacks the admin right");
    cluster.callGateway(
        "denied",
        channel ->
            assertThatThrownBy(
                    () -> BigtableTableAdminGrpc.newBlockingStub(channel).deleteTable(deletion))
                .hasMessageStartingWith("PERMISSION_DENIED"));
    cluster.executeAs("admin", "security revoke denied").expectSuccess();
    cluster.executeAs("denied", "security grant denied * admin").expectError(1, "has no rights");
    var rangeDeletion =
        DropRowRangeRequest.newBuilder()
            .setName(deletion.getName())
            .setDeleteAllDataFromTable(true)
            .build();
    cluster.callGateway(
        "denied",
        channel ->
            assertThatThrownBy(
                    () ->
                        BigtableTableAdminGrpc.newBlockingStub(channel).dropRowRange(rangeDeletion))
                .hasMessageStartingWith("PERMISSION_DENIED"));

    var auditLines = new ArrayList<String>();
    for (ProcessStatus process : cluster.getProcesses().listProcesses()) {
      Files.readAllLines(process.logFile()).stream()
          .filter(line -> line.contains("client=denied@"))
          .forEach(auditLines::add);
    }
    assertThat(String.join("\n", auditLines))
        .contains(
            "requests FlushTable table_name: \"shared\"",
            "failed in ListSnapshots with PERMISSION_DENIED",
            "requests Locate table_name: \"private\"",
            "failed in GetClockStatus with PERMISSION_DENIED",
            "failed in CheckNodeStop with PERMISSION_DENIED",
            "failed in Check with PERMISSION_DENIED",
            "failed in FlushTable with PERMISSION_DENIED",
            "/DeleteTable name: ",
            "/DeleteTable with PERMISSION_DENIED",
            "/DropRowRange with PERMISSION_DENIED",
            "failed in ChangePolicy with PERMISSION_DENIED");
  }

  @Test
  void rejectsClientWithoutCredentialOrFromAnotherCluster(@TempDir Path other) {
    CommandResult.execute("security init --directory", other.toString()).expectSuccess();
    for (String commandLine : List.of("get shared row", "table list")) {
      cluster.executeWithCredential("", commandLine).expectError(1, "the server requires TLS");
      cluster
          .executeWithCredential(other.resolve("clients/admin").toString(), commandLine)
          .expectError(1, "belongs to another cluster");
    }
  }

  @Test
  void clientCredentialCannotCallInternalProtocols() {
    for (Role role : List.of(Role.MASTER, Role.REGION_SERVER, Role.FILE_SERVER, Role.COORDINATOR)) {
      Address address = role.getRpcAddress(cluster.getAddresses(role).getFirst());
      for (int methodId : List.of(201, 210, 300, 400)) {
        var method =
            RpcMethod.ofProtobuf(
                methodId, "Internal", TrafficClass.CONTROL, Empty.parser(), Empty.parser());
        assertThatThrownBy(
                cluster.callAs(
                        cluster.getClientDirectory("admin"),
                        address,
                        method,
                        Empty.getDefaultInstance())
                    ::join)
            .hasMessageContaining("requires a server credential");
      }
    }
  }

  @Test
  void zooKeeperPortsAcceptOnlyServerCredentials() {
    List<Address> coordinators = cluster.getAddresses(Role.COORDINATOR);
    for (Address coordinator : coordinators) {
      assertAcceptsOnlyServers(coordinator.port());
      assertAcceptsOnlyServers(coordinator.port() + 2); // The election port.
    }
    // A coordinator listens on its quorum port only while it leads or tries to.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(coordinators.stream().map(coordinator -> coordinator.port() + 1))
                    .filteredOn(SecureClusterTest::isListening)
                    .isNotEmpty()
                    .allSatisfy(SecureClusterTest::assertAcceptsOnlyServers));
  }

  @Test
  void httpRoutesRequireRightsOnAllTables() throws IOException, InterruptedException {
    cluster.createClient("scraper", "* read");
    cluster.createClient("narrow", "shared admin");
    assertThat(cluster.fetchStatusCodes(null)).containsExactly(200, 401, 401);
    assertThat(cluster.fetchStatusCodes("narrow")).containsExactly(200, 403, 403);
    assertThat(cluster.fetchStatusCodes("scraper")).containsExactly(200, 200, 403);
    assertThat(cluster.fetchStatusCodes("admin")).containsExactly(200, 200, 200);
  }

  @Test
  void gatewayEnforcesSameRights() throws IOException {
    cluster.createClient("bigtable", "shared read");
    cluster.createClient("analyst", "* read");
    cluster.callGateway(
        "bigtable",
        channel -> {
          assertThat(readTable(channel, "shared")).contains("value");
          assertThatThrownBy(() -> readTable(channel, "private"))
              .hasMessageContainingAll("PERMISSION_DENIED", "no right on table 'private'");
          MutateRowRequest write = GatewayRevocationTest.createWrite(INSTANCE + "/tables/shared");
          assertThatThrownBy(() -> BigtableGrpc.newBlockingStub(channel).mutateRow(write))
              .hasMessageContaining("lacks the write right");
          ListTablesResponse tables =
              BigtableTableAdminGrpc.newBlockingStub(channel)
                  .listTables(ListTablesRequest.newBuilder().setParent(INSTANCE).build());
          assertThat(tables.toString()).contains("shared").doesNotContain("private");
        });
    cluster.callGateway(
        "analyst",
        channel ->
            assertThatThrownBy(() -> readTable(channel, DataMethods.METADATA_TABLE_NAME))
                .hasMessageContaining("PERMISSION_DENIED"));
    cluster.callGateway(
        null,
        channel ->
            assertThatThrownBy(() -> readTable(channel, "shared"))
                .hasMessageStartingWith("UNAVAILABLE"));
  }

  @Test
  void faultTestConnectsWithCredential(@TempDir Path outputDirectory) {
    cluster
        .executeAs("admin", "fault-test --duration 1s --output-directory " + outputDirectory)
        .expectSuccess();

    assertThat(outputDirectory.resolve("history.jsonl")).content().contains("ACKNOWLEDGED");
  }

  @Test
  void revocationEndsOpenGatewayStream() throws IOException {
    cluster.executeAs("admin", "table create streamed --family f").expectSuccess();
    var options =
        ClientOptions.forSeeds(cluster.getProcesses().formatSeeds())
            .withCredential(Credential.load(cluster.getClientDirectory("admin")));
    // 30 MB exceed the largest flow control window of the caller.
    try (var client = RegionStoreClient.connect(options);
        BulkWriter writer = client.getTable("streamed").newBulkWriter()) {
      for (int index = 0; index < 300; index++) {
        writer.add(RowMutation.create("row" + index).setCell("f", "q", new byte[100_000]));
      }
    }
    cluster.createClient("streamer", "streamed read");
    cluster.callGateway(
        "streamer",
        channel -> {
          readTable(channel, "streamed");
          Iterator<ReadRowsResponse> responses = startRead(channel, "streamed");
          responses.next();

          cluster.executeAs("admin", "security revoke streamer").expectSuccess();
          assertThatThrownBy(() -> readTable(channel, "streamed"))
              .hasMessageStartingWith("PERMISSION_DENIED");
          assertThatThrownBy(() -> responses.forEachRemaining(_ -> {}))
              .hasMessageStartingWith("PERMISSION_DENIED");
        });
  }

  @Test
  void serverDoesNotStartWithClientCredential(@TempDir Path other) throws IOException {
    Path file =
        Files.writeString(
            other.resolve("server.properties"),
            "security.mode=tls\ncoordinators=127.0.0.1:1\nsecurity.credential="
                + cluster.getClientDirectory("admin"));
    CommandResult.execute("server master --config", file.toString())
        .expectError(1, "is not a server credential");
  }

  @Test
  void logsHoldNoPrivateKey() throws IOException {
    String keyLine =
        Files.readAllLines(cluster.getServerDirectory().resolve(Credential.IDENTITY_FILE_NAME))
            .get(2);
    for (ProcessStatus process : cluster.getProcesses().listProcesses()) {
      assertThat(process.logFile()).content().contains("started").doesNotContain(keyLine);
    }
  }

  private static String readTable(Channel channel, String tableName) {
    return startRead(channel, tableName).next().toString();
  }

  private static Iterator<ReadRowsResponse> startRead(Channel channel, String tableName) {
    return BigtableGrpc.newBlockingStub(channel)
        .readRows(
            ReadRowsRequest.newBuilder().setTableName(INSTANCE + "/tables/" + tableName).build());
  }

  private static boolean isListening(int port) {
    return !(catchThrowable(() -> readOverTls(cluster.getServerDirectory(), port, 100))
        instanceof ConnectException);
  }

  private static void assertAcceptsOnlyServers(int port) {
    assertThatThrownBy(() -> readOverTls(cluster.getServerDirectory(), port, 100))
        .as("port %d", port)
        .isInstanceOf(SocketTimeoutException.class);
    assertThatThrownBy(
            () -> readOverTls(cluster.getClientDirectory("admin"), port, (int) TIMEOUT.toMillis()))
        .as("port %d", port)
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  /**
   * Completes a handshake and reads. A port that accepts the credential waits without sending
   * anything.
   */
  private static void readOverTls(Path credentialDirectory, int port, int timeoutMillis)
      throws IOException {
    var credential = Credential.load(credentialDirectory);
    SSLContext context = credential.buildJdkContext(credential::configureClient);
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket(HOST, port)) {
      socket.startHandshake();
      socket.setSoTimeout(timeoutMillis);
      if (socket.getInputStream().read() < 0) {
        throw new SocketException("the server closed the connection");
      }
    }
  }
}
