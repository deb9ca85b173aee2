package io.regionstore.log;

import io.regionstore.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the write-ahead log. */
public final class LogSettings {
  public static final Setting<Long> SEGMENT_SIZE =
      Setting.ofSize(
          "log.segment-size",
          "32MiB",
          "The size at which a log moves to a new segment file. Space is reclaimed in whole"
              + " segments.");

  /**
   * The interval grows up to fourfold with the size of the commits, and eightfold under heavy
   * writes that this does not slow down. A single writer never waits for it, nor does a commit of
   * 256 KiB, or 512 KiB under heavy writes.
   */
  public static final Setting<Duration> GROUP_COMMIT_INTERVAL =
      Setting.ofDuration(
          "log.group-commit-interval",
          "1ms",
          "The least time between two group commits while requests overlap. It grows up to eightfold under heavy writes. A longer interval saves fsyncs and adds latency.");

  /**
   * Applies to commits of 2 KiB to 2 MiB, which the event loop compresses with the template codec,
   * zstd or LZ4.
   */
  public static final Setting<Boolean> COMPRESSION =
      Setting.ofBoolean(
          "log.compression",
          "true",
          "Whether group commits are compressed, which saves network and disk bandwidth and costs CPU time.");

  public static final List<Setting<?>> ALL =
      List.of(SEGMENT_SIZE, GROUP_COMMIT_INTERVAL, COMPRESSION);

  private LogSettings() {}
}
