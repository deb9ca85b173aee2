package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.disk.BadSectors;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaPages;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Writes and reads one journal file. Calls block.
 *
 * <p>The file consists of {@link Page}s, as a replica does. Their file id is random, so the pages
 * of a recycled file are invalid. Each commit starts on a new page:
 *
 * <pre>
 * bytes  field (big-endian)
 *     4  length of the header, which ends before the appends
 *     1  type: 1 for a commit, 2 for the footer
 *     n  the {@link JournalManifest} of the previous commit
 *     n  the manifest of this commit
 *     n  the bytes of the appends
 * </pre>
 *
 * <p>Every manifest but the last is stored twice, so recovery knows whose bytes a corrupt page
 * held. A full file ends with a footer, whose only manifest covers all its commits. The summary
 * page has the footer's position and end. The footer only saves a scan.
 */
record JournalPages(ReplicaPages pages, long fileSequence) {
  static final int FIRST_PAGE_INDEX = Extent.EMPTY.pageCount();

  private static final byte COMMIT_TYPE = 1;
  private static final byte FOOTER_TYPE = 2;
  private static final int PREFIX_BYTES = Integer.BYTES + 1;

  /** Reading this many unneeded pages takes less time than another request. */
  private static final int MAX_READ_GAP_PAGE_COUNT = 4;

  /** Bytes to store at {@code offset} of {@code fileId}. No bytes represent a deletion. */
  record Append(long fileId, long offset, ByteBuffer bytes) {}

  /** The content of a commit, which follows {@code start}. */
  record Commit(Extent start, JournalManifest manifest, List<ByteBuffer> chunks) {}

  static Commit encodeCommit(long fileSequence, JournalManifest previous, List<Append> appends) {
    int pageIndex =
        previous.fileSequence() == fileSequence ? previous.endPageIndex() : FIRST_PAGE_INDEX;
    ByteBuffer header =
        createHeader(
            COMMIT_TYPE,
            JournalManifest.computeEncodedBytes(previous.entries().size())
                + JournalManifest.computeEncodedBytes(appends.size()));
    int position = pageIndex * Page.MAX_PAYLOAD_BYTES + header.capacity();
    var entries = new ArrayList<JournalEntry>(appends.size());
    var chunks = new ArrayList<ByteBuffer>(1 + appends.size());
    chunks.add(header);
    for (Append append : appends) {
      int length = append.bytes().remaining();
      entries.add(
          new JournalEntry(append.fileId(), append.offset(), length, fileSequence, position, null));
      chunks.add(append.bytes().duplicate());
      position += length;
    }
    long commit = previous.lastCommit() + 1;
    var manifest =
        new JournalManifest(
            fileSequence,
            previous.fileSequence(),
            commit,
            commit,
            pageIndex,
            Math.ceilDiv(position, Page.MAX_PAYLOAD_BYTES),
            entries);
    previous.encode(header);
    manifest.encode(header);
    header.flip();
    return new Commit(createExtent(pageIndex), manifest, chunks);
  }

  void writeFooter(JournalManifest manifest) throws IOException {
    ByteBuffer footer =
        createHeader(FOOTER_TYPE, JournalManifest.computeEncodedBytes(manifest.entries().size()));
    manifest.encode(footer);
    Extent start = createExtent(manifest.endPageIndex());
    Extent end = pages.commit(start, List.of(footer.flip()));
    pages.writeSummary(new Extent(start.length(), end.pageCount(), false));
  }

  /** Returns the footer's manifest, or nothing if it is absent or corrupt. */
  Optional<JournalManifest> readFooter() throws IOException {
    Page summary = pages.readSummary();
    if (summary == null) {
      return Optional.empty();
    }
    int firstPageIndex = (int) (summary.offset() / Page.MAX_PAYLOAD_BYTES);
    int pageCount = summary.syncedPageCount() - firstPageIndex;
    ByteBuffer footer = ByteBuffer.allocate(pageCount * Page.MAX_PAYLOAD_BYTES);
    return pages.visitPages(
                firstPageIndex, firstPageIndex + pageCount, (_, payload) -> footer.put(payload))
            == pageCount
        ? Optional.of(JournalManifest.decode(footer.position(PREFIX_BYTES)))
        : Optional.empty();
  }

  /** Returns the manifests in the complete {@code header} of a commit, or none for a footer. */
  static List<JournalManifest> decodeHeader(ByteBuffer header) throws IOException {
    byte type = header.position(Integer.BYTES).get();
    return switch (type) {
      case COMMIT_TYPE -> List.of(JournalManifest.decode(header), JournalManifest.decode(header));
      case FOOTER_TYPE -> List.of();
      default -> throw new IOException("unsupported journal header with type=" + type);
    };
  }

  /**
   * Copies the verified bytes of {@code entries}, which are in file order, to {@code content},
   * which starts at {@code contentOffset}. Throws {@code CORRUPTED} if one of their pages is
   * invalid.
   */
  void readEntries(List<JournalEntry> entries, byte[] content, long contentOffset)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(0);
    int bufferPageIndex = 0;
    for (int index = 0; index < entries.size(); index++) {
      JournalEntry entry = entries.get(index);
      for (int copiedBytes = 0; copiedBytes < entry.length(); ) {
        int pageIndex = (entry.position() + copiedBytes) / Page.MAX_PAYLOAD_BYTES;
        int skippedBytes = (entry.position() + copiedBytes) % Page.MAX_PAYLOAD_BYTES;
        if (pageIndex >= bufferPageIndex + buffer.limit() / Page.BYTES) {
          bufferPageIndex = pageIndex;
          buffer = pages.readPages(pageIndex, findEndOfRun(entries, index) - pageIndex);
        }
        int pagePosition = (pageIndex - bufferPageIndex) * Page.BYTES;
        if (BadSectors.isUnreadable(buffer, pagePosition)) {
          // Relocation discards corrupt bytes. These stay until repair has replaced the replica.
          throw new BadSectors.UnreadablePageException(entry.fileId(), pageIndex);
        }
        if (Page.decode(buffer, pagePosition, pages.fileId(), pageIndex) == null) {
          throw new StoreException(
              ErrorCode.CORRUPTED,
              "pageIndex=%d of journal file %d, with bytes of fileId=%d, failed its checksum"
                  .formatted(pageIndex, fileSequence, entry.fileId()));
        }
        int byteCount =
            Math.min(entry.length() - copiedBytes, Page.MAX_PAYLOAD_BYTES - skippedBytes);
        buffer.get(
            pagePosition + Page.HEADER_BYTES + skippedBytes,
            content,
            (int) (entry.offset() - contentOffset) + copiedBytes,
            byteCount);
        copiedBytes += byteCount;
      }
    }
  }

  /** Returns the page index at which a read that starts in the entry at {@code firstIndex} ends. */
  private static int findEndOfRun(List<JournalEntry> entries, int firstIndex) {
    int endPageIndex = entries.get(firstIndex).getEndPageIndex();
    for (JournalEntry entry : entries.subList(firstIndex + 1, entries.size())) {
      if (entry.getFirstPageIndex() > endPageIndex + MAX_READ_GAP_PAGE_COUNT) {
        break;
      }
      endPageIndex = entry.getEndPageIndex();
    }
    return endPageIndex;
  }

  /** Returns the extent before {@code pageIndex}, as if all pages were full. */
  private static Extent createExtent(int pageIndex) {
    return new Extent((long) pageIndex * Page.MAX_PAYLOAD_BYTES, pageIndex, false);
  }

  private static ByteBuffer createHeader(byte type, int manifestBytes) {
    int length = PREFIX_BYTES + manifestBytes;
    return ByteBuffer.allocate(length).putInt(length).put(type);
  }
}
