package io.regionstore.client.internal.backup;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Adapts the length of a backup's or restore's chunks to the link. The number of chunks in flight
 * is fixed, so their length decides how long each waits behind the others. A server abandons a file
 * that gets no chunk for 20 s.
 */
final class BackupChunkSizer {
  private static final int MIN_LENGTH = 1 << 10;
  private static final int INITIAL_LENGTH = 32 << 10;
  private static final long TARGET_LATENCY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_GROWTH_FACTOR = 2;

  private final EventLoop loop;
  private final int maxLength;
  private long length = INITIAL_LENGTH;

  BackupChunkSizer(EventLoop loop, int maxLength) {
    this.loop = loop;
    this.maxLength = maxLength;
  }

  int getChunkLength() {
    return (int) Math.min(maxLength, length);
  }

  /** Records the latency of {@code transfer}, which has just started, when it ends. */
  <T> CompletableFuture<T> measureTransfer(int chunkBytes, CompletableFuture<T> transfer) {
    long startNanos = loop.getMonotonicNanos();
    long startLength = getChunkLength();
    return transfer.whenComplete(
        (response, failure) -> {
          long latencyNanos = loop.getMonotonicNanos() - startNanos;
          if (latencyNanos > TARGET_LATENCY_NANOS) {
            long targetLength = startLength * TARGET_LATENCY_NANOS / latencyNanos;
            length = Math.max(MIN_LENGTH, Math.min(length, targetLength));
          } else if (failure == null && MAX_GROWTH_FACTOR * latencyNanos < TARGET_LATENCY_NANOS) {
            length = Math.max(length, (long) MAX_GROWTH_FACTOR * chunkBytes);
          }
        });
  }
}
