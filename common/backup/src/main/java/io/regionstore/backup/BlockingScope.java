package io.regionstore.backup;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the blocking storage calls of one operation off the event loop, and owns its open files, so
 * that they can be closed even though the loop stops.
 */
public final class BlockingScope {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockingScope.class);

  /** A blocking call with a result. */
  interface Query<T> {
    T call() throws IOException;
  }

  /** A blocking call without a result. */
  interface Task {
    void run() throws IOException;
  }

  private final EventLoop loop;
  private final Executor executor;
  private final Set<Closeable> openResources = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  public BlockingScope(EventLoop loop, Executor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  <T> CompletableFuture<T> runQuery(Query<T> query) {
    return Futures.computeOn(
        executor,
        loop,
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

  CompletableFuture<Void> runTask(Task task) {
    return runQuery(
            () -> {
              task.run();
              return task;
            })
        .thenAccept(unused -> {});
  }

  /** The asynchronous form of try-with-resources. */
  <C extends Closeable, T> CompletableFuture<T> useResource(
      Query<C> opener, Function<C, CompletableFuture<T>> action) {
    return runQuery(() -> registerResource(opener.call()))
        .thenCompose(
            resource -> {
              CompletableFuture<T> result = Futures.invoke(() -> action.apply(resource));
              return Futures.awaitEnd(result)
                  .thenCompose(unused -> Futures.awaitEnd(runTask(() -> closeResource(resource))))
                  .thenCompose(unused -> result);
            });
  }

  /** Closes the open resources, and fails all later calls. Blocks. */
  public void close() {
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
      } catch (IOException | StoreException failure) {
        LOGGER.warn("Cannot close a file or lock of a backup: {}", failure.toString());
      }
    }
  }
}
