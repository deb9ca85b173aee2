package io.regionstore.fileservice;

import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The settings of file servers and of repair. */
public final class FileServiceSettings {
  public static final Setting<String> FAILURE_DOMAIN =
      Setting.ofText(
          "file-server.failure-domain",
          "",
          "File servers that can fail together share this name, and never hold two replicas of one"
              + " file. If it is empty, the host of the server's address is used.");
  public static final Setting<Boolean> DECOMMISSION =
      Setting.ofBoolean(
          "file-server.decommission",
          "false",
          "Drains this file server: it takes no new replicas, and repair moves its replicas away.");
  public static final Setting<Long> RESERVED_SPACE =
      Setting.ofSize(
          "file-server.reserved-space",
          "512MiB",
          "The free disk space below which a file server [rejects store files](../internals/file-service.md#a-full-disk). Below four times as much, `check` names the undo snapshots that you could drop.");

  /** A deleted store file is kept for 20 s. */
  public static final Setting<Long> RECYCLED_SPACE =
      Setting.ofSize(
          "file-server.recycled-space",
          "1GiB",
          "The most disk space that a file server keeps in free journal files for reuse. Deleted store files may briefly take twice as much.");

  public static final Setting<String> JOURNAL_DIRECTORY =
      Setting.ofPath(
          "file-server.journal-directory",
          "",
          "Where a file server keeps its [journal](../internals/file-service.md#the-journal), relative to the data directory. On a device of its own, commits do not wait for flushes and compactions.");
  public static final Setting<Long> JOURNAL_FILE_SIZE =
      new Setting<>(
          "file-server.journal-file-size",
          "32MiB",
          "The size at which the journal moves to its next file, from 16KiB to 1GiB. Space is reclaimed in whole files, and a start scans the last one.",
          FileServiceSettings::parseJournalFileSize);
  public static final Setting<Long> MAX_QUEUED_SIZE =
      Setting.ofSize(
          "file-server.max-queued-size",
          "96MiB",
          "A file server rejects appends while more than this waits for its disk. A value below 64MiB counts as 64MiB.");
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofSize(
          "file-server.repair-rate",
          "64MiB",
          "Bytes a second that a file server receives in repair and rebalancing. It sends up to twice as many.");
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofSize(
          "file-server.scrub-rate",
          "4MiB",
          "The fewest bytes a second that a file server reads in search of silent corruption.");

  public static final Setting<Duration> SCRUB_PERIOD =
      Setting.ofDuration(
          "file-server.scrub-period",
          "14d",
          "The time in which a file server reads all of its replicas. It exceeds `file-server.scrub-rate` as far as that requires.");
  public static final Setting<Long> MIN_REPLICA_RATE =
      Setting.ofSize(
          "file-service.min-replica-rate",
          "4MiB",
          "A server's flushes and compactions wait for a file server that takes this many bytes a second from them. They leave a slower one's replicas to repair.");

  /**
   * Off because a few busy logs batch their own appends. See
   * journal/decisions/forwarded-appends.md. {@code cluster start} and {@code deploy/start-host}
   * enable it for lean servers.
   */
  public static final Setting<Boolean> APPEND_FORWARDING =
      Setting.ofBoolean(
          "file-service.append-forwarding",
          "false",
          "Whether a log's small appends go through the file server on the writer's host. With many lightly loaded servers on a host, that saves CPU time and adds about 3 ms to a write.");

  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofDuration(
          "file-service.repair-delay",
          "15s",
          "How long a file server may be unreachable before its replicas are copied elsewhere.");

  /**
   * A round also moves replicas into copysets. A file moves only after it has existed for one
   * interval.
   */
  public static final Setting<Optional<Duration>> REBALANCE_INTERVAL =
      new Setting<>(
          "file-service.rebalance-interval",
          "10m",
          "How often the master moves replicas to emptier disks: at least `1s`, or `off`.",
          FileServiceSettings::parseRebalanceInterval);

  public static final Setting<Optional<Duration>> ERASURE_CODING_AGE =
      new Setting<>(
          "file-service.erasure-coding-age",
          "1d",
          "How long a store file must have been sealed before shards replace its replicas, or `off`. It has no effect with fewer than eight failure domains.",
          text -> text.equals("off") ? Optional.empty() : Optional.of(Units.parseDuration(text)));

  public static final Setting<Long> ERASURE_CODING_MIN_SIZE =
      Setting.ofSize(
          "file-service.erasure-coding-min-size",
          "1MiB",
          "A smaller store file keeps its replicas.");

  public static final List<Setting<?>> ALL =
      List.of(
          FAILURE_DOMAIN,
          DECOMMISSION,
          RESERVED_SPACE,
          RECYCLED_SPACE,
          JOURNAL_DIRECTORY,
          JOURNAL_FILE_SIZE,
          MAX_QUEUED_SIZE,
          REPAIR_RATE,
          SCRUB_RATE,
          SCRUB_PERIOD,
          MIN_REPLICA_RATE,
          APPEND_FORWARDING,
          REPAIR_DELAY,
          REBALANCE_INTERVAL,
          ERASURE_CODING_AGE,
          ERASURE_CODING_MIN_SIZE);

  private FileServiceSettings() {}

  private static Optional<Duration> parseRebalanceInterval(String text) {
    if (text.equals("off")) {
      return Optional.empty();
    }
    Duration interval = Units.parseDuration(text);
    if (interval.toSeconds() < 1) {
      throw new IllegalArgumentException("expected a duration of at least 1s, or off");
    }
    return Optional.of(interval);
  }

  private static long parseJournalFileSize(String text) {
    long sizeBytes = Units.parseSize(text);
    if (sizeBytes < 16 << 10 || sizeBytes > 1 << 30) {
      throw new IllegalArgumentException("expected a size from 16KiB to 1GiB");
    }
    return sizeBytes;
  }
}
