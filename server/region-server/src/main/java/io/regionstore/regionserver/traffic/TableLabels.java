package io.regionstore.regionserver.traffic;

import java.util.HashMap;
import java.util.Map;

/** Bounds the values of the metric label {@code table} among a process's shards. Thread-safe. */
public final class TableLabels {
  static final int MAX_LABEL_COUNT = 64;

  /** No table can have this name. */
  static final String OVERFLOW_LABEL = "(other)";

  private final Map<String, Integer> referenceCountsByName = new HashMap<>();

  /** Returns whether {@code tableName} may be a label, until {@link #releaseLabel}. */
  synchronized boolean tryAcquireLabel(String tableName) {
    if (referenceCountsByName.size() >= MAX_LABEL_COUNT
        && !referenceCountsByName.containsKey(tableName)) {
      return false;
    }
    referenceCountsByName.merge(tableName, 1, Integer::sum);
    return true;
  }

  synchronized void releaseLabel(String label) {
    referenceCountsByName.computeIfPresent(label, (_, count) -> count == 1 ? null : count - 1);
  }
}
