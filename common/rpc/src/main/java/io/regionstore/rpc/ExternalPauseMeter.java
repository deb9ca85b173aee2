package io.regionstore.rpc;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the pauses of this process that its own load cannot cause, as by {@code SIGSTOP} or a
 * hypervisor. They are the delays of a sleeping thread, less its wait for a CPU and the garbage
 * collector's pauses. The total stays 0 without Linux's scheduler statistics.
 */
final class ExternalPauseMeter {
  /** A pause that follows another is underestimated by up to this much. */
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  /**
   * Without a recent pause, the interval is random up to this, so that it resonates with no
   * periodic pause. Each wake-up costs a lightly loaded server as much as a tenth of a row.
   */
  private static final Duration MAX_IDLE_INTERVAL = Duration.ofMillis(200);

  private static final Duration RECENT_PAUSE_AGE = Duration.ofSeconds(30);

  /** The threads of a loaded process need time to reach a safepoint, which no counter includes. */
  private static final Duration MIN_PAUSE = Duration.ofMillis(45);

  /**
   * A reading of the load delay costs three times a wake-up, so it follows only a long sample, and
   * every this many others. Their load delays then count against a pause too.
   */
  private static final int SAMPLES_PER_READING = 10;

  /** Its second field is the thread's time on a run queue, in nanoseconds. */
  private static final Path SCHEDULER_STATISTICS_PATH = Path.of("/proc/thread-self/schedstat");

  // Written only by the sampling thread.
  private OptionalLong lastLoadDelayNanos = OptionalLong.empty();
  private volatile long pauseNanos;

  private static final class ProcessMeterHolder {
    static final ExternalPauseMeter METER = startMeter();
  }

  /** The first call starts the sampling thread. */
  static ExternalPauseMeter getProcessMeter() {
    return ProcessMeterHolder.METER;
  }

  long getPauseNanos() {
    return pauseNanos;
  }

  /**
   * Records a sleep of {@link #SAMPLE_INTERVAL} that took {@code elapsedNanos}.
   *
   * @param loadDelayNanos the total delay of the calling thread that load can cause, if it is known
   */
  void recordSample(long elapsedNanos, OptionalLong loadDelayNanos) {
    OptionalLong previousNanos = lastLoadDelayNanos;
    lastLoadDelayNanos = loadDelayNanos;
    if (previousNanos.isEmpty() || loadDelayNanos.isEmpty()) {
      return;
    }
    long explainedNanos = loadDelayNanos.getAsLong() - previousNanos.getAsLong();
    long delayNanos = elapsedNanos - SAMPLE_INTERVAL.toNanos() - explainedNanos;
    if (delayNanos >= MIN_PAUSE.toNanos()) {
      pauseNanos = getPauseNanos() + delayNanos;
    }
  }

  private static ExternalPauseMeter startMeter() {
    var meter = new ExternalPauseMeter();
    if (Files.exists(SCHEDULER_STATISTICS_PATH)) {
      var thread = new Thread(meter::runSampling, "external-pause-meter");
      thread.setDaemon(true);
      thread.start();
    }
    return meter;
  }

  private void runSampling() {
    // The "Cycles" beans of Shenandoah and ZGC count concurrent work.
    List<GarbageCollectorMXBean> collectors =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    long recentPauseEndNanos = System.nanoTime();
    for (long sampleIndex = 0; !Thread.currentThread().isInterrupted(); sampleIndex++) {
      // Two readings of the load delay enclose the measured time, so they cover each preemption.
      long startNanos = System.nanoTime();
      long intervalNanos =
          startNanos - recentPauseEndNanos < 0
              ? SAMPLE_INTERVAL.toNanos()
              : ThreadLocalRandom.current()
                  .nextLong(SAMPLE_INTERVAL.toNanos(), MAX_IDLE_INTERVAL.toNanos());
      LockSupport.parkNanos(intervalNanos);
      long delayNanos = System.nanoTime() - startNanos - intervalNanos;
      if (sampleIndex % SAMPLES_PER_READING == 0 || delayNanos >= MIN_PAUSE.toNanos()) {
        long previousPauseNanos = pauseNanos;
        recordSample(SAMPLE_INTERVAL.toNanos() + delayNanos, readLoadDelayNanos(collectors));
        if (pauseNanos > previousPauseNanos) {
          recentPauseEndNanos = System.nanoTime() + RECENT_PAUSE_AGE.toNanos();
        }
      }
    }
  }

  private static OptionalLong readLoadDelayNanos(List<GarbageCollectorMXBean> collectors) {
    try {
      String[] fields = Files.readString(SCHEDULER_STATISTICS_PATH).split(" ", 3);
      long collectionMillis =
          collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
      return OptionalLong.of(Long.parseLong(fields[1]) + collectionMillis * 1_000_000);
    } catch (IOException exception) {
      return OptionalLong.empty();
    }
  }
}
