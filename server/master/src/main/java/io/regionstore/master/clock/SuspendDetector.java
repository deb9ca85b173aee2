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

  /** Returns a lower bound on the suspends since the previous call. */
  long consumeSuspendMicros() {
    ClockBounds bootClock = readBootClock(term);
    long suspendMicros = bootClock.minOffsetMicros() - bootClockAtLastStep.maxOffsetMicros();
    bootClockAtLastStep = bootClock;
    return suspendMicros;
  }

  boolean hasUnconsumedSuspend() {
    return ClusterTimes.filterForwardStep(
            readBootClock(term).minOffsetMicros() - bootClockAtLastStep.maxOffsetMicros())
        > 0;
  }

  private static ClockBounds readBootClock(MasterTerm term) {
    long startNanos = term.getNowNanos();
    long bootClockMicros = term.getContext().environment().readBootClock().timeMicros();
    return ClockBounds.fromReading(bootClockMicros, startNanos, term.getNowNanos());
  }
}
