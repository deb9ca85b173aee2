package io.regionstore.master.term;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Measures how long each id has been continuously present in a polled set. */
public final class AgeTracker {
  private Map<Long, Long> firstSeenNanosById = new HashMap<>();

  public void setPresentIds(Collection<Long> ids, long nowNanos) {
    var updated = new HashMap<Long, Long>();
    ids.forEach(id -> updated.put(id, firstSeenNanosById.getOrDefault(id, nowNanos)));
    firstSeenNanosById = updated;
  }

  /** Returns zero for an id that the last poll lacked. */
  public Duration getAge(long id, long nowNanos) {
    return Duration.ofNanos(nowNanos - firstSeenNanosById.getOrDefault(id, nowNanos));
  }

  public Duration getOldestAge(long nowNanos) {
    return Duration.ofNanos(
        firstSeenNanosById.values().stream()
            .mapToLong(seenNanos -> nowNanos - seenNanos)
            .max()
            .orElse(0));
  }
}
