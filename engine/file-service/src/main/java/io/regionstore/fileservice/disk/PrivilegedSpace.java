package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks that a file system keeps for root, such as 5% of a default ext4. After root has used
 * them, released blocks refill them before another user can write. Not thread-safe.
 *
 * <p>The reserve file starts with a {@link Page} whose offset is the area's size, for a process
 * that starts on a full disk.
 */
final class PrivilegedSpace {
  /** The first evidence must exceed the file system's own metadata for a write. */
  private static final long MIN_ABSORBED_BYTES = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(PrivilegedSpace.class);
  private static final long PAGE_FILE_ID = -4;

  private final Disk disk;

  /** The size of the area, or 0 if it is unknown. */
  private long capacityBytes;

  private long storedCapacityBytes;
  private boolean hasReadPage;

  /** The fewest free bytes in the area at a failed write, since the disk last had free space. */
  private long minFreeBytes = Long.MAX_VALUE;

  PrivilegedSpace(Disk disk) {
    this.disk = disk;
  }

  /** Measures the area's size, which is visible only while the disk has free space. Blocks. */
  void measureCapacity() throws IOException {
    long privilegedFreeBytes = disk.getPrivilegedFreeBytes();
    if (disk.getFreeBytes() > 0) {
      capacityBytes = privilegedFreeBytes;
      minFreeBytes = Long.MAX_VALUE;
    }
  }

  /** Loads the size if it is unknown, and stores it if it has changed. Blocks. */
  void synchronizeCapacity(long reserveFileBytes) {
    if (reserveFileBytes == 0) {
      storedCapacityBytes = 0;
      return;
    }
    try {
      if (!hasReadPage) {
        hasReadPage = true;
        storedCapacityBytes = readCapacity();
        capacityBytes = capacityBytes == 0 ? storedCapacityBytes : capacityBytes;
      }
      // Concurrent writes make the measurement vary.
      if (Math.abs(capacityBytes - storedCapacityBytes) > reserveFileBytes / 4) {
        storedCapacityBytes = capacityBytes;
        writeCapacity();
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot access the file '{}': {}", ReservingDisk.FILE_NAME, exception.toString());
    }
  }

  /**
   * Returns whether the area would take all of {@code heldBytes}, after a write of {@code
   * writeBytes} has failed. The process may itself be privileged, so this is true only once the
   * area has gained enough blocks for that write. Blocks.
   */
  boolean wouldAbsorbRelease(long heldBytes, int writeBytes) throws IOException {
    long freeBytes = disk.getPrivilegedFreeBytes();
    minFreeBytes = Math.min(minFreeBytes, freeBytes);
    return freeBytes - minFreeBytes >= writeBytes + MIN_ABSORBED_BYTES
        && capacityBytes - freeBytes >= heldBytes;
  }

  /**
   * Returns whether the disk is full, and root uses {@code byteCount} or more of the area. Blocks.
   */
  boolean hasDeficitOf(long byteCount) throws IOException {
    return disk.getFreeBytes() == 0 && capacityBytes - disk.getPrivilegedFreeBytes() >= byteCount;
  }

  private void writeCapacity() throws IOException {
    try (Disk.DiskFile file = disk.openFile(ReservingDisk.FILE_NAME)) {
      new ReplicaPages(disk, file, PAGE_FILE_ID).syncSummary(new Extent(capacityBytes, 0, false));
    }
  }

  private long readCapacity() throws IOException {
    try (Disk.DiskFile file = disk.openFile(ReservingDisk.FILE_NAME)) {
      Page page = new ReplicaPages(disk, file, PAGE_FILE_ID).readSummary();
      return page == null ? 0 : page.offset();
    }
  }
}
