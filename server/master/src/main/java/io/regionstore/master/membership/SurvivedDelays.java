package io.regionstore.master.membership;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The longest recent delay after which each peer did respond. Such delays show an overload, which a
 * failover would only increase, so they raise the timeouts. An overload renews its delays, and a
 * single pause or partition does not. So only a fresh delay raises a timeout above {@code
 * maxDelayNanos}, which is the failure timeout.
 */
final class SurvivedDelays {
  private static final int OWN_DELAY_FACTOR = 3;
  private static final int SHARED_DELAY_FACTOR = 6;

  /** A delay is remembered for this multiple of the longest one that counts. */
  private static final int RETENTION_FACTOR = 10;

  /** A delay is fresh for this multiple of the longest one that counts. */
  private static final int FRESHNESS_FACTOR = 2;

  private record Delay(long durationNanos, long endNanos, boolean isFresh) {}

  private final EventLoop loop;
  private final long maxDelayNanos;
  private final Map<Address, Delay> delaysByAddress = new HashMap<>();

  /** The shared timeout of each delay, ascending, or null if they have changed. */
  private long @Nullable [] sortedNanos;

  SurvivedDelays(EventLoop loop, long maxDelayNanos) {
    this.loop = loop;
    this.maxDelayNanos = maxDelayNanos;
  }

  /**
   * A delay of at least half of the remembered one renews that, so a lasting overload leaves no
   * gap.
   */
  void recordDelay(Address address, long durationNanos) {
    long previousNanos = getDelayNanos(address);
    if (durationNanos > 0 && 2 * durationNanos >= previousNanos) {
      long newNanos = Math.min(Math.max(durationNanos, previousNanos), maxDelayNanos);
      Delay previous =
          delaysByAddress.put(
              address, new Delay(newNanos, loop.getMonotonicNanos(), /* isFresh= */ true));
      if (previous == null || !previous.isFresh || newNanos != previousNanos) {
        sortedNanos = null;
      }
    }
  }

  void ageDelays() {
    long minFreshEndNanos = loop.getMonotonicNanos() - FRESHNESS_FACTOR * maxDelayNanos;
    for (Map.Entry<Address, Delay> entry : delaysByAddress.entrySet()) {
      Delay delay = entry.getValue();
      if (delay.isFresh && delay.endNanos - minFreshEndNanos < 0) {
        entry.setValue(new Delay(delay.durationNanos, delay.endNanos, /* isFresh= */ false));
        sortedNanos = null;
      }
    }
    long minEndNanos = loop.getMonotonicNanos() - RETENTION_FACTOR * maxDelayNanos;
    if (delaysByAddress.values().removeIf(delay -> delay.endNanos - minEndNanos < 0)) {
      sortedNanos = null;
    }
  }

  /** Returns the least timeout for {@code address}, which is one of {@code peerCount} peers. */
  long computeMinTimeoutNanos(Address address, int peerCount) {
    Delay delay = delaysByAddress.get(address);
    return Math.max(
        delay == null ? 0 : computeTimeoutNanos(delay, OWN_DELAY_FACTOR),
        computeSharedTimeoutNanos(peerCount));
  }

  /**
   * Returns the least timeout after the delay that half of the peers, and at least two, have had.
   */
  long computeSharedTimeoutNanos(int peerCount) {
    if (sortedNanos == null) {
      sortedNanos =
          delaysByAddress.values().stream()
              .mapToLong(delay -> computeTimeoutNanos(delay, SHARED_DELAY_FACTOR))
              .sorted()
              .toArray();
    }
    int index = sortedNanos.length - Math.max(2, Math.ceilDiv(peerCount, 2));
    return index < 0 ? 0 : sortedNanos[index];
  }

  long getDelayNanos(Address address) {
    Delay delay = delaysByAddress.get(address);
    return delay == null ? 0 : delay.durationNanos;
  }

  private long computeTimeoutNanos(Delay delay, int factor) {
    long timeoutNanos = factor * delay.durationNanos;
    return delay.isFresh ? timeoutNanos : Math.min(timeoutNanos, maxDelayNanos);
  }
}
