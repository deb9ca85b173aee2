package io.regionstore.master.clock;

import io.regionstore.protocol.ClusterTimes;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures the pauses of the master's machine by the monotonic clocks of other processes. No clock
 * of a paused machine counts them, so they would look like jumps of the other wall clocks.
 */
final class PauseDetector {
  /** {@code pauseMicros} is negative if others have reported a pause before this clock. */
  private record Clock(long clockId, ClockBounds bounds, long pauseMicros) {}

  private final Map<String, Clock> clocksByProcessName = new HashMap<>();

  /** Readings with different values of {@code clockId} may have different origins. */
  void recordReading(String processName, long clockId, ClockBounds bounds) {
    Clock previous = clocksByProcessName.get(processName);
    long pauseMicros =
        previous == null || previous.clockId() != clockId
            ? 0
            : previous.pauseMicros()
                + ClusterTimes.filterForwardStep(
                    bounds.minOffsetMicros() - previous.bounds().maxOffsetMicros());
    clocksByProcessName.put(processName, new Clock(clockId, bounds, pauseMicros));
  }

  void clearReadings() {
    clocksByProcessName.clear();
  }

  long getPauseMicros(String processName) {
    Clock clock = clocksByProcessName.get(processName);
    return clock == null ? 0 : clock.pauseMicros();
  }

  /** As {@link #subtractPause}, but only as far as each clock has measured {@code pauseMicros}. */
  void subtractMeasuredPart(long pauseMicros) {
    clocksByProcessName.replaceAll(
        (_, clock) ->
            new Clock(
                clock.clockId(),
                clock.bounds(),
                clock.pauseMicros() - Math.clamp(clock.pauseMicros(), 0, pauseMicros)));
  }

  void subtractPause(long pauseMicros) {
    clocksByProcessName.replaceAll(
        (_, clock) ->
            new Clock(clock.clockId(), clock.bounds(), clock.pauseMicros() - pauseMicros));
  }
}
