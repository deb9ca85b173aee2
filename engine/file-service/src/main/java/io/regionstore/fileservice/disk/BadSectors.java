package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a page with a bad sector as a marker, which fails its checksum as any corrupt page does. A
 * failure of the whole disk remains an exception. The error of a single page may be transient too,
 * so a caller must check {@link #isUnreadable} before it discards an invalid page. Calls block.
 */
public final class BadSectors {
  private static final Logger LOGGER = LoggerFactory.getLogger(BadSectors.class);
  private static final String PROBE_FILE_NAME = "bad-sector-probe";

  private static final byte[] MARKER_PAGE =
      "unreadable page ".repeat(Page.BYTES / 16).getBytes(StandardCharsets.US_ASCII);

  /** The bytes of a page are unknown, but may still be on the disk. */
  public static final class UnreadablePageException extends IOException {
    public UnreadablePageException(long fileId, int pageIndex) {
      super("pageIndex=%d, with bytes of fileId=%d, is unreadable".formatted(pageIndex, fileId));
    }
  }

  private BadSectors() {}

  /** Returns whether {@link #readPages} could not read the page at {@code position}. */
  public static boolean isUnreadable(ByteBuffer buffer, int position) {
    return buffer.limit() - position >= Page.BYTES
        && buffer.slice(position, Page.BYTES).equals(ByteBuffer.wrap(MARKER_PAGE));
  }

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
          LOGGER.warn("the page at offset={} is unreadable", pageOffset);
          page.put(MARKER_PAGE);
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

  /** Throws if {@code disk} has failed. Its writes or its reads may fail alone. */
  private static void probeDisk(Disk disk, ByteBuffer page) throws IOException {
    disk.createFile(PROBE_FILE_NAME);
    try (DiskFile file = disk.openFile(PROBE_FILE_NAME)) {
      file.write(0, page);
      file.sync();
      file.getUncachedView().read(0, page.clear());
    }
  }

  private static ByteBuffer fillWithZeros(ByteBuffer page) {
    MemorySegment.ofBuffer(page).fill((byte) 0);
    return page;
  }
}
