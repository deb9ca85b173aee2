package io.regionstore.launcher;

import static java.util.Objects.requireNonNullElse;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.io.File;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Gives the event loop one CPU, which it shares only with background threads. A thread inherits the
 * CPUs of its creator, so new threads are looked for periodically. See
 * journal/decisions/cpu-scheduling.md.
 */
final class LoopPinner {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final int loopThreadId;
  private final BitSet allCpus = SystemCalls.getAffinity();
  private final BitSet otherCpus = (BitSet) allCpus.clone();
  private Set<String> knownThreadIds = Set.of();

  private LoopPinner(int loopThreadId, int cpu) {
    this.loopThreadId = loopThreadId;
    otherCpus.clear(cpu);
    if (!allCpus.get(cpu) || otherCpus.isEmpty()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s=%d must be one of at least two CPUs on which the process may run, which are %s"
              .formatted(ServerSettings.EVENT_LOOP_CPU.key(), cpu, allCpus));
    }
  }

  /** Blocks, so it must not be called on {@code loop}. */
  static void start(EventLoop loop, int cpu) {
    var pinner =
        new LoopPinner(CompletableFuture.supplyAsync(SystemCalls::getThreadId, loop).join(), cpu);
    var loopCpus = new BitSet();
    loopCpus.set(cpu);
    SystemCalls.setAffinity(pinner.loopThreadId, loopCpus);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("loop-pinner").daemon().factory())
            .scheduleWithFixedDelay(
                pinner::confineNewThreads, 0, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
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
