package io.regionstore.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the operating system's CPU time counters. A counter that is unavailable is NaN. */
public final class CpuTime {
  /** In the first line of {@code /proc/stat}, after the label {@code cpu} at index 0. */
  private static final int STEAL_FIELD_INDEX = 8;

  private static final double NANOS_PER_CLOCK_TICK = 1e7;

  private CpuTime() {}

  /** Returns the user and system time of the processes, or NaN if {@code pids} is empty. */
  public static double readProcessNanos(List<Long> pids) {
    return pids.stream()
        .mapToDouble(
            pid ->
                ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .map(time -> (double) time.toNanos())
                    .orElse(Double.NaN))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  static double readOwnNanos() {
    return readProcessNanos(List.of(ProcessHandle.current().pid()));
  }

  /** Returns how long all CPUs of this virtual machine have waited for those of its host. */
  static double readStolenNanos() {
    try {
      String[] fields = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
      return Double.parseDouble(fields[STEAL_FIELD_INDEX]) * NANOS_PER_CLOCK_TICK;
    } catch (IOException notLinux) {
      return Double.NaN;
    }
  }
}
