package io.regionstore.backup;

import java.util.concurrent.CancellationException;

/** Receives the progress of a transfer, and can cancel it. */
public interface TaskObserver {
  /** {@code byteCount} is negative when a transfer starts again. */
  void addProgress(long byteCount);

  boolean isCancelled();

  default void checkNotCancelled() {
    if (isCancelled()) {
      throw new CancellationException("the operation has ended");
    }
  }
}
