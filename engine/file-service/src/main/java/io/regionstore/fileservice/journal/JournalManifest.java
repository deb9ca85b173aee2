package io.regionstore.fileservice.journal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of consecutive commits in one journal file. Commits are numbered across all files.
 *
 * <pre>
 * bytes  field (big-endian)
 *     8  fileSequence
 *     8  previousFileSequence, of the commit before firstCommit
 *     8  firstCommit
 *     8  lastCommit
 *     4  firstPageIndex
 *     4  endPageIndex
 *     4  number of entries
 *    24  for each entry: fileId (8), offset (8), length (4), position (4)
 * </pre>
 */
record JournalManifest(
    long fileSequence,
    long previousFileSequence,
    long firstCommit,
    long lastCommit,
    int firstPageIndex,
    int endPageIndex,
    List<JournalEntry> entries) {
  /** The predecessor of a journal's first commit. No file has its sequence number. */
  static final JournalManifest NONE = new JournalManifest(0, 0, 0, 0, 0, 0, List.of());

  private static final int HEADER_BYTES = 44;
  private static final int ENTRY_BYTES = 24;

  static int computeEncodedBytes(int entryCount) {
    return HEADER_BYTES + entryCount * ENTRY_BYTES;
  }

  boolean isSuccessorOf(JournalManifest previous) {
    return previousFileSequence == previous.fileSequence && firstCommit == previous.lastCommit + 1;
  }

  void encode(ByteBuffer output) {
    output.putLong(fileSequence).putLong(previousFileSequence);
    output.putLong(firstCommit).putLong(lastCommit);
    output.putInt(firstPageIndex).putInt(endPageIndex).putInt(entries.size());
    for (JournalEntry entry : entries) {
      output.putLong(entry.fileId()).putLong(entry.offset());
      output.putInt(entry.length()).putInt(entry.position());
    }
  }

  static JournalManifest decode(ByteBuffer input) {
    long fileSequence = input.getLong();
    long previousFileSequence = input.getLong();
    long firstCommit = input.getLong();
    long lastCommit = input.getLong();
    int firstPageIndex = input.getInt();
    int endPageIndex = input.getInt();
    var entries = new ArrayList<JournalEntry>();
    for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
      entries.add(
          new JournalEntry(
              input.getLong(),
              input.getLong(),
              input.getInt(),
              fileSequence,
              input.getInt(),
              null));
    }
    return new JournalManifest(
        fileSequence,
        previousFileSequence,
        firstCommit,
        lastCommit,
        firstPageIndex,
        endPageIndex,
        entries);
  }
}
