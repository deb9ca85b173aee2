package io.regionstore.storage;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Throttle;

/**
 * Chooses the bytes a second that all compactions together may append. The maximum is a fixed rate
 * plus a multiple of the recent flush rate. Compactions get a share of it that keeps them busy most
 * of the time, so that their work is spread out and no backlog remains. Owned by the event loop.
 */
final class CompactionPacer {
  /** Above the write amplification of {@link CompactionPolicy}. */
  private static final int FLUSH_RATE_FACTOR = 16;

  /** The time constant of the flush rate's moving average. */
  private static final double DECAY_SECONDS = 30;

  private static final double MIN_SHARE = 1.0 / 8;
  private static final double SHARE_GAIN_PER_BUSY_SECOND = 1.0 / 30;
  private static final double SHARE_LOSS_PER_IDLE_SECOND = 1.0 / 10;

  /** A busy compaction also has gaps between appends, in which it reads, merges and commits. */
  private static final double MAX_BUSY_GAP_SECONDS = 0.1;

  private final EventLoop loop;
  private final long baseBytesPerSecond;
  private final Throttle throttle;
  private double flushBytesPerSecond;
  private double share = MIN_SHARE;
  private long lastFlushNanos;
  private long lastAppendNanos;

  CompactionPacer(EventLoop loop, long baseBytesPerSecond) {
    this.loop = loop;
    this.baseBytesPerSecond = baseBytesPerSecond;
    throttle = new Throttle(loop, this::updateRate);
    lastFlushNanos = loop.getMonotonicNanos();
    lastAppendNanos = lastFlushNanos;
  }

  Throttle getThrottle() {
    return throttle;
  }

  void recordFlush(long fileBytes) {
    flushBytesPerSecond = getFlushBytesPerSecond() + fileBytes / DECAY_SECONDS;
    lastFlushNanos = loop.getMonotonicNanos();
  }

  /** Records an append, and returns the bytes a second for it. */
  private double updateRate() {
    double idleSeconds = Math.max(0, throttle.getIdleNanos() / 1e9 - MAX_BUSY_GAP_SECONDS);
    double busySeconds = getSecondsSince(lastAppendNanos) - idleSeconds;
    lastAppendNanos = loop.getMonotonicNanos();
    share += busySeconds * SHARE_GAIN_PER_BUSY_SECOND - idleSeconds * SHARE_LOSS_PER_IDLE_SECOND;
    share = Math.clamp(share, MIN_SHARE, 1);
    return share * (baseBytesPerSecond + FLUSH_RATE_FACTOR * getFlushBytesPerSecond());
  }

  private double getFlushBytesPerSecond() {
    return flushBytesPerSecond * StrictMath.exp(-getSecondsSince(lastFlushNanos) / DECAY_SECONDS);
  }

  private double getSecondsSince(long startNanos) {
    return (loop.getMonotonicNanos() - startNanos) / 1e9;
  }
}
