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

  public static final Setting<Duration> GROUP_COMMIT_INTERVAL =
      Setting.ofDuration(
          "log.group-commit-interval",
          "1ms",
          "The least time between two group commits while requests overlap."
              + " It grows up to fourfold with the size of the commits, while writes keep arriving,"
              + " and eightfold under heavy writes that this does not slow down. A longer interval saves"
              + " fsyncs and messages. A single writer never waits for it, nor does a commit of 256 KiB, or 512 under heavy writes.");

  public static final Setting<Boolean> COMPRESSION =
      Setting.ofBoolean(
          "log.compression",
          "true",
          "Compresses group commits of 2 KiB to 2 MiB with the template codec, zstd or LZ4. This saves network and disk bandwidth, and"
              + " costs time on the region server's event loop.");

  public static final List<Setting<?>> ALL =
      List.of(SEGMENT_SIZE, GROUP_COMMIT_INTERVAL, COMPRESSION);

  private LogSettings() {}
}
