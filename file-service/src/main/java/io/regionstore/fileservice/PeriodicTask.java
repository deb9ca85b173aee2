package io.regionstore.fileservice;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats an asynchronous task on the event loop, with a delay after the end of each run. */
final class PeriodicTask {
  private final EventLoop loop;
  private final String description;
  private final Supplier<Duration> delay;
  private final Supplier<CompletableFuture<?>> task;
  private boolean isStopped;

  PeriodicTask(
      EventLoop loop,
      String description,
      Supplier<Duration> delay,
      Supplier<CompletableFuture<?>> task) {
    this.loop = loop;
    this.description = description;
    this.delay = delay;
    this.task = task;
  }

  /** Runs the task now, and from then on until {@link #stop}. A failed run is logged. */
  void start() {
    if (!isStopped) {
      Futures.logFailure(
          Futures.completedVoid()
              .thenCompose(_ -> task.get())
              .whenComplete((value, failure) -> loop.schedule(delay.get(), this::start)),
          description);
    }
  }

  void stop() {
    isStopped = true;
  }
}
