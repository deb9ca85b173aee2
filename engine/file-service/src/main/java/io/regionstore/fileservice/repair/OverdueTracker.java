package io.regionstore.fileservice.repair;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Finds the items that consecutive inventories have named for a given time. Calls must not overlap.
 */
final class OverdueTracker<T> {
  private final Duration timeout;
  private final Map<T, Long> firstNanosByItem = new HashMap<>();

  OverdueTracker(Duration timeout) {
    this.timeout = timeout;
  }

  List<T> selectOverdue(List<T> items, long nowNanos) {
    firstNanosByItem.keySet().retainAll(new HashSet<>(items));
    return items.stream()
        .filter(
            item ->
                nowNanos - firstNanosByItem.computeIfAbsent(item, _ -> nowNanos)
                    >= timeout.toNanos())
        .toList();
  }
}
