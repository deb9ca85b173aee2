package io.regionstore.storage;

import io.regionstore.runtime.WeightedSemaphore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The limits on large rows that all shards of a process share. Each limit of a shard admits one
 * item of any size, so those limits alone would need a heap that grows with the shard count.
 * Thread-safe. See journal/bugs/large-rows-on-many-shards.md.
 */
public final class LargeRowMemory {
  /** Work on at most this many bytes of one row is subject only to the limits of its shard. */
  public static final int MAX_SMALL_ROW_BYTES = 1 << 20;

  /** Work on a row takes several times the bytes that it reserves, for its copies. */
  private static final long ROW_BUDGET_BYTES = 32 << 20;

  /** The 128 MiB of writes that a server may have in progress, and one more of the largest size. */
  private static final long PAYLOAD_BUDGET_BYTES = 192 << 20;

  private static final long MAX_MEMTABLE_EXCESS_BYTES = 32 << 20;

  private final WeightedSemaphore requestBudget =
      new WeightedSemaphore("large rows", ROW_BUDGET_BYTES);
  private final WeightedSemaphore jobBudget =
      new WeightedSemaphore("large entries of jobs", ROW_BUDGET_BYTES);
  private final WeightedSemaphore payloadBudget =
      new WeightedSemaphore("large writes", PAYLOAD_BUDGET_BYTES);
  private final Map<StorageEngine, Long> maxMemtableBytesByEngine = new ConcurrentHashMap<>();
  private final AtomicInteger suspendedRequestCount = new AtomicInteger();

  /** Returns the bound on the large rows that requests read or write, until their responses. */
  public WeightedSemaphore getRequestBudget() {
    return requestBudget;
  }

  /** Returns the bound on the large entries that flushes and compactions copy. */
  public WeightedSemaphore getJobBudget() {
    return jobBudget;
  }

  /** Returns the bound on the encoded size of the large writes and updates in progress. */
  public WeightedSemaphore getPayloadBudget() {
    return payloadBudget;
  }

  /** Returns whether a request retains a large row after {@link RowReservation#suspendRequest}. */
  public boolean hasSuspendedRequest() {
    return suspendedRequestCount.get() > 0;
  }

  void addSuspendedRequests(int requestCount) {
    suspendedRequestCount.addAndGet(requestCount);
  }

  /** Counts the memtables of a shard's {@code engine} until {@code removal} completes. */
  public void addEngine(StorageEngine engine, long maxMemtableBytes, CompletableFuture<?> removal) {
    maxMemtableBytesByEngine.put(engine, maxMemtableBytes);
    var _ = removal.whenComplete((_, _) -> maxMemtableBytesByEngine.remove(engine));
  }

  /**
   * Returns whether the memtables of the shards other than {@code ownEngine}'s are together too far
   * above their limits. A shard checks its own limit only between batches.
   */
  public boolean hasMemtableExcess(StorageEngine ownEngine) {
    return maxMemtableBytesByEngine.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(ownEngine))
            .mapToLong(entry -> Math.max(0, entry.getKey().getMemtableBytes() - entry.getValue()))
            .sum()
        > MAX_MEMTABLE_EXCESS_BYTES;
  }
}
