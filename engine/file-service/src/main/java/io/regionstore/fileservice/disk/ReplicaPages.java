package io.regionstore.fileservice.disk;

import static java.util.Objects.requireNonNull;

import io.regionstore.fileservice.disk.BadSectors.UnreadablePageException;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the {@link Page}s of one replica. Calls block.
 *
 * <p>Content starts at page 1. Each commit starts on a new page and is synced before the next one
 * starts, so a torn write cannot touch acknowledged bytes. Only the last page of a commit may be
 * partly filled. Store files are committed in whole pages, so an offset gives the page directly.
 *
 * <p>Page 0 is an optional summary of a finished replica, with its page count in {@code
 * syncedPageCount} and its length in {@code offset}. It saves a scan, and a writer does not wait
 * for its sync.
 */
public record ReplicaPages(Disk disk, DiskFile file, long fileId) {
  private static final int SUMMARY_PAGE_INDEX = 0;
  private static final int FIRST_CONTENT_PAGE_INDEX = Extent.EMPTY.pageCount();

  /**
   * A scan proceeds in steps of this many pages, and ends after a step with no valid one, such as
   * the rest of a recycled file.
   */
  private static final int MAX_INVALID_PAGE_RUN = 2048;

  /** The largest step of {@link #preallocatePages}. */
  private static final int MAX_PREALLOCATED_PAGE_COUNT = 128;

  /** Commits of this size amortize the growth of the file themselves. */
  private static final int MIN_AMORTIZED_PAGE_COUNT = 24;

  /** Receives a valid page, and its payload in the transfer buffer. */
  public interface PageVisitor {
    void visitPage(Page page, ByteBuffer payload) throws IOException;
  }

  /**
   * Extends the file with invalid pages if a small commit from {@code extent} to {@code endIndex}
   * would grow it. The following commits then overwrite, which writes no file system metadata.
   *
   * @return the number of pages that the file is known to have
   */
  public int preallocatePages(Extent extent, int endIndex, int knownPageCount) throws IOException {
    if (endIndex <= knownPageCount || endIndex - extent.pageCount() >= MIN_AMORTIZED_PAGE_COUNT) {
      return knownPageCount;
    }
    int filePageCount = getFilePageCount();
    if (endIndex <= filePageCount) {
      return filePageCount;
    }
    ByteBuffer buffer = disk.getTransferBuffer();
    int pageCount =
        Math.min(
            extent.pageCount() / 2,
            Math.min(MAX_PREALLOCATED_PAGE_COUNT, buffer.capacity() / Page.BYTES));
    MemorySegment.ofBuffer(buffer.limit(pageCount * Page.BYTES)).fill((byte) 0);
    file.write((long) endIndex * Page.BYTES, buffer);
    return endIndex + pageCount;
  }

  /** Writes {@code chunks} after {@code extent}, syncs them, and returns the new extent. */
  public Extent commit(Extent extent, List<ByteBuffer> chunks) throws IOException {
    ByteBuffer buffer = disk.getTransferBuffer();
    long offset = extent.length();
    long endOffset = offset + chunks.stream().mapToLong(ByteBuffer::remaining).sum();
    Iterator<ByteBuffer> remainingChunks = chunks.iterator();
    ByteBuffer chunk = ByteBuffer.allocate(0);
    int pageIndex = extent.pageCount();
    int position = 0;
    while (offset < endOffset) {
      int payloadLength = (int) Math.min(Page.MAX_PAYLOAD_BYTES, endOffset - offset);
      for (int copied = 0; copied < payloadLength; ) {
        if (!chunk.hasRemaining()) {
          chunk = remainingChunks.next();
        }
        int count = Math.min(payloadLength - copied, chunk.remaining());
        buffer.put(position + Page.HEADER_BYTES + copied, chunk, chunk.position(), count);
        chunk.position(chunk.position() + count);
        copied += count;
      }
      new Page(fileId, pageIndex++, extent.pageCount(), offset, payloadLength)
          .encode(buffer, position);
      offset += payloadLength;
      position += Page.BYTES;
      if (position == buffer.capacity() || offset == endOffset) {
        file.write((long) pageIndex * Page.BYTES - position, buffer.slice(0, position));
        position = 0;
      }
    }
    file.sync();
    return new Extent(endOffset, pageIndex, false);
  }

  /**
   * Skips one page, which represents all bytes before {@code endOffset}, and syncs an empty page
   * that records that length.
   */
  public Extent commitHole(Extent extent, long endOffset) throws IOException {
    int pageIndex = extent.pageCount() + 1;
    writeEmptyPage(new Page(fileId, pageIndex, pageIndex, endOffset, 0));
    file.sync();
    return new Extent(endOffset, pageIndex + 1, true);
  }

  ReplicaPages getUncachedView() {
    return new ReplicaPages(disk, file.getUncachedView(), fileId);
  }

  public void writeSummary(Extent extent) throws IOException {
    writeEmptyPage(new Page(fileId, SUMMARY_PAGE_INDEX, extent.pageCount(), extent.length(), 0));
  }

  /**
   * Makes {@code extent} the durable summary, so that corruption of its last commit is not taken
   * for a torn write. Returns it.
   */
  public Extent syncSummary(Extent extent) throws IOException {
    writeSummary(extent);
    file.sync();
    return extent;
  }

  public @Nullable Page readSummary() throws IOException {
    return readPage(SUMMARY_PAGE_INDEX);
  }

  public void truncateAfter(Extent extent) throws IOException {
    file.truncate((long) extent.pageCount() * Page.BYTES);
  }

  /**
   * Finds the extent of a replica that an earlier incarnation wrote, and makes it durable.
   *
   * @throws UnreadablePageException if a read error hides the length. The file is then unchanged.
   */
  public Extent recoverExtent() throws IOException {
    Extent extent = findDurableExtent();
    int filePageCount = getFilePageCount();
    if (extent.isDamaged() || filePageCount <= extent.pageCount()) {
      return extent;
    }
    var unreadablePages = new BitSet();
    int validPageCount =
        visitPages(extent.pageCount(), filePageCount, (_, _) -> {}, unreadablePages);
    if (!unreadablePages.isEmpty()) {
      return extent.withDamage();
    }
    // A tail without a page of this file is the rest of a recycled one, which must be erased.
    if (validPageCount == 0) {
      truncateAfter(extent);
    }
    return extent;
  }

  private Extent findDurableExtent() throws IOException {
    Page summary = readSummary();
    if (summary != null && readPage(summary.syncedPageCount()) == null) {
      int pageCount = summary.syncedPageCount();
      return new Extent(summary.offset(), pageCount, getFilePageCount() < pageCount);
    }
    Extent extent = scanExtent();
    // A killed process may have left its last commit unsynced.
    file.sync();
    if (!extent.isDamaged()) {
      // The summary only saves a scan, and a full disk must still respond to fences and reads.
      DiskSpace.writeUnlessFull(disk, () -> syncSummary(extent));
    }
    return extent;
  }

  /** Returns verified content from within {@code extent}, or throws {@code CORRUPTED}. */
  public byte[] read(Extent extent, long offset, int length) throws IOException {
    byte[] content = new byte[length];
    // This is the page unless an earlier one is partly filled, in which case it lies further on.
    int pageIndex = FIRST_CONTENT_PAGE_INDEX + (int) (offset / Page.MAX_PAYLOAD_BYTES);
    if (extent.pageCount() - FIRST_CONTENT_PAGE_INDEX
        > Math.ceilDiv(extent.length(), Page.MAX_PAYLOAD_BYTES)) {
      pageIndex = findPageIndex(offset, pageIndex, extent.pageCount() - 1);
    }
    long batchPageCount =
        Math.ceilDiv(offset % Page.MAX_PAYLOAD_BYTES + length, Page.MAX_PAYLOAD_BYTES);
    int filled = 0;
    while (filled < length) {
      ByteBuffer buffer = readPages(pageIndex, batchPageCount);
      int position = 0;
      do {
        Page page = Page.decode(buffer, position, fileId, pageIndex);
        if (page == null || page.offset() > offset + filled) {
          throw createCorruption(pageIndex);
        }
        int count = (int) Math.min(length - filled, page.getEndOffset() - offset - filled);
        if (count > 0) {
          int skipped = (int) (offset + filled - page.offset());
          buffer.get(position + Page.HEADER_BYTES + skipped, content, filled, count);
          filled += count;
        }
        pageIndex++;
        position += Page.BYTES;
      } while (filled < length && position < buffer.limit());
    }
    return content;
  }

  /**
   * Finds the valid prefix. An invalid page is a torn tail, unless a later page proves that it had
   * been synced. Corruption within the last commit is therefore taken for a torn tail, which is why
   * a restarted replica alone does not confirm a length.
   */
  private Extent scanExtent() throws IOException {
    var extent = new AtomicReference<>(Extent.EMPTY);
    BitSet unreadablePages =
        scanPages((page, _) -> extent.updateAndGet(previous -> extendExtent(previous, page)));
    Extent validPrefix = requireNonNull(extent.get());
    if (unreadablePages.get(validPrefix.pageCount())) {
      throw new UnreadablePageException(fileId, validPrefix.pageCount());
    }
    return validPrefix;
  }

  /** Visits the valid content pages in order, and returns the indexes of the unreadable ones. */
  public BitSet scanPages(PageVisitor visitor) throws IOException {
    var unreadablePages = new BitSet();
    int filePageCount = getFilePageCount();
    int pageIndex = FIRST_CONTENT_PAGE_INDEX;
    while (visitPages(
            pageIndex,
            Math.min(filePageCount, pageIndex + MAX_INVALID_PAGE_RUN),
            visitor,
            unreadablePages)
        > 0) {
      pageIndex += MAX_INVALID_PAGE_RUN;
    }
    return unreadablePages;
  }

  /**
   * Visits the valid pages from {@code firstIndex} to before {@code endIndex}, and returns their
   * number.
   */
  public int visitPages(int firstIndex, int endIndex, PageVisitor visitor) throws IOException {
    return visitPages(firstIndex, endIndex, visitor, new BitSet());
  }

  private int visitPages(int firstIndex, int endIndex, PageVisitor visitor, BitSet unreadablePages)
      throws IOException {
    int validPageCount = 0;
    for (int pageIndex = firstIndex; pageIndex < endIndex; ) {
      ByteBuffer buffer = readPages(pageIndex, endIndex - pageIndex);
      int position = 0;
      do {
        Page page = Page.decode(buffer, position, fileId, pageIndex++);
        if (page != null) {
          validPageCount++;
          visitor.visitPage(page, buffer.slice(position + Page.HEADER_BYTES, page.payloadLength()));
        } else if (BadSectors.isUnreadable(buffer, position)) {
          unreadablePages.set(pageIndex - 1);
        }
        position += Page.BYTES;
      } while (position < buffer.limit());
    }
    return validPageCount;
  }

  private static Extent extendExtent(Extent extent, Page page) {
    boolean isNext = page.index() == extent.pageCount() && page.offset() == extent.length();
    return isNext || page.syncedPageCount() > extent.pageCount()
        ? new Extent(page.getEndOffset(), page.index() + 1, extent.isDamaged() || !isNext)
        : extent;
  }

  private int findPageIndex(long offset, int lowestIndex, int highestIndex) throws IOException {
    int low = lowestIndex;
    int high = highestIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      Page page = readPage(middle);
      if (page == null) {
        throw createCorruption(middle);
      }
      if (page.getEndOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void writeEmptyPage(Page page) throws IOException {
    ByteBuffer buffer = disk.getTransferBuffer().limit(Page.BYTES);
    page.encode(buffer, 0);
    file.write((long) page.index() * Page.BYTES, buffer);
  }

  private @Nullable Page readPage(int pageIndex) throws IOException {
    return Page.decode(readPages(pageIndex, 1), 0, fileId, pageIndex);
  }

  /** Reads at most {@code pageCount} pages, as the file and the transfer buffer allow. */
  public ByteBuffer readPages(int firstPageIndex, long pageCount) throws IOException {
    ByteBuffer buffer = disk.getTransferBuffer();
    buffer.limit((int) Math.min(buffer.capacity(), pageCount * Page.BYTES));
    BadSectors.readPages(disk, file, (long) firstPageIndex * Page.BYTES, buffer);
    return buffer.flip();
  }

  private int getFilePageCount() throws IOException {
    return Math.toIntExact(file.getSizeBytes() / Page.BYTES);
  }

  private StoreException createCorruption(int pageIndex) {
    return new StoreException(
        ErrorCode.CORRUPTED,
        "pageIndex=%d of fileId=%d failed its checksum".formatted(pageIndex, fileId));
  }
}
