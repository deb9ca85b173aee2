package io.regionstore.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Holds a follower's quorum port open for a {@link PeerPortProbe}, so that only a firewall can
 * refuse the probe. The kernel completes the connections, and the next probe discards them.
 *
 * <p>The port is released before the member takes part in an election, so it is free for a new
 * leader. Thread-safe.
 */
final class QuorumPortListener {
  private boolean isFollowing;
  private int userCount;
  private @Nullable ServerSocketChannel socket;

  synchronized void setFollowing(boolean isFollowing) {
    this.isFollowing = isFollowing;
    if (!isFollowing) {
      closeSocket();
    }
  }

  /** Listens if the member follows. Call {@link #releasePort} later, unless this throws. */
  synchronized void acquirePort(InetSocketAddress address) {
    try {
      if (isFollowing && socket == null) {
        socket = ServerSocketChannel.open();
        socket.setOption(StandardSocketOptions.SO_REUSEADDR, true).configureBlocking(false);
        socket.bind(address);
      }
      if (socket != null) {
        discardConnections(socket);
      }
    } catch (IOException exception) {
      closeSocket();
      throw new UncheckedIOException("cannot listen on the quorum port " + address, exception);
    }
    userCount++;
  }

  synchronized void releasePort() {
    if (--userCount == 0) {
      closeSocket();
    }
  }

  /** With a full backlog, the kernel would drop further connections as a firewall does. */
  private static void discardConnections(ServerSocketChannel socket) throws IOException {
    for (SocketChannel connection = socket.accept();
        connection != null;
        connection = socket.accept()) {
      connection.close();
    }
  }

  private void closeSocket() {
    IOUtils.closeQuietly(socket);
    socket = null;
  }
}
