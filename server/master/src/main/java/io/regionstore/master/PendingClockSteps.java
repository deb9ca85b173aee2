package io.regionstore.master;

import java.util.ArrayList;
import java.util.List;

/**
 * The steps of cluster time that a correction of the clocks may still revert. A downtime is a
 * forward step too, because no process can distinguish the two.
 *
 * <p>The <b>stable time</b> excludes the pending steps of both directions. The <b>erasure time</b>
 * follows a step back at once, so it is the lowest time that any recent cluster time implies. It is
 * not ahead if the clocks were correct at any moment within the delay.
 */
final class PendingClockSteps {
  /** Bounds the metadata row. A further step is merged with the newest, whose age restarts. */
  private static final int MAX_STEP_COUNT = 64;

  // Oldest first. The steps of one list have the same sign.
  private final List<ClockStep> stableTimeSteps;
  private final List<ClockStep> erasureTimeSteps;

  PendingClockSteps(ClockSteps storedSteps) {
    stableTimeSteps = new ArrayList<>(storedSteps.getStableTimeStepsList());
    erasureTimeSteps = new ArrayList<>(storedSteps.getErasureTimeStepsList());
  }

  long computeStableTimeMicros(long clusterTimeMicros) {
    return clusterTimeMicros - sumSizes(stableTimeSteps);
  }

  /**
   * Returns the downtime that the stable time may lack. A step back counts until cluster time has
   * reached its former value, and with at most its own size.
   */
  long computeStableTimeLagMicros() {
    return stableTimeSteps.stream()
        .filter(step -> step.getAgeMicros() < -step.getSizeMicros())
        .mapToLong(step -> Math.min(step.getMaxDowntimeMicros(), -step.getSizeMicros()))
        .sum();
  }

  long computeErasureTimeMicros(long clusterTimeMicros) {
    return Math.max(0, clusterTimeMicros - sumSizes(erasureTimeSteps));
  }

  /**
   * Records a step of cluster time.
   *
   * @param includesDowntime whether the step starts from the time that an earlier term stored
   */
  void recordStep(long sizeMicros, boolean includesDowntime) {
    // Clocks that are still far behind have measured a downtime, which the stable time must
    // include.
    boolean isOnlyDowntime =
        includesDowntime && sizeMicros > 0 && sizeMicros < -sumSizes(stableTimeSteps) / 2;
    if (!isOnlyDowntime) {
      long remainderMicros = revertSteps(stableTimeSteps, sizeMicros);
      // The forward steps that a step back has reverted may have been downtimes.
      long downtimeMicros = includesDowntime ? -sizeMicros : remainderMicros - sizeMicros;
      appendStep(stableTimeSteps, remainderMicros, Math.max(0, downtimeMicros));
    }
    appendStep(
        erasureTimeSteps,
        Math.max(0, revertSteps(erasureTimeSteps, sizeMicros)),
        /* maxDowntimeMicros= */ 0);
  }

  /** Restarts the erasure time from 0, for cells that precede the first stored cluster time. */
  void suspendErasure(long clusterTimeMicros) {
    appendStep(erasureTimeSteps, clusterTimeMicros, /* maxDowntimeMicros= */ 0);
  }

  /**
   * Adds {@code elapsedMicros} to each age, and removes the steps that reach {@code delayMicros}.
   */
  void advanceAges(long elapsedMicros, long delayMicros) {
    for (List<ClockStep> steps : List.of(stableTimeSteps, erasureTimeSteps)) {
      steps.replaceAll(
          step -> step.toBuilder().setAgeMicros(step.getAgeMicros() + elapsedMicros).build());
      steps.removeIf(step -> step.getAgeMicros() >= delayMicros);
    }
  }

  ClockSteps toMessage() {
    return ClockSteps.newBuilder()
        .addAllStableTimeSteps(stableTimeSteps)
        .addAllErasureTimeSteps(erasureTimeSteps)
        .build();
  }

  /** Cancels {@code sizeMicros} against opposite steps, newest first, and returns the remainder. */
  private static long revertSteps(List<ClockStep> steps, long sizeMicros) {
    long remainderMicros = sizeMicros;
    while (!steps.isEmpty()
        && Long.signum(steps.getLast().getSizeMicros()) == -Long.signum(remainderMicros)) {
      ClockStep newest = steps.removeLast();
      remainderMicros += newest.getSizeMicros();
      if (Long.signum(remainderMicros) == Long.signum(newest.getSizeMicros())) {
        steps.add(newest.toBuilder().setSizeMicros(remainderMicros).build());
        return 0;
      }
    }
    return remainderMicros;
  }

  private static void appendStep(List<ClockStep> steps, long sizeMicros, long maxDowntimeMicros) {
    if (sizeMicros != 0) {
      long mergedMicros = steps.size() < MAX_STEP_COUNT ? 0 : steps.removeLast().getSizeMicros();
      steps.add(
          ClockStep.newBuilder()
              .setSizeMicros(sizeMicros + mergedMicros)
              .setMaxDowntimeMicros(maxDowntimeMicros)
              .build());
    }
  }

  private static long sumSizes(List<ClockStep> steps) {
    return steps.stream().mapToLong(ClockStep::getSizeMicros).sum();
  }
}
