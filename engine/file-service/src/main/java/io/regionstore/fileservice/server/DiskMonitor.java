package io.regionstore.fileservice.server;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that one of a file server's disks has failed, and that it has recovered. */
final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Counted in timer runs, so that a pause of the whole process counts as one interval. */
  private static final int TIMEOUT_INTERVAL_COUNT = 10;

  private static final int RECOVERY_PROBE_COUNT = 3;

  /** Lets a deletion or a remount that is in progress end. */
  private static final int EMPTY_PROBE_COUNT = 10;

  /** Well below the timeout of an append, after which a log reports its stall. */
  private static final int SLOW_INTERVAL_COUNT = 2;

  /** Covers the start of the next slow probe, and the time in which stalled logs resume. */
  private static final int SLOW_HOLD_INTERVAL_COUNT = 5;

  private final List<DiskProbe> probes;
  private final DiskScheduler scheduler;
  private final CompletableFuture<StoreException> diskLoss = new CompletableFuture<>();

  // Owned by the event loop.
  private @Nullable String failureReason;
  private boolean isProbeRunning;
  private int elapsedIntervalCount;
  private int consecutiveSuccessCount;
  private int consecutiveEmptyCount;
  private int remainingSlowIntervalCount;

  DiskMonitor(List<Disk> disks, DiskScheduler scheduler) {
    this.probes = disks.stream().map(DiskProbe::new).toList();
    this.scheduler = scheduler;
  }

  /** Probes the disk until {@code isActive} is false. */
  void start(EventLoop loop, BooleanSupplier isActive) {
    checkDisk();
    PeriodicTasks.repeatAtInterval(loop, PROBE_INTERVAL, isActive, this::checkDisk);
  }

  /** Returns why the disk counts as failed, or nothing if it works. */
  Optional<String> findFailureReason() {
    return Optional.ofNullable(failureReason);
  }

  /**
   * Completes once the disk has returned empty or has been replaced, from which only a restart
   * recovers.
   */
  CompletableFuture<StoreException> getDiskLoss() {
    return diskLoss;
  }

  /** Returns whether the disk has recently been failed, or has delayed a probe. */
  boolean isSlow() {
    return failureReason != null || remainingSlowIntervalCount > 0;
  }

  private void checkDisk() {
    elapsedIntervalCount = isProbeRunning ? elapsedIntervalCount + 1 : 0;
    remainingSlowIntervalCount =
        failureReason != null || elapsedIntervalCount >= SLOW_INTERVAL_COUNT
            ? SLOW_HOLD_INTERVAL_COUNT
            : Math.max(0, remainingSlowIntervalCount - 1);
    if (isProbeRunning) {
      if (elapsedIntervalCount == TIMEOUT_INTERVAL_COUNT) {
        recordFailure(
            "a probe has not completed within %d s"
                .formatted(PROBE_INTERVAL.multipliedBy(TIMEOUT_INTERVAL_COUNT).toSeconds()));
      }
      return;
    }
    isProbeRunning = true;
    Futures.handleOutcome(
        scheduler.run(Priority.URGENT, this::probeDisks),
        (_, failure) -> {
          isProbeRunning = false;
          countEmptyProbe(failure);
          if (failure != null) {
            recordFailure(String.valueOf(failure.getMessage()));
          } else if (failureReason != null && ++consecutiveSuccessCount == RECOVERY_PROBE_COUNT) {
            LOGGER.info("the disk has recovered");
            failureReason = null;
          }
        });
  }

  private void countEmptyProbe(@Nullable Throwable failure) {
    if (!hasMissingFile(failure)) {
      consecutiveEmptyCount = 0;
    } else if (++consecutiveEmptyCount == EMPTY_PROBE_COUNT) {
      diskLoss.complete(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              "the disk has returned empty or has been replaced, so the file server exits for a restart"));
    }
  }

  private static boolean hasMissingFile(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof NoSuchFileException || hasMissingFile(failure.getCause()));
  }

  private void recordFailure(String cause) {
    String reason = "the disk has failed: " + cause;
    if (!reason.equals(failureReason)) {
      LOGGER.warn("{}", reason);
    }
    failureReason = reason;
    consecutiveSuccessCount = 0;
  }

  private void probeDisks() throws IOException {
    for (DiskProbe probe : probes) {
      probe.probeDisk();
    }
  }
}
