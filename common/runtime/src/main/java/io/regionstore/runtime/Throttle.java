package io.regionstore.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/** Paces transfers to a mean rate. Owned by the event loop. */
public final class Throttle {
  private final EventLoop loop;
  private final DoubleSupplier bytesPerSecond;
  private long nextPermitNanos;

  public Throttle(EventLoop loop, long bytesPerSecond) {
    this(loop, () -> bytesPerSecond);
  }

  /** Asks {@code bytesPerSecond} for the rate of each transfer. It may return infinity. */
  public Throttle(EventLoop loop, DoubleSupplier bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.nextPermitNanos = loop.getMonotonicNanos();
  }

  public static Throttle createUnlimited(EventLoop loop) {
    return new Throttle(loop, () -> Double.POSITIVE_INFINITY);
  }

  /**
   * Returns whether the present rate is infinite, as it is while something waits for the transfers.
   */
  public boolean isUnlimited() {
    return Double.isInfinite(bytesPerSecond.getAsDouble());
  }

  /** Completes, in a later turn of the loop, when a transfer of {@code byteCount} may start. */
  public CompletableFuture<Void> awaitPermit(int byteCount) {
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = Math.max(0, nextPermitNanos - nowNanos);
    nextPermitNanos =
        nowNanos + delayNanos + (long) (1e9 * byteCount / bytesPerSecond.getAsDouble());
    return Futures.sleep(loop, Duration.ofNanos(delayNanos));
  }
}
