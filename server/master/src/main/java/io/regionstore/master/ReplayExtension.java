package io.regionstore.master;

/**
 * The time that one server's replays exclude from its failure timeout. All times are on the clock
 * of the {@link FailureDetector}.
 */
final class ReplayExtension {
  private int runningReplayCount;
  private long startNanos;
  private long requestedEndNanos = Long.MIN_VALUE;
  private long endNanos = Long.MIN_VALUE;

  /** Takes effect with the next response: a server that had already failed gets no extension. */
  void recordReplayStart(long nowNanos, long maxDurationNanos) {
    if (runningReplayCount++ == 0 && nowNanos > requestedEndNanos) {
      startNanos = nowNanos;
    }
    requestedEndNanos = nowNanos + maxDurationNanos;
  }

  /** Leaves as much time for the clients' backlog as the replays have taken. */
  void recordReplayEnd(long nowNanos) {
    if (--runningReplayCount == 0) {
      requestedEndNanos = Math.min(requestedEndNanos, nowNanos + (nowNanos - startNanos));
      endNanos = Math.min(endNanos, requestedEndNanos);
    }
  }

  void recordResponse() {
    endNanos = requestedEndNanos;
  }

  long getEndNanos() {
    return endNanos;
  }
}
