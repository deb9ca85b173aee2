package io.regionstore.workload;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Bounds the version that each record can have while writes to it overlap. Thread-safe.
 *
 * <p>A record starts at version 0. Each write is an attempt, with a position in a ledger of its
 * own. One run applies only one kind of write: overwrites, increments or conditional writes.
 */
final class RecordVersions {
  private final Ledger attempts;
  private final AtomicLongArray minVersions;

  RecordVersions(int recordCount) {
    attempts = new Ledger(recordCount);
    minVersions = new AtomicLongArray(recordCount);
  }

  /** Returns the lowest version that an operation which starts now may observe. */
  long getMinVersion(int record) {
    return minVersions.get(record);
  }

  /** Returns the number of attempts so far, which no version exceeds. */
  long getMaxVersion(int record) {
    return attempts.takeSnapshot(record).nextSequence();
  }

  /** Runs {@code write} with a version that no other overwrite of {@code record} has. */
  CompletableFuture<?> runOverwrite(int record, LongFunction<CompletableFuture<?>> write) {
    long attempt = attempts.allocatePending(record);
    // Overlapping writes take effect in any order. This one supersedes only those already finished.
    int oldestPending =
        Arrays.stream(attempts.takeSnapshot(record).pendingSequences()).min().orElseThrow();
    return write
        .apply(Positions.getSequence(attempt) + 1L)
        .thenRun(
            () -> {
              minVersions.accumulateAndGet(record, oldestPending + 1L, Math::max);
              attempts.acknowledge(attempt);
            });
  }

  /** Runs {@code increment} and checks its sum. */
  CompletableFuture<?> runIncrement(
      int record, Violations violations, Supplier<CompletableFuture<Long>> increment) {
    long attempt = attempts.allocatePending(record);
    long minVersion = getMinVersion(record);
    return increment
        .get()
        .thenAccept(
            sum -> {
              attempts.acknowledge(attempt);
              Ledger.Snapshot snapshot = attempts.takeSnapshot(record);
              if (sum <= minVersion || sum > snapshot.nextSequence()) {
                violations.add(
                    Violations.Kind.WRONG_RESULT,
                    "the increment of record=%d returned %d, outside (%d, %d]"
                        .formatted(record, sum, minVersion, snapshot.nextSequence()));
              }
              int acknowledgedCount = snapshot.countAcknowledged(0, Integer.MAX_VALUE);
              minVersions.accumulateAndGet(record, Math.max(sum, acknowledgedCount), Math::max);
            });
  }

  /**
   * Runs {@code write}, which replaces the given version by the next one if the record has it. At
   * most one write may succeed per version, and one may fail only if another could have succeeded.
   */
  CompletableFuture<Boolean> runConditionalWrite(
      int record, Violations violations, LongFunction<CompletableFuture<Boolean>> write) {
    long attempt = attempts.allocatePending(record);
    long version = getMinVersion(record);
    return write
        .apply(version)
        .thenApply(
            isApplied -> {
              boolean isOnlySuccess =
                  isApplied && minVersions.compareAndSet(record, version, version + 1);
              attempts.acknowledge(attempt);
              if (isApplied ? !isOnlySuccess : !mayBeSuperseded(record, version)) {
                violations.add(
                    Violations.Kind.WRONG_RESULT,
                    "the conditional write of record=%d at version=%d returned %b"
                        .formatted(record, version, isApplied));
              }
              return isApplied;
            });
  }

  /**
   * A successful attempt raises the minimum before it stops being pending, so read in this order.
   */
  private boolean mayBeSuperseded(int record, long version) {
    return attempts.takeSnapshot(record).pendingSequences().length > 0
        || getMinVersion(record) > version;
  }
}
