package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a file server's blocking calls on the disk executor, and completes their futures on the
 * event loop. Each class of work but log commits has a limit, so that it cannot occupy all threads.
 */
public final class DiskScheduler {
  private static final int MAX_WAITING_READ_COUNT = 4096;
  private static final int MAX_OPEN_FILE_COUNT = 2048;

  /** A class of disk work. */
  public enum Priority {
    /** Work that a log or a recovery waits for. */
    URGENT,
    SMALL_READ,
    REPLAY_READ,
    BULK_READ,
    BULK_WRITE,
    /** Deletions and the closing of files. */
    CLEANUP
  }

  /** A blocking call with no result. */
  public interface DiskAction {
    void run() throws IOException;
  }

  /** An access to an open file with no result. */
  public interface PageAction {
    void run(ReplicaPages pages) throws IOException;
  }

  /** The failure of a blocking call. */
  public static final class DiskException extends StoreException {
    DiskException(IOException cause) {
      super(ErrorCode.UNAVAILABLE, "disk error: " + cause, cause);
    }
  }

  private final Environment environment;
  private final TaskLimiter smallReads = new TaskLimiter(8);
  private final TaskLimiter replayReads = new TaskLimiter(4);
  private final TaskLimiter bulkReads = new TaskLimiter(2);
  private final TaskLimiter bulkWrites = new TaskLimiter(2);
  private final TaskLimiter cleanups = new TaskLimiter(1);

  /** The files that may be open, least recently used first. */
  private final LinkedHashSet<ReplicaFile> openFiles = new LinkedHashSet<>();

  public DiskScheduler(Environment environment) {
    this.environment = environment;
  }

  /** Runs {@code task}. An {@link IOException} becomes a {@link DiskException}. */
  public <T> CompletableFuture<T> call(Priority priority, Callable<T> task) {
    return switch (priority) {
      case URGENT -> execute(task);
      case SMALL_READ -> submitRead(smallReads, task);
      case REPLAY_READ -> submitRead(replayReads, task);
      case BULK_READ -> submitRead(bulkReads, task);
      case BULK_WRITE -> bulkWrites.submit(() -> execute(task));
      case CLEANUP -> cleanups.submit(() -> execute(task));
    };
  }

  public CompletableFuture<Void> run(Priority priority, DiskAction action) {
    return call(
            priority,
            () -> {
              action.run();
              return action;
            })
        .thenRun(() -> {});
  }

  public <T> CompletableFuture<T> access(
      Priority priority, ReplicaFile file, ReplicaFile.PageOperation<T> operation) {
    trackOpenFile(file);
    // The scrubber must verify the disk, and not a cached copy of it.
    return call(
        priority,
        () ->
            file.access(
                pages ->
                    operation.apply(
                        priority == Priority.BULK_READ ? pages.getUncachedView() : pages)));
  }

  public CompletableFuture<Void> runOnFile(Priority priority, ReplicaFile file, PageAction action) {
    return access(
            priority,
            file,
            pages -> {
              action.run(pages);
              return action;
            })
        .thenRun(() -> {});
  }

  /**
   * Records that {@code file} is about to be used, and closes the least recently used file if
   * needed.
   */
  public void trackOpenFile(ReplicaFile file) {
    openFiles.addLast(file);
    if (openFiles.size() > MAX_OPEN_FILE_COUNT) {
      Futures.logFailure(
          run(Priority.CLEANUP, openFiles.removeFirst()::close), "closing a replica");
    }
  }

  /** Deletes a closed file in the background, and logs a failure. */
  public void deleteFile(Disk disk, String fileName) {
    Futures.logFailure(
        run(Priority.CLEANUP, () -> disk.deleteFile(fileName)), "deleting " + fileName);
  }

  /** Closes {@code file} permanently. */
  public CompletableFuture<Void> retireFile(Priority priority, ReplicaFile file) {
    openFiles.remove(file);
    return run(priority, file::retire);
  }

  public CompletableFuture<Void> retireOpenFiles() {
    return Futures.awaitAll(
        List.copyOf(openFiles).stream().map(file -> retireFile(Priority.CLEANUP, file)).toList());
  }

  public static Exception wrapFailure(Exception failure) {
    return failure instanceof IOException cause ? new DiskException(cause) : failure;
  }

  private <T> CompletableFuture<T> submitRead(TaskLimiter limiter, Callable<T> task) {
    return limiter.getWaitingCount() < MAX_WAITING_READ_COUNT
        ? limiter.submit(() -> execute(task))
        : Futures.fail(
            ErrorCode.UNAVAILABLE, MAX_WAITING_READ_COUNT + " reads are waiting for the disk");
  }

  private <T> CompletableFuture<T> execute(Callable<T> task) {
    var result = new CompletableFuture<T>();
    EventLoop loop = environment.getEventLoop();
    environment
        .getDiskExecutor()
        .execute(
            () -> {
              try {
                T value = task.call();
                loop.execute(() -> result.complete(value));
              } catch (Exception exception) {
                loop.execute(() -> result.completeExceptionally(wrapFailure(exception)));
              }
            });
    return result;
  }
}
