package io.regionstore.launcher;

import io.regionstore.coordination.ListenAddress;
import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;

/** The settings that every server process has. */
public final class ServerSettings {
  static final String LOOPBACK_SECURITY_MODE = "loopback";
  static final String TLS_SECURITY_MODE = "tls";

  public static final Setting<Address> ADDRESS =
      new Setting<>(
          "server.address",
          "127.0.0.1:7400",
          "Where other processes and clients reach the process, and by default where it listens. A"
              + " coordinator also uses the next three ports. The port after these serves HTTP.",
          Address::parse);

  /**
   * A gateway with TLS on a loopback address defaults to ADDRESS@HOSTNAME, unless all of its
   * coordinators are on loopback addresses too.
   */
  public static final Setting<String> NAME =
      Setting.ofText(
          "server.name",
          "",
          "The process's unique name in the cluster. If empty, it is the address. A file server's name must not contain `/`.");

  public static final Setting<String> DATA_DIRECTORY =
      Setting.ofPath(
          "server.data-directory",
          "",
          "Where a coordinator or file server keeps its data. These two roles require it. A"
              + " relative path starts at the directory of the configuration file.");
  public static final Setting<Integer> BACKGROUND_THREADS =
      Setting.ofCount("server.background-threads", "4", "The threads for flushes and compactions.");
  public static final Setting<Integer> DISK_THREADS =
      Setting.ofCount(
          "server.disk-threads",
          Integer.toString(FileServer.DISK_THREAD_COUNT),
          "The threads for blocking disk calls.");

  /**
   * Lowers the write p99 on busy CPUs. It is off because other programs must keep off that CPU,
   * which only the process's background threads share. {@code cluster start --cpus} sets it. See
   * journal/decisions/peak-rate.md.
   */
  public static final Setting<OptionalInt> EVENT_LOOP_CPU =
      new Setting<>(
          "server.event-loop-cpu",
          "",
          "A CPU to which the first shard's event loop is pinned. If other programs keep off it, that lowers a region server's write p99 on a busy machine.",
          text ->
              text.isEmpty()
                  ? OptionalInt.empty()
                  : OptionalInt.of(Integer.parseUnsignedInt(text)));

  /** The warm-up takes about 2 s of CPU time. */
  public static final Setting<Boolean> WARMUP_ENABLED =
      Setting.ofBoolean(
          "server.warmup-enabled",
          "true",
          "Whether a master or region server runs its failover code on generated data after its start, which shortens its first failover.");

  /**
   * This takes up to 15 s of CPU time at a low priority, and ends once the server has real load.
   */
  public static final Setting<Boolean> REQUEST_WARMUP_ENABLED =
      Setting.ofBoolean(
          "server.request-warmup-enabled",
          "true",
          "Whether a region server's warm-up also runs writes and reads, so that its first ones are fast.");

  public static final Setting<Duration> STOP_TIMEOUT =
      Setting.ofDuration(
          "server.stop-timeout",
          "30s",
          "How long a process may hand over its work after SIGTERM before it exits.");
  public static final Setting<String> LOG_LEVEL =
      defineChoice(
          "server.log-level",
          "The lowest level of the diagnostic messages on standard error: `info`, `debug`, `warn`"
              + " or `error`.",
          List.of("info", "debug", "warn", "error"));
  public static final Setting<String> SECURITY_MODE =
      defineChoice(
          "security.mode",
          "`loopback` rejects listening on any other address. `tls` requires mutual TLS on every port, and enforces the rights of clients. `none` allows every address, with"
              + " no authentication or encryption: whoever reaches a port can read and change all"
              + " data.",
          List.of(LOOPBACK_SECURITY_MODE, TLS_SECURITY_MODE, "none"));

  public static final List<Setting<?>> ALL =
      List.of(
          ADDRESS,
          ListenAddress.SETTING,
          NAME,
          WallClockService.HOST_ID,
          DATA_DIRECTORY,
          BACKGROUND_THREADS,
          DISK_THREADS,
          EVENT_LOOP_CPU,
          WARMUP_ENABLED,
          REQUEST_WARMUP_ENABLED,
          STOP_TIMEOUT,
          LOG_LEVEL,
          SECURITY_MODE);

  private ServerSettings() {}

  static boolean usesTls(Settings settings) {
    return settings.get(SECURITY_MODE).equals(TLS_SECURITY_MODE);
  }

  /** Returns a setting whose value is one of {@code choices}. The first is the default. */
  private static Setting<String> defineChoice(
      String key, String description, List<String> choices) {
    return new Setting<>(
        key,
        choices.getFirst(),
        description,
        text -> {
          if (!choices.contains(text)) {
            throw new IllegalArgumentException(
                "expected one of %s, got '%s'".formatted(choices, text));
          }
          return text;
        });
  }
}
