package io.regionstore.protocol;

import java.util.function.LongSupplier;

/**
 * Detects a forward jump of this machine's wall clock that no vote has covered yet.
 *
 * <p>Cluster time advances with the monotonic clock, which omits a suspend or a pause of the
 * machine. Only the clocks of the other hosts distinguish that from an error of the wall clock, so
 * cluster time may be behind by the jump until a vote on readings that follow it.
 */
public final class WallClockJumpDetector {
  private final LongSupplier wallClockMicros;
  private final LongSupplier monotonicNanos;

  // Each offset is the wall clock minus the monotonic clock.
  private long votedOffsetMicros;
  private long observedOffsetMicros;

  /** The monotonic time since which the offset has been {@link #observedOffsetMicros}. */
  private long observedSinceMicros;

  public WallClockJumpDetector(LongSupplier wallClockMicros, LongSupplier monotonicNanos) {
    this.wallClockMicros = wallClockMicros;
    this.monotonicNanos = monotonicNanos;
    votedOffsetMicros = readOffsetMicros();
    observedOffsetMicros = votedOffsetMicros;
    observedSinceMicros = monotonicNanos.getAsLong() / 1_000;
  }

  /** Returns the size of the jump, or 0. */
  public long measureJumpMicros() {
    return computeJumpMicros(readOffsetMicros());
  }

  /**
   * As {@link #measureJumpMicros}, for a caller that has read the wall and then monotonic clock.
   */
  public long computeJumpMicros(long offsetMicros) {
    return ClusterTimes.filterForwardStep(offsetMicros - votedOffsetMicros);
  }

  /** Records a vote whose readings all follow the monotonic time {@code startMicros}. */
  public void recordVote(long startMicros) {
    long offsetMicros = readOffsetMicros();
    if (ClusterTimes.isStep(offsetMicros - observedOffsetMicros)) {
      observedSinceMicros = monotonicNanos.getAsLong() / 1_000;
    }
    observedOffsetMicros = offsetMicros;
    if (startMicros >= observedSinceMicros
        || !ClusterTimes.isStep(offsetMicros - votedOffsetMicros)) {
      votedOffsetMicros = offsetMicros;
    }
  }

  /** With this order of the readings, a pause between them is no forward jump. */
  private long readOffsetMicros() {
    return wallClockMicros.getAsLong() - monotonicNanos.getAsLong() / 1_000;
  }
}
