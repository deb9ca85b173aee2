package io.regionstore.client;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the blocking file calls of one operation off the event loop, and owns its open files, so
 * that they can be closed even though the loop stops.
 */
final class DiskScope {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskScope.class);

  /** A blocking call with a result. */
  interface DiskQuery<T> {
    T call() throws IOException;
  }

  /** A blocking call without a result. */
  interface DiskTask {
    void run() throws IOException;
  }

  private final Environment environment;
  private final Set<Closeable> openResources = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  DiskScope(Environment environment) {
    this.environment = environment;
  }

  <T> CompletableFuture<T> runQuery(DiskQuery<T> query) {
    return Futures.computeOn(
        environment.getDiskExecutor(),
        environment.getEventLoop(),
        () -> {
          try {
            if (isClosed) {
              throw new ClosedChannelException();
            }
            return query.call();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  CompletableFuture<Void> runTask(DiskTask task) {
    return runQuery(
            () -> {
              task.run();
              return task;
            })
        .thenAccept(unused -> {});
  }

  /** The asynchronous form of try-with-resources. */
  <C extends Closeable, T> CompletableFuture<T> useResource(
      DiskQuery<C> opener, Function<C, CompletableFuture<T>> action) {
    return runQuery(() -> registerResource(opener.call()))
        .thenCompose(
            resource ->
                Futures.invoke(() -> action.apply(resource))
                    .whenComplete((value, failure) -> closeResource(resource)));
  }

  /** Closes the open resources, and fails all later calls. */
  void close() {
    isClosed = true;
    openResources.forEach(this::closeResource);
  }

  private <C extends Closeable> C registerResource(C resource) {
    openResources.add(resource);
    if (isClosed) {
      closeResource(resource);
    }
    return resource;
  }

  /** A failure loses nothing, because every file that is kept has been synced. */
  private void closeResource(Closeable resource) {
    if (openResources.remove(resource)) {
      try {
        resource.close();
      } catch (IOException failure) {
        LOGGER.warn("Cannot close a file", failure);
      }
    }
  }
}
