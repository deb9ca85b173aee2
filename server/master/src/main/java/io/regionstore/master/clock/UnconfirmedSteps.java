package io.regionstore.master.clock;

import io.regionstore.master.store.ClockState;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.LifetimeExtension;
import java.util.List;

/** Applies each step of cluster time to the times that may be correct, and to the lifetimes. */
final class UnconfirmedSteps {
  /** Bounds the error that running time dismisses, because a later table may have any age limit. */
  private static final long MAX_DISMISSED_ERROR_MICROS = 60_000_000;

  private final PreviousClockOffsets offsets;
  private final LifetimeExtensionTracker extensions;

  /** The part of a measured suspend that the time lacks, because some hosts have yet to resume. */
  private long suspendRemainderMicros;

  /** The trusted time after the step that left that remainder. */
  private long resumeMicros;

  UnconfirmedSteps(ClockState stored, long stepDelayMicros) {
    offsets = new PreviousClockOffsets(stored.getOffsets(), stepDelayMicros);
    extensions = new LifetimeExtensionTracker(stored.getLifetimeExtensions());
  }

  PreviousClockOffsets getOffsets() {
    return offsets;
  }

  List<LifetimeExtension> listExtensions() {
    return extensions.listExtensions();
  }

  LifetimeExtensionTracker getExtensions() {
    return extensions;
  }

  /** Records that the clocks at {@code nowMicros} may omit any part of a downtime. */
  void recordPossibleDowntime(long nowMicros) {
    extensions.recordDowntime(offsets.computeTimes(nowMicros));
  }

  /**
   * Records a step to {@code nowMicros} in which the monotonic clocks have not advanced.
   *
   * @param measuredSuspendMicros one boot clock can be wrong, so it explains at most the step
   */
  void recordStep(long stepMicros, long measuredSuspendMicros, long nowMicros) {
    long lateMicros = selectExplainedPart(stepMicros, suspendRemainderMicros);
    if (lateMicros != 0) {
      ClusterTimes before = offsets.computeTimes(nowMicros - stepMicros);
      offsets.recordSuspend(lateMicros, nowMicros);
      extensions.recordLateSuspend(resumeMicros, before, lateMicros);
      suspendRemainderMicros = ClusterTimes.filterForwardStep(suspendRemainderMicros - lateMicros);
    }
    if (lateMicros != stepMicros) {
      recordSuspendAndJump(stepMicros - lateMicros, measuredSuspendMicros, nowMicros);
    }
    long unusedMicros =
        ClusterTimes.filterForwardStep(
            measuredSuspendMicros - Math.max(0, stepMicros - lateMicros));
    if (unusedMicros != 0) {
      suspendRemainderMicros += unusedMicros;
      resumeMicros = offsets.computeTimes(nowMicros).trustedMicros();
    }
  }

  boolean hasSuspendRemainder() {
    return suspendRemainderMicros != 0;
  }

  /** Every host has voted, so a later step is no part of the suspend. */
  void discardSuspendRemainder() {
    suspendRemainderMicros = 0;
  }

  /** Returns the part of a step that {@code measuredMicros} explains, to within the drift. */
  private static long selectExplainedPart(long stepMicros, long measuredMicros) {
    long partMicros = ClusterTimes.filterForwardStep(Math.min(stepMicros, measuredMicros));
    return partMicros == 0 || ClusterTimes.isStep(stepMicros - partMicros)
        ? partMicros
        : stepMicros;
  }

  private void recordSuspendAndJump(long stepMicros, long measuredSuspendMicros, long nowMicros) {
    long suspendMicros = selectExplainedPart(stepMicros, measuredSuspendMicros);
    long jumpMicros = stepMicros - suspendMicros;
    if (suspendMicros != 0) {
      offsets.recordSuspend(suspendMicros, nowMicros);
    }
    ClusterTimes before = offsets.computeTimes(nowMicros - jumpMicros);
    if (jumpMicros != 0) {
      offsets.recordJump(jumpMicros, nowMicros);
    }
    extendLifetimes(before, nowMicros, /* followsDowntime= */ suspendMicros != 0);
  }

  /** Records the step to {@code nowMicros} over a downtime that no boot clock has measured. */
  void recordUnmeasuredDowntime(long stepMicros, long nowMicros) {
    ClusterTimes before = offsets.computeTimes(nowMicros - stepMicros);
    offsets.recordDowntime(stepMicros, nowMicros);
    extendLifetimes(
        stepMicros < 0 ? before : offsets.computeTimes(nowMicros),
        nowMicros,
        /* followsDowntime= */ true);
  }

  /**
   * Records the part of a downtime that differs from the hosts' running time.
   *
   * @param changeMicros the whole downtime by the wall clocks
   * @param suspendMicros how long the hosts were suspended meanwhile
   */
  void recordMeasuredDowntime(
      long stepMicros, long changeMicros, long suspendMicros, long nowMicros) {
    // No boot clock counts a pause of the virtual machines, so clocks that start behind every
    // stored time assign no timestamp even with a proof.
    if (stepMicros < 0 && offsets.endsBeforeErasureTime(changeMicros)) {
      recordUnmeasuredDowntime(stepMicros, nowMicros);
    } else {
      recordStep(stepMicros, suspendMicros, nowMicros);
    }
  }

  void confirmAgedSteps(long toleranceMicros, long nowMicros) {
    ClusterTimes before = offsets.computeTimes(nowMicros);
    offsets.confirmAgedSteps(toleranceMicros);
    extensions.recordFall(before, offsets.computeTimes(nowMicros));
    long maxErrorMicros = Math.min(toleranceMicros, MAX_DISMISSED_ERROR_MICROS);
    // A small step does not bound the part of a downtime that the clocks omit.
    if (offsets.isEmpty() && extensions.getMaxErrorMicros() <= maxErrorMicros) {
      extensions.confirmTime();
    }
  }

  /** Returns whether no step is unconfirmed, and the clocks may still be behind. */
  boolean hasOnlyPossibleError(long toleranceMicros) {
    return offsets.isEmpty() && extensions.getMaxErrorMicros() > toleranceMicros;
  }

  void confirmSteps() {
    offsets.confirmSteps();
    extensions.confirmTime();
  }

  ClockState.Builder toBuilder() {
    return ClockState.newBuilder()
        .setOffsets(offsets.toMessage())
        .setLifetimeExtensions(extensions.toMessage());
  }

  /** {@code before} are the times just before the part of the step that is a jump. */
  private void extendLifetimes(ClusterTimes before, long nowMicros, boolean followsDowntime) {
    ClusterTimes after = offsets.computeTimes(nowMicros);
    if (ClusterTimes.isStep(nowMicros - before.nowMicros())) {
      extensions.recordJump(before, after);
    }
    if (followsDowntime) {
      extensions.recordDowntime(after);
    }
  }
}
