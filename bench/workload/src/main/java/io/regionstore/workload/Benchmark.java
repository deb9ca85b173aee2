package io.regionstore.workload;

/** One run of a workload on a table of its own. */
public interface Benchmark {
  /**
   * Preloads a new table, runs the load and audits every row. A failed operation of the load is
   * counted and does not end the run.
   *
   * @throws RuntimeException if the set-up or the audit fails
   */
  Report run() throws InterruptedException;
}
