package io.regionstore.workload;

import java.util.Locale;

/** An event that disturbs the fleet's load, with the default load as a multiple of capacity. */
public enum Scenario {
  OVERLOAD(1.5, "the load rises", "the load falls"),
  BACKFILL(0.25, "a backfill starts", "the backfill ends"),
  LARGE_PUTS(0.25, "16 MiB puts start", "the 16 MiB puts end"),
  REGEX_SCANS(0.25, "regex scans start", "the regex scans end"),
  FIRST_READS(0.25, "reads start", "reads continue"),
  SERVER_RESTART(0.6, "kill a region server", "start the region server"),
  SLOW_SERVER(0.6, "slow down a region server", "restore the region server's speed"),
  HALF_CPU(0.6, "halve a machine's CPU time", "restore the machine's CPU time"),
  CPU_CONTENTION(0.6, "take a quarter of all CPU time", "restore the CPU time"),
  MACHINE_LOSS(0.6, "kill a machine's processes", "start the machine's processes"),
  MACHINE_PAUSE(0.6, "pause a machine", "resume the machine"),
  POWER_LOSS(0.6, "power off a machine", "power on the machine"),
  PARTITION(0.6, "disconnect a machine", "reconnect the machine"),
  ROLLING_RESTART(0.6, "restart every process in turn", "leave the processes running"),
  CLUSTER_RESTART(0.6, "restart all machines", "leave the machines running");

  /** The sustained rate, of which the targets' load is 60%, is about 60% of the peak rate. */
  static final double TARGET_LOAD_SHARE_OF_PEAK = 0.36;

  private final double defaultLoadFactor;
  final String startDescription;
  final String endDescription;

  Scenario(double defaultLoadFactor, String startDescription, String endDescription) {
    this.defaultLoadFactor = defaultLoadFactor;
    this.startDescription = startDescription;
    this.endDescription = endDescription;
  }

  /** A capacity that is not the measured peak rate is taken to be the sustained rate. */
  double getDefaultLoadFactor(boolean isCapacityPeakRate) {
    return isCapacityPeakRate && this != OVERLOAD
        ? Math.min(defaultLoadFactor, TARGET_LOAD_SHARE_OF_PEAK)
        : defaultLoadFactor;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
