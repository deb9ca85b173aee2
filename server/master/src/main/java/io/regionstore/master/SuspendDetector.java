package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;

/**
 * Measures the suspends of the master's machine. They advance its uptime and not its monotonic
 * clock, so they step cluster time although every wall clock is correct.
 */
final class SuspendDetector {
  private final MasterTerm term;
  private ClockBounds uptimeAtLastStep;

  SuspendDetector(MasterTerm term) {
    this.term = term;
    uptimeAtLastStep = readUptime(term);
  }

  /**
   * Returns the part of {@code stepMicros} that the suspends since the previous call explain, or 0.
   * One host's uptime can be wrong, so the result never exceeds the step that a majority has made.
   */
  long consumeSuspendMicros(long stepMicros) {
    ClockBounds uptime = readUptime(term);
    long suspendMicros =
        Math.min(stepMicros, uptime.minOffsetMicros() - uptimeAtLastStep.maxOffsetMicros());
    uptimeAtLastStep = uptime;
    if (!ClusterTimes.isStep(Math.max(0, suspendMicros))) {
      return 0;
    }
    return ClusterTimes.isStep(stepMicros - suspendMicros) ? suspendMicros : stepMicros;
  }

  private static ClockBounds readUptime(MasterTerm term) {
    long startNanos = term.getNowNanos();
    long uptimeMicros = term.getContext().environment().getUptimeMicros();
    return ClockBounds.fromReading(uptimeMicros, startNanos, term.getNowNanos());
  }
}
