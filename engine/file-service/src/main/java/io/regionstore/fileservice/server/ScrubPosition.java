package io.regionstore.fileservice.server;

import io.regionstore.fileservice.disk.Page;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The progress of a {@link Scrubber}'s pass. Calls block.
 *
 * <p>The file {@code scrub} has one {@link Page}, with {@code lastFileId} as its offset and {@code
 * passStartMicros} as its payload. Without a valid page, a new pass starts.
 *
 * @param lastFileId the pass has read the replicas up to this id
 * @param passStartMicros the wall clock at the start of the pass
 */
record ScrubPosition(long lastFileId, long passStartMicros) {
  private static final String FILE_NAME = "scrub";
  private static final long PAGE_FILE_ID = -3;

  static Optional<ScrubPosition> readFrom(Disk disk) throws IOException {
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
      file.read(0, buffer);
      return Optional.ofNullable(Page.decode(buffer.flip(), 0, PAGE_FILE_ID, 0))
          .map(page -> new ScrubPosition(page.offset(), buffer.getLong(Page.HEADER_BYTES)));
    }
  }

  void writeTo(Disk disk) throws IOException {
    disk.createFile(FILE_NAME);
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
      buffer.putLong(Page.HEADER_BYTES, passStartMicros);
      new Page(PAGE_FILE_ID, 0, 0, lastFileId, Long.BYTES).encode(buffer, 0);
      file.write(0, buffer);
      file.sync();
    }
    disk.syncDirectory();
  }
}
