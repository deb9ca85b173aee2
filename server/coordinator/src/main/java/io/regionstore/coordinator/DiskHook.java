package io.regionstore.coordinator;

import java.io.IOException;

/** Lets a test fail or block the disk operations of a coordinator. Any thread calls it. */
public interface DiskHook {
  DiskHook NONE = _ -> {};

  /** An operation that both writes and syncs is a {@code WRITE}. */
  enum Operation {
    WRITE,
    SYNC
  }

  void interceptOperation(Operation operation) throws IOException;
}
