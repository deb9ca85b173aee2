package io.regionstore.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A bounded queue of computations that are too long for the event loop. They run one at a time, so
 * that they leave the other background threads to flushes. Confined to the event loop.
 */
public final class BackgroundQueue {
  public static final int MAX_PENDING_COUNT = 8;
  private static final long MAX_PENDING_BYTES = 32 << 20;

  private final Environment environment;
  private final String description;
  private CompletableFuture<Void> lastCompletion = Futures.completedVoid();
  private int pendingCount;
  private long pendingBytes;

  /** {@code description} names the computations, in the plural, in the error of a full queue. */
  public BackgroundQueue(Environment environment, String description) {
    this.environment = environment;
    this.description = description;
  }

  /**
   * Queues {@code computation}, whose input has {@code sizeBytes}, or throws {@code UNAVAILABLE} if
   * the queue is full. The result completes on the event loop.
   */
  public <T> CompletableFuture<T> submitComputation(long sizeBytes, Supplier<T> computation) {
    if (pendingCount >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the server is busy with other " + description);
    }
    pendingCount++;
    pendingBytes += sizeBytes;
    CompletableFuture<T> result =
        lastCompletion
            .thenCompose(unused -> Futures.computeInBackground(environment, computation))
            .whenComplete(
                (value, failure) -> {
                  pendingCount--;
                  pendingBytes -= sizeBytes;
                });
    lastCompletion = Futures.awaitEnd(result);
    return result;
  }
}
