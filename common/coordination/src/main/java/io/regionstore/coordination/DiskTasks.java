package io.regionstore.coordination;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a coordinator's blocking calls off the event loop. */
public final class DiskTasks {
  /** A task that blocks on the disk. */
  public interface DiskTask {
    void run() throws IOException;
  }

  /** A {@link DiskTask} with a result. */
  public interface DiskSupplier<T> {
    T get() throws IOException;
  }

  private DiskTasks() {}

  /** Runs {@code task} on the disk executor, and completes on the event loop. */
  public static CompletableFuture<Void> runOnDisk(Environment environment, DiskTask task) {
    return supplyOnDisk(
            environment,
            () -> {
              task.run();
              return task;
            })
        .thenRun(() -> {});
  }

  /** As {@link #runOnDisk}, with the result of {@code task}. */
  public static <T> CompletableFuture<T> supplyOnDisk(
      Environment environment, DiskSupplier<T> task) {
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
}
