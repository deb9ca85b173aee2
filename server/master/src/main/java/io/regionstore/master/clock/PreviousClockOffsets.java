package io.regionstore.master.clock;

import io.regionstore.master.store.ClockOffset;
import io.regionstore.master.store.ClockOffsets;
import io.regionstore.protocol.ClusterTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The times that cluster time has left by an unconfirmed step. Any of them may be the correct one.
 * Each is stored as a <b>lag</b>, which is cluster time minus that time. So running time and proved
 * downtimes change nothing here.
 *
 * <p>The erasure time is the earliest of them. It is not ahead if the clocks were correct at any
 * moment since the last confirmation. The latest time excludes the jumps and includes the
 * downtimes. The trusted time differs from it only after a step that looks like the correction of
 * an earlier one.
 */
final class PreviousClockOffsets {
  /** Bounds the metadata row. */
  private static final int MAX_OFFSET_COUNT = 64;

  /** How far an explicit timestamp may be ahead of the correct time and still be protected. */
  private static final long MAX_CLIENT_CLOCK_LEAD_MICROS = 60_000_000;

  /** A step back undoes a downtime if it is this many times larger than what it leaves of it. */
  private static final int MIN_CORRECTION_TO_DOWNTIME_RATIO = 100;

  private final long stepDelayMicros;
  private final List<ClockOffset.Builder> offsets = new ArrayList<>();
  private long trustedLagMicros;
  private long latestLagMicros;
  private long unmeasuredDowntimeStartMicros;

  /** {@code stepDelayMicros} is the age at which a small step is confirmed. */
  PreviousClockOffsets(ClockOffsets stored, long stepDelayMicros) {
    this.stepDelayMicros = stepDelayMicros;
    stored.getPreviousOffsetsList().forEach(offset -> offsets.add(offset.toBuilder()));
    trustedLagMicros = stored.getTrustedLagMicros();
    latestLagMicros = stored.getLatestLagMicros();
    unmeasuredDowntimeStartMicros = stored.getUnmeasuredDowntimeStartMicros();
  }

  ClusterTimes computeTimes(long nowMicros) {
    long erasureMicros = Math.max(0, nowMicros - streamLags(_ -> true).reduce(0, Math::max));
    // Regions also protect their explicit timestamps. This bound stops advancing after the delay,
    // so
    // that a step which only the operator can confirm does not refuse updates of later cells.
    long protectionMicros =
        offsets.isEmpty()
            ? nowMicros
            : nowMicros - Math.max(0, offsets.getLast().getAgeMicros() - stepDelayMicros);
    long jumpMicros = isForwardStep(latestLagMicros) ? latestLagMicros : nowMicros - erasureMicros;
    long maxProtectedMicros =
        offsets.stream()
            .filter(offset -> isForwardStep(offset.getLagMicros()))
            .mapToLong(offset -> computeMaxTimestampMicros(offset, protectionMicros))
            .reduce(protectionMicros - jumpMicros + MAX_CLIENT_CLOCK_LEAD_MICROS, Math::max);
    long trustedMicros = nowMicros - Math.min(0, trustedLagMicros);
    long latestMicros = Math.max(trustedMicros, nowMicros - latestLagMicros);
    return new ClusterTimes(
        nowMicros,
        erasureMicros,
        trustedMicros,
        latestMicros,
        maxProtectedMicros,
        /* reportedLagMicros= */ 0,
        /* maxLagMicros= */ 0);
  }

  /** Returns the downtime that the latest time may lack. */
  long computeMaxLatestLagMicros(long nowMicros) {
    return nowMicros < unmeasuredDowntimeStartMicros && isForwardStep(-latestLagMicros)
        ? Math.min(-latestLagMicros, stepDelayMicros)
        : 0;
  }

  /** Returns the running time until every step is confirmed. */
  long computeRemainingDelayMicros() {
    return offsets.isEmpty() ? 0 : Math.max(0, stepDelayMicros - offsets.getLast().getAgeMicros());
  }

  /** Returns whether a step of {@code sizeMicros} undoes more than the unconfirmed steps. */
  boolean endsBeforeErasureTime(long sizeMicros) {
    return isForwardStep(-sizeMicros - streamLags(_ -> true).reduce(0, Math::max));
  }

  /** Records a step to {@code nowMicros} during which no time has passed. */
  void recordJump(long sizeMicros, long nowMicros) {
    offsets.forEach(offset -> offset.setLagMicros(offset.getLagMicros() + sizeMicros));
    trustedLagMicros += sizeMicros;
    latestLagMicros += sizeMicros;
    if (sizeMicros < 0
        && (isForwardStep(-trustedLagMicros)
            || trustedLagMicros > -sizeMicros / MIN_CORRECTION_TO_DOWNTIME_RATIO)) {
      trustedLagMicros = latestLagMicros;
    }
    addOffset(sizeMicros, nowMicros, /* isDowntime= */ false);
  }

  /** Records a step to {@code nowMicros} that is a downtime, or a clock error, or their sum. */
  void recordDowntime(long sizeMicros, long nowMicros) {
    if (sizeMicros < 0) {
      recordJump(sizeMicros, nowMicros);
      if (isForwardStep(-latestLagMicros)) {
        unmeasuredDowntimeStartMicros =
            Math.max(unmeasuredDowntimeStartMicros, nowMicros - sizeMicros);
      }
      return;
    }
    // Clocks that are behind have measured the downtime too, unless it outlasts every clock error.
    boolean advancesLaterTimes = sizeMicros <= stepDelayMicros || sizeMicros < -latestLagMicros / 2;
    recordElapsedTime(sizeMicros, nowMicros, advancesLaterTimes);
  }

  /**
   * Records a step to {@code nowMicros} that a boot clock has measured, and so is no correction.
   */
  void recordSuspend(long sizeMicros, long nowMicros) {
    recordElapsedTime(sizeMicros, nowMicros, /* advancesLaterTimes= */ true);
  }

  private void recordElapsedTime(long sizeMicros, long nowMicros, boolean advancesLaterTimes) {
    offsets.stream()
        .filter(offset -> offset.getLagMicros() >= 0 || !advancesLaterTimes)
        .forEach(offset -> offset.setLagMicros(offset.getLagMicros() + sizeMicros));
    if (latestLagMicros < 0 && !advancesLaterTimes) {
      latestLagMicros = Math.min(0, latestLagMicros + sizeMicros);
    }
    if (sizeMicros >= -trustedLagMicros / 2) {
      trustedLagMicros += sizeMicros;
    }
    addOffset(sizeMicros, nowMicros, /* isDowntime= */ true);
  }

  void advanceAges(long elapsedMicros) {
    offsets.forEach(offset -> offset.setAgeMicros(offset.getAgeMicros() + elapsedMicros));
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  /**
   * Returns whether running time can confirm the present time: it and the latest time are within
   * {@code toleranceMicros} of the last confirmed time, which is the oldest offset.
   */
  boolean isWithinTolerance(long toleranceMicros) {
    return offsets.isEmpty()
        || (Math.abs(offsets.getFirst().getLagMicros()) <= toleranceMicros
            && -latestLagMicros <= toleranceMicros);
  }

  /** Confirms the steps that have reached the delay, as far as {@code toleranceMicros} allows. */
  void confirmAgedSteps(long toleranceMicros) {
    if (!isWithinTolerance(toleranceMicros)) {
      return;
    }
    int count =
        (int)
            offsets.stream().takeWhile(offset -> offset.getAgeMicros() >= stepDelayMicros).count();
    // The first remaining offset becomes the confirmed time.
    while (count > 0
        && count < offsets.size()
        && Math.abs(offsets.get(count).getLagMicros()) > toleranceMicros) {
      count--;
    }
    removeOldestOffsets(count);
  }

  void confirmSteps() {
    removeOldestOffsets(offsets.size());
  }

  private void removeOldestOffsets(int count) {
    if (count > 0) {
      offsets.subList(0, count).clear();
      long minLagMicros = streamLags(_ -> true).reduce(0, Math::min);
      trustedLagMicros =
          Math.clamp(trustedLagMicros, minLagMicros, streamLags(_ -> true).reduce(0, Math::max));
      latestLagMicros =
          Math.clamp(
              latestLagMicros,
              minLagMicros,
              streamLags(offset -> !offset.getIsDowntime()).reduce(0, Math::max));
    }
    if (!isForwardStep(-latestLagMicros)) {
      unmeasuredDowntimeStartMicros = 0;
    }
  }

  ClockOffsets toMessage() {
    return ClockOffsets.newBuilder()
        .addAllPreviousOffsets(offsets.stream().map(ClockOffset.Builder::build).toList())
        .setTrustedLagMicros(trustedLagMicros)
        .setLatestLagMicros(latestLagMicros)
        .setUnmeasuredDowntimeStartMicros(unmeasuredDowntimeStartMicros)
        .build();
  }

  private void addOffset(long lagMicros, long nowMicros, boolean isDowntime) {
    offsets.add(
        ClockOffset.newBuilder()
            .setLagMicros(lagMicros)
            // A return to the trusted time hides no cell that was live before the step back.
            .setMaxTimestampMicros(isForwardStep(trustedLagMicros) ? nowMicros : 0)
            .setIsDowntime(isDowntime));
    if (offsets.size() > MAX_OFFSET_COUNT) {
      mergeNewestOffsets(nowMicros);
    }
  }

  /** Of the three newest offsets, the lowest and the highest take over the third's protection. */
  private void mergeNewestOffsets(long nowMicros) {
    List<ClockOffset.Builder> newest = offsets.subList(offsets.size() - 3, offsets.size());
    newest.sort(Comparator.comparingLong(ClockOffset.Builder::getLagMicros));
    long maxTimestampMicros =
        computeMaxTimestampMicros(newest.remove(1), nowMicros + stepDelayMicros);
    newest.forEach(
        offset ->
            offset
                .clearAgeMicros()
                .clearIsDowntime()
                .setMaxTimestampMicros(
                    Math.max(offset.getMaxTimestampMicros(), maxTimestampMicros)));
  }

  /** Returns the highest timestamp that a cell can have without containing the offset's step. */
  private static long computeMaxTimestampMicros(ClockOffset.Builder offset, long nowMicros) {
    return Math.max(
        offset.getMaxTimestampMicros(),
        nowMicros - offset.getLagMicros() + MAX_CLIENT_CLOCK_LEAD_MICROS);
  }

  private LongStream streamLags(Predicate<ClockOffset.Builder> isSelected) {
    return offsets.stream().filter(isSelected).mapToLong(ClockOffset.Builder::getLagMicros);
  }

  private static boolean isForwardStep(long changeMicros) {
    return ClusterTimes.filterForwardStep(changeMicros) != 0;
  }
}
