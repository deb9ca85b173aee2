package io.regionstore.runtime;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Control flow for asynchronous code on an {@link EventLoop}. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);

  private Futures() {}

  /** Returns a future that has completed and has no value. */
  public static CompletableFuture<Void> completedVoid() {
    return CompletableFuture.allOf();
  }

  /** Returns a future that has failed with a {@link StoreException}. */
  public static <T> CompletableFuture<T> fail(ErrorCode code, String message) {
    return failedFuture(new StoreException(code, message));
  }

  /** Returns the failure that a dependent future wrapped, or {@code failure} itself. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Runs {@code action}, and turns an exception that it throws into a failed future. */
  public static <T> CompletableFuture<T> invoke(Supplier<CompletableFuture<T>> action) {
    try {
      return action.get();
    } catch (RuntimeException exception) {
      return failedFuture(exception);
    }
  }

  /** Starts {@code action} on {@code loop}. May be called from any thread. */
  public static <T> CompletableFuture<T> invokeOn(
      EventLoop loop, Supplier<CompletableFuture<T>> action) {
    return completedVoid().thenComposeAsync(unused -> action.get(), loop);
  }

  /** Runs {@code computation} on {@code pool}, and completes on {@code loop}. */
  public static <T> CompletableFuture<T> computeOn(
      Executor pool, EventLoop loop, Supplier<T> computation) {
    return CompletableFuture.supplyAsync(computation, pool)
        .whenCompleteAsync((value, failure) -> {}, loop);
  }

  /** As {@link #computeOn}, with the background executor. */
  public static <T> CompletableFuture<T> computeInBackground(
      Environment environment, Supplier<T> computation) {
    return computeOn(environment.getBackgroundExecutor(), environment.getEventLoop(), computation);
  }

  /** Completes {@code target} as {@code source} completes. */
  @SuppressWarnings("FutureReturnValueIgnored") // target receives the failure.
  public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            target.complete(value);
          } else {
            target.completeExceptionally(unwrap(failure));
          }
        });
  }

  /**
   * Ends a chain with one handler per outcome. {@code failureHandler} receives the unwrapped
   * failure of {@code source}, or what {@code valueHandler} throws.
   */
  public static <T> void handleOutcome(
      CompletableFuture<T> source, Consumer<T> valueHandler, Consumer<Throwable> failureHandler) {
    handleOutcome(
        source.thenAccept(valueHandler),
        (unused, failure) -> {
          if (failure != null) {
            failureHandler.accept(failure);
          }
        });
  }

  /** Ends a chain with one handler, which receives the value or else the unwrapped failure. */
  public static <T> void handleOutcome(
      CompletableFuture<T> source, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    logFailure(
        source.handle(
            (value, failure) -> {
              handler.accept(value, failure == null ? null : unwrap(failure));
              return handler;
            }),
        "an outcome handler");
  }

  /** Ends a chain whose result nobody awaits. Logs a defect with its stack trace. */
  public static void logFailure(CompletableFuture<?> future, String description) {
    future.exceptionally(
        failure -> {
          if (StoreException.getCode(failure) == ErrorCode.INTERNAL) {
            LOGGER.error("{} failed", description, unwrap(failure));
          } else {
            LOGGER.info("{} failed: {}", description, unwrap(failure).getMessage());
          }
          return null;
        });
  }

  /** Completes when all {@code futures} have, and fails if any of them failed. */
  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** As {@link #awaitAll}, with the results in the order of {@code futures}. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return awaitAll(futures)
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes normally when {@code future} completes, whether or not that fails. */
  public static CompletableFuture<Void> awaitEnd(CompletableFuture<?> future) {
    return future.handle((value, failure) -> true).thenAccept(unused -> {});
  }

  /** Completes after {@code duration}. */
  public static CompletableFuture<Void> sleep(EventLoop loop, Duration duration) {
    var timer = new CompletableFuture<Void>();
    loop.schedule(duration, () -> timer.complete(null));
    return timer;
  }

  /** Repeats {@code attempt}, with backoff and jitter, for as long as its failure is retryable. */
  public static <T> CompletableFuture<T> retry(
      Environment environment,
      Predicate<Throwable> isRetryable,
      Supplier<CompletableFuture<T>> attempt) {
    var result = new CompletableFuture<T>();
    runAttempt(environment, isRetryable, attempt, FIRST_RETRY_DELAY.toNanos(), result);
    return result;
  }

  /** As {@link #retry}, but passes on any failure that occurs after {@code timeout}. */
  public static <T> CompletableFuture<T> retryFor(
      Environment environment,
      Duration timeout,
      Predicate<Throwable> isRetryable,
      Supplier<CompletableFuture<T>> attempt) {
    EventLoop loop = environment.getEventLoop();
    long startNanos = loop.getMonotonicNanos();
    return retry(
        environment,
        failure ->
            isRetryable.test(failure) && loop.getMonotonicNanos() - startNanos < timeout.toNanos(),
        attempt);
  }

  /** Returns whether repeating an idempotent operation can overcome {@code failure}. */
  public static boolean isTransient(Throwable failure) {
    return switch (StoreException.getCode(failure)) {
      case UNAVAILABLE, CONNECTION_REFUSED, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // result receives the failure.
  private static <T> void runAttempt(
      Environment environment,
      Predicate<Throwable> isRetryable,
      Supplier<CompletableFuture<T>> attempt,
      long delayNanos,
      CompletableFuture<T> result) {
    invoke(attempt)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (!isRetryable.test(failure)) {
                result.completeExceptionally(unwrap(failure));
              } else {
                long nextDelayNanos = Math.min(2 * delayNanos, MAX_RETRY_DELAY.toNanos());
                environment
                    .getEventLoop()
                    .schedule(
                        Duration.ofNanos(
                            environment.getRandom().nextLong(delayNanos / 2, delayNanos)),
                        () ->
                            runAttempt(environment, isRetryable, attempt, nextDelayNanos, result));
              }
            });
  }
}
