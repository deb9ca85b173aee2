package io.regionstore.fileservice.disk;

import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The disk files of deleted replicas, or those that have left the journal, kept for new ones to
 * overwrite. The sync of an overwritten block changes no file system metadata, and a block that is
 * never freed causes no discard request, behind which log commits would wait. See
 * journal/decisions/store-file-recycling.md. Owned by the event loop.
 */
public final class RecycledFiles {
  private static final long MAX_FILE_BYTES = 128 << 20;

  /** Bounds on the files that are kept. */
  public record Limits(long minFileBytes, int maxFileCount, long maxTotalBytes, Duration maxAge) {
    /** Logs release many segments at once after a flush, and then need as much space again. */
    public static Limits forJournalFiles(long maxTotalBytes) {
      return new Limits(0, 32, maxTotalBytes, Duration.ofMinutes(2));
    }

    /** A small store file is freed by one short request. */
    public static Limits forStoreFiles(long maxTotalBytes) {
      return new Limits(1 << 20, 256, maxTotalBytes, Duration.ofSeconds(20));
    }
  }

  private record RecycledFile(String name, long sizeBytes, long recycledNanos) {}

  private final Disk disk;
  private final DiskScheduler scheduler;
  private final EventLoop loop;
  private final Limits limits;

  /** Oldest first. */
  private final Queue<RecycledFile> files = new ArrayDeque<>();

  private long totalBytes;

  public RecycledFiles(EventLoop loop, Disk disk, DiskScheduler scheduler, Limits limits) {
    this.loop = loop;
    this.disk = disk;
    this.scheduler = scheduler;
    this.limits = limits;
  }

  public boolean acceptsSize(long usedBytes) {
    return usedBytes >= limits.minFileBytes && usedBytes <= MAX_FILE_BYTES;
  }

  /**
   * Keeps or deletes the closed disk file of a replica that had {@code usedBytes}. One that was
   * less than half used, because it was never finished, is deleted.
   */
  public CompletableFuture<Void> recycleFile(ReplicaName name, long usedBytes) {
    var recycledName = name.withTemporary(true).toString();
    return scheduler
        .call(
            Priority.CLEANUP,
            () -> {
              disk.renameFile(name.toString(), recycledName);
              return readFileSize(disk, recycledName);
            })
        .thenAccept(
            sizeBytes -> {
              if (sizeBytes > Math.min(MAX_FILE_BYTES, 2 * usedBytes)) {
                scheduler.deleteFile(disk, recycledName);
              } else {
                addFile(recycledName, sizeBytes);
              }
            });
  }

  /** Keeps the closed file {@code name}, which a restart must discard. */
  public void addFile(String name, long sizeBytes) {
    files.add(new RecycledFile(name, sizeBytes, loop.getMonotonicNanos()));
    totalBytes += sizeBytes;
    deleteOldestWhile(_ -> files.size() > limits.maxFileCount || totalBytes > limits.maxTotalBytes);
  }

  /**
   * Creates the file {@code name}, from the result of {@link #takeFile} if there is one. Blocks.
   */
  public static void createDurableFile(Disk disk, String name, @Nullable String recycledName)
      throws IOException {
    if (recycledName == null) {
      disk.createFile(name);
    } else {
      disk.renameFile(recycledName, name);
    }
    disk.syncDirectory();
  }

  public static long readFileSize(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.openFile(name)) {
      return file.getSizeBytes();
    }
  }

  /**
   * Returns the name of the largest file of at most {@code maxBytes}, which the caller now owns, or
   * null.
   */
  public @Nullable String takeFile(long maxBytes) {
    RecycledFile largest =
        files.stream()
            .filter(file -> file.sizeBytes <= maxBytes)
            .max(Comparator.comparingLong(RecycledFile::sizeBytes))
            .orElse(null);
    if (largest == null) {
      return null;
    }
    removeFile(largest);
    return largest.name;
  }

  public void deleteExpiredFiles() {
    deleteOldestWhile(
        oldest ->
            Duration.ofNanos(loop.getMonotonicNanos() - oldest.recycledNanos)
                    .compareTo(limits.maxAge)
                > 0);
  }

  public void deleteAllFiles() {
    deleteOldestWhile(_ -> true);
  }

  private void deleteOldestWhile(Predicate<RecycledFile> condition) {
    while (!files.isEmpty() && condition.test(files.element())) {
      RecycledFile oldest = files.element();
      removeFile(oldest);
      scheduler.deleteFile(disk, oldest.name);
    }
  }

  private void removeFile(RecycledFile file) {
    files.remove(file);
    totalBytes -= file.sizeBytes;
  }
}
