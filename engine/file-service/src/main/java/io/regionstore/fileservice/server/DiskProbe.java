package io.regionstore.fileservice.server;

import io.regionstore.fileservice.disk.BadSectors;
import io.regionstore.fileservice.disk.DiskSpace;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The health check of one disk. Calls block.
 *
 * <p>A probe reads, overwrites and syncs the file {@code probe}: one {@link Page} whose offset is a
 * sequence number. A disk that recovers without the file, or with an older number, fails every
 * probe, because the replicas' extents in memory no longer describe it. It needs a restart, at
 * which {@link Registration} finds it empty or old.
 */
final class DiskProbe {
  static final String FILE_NAME = "probe";

  private static final long PAGE_FILE_ID = -2;

  private final Disk disk;

  /** The number that this process last synced, or 0. Owned by the running probe. */
  private long syncedSequence;

  DiskProbe(Disk disk) {
    this.disk = disk;
  }

  void probeDisk() throws IOException {
    if (syncedSequence == 0 && !DiskSpace.writeUnlessFull(disk, () -> disk.createFile(FILE_NAME))) {
      return;
    }
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      long sequence = readSequence(file) + 1;
      ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
      new Page(PAGE_FILE_ID, 0, 0, sequence, 0).encode(buffer, 0);
      boolean isSynced =
          DiskSpace.writeUnlessFull(
              disk,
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
    if (syncedSequence == 0) {
      // No rollback is detectable yet, so a bad sector is overwritten like a torn page.
      BadSectors.readPages(disk, file, 0, buffer);
    } else {
      file.read(0, buffer);
    }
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
}
