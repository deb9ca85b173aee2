package io.regionstore.client;

import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the calls of one caller have learned while they load one file. It is thread-safe. */
@InternalApi
public final class LoadAttempts {
  private final Set<Long> operationTimesNanos = new HashSet<>();
  private final List<KeyRange> skippedRanges = new ArrayList<>();

  public synchronized void recordOperation(long operationTimeNanos) {
    operationTimesNanos.add(operationTimeNanos);
  }

  /** Keeps {@code range} unless an operation of these calls has loaded it. */
  public synchronized void recordSkip(KeyRange range, long appliedOperationTimeNanos) {
    if (!operationTimesNanos.contains(appliedOperationTimeNanos)) {
      skippedRanges.add(range);
    }
  }

  /**
   * Returns the ranges that another caller had loaded, which may overlap. Those of failed calls
   * count, because a region later joins such a range with the adjacent one of these calls.
   */
  public synchronized List<KeyRange> listSkippedRanges() {
    return List.copyOf(skippedRanges);
  }
}
