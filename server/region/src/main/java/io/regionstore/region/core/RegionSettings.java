package io.regionstore.region.core;

import io.regionstore.runtime.Setting;
import java.util.List;
import java.util.OptionalInt;

/** The settings of every process that hosts regions. */
public final class RegionSettings {
  public static final int MAX_SHARD_COUNT = 64;

  /** Empty for {@code auto}, which the launcher resolves. Without a launcher, that is one shard. */
  public static final Setting<OptionalInt> SHARD_COUNT =
      new Setting<>(
          "region.shard-count",
          "auto",
          "The [shards](../internals/architecture.md#shards) of a region server, at most 64. `auto` is one for every two CPUs, but at most one per 128 MiB of `region.memtable-memory`.",
          RegionSettings::parseShardCount);

  /** A replay spills to files above seven eighths of it. */
  public static final Setting<Long> MEMTABLE_MEMORY =
      Setting.ofSize(
          "region.memtable-memory",
          "512MiB",
          "The heap for all memtables of a server. Flushes start at half of it, and writes are rejected above it.");

  /** Half of it suffices 4 s after the last flush, which shortens the replay after a crash. */
  public static final Setting<Long> FLUSH_SIZE =
      Setting.ofSize(
          "region.flush-size", "256MiB", "The size at which a server flushes a table's memtable.");

  public static final Setting<Long> LOG_MAX_SIZE =
      Setting.ofSize(
          "region.log-max-size",
          "256MiB",
          "The log size above which a server flushes the tables with the oldest entries. It bounds"
              + " the replay after a crash. Writes are rejected at four times this size.");
  public static final Setting<Boolean> LOG_SHIPPING =
      Setting.ofBoolean(
          "region.log-shipping",
          "true",
          "Whether a server sends its unflushed rows to followers, which shortens a failover and costs one more transfer of each row.");

  /**
   * At 1 byte, a follower inserts each row at once. journal/decisions/log-followers.md has the
   * costs.
   */
  public static final Setting<Long> FOLLOWER_BACKLOG =
      Setting.ofSize(
          "region.follower-backlog",
          "256MiB",
          "The rows of one server that a follower keeps unsorted until a takeover. A smaller size shortens the takeover, and costs CPU time for each further row.");

  public static final Setting<Integer> MAX_FILE_COUNT =
      Setting.ofCount(
          "region.max-file-count",
          "200",
          "A region with more files rejects writes until compaction has caught up.");
  public static final Setting<Integer> MAX_CONCURRENT_FLUSHES =
      Setting.ofCount(
          "region.max-concurrent-flushes",
          "4",
          "A server starts the flush of a further table only while it runs fewer automatic flushes than this.");
  public static final Setting<Integer> MAX_CONCURRENT_COMPACTIONS =
      Setting.ofCount(
          "region.max-concurrent-compactions",
          "2",
          "The compactions that a server runs at once. Four of less than 1 MiB count as one.");
  public static final Setting<Integer> REFERENCE_REWRITE_RATE =
      Setting.ofCount(
          "region.reference-rewrite-rate",
          "150",
          "The most partial references a second that a server's compactions rewrite. Small ones cost"
              + " reads and file creations, which `storage.compaction-rate` does not count.");
  public static final Setting<Integer> MAX_DEFERRED_REFERENCES =
      Setting.ofCount(
          "region.max-deferred-references",
          "384",
          "The partial references that a server under heavy writes leaves to later merges, for at"
              + " most 10 minutes. It rewrites the oldest beyond this count.");
  public static final Setting<Boolean> AUTOMATIC_COMPACTION =
      Setting.ofBoolean(
          "region.automatic-compaction",
          "true",
          "Whether files and references are rewritten in the background. If false, only `table"
              + " compact` rewrites them.");

  public static final Setting<Integer> SPLIT_LOAD =
      Setting.ofCount(
          "region.split-load",
          "10000",
          "The operations a second above which a region splits if it causes most of its server's load, so that half of it can move.");
  public static final Setting<Integer> LOAD_SPLIT_MAX_REGION_COUNT =
      Setting.ofCount(
          "region.load-split-max-region-count",
          "100",
          "A server that has this many regions of a table splits them only by size.");

  public static final List<Setting<?>> ALL =
      List.of(
          SHARD_COUNT,
          MEMTABLE_MEMORY,
          FLUSH_SIZE,
          LOG_MAX_SIZE,
          LOG_SHIPPING,
          FOLLOWER_BACKLOG,
          MAX_FILE_COUNT,
          MAX_CONCURRENT_FLUSHES,
          MAX_CONCURRENT_COMPACTIONS,
          REFERENCE_REWRITE_RATE,
          MAX_DEFERRED_REFERENCES,
          AUTOMATIC_COMPACTION,
          SPLIT_LOAD,
          LOAD_SPLIT_MAX_REGION_COUNT);

  private RegionSettings() {}

  private static OptionalInt parseShardCount(String text) {
    if (text.equals("auto")) {
      return OptionalInt.empty();
    }
    if (!text.matches("[1-9][0-9]?") || Integer.parseInt(text) > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "expected auto or a count from 1 to %d, got '%s'".formatted(MAX_SHARD_COUNT, text));
    }
    return OptionalInt.of(Integer.parseInt(text));
  }
}
