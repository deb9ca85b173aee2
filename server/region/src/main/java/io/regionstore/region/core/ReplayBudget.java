package io.regionstore.region.core;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.storage.StorageEngine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Keeps the replays of one host within {@link RegionSettings#MEMTABLE_MEMORY}. None that has
 * started waits for memory that another holds: it spills its own rows to files instead. See
 * journal/decisions/bounded-replay.md. Any thread may call the predicates.
 */
public final class ReplayBudget {
  /** The read-ahead and the batches of one running replay, which are not memtable memory. */
  private static final long BUFFER_BYTES_PER_REPLAY = 32 << 20;

  private static final int MAX_CONCURRENT_REPLAYS = 4;

  /**
   * A spill has at least this fraction of all earlier ones. Their number then grows only with the
   * logarithm of the rows, so their references fit one commit.
   */
  private static final int SPILL_GROWTH_DIVISOR = 256;

  /** The buffers of all shards of a process. Up to four shards never wait for each other's. */
  static final long PROCESS_BUFFER_BYTES = 4 * MAX_CONCURRENT_REPLAYS * BUFFER_BYTES_PER_REPLAY;

  private final WeightedSemaphore bufferBudget =
      new WeightedSemaphore("replay buffers", MAX_CONCURRENT_REPLAYS * BUFFER_BYTES_PER_REPLAY);
  private final AtomicInteger runningCount = new AtomicInteger();
  private final ProcessBudgets processBudgets;
  private final EventLoop loop;
  private final StorageEngine engine;
  private final long maxMemtableBytes;
  private final long maxPendingBytes;

  /**
   * Replays leave this much to the writes of serving regions. If those have taken it, replays may
   * still use as much, so that their files do not become tiny.
   */
  private final long reservedBytes;

  /**
   * The limit for a replay whose spill has failed, as on full disks. It exceeds the limit for
   * writes, because the last write that an earlier owner admitted has exceeded that one too.
   */
  private final long maxDeferredBytes;

  public ReplayBudget(HostContext host) {
    processBudgets = host.processBudgets();
    loop = host.environment().getEventLoop();
    engine = host.engine();
    maxMemtableBytes = host.settings().get(RegionSettings.MEMTABLE_MEMORY);
    maxPendingBytes = Math.min(maxMemtableBytes / 64, BUFFER_BYTES_PER_REPLAY / 4);
    reservedBytes = maxMemtableBytes / 8;
    maxDeferredBytes = maxMemtableBytes + reservedBytes;
  }

  public LargeEntryReservation createLargeEntryReservation() {
    return new LargeEntryReservation(processBudgets.largeReplayEntries, loop);
  }

  /**
   * Starts {@code replay} once it has {@code largeEntries}, the buffers of this host, and those of
   * the process. Every replay acquires them in this order and before it starts, so none deadlocks.
   */
  public CompletableFuture<Void> runReplay(
      LargeEntryReservation largeEntries, Supplier<CompletableFuture<Void>> replay) {
    return largeEntries.runAttempt(
        () -> bufferBudget.runTask(BUFFER_BYTES_PER_REPLAY, () -> runWithProcessBuffers(replay)));
  }

  private CompletableFuture<Void> runWithProcessBuffers(Supplier<CompletableFuture<Void>> replay) {
    return processBudgets.replayBuffers.runTask(
        loop,
        BUFFER_BYTES_PER_REPLAY,
        _ -> {
          runningCount.incrementAndGet();
          return Futures.invoke(replay).whenComplete((_, _) -> runningCount.decrementAndGet());
        });
  }

  /** Returns whether a replay must insert its pending entries before it decodes more. */
  public boolean isDrainDue(ReplayMemory memory) {
    return memory.getPendingBytes() > maxPendingBytes;
  }

  /** Returns whether a running replay must spill its memtables before it decodes more. */
  public boolean isSpillDue(ReplayMemory memory, boolean defersSpill) {
    return engine.getMemtableBytes()
            > (defersSpill ? maxDeferredBytes : maxMemtableBytes - reservedBytes)
        && memory.getMemtableBytes() * runningCount.get() > reservedBytes
        && memory.getMemtableBytes() >= memory.getSpilledBytes() / SPILL_GROWTH_DIVISOR;
  }

  /** Returns whether a replay that has ended must spill its memtables, however small they are. */
  public boolean isExceeded(boolean defersSpill) {
    return engine.getMemtableBytes() > (defersSpill ? maxDeferredBytes : maxMemtableBytes);
  }
}
