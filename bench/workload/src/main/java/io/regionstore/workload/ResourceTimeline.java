package io.regionstore.workload;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The CPU time counters and the failover count at the start of each second. Not thread-safe. */
final class ResourceTimeline {
  private record Sample(
      long timeNanos,
      double clientCpuNanos,
      Map<Long, Long> cpuNanosByThreadId,
      double serverCpuNanos,
      double competitorCpuNanos,
      double stolenCpuNanos,
      double failoverCount) {}

  private final ClusterProbe probe;
  private final List<Sample> samples = new ArrayList<>();

  ResourceTimeline(ClusterProbe probe) {
    this.probe = probe;
  }

  void takeSample() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<Long, Long> cpuNanosByThreadId = new HashMap<>();
    for (long threadId : threads.getAllThreadIds()) {
      cpuNanosByThreadId.put(threadId, threads.getThreadCpuTime(threadId));
    }
    samples.add(
        new Sample(
            System.nanoTime(),
            CpuTime.readOwnNanos(),
            cpuNanosByThreadId,
            probe.readServerCpuNanos(),
            probe.readCompetitorCpuNanos(),
            CpuTime.readStolenNanos(),
            probe.countFailovers()));
  }

  /** Counts the failovers of the seconds {@code [start, end)}. Returns NaN if they are unknown. */
  double countFailovers(int start, int end) {
    return getIncrease(Sample::failoverCount, start, end);
  }

  /** Adds the columns of one second to {@code row}. */
  void addColumns(Map<String, @Nullable Object> row, int secondIndex) {
    int end = secondIndex + 1;
    row.put(
        "server_cores",
        Report.roundDecimal(getCoreCount(Sample::serverCpuNanos, secondIndex, end)));
    row.put(
        "stolen_cores",
        Report.roundDecimal(getCoreCount(Sample::stolenCpuNanos, secondIndex, end)));
    row.put("generator_saturation", Report.roundDecimal(getGeneratorSaturation(secondIndex, end)));
  }

  /** Adds the figures of the seconds {@code [start, end)}, with {@code phaseName} as the prefix. */
  void addPhaseFigures(Report report, String phaseName, int start, int end) {
    report.addDecimal(
        phaseName + "_server_cores", getCoreCount(Sample::serverCpuNanos, start, end));
    report.addDecimal(
        phaseName + "_client_cores", getCoreCount(Sample::clientCpuNanos, start, end));
    report.addDecimal(
        phaseName + "_competitor_cores", getCoreCount(Sample::competitorCpuNanos, start, end));
    report.addDecimal(
        phaseName + "_stolen_cpu_seconds", getIncrease(Sample::stolenCpuNanos, start, end) / 1e9);
    report.addDecimal(phaseName + "_generator_saturation", getGeneratorSaturation(start, end));
    report.addOptionalCount(phaseName + "_failover_count", countFailovers(start, end));
  }

  /** Returns the utilization of this process's busiest thread, or of its CPUs if that is higher. */
  private double getGeneratorSaturation(int start, int end) {
    double processShare =
        getCoreCount(Sample::clientCpuNanos, start, end)
            / Runtime.getRuntime().availableProcessors();
    return samples.get(end).cpuNanosByThreadId().keySet().stream()
        .mapToDouble(
            threadId ->
                getCoreCount(
                    sample -> sample.cpuNanosByThreadId().getOrDefault(threadId, 0L).doubleValue(),
                    start,
                    end))
        .reduce(processShare, Math::max);
  }

  private double getCoreCount(ToDoubleFunction<Sample> cpuNanos, int start, int end) {
    return getIncrease(cpuNanos, start, end)
        / (samples.get(end).timeNanos() - samples.get(start).timeNanos());
  }

  private double getIncrease(ToDoubleFunction<Sample> counter, int start, int end) {
    return counter.applyAsDouble(samples.get(end)) - counter.applyAsDouble(samples.get(start));
  }
}
