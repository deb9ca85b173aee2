package io.regionstore.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;

/** TLS on accepted connections. */
record ServerTls(
    Credential credential, SslContext context, Function<X509Certificate, CallGuard> guardFactory) {
  /** Returns the guard for the peer of {@code channel}, whose handshake has succeeded. */
  CallGuard admitPeer(Channel channel) throws SSLPeerUnverifiedException {
    SslHandler handler = requireNonNull(channel.pipeline().get(SslHandler.class));
    var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    credential.closeOnAuthorityRemoval(channel, certificate);
    return guardFactory.apply(certificate);
  }
}
