package io.regionstore.master.balance;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Tracks how long each region stays on its server after a move. */
final class RegionCooldowns {
  private static final Duration BALANCE_COOLDOWN = Duration.ofSeconds(20);
  private static final Duration MAX_COOLDOWN = Duration.ofMinutes(10);

  /** It doubles with each eviction, because a region may be what makes its servers slow. */
  private static final Duration MIN_EVICTION_COOLDOWN = Duration.ofSeconds(10);

  private record Cooldown(long startNanos, long durationNanos) {
    long getNanosSinceEnd(long nowNanos) {
      return nowNanos - startNanos - durationNanos;
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Long, Cooldown> balanceCooldownsByRegionId = new HashMap<>();

  /** An entry outlives its cooldown by {@link #MAX_COOLDOWN}, as the base of the next one. */
  private final Map<Long, Cooldown> evictionCooldownsByRegionId = new HashMap<>();

  RegionCooldowns(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordBalanceMove(long regionId) {
    balanceCooldownsByRegionId.put(regionId, startCooldown(BALANCE_COOLDOWN.toNanos()));
  }

  void recordManualMove(long regionId) {
    balanceCooldownsByRegionId.put(regionId, startCooldown(MAX_COOLDOWN.toNanos()));
  }

  void recordEviction(long regionId) {
    evictionCooldownsByRegionId.merge(
        regionId,
        startCooldown(MIN_EVICTION_COOLDOWN.toNanos()),
        (previous, _) ->
            startCooldown(Math.min(2 * previous.durationNanos, MAX_COOLDOWN.toNanos())));
  }

  /** Returns whether the region may move only by an eviction. */
  boolean isPinned(long regionId) {
    return balanceCooldownsByRegionId.containsKey(regionId);
  }

  Set<Long> listPinnedRegionIds() {
    return new HashSet<>(balanceCooldownsByRegionId.keySet());
  }

  List<Long> listUnevictableRegionIds() {
    long nowNanos = nanoClock.getAsLong();
    return evictionCooldownsByRegionId.entrySet().stream()
        .filter(entry -> entry.getValue().getNanosSinceEnd(nowNanos) < 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  void removeExpired() {
    long nowNanos = nanoClock.getAsLong();
    balanceCooldownsByRegionId
        .values()
        .removeIf(cooldown -> cooldown.getNanosSinceEnd(nowNanos) >= 0);
    evictionCooldownsByRegionId
        .values()
        .removeIf(cooldown -> cooldown.getNanosSinceEnd(nowNanos) >= MAX_COOLDOWN.toNanos());
  }

  private Cooldown startCooldown(long durationNanos) {
    return new Cooldown(nanoClock.getAsLong(), durationNanos);
  }
}
