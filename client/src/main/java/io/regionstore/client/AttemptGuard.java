package io.regionstore.client;

import io.regionstore.runtime.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Lets the Bigtable gateway end an operation between its attempts. It runs on the client's event
 * loop. Applications must not depend on it.
 */
public interface AttemptGuard {
  AttemptGuard NONE = () -> null;

  /** Returns why no further attempt may be sent for the caller, or null. */
  @Nullable StoreException findDenial();

  /**
   * Returns whether to refuse a write that has had no effect, and whose region has been unavailable
   * for {@code unavailableNanos}.
   */
  default boolean shouldShedWrite(long unavailableNanos) {
    return false;
  }
}
