package io.regionstore.region.request;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the master in advance of steps that cannot be sliced: a row is atomic, and the largest take
 * tenths of a second, or seconds on an overloaded machine. The master would otherwise declare the
 * server dead, and the client's retry would do the same to each next owner.
 */
public final class TimeoutExtensionRequester {
  /** What the master adds to its failure timeout while an announcement lasts. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** The grace period of the last heartbeat response runs on after this time. */
  private static final Duration ANNOUNCEMENT_DURATION = Duration.ofSeconds(5);

  /** Requests do not depend on the master, so they proceed without a heartbeat after this time. */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(500);

  private final EventLoop loop;
  private CompletableFuture<Void> delivery = Futures.completedVoid();
  private long expiryNanos;

  public TimeoutExtensionRequester(EventLoop loop) {
    this.loop = loop;
    this.expiryNanos = loop.getMonotonicNanos();
  }

  /** Throws {@link WouldBlockException} until a heartbeat response has carried the announcement. */
  public void announceLongStep() {
    if (!isAnnouncing()) {
      delivery = Futures.sleep(loop, HEARTBEAT_TIMEOUT);
    }
    expiryNanos = loop.getMonotonicNanos() + ANNOUNCEMENT_DURATION.toNanos();
    if (!delivery.isDone()) {
      throw new WouldBlockException(delivery);
    }
  }

  /** Returns the grace period, or zero, for the heartbeat response that the current task sends. */
  public Duration reportGracePeriod() {
    if (!delivery.isDone()) {
      // The delay lets the response reach its socket first.
      loop.schedule(Duration.ofMillis(1), () -> delivery.complete(null));
    }
    return isAnnouncing() ? GRACE_PERIOD : Duration.ZERO;
  }

  private boolean isAnnouncing() {
    return expiryNanos - loop.getMonotonicNanos() > 0;
  }
}
