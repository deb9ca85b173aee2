package io.regionstore.launcher;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the JVM's exit after SIGINT, SIGTERM or SIGHUP until it is closed, so that a cluster's
 * start can roll back. An interrupt of the thread would also abort the rollback's waits and writes.
 */
final class ShutdownGuard implements AutoCloseable {
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private final Thread hook = new Thread(this::delayExit, "cancel-start");
  private volatile boolean isShuttingDown;

  /** Throws as {@link #checkNotShuttingDown} does if the shutdown has begun. */
  ShutdownGuard() {
    try {
      Runtime.getRuntime().addShutdownHook(hook);
    } catch (IllegalStateException shutdownInProgress) {
      throw createError();
    }
  }

  /** Throws {@code UNAVAILABLE} once the JVM waits for this guard. */
  void checkNotShuttingDown() {
    if (isShuttingDown) {
      throw createError();
    }
  }

  @Override
  public void close() {
    closure.complete(null);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook has started, and now returns.
    }
  }

  private void delayExit() {
    isShuttingDown = true;
    System.err.println("Interrupted. Stopping the processes that this start has launched.");
    closure.join();
  }

  private static StoreException createError() {
    return new StoreException(ErrorCode.UNAVAILABLE, "the start was interrupted");
  }
}
