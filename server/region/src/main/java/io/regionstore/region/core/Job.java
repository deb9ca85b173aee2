package io.regionstore.region.core;

import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** One run of a flush, a compaction or a transition. Jobs are compared by identity. */
public final class Job {
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** Returns a job that has ended, for a region that has had none. */
  static Job createEnded() {
    var job = new Job();
    job.result.complete(null);
    return job;
  }

  /** Ends this job as {@code work} completes, and returns its result. */
  public CompletableFuture<Void> endWith(CompletableFuture<Void> work) {
    Futures.forward(work, result);
    return result;
  }

  public boolean isRunning() {
    return !result.isDone();
  }

  /** Completes normally when this job has ended, whether or not it failed. */
  public CompletableFuture<Void> awaitEnd() {
    return Futures.awaitEnd(result);
  }
}
