package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * A set of times that cluster time has left by a step, and that have advanced with it since. Each
 * is a {@link ClockStep} whose size is cluster time minus that time.
 */
final class FormerTimelines {
  /** Bounds the metadata row and the heartbeats. The earliest time is removed first. */
  private static final int MAX_TIMELINE_COUNT = 64;

  private final List<ClockStep> timelines;

  FormerTimelines(List<ClockStep> storedTimelines) {
    timelines = new ArrayList<>(storedTimelines);
  }

  /** Adds the time that is {@code lagMicros} behind cluster time, in place of an equal one. */
  void addTimeline(long lagMicros) {
    timelines.removeIf(timeline -> !ClusterTimes.isStep(timeline.getSizeMicros() - lagMicros));
    timelines.add(ClockStep.newBuilder().setSizeMicros(lagMicros).build());
    if (timelines.size() > MAX_TIMELINE_COUNT) {
      timelines.sort(Comparator.comparingLong(ClockStep::getSizeMicros));
      timelines.removeLast();
    }
  }

  void updateLags(LongUnaryOperator update) {
    timelines.replaceAll(
        timeline ->
            timeline.toBuilder()
                .setSizeMicros(update.applyAsLong(timeline.getSizeMicros()))
                .build());
  }

  List<Long> listLagsMicros() {
    return timelines.stream().map(ClockStep::getSizeMicros).toList();
  }

  /** Returns the mutable list, in which {@link PendingClockSteps} advances the ages. */
  List<ClockStep> getSteps() {
    return timelines;
  }
}
