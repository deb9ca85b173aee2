package io.regionstore.regionserver;

import io.regionstore.protocol.HeartbeatRequest;
import java.util.function.LongSupplier;

/**
 * A region server's copy of cluster time: the monotonic clock plus an offset from the heartbeats.
 *
 * <p>A delayed heartbeat carries a time that is behind, and would reveal expired cells. So the
 * offset rises at once, but falls only to the maximum over a whole window of heartbeats.
 */
final class ClockReplica {
  private static final long WINDOW_MICROS = 500_000;
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final LongSupplier monotonicNanos;
  private long offsetMicros = NO_OFFSET;
  private long windowMaxOffsetMicros = NO_OFFSET;
  private long windowStartMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  ClockReplica(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Returns the cluster time, or 0, which clients ignore, until a heartbeat has carried one. */
  long getTimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + offsetMicros;
  }

  /** Returns how far {@link #getTimeMicros} can be behind. It stays 0 once a time was confirmed. */
  long getMaxLagMicros() {
    return maxLagMicros;
  }

  void applyHeartbeat(HeartbeatRequest heartbeat) {
    if (heartbeat.getClusterTimeMicros() == 0) {
      return;
    }
    long nowMicros = getMonotonicMicros();
    long receivedOffsetMicros = heartbeat.getClusterTimeMicros() - nowMicros;
    offsetMicros = Math.max(offsetMicros, receivedOffsetMicros);
    maxLagMicros = Math.min(maxLagMicros, heartbeat.getMaxClusterTimeLagMicros());
    if (heartbeat.getIsClusterTimeLowerBound()) {
      return;
    }
    if (windowMaxOffsetMicros == NO_OFFSET) {
      windowStartMicros = nowMicros;
    }
    windowMaxOffsetMicros = Math.max(windowMaxOffsetMicros, receivedOffsetMicros);
    if (nowMicros - windowStartMicros >= WINDOW_MICROS) {
      offsetMicros = windowMaxOffsetMicros;
      windowMaxOffsetMicros = NO_OFFSET;
    }
  }

  private long getMonotonicMicros() {
    return monotonicNanos.getAsLong() / 1_000;
  }
}
