package io.regionstore.region.core;

import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.storage.LargeRowMemory;

/** The memory budgets that all shards of one process share, across their incarnations. */
public final class ProcessBudgets {
  final WeightedSemaphore replayBuffers =
      new WeightedSemaphore("replay buffers", ReplayBudget.PROCESS_BUFFER_BYTES);
  final WeightedSemaphore largeReplayEntries =
      new WeightedSemaphore("large log entries", LargeEntryReservation.PROCESS_CAPACITY_BYTES);
  public final LargeRowMemory largeRows = new LargeRowMemory();
}
