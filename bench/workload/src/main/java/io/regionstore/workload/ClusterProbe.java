package io.regionstore.workload;

/** What a scenario observes of the servers. An unknown value is NaN. One thread calls it. */
public interface ClusterProbe {
  ClusterProbe NONE = new ClusterProbe() {};

  /** Returns the log bytes that a recovery of the region server that is to fail would replay. */
  default double readLogBytes() {
    return Double.NaN;
  }

  /** Returns the CPU time that all server processes have used, including those that have exited. */
  default double readServerCpuNanos() {
    return Double.NaN;
  }

  /** Returns the CPU time that the fault's competing process has used. */
  default double readCompetitorCpuNanos() {
    return Double.NaN;
  }

  /** Returns how often a region server was declared dead, or a master became active. */
  default double countFailovers() {
    return Double.NaN;
  }
}
