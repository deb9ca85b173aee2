package io.regionstore.regionserver;

import io.regionstore.log.LogSettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.StorageSettings;
import java.util.List;

/** Chooses a region server's shard count, and divides the process's limits among its shards. */
public final class ShardSettings {
  /** Smaller memtables give smaller files, which compaction must rewrite more often. */
  private static final long MIN_MEMTABLE_BYTES_PER_SHARD = 128 << 20;

  private static final List<Setting<Long>> DIVIDED_SIZES =
      List.of(
          RegionSettings.MEMTABLE_MEMORY,
          RegionSettings.FLUSH_SIZE,
          RegionSettings.LOG_MAX_SIZE,
          LogSettings.SEGMENT_SIZE,
          StorageSettings.BLOCK_CACHE_SIZE,
          StorageSettings.COMPACTION_RATE);

  private static final List<Setting<Integer>> DIVIDED_COUNTS =
      List.of(
          RegionSettings.MAX_CONCURRENT_FLUSHES,
          RegionSettings.MAX_CONCURRENT_COMPACTIONS,
          RegionSettings.REFERENCE_REWRITE_RATE);

  private ShardSettings() {}

  /**
   * Returns the shard count of a process that has {@code cpuCount} CPUs. See
   * journal/decisions/shards.md.
   */
  public static int selectShardCount(Settings settings, int cpuCount) {
    long memoryLimit = settings.get(RegionSettings.MEMTABLE_MEMORY) / MIN_MEMTABLE_BYTES_PER_SHARD;
    return settings
        .get(RegionSettings.SHARD_COUNT)
        .orElse(Math.clamp(Math.min(cpuCount / 2, memoryLimit), 1, RegionSettings.MAX_SHARD_COUNT));
  }

  /** Returns the settings of each of {@code shardCount} shards. Quotients are rounded up. */
  static Settings divideSettings(Settings settings, int shardCount) {
    return settings.deriveSettings(current -> divideValues(current, shardCount));
  }

  private static Settings divideValues(Settings settings, int shardCount) {
    Settings divided = settings.withValue(RegionSettings.SHARD_COUNT, Integer.toString(shardCount));
    for (Setting<Long> size : DIVIDED_SIZES) {
      divided = divided.withValue(size, Math.ceilDiv(settings.get(size), shardCount) + "B");
    }
    for (Setting<Integer> count : DIVIDED_COUNTS) {
      divided =
          divided.withValue(count, Integer.toString(Math.ceilDiv(settings.get(count), shardCount)));
    }
    return divided;
  }
}
