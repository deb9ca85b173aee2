package io.regionstore.gateway;

import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Credential;
import io.regionstore.security.CertificateNames;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Passes the identity in a connection's certificate to the services, which forward it with each
 * call to the cluster. The gateway itself checks no right.
 */
final class CallerInterceptor extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<CallerIdentity> CONNECTION_CALLER =
      Attributes.Key.create("caller");
  private static final Context.Key<CallerIdentity> CURRENT_CALLER = Context.key("caller");

  private final @Nullable Credential credential;

  /** {@code credential} is null without TLS. */
  CallerInterceptor(@Nullable Credential credential) {
    this.credential = credential;
  }

  /** Returns the caller of the call whose handler is running, and throws outside a handler. */
  static CallerIdentity getCurrentCaller() {
    return requireNonNull(CURRENT_CALLER.get());
  }

  static CallerIdentity getCaller(ServerCall<?, ?> call) {
    return requireNonNull(call.getAttributes().get(CONNECTION_CALLER));
  }

  /** Identifies the peer once per connection, after its handshake. */
  @Override
  public Attributes transportReady(Attributes connection) {
    return connection.toBuilder().set(CONNECTION_CALLER, admitPeer(connection)).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return Contexts.interceptCall(
        Context.current().withValue(CURRENT_CALLER, getCaller(call)), call, headers, next);
  }

  private CallerIdentity admitPeer(Attributes connection) {
    if (credential == null) {
      return CallerIdentity.SELF;
    }
    SSLSession session = requireNonNull(connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    try {
      var certificate = (X509Certificate) session.getPeerCertificates()[0];
      credential.closeOnAuthorityRemoval(
          requireNonNull(connection.get(ConnectionPinger.ATTRIBUTE)).getChannel(), certificate);
      return CertificateNames.identifyPeer(credential, certificate);
    } catch (SSLPeerUnverifiedException impossible) {
      throw new IllegalStateException("the handshake required no client certificate", impossible);
    }
  }
}
