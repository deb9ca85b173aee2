package io.regionstore.fileservice;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Paces transfers to a mean rate. */
final class Throttle {
  private final EventLoop loop;
  private final long bytesPerSecond;
  private long nextPermitNanos;

  Throttle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.nextPermitNanos = loop.getMonotonicNanos();
  }

  /** Completes, in a later turn of the loop, when a transfer of {@code byteCount} may start. */
  CompletableFuture<Void> awaitPermit(int byteCount) {
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = Math.max(0, nextPermitNanos - nowNanos);
    nextPermitNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return Futures.sleep(loop, Duration.ofNanos(delayNanos));
  }
}
