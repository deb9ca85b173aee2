package io.regionstore.coordination;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Blocking file operations that survive a power loss, and the way to run them off the loop. */
final class DurableFiles {
  /** A task that blocks on the disk. */
  interface DiskTask {
    void run() throws IOException;
  }

  /** A {@link DiskTask} with a result. */
  interface DiskSupplier<T> {
    T get() throws IOException;
  }

  private DurableFiles() {}

  /** Runs {@code task} on the disk executor, and completes on the event loop. */
  static CompletableFuture<Void> runOnDisk(Environment environment, DiskTask task) {
    return supplyOnDisk(
            environment,
            () -> {
              task.run();
              return task;
            })
        .thenRun(() -> {});
  }

  /** As {@link #runOnDisk}, with the result of {@code task}. */
  static <T> CompletableFuture<T> supplyOnDisk(Environment environment, DiskSupplier<T> task) {
    Supplier<T> supplier =
        () -> {
          try {
            return task.get();
          } catch (IOException exception) {
            throw new StoreException(
                ErrorCode.UNAVAILABLE, "coordinator I/O error: " + exception, exception);
          }
        };
    return Futures.computeOn(environment.getDiskExecutor(), environment.getEventLoop(), supplier);
  }

  /** Replaces the content of {@code fileName} in {@code directory} atomically. */
  static void replaceFile(Path directory, String fileName, byte[] content) throws IOException {
    Path temporaryFile = directory.resolve(fileName + ".tmp");
    Files.write(temporaryFile, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporaryFile, directory.resolve(fileName), ATOMIC_MOVE);
    syncDirectory(directory);
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
