package io.regionstore.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * The TLS identity of a server or client, and the certificate authorities that it trusts.
 * Immutable. It is a directory of PEM files:
 *
 * <pre>
 * identity.pem   the private key (PKCS #8) and its certificate; only the owner has access
 * server-ca.pem  the authorities whose certificates identify the cluster's servers
 * client-ca.pem  in a server's credential only: the authorities that identify clients
 * </pre>
 *
 * <p>The server authority belongs to one cluster, and all its servers trust each other fully. So a
 * connection verifies the issuer of the server's certificate, and not its host name.
 */
public final class Credential {
  public static final String IDENTITY_FILE_NAME = "identity.pem";
  public static final String SERVER_CA_FILE_NAME = "server-ca.pem";
  public static final String CLIENT_CA_FILE_NAME = "client-ca.pem";
  public static final String TLS_PROTOCOL = "TLSv1.3";

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey privateKey;
  private final List<X509Certificate> serverAuthorities;

  private Credential(Path directory) {
    this.directory = directory;
    this.certificate = PemFile.readCertificates(getIdentityFile()).get(0);
    this.privateKey =
        PemFile.readPrivateKey(getIdentityFile(), certificate.getPublicKey().getAlgorithm());
    this.serverAuthorities = PemFile.readCertificates(getServerAuthorityFile());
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
    return certificate;
  }

  /** Returns whether a server authority has signed {@code peerCertificate}. */
  public boolean isServerCertificate(X509Certificate peerCertificate) {
    return serverAuthorities.stream().anyMatch(authority -> isSignedBy(peerCertificate, authority));
  }

  /** Returns the configuration of a port that accepts only the cluster's servers and clients. */
  public SslContextBuilder configureServer() {
    var authorities = new ArrayList<>(serverAuthorities);
    authorities.addAll(PemFile.readCertificates(directory.resolve(CLIENT_CA_FILE_NAME)));
    return SslContextBuilder.forServer(privateKey, certificate)
        .protocols(TLS_PROTOCOL)
        .trustManager(authorities)
        .clientAuth(ClientAuth.REQUIRE);
  }

  /** Returns the configuration of connections to the cluster's servers. */
  public SslContextBuilder configureClient() {
    return SslContextBuilder.forClient()
        .protocols(TLS_PROTOCOL)
        .keyManager(privateKey, certificate)
        .trustManager(serverAuthorities)
        .endpointIdentificationAlgorithm(null);
  }

  /** Builds {@code configuration} for a library that uses the JDK's TLS classes. */
  public SSLContext buildJdkContext(SslContextBuilder configuration) {
    return ((JdkSslContext) buildContext(configuration.sslProvider(SslProvider.JDK))).context();
  }

  /** Builds {@code configuration}, or throws {@code INVALID_ARGUMENT}. */
  public SslContext buildContext(SslContextBuilder configuration) {
    try {
      return configuration.build();
    } catch (SSLException exception) {
      throw PemFile.createError(directory, exception.toString());
    }
  }

  /** Describes why the certificate is not valid at this time. Empty if it is valid. */
  public Optional<String> findValidityError() {
    Instant now = Instant.now();
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    if (now.isAfter(notAfter)) {
      return Optional.of("the certificate expired at " + notAfter);
    }
    return now.isBefore(notBefore)
        ? Optional.of(
            "the certificate is valid from %s, and the clock shows %s".formatted(notBefore, now))
        : Optional.empty();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException invalidSignature) {
      return false;
    }
  }

  @Override
  public String toString() {
    return directory.toString();
  }
}
