package io.regionstore.client.internal.routing;

import io.regionstore.client.internal.core.Failures;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.HedgedRequest;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A read-only call to any of several servers. While an unresponsive server keeps the call open,
 * those that failed are called again.
 */
final class HedgedCall<R> extends HedgedRequest<Address, R> {
  private static final Duration FIRST_HEDGE_DELAY = Duration.ofMillis(100);
  private static final int MAX_DOUBLING_COUNT = 3;

  private final EventLoop loop;
  private final Function<Address, CompletableFuture<R>> sender;
  private final Consumer<Address> unresponsiveServerListener;
  private long retryEndNanos;
  private boolean isFirstContact;

  HedgedCall(
      EventLoop loop,
      List<Address> servers,
      Function<Address, CompletableFuture<R>> sender,
      Consumer<Address> unresponsiveServerListener) {
    super(loop, servers);
    this.loop = loop;
    this.sender = sender;
    this.unresponsiveServerListener = unresponsiveServerListener;
  }

  /** Fails with a server's definite error, or with {@code UNAVAILABLE} and every server's error. */
  CompletableFuture<R> start(Duration retryWindow, boolean isFirstContact) {
    this.isFirstContact = isFirstContact;
    retryEndNanos = loop.getMonotonicNanos() + (isFirstContact ? 0 : retryWindow.toNanos());
    return start();
  }

  @Override
  protected CompletableFuture<R> callServer(Address server) {
    return sender.apply(server);
  }

  /** The delay doubles, since several slow servers indicate an overload that hedges add to. */
  @Override
  protected Duration getHedgeDelay(int hedgeCount) {
    return FIRST_HEDGE_DELAY.multipliedBy(1L << Math.min(hedgeCount, MAX_DOUBLING_COUNT));
  }

  @Override
  protected void penalizeServer(Address server) {
    if (!isDone()) {
      unresponsiveServerListener.accept(server);
    }
  }

  /** A failed TLS handshake is not definite: one server's certificate or clock may be wrong. */
  @Override
  protected boolean isDefinite(Throwable failure) {
    ErrorCode code = StoreException.getCode(failure);
    return code == ErrorCode.NOT_FOUND
        || code == ErrorCode.INVALID_ARGUMENT
        || code == ErrorCode.PERMISSION_DENIED;
  }

  @Override
  protected boolean canRetry() {
    return loop.getMonotonicNanos() - retryEndNanos < 0;
  }

  @Override
  protected StoreException combineFailures(Map<Address, Throwable> failuresByServer) {
    List<Throwable> authenticationFailures =
        failuresByServer.values().stream()
            .filter(failure -> StoreException.getCode(failure) == ErrorCode.UNAUTHENTICATED)
            .toList();
    // One server's expired certificate must not make the outage of the others a final failure.
    if (authenticationFailures.size() > (isFirstContact ? 0 : failuresByServer.size() / 2)) {
      return new StoreException(
          ErrorCode.UNAUTHENTICATED, Failures.getMessage(authenticationFailures.get(0)));
    }
    var messages = new ArrayList<String>();
    failuresByServer.forEach(
        (server, failure) -> {
          String message = Failures.getMessage(failure);
          messages.add(message.contains(server.toString()) ? message : server + ": " + message);
        });
    return new StoreException(
        ErrorCode.UNAVAILABLE, "no server is available: " + String.join("; ", messages));
  }
}
