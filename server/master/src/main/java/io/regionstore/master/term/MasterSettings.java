package io.regionstore.master.term;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;

/** The settings of the master role. */
public final class MasterSettings {
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      definePositiveDuration(
          "master.heartbeat-interval",
          "100ms",
          "How often the active master contacts each region server, and a standby the active master.");
  public static final Setting<Duration> FAILURE_TIMEOUT =
      definePositiveDuration(
          "master.failure-timeout",
          "1s",
          "The basis of the time for which a region server or the active master may be silent before it is replaced. An eighth suffices if a second host [confirms the silence](../internals/master.md#failure-detection).");
  public static final Setting<Duration> GARBAGE_DELAY =
      Setting.ofDuration(
          "master.garbage-delay",
          "5s",
          "How long a file or log outlives its last reference, so that reads in progress can finish.");

  /** The time is otherwise 30 s, plus 2 s per 1,000 files. A search also follows each failure. */
  public static final Setting<Duration> SWEEP_INTERVAL =
      definePositiveDuration(
          "master.sweep-interval",
          "10m",
          "The longest time between searches for files that a dead process never committed.");

  public static final Setting<Boolean> BALANCER_ENABLED =
      Setting.ofBoolean(
          "master.balancer-enabled",
          "true",
          "Whether regions move to even out load and size. A stopping server is drained either way.");
  public static final Setting<Integer> BALANCER_MAX_MOVES =
      Setting.ofCount(
          "master.balancer-max-moves",
          "256",
          "The most moves that the balancer starts in a second, and has in progress, in the cluster. Evictions from slow servers may be eight times as many.");

  public static final Setting<Boolean> MERGE_ENABLED =
      Setting.ofBoolean(
          "master.merge-enabled",
          "true",
          "Whether adjacent regions that are small and quiet merge automatically.");
  public static final Setting<Duration> MERGE_QUIET_TIME =
      definePositiveDuration(
          "master.merge-quiet-time",
          "10m",
          "Two regions merge once, for this long, they have held at most a quarter of the maximum"
              + " region size, and have read or written at most 100 rows.");
  public static final Setting<Duration> MERGE_BOUNDARY_AGE =
      Setting.ofDuration(
          "master.merge-boundary-age",
          "7d",
          "How long automatic merges keep the split keys of a new table, and requested splits.");

  public static final Setting<Duration> CLOCK_STEP_DELAY =
      definePositiveDuration(
          "master.clock-step-delay",
          "24h",
          "The running time after which an [unconfirmed time](../guides/clocks.md) counts as confirmed, if it is within 1% of every age limit.");

  public static final Setting<Duration> UNDO_PERIOD =
      definePositiveDuration(
          "master.undo-period",
          "24h",
          "How long the snapshot lasts that precedes a drop of a table or family, or a shorter retention rule.");

  /**
   * Running backups and restores have a further quarter of it, within which they displace no undo
   * snapshot.
   */
  public static final Setting<Long> SNAPSHOT_MEMORY =
      Setting.ofSize(
          "master.snapshot-memory",
          "1GiB",
          "The memory for the metadata of all snapshots, at most a quarter of the heap. Above it, new snapshots are rejected, and so are changes that take an undo snapshot.");

  public static final Setting<Long> MAX_HEAP_SIZE =
      Setting.ofSize(
          "master.max-heap-size",
          "1024GiB",
          "The master derives its memory limits from this or from its JVM's heap, whichever is smaller. If the masters' heaps differ, set it to the smallest.");

  public static final List<Setting<?>> ALL =
      List.of(
          HEARTBEAT_INTERVAL,
          FAILURE_TIMEOUT,
          GARBAGE_DELAY,
          SWEEP_INTERVAL,
          CLOCK_STEP_DELAY,
          UNDO_PERIOD,
          SNAPSHOT_MEMORY,
          MAX_HEAP_SIZE,
          MERGE_ENABLED,
          MERGE_QUIET_TIME,
          MERGE_BOUNDARY_AGE,
          BALANCER_ENABLED,
          BALANCER_MAX_MOVES);

  private MasterSettings() {}

  /** Throws {@code INVALID_ARGUMENT} if a setting is malformed or contradicts another. */
  public static void validateSettings(Settings settings) {
    ALL.forEach(settings::get);
    Duration interval = settings.get(HEARTBEAT_INTERVAL);
    Duration timeout = settings.get(FAILURE_TIMEOUT);
    if (timeout.compareTo(interval.multipliedBy(3)) < 0) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s=%dms must be at least 3 times %s=%dms"
              .formatted(
                  FAILURE_TIMEOUT.key(),
                  timeout.toMillis(),
                  HEARTBEAT_INTERVAL.key(),
                  interval.toMillis()));
    }
  }

  private static Setting<Duration> definePositiveDuration(
      String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Units::parsePositiveDuration);
  }
}
