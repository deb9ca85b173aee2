package io.regionstore.fileservice.journal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The live entries of the journal: for each replica, those that are neither relocated nor deleted,
 * in offset order. Owned by the event loop.
 */
public final class JournalIndex {
  /** Below this mean length, reading a replica's entries transfers over three times their bytes. */
  private static final int FRAGMENTED_ENTRY_BYTES = 2048;

  /** Beyond this, entries are read back from the disk. */
  private static final long MAX_CACHED_BYTES = 24 << 20;

  /** The entries of one replica. Never empty. */
  private static final class Tail {
    final List<JournalEntry> entries = new ArrayList<>();
    long byteCount;

    boolean isFragmented() {
      return byteCount < (long) FRAGMENTED_ENTRY_BYTES * entries.size();
    }

    /**
     * Returns the index of the first entry that meets {@code condition}, which all later ones meet.
     */
    int findFirstIndex(Predicate<JournalEntry> condition) {
      int low = 0;
      int high = entries.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (condition.test(entries.get(middle))) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }
  }

  private final Map<Long, Tail> tailsByFileId = new LinkedHashMap<>();
  private long liveBytes;
  private long cachedBytes;
  private int entryCount;

  /**
   * Adds a new entry. For a fragmented replica it caches {@code bytes}, so that relocation needs no
   * read.
   */
  void addEntry(JournalEntry entry, ByteBuffer bytes) {
    Tail tail = appendEntry(entry);
    if (tail.isFragmented() && cachedBytes + entry.length() <= MAX_CACHED_BYTES) {
      ByteBuffer copy = ByteBuffer.allocate(entry.length()).put(bytes.duplicate()).flip();
      tail.entries.set(tail.entries.size() - 1, entry.withCachedBytes(copy));
      cachedBytes += entry.length();
    }
  }

  /** Applies a stored entry. */
  void replayEntry(JournalEntry entry) {
    if (entry.isDeletion()) {
      removeEntriesBefore(entry.fileId(), Long.MAX_VALUE);
      return;
    }
    // Entries overlap if the commit that superseded a failed one is lost. Their bytes are equal.
    long endOffset = getEndOffset(entry.fileId());
    if (entry.getEndOffset() > endOffset) {
      appendEntry(entry.clipToRange(endOffset, Long.MAX_VALUE));
    }
  }

  /** Removes the entries of {@code fileId} that end at or before {@code offset}. */
  public void removeEntriesBefore(long fileId, long offset) {
    Tail tail = tailsByFileId.get(fileId);
    if (tail == null) {
      return;
    }
    List<JournalEntry> removed =
        tail.entries.subList(0, tail.findFirstIndex(entry -> entry.getEndOffset() > offset));
    for (JournalEntry entry : removed) {
      tail.byteCount -= entry.length();
      liveBytes -= entry.length();
      cachedBytes -= entry.cachedBytes() == null ? 0 : entry.length();
    }
    entryCount -= removed.size();
    removed.clear();
    if (tail.entries.isEmpty()) {
      tailsByFileId.remove(fileId);
    }
  }

  /** Returns the parts of the entries of {@code fileId} between two offsets. */
  public List<JournalEntry> findEntries(long fileId, long startOffset, long endOffset) {
    Tail tail = tailsByFileId.get(fileId);
    if (tail == null || startOffset >= endOffset) {
      return List.of();
    }
    return tail
        .entries
        .subList(
            tail.findFirstIndex(entry -> entry.getEndOffset() > startOffset),
            tail.findFirstIndex(entry -> entry.offset() >= endOffset))
        .stream()
        .map(entry -> entry.clipToRange(startOffset, endOffset))
        .toList();
  }

  /** Returns the entries in one journal file. */
  public List<JournalEntry> listEntriesInFile(long fileSequence) {
    var entries = new ArrayList<JournalEntry>();
    for (Tail tail : tailsByFileId.values()) {
      entries.addAll(
          tail.entries.subList(
              tail.findFirstIndex(entry -> entry.fileSequence() >= fileSequence),
              tail.findFirstIndex(entry -> entry.fileSequence() > fileSequence)));
    }
    return entries;
  }

  public List<Long> listFileIds() {
    return List.copyOf(tailsByFileId.keySet());
  }

  /** Returns the end of the last entry of {@code fileId}, or 0. */
  public long getEndOffset(long fileId) {
    Tail tail = tailsByFileId.get(fileId);
    return tail == null ? 0 : tail.entries.getLast().getEndOffset();
  }

  /**
   * Returns the bytes of {@code fileId} if its entries are too short to be read efficiently, or
   * else 0.
   */
  public long getFragmentedBytes(long fileId) {
    Tail tail = tailsByFileId.get(fileId);
    return tail != null && tail.isFragmented() ? tail.byteCount : 0;
  }

  public long getLiveBytes() {
    return liveBytes;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public static long sumLengths(List<JournalEntry> entries) {
    return entries.stream().mapToLong(JournalEntry::length).sum();
  }

  private Tail appendEntry(JournalEntry entry) {
    Tail tail = tailsByFileId.computeIfAbsent(entry.fileId(), _ -> new Tail());
    tail.entries.add(entry);
    tail.byteCount += entry.length();
    liveBytes += entry.length();
    entryCount++;
    return tail;
  }
}
