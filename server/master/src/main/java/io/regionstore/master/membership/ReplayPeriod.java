package io.regionstore.master.membership;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The time in which replays, and their clients' backlog, distort the servers' latencies and rates.
 * See journal/decisions/incident-feedback.md.
 */
public final class ReplayPeriod {
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(10);

  /** A replayed region's rate is unknown at first, and then includes its backlog. */
  private static final Duration UNRELIABLE_LOAD_DURATION = Duration.ofSeconds(4);

  /** A region that never opens must not suspend balancing indefinitely. */
  private static final Duration MAX_REPLAY_DURATION = Duration.ofSeconds(30);

  private final LongSupplier getNowNanos;
  private long lastTakeoverNanos;
  private long lastReplayNanos;
  private long lastBulkTakeoverNanos;

  /** The start of a term counts as a takeover once a server reports a replay. */
  ReplayPeriod(LongSupplier getNowNanos) {
    this.getNowNanos = getNowNanos;
    lastTakeoverNanos = getNowNanos.getAsLong();
    lastReplayNanos = lastTakeoverNanos - BACKLOG_DURATION.toNanos();
    lastBulkTakeoverNanos = lastTakeoverNanos - MAX_REPLAY_DURATION.toNanos();
  }

  /** Records that the regions of a dead server need several takeovers. */
  public void recordBulkTakeover() {
    lastBulkTakeoverNanos = getNowNanos.getAsLong();
    recordTakeover();
  }

  /**
   * Records that a new owner has claimed a recovered region. A bulk takeover lasts while they do.
   */
  public void recordClaim() {
    if (isBulkTakeoverActive()) {
      recordBulkTakeover();
    }
  }

  public boolean isBulkTakeoverActive() {
    return isActive()
        && getNowNanos.getAsLong() - lastBulkTakeoverNanos < MAX_REPLAY_DURATION.toNanos();
  }

  void recordTakeover() {
    lastTakeoverNanos = getNowNanos.getAsLong();
    recordRunningReplay();
  }

  public void recordRunningReplay() {
    long nowNanos = getNowNanos.getAsLong();
    if (nowNanos - lastTakeoverNanos < MAX_REPLAY_DURATION.toNanos()) {
      lastReplayNanos = nowNanos;
    }
  }

  public boolean isActive() {
    return getNowNanos.getAsLong() - lastReplayNanos < BACKLOG_DURATION.toNanos();
  }

  public boolean isBalancingSuspended() {
    return getNowNanos.getAsLong() - lastReplayNanos < UNRELIABLE_LOAD_DURATION.toNanos();
  }
}
