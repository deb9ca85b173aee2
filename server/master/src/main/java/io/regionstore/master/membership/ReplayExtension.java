package io.regionstore.master.membership;

/**
 * The time that one server's replays exclude from its failure timeout. All times are on the clock
 * of the {@link FailureDetector}.
 */
final class ReplayExtension {
  private int runningReplayCount;
  private long startNanos;
  private long replayEndNanos;
  private long requestedEndNanos = Long.MIN_VALUE;
  private long endNanos = Long.MIN_VALUE;

  /** Takes effect with the next response: a server that had already failed gets no extension. */
  void recordReplayStart(long nowNanos, long maxDurationNanos) {
    if (runningReplayCount++ == 0 && nowNanos > Math.min(requestedEndNanos, getBacklogEndNanos())) {
      startNanos = nowNanos;
    }
    requestedEndNanos = nowNanos + maxDurationNanos;
  }

  void recordReplayEnd(long nowNanos) {
    runningReplayCount--;
    replayEndNanos = nowNanos;
  }

  /**
   * Once the server has responded after the arrival of the clients' backlog, this leaves as much
   * time for that backlog as the replays have taken.
   */
  void recordResponse(long nowNanos, long backlogDelayNanos) {
    if (runningReplayCount == 0 && nowNanos - replayEndNanos >= backlogDelayNanos) {
      requestedEndNanos = Math.min(requestedEndNanos, getBacklogEndNanos());
    }

    endNanos = requestedEndNanos;
  }

  private long getBacklogEndNanos() {
    return replayEndNanos + (replayEndNanos - startNanos);
  }

  long getEndNanos() {
    return endNanos;
  }
}
