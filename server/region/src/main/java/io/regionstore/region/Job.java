package io.regionstore.region;

import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** One run of a flush, a compaction or a transition. Jobs are compared by identity. */
final class Job {
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** Returns a job that has ended, for a region that has had none. */
  static Job createEnded() {
    var job = new Job();
    job.result.complete(null);
    return job;
  }

  /** Ends this job as {@code work} completes, and returns its result. */
  CompletableFuture<Void> endWith(CompletableFuture<Void> work) {
    Futures.forward(work, result);
    return result;
  }

  boolean isRunning() {
    return !result.isDone();
  }

  /** Completes normally when this job has ended, whether or not it failed. */
  CompletableFuture<Void> awaitEnd() {
    return Futures.awaitEnd(result);
  }
}
