package io.regionstore.fileservice;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a file server's blocking calls on the disk executor, and completes their futures on the
 * event loop. Each class of work but log commits has a limit, so that it cannot occupy all threads.
 */
final class DiskScheduler {
  private static final int MAX_WAITING_READ_COUNT = 4096;
  private static final int MAX_OPEN_FILE_COUNT = 2048;

  /** A class of disk work. */
  enum Priority {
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
  interface DiskAction {
    void run() throws IOException;
  }

  /** The failure of a blocking call. */
  static final class DiskException extends StoreException {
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

  DiskScheduler(Environment environment) {
    this.environment = environment;
  }

  /** Runs {@code task}. An {@link IOException} becomes a {@link DiskException}. */
  <T> CompletableFuture<T> call(Priority priority, Callable<T> task) {
    return switch (priority) {
      case URGENT -> execute(task);
      case SMALL_READ -> submitRead(smallReads, task);
      case REPLAY_READ -> submitRead(replayReads, task);
      case BULK_READ -> submitRead(bulkReads, task);
      case BULK_WRITE -> bulkWrites.submit(() -> execute(task));
      case CLEANUP -> cleanups.submit(() -> execute(task));
    };
  }

  CompletableFuture<Void> run(Priority priority, DiskAction action) {
    return call(
            priority,
            () -> {
              action.run();
              return action;
            })
        .thenRun(() -> {});
  }

  /** Runs {@code operation} on {@code file}, and closes the least recently used file if needed. */
  <T> CompletableFuture<T> access(
      Priority priority, ReplicaFile file, ReplicaFile.PageOperation<T> operation) {
    openFiles.addLast(file);
    if (openFiles.size() > MAX_OPEN_FILE_COUNT) {
      Futures.logFailure(
          run(Priority.CLEANUP, openFiles.removeFirst()::close), "closing a replica");
    }
    return call(priority, () -> file.access(operation));
  }

  /** Deletes a closed file in the background, and logs a failure. */
  void deleteFile(Disk disk, String fileName) {
    Futures.logFailure(
        run(Priority.CLEANUP, () -> disk.deleteFile(fileName)), "deleting " + fileName);
  }

  /** Closes {@code file} permanently. */
  CompletableFuture<Void> retireFile(ReplicaFile file) {
    openFiles.remove(file);
    return run(Priority.CLEANUP, file::retire);
  }

  CompletableFuture<Void> retireOpenFiles() {
    return Futures.awaitAll(List.copyOf(openFiles).stream().map(this::retireFile).toList());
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
              } catch (IOException exception) {
                var failure = new DiskException(exception);
                loop.execute(() -> result.completeExceptionally(failure));
              } catch (Exception exception) {
                loop.execute(() -> result.completeExceptionally(exception));
              }
            });
    return result;
  }
}
