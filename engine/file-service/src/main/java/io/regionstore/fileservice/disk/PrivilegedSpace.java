package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import java.io.IOException;

/**
 * The blocks that a file system keeps for root, such as 5% of a default ext4. After root has used
 * them, released blocks refill them before another user can write. Not thread-safe.
 */
final class PrivilegedSpace {
  /** The first evidence must exceed the file system's own metadata for a write. */
  private static final long MIN_ABSORBED_BYTES = 256 << 10;

  private final Disk disk;

  /** The size of the area, or 0 if the disk has been full since the start. */
  private long capacityBytes;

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
}
