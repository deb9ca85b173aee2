package io.regionstore.monitoring;

import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures pauses of the process, by how late a sleeping thread wakes, and of its event loops, by
 * how late they run a probe task. Thread-safe.
 */
final class PauseMonitor {
  /** A pause is underestimated by up to this much. */
  static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private static final Duration MIN_LOGGED_PAUSE = Duration.ofMillis(300);
  private static final Logger LOGGER = LoggerFactory.getLogger(PauseMonitor.class);

  private final List<? extends Executor> loops;
  private final LongSupplier nanoClock;

  // Guarded by this.
  private final LatencyHistogram processPauses = new LatencyHistogram();
  private final LatencyHistogram loopPauses = new LatencyHistogram();
  private final BitSet pendingProbes = new BitSet();
  private OptionalLong nextProbeNanos = OptionalLong.empty();

  PauseMonitor(List<? extends Executor> loops, LongSupplier nanoClock) {
    this.loops = loops;
    this.nanoClock = nanoClock;
  }

  /** Must be called every {@link #PROBE_INTERVAL}, by a thread that does nothing else. */
  void sendProbes() {
    long nowNanos = nanoClock.getAsLong();
    logPause("The process", recordWakeUp(nowNanos));
    for (int index = 0; index < loops.size(); index++) {
      int loopIndex = index;
      if (tryStartProbe(loopIndex)) {
        loops
            .get(loopIndex)
            .execute(() -> logPause("Event loop " + loopIndex, finishProbe(loopIndex, nowNanos)));
      }
    }
  }

  synchronized void reportMetrics(MetricSink sink) {
    sink.addHistogram("process.pause.seconds", "How late a sleeping thread woke", processPauses);
    sink.addHistogram("event.loop.pause.seconds", "How late a probe task ran", loopPauses);
  }

  private synchronized long recordWakeUp(long nowNanos) {
    long pauseNanos = Math.max(0, nowNanos - nextProbeNanos.orElse(nowNanos));
    nextProbeNanos = OptionalLong.of(nowNanos + PROBE_INTERVAL.toNanos());
    processPauses.recordNanos(pauseNanos);
    return pauseNanos;
  }

  private synchronized boolean tryStartProbe(int loopIndex) {
    boolean isPending = pendingProbes.get(loopIndex);
    pendingProbes.set(loopIndex);
    return !isPending;
  }

  private synchronized long finishProbe(int loopIndex, long sentNanos) {
    long pauseNanos = nanoClock.getAsLong() - sentNanos;
    pendingProbes.clear(loopIndex);
    loopPauses.recordNanos(pauseNanos);
    return pauseNanos;
  }

  private static void logPause(String subject, long pauseNanos) {
    if (pauseNanos >= MIN_LOGGED_PAUSE.toNanos()) {
      LOGGER.warn("{} paused for at least {} ms", subject, Duration.ofNanos(pauseNanos).toMillis());
    }
  }
}
