package io.regionstore.fileservice.repair;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Extrapolates the change of the file servers' free space in the last day. Owned by the event loop.
 */
final class DiskForecast {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMinutes(30);

  /** In a shorter period, one import or compaction determines the rate. */
  private static final Duration MIN_PERIOD = Duration.ofHours(1);

  private static final Duration MAX_PERIOD = Duration.ofDays(1);

  private record Sample(long timeNanos, Map<String, Long> freeBytesByName) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private OptionalDouble daysUntilFull = OptionalDouble.empty();

  /** Returns infinity if free space does not fall, and nothing during the first hour. */
  OptionalDouble getDaysUntilFull() {
    return daysUntilFull;
  }

  void addSample(long nowNanos, Map<String, Long> freeBytesByName) {
    if (samples.isEmpty()
        || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL.toNanos()) {
      samples.addLast(new Sample(nowNanos, freeBytesByName));
    }
    samples.removeIf(sample -> nowNanos - sample.timeNanos() > MAX_PERIOD.toNanos());
    Sample oldest = samples.getFirst();
    long periodNanos = nowNanos - oldest.timeNanos();
    if (periodNanos < MIN_PERIOD.toNanos()) {
      return;
    }
    long freeBytes = 0;
    long consumedBytes = 0;
    for (Map.Entry<String, Long> server : freeBytesByName.entrySet()) {
      freeBytes += server.getValue();
      // A server that has joined or left changes the free space, but not the rate.
      consumedBytes +=
          oldest.freeBytesByName().getOrDefault(server.getKey(), server.getValue())
              - server.getValue();
    }
    double periodDays = (double) periodNanos / Duration.ofDays(1).toNanos();
    daysUntilFull =
        OptionalDouble.of(
            consumedBytes > 0 ? periodDays * freeBytes / consumedBytes : Double.POSITIVE_INFINITY);
  }
}
