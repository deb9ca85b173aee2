package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.disk.Page;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The location of one append in the journal, or a replica's deletion.
 *
 * @param offset where the bytes lie in the content of {@code fileId}
 * @param length positive, or 0 for a deletion, which cancels all earlier entries of {@code fileId}
 * @param position where the bytes lie in the journal file, counting {@link Page#MAX_PAYLOAD_BYTES}
 *     for each page
 * @param cachedBytes a copy of the bytes in memory
 */
public record JournalEntry(
    long fileId,
    long offset,
    int length,
    long fileSequence,
    int position,
    @Nullable ByteBuffer cachedBytes) {
  boolean isDeletion() {
    return length == 0;
  }

  public long getEndOffset() {
    return offset + length;
  }

  public int getFirstPageIndex() {
    return position / Page.MAX_PAYLOAD_BYTES;
  }

  int getEndPageIndex() {
    return Math.ceilDiv(position + length, Page.MAX_PAYLOAD_BYTES);
  }

  JournalEntry withCachedBytes(ByteBuffer bytes) {
    return new JournalEntry(fileId, offset, length, fileSequence, position, bytes);
  }

  /** Returns the part of this entry between two offsets, which must overlap it. */
  JournalEntry clipToRange(long startOffset, long endOffset) {
    int skippedBytes = (int) Math.max(0, startOffset - offset);
    int newLength = (int) Math.min(length, endOffset - offset) - skippedBytes;
    return new JournalEntry(
        fileId,
        offset + skippedBytes,
        newLength,
        fileSequence,
        position + skippedBytes,
        cachedBytes == null ? null : cachedBytes.slice(skippedBytes, newLength));
  }
}
