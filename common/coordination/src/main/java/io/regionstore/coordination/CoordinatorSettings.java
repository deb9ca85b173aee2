package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The settings of the coordinators, and how other roles find them. */
public final class CoordinatorSettings {
  public static final Setting<List<Address>> COORDINATORS =
      new Setting<>(
          "coordinators",
          "",
          "The client addresses of the 3 or 5 coordinators, as HOST:PORT,... in the same order on"
              + " every process. Each coordinator also uses the three ports after its own.",
          Address::parseList);

  public static final Setting<Duration> FAILURE_TIMEOUT =
      Setting.ofDuration(
          "coordinator.failure-timeout",
          "1s",
          "The time without a message after which a leader and a follower disconnect. It must exceed the"
              + " slowest fsync.");

  public static final Setting<Duration> JOIN_TIMEOUT =
      Setting.ofDuration(
          "coordinator.join-timeout",
          "10s",
          "The time that a follower has to connect to a new leader and copy its data. A coordinator"
              + " leaves its quorum if a disk write exceeds both this and twice the failure timeout.");

  /**
   * Gains a restart without an operator when a coordinator never returns from a power loss. It is
   * off because a rolled-back disk beside the absent member then loses committed records. Turn it
   * on only where no disk can be rolled back. See journal/coordinator-disk-guard.md.
   */
  public static final Setting<Optional<Duration>> ABSENT_MEMBER_TIMEOUT =
      Setting.ofOptionalDuration(
          "coordinator.absent-member-timeout",
          "off",
          "If set, how long a restarted coordinator waits for an absent member that might know its"
              + " disk to be old. If `off`, it waits until that member returns, is replaced or is"
              + " declared lost. With a timeout, a rolled-back disk can lose committed records.");

  public static final List<Setting<?>> ALL =
      List.of(COORDINATORS, FAILURE_TIMEOUT, JOIN_TIMEOUT, ABSENT_MEMBER_TIMEOUT);

  private CoordinatorSettings() {}

  /** Returns where the coordinator at {@code clientAddress} serves remote calls. */
  public static Address getRpcAddress(Address clientAddress) {
    return Ensemble.getTransportAddress(clientAddress);
  }
}
