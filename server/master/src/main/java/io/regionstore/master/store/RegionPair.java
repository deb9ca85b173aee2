package io.regionstore.master.store;

import io.regionstore.protocol.RegionRecord;
import java.util.function.ToLongFunction;

/** Two adjacent regions of one table. */
public record RegionPair(RegionRecord lower, RegionRecord upper) {
  public long sumValues(ToLongFunction<RegionRecord> getValue) {
    return getValue.applyAsLong(lower) + getValue.applyAsLong(upper);
  }

  @Override
  public String toString() {
    return "regions %d and %d".formatted(lower.getRegionId(), upper.getRegionId());
  }
}
