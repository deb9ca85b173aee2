package io.regionstore.workload;

import io.regionstore.runtime.Futures;
import io.regionstore.workload.OperationSource.Kind;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations on a schedule and records their outcomes. Thread-safe: each sending thread calls
 * {@link #sendOperations}.
 *
 * <p>An operation holds a permit from its send until its response has been verified, which bounds
 * memory. In an open loop, latency counts from the intended send time, so waiting for a permit is
 * included. An operation that is still unsent shortly after the end counts as failed.
 */
final class LoadGenerator {
  private static final long SEND_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long DRAIN_TIMEOUT_SECONDS = 150;

  /**
   * How fast to send.
   *
   * @param operationsPerSecond the rate of an open loop, or 0 for a closed loop
   * @param maxSendDelay how long after its due time an unsent operation counts as failed
   */
  record Pacing(double operationsPerSecond, int maxInFlightCount, Duration maxSendDelay) {
    static final Duration UNLIMITED_DELAY = Duration.ofNanos(Long.MAX_VALUE);

    Pacing(double operationsPerSecond, int maxInFlightCount) {
      this(operationsPerSecond, maxInFlightCount, UNLIMITED_DELAY);
    }
  }

  /** Receives every outcome, on any thread. {@code reply} is null after a failure. */
  interface OutcomeListener {
    OutcomeListener NONE = (kind, dueNanos, endNanos, reply) -> {};

    void recordOutcome(Kind kind, long dueNanos, long endNanos, @Nullable Reply reply);

    /** Precedes the failed outcome of an operation that the generator could not send in time. */
    default void recordUnsent(long dueNanos) {}
  }

  /** The totals of one kind of operation. */
  private static final class Totals {
    /** The operations that were due during the measurement. */
    final Latencies latencies = new Latencies();

    /** The operations that succeeded during the measurement, and their rows. */
    final LongAdder operationCount = new LongAdder();

    final LongAdder rowCount = new LongAdder();

    /** Since the last progress line. */
    final Recorder intervalNanos = new Recorder(1000, Latencies.FAILURE_NANOS, 2);

    final LongAdder intervalRowCount = new LongAdder();
  }

  private final Schedule schedule;
  private final Pacing pacing;
  private final int threadCount;
  private final Executor verifier;
  private final Violations violations;
  private final Totals writes = new Totals();
  private final Totals reads = new Totals();
  private final LongAdder failureCount = new LongAdder();
  private final AtomicReference<@Nullable Throwable> lastError = new AtomicReference<>();
  private volatile OutcomeListener outcomeListener = OutcomeListener.NONE;
  private long lastProgressNanos = System.nanoTime();

  LoadGenerator(
      Schedule schedule, Pacing pacing, int threadCount, Executor verifier, Violations violations) {
    this.schedule = schedule;
    this.pacing = pacing;
    this.threadCount = threadCount;
    this.verifier = verifier;
    this.violations = violations;
  }

  void setOutcomeListener(OutcomeListener outcomeListener) {
    this.outcomeListener = outcomeListener;
  }

  int getThreadCount() {
    return threadCount;
  }

  /** Sends one thread's share of the load, and returns when all of its responses are verified. */
  @SuppressWarnings("FutureReturnValueIgnored") // finishOperation receives every failure.
  void sendOperations(int threadIndex, OperationSource source, TableConnection connection)
      throws InterruptedException, TimeoutException {
    int permitCount = (pacing.maxInFlightCount() + threadIndex) / threadCount;
    Semaphore permits = new Semaphore(permitCount);
    boolean isOpenLoop = pacing.operationsPerSecond() > 0;
    for (long index = threadIndex; ; index += threadCount) {
      long dueNanos = getDueNanos(index);
      if (schedule.hasEnded(dueNanos)) {
        break;
      }
      Schedule.sleepUntil(dueNanos);
      Kind kind = source.selectNextOperation();
      long maxDelayNanos =
          Math.min(
              pacing.maxSendDelay().toNanos(),
              schedule.getEndNanos() + SEND_GRACE_NANOS - dueNanos);
      long timeoutNanos = dueNanos + maxDelayNanos - System.nanoTime();
      if (timeoutNanos > 0 && permits.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
        long sendNanos = isOpenLoop ? dueNanos : System.nanoTime();

        source
            .startOperation(connection)
            .whenComplete(
                (reply, error) -> finishOperation(kind, sendNanos, reply, error, permits));
      } else if (isOpenLoop) {
        outcomeListener.recordUnsent(dueNanos);
        recordFailure(kind, dueNanos);
      }
    }
    if (!permits.tryAcquire(permitCount, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new TimeoutException(
          "operations were still in flight %d s after the load ended"
              .formatted(DRAIN_TIMEOUT_SECONDS));
    }
  }

  /** A closed loop starts with its full concurrency, and then sends as soon as it has a permit. */
  private long getDueNanos(long operationIndex) {
    if (pacing.operationsPerSecond() > 0) {
      return schedule.getStartNanos()
          + (long) (operationIndex * 1e9 / pacing.operationsPerSecond());
    }
    return operationIndex < pacing.maxInFlightCount()
        ? schedule.getStartNanos()
        : System.nanoTime();
  }

  private void finishOperation(
      Kind kind,
      long sendNanos,
      @Nullable Reply reply,
      @Nullable Throwable error,
      Semaphore permits) {
    if (reply == null) {
      lastError.set(error);
      recordFailure(kind, sendNanos);
      permits.release();
      return;
    }
    recordSuccess(kind, sendNanos, reply.rowCount());
    outcomeListener.recordOutcome(kind, sendNanos, System.nanoTime(), reply);
    Runnable verification = reply.verification();
    if (verification == null) {
      permits.release();
      return;
    }
    verifier.execute(
        () -> {
          try {
            verification.run();
          } catch (RuntimeException exception) {
            violations.add(Violations.Kind.WRONG_VALUE, "undecodable response: " + exception);
          } finally {
            permits.release();
          }
        });
  }

  private void recordSuccess(Kind kind, long sendNanos, int rowCount) {
    Totals totals = getTotals(kind);
    long nowNanos = System.nanoTime();
    totals.intervalNanos.recordValue(Math.min(nowNanos - sendNanos, Latencies.FAILURE_NANOS));
    totals.intervalRowCount.add(rowCount);
    if (schedule.isMeasured(sendNanos)) {
      totals.latencies.recordSuccess(nowNanos - sendNanos, rowCount);
    }
    if (schedule.isMeasured(nowNanos)) {
      totals.operationCount.increment();
      totals.rowCount.add(rowCount);
    }
  }

  private void recordFailure(Kind kind, long sendNanos) {
    failureCount.increment();
    outcomeListener.recordOutcome(kind, sendNanos, System.nanoTime(), null);
    if (schedule.isMeasured(sendNanos)) {
      getTotals(kind).latencies.recordFailure();
    }
  }

  private Totals getTotals(Kind kind) {
    return kind == Kind.WRITE ? writes : reads;
  }

  /** Describes the operations that succeeded since the last call. Has one calling thread. */
  String formatProgress() {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - lastProgressNanos) / 1e9;
    lastProgressNanos = nowNanos;
    Histogram writeNanos = writes.intervalNanos.getIntervalHistogram();
    Histogram readNanos = reads.intervalNanos.getIntervalHistogram();
    Throwable error = lastError.getAndSet(null);
    return String.format(
        Locale.ROOT,
        "%,9.0f rows/s p99 %6.1f ms | %,7.0f reads/s p99 %6.1f ms | failed %d%s | violations %d",
        writes.intervalRowCount.sumThenReset() / seconds,
        writeNanos.getValueAtPercentile(99) / 1e6,
        readNanos.getTotalCount() / seconds,
        readNanos.getValueAtPercentile(99) / 1e6,
        failureCount.sum(),
        error == null ? "" : " (" + Futures.unwrap(error).getMessage() + ")",
        violations.getCount());
  }

  /** Returns the rows that were written, or for a read-only load read, during the measurement. */
  long getMeasuredRowCount() {
    return (writes.latencies.isEmpty() ? reads : writes).rowCount.sum();
  }

  void addPhaseFigures(Report report, String phaseName) {
    writes.latencies.addPercentiles(report, phaseName + "_write");
    reads.latencies.addPercentiles(report, phaseName + "_read");
    report.addCount(phaseName + "_failed_count", failureCount.sum());
  }

  void addFigures(Report report) {
    double seconds = schedule.getMeasuredSeconds();
    report.addCount("rows_per_second", Math.round(getMeasuredRowCount() / seconds));
    report.addCount("reads_per_second", Math.round(reads.operationCount.sum() / seconds));
    report.addCount(
        "operations_per_second",
        Math.round((writes.operationCount.sum() + reads.operationCount.sum()) / seconds));
    writes.latencies.addPercentiles(report, "write");
    reads.latencies.addPercentiles(report, "read");
    report.addDecimal(
        "mean_rows_per_read",
        (double) reads.latencies.getRowCount() / reads.latencies.getSuccessCount());
    report.addCount("failed_write_count", writes.latencies.getFailureCount());
    report.addCount("failed_read_count", reads.latencies.getFailureCount());
  }
}
