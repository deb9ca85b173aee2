package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a page with a bad sector as zeros, so that it fails its checksum and is handled as any
 * corrupt page is. A failure of the whole disk remains an exception: it may be transient, and
 * recovery and relocation discard corrupt bytes permanently. Calls block.
 */
public final class BadSectors {
  private static final Logger LOGGER = LoggerFactory.getLogger(BadSectors.class);
  private static final String PROBE_FILE_NAME = "bad-sector-probe";

  private BadSectors() {}

  /** Behaves as {@link DiskFile#read}, except for pages that only a bad sector makes unreadable. */
  public static void readPages(Disk disk, DiskFile file, long offset, ByteBuffer target)
      throws IOException {
    if (tryRead(file, offset, target)) {
      return;
    }
    long endOffset = Math.min(file.getSizeBytes(), offset + target.remaining());
    for (long pageOffset = offset; pageOffset < endOffset; pageOffset += Page.BYTES) {
      ByteBuffer page = target.slice(target.position(), Page.BYTES);
      if (!tryRead(file, pageOffset, page)) {
        probeDisk(disk, fillWithZeros(page));
        // A transient failure may have ended before the probe.
        if (!tryRead(file, pageOffset, page.clear())) {
          LOGGER.warn("treating the unreadable page at offset={} as corrupt", pageOffset);
          fillWithZeros(page).position(Page.BYTES);
        }
      }
      target.position(target.position() + page.position());
    }
  }

  /** Returns false, with the position of {@code target} unchanged, after an I/O error. */
  private static boolean tryRead(DiskFile file, long offset, ByteBuffer target)
      throws ClosedChannelException {
    int startPosition = target.position();
    try {
      file.read(offset, target);
      return true;
    } catch (ClosedChannelException exception) {
      throw exception;
    } catch (IOException _) {
      target.position(startPosition);
      return false;
    }
  }

  /** Throws if {@code disk} has failed. It writes, because a read could hit the page cache. */
  private static void probeDisk(Disk disk, ByteBuffer page) throws IOException {
    disk.createFile(PROBE_FILE_NAME);
    try (DiskFile file = disk.openFile(PROBE_FILE_NAME)) {
      file.write(0, page);
      file.sync();
    }
  }

  private static ByteBuffer fillWithZeros(ByteBuffer page) {
    MemorySegment.ofBuffer(page).fill((byte) 0);
    return page;
  }
}
