package io.regionstore.cli;

import io.regionstore.client.Admin;
import io.regionstore.client.ClockInfo;
import io.regionstore.client.RegionStoreClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "clock",
    description = "Show the cluster's time, and confirm it after a reboot or a step of the clocks.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore clock status",
    subcommands = {ClockCommands.ShowStatus.class, ClockCommands.ConfirmTime.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClockCommands {
  private ClockCommands() {}

  @Command(
      name = "status",
      description = "Show the cluster time, and the earliest and latest times that may be correct.",
      footer = "  regionstore clock status --format json")
  static final class ShowStatus extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printResult(ClockResult.fromInfo(client.getAdmin().getClockStatus()));
    }
  }

  @Command(
      name = "confirm",
      description = {
        "State that the cluster time in 'clock status' is correct.",
        "This ends the refusals after a reboot of all hosts or a step of the clocks. If that time is"
            + " ahead, the cells that it has expired are lost permanently."
      },
      footer = "  regionstore clock confirm")
  static final class ConfirmTime extends ClientCommand {
    @Mixin private Confirmation confirmation;

    @Option(
        names = "--time",
        paramLabel = "TIME",
        description =
            "The present time, such as 2026-09-22T10:00:00Z. Confirm only a cluster time within 5 s"
                + " of it.")
    private @Nullable Instant expectedTime;

    @Override
    void execute(RegionStoreClient client) {
      Admin admin = client.getAdmin();
      Instant time = expectedTime == null ? admin.getClockStatus().clusterTime() : expectedTime;
      long startNanos = System.nanoTime();
      confirmation.requireAgreement(
          command, "Is the cluster time %s correct?".formatted(time), "the cluster");
      output.printResult(
          ClockResult.fromInfo(
              expectedTime == null && confirmation.hasYesOption()
                  ? admin.confirmClock()
                  : admin.confirmClock(time, Duration.ofNanos(System.nanoTime() - startNanos))));
    }
  }

  record ClockResult(
      boolean confirmed,
      String clusterTime,
      String erasureTime,
      String latestTime,
      long unconfirmedSeconds,
      long remainingDelaySeconds,
      boolean hasMajority,
      List<String> unresponsiveProcesses) {
    static ClockResult fromInfo(ClockInfo clock) {
      return new ClockResult(
          clock.isConfirmed(),
          clock.clusterTime().toString(),
          clock.erasureTime().toString(),
          clock.latestTime().toString(),
          Duration.between(clock.erasureTime(), clock.latestTime()).toSeconds(),
          clock.remainingDelay().toSeconds(),
          clock.hasMajority(),
          clock.unresponsiveProcessNames());
    }
  }
}
