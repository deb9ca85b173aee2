package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.JournalCheckpoint;
import io.regionstore.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the manifests of a journal at a start: from the footer of a file that has one, and by a
 * scan otherwise. It writes nothing, so it works on a full disk. Calls block.
 *
 * <p>A commit starts only after the previous one is synced, so only the last can be torn. Every
 * other commit keeps its entries whatever its pages hold, and a corrupt page fails the reads of its
 * bytes. Corruption of the last commit is taken for a torn write until a checkpoint covers it,
 * which is why a restarted replica alone proves no length.
 *
 * <p>A commit that was torn or has failed is never overwritten. Its number is used again in a later
 * file, which supersedes it.
 */
public final class JournalRecovery {
  /**
   * The recovered state of a journal.
   *
   * @param files oldest first
   * @param hasLostCommits whether both manifests of a synced commit are lost, or a read error hides
   *     the end of the journal, so that any replica may be longer than {@code index} shows
   * @param hasUnreadablePages whether a later start may recover more
   */
  public record Result(
      List<JournalFile> files,
      JournalIndex index,
      JournalManifest lastManifest,
      boolean hasLostCommits,
      boolean hasUnreadablePages) {
    public JournalCheckpoint createCheckpoint() {
      return Journal.createCheckpoint(files, lastManifest);
    }
  }

  private final NavigableMap<Long, JournalManifest> manifestsByFirstCommit = new TreeMap<>();

  /** The files without a footer. */
  private final Map<Long, FileScan> scansBySequence = new TreeMap<>();

  private JournalRecovery() {}

  /** {@code fileNames} is a listing of {@code disk} that followed a sync of its directory. */
  public static Result recoverJournal(Disk disk, List<String> fileNames) throws IOException {
    List<JournalFile> files =
        fileNames.stream()
            .flatMap(name -> JournalFile.parseName(disk, name).stream())
            .sorted(Comparator.comparingLong(JournalFile::getSequence))
            .toList();
    var recovery = new JournalRecovery();
    for (JournalFile file : files) {
      try {
        file.getDiskFile()
            .access(pages -> recovery.readManifests(new JournalPages(pages, file.getSequence())))
            .forEach(recovery::addManifest);
      } finally {
        file.getDiskFile().close();
      }
    }
    return recovery.createResult(files);
  }

  private List<JournalManifest> readManifests(JournalPages file) throws IOException {
    Optional<JournalManifest> footer = file.readFooter();
    if (footer.isPresent() && !lacksPredecessor(footer.get())) {
      return List.of(footer.get());
    }
    var scan = new FileScan();
    if (footer.isEmpty()) {
      scansBySequence.put(file.fileSequence(), scan);
    }
    var manifests = new ArrayList<JournalManifest>();
    scan.unreadablePages.or(
        file.pages().scanPages((page, payload) -> manifests.addAll(scan.addPage(page, payload))));
    // A killed process may have left its last commit unsynced.
    file.pages().file().sync();
    // The first commit repeats a manifest of an earlier file, which may be released or have a
    // footer.
    manifests.removeIf(manifest -> !scansBySequence.containsKey(manifest.fileSequence()));
    footer.ifPresent(manifests::add);
    return manifests;
  }

  /** Returns whether a scan should have found the commit before {@code manifest}, but has not. */
  private boolean lacksPredecessor(JournalManifest manifest) {
    Map.Entry<Long, JournalManifest> previous =
        manifestsByFirstCommit.lowerEntry(manifest.firstCommit());
    return scansBySequence.containsKey(manifest.previousFileSequence())
        && (previous == null || !manifest.isSuccessorOf(previous.getValue()));
  }

  private void addManifest(JournalManifest manifest) {
    manifestsByFirstCommit.tailMap(manifest.firstCommit()).clear();
    manifestsByFirstCommit.put(manifest.firstCommit(), manifest);
  }

  private Result createResult(List<JournalFile> files) {
    var manifests = new ArrayList<>(manifestsByFirstCommit.values());
    boolean hasLostCommits = hasGap(manifests);
    hasLostCommits |=
        isEndUnreadable(manifests.isEmpty() ? JournalManifest.NONE : manifests.getLast());
    if (!manifests.isEmpty() && isTorn(manifests.getLast())) {
      manifests.removeLast();
    }
    var index = new JournalIndex();
    manifests.forEach(manifest -> manifest.entries().forEach(index::replayEntry));
    return new Result(
        files,
        index,
        manifests.isEmpty() ? JournalManifest.NONE : manifests.getLast(),
        hasLostCommits,
        scansBySequence.values().stream().anyMatch(scan -> !scan.unreadablePages.isEmpty()));
  }

  /** Returns whether a read error hides a part of {@code lastManifest}'s commit, or a successor. */
  private boolean isEndUnreadable(JournalManifest lastManifest) {
    for (Map.Entry<Long, FileScan> entry : scansBySequence.entrySet()) {
      FileScan scan = entry.getValue();
      int firstPageIndex =
          entry.getKey() == lastManifest.fileSequence()
              ? lastManifest.firstPageIndex()
              : JournalPages.FIRST_PAGE_INDEX;
      if (entry.getKey() >= lastManifest.fileSequence()
          && scan.unreadablePages.get(scan.validPages.nextClearBit(firstPageIndex))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code manifests} skip a commit number, or a page that is known to have been
   * synced.
   */
  private boolean hasGap(List<JournalManifest> manifests) {
    var endPageIndexes = new TreeMap<Long, Integer>();
    JournalManifest previous = null;
    for (JournalManifest manifest : manifests) {
      if ((previous == null ? lacksPredecessor(manifest) : !manifest.isSuccessorOf(previous))
          || manifest.firstPageIndex()
              != endPageIndexes.getOrDefault(
                  manifest.fileSequence(), JournalPages.FIRST_PAGE_INDEX)) {
        return true;
      }
      previous = manifest;
      endPageIndexes.put(manifest.fileSequence(), manifest.endPageIndex());
    }
    return scansBySequence.entrySet().stream()
        .anyMatch(
            scan ->
                scan.getValue().syncedPageCount
                    > endPageIndexes.getOrDefault(scan.getKey(), JournalPages.FIRST_PAGE_INDEX));
  }

  private boolean isTorn(JournalManifest manifest) {
    FileScan scan = scansBySequence.get(manifest.fileSequence());
    return scan != null
        && scan.syncedPageCount < manifest.endPageIndex()
        && scan.validPages.nextClearBit(manifest.firstPageIndex()) < manifest.endPageIndex();
  }

  /** What the valid pages of one file show. */
  private static final class FileScan {
    final BitSet validPages = new BitSet();
    final BitSet unreadablePages = new BitSet();
    int syncedPageCount;

    /** The incomplete header of the current commit, unless one of its pages is invalid. */
    private @Nullable ByteBuffer header;

    /** Returns the manifests of the header that {@code page} completes. */
    List<JournalManifest> addPage(Page page, ByteBuffer payload) throws IOException {
      validPages.set(page.index());
      syncedPageCount = page.syncedPageCount();
      if (page.index() == page.syncedPageCount()) {
        header = ByteBuffer.allocate(payload.getInt(0));
      } else if (!validPages.get(page.index() - 1)) {
        header = null;
      }
      ByteBuffer currentHeader = header;
      if (currentHeader == null
          || currentHeader
              .put(payload.limit(Math.min(payload.limit(), currentHeader.remaining())))
              .hasRemaining()) {
        return List.of();
      }
      header = null;
      return JournalPages.decodeHeader(currentHeader);
    }
  }
}
