package io.regionstore.fileservice;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
            .mapToObj(_ -> repeatWhile(loop, iterator::hasNext, () -> task.apply(iterator.next())))
            .toList());
  }

  /**
   * Completes once {@code requiredCount} of {@code calls} have succeeded. Fails with {@code
   * UNAVAILABLE} and the calls' messages once that is impossible.
   */
  public static CompletableFuture<Void> awaitQuorum(
      List<? extends CompletableFuture<?>> calls, int requiredCount, String description) {
    var quorum = new Quorum(calls.size() - requiredCount, requiredCount, description);
    quorum.checkCompletion();
    calls.forEach(call -> observe(call, (value, failure) -> quorum.addOutcome(failure)));
    return quorum.result;
  }

  /** Passes the value or the unwrapped failure of {@code future} to {@code observer}. */
  public static <T> void observe(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> observer) {
    Futures.logFailure(
        future.handle(
            (value, failure) -> {
              observer.accept(value, failure == null ? null : Futures.unwrap(failure));
              return observer;
            }),
        "a completion callback");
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
    observe(
        Futures.completedVoid().thenCompose(_ -> step.get()),
        (value, failure) -> {
          if (failure == null) {
            loop.execute(() -> runStep(loop, condition, step, result));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private static final class Quorum {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final List<String> failureMessages = new ArrayList<>();
    private final int toleratedFailureCount;
    private final String description;
    private int missingCount;

    Quorum(int toleratedFailureCount, int requiredCount, String description) {
      this.toleratedFailureCount = toleratedFailureCount;
      this.missingCount = requiredCount;
      this.description = description;
    }

    void addOutcome(@Nullable Throwable failure) {
      if (failure == null) {
        missingCount--;
      } else {
        failureMessages.add(String.valueOf(failure.getMessage()));
      }
      checkCompletion();
    }

    void checkCompletion() {
      if (missingCount <= 0) {
        result.complete(null);
      } else if (failureMessages.size() > toleratedFailureCount) {
        result.completeExceptionally(
            new StoreException(
                ErrorCode.UNAVAILABLE,
                "%s failed on too many file servers: %s".formatted(description, failureMessages)));
      }
    }
  }
}
