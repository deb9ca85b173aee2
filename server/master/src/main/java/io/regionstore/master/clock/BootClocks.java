package io.regionstore.master.clock;

import io.regionstore.coordination.WallClockReading;
import io.regionstore.master.store.BootClockSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The boot clocks of the hosts, relative to this process's monotonic clock. One term stores their
 * readings, and the next one measures its downtime with those whose hosts have not rebooted.
 */
final class BootClocks {
  /** Bounds the metadata row. The clock ids are random, so the lowest ones are a fair sample. */
  private static final int MAX_STORED_COUNT = 16;

  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(1);

  private record Sample(ClockBounds bounds, long receiveNanos) {}

  private final Map<Long, Sample> samplesByClockId = new TreeMap<>();

  void recordReading(WallClockReading reading, long sendNanos, long receiveNanos) {
    // Containers and cloned machines can share a boot id, and still have different clocks.
    samplesByClockId.put(
        reading.getBootId() * (2L * reading.getProcessName().hashCode() + 1),
        new Sample(
            ClockBounds.fromReading(reading.getBootClockMicros(), sendNanos, receiveNanos),
            receiveNanos));
  }

  /** Returns the readings to store, for the monotonic time {@code nowNanos}. */
  List<BootClockSample> sampleClocks(long nowNanos) {
    samplesByClockId
        .values()
        .removeIf(sample -> nowNanos - sample.receiveNanos() > MAX_SAMPLE_AGE.toNanos());
    return samplesByClockId.entrySet().stream()
        .limit(MAX_STORED_COUNT)
        .map(
            entry ->
                BootClockSample.newBuilder()
                    .setClockId(entry.getKey())
                    .setMinTimeMicros(
                        nowNanos / 1_000 + entry.getValue().bounds().minOffsetMicros())
                    .setMaxTimeMicros(
                        nowNanos / 1_000 + entry.getValue().bounds().maxOffsetMicros())
                    .build())
        .toList();
  }

  boolean hasReadMostOf(List<BootClockSample> storedSamples) {
    return 2
            * storedSamples.stream()
                .filter(it -> samplesByClockId.containsKey(it.getClockId()))
                .count()
        > storedSamples.size();
  }

  static List<BootClockSample> advanceSamples(List<BootClockSample> samples, long elapsedMicros) {
    return samples.stream()
        .map(
            sample ->
                sample.toBuilder()
                    .setMinTimeMicros(sample.getMinTimeMicros() + elapsedMicros)
                    .setMaxTimeMicros(sample.getMaxTimeMicros() + elapsedMicros)
                    .build())
        .toList();
  }

  /**
   * Bounds the time from {@code storedSamples} to the monotonic time {@code endMicros}, by the
   * median of the clocks that have run since. Returns nothing if no such clock has responded.
   */
  Optional<ClockBounds> measureDowntime(List<BootClockSample> storedSamples, long endMicros) {
    var downtimes = new ArrayList<ClockBounds>();
    for (BootClockSample stored : storedSamples) {
      Sample sample = samplesByClockId.get(stored.getClockId());
      if (sample != null) {
        long minMicros = endMicros + sample.bounds().minOffsetMicros() - stored.getMaxTimeMicros();
        long maxMicros = endMicros + sample.bounds().maxOffsetMicros() - stored.getMinTimeMicros();
        // The clock of a machine that has returned to a snapshot proves nothing.
        if (maxMicros >= 0) {
          downtimes.add(new ClockBounds(Math.max(0, minMicros), maxMicros));
        }
      }
    }
    return Optional.of(ClockBounds.computeMedian(downtimes)).filter(ClockBounds::hasMinimum);
  }
}
