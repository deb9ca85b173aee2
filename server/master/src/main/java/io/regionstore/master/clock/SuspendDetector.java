package io.regionstore.master.clock;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterTimes;

/**
 * Measures the suspends of the master's machine. They advance its boot clock and not its monotonic
 * clock, so they step cluster time although every wall clock is correct.
 */
final class SuspendDetector {
  private final MasterTerm term;
  private ClockBounds bootClockAtLastStep;

  SuspendDetector(MasterTerm term) {
    this.term = term;
    bootClockAtLastStep = readBootClock(term);
  }

  /**
   * Returns the part of {@code stepMicros} that the suspends since the previous call explain, or 0.
   * One host's boot clock can be wrong, so the result never exceeds the step that a majority has
   * made.
   */
  long consumeSuspendMicros(long stepMicros) {
    ClockBounds bootClock = readBootClock(term);
    long suspendMicros =
        Math.min(stepMicros, bootClock.minOffsetMicros() - bootClockAtLastStep.maxOffsetMicros());
    bootClockAtLastStep = bootClock;
    if (!ClusterTimes.isStep(Math.max(0, suspendMicros))) {
      return 0;
    }
    return ClusterTimes.isStep(stepMicros - suspendMicros) ? suspendMicros : stepMicros;
  }

  private static ClockBounds readBootClock(MasterTerm term) {
    long startNanos = term.getNowNanos();
    long bootClockMicros = term.getContext().environment().readBootClock().timeMicros();
    return ClockBounds.fromReading(bootClockMicros, startNanos, term.getNowNanos());
  }
}
