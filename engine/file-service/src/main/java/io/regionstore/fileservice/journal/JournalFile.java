package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.ReplicaFile;
import io.regionstore.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the journal, named {@code journal-SEQUENCE-ID} with the id of its pages in
 * hexadecimal. Owned by the event loop.
 */
public final class JournalFile {
  /** Ends the name of a file that has left the journal, and that a restart deletes. */
  private static final String RELEASED_SUFFIX = ".tmp";

  private static final Pattern NAME_FORMAT =
      Pattern.compile("journal-([0-9]{1,18})-([0-9a-f]{16})");

  private final long sequence;
  private final ReplicaFile diskFile;
  private int runningAccessCount;

  /** Null unless this incarnation has filled the file. */
  private @Nullable Overflow overflow;

  /** A lower bound on the size of the disk file. Owned by the running commit. */
  private int allocatedPageCount;

  /** The pages of a full file's last commit that lie beyond the configured file size. */
  record Overflow(int firstPageIndex, int endPageIndex) {}

  /** A blocking access to the file. */
  interface Operation {
    void apply(JournalPages pages) throws IOException;
  }

  JournalFile(Disk disk, long sequence, long pageFileId) {
    this.sequence = sequence;
    this.diskFile =
        new ReplicaFile(disk, "journal-" + sequence + "-%016x".formatted(pageFileId), pageFileId);
  }

  static Optional<JournalFile> parseName(Disk disk, String name) {
    Matcher matcher = NAME_FORMAT.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new JournalFile(
                disk,
                Long.parseLong(matcher.group(1)),
                Long.parseUnsignedLong(matcher.group(2), 16)))
        : Optional.empty();
  }

  public static boolean isJournalName(String name) {
    return NAME_FORMAT.matcher(name).matches();
  }

  static boolean isReleasedName(String name) {
    return name.endsWith(RELEASED_SUFFIX) && NAME_FORMAT.matcher(name).lookingAt();
  }

  public long getSequence() {
    return sequence;
  }

  ReplicaFile getDiskFile() {
    return diskFile;
  }

  public String getName() {
    return diskFile.getName();
  }

  String getReleasedName() {
    return getName() + RELEASED_SUFFIX;
  }

  void markFull(Overflow lastCommitOverflow) {
    overflow = lastCommitOverflow;
  }

  @Nullable Overflow getOverflow() {
    return overflow;
  }

  /** Returns whether an {@link #access} is running, during which the file must not be released. */
  public boolean isInUse() {
    return runningAccessCount > 0;
  }

  /** Writes and syncs the commit after {@code previous}. Blocks, and runs on the disk executor. */
  JournalManifest writeCommit(JournalManifest previous, List<JournalPages.Append> appends)
      throws IOException {
    JournalPages.Commit commit = JournalPages.encodeCommit(sequence, previous, appends);
    return diskFile.access(
        pages -> {
          allocatedPageCount =
              pages.preallocatePages(
                  commit.start(), commit.manifest().endPageIndex(), allocatedPageCount);
          pages.commit(commit.start(), commit.chunks());
          return commit.manifest();
        });
  }

  CompletableFuture<Void> access(DiskScheduler scheduler, Priority priority, Operation operation) {
    runningAccessCount++;
    return scheduler
        .runOnFile(priority, diskFile, pages -> operation.apply(new JournalPages(pages, sequence)))
        .whenComplete((_, _) -> runningAccessCount--);
  }
}
