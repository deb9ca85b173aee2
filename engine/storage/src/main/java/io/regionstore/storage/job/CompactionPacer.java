package io.regionstore.storage.job;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.policy.CompactionPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Chooses the bytes a second that all compactions together may append, so that a server's flushes
 * and compactions add up to an even load. Compactions follow the flush rate between flushes, and
 * drain their backlog over a fixed time. See journal/decisions/compaction-pacing.md. Owned by the
 * event loop.
 */
public final class CompactionPacer {
  /** The time constant of the flush rate's moving average, and of a backlog's decay. */
  private static final double DECAY_SECONDS = 20;

  /** Flushes run a third of the time, so this covers a write amplification of 4/3. */
  private static final int USUAL_FLUSH_RATE_FACTOR = 2;

  /** Above the write amplification of {@link CompactionPolicy}. */
  private static final int MAX_FLUSH_RATE_FACTOR = 16;

  private static final double MIN_BASE_RATE_SHARE = 1.0 / 8;

  /** Below this flush rate, further rewrites do not compete with ingest for the disks. */
  private static final double BUSY_FLUSH_BYTES_PER_SECOND = 1 << 20;

  /** Twice the longest default group commit interval. See journal/decisions/peak-rate.md. */
  private static final Duration MAX_LOG_DELAY = Duration.ofMillis(8);

  private static final Duration PAUSE = Duration.ofMillis(5);
  private static final int MAX_PAUSES_PER_STEP = 10;

  /** The share of time that all pauses together may take, so that a slow log starves no job. */
  private static final double MAX_PAUSE_SHARE = 0.5;

  private static final Duration MAX_PAUSE_BUDGET = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Supplier<Long> baseBytesPerSecond;
  private final Throttle throttle;
  private double flushBytesPerSecond;
  private long lastFlushNanos;
  private int runningFlushCount;
  private long backlogBytes;
  private LongSupplier logDelayNanos = () -> 0;
  private double pauseBudgetNanos;
  private long lastBudgetUpdateNanos;

  public CompactionPacer(EventLoop loop, Supplier<Long> baseBytesPerSecond) {
    this.loop = loop;
    this.baseBytesPerSecond = baseBytesPerSecond;
    throttle = new Throttle(loop, this::getBytesPerSecond);
    lastBudgetUpdateNanos = loop.getMonotonicNanos();
    lastFlushNanos = loop.getMonotonicNanos();
  }

  public Throttle getThrottle() {
    return throttle;
  }

  public boolean isBusy() {
    return getFlushBytesPerSecond() > BUSY_FLUSH_BYTES_PER_SECOND;
  }

  public void setBacklog(long backlogBytes) {
    this.backlogBytes = backlogBytes;
  }

  public void setLogDelaySource(LongSupplier logDelayNanos) {
    this.logDelayNanos = logDelayNanos;
  }

  /** Completes when a compaction may run its next step. It pauses while the log is delayed. */
  public CompletableFuture<Void> awaitStepPermit() {
    return pauseWhileLogIsDelayed(MAX_PAUSES_PER_STEP);
  }

  public void recordFlushStart() {
    runningFlushCount++;
  }

  public void recordFlushEnd(long fileBytes) {
    runningFlushCount--;
    flushBytesPerSecond = getFlushBytesPerSecond() + fileBytes / DECAY_SECONDS;
    lastFlushNanos = loop.getMonotonicNanos();
  }

  private CompletableFuture<Void> pauseWhileLogIsDelayed(int maxPauseCount) {
    if (maxPauseCount == 0
        || logDelayNanos.getAsLong() <= MAX_LOG_DELAY.toNanos()
        || backlogBytes == Long.MAX_VALUE
        || !isBusy()
        || !trySpendPauseBudget()) {
      return Futures.completedVoid();
    }
    return Futures.sleep(loop, PAUSE).thenCompose(_ -> pauseWhileLogIsDelayed(maxPauseCount - 1));
  }

  private boolean trySpendPauseBudget() {
    long nowNanos = loop.getMonotonicNanos();
    pauseBudgetNanos =
        Math.min(
            (double) MAX_PAUSE_BUDGET.toNanos(),
            pauseBudgetNanos + MAX_PAUSE_SHARE * (nowNanos - lastBudgetUpdateNanos));
    lastBudgetUpdateNanos = nowNanos;
    if (pauseBudgetNanos < PAUSE.toNanos()) {
      return false;
    }
    pauseBudgetNanos -= PAUSE.toNanos();
    return true;
  }

  private double getBytesPerSecond() {
    double flushRate = getFlushBytesPerSecond();
    long baseRate = baseBytesPerSecond.get();
    return Math.clamp(
        backlogBytes / DECAY_SECONDS
            + (runningFlushCount > 0 ? 0 : USUAL_FLUSH_RATE_FACTOR * flushRate),
        MIN_BASE_RATE_SHARE * baseRate,
        baseRate + MAX_FLUSH_RATE_FACTOR * flushRate);
  }

  private double getFlushBytesPerSecond() {
    double elapsedSeconds = (loop.getMonotonicNanos() - lastFlushNanos) / 1e9;
    return flushBytesPerSecond * StrictMath.exp(-elapsedSeconds / DECAY_SECONDS);
  }
}
