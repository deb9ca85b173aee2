package io.regionstore.fileservice;

import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Optional;

/**
 * The file {@code identity}: two {@link Page}s, each with a {@code DiskIdentity} as its payload.
 * Generations alternate between them, so a torn write leaves the previous one, and an update needs
 * no free space. Calls block.
 */
final class IdentityFile {
  private static final String NAME = "identity";
  private static final long PAGE_FILE_ID = -1;
  private static final int PAGE_COUNT = 2;

  private IdentityFile() {}

  /** Returns the valid identity with the highest generation. Creates the file if it is absent. */
  static Optional<DiskIdentity> read(Disk disk) throws IOException {
    disk.createFile(NAME);
    disk.syncDirectory();
    ByteBuffer buffer = disk.getTransferBuffer().limit(PAGE_COUNT * Page.BYTES);
    try (DiskFile file = disk.openFile(NAME)) {
      file.read(0, buffer);
    }
    buffer.flip();
    var identities = new ArrayList<DiskIdentity>();
    for (int index = 0; index < PAGE_COUNT; index++) {
      int position = index * Page.BYTES;
      Page page = Page.decode(buffer, position, PAGE_FILE_ID, index);
      if (page != null) {
        identities.add(
            DiskIdentity.parseFrom(
                buffer.slice(position + Page.HEADER_BYTES, page.payloadLength())));
      }
    }
    return identities.stream().max(Comparator.comparingLong(DiskIdentity::getGeneration));
  }

  static void write(Disk disk, DiskIdentity identity) throws IOException {
    int index = (int) (identity.getGeneration() % PAGE_COUNT);
    byte[] payload = identity.toByteArray();
    ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES).put(Page.HEADER_BYTES, payload);
    new Page(PAGE_FILE_ID, index, 0, 0, payload.length).encode(buffer, 0);
    try (DiskFile file = disk.openFile(NAME)) {
      file.write((long) index * Page.BYTES, buffer);
      file.sync();
    }
  }
}
