package io.regionstore.rpc;

import java.time.Duration;

/**
 * A lower bound on how far a server's monotonic clock is ahead of this process's. The server uses
 * it to compute the age of a request, and so never underestimates that by more than the clocks'
 * drift within {@link #MAX_AGE_NANOS}.
 */
final class PeerClock {
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(60).toNanos();

  private long offsetNanos = Long.MIN_VALUE;
  private long probeStartNanos;
  private long measuredNanos;
  private boolean isValid;
  private boolean isProbing;

  boolean hasOffset(long nowNanos) {
    return isValid && nowNanos - measuredNanos < MAX_AGE_NANOS;
  }

  /** Returns whether the caller must send a probe. */
  boolean tryStartProbe(long nowNanos) {
    if (isProbing || (isValid && nowNanos - measuredNanos < REFRESH_INTERVAL_NANOS)) {
      return false;
    }
    isProbing = true;
    probeStartNanos = nowNanos;
    return true;
  }

  /** Returns the new offset. A slow probe leaves an earlier one that lies within its bounds. */
  long updateOffset(long peerNanos, long nowNanos) {
    offsetNanos =
        Math.min(Math.max(offsetNanos, peerNanos - nowNanos), peerNanos - probeStartNanos);
    return offsetNanos;
  }

  void finishProbe() {
    isProbing = false;
    isValid = true;
    measuredNanos = probeStartNanos;
  }

  void invalidateOffset() {
    isValid = false;
  }
}
