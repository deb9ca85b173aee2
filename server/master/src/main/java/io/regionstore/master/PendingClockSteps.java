package io.regionstore.master;

import io.regionstore.protocol.ClockStepHistory;
import io.regionstore.protocol.ClusterTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The steps of cluster time that a correction of the clocks may still revert. A downtime is a
 * forward step too, because no process can distinguish it from a clock error. A <b>jump</b> is a
 * step that a running master has observed.
 *
 * <p>The <b>stable time</b> excludes the pending steps of both directions. The <b>erasure time</b>
 * follows a step back at once, so it is the lowest time that any recent cluster time implies. It is
 * not ahead if the clocks were correct at any moment within the delay.
 *
 * <p>The stable time assumes the likelier cause of an ambiguous step. The <b>latest time</b> does
 * not: it includes every downtime, and is not behind during an error that began with a jump back.
 */
final class PendingClockSteps {
  /** Bounds the metadata row. A further step is merged with the newest, whose age restarts. */
  private static final int MAX_STEP_COUNT = 64;

  /** A step back corrects a downtime if it is this many times larger than what it leaves of it. */
  private static final int MIN_CORRECTION_TO_DOWNTIME_RATIO = 100;

  // The last step is reverted first. The steps of one list have the same sign.
  private final List<ClockStep> stableTimeSteps;
  private final List<ClockStep> erasureTimeSteps;
  private final List<ClockStep> stepsWithoutSuspends;

  private final FormerTimelines formerTimelines;
  private final FormerTimelines laterTimelines;

  PendingClockSteps(ClockSteps storedSteps) {
    formerTimelines = new FormerTimelines(storedSteps.getFormerTimelinesList());
    laterTimelines = new FormerTimelines(storedSteps.getLaterTimelinesList());
    stableTimeSteps = new ArrayList<>(storedSteps.getStableTimeStepsList());
    erasureTimeSteps = new ArrayList<>(storedSteps.getErasureTimeStepsList());
    stepsWithoutSuspends = new ArrayList<>(storedSteps.getStepsWithoutSuspendsList());
  }

  ClusterTimes computeTimes(long clusterTimeMicros) {
    long stableMicros = computeStableTimeMicros(clusterTimeMicros);
    long latestMicros =
        laterTimelines.listLagsMicros().stream()
            .mapToLong(lagMicros -> clusterTimeMicros - lagMicros)
            .reduce(Math.max(clusterTimeMicros, stableMicros), Math::max);
    return new ClusterTimes(
        clusterTimeMicros,
        stableMicros,
        computeErasureTimeMicros(clusterTimeMicros),
        latestMicros,
        computeJumpMicros(),
        formerTimelines.listLagsMicros().stream()
            .filter(lagMicros -> lagMicros > 0 && ClusterTimes.isStep(lagMicros))
            .toList());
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
   * @param delayMicros the longest clock error
   */
  void recordStep(long sizeMicros, boolean includesDowntime, long delayMicros) {
    recordTimelines(sizeMicros, includesDowntime, delayMicros);
    recordErasureTimeStep(sizeMicros, includesDowntime);
    recordStableTimeStep(stableTimeSteps, sizeMicros, includesDowntime);
    recordStableTimeStep(stepsWithoutSuspends, sizeMicros, includesDowntime);
  }

  /**
   * Records a forward step that a suspend explains. The hardware clock that has measured {@code
   * sizeMicros} can be wrong, so erasure and writes treat the step as a jump.
   */
  void recordSuspend(long sizeMicros) {
    formerTimelines.updateLags(lagMicros -> lagMicros + sizeMicros);
    formerTimelines.addTimeline(sizeMicros);
    recordErasureTimeStep(sizeMicros, /* includesDowntime= */ false);
    recordStableTimeStep(stableTimeSteps, sizeMicros, /* includesDowntime= */ false);
  }

  private void recordErasureTimeStep(long sizeMicros, boolean includesDowntime) {
    ClockStep.Builder step = ClockStep.newBuilder().setIncludesDowntime(includesDowntime);
    // The newest steps are reverted first, so what remains of a corrected jump is a later downtime.
    if (sizeMicros < 0
        && !ClusterTimes.isStep(Math.max(0, sumJumpSizes(erasureTimeSteps) + sizeMicros))) {
      erasureTimeSteps.replaceAll(pending -> pending.toBuilder().setIncludesDowntime(true).build());
    }
    appendStep(
        erasureTimeSteps,
        step.setSizeMicros(Math.max(0, revertSteps(erasureTimeSteps, sizeMicros))).build());
  }

  private static void recordStableTimeStep(
      List<ClockStep> steps, long sizeMicros, boolean includesDowntime) {
    ClockStep.Builder step = ClockStep.newBuilder().setIncludesDowntime(includesDowntime);
    // Clocks that are still far behind have measured a downtime, which the stable time must
    // include.
    if (includesDowntime && sizeMicros > 0 && sizeMicros < -sumSizes(steps) / 2) {
      return;
    }
    long remainderMicros =
        sizeMicros < 0 && sumSizes(steps) > 0
            ? revertForwardStableTimeSteps(steps, sizeMicros)
            : revertSteps(steps, sizeMicros);
    step.setMaxDowntimeMicros(includesDowntime ? Math.max(0, -sizeMicros) : 0);
    appendStep(steps, step.setSizeMicros(remainderMicros).build());
  }

  /** Returns whether the erasure time lags by a jump, and not only by downtimes. */
  boolean hasForwardJump() {
    return ClusterTimes.isStep(sumJumpSizes(erasureTimeSteps));
  }

  /** Returns the sum of the forward jumps that have reverted no step back, or 0 for drift. */
  long computeJumpMicros() {
    return sumForwardJumps(stableTimeSteps);
  }

  /** As {@link #computeJumpMicros}, without the steps that a suspend explains. */
  long computeUnexplainedJumpMicros() {
    return sumForwardJumps(stepsWithoutSuspends);
  }

  private static long sumForwardJumps(List<ClockStep> steps) {
    long sumMicros = sumJumpSizes(steps);
    return sumMicros > 0 && ClusterTimes.isStep(sumMicros) ? sumMicros : 0;
  }

  /** Restarts the erasure time from 0, for cells that precede the first stored cluster time. */
  void suspendErasure(long clusterTimeMicros) {
    appendStep(
        erasureTimeSteps,
        ClockStep.newBuilder().setSizeMicros(clusterTimeMicros).setIncludesDowntime(true).build());
  }

  /**
   * Adds {@code elapsedMicros} to each age, and removes the steps that reach {@code delayMicros}.
   */
  void advanceAges(long elapsedMicros, long delayMicros) {
    for (List<ClockStep> steps : getStepLists()) {
      steps.replaceAll(
          step -> step.toBuilder().setAgeMicros(step.getAgeMicros() + elapsedMicros).build());
      steps.removeIf(step -> step.getAgeMicros() >= delayMicros);
    }
  }

  /** Dates the steps by their ages. An age can only be too low, so a time can only be too late. */
  ClockStepHistory computeHistory(long clusterTimeMicros) {
    ClockStepHistory.Builder history = ClockStepHistory.newBuilder();
    getStepLists().stream()
        .flatMap(List::stream)
        .mapToLong(step -> clusterTimeMicros - step.getAgeMicros())
        .max()
        .ifPresent(history::setLastStepTimeMicros);
    if (stableTimeSteps.stream()
        .allMatch(step -> step.getIncludesDowntime() && step.getSizeMicros() > 0)) {
      long timeMicros = computeStableTimeMicros(clusterTimeMicros);
      for (ClockStep step : stableTimeSteps) {
        timeMicros += step.getSizeMicros();
        history
            .addDowntimesBuilder()
            .setSizeMicros(step.getSizeMicros())
            .setEndTimeMicros(timeMicros - step.getAgeMicros());
      }
    }
    return history.build();
  }

  private List<List<ClockStep>> getStepLists() {
    return List.of(
        stableTimeSteps,
        erasureTimeSteps,
        stepsWithoutSuspends,
        formerTimelines.getSteps(),
        laterTimelines.getSteps());
  }

  ClockSteps toMessage() {
    return ClockSteps.newBuilder()
        .addAllStableTimeSteps(stableTimeSteps)
        .addAllErasureTimeSteps(erasureTimeSteps)
        .addAllStepsWithoutSuspends(stepsWithoutSuspends)
        .addAllFormerTimelines(formerTimelines.getSteps())
        .addAllLaterTimelines(laterTimelines.getSteps())
        .build();
  }

  /** A downtime advances the timelines too, and a jump or a step back does not. */
  private void recordTimelines(long sizeMicros, boolean includesDowntime, long delayMicros) {
    if (!includesDowntime || sizeMicros < 0) {
      formerTimelines.updateLags(lagMicros -> lagMicros + sizeMicros);
      laterTimelines.updateLags(lagMicros -> lagMicros + sizeMicros);
    } else if (sizeMicros > delayMicros) {
      // No error outlasts such a downtime, so the clocks have been corrected.
      laterTimelines.updateLags(lagMicros -> Math.max(0, lagMicros));
    }
    formerTimelines.addTimeline(sizeMicros);
    long remainderMicros =
        sizeMicros + Math.min(computeJumpMicros(), computeUnexplainedJumpMicros());
    if (remainderMicros < 0 && ClusterTimes.isStep(remainderMicros)) {
      laterTimelines.addTimeline(remainderMicros);
    }
  }

  /**
   * Cancels the negative {@code sizeMicros} against the jumps, and returns the remainder. It also
   * reverts a downtime that it matches. Otherwise it is probably a new error, so the stable time
   * adopts the downtimes.
   */
  private static long revertForwardStableTimeSteps(List<ClockStep> steps, long sizeMicros) {
    long remainderMicros = Math.min(0, sizeMicros + sumJumpSizes(steps));
    steps.sort(Comparator.comparing(step -> !step.getIncludesDowntime()));
    revertSteps(steps, sizeMicros);
    boolean matchesDowntime =
        !steps.isEmpty()
            && steps.getLast().getSizeMicros()
                <= -remainderMicros / MIN_CORRECTION_TO_DOWNTIME_RATIO;
    if (matchesDowntime || !ClusterTimes.isStep(remainderMicros)) {
      return 0;
    }
    steps.clear();
    return remainderMicros;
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

  private static void appendStep(List<ClockStep> steps, ClockStep step) {
    if (step.getSizeMicros() == 0) {
      return;
    }
    ClockStep.Builder merged = step.toBuilder();
    if (steps.size() >= MAX_STEP_COUNT) {
      ClockStep newest = steps.removeLast();
      merged
          .setSizeMicros(step.getSizeMicros() + newest.getSizeMicros())
          .setMaxDowntimeMicros(step.getMaxDowntimeMicros() + newest.getMaxDowntimeMicros())
          .setIncludesDowntime(step.getIncludesDowntime() && newest.getIncludesDowntime());
    }
    steps.add(merged.build());
  }

  private static long sumJumpSizes(List<ClockStep> steps) {
    return sumSizes(steps.stream().filter(step -> !step.getIncludesDowntime()).toList());
  }

  private static long sumSizes(List<ClockStep> steps) {
    return steps.stream().mapToLong(ClockStep::getSizeMicros).sum();
  }
}
