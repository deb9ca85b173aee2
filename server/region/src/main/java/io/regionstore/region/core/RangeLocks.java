package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges of one region that reject requests, because of a range delete, a load or a {@link
 * RowLock}.
 */
public final class RangeLocks {
  /** They may overlap or repeat. */
  private final List<KeyRange> writeLockedRanges = new ArrayList<>();

  /** The range whose tombstone or load is being committed, and so may already be in a snapshot. */
  private @Nullable KeyRange readLockedRange;

  /** The first lock of each queue is held, and the others wait. No queue is empty. */
  private final Map<ByteString, List<RowLock>> rowLocksByKey = new HashMap<>();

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

  public void lockWrites(KeyRange range) {
    writeLockedRanges.add(range);
  }

  public void unlockWrites(KeyRange range) {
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
