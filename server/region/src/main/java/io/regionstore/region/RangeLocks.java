package io.regionstore.region;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key ranges of one region that reject requests, because a range delete is in progress. */
final class RangeLocks {
  /** They may overlap or repeat. */
  private final List<KeyRange> writeLockedRanges = new ArrayList<>();

  /** The range whose tombstone is being committed, and so may already be in a snapshot. */
  private @Nullable KeyRange readLockedRange;

  void lockWrites(KeyRange range) {
    writeLockedRanges.add(range);
  }

  void unlockWrites(KeyRange range) {
    writeLockedRanges.remove(range);
  }

  void lockReads(KeyRange range) {
    readLockedRange = range;
  }

  void unlockReads() {
    readLockedRange = null;
  }

  boolean rejectsWrite(byte[] array, int keyOffset, int keyLength) {
    if (writeLockedRanges.isEmpty()) {
      return false;
    }
    ByteString key = ByteString.copyFrom(array, keyOffset, keyLength);
    return writeLockedRanges.stream().anyMatch(range -> range.contains(key));
  }

  boolean rejectsRead(ByteString key) {
    return readLockedRange != null && readLockedRange.contains(key);
  }

  /** Considers only the keys that {@code page} covers, so that a long scan is not starved. */
  boolean rejectsPage(ScanRequest request, ScanResponse page) {
    return readLockedRange != null && readLockedRange.overlaps(getCoveredRange(request, page));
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
