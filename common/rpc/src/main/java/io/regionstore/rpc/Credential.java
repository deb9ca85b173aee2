package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.regionstore.runtime.DerivedValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * The TLS identity of a server or client, and the certificate authorities that it trusts.
 * Thread-safe. It is a directory of PEM files:
 *
 * <pre>
 * identity.pem   the private key (PKCS #8) and its certificate; only the owner has access
 * server-ca.pem  the authorities whose certificates identify the cluster's servers
 * client-ca.pem  in a server's credential only: the authorities that identify clients
 * </pre>
 *
 * <p>The server authority belongs to one cluster, and all its servers trust each other fully. So a
 * connection verifies the issuer of the server's certificate, and not its host name.
 *
 * <p>While a client or server uses it, changes of the files apply to new connections within
 * seconds.
 */
public final class Credential {
  public static final String IDENTITY_FILE_NAME = "identity.pem";
  public static final String SERVER_CA_FILE_NAME = "server-ca.pem";
  public static final String CLIENT_CA_FILE_NAME = "client-ca.pem";
  public static final String TLS_PROTOCOL = "TLSv1.3";

  private final Path directory;
  private final CredentialReloader reloader;

  private Credential(Path directory) {
    this.directory = directory;
    this.reloader = new CredentialReloader(directory);
  }

  /**
   * Reads the credential in {@code directory}. Throws {@code INVALID_ARGUMENT} if a file is missing
   * or malformed, other users can access the key, or the certificate is not valid now.
   */
  public static Credential load(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw PemFile.createError(
          directory, "expected a credential directory, which holds " + IDENTITY_FILE_NAME);
    }
    var credential = new Credential(directory.toAbsolutePath());
    Optional<String> validityError = credential.findValidityError();
    if (validityError.isPresent()) {
      throw PemFile.createError(credential.getIdentityFile(), validityError.get());
    }
    return credential;
  }

  public Path getIdentityFile() {
    return directory.resolve(IDENTITY_FILE_NAME);
  }

  public Path getServerAuthorityFile() {
    return directory.resolve(SERVER_CA_FILE_NAME);
  }

  public X509Certificate getCertificate() {
    return reloader.getContent().certificate();
  }

  /** Returns the authorities of servers and, in a server's credential, those of clients. */
  public List<X509Certificate> listAuthorities() {
    CredentialContent content = reloader.getContent();
    return Stream.concat(content.serverAuthorities().stream(), content.clientAuthorities().stream())
        .toList();
  }

  /** Returns whether a server authority has signed {@code peerCertificate}. */
  public boolean isServerCertificate(X509Certificate peerCertificate) {
    return reloader.getContent().isServerCertificate(peerCertificate);
  }

  /** Returns whether one of the current authorities has signed {@code peerCertificate}. */
  public boolean isTrustedCertificate(X509Certificate peerCertificate) {
    return reloader.getContent().isTrustedCertificate(peerCertificate);
  }

  /** Closes {@code channel} once no current authority has signed {@code peerCertificate}. */
  public void closeOnAuthorityRemoval(Channel channel, X509Certificate peerCertificate) {
    reloader.getPeerConnections().addConnection(channel, peerCertificate);
  }

  /** As {@link #closeOnAuthorityRemoval(Channel, X509Certificate)}, for a library's connection. */
  public void closeOnAuthorityRemoval(PeerConnection connection, X509Certificate peerCertificate) {
    reloader.getPeerConnections().addConnection(connection, peerCertificate);
  }

  /**
   * Returns the current configuration of a port that accepts only the cluster's servers and
   * clients.
   */
  public SslContextBuilder configureServer() {
    CredentialContent content = reloader.getContent();
    if (content.clientAuthorities().isEmpty()) {
      throw PemFile.createError(directory.resolve(CLIENT_CA_FILE_NAME), "it does not exist");
    }
    return SslContextBuilder.forServer(content.privateKey(), content.certificate())
        .protocols(TLS_PROTOCOL)
        .trustManager(listAuthorities())
        .clientAuth(ClientAuth.REQUIRE);
  }

  /** Returns the current configuration of connections to the cluster's servers. */
  public SslContextBuilder configureClient() {
    CredentialContent content = reloader.getContent();
    return SslContextBuilder.forClient()
        .protocols(TLS_PROTOCOL)
        .keyManager(content.privateKey(), content.certificate())
        .trustManager(content.serverAuthorities())
        .endpointIdentificationAlgorithm(null);
  }

  /**
   * As {@link #buildContext}, for a library that uses the JDK's TLS classes. The sockets of its
   * {@code SSLSocketFactory} close once their peer's authority is removed.
   */
  public SSLContext buildJdkContext(Supplier<SslContextBuilder> configurer) {
    return createReloadingContext(() -> configurer.get().sslProvider(SslProvider.JDK))
        .createJdkContext(reloader.getPeerConnections());
  }

  /**
   * Returns a context that calls {@code configurer} now and after each reload, or throws {@code
   * INVALID_ARGUMENT}.
   */
  public SslContext buildContext(Supplier<SslContextBuilder> configurer) {
    return createReloadingContext(configurer);
  }

  /** Describes why the certificate is not valid at this time. Empty if it is valid. */
  public Optional<String> findValidityError() {
    return reloader.getContent().findValidityError();
  }

  /** Describes why the directory's current files are not in use. */
  public Optional<String> findReloadError() {
    return reloader.findError();
  }

  /** {@code check} throws a {@link StoreException} to reject a reloaded certificate. */
  public void setReloadCheck(Consumer<X509Certificate> check) {
    reloader.setCertificateCheck(check);
  }

  CredentialContent getContent() {
    return reloader.getContent();
  }

  void requestReload(Executor blockingExecutor) {
    reloader.requestRead(blockingExecutor);
  }

  private ReloadingSslContext createReloadingContext(Supplier<SslContextBuilder> configurer) {
    return new ReloadingSslContext(
        new DerivedValue<>(reloader::getContent, content -> buildFixedContext(configurer.get())));
  }

  private SslContext buildFixedContext(SslContextBuilder configuration) {
    try {
      return configuration.build();
    } catch (SSLException exception) {
      throw PemFile.createError(directory, exception.toString());
    }
  }

  @Override
  public String toString() {
    return directory.toString();
  }
}
