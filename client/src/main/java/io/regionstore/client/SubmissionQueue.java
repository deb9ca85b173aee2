package io.regionstore.client;

import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls from the application's threads to the event loop, in FIFO order. Thread-safe.
 *
 * <p>The loop's own task queue holds at most one task for them. Otherwise the tasks that send
 * started operations would wait behind a backlog of calls until those operations had expired. A
 * backlog that is too large or too old rejects further calls on their own threads, at no cost to
 * the loop. See journal/overload.md.
 */
final class SubmissionQueue {
  /** The calls that one task starts. Netty may run 64 tasks between two polls of its sockets. */
  private static final long MAX_STEP_BYTES = 512 << 10;

  private static final long MIN_MAX_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  private record Submission<T>(
      long submitNanos,
      long sizeBytes,
      Supplier<CompletableFuture<T>> action,
      CompletableFuture<T> result) {}

  private final ClientContext context;
  private final long maxDelayNanos;
  private final Queue<Submission<?>> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isStepScheduled = new AtomicBoolean();

  /** The heap that queued and started calls hold. */
  private final AtomicLong pendingBytes = new AtomicLong();

  SubmissionQueue(ClientContext context) {
    this.context = context;
    this.maxDelayNanos =
        Math.max(MIN_MAX_DELAY_NANOS, context.options.operationTimeout().toNanos() / 2);
  }

  <T> CompletableFuture<T> submitAction(long sizeBytes, Supplier<CompletableFuture<T>> action) {
    long nowNanos = context.loop.getMonotonicNanos();
    String rejectionReason = findRejectionReason(nowNanos);
    if (rejectionReason != null) {
      return rejectCall(new RequestRefusedException(rejectionReason));
    }
    var result = new CompletableFuture<T>();
    pendingBytes.addAndGet(sizeBytes);
    submissions.add(new Submission<>(nowNanos, sizeBytes, action, result));
    scheduleStep();
    return result;
  }

  private @Nullable String findRejectionReason(long nowNanos) {
    long heldBytes = pendingBytes.get();
    if (heldBytes >= context.options.maxPendingBytes()) {
      return "outstanding operations hold %d bytes, and maxPendingBytes is %d; wait for them, or use a BulkWriter"
          .formatted(heldBytes, context.options.maxPendingBytes());
    }
    Submission<?> oldest = submissions.peek();
    return oldest != null && nowNanos - oldest.submitNanos() > maxDelayNanos
        ? "the client's I/O thread is behind by over half of operationTimeout; use more clients, and do not block in callbacks"
        : null;
  }

  /** On the loop it defers the failure, since a callback that retries at once would never end. */
  private <T> CompletableFuture<T> rejectCall(RequestRefusedException rejection) {
    var result = new CompletableFuture<T>();
    if (!context.loop.isCurrentThread()
        || !context.tryExecute(() -> result.completeExceptionally(rejection))) {
      result.completeExceptionally(rejection);
    }
    return result;
  }

  private void scheduleStep() {
    if (!isStepScheduled.get()
        && isStepScheduled.compareAndSet(false, true)
        && !context.tryExecute(this::runStep)) {
      isStepScheduled.set(false);
      for (Submission<?> submission; (submission = submissions.poll()) != null; ) {
        failAsClosed(submission);
      }
    }
  }

  private void runStep() {
    try {
      long stepBytes = 0;
      for (Submission<?> submission;
          stepBytes < MAX_STEP_BYTES && (submission = submissions.poll()) != null; ) {
        stepBytes += submission.sizeBytes();
        startSubmission(submission);
      }
    } finally {
      // A thread that found the flag set has added its call before, so the check below sees it.
      isStepScheduled.set(false);
      if (!submissions.isEmpty()) {
        scheduleStep();
      }
    }
  }

  private <T> void startSubmission(Submission<T> submission) {
    if (context.isClosed()) {
      failAsClosed(submission);
      return;
    }
    long sizeBytes = submission.sizeBytes();
    Futures.forward(
        Futures.invoke(submission.action())
            .whenComplete((value, failure) -> pendingBytes.addAndGet(-sizeBytes)),
        submission.result());
  }

  private void failAsClosed(Submission<?> submission) {
    pendingBytes.addAndGet(-submission.sizeBytes());
    submission
        .result()
        .completeExceptionally(new RequestRefusedException(ClientContext.CLOSED_MESSAGE));
  }
}
