package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Remote calls between processes. Handlers run, and futures complete, on the event loop.
 *
 * <p>Calls on one traffic class to one address arrive in order and at most once, but when a
 * connection is replaced, a call on the old one may arrive after a call on the new one, and after
 * its own timeout.
 */
public interface Transport {
  /** The largest encoded request or response. */
  int MAX_MESSAGE_BYTES = 160 << 20;

  /**
   * Sends {@code request}, which is encoded before this method returns.
   *
   * <p>The future fails with a {@link StoreException}: the handler's own, {@code
   * CONNECTION_REFUSED} or {@code UNAVAILABLE} if the request was certainly not handled (also if
   * the peer does not serve {@code method}), and {@code OUTCOME_UNKNOWN} after {@code timeout} or
   * the loss of the connection. With TLS, {@code UNAUTHENTICATED} and {@code PERMISSION_DENIED}
   * also mean that the request was not handled.
   */
  <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout);

  /** Returns a buffer for {@link Codec#encodeHead}'s payload. The caller must release it. */
  default ByteBuf allocateBuffer(int initialCapacity) {
    return PooledByteBufAllocator.DEFAULT.ioBuffer(initialCapacity);
  }

  /** Serves {@code method} at this process's address, in place of any earlier handler. */
  <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
}
