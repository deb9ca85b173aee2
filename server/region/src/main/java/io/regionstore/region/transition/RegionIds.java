package io.regionstore.region.transition;

/**
 * The layout of a region id: an incarnation id, followed by a counter of that incarnation. So ids
 * are unique with no coordination.
 */
public final class RegionIds {
  private static final int COUNTER_BITS = 24;

  static final long MAX_COUNTER = (1L << COUNTER_BITS) - 1;

  private RegionIds() {}

  /** {@code counter} is between 0 and {@link #MAX_COUNTER}. */
  public static long createId(long incarnationId, long counter) {
    return incarnationId << COUNTER_BITS | counter;
  }
}
