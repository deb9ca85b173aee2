package io.regionstore.master.recovery;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * For how long each region has been unserved, across its owners. An outage continues the previous
 * one, less a multiple of the service between them, so a brief service does not restart the time.
 */
final class RegionOutages {
  /** The time grows while a region is unserved for over three quarters of the time. */
  private static final int SERVICE_WEIGHT = 3;

  private static final long MAX_CARRIED_NANOS = Duration.ofSeconds(30).toNanos();

  /** A later outage may be recorded this long after its start. */
  private static final long RETENTION_NANOS = Duration.ofMinutes(1).toNanos();

  /** {@code startNanos} precedes the real start by the time that earlier outages have added. */
  private record EndedOutage(long startNanos, long endNanos) {}

  private final Map<Long, Long> startNanosByRegionId = new HashMap<>();

  /** In the order of their ends. */
  private final SequencedMap<Long, EndedOutage> endedOutagesByRegionId = new LinkedHashMap<>();

  Set<Long> getUnservedRegionIds() {
    return startNanosByRegionId.keySet();
  }

  /** Records that the region has been unserved since {@code sinceNanos} at the latest. */
  void beginOutage(long regionId, long sinceNanos) {
    startNanosByRegionId.put(regionId, computeStartNanos(regionId, sinceNanos));
  }

  void endOutage(long regionId, long nowNanos) {
    Long startNanos = startNanosByRegionId.remove(regionId);
    if (startNanos != null) {
      endedOutagesByRegionId.putLast(regionId, new EndedOutage(startNanos, nowNanos));
    }
  }

  /** Records a stall of the owner's log, whose end no report marks. */
  void recordStall(long regionId, long sinceNanos, long nowNanos) {
    endedOutagesByRegionId.putLast(
        regionId, new EndedOutage(computeStartNanos(regionId, sinceNanos), nowNanos));
  }

  void removeRegion(long regionId) {
    startNanosByRegionId.remove(regionId);
  }

  void removeExpiredOutages(long nowNanos) {
    while (!endedOutagesByRegionId.isEmpty()
        && nowNanos - endedOutagesByRegionId.firstEntry().getValue().endNanos > RETENTION_NANOS) {
      endedOutagesByRegionId.pollFirstEntry();
    }
  }

  /** Returns the start of the outage of a region that is unserved since {@code sinceNanos}. */
  long computeStartNanos(long regionId, long sinceNanos) {
    Long startNanos = startNanosByRegionId.get(regionId);
    if (startNanos != null) {
      return selectEarlier(startNanos, sinceNanos);
    }
    EndedOutage previous = endedOutagesByRegionId.get(regionId);
    if (previous == null) {
      return sinceNanos;
    }
    long servedNanos = sinceNanos - previous.endNanos;
    if (servedNanos <= 0) {
      return selectEarlier(previous.startNanos, sinceNanos);
    }
    long carriedNanos = Math.min(previous.endNanos - previous.startNanos, MAX_CARRIED_NANOS);
    return sinceNanos - Math.max(0, carriedNanos - SERVICE_WEIGHT * servedNanos);
  }

  private static long selectEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
  }
}
