package io.regionstore.workload;

/** Observes a benchmark. Called on the thread that runs it, so a call should return quickly. */
public interface ProgressListener {
  /** Receives about one line a second. */
  void printProgress(String line);

  /** Called when the preload is complete and the warm-up begins. */
  default void onLoadStarted() {}

  /** Called on any thread at the end of each operation, with values of {@link System#nanoTime}. */
  default void onOperationEnded(long dueNanos, long endNanos) {}
}
