package io.regionstore.client.internal.routing;

/**
 * An adaptive limit on the bytes of outstanding calls. In each round trip it is multiplied by the
 * target latency over the observed latency, but at most doubled. So a backlog waits in the client,
 * where it can expire at no cost to the server. See journal/decisions/overload.md.
 */
final class SendWindow {
  static final long INITIAL_LIMIT_BYTES = 2 << 20;
  private static final long MIN_LIMIT_BYTES = 16 << 10;

  /** Below the capacity of a connection's send queue, and of a server's queue for a table. */
  private static final long MAX_LIMIT_BYTES = 24 << 20;

  private static final double MIN_GROWTH = -0.5;
  private static final double MAX_GROWTH = 1;

  private long limitBytes = INITIAL_LIMIT_BYTES;
  private long usedBytes;
  private double lastLatencyRatio;

  /** A call of any size may be sent while this is true. */
  boolean hasCapacity() {
    return usedBytes < limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /**
   * Returns the latency of the call that ended last, divided by its target latency, or 1 if it was
   * rejected.
   */
  double getLastLatencyRatio() {
    return lastLatencyRatio;
  }

  void acquireBytes(Call<?> call) {
    usedBytes += call.sizeBytes;
    call.windowBytesAtSend = usedBytes;
  }

  void releaseBytes(long sizeBytes) {
    usedBytes -= sizeBytes;
  }

  /** Adapts the limit to a call that has ended, before its bytes are released. */
  void recordLatency(Call<?> call, long latencyNanos) {
    lastLatencyRatio = (double) Math.max(1, latencyNanos) / call.targetLatencyNanos;
    double growth = 1 / lastLatencyRatio - 1;
    if (growth < MIN_GROWTH) {
      // Little's law gives the limit at once. Halving would take several long round trips.
      limitBytes =
          Math.min(limitBytes, (long) (Math.max(usedBytes, call.windowBytesAtSend) * (1 + growth)));
      limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
      return;
    }
    // Small windows grow faster, so that the clients of a server converge to equal shares.
    growth += Math.sqrt((double) MIN_LIMIT_BYTES / limitBytes);
    // A mostly unused window is no evidence that a larger one would be safe.
    if (growth < 0 || limitBytes < Math.max(INITIAL_LIMIT_BYTES, 2 * usedBytes)) {
      adjustLimit(call.sizeBytes, Math.min(MAX_GROWTH, growth));
    }
  }

  /** Adapts the limit to a call that an overloaded server has rejected. */
  void recordRejection(long sizeBytes) {
    lastLatencyRatio = 1;
    limitBytes = Math.min(limitBytes, 2 * usedBytes);
    adjustLimit(sizeBytes, MIN_GROWTH);
  }

  private void adjustLimit(long sizeBytes, double growth) {
    long adjustedBytes = limitBytes + (long) (sizeBytes * growth);
    limitBytes = Math.min(MAX_LIMIT_BYTES, Math.max(MIN_LIMIT_BYTES, adjustedBytes));
  }
}
