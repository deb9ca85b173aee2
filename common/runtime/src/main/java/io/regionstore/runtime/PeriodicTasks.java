package io.regionstore.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Repeats tasks on an {@link EventLoop}. A repetition ends the first time that {@code isActive} is
 * false when a run is due.
 */
public final class PeriodicTasks {
  private PeriodicTasks() {}

  /** Runs {@code task} after each {@code interval}, even if an earlier run has thrown. */
  public static void repeatAtInterval(
      EventLoop loop, Duration interval, BooleanSupplier isActive, Runnable task) {
    loop.scheduleCoalesced(
        interval,
        () -> {
          if (isActive.getAsBoolean()) {
            repeatAtInterval(loop, interval, isActive, task);
            task.run();
          }
        });
  }

  /**
   * Runs the asynchronous {@code task} now, and again {@code delay} after each of its successes or
   * failures, so that runs never overlap. Logs a failure with {@code description} while active.
   */
  public static void repeatWithDelay(
      EventLoop loop,
      String description,
      Supplier<Duration> delay,
      BooleanSupplier isActive,
      Supplier<CompletableFuture<?>> task) {
    if (!isActive.getAsBoolean()) {
      return;
    }
    CompletableFuture<?> run = Futures.completedVoid().thenCompose(unused -> task.get());
    Futures.logFailure(
        Futures.awaitEnd(run)
            .thenRun(
                () -> {
                  if (isActive.getAsBoolean()) {
                    Futures.logFailure(run, description);
                    loop.schedule(
                        delay.get(),
                        () -> repeatWithDelay(loop, description, delay, isActive, task));
                  }
                }),
        "scheduling the next run of " + description);
  }
}
