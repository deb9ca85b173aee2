package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the coordinators, and how other roles find them. */
public final class CoordinatorSettings {
  public static final Setting<List<Address>> COORDINATORS =
      new Setting<>(
          "coordinators",
          "",
          "The client addresses of the 3 or 5 coordinators, as `HOST:PORT,...` in the same order on every process. Each is a coordinator's `server.address`.",
          Address::parseList);

  /**
   * A follower leaves an established leader after a fifth of this without a ping, and at least 200
   * ms.
   */
  public static final Setting<Duration> FAILURE_TIMEOUT =
      Setting.ofDuration(
          "coordinator.failure-timeout",
          "1s",
          "The time without a message after which a leader and a follower disconnect. It must exceed the slowest fsync.");

  /**
   * A coordinator also leaves its quorum if a disk write exceeds both this and twice the failure
   * timeout.
   */
  public static final Setting<Duration> JOIN_TIMEOUT =
      Setting.ofDuration(
          "coordinator.join-timeout",
          "10s",
          "The time that a follower has to connect to a new leader and copy its data, plus 20 s per million records.");

  public static final List<Setting<?>> ALL = List.of(COORDINATORS, FAILURE_TIMEOUT, JOIN_TIMEOUT);

  public static final int RPC_PORT_OFFSET = 3;

  private CoordinatorSettings() {}

  /** Returns where the coordinator at {@code clientAddress} serves remote calls. */
  public static Address getRpcAddress(Address clientAddress) {
    return new Address(clientAddress.host(), clientAddress.port() + RPC_PORT_OFFSET);
  }
}
