package io.regionstore.launcher;

import static java.util.Objects.requireNonNullElse;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Confines the event loop to one CPU. A thread inherits the CPUs of its creator, so new threads are
 * looked for periodically.
 *
 * <p>A loop shares a CPU of its own only with background threads (journal/cpu-scheduling.md). On a
 * shared CPU it stays only while it is saturated. Among a subset of a machine's CPUs, Linux leaves
 * two threads that never sleep on one CPU, while threads of low priority have the others
 * (journal/restarts-under-load.md).
 */
final class LoopPinner {
  /**
   * A local cluster sets it to another CPU for each region server. A negative value disables it.
   */
  static final String SHARED_CPU_PROPERTY = "regionstore.saturated-loop-cpu";

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final int loopThreadId;
  private final BitSet allCpus = SystemCalls.getAffinity();
  private final BitSet loopCpus = new BitSet();
  private final BitSet otherCpus = (BitSet) allCpus.clone();
  private Set<String> knownThreadIds = Set.of();

  private LoopPinner(EventLoop loop, int cpu) {
    loopThreadId = CompletableFuture.supplyAsync(SystemCalls::getThreadId, loop).join();
    loopCpus.set(cpu);
  }

  /** Gives {@code loop} a CPU of its own. Blocks, so it must not be called on that loop. */
  static void start(EventLoop loop, int cpu) {
    var pinner = new LoopPinner(loop, cpu);
    pinner.otherCpus.clear(cpu);
    if (!pinner.allCpus.get(cpu) || pinner.otherCpus.isEmpty()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s=%d must be one of at least two CPUs on which the process may run, which are %s"
              .formatted(ServerSettings.EVENT_LOOP_CPU.key(), cpu, pinner.allCpus));
    }
    pinner.setPinned(true);
    runPeriodically(pinner::confineNewThreads);
  }

  /** Does nothing without {@link #SHARED_CPU_PROPERTY}. Blocks, as {@link #start} does. */
  static void startOnSharedCpu(EventLoop loop) {
    int cpu = Integer.getInteger(SHARED_CPU_PROPERTY, -1);
    if (cpu < 0) {
      return;
    }
    var pinner = new LoopPinner(loop, cpu);
    var saturation = new ThreadSaturation();
    runPeriodically(
        () -> {
          pinner.setPinned(saturation.addSample(System.nanoTime(), pinner.readRunnableNanos()));
          pinner.confineNewThreads();
        });
  }

  private static void runPeriodically(Runnable check) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("loop-pinner").daemon().factory())
            .scheduleWithFixedDelay(check, 0, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void setPinned(boolean isPinned) {
    SystemCalls.setAffinity(loopThreadId, isPinned ? loopCpus : allCpus);
  }

  /** Returns the time for which the loop has run or waited for a CPU. */
  private OptionalLong readRunnableNanos() {
    try {
      String[] fields =
          Files.readString(Path.of("/proc/self/task/" + loopThreadId, "schedstat")).split(" ", -1);
      return OptionalLong.of(Long.parseLong(fields[0]) + Long.parseLong(fields[1]));
    } catch (IOException lacksStatisticsOrDescriptors) {
      return OptionalLong.empty();
    }
  }

  private void confineNewThreads() {
    // The listing fails while the process has no free file descriptor. The next check repeats it.
    Set<String> threadIds =
        Set.copyOf(List.of(requireNonNullElse(new File("/proc/self/task").list(), new String[0])));
    for (String name : threadIds) {
      int threadId = Integer.parseInt(name);
      if (threadId != loopThreadId && !knownThreadIds.contains(name)) {
        boolean isBackground =
            SystemCalls.getNiceValue(threadId) > SystemCalls.getNiceValue(loopThreadId);
        SystemCalls.setAffinity(threadId, isBackground ? allCpus : otherCpus);
      }
    }
    knownThreadIds = threadIds;
  }
}
