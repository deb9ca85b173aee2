package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges of one region that reject requests, because of a range delete, a load or a {@link
 * RowLock}.
 */
public final class RangeLocks {
  private record RunningDelete(KeyRange range, CompletableFuture<Void> end) {}

  /** They may overlap or repeat. */
  private final List<KeyRange> writeLockedRanges = new ArrayList<>();

  private final List<RunningDelete> runningDeletes = new ArrayList<>();

  /** The range whose tombstone or load is being committed, and so may already be in a snapshot. */
  private @Nullable KeyRange readLockedRange;

  /** The first lock of each queue is held, and the others wait. No queue is empty. */
  private final Map<ByteString, List<RowLock>> rowLocksByKey = new HashMap<>();

  private final List<WriteWatch> watches = new ArrayList<>();

  /** Completes when no load holds or awaits its lock. */
  private CompletableFuture<Void> lastLoad = Futures.completedVoid();

  public void addWatch(WriteWatch watch) {
    watches.add(watch);
  }

  public void removeWatch(WriteWatch watch) {
    watches.remove(watch);
  }

  void recordWrite(RowEntryCursor entry) {
    for (int index = 0; index < watches.size(); index++) {
      watches.get(index).recordWrite(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    }
  }

  /** Tells the other loads that the one of {@code committed} has taken effect. */
  public void recordLoad(WriteWatch committed) {
    watches.stream()
        .filter(watch -> watch != committed)
        .forEach(watch -> watch.recordLoad(committed));
  }

  /**
   * Runs {@code load} while {@code range} rejects writes, and no other load can commit.
   *
   * <p>It first waits for the range deletes that overlap {@code range} now, which may have passed
   * their deadline and would remove its rows. Later ones are concurrent with it and cannot postpone
   * it. It holds no lock during that wait, and no range delete waits for a load's lock.
   */
  public <T> CompletableFuture<T> runLockedLoad(
      KeyRange range, Supplier<CompletableFuture<T>> load) {
    return Futures.awaitAll(
            runningDeletes.stream()
                .filter(delete -> delete.range.overlaps(range))
                .map(RunningDelete::end)
                .toList())
        .thenCompose(_ -> enqueueLoad(range, load));
  }

  private <T> CompletableFuture<T> enqueueLoad(
      KeyRange range, Supplier<CompletableFuture<T>> load) {
    CompletableFuture<T> result =
        lastLoad.thenCompose(
            _ -> {
              writeLockedRanges.add(range);
              return Futures.invoke(load).whenComplete((_, _) -> unlockWrites(range));
            });
    lastLoad = Futures.awaitEnd(result);
    return result;
  }

  /** Completes when the outcome of a load's commit that is in flight now is definite. */
  public CompletableFuture<Void> awaitLoadCommit() {
    return hasReadLockedRange() ? lastLoad : Futures.completedVoid();
  }

  void addRowLock(ByteString key, RowLock lock) {
    List<RowLock> queue = rowLocksByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    queue.add(lock);
    queue.getFirst().markAcquired();
  }

  void removeRowLock(ByteString key, RowLock lock) {
    List<RowLock> queue = Objects.requireNonNull(rowLocksByKey.get(key));
    queue.remove(lock);
    if (queue.isEmpty()) {
      rowLocksByKey.remove(key);
    } else {
      queue.getFirst().markAcquired();
    }
  }

  boolean hasRowLock(ByteString key) {
    return !rowLocksByKey.isEmpty() && rowLocksByKey.containsKey(key);
  }

  /** Runs {@code delete} while {@code range} rejects writes, and its loads wait. */
  public <T> CompletableFuture<T> runLockedDelete(
      KeyRange range, Supplier<CompletableFuture<T>> delete) {
    watches.forEach(watch -> watch.recordRangeDelete(range));
    writeLockedRanges.add(range);
    var running = new RunningDelete(range, new CompletableFuture<>());
    runningDeletes.add(running);
    return Futures.invoke(delete)
        .whenComplete(
            (_, _) -> {
              unlockWrites(range);
              runningDeletes.remove(running);
              running.end.complete(null);
            });
  }

  private void unlockWrites(KeyRange range) {
    writeLockedRanges.remove(range);
  }

  public void lockReads(KeyRange range) {
    readLockedRange = range;
  }

  public boolean hasReadLockedRange() {
    return readLockedRange != null;
  }

  public void unlockReads() {
    readLockedRange = null;
  }

  public boolean rejectsWrite(byte[] array, int keyOffset, int keyLength) {
    if (writeLockedRanges.isEmpty() && rowLocksByKey.isEmpty()) {
      return false;
    }
    ByteString key = ByteString.copyFrom(array, keyOffset, keyLength);
    return hasRowLock(key) || isInLockedRange(key);
  }

  boolean isInLockedRange(ByteString key) {
    return !writeLockedRanges.isEmpty()
        && writeLockedRanges.stream().anyMatch(range -> range.contains(key));
  }

  public boolean rejectsRead(ByteString key) {
    return (readLockedRange != null && readLockedRange.contains(key))
        || hasReadLockedRow(key::equals);
  }

  /** Considers only the keys that {@code page} covers, so that a long scan is not starved. */
  public boolean rejectsPage(ScanRequest request, ScanResponse page) {
    return (readLockedRange != null && readLockedRange.overlaps(getCoveredRange(request, page)))
        || hasReadLockedRow(key -> getCoveredRange(request, page).contains(key));
  }

  private boolean hasReadLockedRow(Predicate<ByteString> isSelected) {
    return !rowLocksByKey.isEmpty()
        && rowLocksByKey.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().getFirst().getReadTimes() != null
                        && isSelected.test(entry.getKey()));
  }

  private static KeyRange getCoveredRange(ScanRequest request, ScanResponse page) {
    if (page.getResumeKey().isEmpty()) {
      return new KeyRange(request.getStartKey(), request.getEndKey());
    }
    return request.getIsReverse()
        ? new KeyRange(page.getResumeKey(), request.getEndKey())
        : new KeyRange(request.getStartKey(), page.getResumeKey());
  }
}
