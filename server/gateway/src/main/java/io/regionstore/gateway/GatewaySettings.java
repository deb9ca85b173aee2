package io.regionstore.gateway;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.List;

/** The settings of the gateway. Loading this class loads nothing of gRPC. */
public final class GatewaySettings {
  public static final Setting<List<Address>> SEEDS =
      new Setting<>(
          "gateway.seeds",
          "127.0.0.1:7400",
          "The addresses of some masters or region servers, as `HOST:PORT,...`.",
          Address::parseList);

  public static final Setting<Duration> OPERATION_TIMEOUT =
      Setting.ofDuration(
          "gateway.operation-timeout",
          "2m",
          "How long the gateway retries a write or one page of a read, unless the caller's deadline"
              + " is earlier. At most `2m`.");

  /** Each shard has an equal part. */
  public static final Setting<Integer> MAX_READ_PAGES =
      Setting.ofCount(
          "gateway.max-read-pages",
          "1024",
          "The pages of rows that all `ReadRows` calls may hold at a time. Each open call needs at least one, and further calls wait.");

  /**
   * A ping follows at least 10 s of idle time, and the connection is closed if its response takes
   * as long again. The unread call fails with {@code UNAVAILABLE}.
   */
  public static final Setting<Duration> CLIENT_TIMEOUT =
      Setting.ofDuration(
          "gateway.client-timeout",
          "30s",
          "How long a connection may be idle before it is pinged, and how long a `ReadRows` caller may read nothing while other reads wait for memory.");

  /** Bounds the memory of the shards' clients, and their connections to each region server. */
  public static final Setting<Integer> MAX_SHARD_COUNT =
      Setting.ofCount(
          "gateway.max-shard-count",
          "8",
          "A gateway has one event loop for every two CPUs, up to this count.");

  public static final List<Setting<?>> ALL =
      List.of(SEEDS, OPERATION_TIMEOUT, MAX_READ_PAGES, CLIENT_TIMEOUT, MAX_SHARD_COUNT);

  private GatewaySettings() {}

  /** Returns the shard count of a gateway that has {@code cpuCount} CPUs. */
  public static int selectShardCount(Settings settings, int cpuCount) {
    return Math.clamp(cpuCount / 2, 1, settings.get(MAX_SHARD_COUNT));
  }
}
