package io.regionstore.master.term;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PendingFutures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifetime of one claim to be the active master. All of its work stops when it ends. */
public final class MasterTerm {
  /** Master incarnation ids lie above this, and region server ids far below. */
  public static final long INCARNATION_ID_BASE = 1L << 48;

  private static final Logger LOGGER = LoggerFactory.getLogger(MasterTerm.class);

  private final ProcessContext context;
  private final long number;
  private final Deque<Runnable> cleanups = new ArrayDeque<>();
  private final PendingFutures boundFutures = new PendingFutures();
  private boolean isActive = true;
  private long lastActivationStepNanos;
  private long registryReadCount;

  public MasterTerm(ProcessContext context, long number) {
    this.context = context;
    this.number = number;
    lastActivationStepNanos = getNowNanos();
  }

  public ProcessContext getContext() {
    return context;
  }

  public long getNumber() {
    return number;
  }

  /** Returns the id of this term's log, and the owner id in the metadata region's record. */
  public long getIncarnationId() {
    return INCARNATION_ID_BASE + number;
  }

  public long getNowNanos() {
    return getLoop().getMonotonicNanos();
  }

  public EventLoop getLoop() {
    return context.environment().getEventLoop();
  }

  public <T> T getSetting(Setting<T> setting) {
    return context.settings().get(setting);
  }

  /** Returns the effective heap, from which all limits on metadata and pending requests follow. */
  public long getHeapBytes() {
    return EffectiveHeap.computeBytes(
        getSetting(MasterSettings.MAX_HEAP_SIZE), Runtime.getRuntime().maxMemory());
  }

  public void recordRegistryRead() {
    registryReadCount++;
  }

  /** Increases twice a second while this process reaches a quorum of the coordinators. */
  public long getRegistryReadCount() {
    return registryReadCount;
  }

  public void reachFailpoint(Failpoint failpoint) {
    context.environment().reachFailpoint(failpoint);
  }

  public boolean isActive() {
    return isActive;
  }

  /**
   * Fails the bound futures and runs the cleanups, newest first. Only the first call has effect.
   */
  public void end(String reason) {
    if (isActive) {
      isActive = false;
      LOGGER.info("{} ends term {}: {}", context.name(), number, reason);
      boundFutures.failAll(createEndError());
      while (!cleanups.isEmpty()) {
        cleanups.pop().run();
      }
    }
  }

  /** Runs {@code cleanup} when this term ends, or now if it has. */
  public void addCleanup(Runnable cleanup) {
    if (isActive) {
      cleanups.push(cleanup);
    } else {
      cleanup.run();
    }
  }

  /** Mirrors {@code future}, but fails with {@code OUTCOME_UNKNOWN} if this term ends first. */
  public <T> CompletableFuture<T> bind(CompletableFuture<T> future) {
    return isActive ? boundFutures.track(future) : failedFuture(createEndError());
  }

  /** As {@link #bind}, and a failure of {@code future} ends this term. */
  public <T> CompletableFuture<T> require(CompletableFuture<T> future, String description) {
    return bind(
        future.whenComplete(
            (value, failure) -> {
              if (failure != null && isActive) {
                Futures.logFailure(future, description);
                end(description + " failed");
              }
            }));
  }

  /** Repeats {@code attempt} after each transient failure, for as long as this term lasts. */
  public <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
    return bind(
        Futures.retry(context.environment(), this::isRetryable, () -> invokeIfActive(attempt)));
  }

  /** As {@link #retry}, but passes on a failure that occurs after {@code timeout}. */
  public <T> CompletableFuture<T> retryFor(
      Duration timeout, Supplier<CompletableFuture<T>> attempt) {
    return bind(
        Futures.retryFor(
            context.environment(), timeout, this::isRetryable, () -> invokeIfActive(attempt)));
  }

  /** Returns {@code future}, which fails with {@code timeoutError} unless it completes in time. */
  public <T> CompletableFuture<T> applyTimeout(
      CompletableFuture<T> future, Duration timeout, Supplier<StoreException> timeoutError) {
    EventLoop.ScheduledTask timer =
        getLoop().schedule(timeout, () -> future.completeExceptionally(timeoutError.get()));
    return bind(future).whenComplete((_, _) -> timer.cancel());
  }

  /** Runs {@code computation} on a background thread, and binds its result to this term. */
  public <T> CompletableFuture<T> computeInBackground(Supplier<T> computation) {
    return bind(Futures.computeInBackground(context.environment(), computation));
  }

  /** As {@link #computeInBackground}, on a thread that other processes cannot starve. */
  public <T> CompletableFuture<T> computeForActivation(Supplier<T> computation) {
    return bind(
        Futures.computeOn(context.environment().getRecoveryExecutor(), getLoop(), computation)
            .whenComplete((_, _) -> lastActivationStepNanos = getNowNanos()));
  }

  /** Returns when {@link #computeForActivation} last completed, or else the start of this term. */
  public long getLastActivationStepNanos() {
    return lastActivationStepNanos;
  }

  /** Ends a chain whose result nobody awaits, and logs its failure unless the term has ended. */
  public void runInBackground(CompletableFuture<?> future, String description) {
    future.exceptionally(
        failure -> {
          if (isActive) {
            Futures.logFailure(future, description);
          }
          return null;
        });
  }

  /** Runs {@code task} after {@code delay}, unless this term has ended. */
  public void schedule(Duration delay, Runnable task) {
    getLoop()
        .schedule(
            delay,
            () -> {
              if (isActive) {
                task.run();
              }
            });
  }

  /** Runs {@code task} now and after every {@code interval}. */
  public void runPeriodically(Duration interval, Runnable task) {
    PeriodicTasks.repeatAtInterval(getLoop(), interval, () -> isActive, task);
    task.run();
  }

  /** Runs {@code task} now, and again {@code delay} after each of its successes or failures. */
  public void repeatTask(Duration delay, String description, Supplier<CompletableFuture<?>> task) {
    PeriodicTasks.repeatWithDelay(getLoop(), description, () -> delay, () -> isActive, task);
  }

  private boolean isRetryable(Throwable failure) {
    return isActive && Futures.isTransient(failure);
  }

  private <T> CompletableFuture<T> invokeIfActive(Supplier<CompletableFuture<T>> attempt) {
    return isActive ? attempt.get() : failedFuture(createEndError());
  }

  private StoreException createEndError() {
    return new StoreException(
        ErrorCode.OUTCOME_UNKNOWN, context.name() + " is no longer the master of term " + number);
  }
}
