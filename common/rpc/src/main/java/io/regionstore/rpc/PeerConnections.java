package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that close when their peer's authority is removed. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // No caller waits for a close.
final class PeerConnections {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnections.class);

  private record ChannelConnection(Channel channel) implements PeerConnection {
    @Override
    public @Nullable SocketAddress getRemoteAddress() {
      return channel.remoteAddress();
    }

    @Override
    public boolean isClosed() {
      return !channel.isOpen();
    }

    /** Bypasses the handlers, because that of HTTP/2 would wait for the open streams. */
    @Override
    public void startClose() {
      channel
          .eventLoop()
          .execute(
              () -> {
                ChannelHandlerContext context = channel.pipeline().firstContext();
                if (context != null) {
                  context.close();
                }
              });
    }
  }

  private final Predicate<X509Certificate> isTrusted;
  private final Map<PeerConnection, X509Certificate> certificatesByConnection =
      new ConcurrentHashMap<>();

  PeerConnections(Predicate<X509Certificate> isTrusted) {
    this.isTrusted = isTrusted;
  }

  void addConnection(Channel channel, X509Certificate certificate) {
    var connection = new ChannelConnection(channel);
    registerConnection(connection, certificate);
    channel.closeFuture().addListener(future -> certificatesByConnection.remove(connection));
  }

  /** Adds a connection that does not report its close, and removes the closed ones. */
  void addConnection(PeerConnection connection, X509Certificate certificate) {
    certificatesByConnection.keySet().removeIf(PeerConnection::isClosed);
    registerConnection(connection, certificate);
  }

  void closeUntrustedConnections() {
    certificatesByConnection.forEach(this::closeIfUntrusted);
  }

  private void registerConnection(PeerConnection connection, X509Certificate certificate) {
    certificatesByConnection.put(connection, certificate);
    // A handshake uses the authorities of the time at which it started.
    closeIfUntrusted(connection, certificate);
  }

  private void closeIfUntrusted(PeerConnection connection, X509Certificate certificate) {
    if (connection.isClosed() || isTrusted.test(certificate)) {
      return;
    }
    LOGGER.warn(
        "Closing the connection of {} from {}: its authority {} has been removed",
        certificate.getSubjectX500Principal(),
        connection.getRemoteAddress(),
        certificate.getIssuerX500Principal());
    connection.startClose();
  }
}
