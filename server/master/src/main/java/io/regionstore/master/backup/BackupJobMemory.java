package io.regionstore.master.backup;

import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.WeightedSemaphore;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Divides one limit on files among all running jobs. A job learns its file count only by loading
 * the files. So it starts with an equal share, and an attempt that exceeds its share ends, releases
 * it, and waits for a larger one. An attempt that has loaded its files keeps only what they need.
 */
final class BackupJobMemory {
  /** A job holds about 750 bytes per file, and all jobs may take a quarter of the heap. */
  private static final int HEAP_BYTES_PER_FILE = 3_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final EventLoop loop;

  /** Its unit is a file. */
  private final WeightedSemaphore semaphore;

  BackupJobMemory(EventLoop loop, long heapBytes) {
    this.loop = loop;
    semaphore = new WeightedSemaphore("backup jobs", heapBytes / HEAP_BYTES_PER_FILE);
  }

  /** One job's part of the limit. */
  final class Share {
    private final WeightedSemaphore.Reservation reservation = semaphore.createReservation();
    private int partCount = 1;
    private boolean isComplete;

    int getMaxFileCount() {
      return Math.toIntExact(
          semaphore.getCapacityBytes() * partCount / BackupJobManager.MAX_RUN_COUNT);
    }

    /** A share that fits passes the waiting ones, so that no large job delays a small restore. */
    CompletableFuture<Void> acquire(BooleanSupplier isCancelled) {
      if (!isComplete) {
        release();
      }
      return AsyncLoops.repeatWhile(
          loop,
          () -> !tryAcquire(),
          () ->
              isCancelled.getAsBoolean()
                  ? CompletableFuture.failedFuture(new CancellationException("the job has ended"))
                  : Futures.sleep(loop, POLL_INTERVAL));
    }

    private boolean tryAcquire() {
      isComplete = reservation.tryResize(getMaxFileCount());
      return isComplete;
    }

    /** Releases the part beyond {@code fileCount}, until the next {@link #acquire}. */
    void shrinkTo(int fileCount) {
      isComplete = false;
      var _ = reservation.tryResize(Math.min(fileCount, getMaxFileCount()));
    }

    /** Releases and enlarges the share, unless it is the whole limit. */
    boolean tryEnlarge() {
      if (partCount == BackupJobManager.MAX_RUN_COUNT) {
        return false;
      }
      release();
      // The whole limit is free only while no other job runs, so one part less is tried first.
      partCount =
          partCount == BackupJobManager.MAX_RUN_COUNT - 1
              ? BackupJobManager.MAX_RUN_COUNT
              : Math.min(2 * partCount, BackupJobManager.MAX_RUN_COUNT - 1);
      return true;
    }

    void release() {
      isComplete = false;
      reservation.releaseBytes();
    }
  }
}
