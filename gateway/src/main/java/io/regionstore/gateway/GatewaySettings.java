package io.regionstore.gateway;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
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
              + " least one until it ends, also while its caller does not read. Further calls wait.");

  public static final List<Setting<?>> ALL = List.of(SEEDS, OPERATION_TIMEOUT, MAX_READ_PAGES);

  private GatewaySettings() {}
}
