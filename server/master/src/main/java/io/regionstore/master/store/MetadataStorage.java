package io.regionstore.master.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a {@link MetadataStore} persists its rows. A failure of either method is final. */
public interface MetadataStorage {
  /** Writes {@code changes} atomically and in order. One call is in progress at a time. */
  CompletableFuture<Void> writeChanges(List<RowChange> changes);

  /** Completes once it is known that no later master had written when this call began. */
  CompletableFuture<Void> awaitReadBarrier();
}
