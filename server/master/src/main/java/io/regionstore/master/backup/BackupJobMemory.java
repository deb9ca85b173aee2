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
 * it, and waits for twice as much.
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
    private int divisor = BackupJobManager.MAX_RUN_COUNT;
    private boolean isGranted;

    int getMaxFileCount() {
      return Math.toIntExact(semaphore.getCapacityBytes() / divisor);
    }

    CompletableFuture<Void> acquire(BooleanSupplier isCancelled) {
      reservation.acquireBytes(getMaxFileCount(), loop, () -> isGranted = true);
      return AsyncLoops.repeatWhile(
          loop,
          () -> !isGranted,
          () ->
              isCancelled.getAsBoolean()
                  ? CompletableFuture.failedFuture(new CancellationException("the job has ended"))
                  : Futures.sleep(loop, POLL_INTERVAL));
    }

    /** Releases and doubles the share, unless it is the whole limit. */
    boolean tryEnlarge() {
      if (divisor == 1) {
        return false;
      }
      release();
      divisor /= 2;
      return true;
    }

    void release() {
      isGranted = false;
      reservation.releaseBytes();
    }
  }
}
