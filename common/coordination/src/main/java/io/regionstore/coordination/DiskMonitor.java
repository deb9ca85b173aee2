package io.regionstore.coordination;

import io.regionstore.coordination.DiskHook.Operation;
import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Detects a disk operation of a coordinator that does not return. Thread-safe. */
final class DiskMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final DiskHook hook;
  private final Duration timeout;

  /** The age of each pending operation, in checks, so that a pause of this process adds one. */
  private final Set<AtomicLong> pendingCheckCounts = ConcurrentHashMap.newKeySet();

  private volatile boolean isStopped;

  DiskMonitor(DiskHook hook, Duration timeout) {
    this.hook = hook;
    this.timeout = timeout;
  }

  /** Passes {@link #findStallReason} to {@code stallListener} at each check during a stall. */
  void startChecks(EventLoop loop, Consumer<String> stallListener) {
    if (!isStopped) {
      pendingCheckCounts.forEach(AtomicLong::incrementAndGet);
      findStallReason().ifPresent(stallListener);
      loop.schedule(CHECK_INTERVAL, () -> startChecks(loop, stallListener));
    }
  }

  void stopChecks() {
    isStopped = true;
  }

  void runOperation(Operation operation, DiskTask task) throws IOException {
    var checkCount = new AtomicLong();
    pendingCheckCounts.add(checkCount);
    try {
      hook.interceptOperation(operation);
      task.run();
    } finally {
      pendingCheckCounts.remove(checkCount);
    }
  }

  Optional<String> findStallReason() {
    long maxCheckCount = Math.max(1, timeout.dividedBy(CHECK_INTERVAL));
    return pendingCheckCounts.stream().anyMatch(checkCount -> checkCount.get() > maxCheckCount)
        ? Optional.of("a write to its disk has not returned in " + timeout.toMillis() + " ms")
        : Optional.empty();
  }
}
