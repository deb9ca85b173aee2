package io.regionstore.region;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous tasks one after another, in the order of their submission. */
final class SerialExecutor {
  private final EventLoop loop;
  private CompletableFuture<?> lastTask = Futures.completedVoid();

  SerialExecutor(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts {@code task} when the one before has ended, whether or not that one failed. */
  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        Futures.awaitEnd(lastTask).thenComposeAsync(_ -> task.get(), loop);
    lastTask = result;
    return result;
  }
}
