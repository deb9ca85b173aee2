package io.regionstore.security;

import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the stored policy, periodically and on demand. Reads are linearizable, and the one that
 * started last wins. So no version is compared, and a return to a copy of the coordinators needs no
 * special case.
 */
final class PolicyReader implements PolicyRefresher {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolicyReader.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_READ_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final PolicyStore store;
  private final Duration refreshInterval;
  private final Consumer<Policy> listener;
  private final AtomicLong readCount = new AtomicLong();

  /** When the read whose result is in force started. */
  private volatile long adoptedReadNanos;

  // Confined to the event loop.

  private long adoptedReadNumber;
  private boolean isFailing;
  private CompletableFuture<?> sharedRead = Futures.completedVoid();
  private @Nullable CompletableFuture<?> queuedRead;

  PolicyReader(
      EventLoop loop, PolicyStore store, Duration refreshInterval, Consumer<Policy> listener) {
    this.loop = loop;
    this.store = store;
    this.refreshInterval = refreshInterval;
    this.listener = listener;
  }

  /** Called on the loop. */
  void start() {
    PeriodicTasks.repeatWithDelay(
        loop,
        "refreshing the rights",
        () -> isFailing ? RETRY_DELAY : refreshInterval,
        () -> true,
        () -> Futures.awaitEnd(readPolicy()));
  }

  /**
   * Returns whether a periodic read is overdue, as after a pause or in a partition. Thread-safe.
   */
  boolean isOutdated() {
    return loop.getMonotonicNanos() - adoptedReadNanos
        > refreshInterval.plus(MAX_READ_DELAY).toNanos();
  }

  @Override
  public CompletableFuture<Void> refreshPolicy(ProcessContext context) {
    return readPolicy(new PolicyStore(context.coordinationStore()))
        .thenRun(() -> {})
        .whenCompleteAsync((_, _) -> {}, context.environment().getEventLoop());
  }

  /**
   * As {@link #refreshPolicy}, but concurrent requests share a read, so that clients cannot
   * overload the coordinators. Fails with {@code UNAVAILABLE}, at the latest after {@code timeout}.
   * Thread-safe.
   */
  CompletableFuture<Void> refreshForRequest(Duration timeout) {
    var result = new CompletableFuture<Void>();
    Runnable failRequest =
        () ->
            result.completeExceptionally(
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "the server cannot read the rights from the coordinators"));
    loop.execute(
        () -> {
          EventLoop.ScheduledTask timer = loop.schedule(timeout, failRequest);
          Futures.handleOutcome(
              joinNextRead().whenComplete((_, _) -> timer.cancel()),
              _ -> result.complete(null),
              _ -> failRequest.run());
        });
    return result;
  }

  /** Called on the loop. */
  CompletableFuture<Policy> readPolicy() {
    return readPolicy(store);
  }

  /** Called on the loop of {@code source}. */
  private CompletableFuture<Policy> readPolicy(PolicyStore source) {
    long readNumber = readCount.incrementAndGet();
    long startNanos = loop.getMonotonicNanos();
    return source
        .readPolicy()
        .whenCompleteAsync(
            (policy, failure) -> {
              if (failure != null && !isFailing) {
                LOGGER.warn("Cannot refresh the rights: {}", Futures.unwrap(failure).getMessage());
              }
              isFailing = failure != null;
              if (failure == null && readNumber > adoptedReadNumber) {
                listener.accept(policy);
                adoptedReadNumber = readNumber;
                adoptedReadNanos = startNanos;
              }
            },
            loop);
  }

  private CompletableFuture<?> joinNextRead() {
    if (queuedRead != null) {
      return queuedRead;
    }
    if (sharedRead.isDone()) {
      sharedRead = readPolicy();
      return sharedRead;
    }
    queuedRead =
        Futures.awaitEnd(sharedRead)
            .thenCompose(
                _ -> {
                  queuedRead = null;
                  return joinNextRead();
                });
    return queuedRead;
  }
}
