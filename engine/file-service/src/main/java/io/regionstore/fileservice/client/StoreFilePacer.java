package io.regionstore.fileservice.client;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Slows one client's flushes and compactions to the rate of one file server, so that overload costs
 * no file its third replica. Owned by the event loop.
 *
 * <p>The backlog is the bytes of all store file appends that the server has not acknowledged, those
 * of sealed files included. A server that syncs less than the minimum rate while writers wait may
 * have failed, so they ignore it for {@link #SUSPENSION}. If the other replicas are much faster, it
 * then lags until its replicas are dropped.
 */
final class StoreFilePacer {
  private static final long MAX_BACKLOG_BYTES = 8 << 20;
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration SUSPENSION = Duration.ofSeconds(2);

  private enum State {
    IDLE,
    /** Writers may be waiting, and the end of the interval is scheduled. */
    MEASURING,
    SUSPENDED
  }

  /**
   * A permit that is granted when the server has acknowledged {@code acknowledgedBytes} in total.
   */
  private record Waiter(long acknowledgedBytes, CompletableFuture<Void> permit) {}

  private final EventLoop loop;
  private final long minBytesPerInterval;

  /** At most one element for each append in progress. */
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  private State state = State.IDLE;
  private long sentBytes;
  private long acknowledgedBytes;
  private long syncedBytes;
  private long lastRequiredBytes;

  StoreFilePacer(EventLoop loop, long minBytesPerSecond) {
    this.loop = loop;
    this.minBytesPerInterval = minBytesPerSecond * INTERVAL.toSeconds();
  }

  /** Returns whether the server keeps up. A suspended one has capacity after each large commit. */
  boolean isKeepingUp() {
    return state != State.SUSPENDED && hasCapacity();
  }

  private boolean hasCapacity() {
    return sentBytes - acknowledgedBytes <= MAX_BACKLOG_BYTES;
  }

  /** Counts {@code length} bytes as backlog until {@code call} ends. */
  void trackAppend(int length, CompletableFuture<?> call) {
    sentBytes += length;
    Futures.handleOutcome(
        call,
        (_, failure) -> {
          acknowledgedBytes += length;
          syncedBytes += failure == null ? length : 0;
          grantPermitsThrough(acknowledgedBytes);
        });
  }

  /** Completes when a writer that has appended {@code length} bytes may continue. Never fails. */
  CompletableFuture<Void> awaitPermit(int length) {
    if (state == State.SUSPENDED || hasCapacity()) {
      return Futures.completedVoid();
    }
    // A suspension can leave a large backlog. Writers get half of the server's rate while it
    // drains.
    lastRequiredBytes =
        Math.min(
            sentBytes - MAX_BACKLOG_BYTES,
            Math.max(lastRequiredBytes, acknowledgedBytes) + 2L * length);
    var waiter = new Waiter(lastRequiredBytes, new CompletableFuture<>());
    waiters.add(waiter);
    if (state == State.IDLE) {
      startInterval();
    }
    return waiter.permit();
  }

  private void startInterval() {
    state = State.MEASURING;
    long startBytes = syncedBytes;
    loop.schedule(INTERVAL, () -> endInterval(syncedBytes - startBytes));
  }

  private void endInterval(long intervalBytes) {
    if (waiters.isEmpty()) {
      state = State.IDLE;
    } else if (intervalBytes >= minBytesPerInterval) {
      startInterval();
    } else {
      state = State.SUSPENDED;
      loop.schedule(SUSPENSION, () -> state = State.IDLE);
      lastRequiredBytes = 0;
      grantPermitsThrough(Long.MAX_VALUE);
    }
  }

  private void grantPermitsThrough(long bytes) {
    while (!waiters.isEmpty() && waiters.element().acknowledgedBytes() <= bytes) {
      CompletableFuture<Void> permit = waiters.remove().permit();
      // A call can fail at once, while its writer is still sending the chunk to other replicas.
      loop.execute(() -> permit.complete(null));
    }
  }
}
