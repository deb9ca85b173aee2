package io.regionstore.client;

/** Bounds the heap of one {@link AggregateReader}. It is called on the event loop. */
@InternalApi
public interface AggregateMemory {
  AggregateMemory UNLIMITED = (sizeBytes, isPrefetch) -> true;

  /**
   * Returns whether the reader may hold {@code sizeBytes} in total. After a refusal it omits the
   * prefetch, or otherwise discards its groups and fails with {@link RequestRefusedException}.
   */
  boolean tryResize(long sizeBytes, boolean isPrefetch);
}
