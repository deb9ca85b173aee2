package io.regionstore.client;

/**
 * Lets the Bigtable gateway end a write between its attempts. It runs on the client's event loop.
 * Applications must not depend on it.
 */
public interface WriteSheddingPolicy {
  WriteSheddingPolicy NEVER = unavailableNanos -> false;

  /**
   * Returns whether to refuse a write that has had no effect, and whose region has been unavailable
   * for {@code unavailableNanos}.
   */
  boolean shouldShedWrite(long unavailableNanos);
}
