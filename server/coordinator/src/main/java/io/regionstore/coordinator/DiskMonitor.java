package io.regionstore.coordinator;

import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.coordinator.DiskHook.Operation;
import io.regionstore.runtime.DirectoryIdentity;
import io.regionstore.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Detects a disk operation of a coordinator that does not return, and a data directory that a mount
 * has replaced. Thread-safe.
 */
final class DiskMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final DirectoryIdentity directoryIdentity;
  private final DiskHook hook;
  private final Duration timeout;

  /** The age of each pending operation, in checks, so that a pause of this process adds one. */
  private final Set<AtomicLong> pendingCheckCounts = ConcurrentHashMap.newKeySet();

  /** The error of the last {@link #checkDirectory}, which is empty if that succeeded. */
  private volatile Optional<String> directoryError = Optional.empty();

  private volatile boolean isStopped;

  DiskMonitor(DirectoryIdentity directoryIdentity, DiskHook hook, Duration timeout) {
    this.directoryIdentity = directoryIdentity;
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
      checkDirectory();
      hook.interceptOperation(operation);
      task.run();
      // After a mount during the task, the directory that this member started on may lack the
      // write.
      checkDirectory();
    } finally {
      pendingCheckCounts.remove(checkCount);
    }
  }

  /** Must precede every use of a path in the data directory. Blocks. */
  void checkDirectory() throws IOException {
    try {
      directoryIdentity.checkDirectory("coordinator");
      directoryError = Optional.empty();
    } catch (IOException exception) {
      directoryError = Optional.ofNullable(exception.getMessage());
      throw exception;
    }
  }

  Optional<String> findStallReason() {
    long maxCheckCount = Math.max(1, timeout.dividedBy(CHECK_INTERVAL));
    return pendingCheckCounts.stream().anyMatch(checkCount -> checkCount.get() > maxCheckCount)
        ? Optional.of("a write to its disk has not returned in " + timeout.toMillis() + " ms")
        : directoryError;
  }
}
