package io.regionstore.fileservice.server;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskSpace;
import io.regionstore.fileservice.journal.Journal;
import io.regionstore.fileservice.journal.JournalFile;
import io.regionstore.fileservice.journal.JournalIndex;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Frees the journal's files, oldest first. A busy log's segments are deleted in time, so their
 * bytes are written once. Bytes that would pin a file are relocated to their replicas' own files.
 */
final class JournalCleaner {
  /** A file is relocated at once if at most one byte in this many is live. */
  private static final int SPARSE_FILE_RATIO = 32;

  /** On a low disk, the active file is closed if its release frees this much. */
  private static final long MIN_ACTIVE_FILE_GARBAGE_BYTES = 1 << 20;

  /** Bounds the index at about 25 MB. */
  private static final int MAX_ENTRY_COUNT = 500_000;

  private static final int MAX_CONCURRENT_RELOCATIONS = 4;

  /** A deleted replica keeps its entries until its running writes have ended. */
  private static final Duration DELETION_POLL_INTERVAL = Duration.ofMillis(50);

  private final EventLoop loop;
  private final Journal journal;
  private final ReplicaStore store;
  private final Registration registration;
  private final DiskSpace space;
  private final long fileBytes;
  private final long toleratedGarbageBytes;

  JournalCleaner(
      EventLoop loop,
      Settings settings,
      Journal journal,
      ReplicaStore store,
      Registration registration) {
    this.loop = loop;
    this.journal = journal;
    this.store = store;
    this.registration = registration;
    this.space = store.getSpace();
    this.fileBytes = settings.get(FileServiceSettings.JOURNAL_FILE_SIZE);
    this.toleratedGarbageBytes = settings.get(FileServiceSettings.RECYCLED_SPACE) / 2;
  }

  /** Frees files for as long as the freed space justifies the writes. Calls must not overlap. */
  CompletableFuture<Void> freeFiles(BooleanSupplier isActive) {
    journal.expireFiles();
    if (space.isJournalDiskLow()) {
      journal.getFiles().deleteRecycledFiles();
      long maxLiveBytes = fileBytes / SPARSE_FILE_RATIO;
      journal.closeSparseFile(maxLiveBytes + MIN_ACTIVE_FILE_GARBAGE_BYTES, maxLiveBytes);
    }
    return AsyncLoops.repeatWhile(
        loop,
        () ->
            isActive.getAsBoolean()
                && journal.getFiles().findOldestClosedFile().filter(this::shouldFree).isPresent(),
        this::freeOldestFile);
  }

  private boolean shouldFree(JournalFile file) {
    JournalIndex index = journal.getIndex();
    long liveBytes = JournalIndex.sumLengths(index.listEntriesInFile(file.getSequence()));
    // The active file and its successor are no garbage.
    long garbageBytes = (journal.getFiles().getFileCount() - 2) * fileBytes - index.getLiveBytes();
    boolean needsSpace =
        space.isJournalDiskLow()
            && (space.hasSeparateJournalDisk() || garbageBytes > index.getLiveBytes() / 4);
    return !file.isInUse()
        && liveBytes <= space.getRelocatableBytes()
        && (liveBytes <= fileBytes / SPARSE_FILE_RATIO
            || garbageBytes > index.getLiveBytes() + toleratedGarbageBytes
            || needsSpace
            || journal.getFiles().findExpiredFile().isPresent()
            || index.getEntryCount() > MAX_ENTRY_COUNT
            || journal.isDamaged(file));
  }

  /** Relocates the file's live entries, or releases it if it has none. */
  private CompletableFuture<Void> freeOldestFile() {
    var endOffsetsByFileId = new LinkedHashMap<Long, Long>();
    journal
        .getIndex()
        .listEntriesInFile(journal.getFiles().getOldestFile().getSequence())
        .forEach(entry -> endOffsetsByFileId.put(entry.fileId(), entry.getEndOffset()));
    if (endOffsetsByFileId.isEmpty()) {
      journal.getFiles().beginRelease();
      return registration
          .storeCheckpoint(journal::createCheckpoint)
          .thenCompose(_ -> journal.getFiles().releaseOldestFile());
    }
    return AsyncLoops.forEach(
        loop,
        endOffsetsByFileId.entrySet(),
        MAX_CONCURRENT_RELOCATIONS,
        end ->
            store.findReplica(end.getKey()) instanceof JournalReplica replica
                ? replica.relocateThrough(end.getValue())
                : Futures.sleep(loop, DELETION_POLL_INTERVAL));
  }
}
