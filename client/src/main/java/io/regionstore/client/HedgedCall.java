package io.regionstore.client;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A read-only call that any of several servers can serve. It calls the next server as soon as one
 * fails or is slow, and the first response wins. While an unresponsive server keeps the call open,
 * those that failed are asked again.
 */
final class HedgedCall<R> {
  private static final Duration FIRST_HEDGE_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(800);

  private final EventLoop loop;
  private final Function<Address, CompletableFuture<R>> sender;
  private final Consumer<Address> unresponsiveServerListener;
  private final Queue<Address> untriedServers;
  private final Queue<Address> failedServers = new ArrayDeque<>();
  private final Set<Address> awaitedServers = new LinkedHashSet<>();
  private final Map<Address, String> failureMessages = new LinkedHashMap<>();
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private long retryEndNanos;

  HedgedCall(
      EventLoop loop,
      List<Address> servers,
      Function<Address, CompletableFuture<R>> sender,
      Consumer<Address> unresponsiveServerListener) {
    this.loop = loop;
    this.untriedServers = new ArrayDeque<>(servers);
    this.sender = sender;
    this.unresponsiveServerListener = unresponsiveServerListener;
  }

  /** Fails with a server's definite error, or with {@code UNAVAILABLE} and every server's error. */
  CompletableFuture<R> start(Duration retryWindow) {
    retryEndNanos = loop.getMonotonicNanos() + retryWindow.toNanos();
    sendHedge(FIRST_HEDGE_DELAY);
    return result;
  }

  /** The delay doubles, since several slow servers indicate an overload that hedges add to. */
  private void sendHedge(Duration delay) {
    if (result.isDone()) {
      return;
    }
    awaitedServers.forEach(unresponsiveServerListener);
    if (!untriedServers.isEmpty()) {
      sendAttempt(untriedServers.remove());
    } else if (!failedServers.isEmpty() && loop.getMonotonicNanos() - retryEndNanos < 0) {
      sendAttempt(failedServers.remove());
    }
    Duration nextDelay = Collections.min(List.of(delay.multipliedBy(2), MAX_HEDGE_DELAY));
    loop.schedule(delay, () -> sendHedge(nextDelay));
  }

  private void sendAttempt(Address server) {
    awaitedServers.add(server);
    Futures.handleOutcome(
        sender.apply(server), result::complete, failure -> handleFailure(server, failure));
  }

  private void handleFailure(Address server, Throwable failure) {
    if (result.isDone()) {
      return;
    }
    ErrorCode code = StoreException.getCode(failure);
    if (code == ErrorCode.NOT_FOUND
        || code == ErrorCode.INVALID_ARGUMENT
        || Failures.isDenial(code)) {
      result.completeExceptionally(failure);
      return;
    }
    awaitedServers.remove(server);
    failedServers.add(server);
    String message = Failures.getMessage(failure);
    failureMessages.put(
        server, message.contains(server.toString()) ? message : server + ": " + message);
    unresponsiveServerListener.accept(server);
    if (!untriedServers.isEmpty()) {
      sendAttempt(untriedServers.remove());
    } else if (awaitedServers.isEmpty()) {
      result.completeExceptionally(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              "no server is available: " + String.join("; ", failureMessages.values())));
    }
  }
}
