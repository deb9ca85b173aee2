package io.regionstore.fileservice.disk;

import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** The last measurement of one disk, less the bytes admitted since. Owned by the event loop. */
final class SpaceMeter {
  private record Measurement(long heldBytes, long freeBytes) {}

  private final Disk disk;
  private final DiskScheduler scheduler;
  private long freeBytes;
  private long measuredHeldBytes;

  SpaceMeter(Disk disk, DiskScheduler scheduler) {
    this.disk = disk;
    this.scheduler = scheduler;
  }

  /** A reserve that has shrunk since the measurement shows that the disk is full. */
  long getFreeBytes() {
    return getHeldBytes() < measuredHeldBytes ? Math.min(freeBytes, 0) : freeBytes;
  }

  /** Returns the free bytes plus those of the reserve. */
  long getUsableBytes() {
    long usableBytes = freeBytes + measuredHeldBytes;
    return getHeldBytes() < measuredHeldBytes ? Math.min(usableBytes, getHeldBytes()) : usableBytes;
  }

  /** As {@link #getUsableBytes}, with the space that only the journal can overwrite. */
  long getUsableLogBytes() {
    return getUsableBytes()
        + (disk instanceof ReservingDisk reserving ? reserving.getLendableBytes() : 0);
  }

  void claimBytes(long byteCount) {
    freeBytes -= byteCount;
  }

  CompletableFuture<Void> measureSpace() {

    return scheduler
        .call(
            Priority.URGENT,
            () -> {
              if (disk instanceof ReservingDisk reserving) {
                reserving.loadReserve();
              }
              return new Measurement(getHeldBytes(), disk.getFreeBytes());
            })
        .thenAccept(
            measurement -> {
              freeBytes = measurement.freeBytes();
              measuredHeldBytes = measurement.heldBytes();
            });
  }

  CompletableFuture<Void> replenishReserve() {
    return disk instanceof ReservingDisk reserving && !reserving.isReserveComplete()
        ? scheduler.run(Priority.BULK_WRITE, reserving::replenishReserve)
        : Futures.completedVoid();
  }

  private long getHeldBytes() {
    return disk instanceof ReservingDisk reserving ? reserving.getHeldBytes() : 0;
  }
}
