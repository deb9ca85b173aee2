package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.wire.JournalCheckpoint;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The sequential, group-committed storage that all log segments on a file server share. See
 * journal/decisions/shared-journal.md. Owned by the event loop.
 */
public final class Journal {
  private final DiskScheduler scheduler;
  private final JournalIndex index;
  private final JournalFiles files;
  private final JournalWriter writer;

  /** The files up to this sequence number would make every start find commits missing. */
  private final long lastDamagedSequence;

  public Journal(
      Environment environment,
      Settings settings,
      Disk disk,
      DiskScheduler scheduler,
      JournalRecovery.Result recovered) {
    this.scheduler = scheduler;
    this.index = recovered.index();
    this.files =
        new JournalFiles(
            environment,
            disk,
            scheduler,
            settings.get(FileServiceSettings.RECYCLED_SPACE),
            recovered.files());
    this.writer =
        new JournalWriter(
            environment,
            scheduler,
            files,
            index,
            settings.get(FileServiceSettings.JOURNAL_FILE_SIZE),
            recovered.lastManifest());
    this.lastDamagedSequence =
        recovered.hasLostCommits() ? recovered.files().getLast().getSequence() : 0;
  }

  public JournalIndex getIndex() {
    return index;
  }

  public JournalFiles getFiles() {
    return files;
  }

  /** Completes once {@code bytes}, which must not be empty, are durable and in the index. */
  public CompletableFuture<Void> append(long fileId, long offset, ByteBuffer bytes) {
    return writer.submitAppend(new JournalPages.Append(fileId, offset, bytes));
  }

  /** For the next {@code duration}, starts commits at least {@code interval} apart. */
  public void paceCommits(Duration interval, Duration duration) {
    writer.paceCommits(interval, duration);
  }

  /**
   * Removes the entries of {@code fileId}, which has no append in progress. If this fails, they
   * return at the next start.
   */
  public CompletableFuture<Void> deleteEntries(long fileId) {
    index.removeEntriesBefore(fileId, Long.MAX_VALUE);
    return writer.submitAppend(new JournalPages.Append(fileId, 0, ByteBuffer.allocate(0)));
  }

  /**
   * Copies the bytes of {@code entries} to {@code content}, which starts at {@code contentOffset}.
   */
  public CompletableFuture<Void> readEntries(
      Priority priority,
      boolean usesCache,
      List<JournalEntry> entries,
      byte[] content,
      long contentOffset) {
    var entriesBySequence = new TreeMap<Long, List<JournalEntry>>();
    for (JournalEntry entry : entries) {
      ByteBuffer cachedBytes = entry.cachedBytes();
      if (usesCache && cachedBytes != null) {
        cachedBytes.get(0, content, (int) (entry.offset() - contentOffset), entry.length());
      } else {
        entriesBySequence.computeIfAbsent(entry.fileSequence(), _ -> new ArrayList<>()).add(entry);
      }
    }
    return Futures.awaitAll(
        entriesBySequence.entrySet().stream()
            .map(
                group ->
                    files
                        .getFile(group.getKey())
                        .access(
                            scheduler,
                            priority,
                            pages -> pages.readEntries(group.getValue(), content, contentOffset)))
            .toList());
  }

  /** Deletes the expired recycled files, and closes an expired file so that it can be freed. */
  public void expireFiles() {
    files.deleteExpiredRecycledFiles();
    files.findExpiredFile().ifPresent(writer::closeIfIdle);
  }

  /**
   * Closes the oldest file early if it is active and has at least {@code minBytes}, of which at
   * most {@code maxLiveBytes} are live.
   */
  public void closeSparseFile(long minBytes, long maxLiveBytes) {
    JournalManifest last = writer.getLastManifest();
    if (files.getFileCount() > 0
        && files.getOldestFile().getSequence() == last.fileSequence()
        && (long) last.endPageIndex() * Disk.BLOCK_BYTES >= minBytes
        && index.getLiveBytes() <= maxLiveBytes) {
      writer.closeIfIdle(files.getOldestFile());
    }
  }

  /** Returns what every later start must find, until the next {@link JournalFiles#beginRelease}. */
  public JournalCheckpoint createCheckpoint() {
    return createCheckpoint(files.listRetainedFiles(), writer.getLastManifest());
  }

  static JournalCheckpoint createCheckpoint(List<JournalFile> files, JournalManifest lastManifest) {
    if (files.isEmpty()) {
      return JournalCheckpoint.getDefaultInstance();
    }
    long firstSequence = files.getFirst().getSequence();
    return JournalCheckpoint.newBuilder()
        .setFileCount(files.size())
        .setFirstSequence(firstSequence)
        .setLastSequence(files.getLast().getSequence())
        .setLastCommit(lastManifest.fileSequence() < firstSequence ? 0 : lastManifest.lastCommit())
        .build();
  }

  public boolean isDamaged(JournalFile file) {
    return file.getSequence() <= lastDamagedSequence;
  }
}
