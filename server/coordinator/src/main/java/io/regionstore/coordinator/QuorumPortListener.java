package io.regionstore.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Holds a follower's quorum port open for a {@link PeerPortProbe}, so that only a firewall can
 * refuse the probe. The kernel completes the connections, and nothing accepts them.
 *
 * <p>The port is released before the member takes part in an election, so it is free for a new
 * leader. Thread-safe.
 */
final class QuorumPortListener {
  private boolean isFollowing;
  private int userCount;
  private @Nullable ServerSocket socket;

  synchronized void setFollowing(boolean isFollowing) {
    this.isFollowing = isFollowing;
    if (!isFollowing) {
      closeSocket();
    }
  }

  /** Listens if the member follows. Call {@link #releasePort} later, unless this throws. */
  synchronized void acquirePort(InetSocketAddress address) {
    if (isFollowing && socket == null) {
      try {
        socket = new ServerSocket();
        socket.setReuseAddress(true);
        socket.bind(address);
      } catch (IOException exception) {
        closeSocket();
        throw new UncheckedIOException("cannot listen on the quorum port " + address, exception);
      }
    }
    userCount++;
  }

  synchronized void releasePort() {
    if (--userCount == 0) {
      closeSocket();
    }
  }

  private void closeSocket() {
    IOUtils.closeQuietly(socket);
    socket = null;
  }
}
