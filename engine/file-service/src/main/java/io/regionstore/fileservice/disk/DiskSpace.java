package io.regionstore.fileservice.disk;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The free space of a file server's data disk and journal disk, which may be the same. Owned by the
 * event loop.
 */
public final class DiskSpace {
  /** With less free space, a failed write indicates a full disk, which must still serve calls. */
  static final long MIN_FREE_BYTES = 1 << 20;

  private final SpaceMeter data;

  /** The same object as {@link #data} if there is one disk. */
  private final SpaceMeter journal;

  private final long reservedBytes;

  public DiskSpace(Disk dataDisk, Disk journalDisk, DiskScheduler scheduler, Settings settings) {
    this.data = new SpaceMeter(dataDisk, scheduler);
    this.journal = journalDisk.equals(dataDisk) ? data : new SpaceMeter(journalDisk, scheduler);
    this.reservedBytes = settings.get(FileServiceSettings.RESERVED_SPACE);
  }

  public boolean hasSeparateJournalDisk() {
    return !journal.equals(data);
  }

  public long getFreeDataBytes() {
    return data.getFreeBytes();
  }

  /**
   * Returns how many bytes a relocation may write. One that filled the disk would free nothing, and
   * would stop the metadata log. The reserve serves only a relocation that frees space on its own
   * disk.
   */
  public long getRelocatableBytes() {
    long heldBytes = hasSeparateJournalDisk() ? 0 : data.getUsableBytes() - data.getFreeBytes();
    return Math.max(0, data.getFreeBytes()) / 4 * 3 + heldBytes / 4;
  }

  /**
   * Returns whether the cluster should release space now, in time before store files are rejected.
   */
  public boolean isNearlyFull() {
    return data.getFreeBytes() / 4 < reservedBytes;
  }

  public boolean isDataDiskLow() {
    return data.getFreeBytes() < 2 * reservedBytes;
  }

  public boolean isJournalDiskLow() {
    return journal.getFreeBytes() < reservedBytes;
  }

  public boolean acceptsLogSegments() {
    return getLogSpace().getAdmissibleBytes() >= 0;
  }

  public boolean acceptsWrites(SpaceClass spaceClass) {
    long reserveFileBytes = LogSpace.getReserveFileBytes(reservedBytes);
    return switch (spaceClass) {
      case STORE_FILE ->
          data.getUsableBytes() >= reservedBytes && data.getFreeBytes() >= reserveFileBytes;
      case SPILL_FILE ->
          data.getFreeBytes() >= reserveFileBytes / 4
              && data.getUsableBytes() >= reserveFileBytes / 4 * 3;
      case SMALL_SPILL_FILE ->
          data.getUsableBytes() >= reserveFileBytes - LogSpace.getMaxSmallSpillBytes(reservedBytes);
      case METADATA_SPILL_FILE -> data.getUsableBytes() >= reserveFileBytes / 4;
      case REGION_LOG -> getLogSpace().acceptsAppends(/* isMetadata= */ false);
      case METADATA_LOG -> getLogSpace().acceptsAppends(/* isMetadata= */ true);
    };
  }

  /** A log needs both disks, because the journal relocates bytes to the data disk. */
  public LogSpace getLogSpace() {
    long freeBytes = Math.min(data.getFreeBytes(), journal.getFreeBytes());
    long usableBytes = Math.min(data.getUsableLogBytes(), journal.getUsableLogBytes());
    return new LogSpace(freeBytes, usableBytes - freeBytes, reservedBytes);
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
  public void claimSpace(SpaceClass spaceClass, long byteCount) {
    if (!acceptsWrites(spaceClass)) {
      long freeBytes = spaceClass.isLog() ? getLogSpace().freeBytes() : data.getFreeBytes();
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the %s is full: freeBytes=%d with %s=%d"
              .formatted(
                  freeBytes < data.getFreeBytes() ? "journal disk" : "disk",
                  freeBytes,
                  FileServiceSettings.RESERVED_SPACE.key(),
                  reservedBytes));
    }
    (spaceClass.isLog() ? journal : data).claimBytes(byteCount);
  }

  public CompletableFuture<Void> measureFreeSpace() {
    return runOnEachDisk(SpaceMeter::measureSpace);
  }

  /** Refills the file of each {@link ReservingDisk}. Calls must not overlap. */
  public CompletableFuture<Void> replenishReserves() {
    return runOnEachDisk(SpaceMeter::replenishReserve);
  }

  private CompletableFuture<Void> runOnEachDisk(
      Function<SpaceMeter, CompletableFuture<Void>> action) {
    return action
        .apply(data)
        .thenCompose(
            _ -> hasSeparateJournalDisk() ? action.apply(journal) : Futures.completedVoid());
  }
}
