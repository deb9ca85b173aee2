package io.regionstore.region.core;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.WeightedSemaphore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the copies of large log entries, over all attempts of one replay. An attempt keeps
 * it until its last spill has ended. One that cannot get more fails instead of waiting, so a
 * waiting replay holds no buffer. See journal/bugs/replay-of-large-entries.md.
 *
 * <p>The log's decoder calls {@link #reserveEntry}. The event loop calls the other methods, and
 * only while no decoder runs.
 */
public final class LargeEntryReservation {
  /** Two replays of the largest put fit. A replay of entries above 64 MiB runs alone. */
  static final long PROCESS_CAPACITY_BYTES = 330 << 20;

  /** The buffers that {@link ReplayBudget} counts for every replay cover a batch of this size. */
  private static final int MAX_SMALL_ENTRY_BYTES = 4 << 20;

  /** A dictionary, a batch or a decoded delta, a recovery buffer, a memtable, and a spill. */
  private static final long COPY_COUNT = 5;

  private final WeightedSemaphore budget;
  private final Executor loop;
  private WeightedSemaphore.@Nullable Reservation reservation;
  private long requiredBytes;
  private boolean isRefused;

  LargeEntryReservation(WeightedSemaphore budget, Executor loop) {
    this.budget = budget;
    this.loop = loop;
  }

  /** Starts {@code attempt} once the memory that the earlier ones have required is free. */
  CompletableFuture<Void> runAttempt(Supplier<CompletableFuture<Void>> attempt) {
    isRefused = false;
    return budget.runTask(
        loop,
        requiredBytes,
        admitted -> {
          reservation = admitted;
          return attempt.get();
        });
  }

  /** Covers an entry or a batch of {@code sizeBytes}, or throws {@code UNAVAILABLE}. */
  public void reserveEntry(int sizeBytes) {
    long totalBytes = COPY_COUNT * sizeBytes;
    if (sizeBytes <= MAX_SMALL_ENTRY_BYTES || totalBytes <= requiredBytes) {
      return;
    }
    isRefused = !requireNonNull(reservation).tryGrowTo(totalBytes);
    // Doubling bounds the number of attempts for a log whose entries keep growing.
    requiredBytes = isRefused ? Math.max(totalBytes, 2 * requiredBytes) : totalBytes;
    if (isRefused) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "other replays hold the memory for a log entry of sizeBytes=" + sizeBytes);
    }
  }

  /** Returns whether {@link #reserveEntry} has failed the last attempt. */
  public boolean isRefused() {
    return isRefused;
  }
}
