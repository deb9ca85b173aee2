package io.regionstore.launcher;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.PeriodicTasks;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Raises Shenandoah's soft heap limit toward the maximum heap size while collections are frequent.
 * A fixed limit would either keep unused memory at low rates, or have the collector run constantly
 * at high ones. The limit never falls, because returning memory stalls the event loop. See
 * journal/heap-sizing.md.
 */
final class HeapSizer {
  private static final String LIMIT_OPTION = "SoftMaxHeapSize";
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(4);
  private static final int MAX_CYCLES_PER_CHECK = 8;

  private static final int GROWTH_DIVISOR = 8;

  private final long maxBytes;
  private long limitBytes;
  private long lastCycleCount;

  HeapSizer(long initialBytes, long maxBytes) {

    this.maxBytes = maxBytes;
    this.limitBytes = initialBytes;
  }

  /** Does nothing unless the collector is Shenandoah and has a soft limit below the maximum. */
  static void start(EventLoop loop) {
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("Shenandoah Cycles"))
        .forEach(collector -> start(loop, collector));
  }

  private static void start(EventLoop loop, GarbageCollectorMXBean cycles) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    var sizer =
        new HeapSizer(
            Long.parseLong(options.getVMOption(LIMIT_OPTION).getValue()),
            Long.parseLong(options.getVMOption("MaxHeapSize").getValue()));
    loop.execute(
        () ->
            PeriodicTasks.repeatAtInterval(
                loop,
                CHECK_INTERVAL,
                () -> sizer.limitBytes < sizer.maxBytes,
                () ->
                    options.setVMOption(
                        LIMIT_OPTION,
                        Long.toString(sizer.updateLimit(cycles.getCollectionCount())))));
  }

  /** Returns the new limit in bytes, given the collector's total {@code cycleCount}. */
  long updateLimit(long cycleCount) {
    long newCycleCount = cycleCount - lastCycleCount;
    lastCycleCount = cycleCount;
    if (newCycleCount > MAX_CYCLES_PER_CHECK) {
      limitBytes = Math.min(maxBytes, limitBytes + limitBytes / GROWTH_DIVISOR);
    }
    return limitBytes;
  }
}
