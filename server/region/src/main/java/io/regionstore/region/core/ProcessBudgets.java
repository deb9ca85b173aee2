package io.regionstore.region.core;

import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.storage.LargeRowMemory;

/** The memory budgets that all shards of one process share, across their incarnations. */
public final class ProcessBudgets {
  /** A replica holds each page about three times while it applies it. */
  private static final long REPLICA_PAGE_BUDGET_BYTES = 48 << 20;

  public final WeightedSemaphore replicaPages =
      new WeightedSemaphore("pages of replicas", REPLICA_PAGE_BUDGET_BYTES);
  public final WeightedSemaphore largeReplicaPages =
      new WeightedSemaphore("large pages of replicas", REPLICA_PAGE_BUDGET_BYTES);
  final WeightedSemaphore replayBuffers =
      new WeightedSemaphore("replay buffers", ReplayBudget.PROCESS_BUFFER_BYTES);
  final WeightedSemaphore largeReplayEntries =
      new WeightedSemaphore("large log entries", LargeEntryReservation.PROCESS_CAPACITY_BYTES);

  /** The load files in progress. Each takes about three times its size. */
  public final WeightedSemaphore loadFiles = new WeightedSemaphore("load files", 64 << 20);

  public final LargeRowMemory largeRows = new LargeRowMemory();
}
