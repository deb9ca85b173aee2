package io.regionstore.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@link ChangeReader} for the gateway, which needs a token after each change. */
@InternalApi
public interface ChangePageReader {
  Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** Polls are due at multiples of the interval, so that those for one server share a request. */
  static Duration computePollDelay(long nowNanos) {
    return POLL_INTERVAL.minusNanos(Math.floorMod(nowNanos, POLL_INTERVAL.toNanos()));
  }

  /**
   * As {@link ChangeReader#readNextBatch}. The pages have disjoint key ranges. There may be none
   * after a page was discarded.
   */
  CompletableFuture<List<ChangeStreamPage>> readNextPages();
}
