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

  public static final Setting<Integer> MAX_READ_PAGES =
      Setting.ofCount(
          "gateway.max-read-pages",
          "1024",
          "The pages of rows that all `ReadRows` calls may read or buffer at a time. A call needs at"
              + " least one until it ends, also while its caller does not read. Further calls wait. Each shard has an equal part.");

  public static final Setting<Duration> CLIENT_TIMEOUT =
      Setting.ofDuration(
          "gateway.client-timeout",
          "30s",
          "A connection that is idle for this long, and at least 10 s, is pinged, and is closed if the response takes as"
              + " long again. A `ReadRows` call whose caller reads nothing for this long fails with"
              + " `UNAVAILABLE` if other reads wait for memory.");

  /** Bounds the memory of the shards' clients, and their connections to each region server. */
  public static final Setting<Integer> MAX_SHARD_COUNT =
      Setting.ofCount(
          "gateway.max-shard-count",
          "8",
          "A gateway has one shard for every two CPUs, up to this count. Each has an event loop and a client, and serves a part of the connections.");

  public static final List<Setting<?>> ALL =
      List.of(SEEDS, OPERATION_TIMEOUT, MAX_READ_PAGES, CLIENT_TIMEOUT, MAX_SHARD_COUNT);

  private GatewaySettings() {}

  /** Returns the shard count of a gateway that has {@code cpuCount} CPUs. */
  public static int selectShardCount(Settings settings, int cpuCount) {
    return Math.clamp(cpuCount / 2, 1, settings.get(MAX_SHARD_COUNT));
  }
}
