package io.regionstore.client.internal.routing;

import io.regionstore.client.RequestRefusedException;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls from the application's threads to the event loop, in FIFO order. Thread-safe.
 *
 * <p>The loop's own task queue holds at most one task for them. Otherwise the tasks that send
 * started operations would wait behind a backlog of calls until those operations had expired. A
 * backlog that is too large or too old rejects further calls on their own threads, at no cost to
 * the loop. See journal/decisions/overload.md.
 */
public final class SubmissionQueue {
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

  /** Only the loop adds to it. Callers read it only near the limit, to spare its cache line. */
  private final AtomicLong releasedBytes = new AtomicLong();

  // Guarded by this object's monitor, which the loop takes twice per step and not per call.
  private Queue<Submission<?>> newSubmissions = new ArrayDeque<>();
  private boolean isStepScheduled;
  private long oldestSubmitNanos;
  private long submittedBytes;
  private long knownReleasedBytes;

  /** Precedes {@link #newSubmissions}. Belongs to the thread that runs the step. */
  private Queue<Submission<?>> backlog = new ArrayDeque<>();

  SubmissionQueue(ClientContext context) {
    this.context = context;
    this.maxDelayNanos =
        Math.max(MIN_MAX_DELAY_NANOS, context.options.operationTimeout().toNanos() / 2);
  }

  <T> CompletableFuture<T> submitAction(long sizeBytes, Supplier<CompletableFuture<T>> action) {
    var submission =
        new Submission<>(
            context.loop.getMonotonicNanos(), sizeBytes, action, new CompletableFuture<T>());
    String rejectionReason;
    boolean needsStep = false;
    synchronized (this) {
      rejectionReason = findRejectionReason(submission.submitNanos());
      if (rejectionReason == null) {
        needsStep = addSubmission(submission);
      }
    }
    if (needsStep) {
      scheduleStep();
    }
    return rejectionReason == null
        ? submission.result()
        : rejectCall(new RequestRefusedException(rejectionReason));
  }

  public synchronized long getPendingBytes() {
    return submittedBytes - releasedBytes.get();
  }

  /** Returns whether the caller must schedule a step. */
  private boolean addSubmission(Submission<?> submission) {
    submittedBytes += submission.sizeBytes();
    newSubmissions.add(submission);
    if (isStepScheduled) {
      return false;
    }
    isStepScheduled = true;
    oldestSubmitNanos = submission.submitNanos();
    return true;
  }

  private @Nullable String findRejectionReason(long nowNanos) {
    long maxBytes = context.options.maxPendingBytes();
    if (submittedBytes - knownReleasedBytes >= maxBytes) {
      knownReleasedBytes = releasedBytes.get();
    }
    long heldBytes = submittedBytes - knownReleasedBytes;
    if (heldBytes >= maxBytes) {
      return "outstanding operations hold %d bytes, and maxPendingBytes is %d; wait for them, or use a BulkWriter"
          .formatted(heldBytes, maxBytes);
    }
    return isStepScheduled && nowNanos - oldestSubmitNanos > maxDelayNanos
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

  /** If the loop has stopped, the calling thread fails all calls in place of the step. */
  private void scheduleStep() {
    if (!context.tryExecute(this::runStep)) {
      do {
        refillBacklog();
        while (!backlog.isEmpty()) {
          failAsClosed(backlog.remove());
        }
      } while (endStep());
    }
  }

  private void runStep() {
    try {
      refillBacklog();
      for (long stepBytes = 0; stepBytes < MAX_STEP_BYTES && !backlog.isEmpty(); ) {
        Submission<?> submission = backlog.remove();
        stepBytes += submission.sizeBytes();
        startSubmission(submission);
      }
    } finally {
      if (endStep()) {
        scheduleStep();
      }
    }
  }

  private synchronized void refillBacklog() {
    if (backlog.isEmpty()) {
      backlog = newSubmissions;
      newSubmissions = new ArrayDeque<>();
    }
  }

  /** Returns whether the caller must schedule another step. */
  private synchronized boolean endStep() {
    Submission<?> oldest = backlog.isEmpty() ? newSubmissions.peek() : backlog.peek();
    isStepScheduled = oldest != null;
    if (oldest != null) {
      oldestSubmitNanos = oldest.submitNanos();
    }
    return isStepScheduled;
  }

  private <T> void startSubmission(Submission<T> submission) {
    if (context.isClosed()) {
      failAsClosed(submission);
      return;
    }
    long sizeBytes = submission.sizeBytes();
    Futures.forward(
        Futures.invoke(submission.action())
            .whenComplete((value, failure) -> releasedBytes.addAndGet(sizeBytes)),
        submission.result());
  }

  private void failAsClosed(Submission<?> submission) {
    releasedBytes.addAndGet(submission.sizeBytes());
    submission
        .result()
        .completeExceptionally(new RequestRefusedException(ClientContext.CLOSED_MESSAGE));
  }
}
