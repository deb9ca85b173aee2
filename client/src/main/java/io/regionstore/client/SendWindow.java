package io.regionstore.client;

/**
 * An adaptive limit on the bytes of unanswered calls. In each round trip it is multiplied by the
 * target latency over the observed latency, but at most doubled or halved. So a backlog waits in
 * the client, where it can expire at no cost to the server. See journal/overload.md.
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

  /** A call of any size may be sent while this is true. */
  boolean hasCapacity() {
    return usedBytes < limitBytes;
  }

  void acquireBytes(long sizeBytes) {
    usedBytes += sizeBytes;
  }

  void releaseBytes(long sizeBytes) {
    usedBytes -= sizeBytes;
  }

  /** Adapts the limit to a call that has ended, before its bytes are released. */
  void recordLatency(long sizeBytes, long latencyNanos, long targetLatencyNanos) {
    double growth = (double) targetLatencyNanos / Math.max(1, latencyNanos) - 1;
    // A mostly unused window is no evidence that a larger one would be safe.
    if (growth < 0 || limitBytes < Math.max(INITIAL_LIMIT_BYTES, 2 * usedBytes)) {
      adjustLimit(sizeBytes, Math.min(MAX_GROWTH, Math.max(MIN_GROWTH, growth)));
    }
  }

  /** Adapts the limit to a call that an overloaded server has rejected. */
  void recordRejection(long sizeBytes) {
    limitBytes = Math.min(limitBytes, 2 * usedBytes);
    adjustLimit(sizeBytes, MIN_GROWTH);
  }

  private void adjustLimit(long sizeBytes, double growth) {
    long adjustedBytes = limitBytes + (long) (sizeBytes * growth);
    limitBytes = Math.min(MAX_LIMIT_BYTES, Math.max(MIN_LIMIT_BYTES, adjustedBytes));
  }
}
