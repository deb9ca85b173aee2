package io.regionstore.fileservice;

import io.regionstore.fileservice.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.PeriodicTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a file server's disk has failed, and that it has recovered.
 *
 * <p>A probe reads, overwrites and syncs the file {@code probe}: one {@link Page} whose offset is a
 * sequence number. A disk that recovers without the file, or with an older number, fails every
 * probe, because the replicas' extents in memory no longer describe it. It needs a restart, at
 * which {@link Registration} finds it empty or old.
 */
final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final String FILE_NAME = "probe";
  private static final long PAGE_FILE_ID = -2;
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Counted in timer runs, so that a pause of the whole process counts as one interval. */
  private static final int TIMEOUT_INTERVAL_COUNT = 10;

  private static final int RECOVERY_PROBE_COUNT = 3;

  /**
   * With less free space, a failed write indicates a full disk, which must still serve deletions.
   */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private final Disk disk;
  private final DiskScheduler scheduler;

  // Owned by the event loop.
  private @Nullable String failureReason;
  private boolean isProbeRunning;
  private int elapsedIntervalCount;
  private int consecutiveSuccessCount;

  /** The number that this process last synced, or 0. Owned by the running probe. */
  private long syncedSequence;

  DiskMonitor(Disk disk, DiskScheduler scheduler) {
    this.disk = disk;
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

  private void checkDisk() {
    if (isProbeRunning) {
      if (++elapsedIntervalCount == TIMEOUT_INTERVAL_COUNT) {
        recordFailure(
            "a probe has not completed within %d s"
                .formatted(PROBE_INTERVAL.multipliedBy(TIMEOUT_INTERVAL_COUNT).toSeconds()));
      }
      return;
    }
    isProbeRunning = true;
    elapsedIntervalCount = 0;
    AsyncLoops.observe(
        scheduler.run(Priority.URGENT, this::probeDisk),
        (_, failure) -> {
          isProbeRunning = false;
          if (failure != null) {
            recordFailure(String.valueOf(failure.getMessage()));
          } else if (failureReason != null && ++consecutiveSuccessCount == RECOVERY_PROBE_COUNT) {
            LOGGER.info("the disk has recovered");
            failureReason = null;
          }
        });
  }

  private void recordFailure(String cause) {
    String reason = "the disk has failed: " + cause;
    if (!reason.equals(failureReason)) {
      LOGGER.warn("{}", reason);
    }
    failureReason = reason;
    consecutiveSuccessCount = 0;
  }

  private void probeDisk() throws IOException {
    if (syncedSequence == 0 && !writeUnlessFull(() -> disk.createFile(FILE_NAME))) {
      return;
    }
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      long sequence = readSequence(file) + 1;
      ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
      new Page(PAGE_FILE_ID, 0, 0, sequence, 0).encode(buffer, 0);
      boolean isSynced =
          writeUnlessFull(
              () -> {
                file.write(0, buffer);
                file.sync();
              });
      if (isSynced) {
        syncedSequence = sequence;
      }
    }
  }

  /** Returns the stored sequence number, or throws if it is below {@code syncedSequence}. */
  private long readSequence(DiskFile file) throws IOException {
    ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
    file.read(0, buffer);
    Page page = Page.decode(buffer.flip(), 0, PAGE_FILE_ID, 0);
    // A failed write may have torn the page, which is no evidence of a rollback.
    long sequence = page == null ? syncedSequence : page.offset();
    if (sequence < syncedSequence) {
      throw new IOException(
          "the disk has lost synced writes (sequence=%d, syncedSequence=%d); restart the file server"
              .formatted(sequence, syncedSequence));
    }
    return sequence;
  }

  /** Runs {@code write}, and returns false instead of throwing if the disk is full. */
  private boolean writeUnlessFull(DiskScheduler.DiskAction write) throws IOException {
    try {
      write.run();
      return true;
    } catch (IOException exception) {
      if (disk.getFreeBytes() >= MIN_FREE_BYTES) {
        throw exception;
      }
      return false;
    }
  }
}
