package io.regionstore.runtime;

import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Repetition and quorums of asynchronous calls. */
public final class AsyncLoops {
  private AsyncLoops() {}

  /** Runs {@code step} while {@code condition} holds. The stack does not grow with the steps. */
  public static CompletableFuture<Void> repeatWhile(
      EventLoop loop, BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    var result = new CompletableFuture<Void>();
    runStep(loop, condition, step, result);
    return result;
  }

  /**
   * Applies {@code task} to {@code items} in order, at most {@code maxRunningCount} at a time.
   * Other work runs on the loop between tasks, however many items there are.
   */
  public static <T> CompletableFuture<Void> forEach(
      EventLoop loop,
      Collection<T> items,
      int maxRunningCount,
      Function<T, CompletableFuture<?>> task) {
    Iterator<T> iterator = items.iterator();
    return Futures.awaitAll(
        IntStream.range(0, Math.min(maxRunningCount, items.size()))
            .mapToObj(
                unused -> repeatWhile(loop, iterator::hasNext, () -> task.apply(iterator.next())))
            .toList());
  }

  private static void runStep(
      EventLoop loop,
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> result) {
    if (!condition.getAsBoolean()) {
      result.complete(null);
      return;
    }
    Futures.handleOutcome(
        Futures.completedVoid().thenCompose(unused -> step.get()),
        (value, failure) -> {
          if (failure == null) {
            loop.execute(() -> runStep(loop, condition, step, result));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }
}
