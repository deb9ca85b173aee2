package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Optional;
import javax.net.ssl.SSLException;

/** TLS on outbound connections. */
final class ClientTls {
  private final Credential credential;
  private final SslContext context;
  private final boolean hasServerCredential;

  ClientTls(Credential credential) {
    this.credential = credential;
    this.hasServerCredential = credential.isServerCertificate(credential.getCertificate());
    this.context = credential.buildContext(credential::configureClient);
  }

  Credential getCredential() {
    return credential;
  }

  boolean hasServerCredential() {
    return hasServerCredential;
  }

  SslHandler createHandler(Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    // The connection has its own timeout, which leaves out the pauses of this process.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  /** Describes why a handshake failed. Empty if {@code failure} is a network error. */
  Optional<String> describeHandshakeFailure(Throwable failure) {
    String description = null;
    // The innermost recognized cause is the most specific one.
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotSslRecordException) {
        description = "the server does not use TLS, and this process has a credential";
      } else if (cause instanceof CertificateExpiredException
          || cause instanceof CertificateNotYetValidException) {
        description =
            "the server's certificate has expired or is not yet valid: " + cause.getMessage();
      } else if (cause instanceof CertificateException
          || cause instanceof CertPathBuilderException
          || cause instanceof CertPathValidatorException) {
        description =
            "no authority in %s has signed the server's certificate: the credential belongs to another cluster"
                .formatted(credential.getServerAuthorityFile());
      } else if (cause instanceof SSLException) {
        description =
            "the server did not accept %s: %s"
                .formatted(
                    credential.getIdentityFile(),
                    credential.findValidityError().orElse(String.valueOf(cause.getMessage())));
      }
    }
    return Optional.ofNullable(description);
  }
}
