package io.regionstore.fileservice.server;

import io.regionstore.fileservice.catalog.CatalogVersions;
import io.regionstore.fileservice.disk.BadSectors;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The identity of a data directory or of a journal: two {@link Page}s, each with a {@code
 * DiskIdentity} as its payload. Updates alternate between them, so a torn write leaves the previous
 * one, and an update needs no free space. Calls block, and must not overlap.
 */
public final class IdentityFile {
  public static final String DATA_NAME = "identity";
  public static final String JOURNAL_NAME = "journal-identity";

  private static final long PAGE_FILE_ID = -1;
  private static final int PAGE_COUNT = 2;
  private static final Comparator<DiskIdentity> WRITE_ORDER =
      Comparator.comparingLong(DiskIdentity::getDiskEpoch)
          .thenComparingLong(identity -> identity.getPublishedDisk().getDiskEpoch())
          .thenComparing(DiskIdentity::getCatalogVersion, CatalogVersions::compareStoredVersions);

  private final Disk disk;
  private final String name;

  /** The page that does not hold the newest identity. */
  private int nextPageIndex = PAGE_COUNT - 1;

  private boolean isCreated;
  private volatile boolean hasUnreadablePage;

  IdentityFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /** Returns the newest valid identity. The disk had {@code initialNames}. */
  Optional<DiskIdentity> read(List<String> initialNames) throws IOException {
    if (!isCreated && !initialNames.contains(name)) {
      return Optional.empty();
    }
    ByteBuffer buffer = disk.getTransferBuffer().limit(PAGE_COUNT * Page.BYTES);
    try (DiskFile file = disk.openFile(name)) {
      BadSectors.readPages(disk, file, 0, buffer);
      // A killed process may have left the newest page unsynced, and the other is overwritten next.
      file.sync();
    }
    buffer.flip();
    hasUnreadablePage = false;
    DiskIdentity newest = null;
    for (int index = 0; index < PAGE_COUNT; index++) {
      int position = index * Page.BYTES;
      if (BadSectors.isUnreadable(buffer, position)) {
        hasUnreadablePage = true;
      }
      Page page = Page.decode(buffer, position, PAGE_FILE_ID, index);
      if (page != null) {
        DiskIdentity identity =
            DiskIdentity.parseFrom(
                buffer.slice(position + Page.HEADER_BYTES, page.payloadLength()));
        if (newest == null || WRITE_ORDER.compare(identity, newest) > 0) {
          newest = identity;
          nextPageIndex = (index + 1) % PAGE_COUNT;
        }
      }
    }
    return Optional.ofNullable(newest);
  }

  /** Returns whether a read error may have hidden a newer identity from the last {@link #read}. */
  boolean hasUnreadablePage() {
    return hasUnreadablePage;
  }

  void write(DiskIdentity identity) throws IOException {
    if (!isCreated) {
      disk.createFile(name);
      disk.syncDirectory();
      isCreated = true;
    }
    int index = nextPageIndex;
    byte[] payload = identity.toByteArray();
    ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES).put(Page.HEADER_BYTES, payload);
    new Page(PAGE_FILE_ID, index, 0, 0, payload.length).encode(buffer, 0);
    try (DiskFile file = disk.openFile(name)) {
      file.write((long) index * Page.BYTES, buffer);
      file.sync();
    }
    nextPageIndex = (index + 1) % PAGE_COUNT;
  }
}
