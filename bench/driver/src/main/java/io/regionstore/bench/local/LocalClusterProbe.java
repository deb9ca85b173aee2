package io.regionstore.bench.local;

import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.workload.ClusterProbe;
import io.regionstore.workload.CpuTime;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Observes a local cluster through its metrics, its masters' logs and the operating system. */
final class LocalClusterProbe implements ClusterProbe {
  private static final String LOG_BYTES_PREFIX = "regionstore_log_retained_bytes ";
  private static final Pattern FAILOVER_MESSAGE =
      Pattern.compile(" is dead: | is the active master of term ");
  private static final Pattern CLAIM_MESSAGE = Pattern.compile(" has claimed term (\\d+)");

  private final LocalCluster cluster;
  private final Supplier<LongStream> competitorPids;
  private final Map<Long, Double> serverCpuNanosByPid = new HashMap<>();
  private final Map<Long, Double> competitorCpuNanosByPid = new HashMap<>();
  private final Map<Path, Long> offsetsByLogFile = new HashMap<>();
  private final NavigableMap<Long, String> masterNamesByTerm = new TreeMap<>();
  private long failoverCount;

  LocalClusterProbe(LocalCluster cluster, Supplier<LongStream> competitorPids) {
    this.cluster = cluster;
    this.competitorPids = competitorPids;
  }

  @Override
  public double readLogBytes() {
    return ProcessQueries.scrapeMetrics(
            cluster.getProcessStatus(LocalFault.REGION_SERVER_NAME), Duration.ofSeconds(1))
        .stream()
        .filter(line -> line.startsWith(LOG_BYTES_PREFIX))
        .mapToDouble(line -> Double.parseDouble(line.substring(LOG_BYTES_PREFIX.length())))
        .findAny()
        .orElse(Double.NaN);
  }

  @Override
  public double readServerCpuNanos() {
    return sumCpuNanos(
        cluster.listProcesses().stream().flatMapToLong(process -> process.pid().stream()),
        serverCpuNanosByPid);
  }

  @Override
  public double readCompetitorCpuNanos() {
    return sumCpuNanos(competitorPids.get(), competitorCpuNanosByPid);
  }

  @Override
  public double countFailovers() {
    Map<String, String> newLinesByMaster = new HashMap<>();
    for (ProcessStatus process : cluster.listProcesses()) {
      if (process.role() == Role.MASTER) {
        String newLines = readNewLines(process.logFile());
        newLinesByMaster.put(process.name(), newLines);
        CLAIM_MESSAGE
            .matcher(newLines)
            .results()
            .forEach(claim -> masterNamesByTerm.put(Long.valueOf(claim.group(1)), process.name()));
      }
    }
    // A master that was cut off declares all servers dead before it learns of its successor.
    String latestMasterLines =
        masterNamesByTerm.isEmpty()
            ? ""
            : newLinesByMaster.getOrDefault(masterNamesByTerm.lastEntry().getValue(), "");
    failoverCount += FAILOVER_MESSAGE.matcher(latestMasterLines).results().count();
    return (double) failoverCount;
  }

  /** A process that has exited counts with its last value in {@code cpuNanosByPid}. */
  private static double sumCpuNanos(LongStream pids, Map<Long, Double> cpuNanosByPid) {
    pids.forEach(
        pid -> {
          double cpuNanos = CpuTime.readProcessNanos(List.of(pid));
          cpuNanosByPid.merge(pid, Double.isNaN(cpuNanos) ? 0 : cpuNanos, Math::max);
        });
    return cpuNanosByPid.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Returns the complete lines since the last call, with one character for each byte. */
  private String readNewLines(Path logFile) {
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(offsetsByLogFile.getOrDefault(logFile, 0L));
      String text = new String(log.readAllBytes(), StandardCharsets.ISO_8859_1);
      int length = text.lastIndexOf('\n') + 1;
      offsetsByLogFile.merge(logFile, (long) length, Long::sum);
      return text.substring(0, length);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
