package io.regionstore.monitoring;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.regionstore.monitoring.HttpEndpoint.Response;
import io.regionstore.monitoring.HttpEndpoint.Sensitivity;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.AccessControl;
import io.regionstore.security.Caller;
import io.regionstore.security.ClientRights;
import io.regionstore.security.Right;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * TLS and rights on the HTTP port. A client certificate is optional in the handshake, because load
 * balancers and container runtimes probe the health routes without one.
 */
final class HttpSecurity {
  private static final Duration POLICY_READ_TIMEOUT = Duration.ofSeconds(1);

  private final AccessControl accessControl;

  HttpSecurity(AccessControl accessControl) {
    this.accessControl = accessControl;
  }

  HttpsServer createServer(InetSocketAddress address) throws IOException {
    Credential credential = accessControl.getCredential();
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(credential.buildJdkContext(credential::configureServer)) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
            parameters.setProtocols(new String[] {Credential.TLS_PROTOCOL});
            parameters.setWantClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    return server;
  }

  /** Returns the rejection of a request, if it is not allowed. */
  Optional<Response> findRejection(HttpsExchange exchange, Sensitivity sensitivity) {
    if (sensitivity == Sensitivity.HEALTH) {
      return Optional.empty();
    }
    try {
      var certificate = (X509Certificate) exchange.getSSLSession().getPeerCertificates()[0];
      if (!accessControl.getCredential().isTrustedCertificate(certificate)) {
        // A renewed client presents its new certificate only on a new connection.
        exchange.getResponseHeaders().set("Connection", "close");
        return Optional.of(Response.ofText(401, "the certificate's authority has been removed"));
      }
      Caller caller = accessControl.identifyCaller(certificate);
      // No change of rights waits for this port, so each request looks for a revocation.
      if (sensitivity == Sensitivity.METRICS) {
        // They have no user data. Without a majority of the coordinators, the last policy applies.
        accessControl.checkRevocation(caller, Right.READ, POLICY_READ_TIMEOUT).join();
        caller.getRecoveryRights().checkRight(Right.READ, ClientRights.ALL_TABLES);
      } else {
        accessControl.verifyRight(caller, Right.ADMIN, POLICY_READ_TIMEOUT).join();
        caller.getRights().checkRight(Right.ADMIN, ClientRights.ALL_TABLES);
      }
      return Optional.empty();
    } catch (SSLPeerUnverifiedException noCertificate) {
      return Optional.of(Response.ofText(401, "this path requires a client certificate"));
    } catch (StoreException | CompletionException denial) {
      int status =
          switch (StoreException.getCode(denial)) {
            case UNAUTHENTICATED -> 401;
            case PERMISSION_DENIED -> 403;
            default -> 503;
          };
      return Optional.of(
          Response.ofText(status, String.valueOf(Futures.unwrap(denial).getMessage())));
    }
  }
}
