package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.ConnectTimeoutException;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.PemFile;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credential files, and handshakes on real sockets. */
class TlsTransportTest {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final String HOST = "127.0.0.1";
  private static final RpcMethod<TableRequest, TableRequest> ECHO =
      RpcMethod.ofProtobuf(
          500, "Echo", TrafficClass.DATA, TableRequest.parser(), TableRequest.parser());

  @TempDir private Path root;
  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final AtomicInteger handledCallCount = new AtomicInteger();
  private SecurityDirectory directory;
  private Credential serverCredential;
  private Credential clientCredential;

  @BeforeEach
  void createCredentials() throws IOException {
    directory = initializeDirectory("cluster");
    serverCredential = Credential.load(directory.getServerDirectory(HOST));
    clientCredential = Credential.load(directory.getClientDirectory("admin"));
  }

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(NettyRuntime::close);
  }

  @Test
  void carriesMessageOfManyRecords() {
    String text = "0123456789".repeat(500_000);
    assertThat(callEcho(clientCredential, startServer(serverCredential), text)).isEqualTo(text);
  }

  @Test
  void handshakeOutlivesConnectTimeoutAndSendsNoFailedCall() throws IOException {
    Address server = startServer(serverCredential);
    NettyRuntime client = createRuntime();
    client.callWithTls(clientCredential);
    try (var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var proxyAddress = new Address(HOST, proxy.getLocalPort());
      Supplier<CompletableFuture<TableRequest>> sender =
          () ->
              Futures.invokeOn(
                  client.getEnvironment().getEventLoop(),
                  () ->
                      client
                          .getTransport()
                          .call(
                              proxyAddress,
                              ECHO.withStrictTimeout(),
                              TableRequest.getDefaultInstance(),
                              Duration.ofMinutes(1)));
      assertThatThrownBy(sender.get()::join).hasCauseInstanceOf(ConnectTimeoutException.class);

      // Only the first connection reaches the server.
      try (Socket inbound = proxy.accept();
          var outbound = new Socket(server.host(), server.port())) {
        startCopy(inbound, outbound);
        startCopy(outbound, inbound);
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> catchThrowable(sender.get()::join) == null);
      }
    }
    assertThat(handledCallCount).hasValue(1);
  }

  @Test
  void tlsServerRejectsPlaintextClient() {
    assertRejection(null, startServer(serverCredential), "the server requires TLS");
  }

  @Test
  void tlsClientRejectsPlaintextServer() {
    assertRejection(clientCredential, startServer(null), "the server does not use TLS");
  }

  @Test
  void clientRejectsServerOfAnotherCluster() throws IOException {
    var otherServer = Credential.load(initializeDirectory("other").getServerDirectory(HOST));
    assertRejection(clientCredential, startServer(otherServer), "belongs to another cluster");
  }

  @Test
  void serverRejectsClientOfAnotherCluster() throws IOException {
    Path otherClient = initializeDirectory("other").getClientDirectory("admin");
    Files.copy(
        clientCredential.getServerAuthorityFile(),
        otherClient.resolve(Credential.SERVER_CA_FILE_NAME),
        StandardCopyOption.REPLACE_EXISTING);
    assertRejection(
        Credential.load(otherClient), startServer(serverCredential), "the server did not accept");
  }

  @Test
  void clientRejectsServerWithClientCredential() throws IOException {
    Path client = directory.issueClient("reader", VALIDITY);
    Files.copy(
        directory.getServerDirectory(HOST).resolve(Credential.CLIENT_CA_FILE_NAME),
        client.resolve(Credential.CLIENT_CA_FILE_NAME));
    assertRejection(
        clientCredential,
        startServer(Credential.load(client)),
        "has signed the server's certificate");
  }

  @Test
  void handshakeNamesCertificateThatExpiredAfterLoading() throws IOException {
    Duration shortValidity = Duration.ofSeconds(4);
    Path expiringDirectory = directory.issueServer(List.of("localhost"), shortValidity);
    var expiringServer = Credential.load(expiringDirectory);
    Path lastDirectory = directory.issueClient("expiring", shortValidity);
    var expiringClient = Credential.load(lastDirectory);
    await().until(() -> catchThrowable(() -> Credential.load(lastDirectory)) != null);

    assertRejection(expiringClient, startServer(serverCredential), "the certificate expired at");
    assertRejection(
        clientCredential, startServer(expiringServer), "the server's certificate has expired");
    assertThatThrownBy(() -> Credential.load(expiringDirectory))
        .hasMessageContaining("the certificate expired at");
  }

  @Test
  void certificatesAreValidOnClockThatWasReset() throws IOException {
    var authority = PemFile.readCertificates(serverCredential.getServerAuthorityFile()).getFirst();

    assertThat(
            List.of(
                authority, serverCredential.getCertificate(), clientCredential.getCertificate()))
        .allSatisfy(certificate -> assertThat(certificate.getNotBefore()).hasTime(0));
  }

  @Test
  void onlyOwnerCanAccessIssuedFiles() throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve("cluster"))) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .endsWith("------");
      }
    }
  }

  @Test
  void rejectsKeyThatOtherUsersCanRead() throws IOException {
    Files.setPosixFilePermissions(
        clientCredential.getIdentityFile(), PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> Credential.load(directory.getClientDirectory("admin")))
        .hasMessageContainingAll("identity.pem", "rw-r-----", "chmod 600");
  }

  @Test
  void reportsDamagedKeyWithoutQuotingIt() throws IOException {
    Path file = clientCredential.getIdentityFile();
    Files.writeString(file, Files.readString(file).replaceFirst("KEY-----\n....", "KEY-----\n"));
    assertThatThrownBy(() -> Credential.load(directory.getClientDirectory("admin")))
        .hasMessage("cannot use %s: it has a malformed private key", file)
        .hasNoCause();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesOpenConnectionAfterRenewalOfClientOrSwitchOfServer(boolean isServer)
      throws IOException {
    var replacement = new AuthorityReplacement(directory);
    replacement.prepareReplacement();
    var peerCertificate = new AtomicReference<X509Certificate>();
    NettyRuntime server = createRuntime();
    Address address = LocalPorts.reserveAddress();
    server.getTransport().serve(ECHO, CompletableFuture::completedFuture);
    server.listenWithTls(
        address,
        loadCopy(directory.getServerDirectory(HOST)),
        certificate -> {
          peerCertificate.set(certificate);
          return CallGuard.UNRESTRICTED;
        });
    NettyRuntime client = createRuntime();
    Path callerDirectory =
        isServer ? directory.getServerDirectory(HOST) : directory.getClientDirectory("admin");
    client.callWithTls(Credential.load(callerDirectory));
    sendEcho(client, address, "before");

    if (isServer) {
      replacement.switchAuthorities();
    } else {
      directory.issueClient("admin", VALIDITY);
    }
    X509Certificate expected = Credential.load(callerDirectory).getCertificate();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              sendEcho(client, address, "after");
              assertThat(peerCertificate).hasValue(expected);
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "has no CERTIFICATE block",
        "does not match the certificate",
        "is for CN=admin",
        "has signed the certificate",
        "the certificate expired"
      })
  void keepsCredentialWhileNewFilesAreUnusable(String expectedError) throws IOException {
    Path file = serverCredential.getIdentityFile();
    String oldText = Files.readString(file);
    X509Certificate oldCertificate = serverCredential.getCertificate();
    String foreignText =
        Files.readString(
            initializeDirectory("other")
                .getServerDirectory(HOST)
                .resolve(Credential.IDENTITY_FILE_NAME));
    String marker = "-----BEGIN CERTIFICATE";
    switch (expectedError) {
      case "has no CERTIFICATE block" -> Files.writeString(file, oldText.substring(0, 300));
      case "does not match the certificate" ->
          Files.writeString(
              file,
              foreignText.substring(0, foreignText.indexOf(marker))
                  + oldText.substring(oldText.indexOf(marker)));
      case "is for CN=admin" ->
          Files.write(file, Files.readAllBytes(clientCredential.getIdentityFile()));
      case "has signed the certificate" -> Files.writeString(file, foreignText);
      default -> directory.issueServer(List.of(HOST), VALIDITY.negated());
    }
    createRuntime().callWithTls(serverCredential);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> serverCredential.findReloadError().isPresent());

    assertThat(serverCredential.findReloadError().orElseThrow()).contains(expectedError);
    assertThat(callEcho(clientCredential, startServer(serverCredential), "text")).isEqualTo("text");
    directory.issueServer(List.of(HOST), VALIDITY);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !serverCredential.getCertificate().equals(oldCertificate));
    assertThat(serverCredential.findReloadError()).isEmpty();
  }

  @Test
  void connectsCredentialsOfConsecutiveReplacementSteps() throws Exception {
    var replacement = new AuthorityReplacement(directory);
    for (Callable<?> step :
        List.<Callable<?>>of(
            replacement::prepareReplacement,
            replacement::switchAuthorities,
            replacement::finishReplacement)) {
      Credential oldServer = Credential.load(directory.getServerDirectory(HOST));
      Credential oldClient = Credential.load(directory.getClientDirectory("admin"));
      step.call();
      step.call();
      Credential newServer = Credential.load(directory.getServerDirectory(HOST));
      Credential newClient = Credential.load(directory.getClientDirectory("admin"));

      assertThat(callEcho(oldClient, startServer(newServer), "text")).isEqualTo("text");
      assertThat(callEcho(newClient, startServer(oldServer), "text")).isEqualTo("text");
      assertThat(CertificateNames.hasHost(newServer.getCertificate(), HOST)).isTrue();
      assertThat(newClient.getCertificate().getNotAfter())
          .isEqualTo(oldClient.getCertificate().getNotAfter());
    }
    assertThat(Credential.load(directory.getServerDirectory(HOST)).listAuthorities())
        .hasSize(2)
        .doesNotContainAnyElementsOf(serverCredential.listAuthorities());
  }

  @Test
  void closesConnectionOfClientWhoseAuthorityIsRemoved() throws IOException {
    Address server = startServer(serverCredential);
    NettyRuntime oldClient = connectWithCopy(directory.getClientDirectory("admin"), server);

    replaceAuthorities();

    awaitRejection(oldClient, server);
  }

  @Test
  void closesConnectionOfServerWhoseAuthorityIsRemoved() throws IOException {
    Address server = startServer(serverCredential);
    NettyRuntime oldServer = connectWithCopy(directory.getServerDirectory(HOST), server);

    replaceAuthorities();

    awaitRejection(oldServer, server);
  }

  @Test
  void leavesServerWhoseAuthorityIsRemoved() throws IOException {
    Address oldServer = startServer(loadCopy(directory.getServerDirectory(HOST)));
    NettyRuntime caller = createRuntime();
    caller.callWithTls(serverCredential);
    sendEcho(caller, oldServer, "before");

    replaceAuthorities();

    awaitRejection(caller, oldServer);
  }

  @Test
  void rejectsReplacementStepsOutOfOrder() throws IOException {
    var replacement = new AuthorityReplacement(directory);
    assertThatThrownBy(replacement::switchAuthorities).hasMessageContaining("step is 'prepare'");
    replacement.prepareReplacement();
    assertThatThrownBy(replacement::finishReplacement).hasMessageContaining("step is 'switch'");
    replacement.switchAuthorities();
    assertThatThrownBy(replacement::prepareReplacement).hasMessageContaining("step is 'finish'");
  }

  @Test
  void keepsExistingAuthorities() throws IOException {
    assertThatThrownBy(() -> directory.initialize(List.of(), VALIDITY))
        .hasMessageContaining("already has");
    var renewedClient = Credential.load(directory.issueClient("admin", VALIDITY));
    assertThat(callEcho(renewedClient, startServer(serverCredential), "text")).isEqualTo("text");
  }

  @Test
  void createsNoAuthorityForValidityThatItCannotIssue() {
    var newDirectory = new SecurityDirectory(root.resolve("too-long"));
    assertThatThrownBy(() -> newDirectory.initialize(List.of(), Duration.ofDays(9_000)))
        .hasMessageContaining("below the 7300 days");
    assertThat(newDirectory.hasAuthorities()).isFalse();
  }

  @Test
  void createsNoAuthoritiesBesideCredentialsOfMovedOnes() throws IOException {
    var otherDirectory = new SecurityDirectory(root.resolve("moved"));
    otherDirectory.initialize(List.of(), VALIDITY);
    Files.delete(root.resolve("moved/server-authority.pem"));

    assertThatThrownBy(() -> otherDirectory.initialize(List.of(), VALIDITY))
        .hasMessageContaining("has credentials, but no server-authority.pem");
  }

  @Test
  void rejectsNamesThatAreNotDirectoryNames() {
    assertThatThrownBy(() -> directory.issueClient("../reader", VALIDITY))
        .hasMessageContaining("invalid client name");
    assertThatThrownBy(() -> directory.issueServer(List.of("db1:7400"), VALIDITY))
        .hasMessageContaining("without a port");
  }

  private static void startCopy(Socket source, Socket target) {
    Thread.startVirtualThread(
        new FutureTask<>(() -> source.getInputStream().transferTo(target.getOutputStream())));
  }

  private SecurityDirectory initializeDirectory(String name) throws IOException {
    var newDirectory = new SecurityDirectory(root.resolve(name));
    newDirectory.initialize(List.of(HOST), VALIDITY);
    return newDirectory;
  }

  /** No replacement renews the copy of {@code credentialDirectory}. */
  private Credential loadCopy(Path credentialDirectory) throws IOException {
    Path copyDirectory = Files.createTempDirectory(root, "credential");
    try (Stream<Path> files = Files.list(credentialDirectory)) {
      for (Path file : files.toList()) {
        Files.copy(file, copyDirectory.resolve(file.getFileName()));
      }
    }
    return Credential.load(copyDirectory);
  }

  private NettyRuntime connectWithCopy(Path credentialDirectory, Address server)
      throws IOException {
    NettyRuntime runtime = createRuntime();
    runtime.callWithTls(loadCopy(credentialDirectory));
    sendEcho(runtime, server, "before");
    return runtime;
  }

  private void replaceAuthorities() throws IOException {
    var replacement = new AuthorityReplacement(directory);
    replacement.prepareReplacement();
    replacement.switchAuthorities();
    replacement.finishReplacement();
    // A server's outbound transport triggers its reloads.
    createRuntime().callWithTls(serverCredential);
  }

  private static void awaitRejection(NettyRuntime client, Address server) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> sendEcho(client, server, "after"))
                    .extracting(StoreException::getCode)
                    .isEqualTo(ErrorCode.UNAUTHENTICATED));
  }

  private void assertRejection(Credential credential, Address server, String expectedText) {
    Throwable failure = catchThrowable(() -> callEcho(credential, server, "text"));
    assertThat(failure).hasMessageContaining(expectedText);
    assertThat(StoreException.getCode(failure)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(handledCallCount).hasValue(0);
  }

  /** {@code credential} is null for a plaintext server. */
  private Address startServer(Credential credential) {
    NettyRuntime runtime = createRuntime();
    runtime
        .getTransport()
        .serve(
            ECHO,
            request -> {
              handledCallCount.incrementAndGet();
              return completedFuture(request);
            });
    Address address = LocalPorts.reserveAddress();
    if (credential == null) {
      runtime.listen(address);
    } else {
      runtime.listenWithTls(address, credential, _ -> CallGuard.UNRESTRICTED);
    }
    return address;
  }

  private String callEcho(Credential credential, Address server, String text) {
    NettyRuntime runtime = createRuntime();
    if (credential != null) {
      runtime.callWithTls(credential);
    }
    return sendEcho(runtime, server, text);
  }

  private static String sendEcho(NettyRuntime runtime, Address server, String text) {
    TableRequest request = TableRequest.newBuilder().setTableName(text).build();
    return Futures.invokeOn(
            runtime.getEnvironment().getEventLoop(),
            () -> runtime.getTransport().call(server, ECHO, request, Duration.ofMinutes(1)))
        .join()
        .getTableName();
  }

  private NettyRuntime createRuntime() {
    runtimes.add(NettyRuntime.create("test", 1, 1));
    return runtimes.getLast();
  }
}
