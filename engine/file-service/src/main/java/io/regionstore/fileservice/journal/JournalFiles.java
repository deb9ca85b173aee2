package io.regionstore.fileservice.journal;

import static java.util.Objects.requireNonNull;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.RecycledFiles;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The files of the journal: a queue that grows by recycled files, and shrinks only at its oldest
 * end. Owned by the event loop.
 */
public final class JournalFiles {
  private final Environment environment;
  private final Disk disk;
  private final DiskScheduler scheduler;
  private final RecycledFiles recycledFiles;
  private final NavigableMap<Long, JournalFile> filesBySequence = new TreeMap<>();
  private long lastSequence;
  private long lastClosedSequence;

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
    files.forEach(file -> filesBySequence.put(file.getSequence(), file));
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
  }

  /** Returns the oldest file, unless commits may still be written to it. */
  public Optional<JournalFile> findOldestClosedFile() {
    return filesBySequence.floorKey(lastClosedSequence) == null
        ? Optional.empty()
        : Optional.of(getOldestFile());
  }

  public int getFileCount() {
    return filesBySequence.size();
  }

  /** Adds a file with no valid page, and completes once its name is durable. */
  CompletableFuture<JournalFile> createFile() {
    var file = new JournalFile(disk, ++lastSequence, environment.getRandom().nextLong());
    String recycledName = recycledFiles.takeFile(Long.MAX_VALUE);
    return scheduler
        .run(
            Priority.URGENT,
            () -> RecycledFiles.createDurableFile(disk, file.getName(), recycledName))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                filesBySequence.put(file.getSequence(), file);
              } else {
                scheduler.deleteFile(disk, file.getName());
              }
            })
        .thenApply(_ -> file);
  }

  /** Removes the oldest file, which must have no live entry. Calls must not overlap. */
  public CompletableFuture<Void> releaseOldestFile() {
    JournalFile file = getOldestFile();
    return scheduler
        .retireFile(Priority.URGENT, file.getDiskFile())
        .thenCompose(_ -> scheduler.call(Priority.URGENT, () -> renameDurably(file)))
        .thenAccept(
            sizeBytes -> {
              filesBySequence.remove(file.getSequence());
              recycledFiles.addFile(file.getReleasedName(), sizeBytes);
            });
  }

  public void deleteRecycledFiles() {
    recycledFiles.deleteAllFiles();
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
