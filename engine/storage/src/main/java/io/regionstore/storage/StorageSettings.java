package io.regionstore.storage;

import io.regionstore.protocol.Limits;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;

/** The settings of the storage engine. */
public final class StorageSettings {
  private static final Duration MIN_DEDUPLICATION_RETENTION = Duration.ofMinutes(4);

  /** A block, or a long scan page, must fit in one message. */
  private static final int MAX_BUFFER_BYTES = 16 << 20;

  public static final Setting<Long> BLOCK_CACHE_SIZE =
      Setting.ofSize(
          "storage.block-cache-size",
          "384MiB",
          "The heap memory for blocks of store files. Two thirds hold compressed blocks.");

  /**
   * A factor above 1 saves disk reads when the working set exceeds the cache. It is off because the
   * growth is outside the heap, and a server cannot know how much memory the machine's other
   * processes need. Turn it on where that memory is free. See
   * journal/decisions/background-pacing.md. The cache grows while over 900 reads a second miss it.
   * {@code cluster start} allows a factor of up to 4 if the machine has the memory and the cache's
   * size is not set.
   */
  public static final Setting<Integer> BLOCK_CACHE_GROWTH =
      Setting.ofCount(
          "storage.block-cache-growth",
          "1",
          "The factor by which the block cache may grow outside the heap while many reads miss it. It does not shrink again.");

  public static final Setting<Long> BLOCK_SIZE =
      Setting.ofSize(
          "storage.block-size",
          "8KiB",
          MAX_BUFFER_BYTES,
          "The uncompressed size of a store file block, at most 16MiB. Larger blocks compress better, and make"
              + " a cache miss cost more.");

  /**
   * A block is columnar only if that saves an eighth of its size. Such files are read with either
   * value.
   */
  public static final Setting<Boolean> COLUMNAR_BLOCKS =
      Setting.ofBoolean(
          "storage.columnar-blocks",
          "true",
          "Whether new files store similar rows by column, which saves space.");

  /**
   * Makes the fleet's new files 35 to 40% smaller. It is off because it costs about 1 µs of CPU
   * time a row. Turn it on where disks limit the rate. See journal/decisions/columnar-blocks.md. A
   * server is busy if it flushes over 1 MiB a second.
   */
  public static final Setting<Boolean> COLUMNAR_UNDER_LOAD =
      Setting.ofBoolean(
          "storage.columnar-under-load",
          "false",
          "Whether a busy server writes columnar blocks in short-lived files too. That writes fewer bytes, and takes more CPU time.");

  public static final Setting<Long> MAX_FILE_SIZE =
      Setting.ofSize(
          "storage.max-file-size",
          "1GiB",
          "The size at which a flush or compaction starts its next output file.");

  /**
   * Below this rate, compactions drain their backlog over 20 s, and write at least an eighth of it.
   */
  public static final Setting<Long> COMPACTION_RATE =
      Setting.ofSize(
          "storage.compaction-rate",
          "48MiB",
          "The most bytes a second that a server's compactions write, plus 16 times what its flushes do.");

  public static final Setting<Long> MAX_ROW_SIZE =
      Setting.ofSize(
          "storage.max-row-size",
          "32MiB",
          Limits.MAX_ROW_BYTES,
          "The size above which a row accepts only deletes, at most 64MiB. Add 16 bytes of heap for each byte above the default.");

  /**
   * It also bounds the rows that one page examines. A long scan of the Java client gets four times
   * this size from a server that has no small requests.
   */
  public static final Setting<Long> SCAN_PAGE_SIZE =
      Setting.ofSize(
          "storage.scan-page-size",
          "256KiB",
          MAX_BUFFER_BYTES,
          "The size at which a scan page ends, at most 16MiB.");

  public static final Setting<Duration> DEDUPLICATION_RETENTION =
      new Setting<>(
          "storage.receipt-retention",
          "300s",
          "How long flushes and compactions keep the deduplication records that detect a repeated operation."
              + " It is at least 240s, twice the longest retry window of a client.",
          StorageSettings::parseDeduplicationRetention);

  public static final List<Setting<?>> ALL =
      List.of(
          BLOCK_CACHE_SIZE,
          BLOCK_CACHE_GROWTH,
          BLOCK_SIZE,
          COLUMNAR_BLOCKS,
          COLUMNAR_UNDER_LOAD,
          MAX_FILE_SIZE,
          COMPACTION_RATE,
          MAX_ROW_SIZE,
          SCAN_PAGE_SIZE,
          DEDUPLICATION_RETENTION);

  private StorageSettings() {}

  private static Duration parseDeduplicationRetention(String text) {
    Duration retention = Units.parseDuration(text);
    if (retention.compareTo(MIN_DEDUPLICATION_RETENTION) < 0) {
      throw new IllegalArgumentException(
          "expected at least %ds, got '%s'"
              .formatted(MIN_DEDUPLICATION_RETENTION.toSeconds(), text));
    }
    return retention;
  }
}
