package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepted connections that close when their peer's authority is removed. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // No caller waits for a close.
final class PeerConnections {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnections.class);

  private final Predicate<X509Certificate> isTrusted;
  private final Map<Channel, X509Certificate> certificatesByChannel = new ConcurrentHashMap<>();

  PeerConnections(Predicate<X509Certificate> isTrusted) {
    this.isTrusted = isTrusted;
  }

  void addConnection(Channel channel, X509Certificate certificate) {
    certificatesByChannel.put(channel, certificate);
    channel.closeFuture().addListener(future -> certificatesByChannel.remove(channel));
    // A handshake uses the authorities of the time at which it started.
    closeIfUntrusted(channel, certificate);
  }

  void closeUntrustedConnections() {
    certificatesByChannel.forEach(this::closeIfUntrusted);
  }

  private void closeIfUntrusted(Channel channel, X509Certificate certificate) {
    if (isTrusted.test(certificate)) {
      return;
    }
    LOGGER.warn(
        "Closing the connection of {} from {}: its authority {} has been removed",
        certificate.getSubjectX500Principal(),
        channel.remoteAddress(),
        certificate.getIssuerX500Principal());
    channel.eventLoop().execute(() -> closeSocket(channel));
  }

  /** Bypasses the handlers, because that of HTTP/2 would wait for the open streams. */
  private static void closeSocket(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().firstContext();
    if (context != null) {
      context.close();
    }
  }
}
