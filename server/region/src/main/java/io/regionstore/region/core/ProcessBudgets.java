package io.regionstore.region.core;

import io.regionstore.storage.LargeRowMemory;
import io.regionstore.storage.SharedMemoryBudget;

/** The memory budgets that all shards of one process share, across their incarnations. */
public final class ProcessBudgets {
  final SharedMemoryBudget replayBuffers =
      new SharedMemoryBudget(ReplayBudget.PROCESS_BUFFER_BYTES);
  final SharedMemoryBudget largeReplayEntries =
      new SharedMemoryBudget(LargeEntryReservation.PROCESS_CAPACITY_BYTES);
  public final LargeRowMemory largeRows = new LargeRowMemory();
}
