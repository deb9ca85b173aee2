package io.regionstore.fileservice.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * The free space of a file server's data disk and journal disk, which may be the same. Owned by the
 * event loop.
 */
public final class DiskSpace {
  /** With less free space, a failed write indicates a full disk, which must still serve calls. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private final Disk dataDisk;
  private final Disk journalDisk;
  private final DiskScheduler scheduler;
  private final long reservedBytes;

  // The last measurements, less the bytes admitted since.
  private long freeDataBytes;
  private long freeJournalBytes;

  public DiskSpace(Disk dataDisk, Disk journalDisk, DiskScheduler scheduler, Settings settings) {
    this.dataDisk = dataDisk;
    this.journalDisk = journalDisk;
    this.scheduler = scheduler;
    this.reservedBytes = settings.get(FileServiceSettings.RESERVED_SPACE);
  }

  public boolean hasSeparateJournalDisk() {
    return !journalDisk.equals(dataDisk);
  }

  public long getFreeDataBytes() {
    return freeDataBytes;
  }

  /**
   * Returns whether the cluster should release space now, in time before store files are rejected.
   */
  public boolean isNearlyFull() {
    return freeDataBytes / 4 < reservedBytes;
  }

  public boolean isDataDiskLow() {
    return freeDataBytes < 2 * reservedBytes;
  }

  public boolean isJournalDiskLow() {
    return freeJournalBytes < reservedBytes;
  }

  public boolean hasSpace(boolean isLogSegment) {
    return isLogSegment ? getLogSpace().getAdmissibleBytes() >= 0 : freeDataBytes >= reservedBytes;
  }

  public LogSpace getLogSpace() {
    return new LogSpace(getFreeBytes(true), reservedBytes);
  }

  /** Runs {@code write}, and returns false instead of throwing if {@code disk} is full. Blocks. */
  public static boolean writeUnlessFull(Disk disk, DiskScheduler.DiskAction write)
      throws IOException {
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

  /** Accounts for a write of {@code byteCount}, or throws if a disk is too full for it. */
  public void claimSpace(boolean isLogSegment, boolean isMetadata, long byteCount) {
    if (isLogSegment ? !getLogSpace().acceptsAppends(isMetadata) : !hasSpace(false)) {
      long freeBytes = getFreeBytes(isLogSegment);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the %s is full: freeBytes=%d with %s=%d"
              .formatted(
                  freeBytes < freeDataBytes ? "journal disk" : "disk",
                  freeBytes,
                  FileServiceSettings.RESERVED_SPACE.key(),
                  reservedBytes));
    }
    if (isLogSegment || !hasSeparateJournalDisk()) {
      freeJournalBytes -= byteCount;
    }
    if (!isLogSegment || !hasSeparateJournalDisk()) {
      freeDataBytes -= byteCount;
    }
  }

  public CompletableFuture<Void> measureFreeSpace() {
    return scheduler
        .call(Priority.URGENT, dataDisk::getFreeBytes)
        .thenCompose(
            measuredBytes -> {
              freeDataBytes = measuredBytes;
              return hasSeparateJournalDisk()
                  ? scheduler.call(Priority.URGENT, journalDisk::getFreeBytes)
                  : completedFuture(measuredBytes);
            })
        .thenAccept(measuredBytes -> freeJournalBytes = measuredBytes);
  }

  /** A log needs both disks, because the journal relocates bytes to the data disk. */
  private long getFreeBytes(boolean isLogSegment) {
    return isLogSegment ? Math.min(freeDataBytes, freeJournalBytes) : freeDataBytes;
  }
}
