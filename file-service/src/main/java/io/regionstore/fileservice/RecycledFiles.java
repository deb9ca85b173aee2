package io.regionstore.fileservice;

import io.regionstore.fileservice.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The disk files of deleted log segments, kept for new ones. A sync of an overwritten block changes
 * no file system metadata, so it is cheaper than that of a growing file. Owned by the event loop.
 */
final class RecycledFiles {
  /** Logs release many segments at once after a flush, and then need as many again. */
  private static final int MAX_FILE_COUNT = 32;

  private static final long MAX_FILE_BYTES = 128 << 20;

  private record RecycledFile(String name, long sizeBytes) {}

  private final Disk disk;
  private final DiskScheduler scheduler;
  private final long maxTotalBytes;
  private final Queue<RecycledFile> files = new ArrayDeque<>();
  private long totalBytes;

  RecycledFiles(Disk disk, DiskScheduler scheduler, long maxTotalBytes) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.maxTotalBytes = maxTotalBytes;
  }

  /**
   * Keeps or deletes the closed disk file of a segment that had {@code usedBytes}. A file never
   * shrinks, so one that was less than half used is deleted. Otherwise every file would in time
   * have the size of the largest segment.
   */
  CompletableFuture<Void> recycleFile(ReplicaName name, long usedBytes) {
    var recycledName = name.withTemporary(true).toString();
    return scheduler
        .call(
            Priority.CLEANUP,
            () -> {
              disk.renameFile(name.toString(), recycledName);
              try (DiskFile file = disk.openFile(recycledName)) {
                return new RecycledFile(recycledName, file.getSizeBytes());
              }
            })
        .thenAccept(
            file -> {
              if (file.sizeBytes() > Math.min(MAX_FILE_BYTES, 2 * usedBytes)) {
                deleteFile(file);
                return;
              }
              files.add(file);
              totalBytes += file.sizeBytes();
              while (files.size() > MAX_FILE_COUNT || totalBytes > maxTotalBytes) {
                deleteFile(removeOldestFile());
              }
            });
  }

  /** Returns the name of a file that the caller now owns, or null if there is none. */
  @Nullable String takeFile() {
    return files.isEmpty() ? null : removeOldestFile().name();
  }

  void deleteAllFiles() {
    while (!files.isEmpty()) {
      deleteFile(removeOldestFile());
    }
  }

  private RecycledFile removeOldestFile() {
    RecycledFile file = files.remove();
    totalBytes -= file.sizeBytes();
    return file;
  }

  private void deleteFile(RecycledFile file) {
    Futures.logFailure(
        scheduler.run(Priority.CLEANUP, () -> disk.deleteFile(file.name())),
        "deleting " + file.name());
  }
}
