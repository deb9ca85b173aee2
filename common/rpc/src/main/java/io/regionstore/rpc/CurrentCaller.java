package io.regionstore.rpc;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.StoreException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The peer whose request the current thread is passing to a handler.
 *
 * @param description {@code [NAME@]HOST:PORT}, which identifies the connection
 * @param identity the client, also behind a gateway. {@link CallerIdentity#SELF} for a server, and
 *     without TLS
 * @param clusterId see {@link CallOptions#clusterId}
 * @param startNanos the monotonic time of this process from which the timeout counts
 * @param timeoutNanos how long the peer waits for the response, or {@link #NO_TIMEOUT}
 * @param arrays holds the arrays that the response may refer to, until the transport has encoded it
 */
public record CurrentCaller(
    String description,
    CallerIdentity identity,
    long clusterId,
    long startNanos,
    long timeoutNanos,
    ArrayScope arrays) {
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final CurrentCaller NONE =
      new CurrentCaller(
          "", CallerIdentity.SELF, CallOptions.NO_CLUSTER_ID, 0, NO_TIMEOUT, ArrayScope.UNPOOLED);
  private static final FastThreadLocal<CurrentCaller> CURRENT = new FastThreadLocal<>();

  /**
   * Returns the {@link #description} of a peer. {@code clientName} is empty without authentication.
   */
  public static String describePeer(String clientName, @Nullable SocketAddress remoteAddress) {
    String address =
        remoteAddress instanceof InetSocketAddress peer ? NetUtil.toSocketAddressString(peer) : "";
    return clientName.isEmpty() ? address : clientName + "@" + address;
  }

  /** Outside a handler, the result has an empty description and no timeout. */
  public static CurrentCaller getCaller() {
    return Objects.requireNonNullElse(CURRENT.getIfExists(), NONE);
  }

  /** Returns the failure of a request that is not started because it {@link #isExpired}. */
  public static StoreException createExpiryError() {
    return new RpcException(ErrorCode.UNAVAILABLE, ErrorReason.REQUEST_EXPIRED.encodeMessage(""));
  }

  /** Returns whether the peer has stopped waiting at the monotonic time {@code nowNanos}. */
  public boolean isExpired(long nowNanos) {
    return timeoutNanos != NO_TIMEOUT && nowNanos - startNanos >= timeoutNanos;
  }

  /** Invokes {@code handler} with this as the current caller. */
  public <T> T invokeHandler(Supplier<T> handler) {
    CurrentCaller previous = getCaller();
    CURRENT.set(this);
    try {
      return handler.get();
    } finally {
      CURRENT.set(previous);
    }
  }
}
