package io.regionstore.region.request;

import io.regionstore.protocol.Rejection;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestStatistics;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.region.core.RequestTrace.Phase;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RowReservation;
import io.regionstore.storage.StorageEngine;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a request until one has a response. Each step routes its keys again, so it sees
 * any split, move or compaction that happened since the step before.
 */
public final class RequestRunner {
  /** How often a request starts again because a file that it needs has been deleted. */
  private static final int MAX_FAILED_LOADS = 3;

  /** Each client gets a new random priority this often, so that none starves. */
  private static final long PRIORITY_PERIOD_MICROS = 4_000_000;

  /** How often a response that waits for the log checks whether the log is out of space. */
  static final Duration SPACE_CHECK_INTERVAL = Duration.ofMillis(500);

  /** The work of a request within one task of the event loop. */
  interface Step<T> {
    /**
     * Returns the response, or null to be called again in a later turn. After a {@link
     * WouldBlockException} it is called again when the wait has ended.
     */
    @Nullable CompletableFuture<T> runStep(ReadContext context);

    /**
     * Returns whether earlier steps have applied rows, which forbids rejecting the whole request.
     */
    default boolean hasPartialEffect() {
      return false;
    }
  }

  private final StorageEngine engine;
  private final RequestScheduler scheduler;
  private final RequestStatistics statistics;
  private final LongSupplier clusterTimeMicros;
  private final Runnable longStepListener;
  private final EventLoop loop;
  private final BooleanSupplier isLogOutOfSpace;
  private final Predicate<RequestTrace> isPartOfBacklog;

  /** The size of the scheduled requests that wait after a {@link WouldBlockException}. */
  private long blockedBytes;

  public RequestRunner(
      StorageEngine engine,
      RequestScheduler scheduler,
      RequestStatistics statistics,
      LongSupplier clusterTimeMicros,
      Runnable longStepListener,
      EventLoop loop,
      BooleanSupplier isLogOutOfSpace,
      Predicate<RequestTrace> isPartOfBacklog) {
    this.isPartOfBacklog = isPartOfBacklog;
    this.loop = loop;
    this.isLogOutOfSpace = isLogOutOfSpace;
    this.clusterTimeMicros = clusterTimeMicros;
    this.engine = engine;
    this.scheduler = scheduler;
    this.statistics = statistics;
    this.longStepListener = longStepListener;
  }

  /** Runs a client's request. {@code createRejection} builds the response of an overload. */
  <T> CompletableFuture<T> runScheduled(
      RequestTrace trace,
      boolean isBulk,
      IntSupplier sizeBytes,
      Function<Rejection, T> createRejection,
      Step<T> step) {
    var execution = new ScheduledExecution<>(trace, isBulk, sizeBytes, createRejection, step);
    scheduler.startRequest(execution);
    return execution.result.whenComplete(
        (response, failure) -> {
          execution.rowReservation.releaseBytes();
          statistics.finishTrace(trace, response, failure);
        });
  }

  /** Runs a request of this process itself, ahead of all queued ones. */
  <T> CompletableFuture<T> runImmediately(Step<T> step) {
    var execution = new Execution<>(step, ArrayScope.UNPOOLED);
    execution.runStep();
    return execution.result;
  }

  /** Returns whether the running step is bulk work on a server that also has small requests. */
  boolean isRunningBesideSmallRequests() {
    return scheduler.isRunningBesideSmallRequests();
  }

  /** Returns whether the running step of a scheduled request should end. */
  boolean isStepBudgetSpent() {
    return scheduler.isStepBudgetSpent();
  }

  /** Lets the page of {@code context} run for {@code budget} beside small requests. */
  void setBulkBudget(ReadContext context, Duration budget) {
    context.setYieldCondition(() -> scheduler.shouldBulkStepYield(budget));
  }

  /** Returns whether small requests have arrived recently, to which bulk work should yield. */
  boolean isContended() {
    return scheduler.isContended();
  }

  private ReadContext createContext(ArrayScope arrays) {
    ReadContext context = engine.createReadContext();
    context.setArrayScope(arrays);
    context.setLongStepListener(longStepListener);
    context.setYieldCondition(scheduler::shouldBulkStepYield);
    context.setTimeoutCondition(scheduler::isStepTimedOut);
    return context;
  }

  /** Other rows of the request may have been applied, so the code must not promise otherwise. */
  private static StoreException describeFailedLoad(Throwable failure) {
    boolean isCorrupted = StoreException.getCode(failure) == ErrorCode.CORRUPTED;
    return new StoreException(
        isCorrupted ? ErrorCode.CORRUPTED : ErrorCode.OUTCOME_UNKNOWN,
        "cannot read a store file: " + failure.getMessage(),
        failure);
  }

  private class Execution<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final Step<T> step;
    private final ArrayScope arrays;
    private ReadContext context;
    private int failedLoadCount;

    Execution(Step<T> step, ArrayScope arrays) {
      this.step = step;
      this.arrays = arrays;
      context = createContext(arrays);
    }

    void runStep() {
      try {
        prepareContext(context);
        CompletableFuture<T> response = step.runStep(context);
        if (response == null) {
          endStep(Phase.QUEUE);
          resumeExecution();
        } else {
          endStep(Phase.LOG);
          releaseBlocks();
          Futures.forward(response, result);
        }
      } catch (WouldBlockException blocked) {
        endStep(Phase.STORAGE);
        resumeAfter(blocked.awaitReady());
      } catch (RuntimeException | Error failure) {
        releaseBlocks();
        result.completeExceptionally(failure);
      }
    }

    void resumeAfter(CompletableFuture<Void> readiness) {
      Futures.handleOutcome(readiness, _ -> resumeExecution(), this::handleFailedLoad);
    }

    void releaseBlocks() {
      context.releaseBlocks();
    }

    /** Called before each step. */
    void prepareContext(ReadContext stepContext) {}

    /** Called when a step has run, with what the request waits for next. */
    void endStep(Phase nextPhase) {}

    void resumeExecution() {
      runStep();
    }

    private void handleFailedLoad(Throwable failure) {
      releaseBlocks();
      // A compaction may have replaced the file, and the collector deleted it.
      if (StoreException.getCode(failure) == ErrorCode.NOT_FOUND
          && failedLoadCount++ < MAX_FAILED_LOADS) {
        context = createContext(arrays);
        resumeExecution();
      } else {
        result.completeExceptionally(describeFailedLoad(failure));
      }
    }
  }

  private final class ScheduledExecution<T> extends Execution<T>
      implements RequestScheduler.Request {
    private final RequestTrace trace;
    private final boolean isBulk;
    private final IntSupplier sizeBytes;
    private final Function<Rejection, T> createRejection;
    private final RowReservation rowReservation;
    private boolean wasBlocked;

    ScheduledExecution(
        RequestTrace trace,
        boolean isBulk,
        IntSupplier sizeBytes,
        Function<Rejection, T> createRejection,
        Step<T> step) {
      super(step, trace.isWrite() ? ArrayScope.UNPOOLED : trace.getCaller().arrays());
      this.trace = trace;
      this.isBulk = isBulk;
      this.sizeBytes = sizeBytes;
      this.createRejection = createRejection;
      rowReservation = engine.createRowReservation(sizeBytes);
    }

    @Override
    public long getTableId() {
      return trace.getTableId();
    }

    @Override
    public String getClient() {
      return trace.getCaller().description();
    }

    @Override
    public boolean isBulk() {
      return isBulk;
    }

    @Override
    public boolean isPartOfBacklog() {
      return isPartOfBacklog.test(trace);
    }

    @Override
    public boolean isWrite() {
      return trace.isWrite();
    }

    @Override
    public boolean isExpired(long nowNanos) {
      return trace.getCaller().isExpired(nowNanos);
    }

    @Override
    public long getTimeoutNanos() {
      long timeoutNanos = trace.getCaller().timeoutNanos();
      return timeoutNanos == CurrentCaller.NO_TIMEOUT ? 0 : timeoutNanos;
    }

    @Override
    public double getOverloadPriority() {
      long periodIndex = clusterTimeMicros.getAsLong() / PRIORITY_PERIOD_MICROS;
      return new SplittableRandom(trace.getClientId() + periodIndex).nextDouble();
    }

    @Override
    public void runStep() {
      statistics.beginStep(trace);
      super.runStep();
    }

    @Override
    void prepareContext(ReadContext stepContext) {
      stepContext.setRowReservation(rowReservation);
    }

    @Override
    void endStep(Phase nextPhase) {
      statistics.endStep(trace, nextPhase);
      if (nextPhase == Phase.LOG && rowReservation.isHeld()) {
        scheduleSpaceCheck();
      }
    }

    /** A wait for disk space has no bound, so it must not keep other large rows from being read. */
    private void scheduleSpaceCheck() {
      EventLoop.ScheduledTask check =
          loop.schedule(
              SPACE_CHECK_INTERVAL,
              () -> {
                if (isLogOutOfSpace.getAsBoolean()) {
                  rowReservation.suspendRequest();
                } else {
                  scheduleSpaceCheck();
                }
              });
      var _ = result.whenComplete((_, _) -> check.cancel());
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes.getAsInt();
    }

    @Override
    public void reject(OverloadCause cause) {
      releaseBlocks();
      result.complete(createRejection.apply(Rejections.createOverloaded(cause)));
    }

    /** Blocked requests are in no queue of the scheduler, so they have a limit of the same size. */
    @Override
    void resumeAfter(CompletableFuture<Void> readiness) {
      if (rowReservation.isDenied()) {
        resumeAfterRowReservation();
        return;
      }

      if (!wasBlocked
          && blockedBytes >= scheduler.getMaxQueuedBytes()
          && !step.hasPartialEffect()) {
        reject(OverloadCause.BLOCKED_REQUESTS);
        return;
      }

      wasBlocked = true;
      long requestBytes = RequestScheduler.OVERHEAD_BYTES_PER_STEP + getSizeBytes();
      blockedBytes += requestBytes;
      super.resumeAfter(readiness.whenComplete((_, _) -> blockedBytes -= requestBytes));
    }

    /** The holders of the budget may wait for this request's blocks, so it abandons its loads. */
    private void resumeAfterRowReservation() {
      if (rowReservation.isQueueFull() && !step.hasPartialEffect()) {
        reject(OverloadCause.LARGE_ROWS);
      } else {
        releaseBlocks();
        super.resumeAfter(rowReservation.awaitDeniedBytes());
      }
    }

    @Override
    void resumeExecution() {
      scheduler.resumeRequest(this);
    }
  }
}
