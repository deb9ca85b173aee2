package io.regionstore.workload;

/** Relates the failovers of a scenario to its stalls, and to each other. */
final class FailoverFigures {
  /** A stall counts for a failover if it starts at most this long before or after it. */
  private static final int STALL_WINDOW_SECONDS = 5;

  /** A failover is part of a cascade if it follows another by at most this long. */
  private static final int CASCADE_WINDOW_SECONDS = 30;

  private FailoverFigures() {}

  /** Adds the figures of the seconds {@code [start, end)}, unless the failovers are unknown. */
  static void addFigures(
      Report report, LoadTimeline timeline, ResourceTimeline resources, int start, int end) {
    if (Double.isNaN(resources.countFailovers(start, end))) {
      return;
    }
    double longestStallMillis = 0;
    double cascadedCount = 0;
    for (int index = start; index < end; index++) {
      double failoverCount = resources.countFailovers(index, index + 1);
      if (failoverCount > 0) {
        double stallMillis =
            timeline.getLongestStallMillis(
                Math.max(start, index - STALL_WINDOW_SECONDS),
                Math.min(end, index + STALL_WINDOW_SECONDS + 1));
        longestStallMillis = Math.max(longestStallMillis, stallMillis);
        boolean hasPredecessor =
            resources.countFailovers(Math.max(start, index - CASCADE_WINDOW_SECONDS), index) > 0;
        cascadedCount += hasPredecessor ? failoverCount : failoverCount - 1;
      }
    }
    report.addDecimal("failover_longest_stall_ms", longestStallMillis);
    report.addOptionalCount("cascaded_failover_count", cascadedCount);
  }
}
