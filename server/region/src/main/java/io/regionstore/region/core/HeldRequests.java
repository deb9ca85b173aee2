package io.regionstore.region.core;

import io.regionstore.protocol.Rejection;
import io.regionstore.runtime.EventLoop;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the requests whose keys are all in opening regions, and repeats them once one has opened.
 *
 * <p>After a rejection, a client would send its whole backlog again, which saturates the event loop
 * that also reads the log. The limit on blocked requests bounds their memory. Confined to the event
 * loop.
 */
public final class HeldRequests {
  /** No request is held for twice as long. The client's retry also notices a change of owner. */
  private static final Duration HOLD_TIME = Duration.ofMillis(400);

  private final EventLoop loop;
  private List<CompletableFuture<Void>> releases = new ArrayList<>();
  private EventLoop.ScheduledTask timer = () -> {};

  public HeldRequests(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code rejections} cover all keys of the request of {@code trace}. */
  public boolean shouldHold(RequestTrace trace, List<Rejection> rejections) {
    return rejections.size() == 1
        && Rejections.isOpening(rejections.getFirst())
        && loop.getMonotonicNanos() - trace.getStartNanos() < HOLD_TIME.toNanos();
  }

  /** Returns the exception with which the request's step must end. */
  public WouldBlockException holdRequest() {
    if (releases.isEmpty()) {
      timer = loop.schedule(HOLD_TIME, this::releaseAll);
    }
    releases.add(new CompletableFuture<>());
    return new WouldBlockException(releases.getLast());
  }

  /** Repeats the held requests in a later task, in the order of their arrival. */
  public void releaseAll() {
    timer.cancel();
    List<CompletableFuture<Void>> dueReleases = releases;
    releases = new ArrayList<>();
    loop.execute(() -> dueReleases.forEach(release -> release.complete(null)));
  }
}
