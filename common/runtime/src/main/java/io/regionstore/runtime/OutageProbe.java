package io.regionstore.runtime;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Repeats a call, and measures for how long it has failed or had no response. */
public final class OutageProbe {
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);

  /** Bounds the successful calls to one target at 500 a second. */
  private static final Duration DELAY_PER_CALLER = Duration.ofMillis(2);

  private final EventLoop loop;
  private final IntSupplier callerCount;

  /** When the first call since the last successful one started. */
  private OptionalLong outageStartNanos = OptionalLong.empty();

  public OutageProbe(EventLoop loop) {
    this(loop, () -> 1);
  }

  /** {@code callerCount} returns the number of probes that have the same target. */
  public OutageProbe(EventLoop loop, IntSupplier callerCount) {
    this.loop = loop;
    this.callerCount = callerCount;
  }

  /** Makes one {@code call} at a time while {@code isRunning}. */
  public void startProbing(BooleanSupplier isRunning, Supplier<CompletableFuture<?>> call) {
    PeriodicTasks.repeatWithDelay(
        loop,
        "an outage probe",
        this::computeDelay,
        isRunning,
        () -> {
          outageStartNanos = OptionalLong.of(outageStartNanos.orElse(loop.getMonotonicNanos()));
          return Futures.awaitEnd(
              call.get().thenRun(() -> outageStartNanos = OptionalLong.empty()));
        });
  }

  private Duration computeDelay() {
    Duration sharedDelay = DELAY_PER_CALLER.multipliedBy(callerCount.getAsInt());
    return outageStartNanos.isEmpty() && sharedDelay.compareTo(MIN_DELAY) > 0
        ? sharedDelay
        : MIN_DELAY;
  }

  /** Returns whether calls have been unsuccessful for over {@code duration}. */
  public boolean hasOutageLongerThan(Duration duration) {
    return outageStartNanos.isPresent()
        && loop.getMonotonicNanos() - outageStartNanos.getAsLong() > duration.toNanos();
  }
}
