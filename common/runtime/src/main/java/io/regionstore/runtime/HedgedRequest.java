package io.regionstore.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * An idempotent request that any of several servers can serve. It is sent to the next server as
 * soon as one fails or is slow, and the first response is the result. Owned by the event loop.
 *
 * @param <S> identifies a server
 * @param <R> the response
 */
public abstract class HedgedRequest<S, R> {
  private final EventLoop loop;
  private final Queue<S> untriedServers;
  private final Queue<S> failedServers = new ArrayDeque<>(0);
  private final List<S> awaitedServers = new ArrayList<>(1);
  private final Map<S, Throwable> failuresByServer = new LinkedHashMap<>();
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private EventLoop.ScheduledTask hedgeTimer = () -> {};
  private int hedgeCount;

  /** {@code servers} is not empty, and is in order of preference. */
  protected HedgedRequest(EventLoop loop, List<S> servers) {
    this.loop = loop;
    this.untriedServers = new ArrayDeque<>(servers);
  }

  protected abstract CompletableFuture<R> callServer(S server);

  /** Returns the delay before the next attempt, after {@code hedgeCount} delays have expired. */
  protected abstract Duration getHedgeDelay(int hedgeCount);

  /** Records that {@code server} has failed or is slow. */
  protected abstract void penalizeServer(S server);

  /** Returns the request's failure, once every server has failed. */
  protected abstract StoreException combineFailures(Map<S, Throwable> failuresByServer);

  /** Returns whether every other server would respond with {@code failure} too. */
  protected boolean isDefinite(Throwable failure) {
    return false;
  }

  /** Returns whether servers that have failed are called again while another call is pending. */
  protected boolean canRetry() {
    return false;
  }

  /** Returns a counter. A server is not slow if it has risen during the hedge delay. */
  protected long getProgressCount(S server) {
    return 0;
  }

  protected final boolean isDone() {
    return result.isDone();
  }

  /** Calls the first server, and returns the request's result. */
  public final CompletableFuture<R> start() {
    sendAttempt(untriedServers.remove());
    return result;
  }

  private void sendAttempt(S server) {
    awaitedServers.add(server);
    scheduleHedge(server);
    Futures.handleOutcome(
        callServer(server),
        response -> {
          hedgeTimer.cancel();
          result.complete(response);
        },
        failure -> handleFailure(server, failure));
  }

  private void scheduleHedge(S lastServer) {
    long progressCount = getProgressCount(lastServer);
    hedgeTimer.cancel();
    hedgeTimer =
        loop.schedule(
            getHedgeDelay(hedgeCount),
            () -> {
              if (getProgressCount(lastServer) > progressCount) {
                scheduleHedge(lastServer);
              } else {
                sendHedge(lastServer);
              }
            });
  }

  private void sendHedge(S lastServer) {
    hedgeCount++;
    awaitedServers.forEach(this::penalizeServer);
    if (!untriedServers.isEmpty()) {
      sendAttempt(untriedServers.remove());
    } else if (canRetry() && !failedServers.isEmpty()) {
      sendAttempt(failedServers.remove());
    } else if (canRetry()) {
      scheduleHedge(lastServer);
    }
  }

  private void handleFailure(S server, Throwable failure) {
    if (isDefinite(failure)) {
      failRequest(failure);
      return;
    }
    penalizeServer(server);
    if (result.isDone()) {
      return;
    }
    awaitedServers.remove(server);
    failedServers.add(server);
    failuresByServer.put(server, failure);
    if (!untriedServers.isEmpty()) {
      sendAttempt(untriedServers.remove());
    } else if (awaitedServers.isEmpty()) {
      failRequest(combineFailures(failuresByServer));
    }
  }

  private void failRequest(Throwable failure) {
    hedgeTimer.cancel();
    result.completeExceptionally(failure);
  }
}
