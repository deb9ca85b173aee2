package io.regionstore.storage;

import java.util.concurrent.CompletableFuture;

/**
 * A call to a {@link RegionStore} needs file blocks that are not in memory, or the result of a
 * background computation. It changed nothing, and is to be repeated with the same {@link
 * ReadContext}, on the region's current store, once they are available.
 */
public final class BlockMissException extends RuntimeException {
  private final CompletableFuture<Void> load;

  public BlockMissException(CompletableFuture<Void> load) {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.load = load;
  }

  /** Completes when the blocks are loaded, or fails as {@link FileAccess#read} did. */
  public CompletableFuture<Void> awaitBlocks() {
    return load;
  }
}
