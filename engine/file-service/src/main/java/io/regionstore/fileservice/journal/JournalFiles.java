package io.regionstore.fileservice.journal;

import static java.util.Objects.requireNonNull;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.RecycledFiles;
import io.regionstore.fileservice.disk.ReservingDisk;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The files of the journal: a queue that grows by recycled files, and shrinks only at its oldest
 * end. Owned by the event loop.
 */
public final class JournalFiles {
  /**
   * Bounds how long a quiet journal keeps the bytes of a deleted segment. See
   * journal/decisions/erasure.md.
   */
  private static final Duration MAX_FILE_AGE = Duration.ofMinutes(5);

  private final Environment environment;
  private final Disk disk;
  private final DiskScheduler scheduler;
  private final RecycledFiles recycledFiles;
  private final NavigableMap<Long, JournalFile> filesBySequence = new TreeMap<>();

  /** When each file was created or recovered. */
  private final Map<Long, Long> startNanosBySequence = new HashMap<>();

  private long lastSequence;
  private long lastClosedSequence;
  private long lastReleasedSequence;

  JournalFiles(
      Environment environment,
      Disk disk,
      DiskScheduler scheduler,
      long recycledBytes,
      List<JournalFile> files) {
    this.environment = environment;
    this.disk = disk;
    this.scheduler = scheduler;
    this.recycledFiles =
        new RecycledFiles(
            environment.getEventLoop(),
            disk,
            scheduler,
            RecycledFiles.Limits.forJournalFiles(recycledBytes));
    files.forEach(this::addFile);
    this.lastSequence = files.isEmpty() ? 0 : filesBySequence.lastKey();
    this.lastClosedSequence = lastSequence;
  }

  /** Starts to delete those of {@code fileNames} that an earlier incarnation kept for reuse. */
  public void deleteLeftoverFiles(List<String> fileNames) {
    fileNames.stream()
        .filter(JournalFile::isReleasedName)
        .forEach(name -> scheduler.deleteFile(disk, name));
  }

  JournalFile getFile(long sequence) {
    return requireNonNull(filesBySequence.get(sequence));
  }

  public JournalFile getOldestFile() {
    return getFile(filesBySequence.firstKey());
  }

  /** Records that {@code file} and its predecessors get no further commit. */
  void closeThrough(JournalFile file) {
    lastClosedSequence = file.getSequence();
    endLoan(file);
  }

  /** Returns whether no successor of {@code file} could allocate a block. */
  boolean isLastSpace(JournalFile file) {
    return disk instanceof ReservingDisk reserving && reserving.isLent(file.getName());
  }

  /** Returns the oldest file, unless commits may still be written to it. */
  public Optional<JournalFile> findOldestClosedFile() {
    return filesBySequence.floorKey(lastClosedSequence) == null
        ? Optional.empty()
        : Optional.of(getOldestFile());
  }

  /** Returns the oldest file if it has exceeded its maximum age. */
  public Optional<JournalFile> findExpiredFile() {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    return Optional.ofNullable(filesBySequence.firstEntry())
        .filter(
            oldest ->
                nowNanos - requireNonNull(startNanosBySequence.get(oldest.getKey()))
                    > MAX_FILE_AGE.toNanos())
        .map(Map.Entry::getValue);
  }

  public int getFileCount() {
    return filesBySequence.size();
  }

  /** Excludes the oldest file from later checkpoints, one of which must precede its release. */
  public void beginRelease() {
    lastReleasedSequence = filesBySequence.firstKey();
  }

  /** Returns the files whose release has not begun, oldest first. */
  List<JournalFile> listRetainedFiles() {
    return List.copyOf(filesBySequence.tailMap(lastReleasedSequence, false).values());
  }

  /** Adds a file with no valid page, and completes once its name is durable. */
  CompletableFuture<JournalFile> createFile() {
    var file = new JournalFile(disk, ++lastSequence, environment.getRandom().nextLong());
    String recycledName = recycledFiles.takeFile(Long.MAX_VALUE);
    return scheduler
        .run(Priority.URGENT, () -> createDiskFile(file.getName(), recycledName))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                addFile(file);
              } else {
                endLoan(file);
                scheduler.deleteFile(disk, file.getName());
              }
            })
        .thenApply(_ -> file);
  }

  /**
   * Removes the oldest file, which must have no live entry. Calls must not overlap.
   *
   * <p>No appended byte may outlive the file's next use. So only a full file is recycled, since it
   * has overwritten its previous content, and the pages that its next use may not reach are zeroed.
   */
  public CompletableFuture<Void> releaseOldestFile() {
    JournalFile file = getOldestFile();
    JournalFile.Overflow overflow = file.getOverflow();
    return scheduler
        .retireFile(Priority.URGENT, file.getDiskFile())
        .thenCompose(_ -> scheduler.call(Priority.URGENT, () -> renameDurably(file)))
        .thenCompose(
            sizeBytes -> {
              filesBySequence.remove(file.getSequence());
              startNanosBySequence.remove(file.getSequence());
              if (overflow != null) {
                return recycleFile(file.getReleasedName(), sizeBytes, overflow);
              }
              scheduler.deleteFile(disk, file.getReleasedName());
              return Futures.completedVoid();
            });
  }

  void deleteExpiredRecycledFiles() {
    recycledFiles.deleteExpiredFiles();
  }

  public void deleteRecycledFiles() {
    recycledFiles.deleteAllFiles();
  }

  private void createDiskFile(String name, @Nullable String recycledName) throws IOException {
    if (recycledName != null
        || !(disk instanceof ReservingDisk reserving)
        || !reserving.lendReserve(name)) {
      RecycledFiles.createDurableFile(disk, name, recycledName);
    }
  }

  private void endLoan(JournalFile file) {
    if (disk instanceof ReservingDisk reserving) {
      reserving.endLoan(file.getName());
    }
  }

  private void addFile(JournalFile file) {
    filesBySequence.put(file.getSequence(), file);
    startNanosBySequence.put(file.getSequence(), environment.getEventLoop().getMonotonicNanos());
  }

  private CompletableFuture<Void> recycleFile(
      String name, long sizeBytes, JournalFile.Overflow overflow) {
    return scheduler
        .run(Priority.URGENT, () -> zeroPages(name, overflow))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                recycledFiles.addFile(name, sizeBytes);
              } else {
                scheduler.deleteFile(disk, name);
              }
            });
  }

  /** Needs no sync, because a restart recycles none of the files that it finds. */
  private void zeroPages(String name, JournalFile.Overflow overflow) throws IOException {
    long endOffset = (long) overflow.endPageIndex() * Page.BYTES;
    try (Disk.DiskFile file = disk.openFile(name)) {
      for (long offset = (long) overflow.firstPageIndex() * Page.BYTES; offset < endOffset; ) {
        ByteBuffer buffer = disk.getTransferBuffer();
        int length = (int) Math.min(buffer.capacity(), endOffset - offset);
        MemorySegment.ofBuffer(buffer.limit(length)).fill((byte) 0);
        file.write(offset, buffer);
        offset += length;
      }
    }
  }

  /** Gives {@code file} its released name, and returns its size. */
  private long renameDurably(JournalFile file) throws IOException {
    try {
      disk.renameFile(file.getName(), file.getReleasedName());
    } catch (NoSuchFileException _) {
      // An earlier attempt failed after the rename.
    }
    // If a power loss restored this file but not the next, recovery would find commits missing.
    disk.syncDirectory();
    return RecycledFiles.readFileSize(disk, file.getReleasedName());
  }
}
