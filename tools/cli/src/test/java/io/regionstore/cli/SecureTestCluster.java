package io.regionstore.cli;

import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.netty.handler.ssl.SslContextBuilder;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A cluster of real processes with TLS and a gateway, and the ways to call it as one client. */
final class SecureTestCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final String HOST = "127.0.0.1";

  private final Path directory;
  private final LocalCluster processes;

  SecureTestCluster(Path directory) throws IOException {
    this.directory = directory;
    var _ =
        new TestCluster(
            directory,
            TestCluster.STABLE_OPTIONS,
            "--secure --gateway --region-servers 2 --file-servers 3",
            "--set security.replication-credential=" + getClientDirectory("replication"),
            // No test may pass because of a periodic read.
            "--set security.rights-refresh-interval=1h");
    this.processes = LocalCluster.open(directory);
  }

  LocalCluster getProcesses() {
    return processes;
  }

  void createClient(String clientName, String tableAndRights) {
    CommandResult.execute(
            "security issue-client " + clientName,
            "--directory",
            directory.resolve("security").toString())
        .expectSuccess();
    executeAs("admin", "security grant " + clientName + " " + tableAndRights).expectSuccess();
  }

  CommandResult executeAs(String clientName, String commandLine) {
    return executeWithCredential(getClientDirectory(clientName).toString(), commandLine);
  }

  CommandResult executeWithCredential(String credentialDirectory, String commandLine) {
    return CommandResult.execute(
        commandLine + " --seeds " + processes.formatSeeds(), "--credential", credentialDirectory);
  }

  /** Returns the completed result of one call. */
  <Q, R> CompletableFuture<R> callAs(
      Path credentialDirectory, Address address, RpcMethod<Q, R> method, Q request) {
    try (var runtime = NettyRuntime.create("test", 1, 1)) {
      runtime.callWithTls(Credential.load(credentialDirectory));
      CompletableFuture<R> result =
          Futures.invokeOn(
              runtime.getEnvironment().getEventLoop(),
              () -> runtime.getTransport().call(address, method, request, TIMEOUT));
      Futures.awaitEnd(result).join();
      return result;
    }
  }

  /** {@code clientName} is null for no certificate. */
  void callGateway(String clientName, Consumer<Channel> action) throws IOException {
    TlsChannelCredentials.Builder tls =
        TlsChannelCredentials.newBuilder()
            .trustManager(getServerDirectory().resolve(Credential.SERVER_CA_FILE_NAME).toFile());
    if (clientName != null) {
      File identity =
          getClientDirectory(clientName).resolve(Credential.IDENTITY_FILE_NAME).toFile();
      tls.keyManager(identity, identity);
    }
    ManagedChannel channel =
        Grpc.newChannelBuilder(getAddresses(Role.GATEWAY).getFirst().toString(), tls.build())
            .build();
    try {
      action.accept(channel);
    } finally {
      channel.shutdownNow();
    }
  }

  /**
   * Requests a master's health, metrics and console. {@code clientName} is null for no certificate.
   */
  List<Integer> fetchStatusCodes(String clientName) throws IOException, InterruptedException {
    var credential = Credential.load(getClientDirectory(clientName == null ? "admin" : clientName));
    SslContextBuilder configuration =
        clientName == null
            ? SslContextBuilder.forClient()
                .trustManager(credential.getServerAuthorityFile().toFile())
            : credential.configureClient();
    var statusCodes = new ArrayList<Integer>();
    try (var client =
        HttpClient.newBuilder()
            .sslContext(credential.buildJdkContext(() -> configuration))
            .build()) {
      for (String path : List.of("health/live", "metrics", "")) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(processes.formatConsoleUrl() + path)).build();
        statusCodes.add(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
      }
    }
    return statusCodes;
  }

  List<Address> getAddresses(Role role) {
    return processes.listProcesses().stream()
        .filter(process -> process.role() == role)
        .map(ProcessStatus::address)
        .toList();
  }

  Path getClientDirectory(String clientName) {
    return directory.resolve("security/clients").resolve(clientName);
  }

  Path getServerDirectory() {
    return directory.resolve("security/servers").resolve(HOST);
  }
}
