package io.regionstore.rpc;

import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** An authenticated connection. Instances for the same connection are equal. Thread-safe. */
public interface PeerConnection {
  @Nullable SocketAddress getRemoteAddress();

  boolean isClosed();

  /** Closes the connection without waiting for the peer. Does not block. */
  void startClose();
}
