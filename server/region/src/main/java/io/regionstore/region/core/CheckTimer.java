package io.regionstore.region.core;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Runs a check of a host's regions after the events that can change its result, and otherwise only
 * every {@link #FALLBACK_INTERVAL}. See journal/decisions/lean-servers.md.
 */
public final class CheckTimer {
  /** A check's result while it has work in progress: it then runs again without an event. */
  public static final long WORK_PENDING = 0;

  /** Bounds the delay after changes that cause no event, such as an altered schema or expiry. */
  private static final Duration FALLBACK_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Duration delay;
  private final BooleanSupplier isActive;
  private final LongSupplier check;
  private boolean isScheduled;
  private long bytesUntilCheck;

  /**
   * Creates a timer that runs {@code check} once for all events within {@code delay}.
   *
   * @param check returns how many logged bytes call for the next check, or {@link #WORK_PENDING}
   */
  CheckTimer(EventLoop loop, Duration delay, BooleanSupplier isActive, LongSupplier check) {
    this.loop = loop;
    this.delay = delay;
    this.isActive = isActive;
    this.check = check;
  }

  void start() {
    PeriodicTasks.repeatAtInterval(loop, FALLBACK_INTERVAL, isActive, this::runCheck);
  }

  void recordWrite(int loggedBytes) {
    bytesUntilCheck -= loggedBytes;
    scheduleCheckIfDue();
  }

  void scheduleCheck() {
    if (!isScheduled) {
      isScheduled = true;
      loop.scheduleCoalesced(
          delay,
          () -> {
            isScheduled = false;
            runCheck();
          });
    }
  }

  private void runCheck() {
    if (!isScheduled && isActive.getAsBoolean()) {
      bytesUntilCheck = check.getAsLong();
      scheduleCheckIfDue();
    }
  }

  private void scheduleCheckIfDue() {
    if (bytesUntilCheck <= WORK_PENDING) {
      scheduleCheck();
    }
  }
}
