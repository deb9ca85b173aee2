package io.regionstore.workload;

/** Observes a benchmark. Called on the thread that runs it, so a call should return quickly. */
public interface ProgressListener {
  /** Receives about one line a second. */
  void printProgress(String line);

  /** Called when the preload is complete and the warm-up begins. */
  default void onLoadStarted() {}
}
