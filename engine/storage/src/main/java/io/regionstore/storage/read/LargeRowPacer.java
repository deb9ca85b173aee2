package io.regionstore.storage.read;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;

/**
 * Keeps a pause between the large rows that the event loop assembles. Each takes it up to a few
 * tenths of a second, so several in succession would delay its heartbeats until the server is
 * declared dead. Confined to the event loop.
 */
public final class LargeRowPacer {
  private static final long PAUSE_NANOS_PER_BYTE = 4;
  private static final int MAX_WAITER_COUNT = 16;

  private final EventLoop eventLoop;
  private long pauseEndNanos;
  private int waiterCount;

  public LargeRowPacer(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.pauseEndNanos = eventLoop.getMonotonicNanos();
  }

  public void startPause(long assembledBytes) {
    pauseEndNanos = eventLoop.getMonotonicNanos() + PAUSE_NANOS_PER_BYTE * assembledBytes;
  }

  /** Throws {@code UNAVAILABLE} during a pause. */
  public void rejectDuringPause() {
    if (getRemainingNanos() > 0) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "the server is busy with other large rows");
    }
  }

  /** Throws {@link WouldBlockException} during a pause, which repeats the request after it. */
  void deferDuringPause() {
    if (waiterCount >= MAX_WAITER_COUNT) {
      rejectDuringPause();
    }
    long remainingNanos = getRemainingNanos();
    if (remainingNanos > 0) {
      waiterCount++;
      throw new WouldBlockException(
          Futures.sleep(eventLoop, Duration.ofNanos(remainingNanos)).thenRun(() -> waiterCount--));
    }
  }

  private long getRemainingNanos() {
    return pauseEndNanos - eventLoop.getMonotonicNanos();
  }
}
