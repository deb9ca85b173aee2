package io.regionstore.region.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.Rejection;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back the responses that say only that a region is opening, until one has opened.
 *
 * <p>A client sends its whole backlog again after each rejection, which saturates the event loop
 * that also reads the log. With the response held, it retries once, and as soon as that can
 * succeed. The request itself is not kept. Confined to the event loop.
 */
public final class DeferredRejections {
  /** Far below a call's timeout. The client's retry also notices a change of owner. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(500);

  /** Beyond this, a response is sent at once. */
  private static final int MAX_RESPONSE_COUNT = 100_000;

  private final EventLoop loop;
  private List<Runnable> senders = new ArrayList<>();
  private EventLoop.ScheduledTask timer = () -> {};

  public DeferredRejections(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns {@code response}, which has no result besides its {@code rejections}, now or later. */
  public <T> CompletableFuture<T> respond(T response, List<Rejection> rejections) {
    if (rejections.size() != 1
        || !Rejections.isOpening(rejections.getFirst())
        || senders.size() >= MAX_RESPONSE_COUNT) {
      return completedFuture(response);
    }
    if (senders.isEmpty()) {
      timer = loop.schedule(MAX_HOLD_TIME, this::releaseAll);
    }
    var result = new CompletableFuture<T>();
    senders.add(() -> result.complete(response));
    return result;
  }

  /** Sends the held responses, oldest first. */
  public void releaseAll() {
    timer.cancel();
    List<Runnable> dueSenders = senders;
    senders = new ArrayList<>();
    dueSenders.forEach(Runnable::run);
  }
}
