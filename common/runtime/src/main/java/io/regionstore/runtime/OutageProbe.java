package io.regionstore.runtime;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a call, and measures for how long it has failed or had no response. */
public final class OutageProbe {
  private static final Duration PROBE_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;

  /** When the first call since the last successful one started. */
  private OptionalLong outageStartNanos = OptionalLong.empty();

  public OutageProbe(EventLoop loop) {
    this.loop = loop;
  }

  /** Makes one {@code call} at a time while {@code isRunning}. */
  public void startProbing(BooleanSupplier isRunning, Supplier<CompletableFuture<?>> call) {
    PeriodicTasks.repeatWithDelay(
        loop,
        "an outage probe",
        () -> PROBE_DELAY,
        isRunning,
        () -> {
          outageStartNanos = OptionalLong.of(outageStartNanos.orElse(loop.getMonotonicNanos()));
          return Futures.awaitEnd(
              call.get().thenRun(() -> outageStartNanos = OptionalLong.empty()));
        });
  }

  /** Returns whether calls have been unsuccessful for over {@code duration}. */
  public boolean hasOutageLongerThan(Duration duration) {
    return outageStartNanos.isPresent()
        && loop.getMonotonicNanos() - outageStartNanos.getAsLong() > duration.toNanos();
  }
}
