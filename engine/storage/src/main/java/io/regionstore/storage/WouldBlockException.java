package io.regionstore.storage;

import java.util.concurrent.CompletableFuture;

/**
 * A call on the event loop would have to wait: for file blocks, a background computation, the end
 * of the pause between large rows, or the announcement of a long step. It changed nothing, and is
 * to be repeated with the same {@link ReadContext}, on the region's current {@link RegionStore},
 * after {@link #awaitReady}.
 */
public final class WouldBlockException extends RuntimeException {
  private final CompletableFuture<Void> readiness;

  public WouldBlockException(CompletableFuture<Void> readiness) {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.readiness = readiness;
  }

  /** Completes when the call can be repeated, or fails as {@link FileAccess#read} did. */
  public CompletableFuture<Void> awaitReady() {
    return readiness;
  }
}
