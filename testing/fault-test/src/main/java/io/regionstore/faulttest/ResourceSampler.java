package io.regionstore.faulttest;

import static java.nio.file.StandardOpenOption.APPEND;

import io.regionstore.faulttest.injection.JvmUsage;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Samples the resources of some processes, and appends the values to a CSV file. One thread. */
final class ResourceSampler {

  /** The start of each resource's line in {@code /metrics}. Only some roles have each. */
  private static final Map<Resource, String> METRIC_PREFIXES =
      Map.of(
          Resource.ZNODES, "regionstore_znodes ",
          Resource.LOG_BYTES, "regionstore_log_retained_bytes ",
          Resource.CACHED_FILE_RECORDS, "regionstore_cached_file_records ",
          Resource.EXPIRING_TABLE_BYTES,
              "regionstore_table_size_bytes{table=\"%s\"} ".formatted(RecoveryLoad.TABLE_NAME));

  private final List<ProcessStatus> processes;
  private final Path file;
  private final long startNanos = System.nanoTime();
  private final Map<String, Map<Resource, List<Long>>> samplesByProcessName = new TreeMap<>();
  private long nextSampleNanos = startNanos;

  ResourceSampler(List<ProcessStatus> processes, Path file) throws IOException {
    this.processes = processes;
    this.file = Files.writeString(file, "seconds,process,resource,value\n");
  }

  /** Takes a sample, unless the processes have written no new report since the last one. */
  void sampleIfDue() throws IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextSampleNanos < 0) {
      return;
    }
    nextSampleNanos = nowNanos + JvmUsage.REPORT_INTERVAL.toNanos();
    long seconds = Duration.ofNanos(nowNanos - startNanos).toSeconds();
    var lines = new ArrayList<String>();
    for (ProcessStatus process : processes) {
      Map<Resource, List<Long>> samples =
          samplesByProcessName.computeIfAbsent(process.name(), _ -> new EnumMap<>(Resource.class));
      measureProcess(process)
          .forEach(
              (resource, value) -> {
                samples.computeIfAbsent(resource, _ -> new ArrayList<>()).add(value);
                lines.add("%d,%s,%s,%d".formatted(seconds, process.name(), resource, value));
              });
    }
    Files.write(file, lines, APPEND);
  }

  List<ResourceTrend> analyzeTrends() {
    var trends = new ArrayList<ResourceTrend>();
    samplesByProcessName.forEach(
        (name, samples) ->
            samples.forEach(
                (resource, values) ->
                    trends.add(ResourceTrend.analyzeSamples(name, resource, values))));
    return trends;
  }

  private static Map<Resource, Long> measureProcess(ProcessStatus process) throws IOException {
    var values = new EnumMap<Resource, Long>(Resource.class);
    JvmUsage.readReport(process.dataDirectory().resolveSibling(""))
        .ifPresent(
            usage -> {
              values.put(Resource.LIVE_HEAP_BYTES, usage.liveHeapBytes());
              values.put(Resource.DIRECT_MEMORY_BYTES, usage.directMemoryBytes());
              values.put(Resource.THREADS, usage.threadCount());
              values.put(Resource.FILE_DESCRIPTORS, usage.fileDescriptorCount());
            });
    if (!process.role().hostsRegions()) {
      values.put(Resource.DISK_BYTES, measureSizeBytes(process.dataDirectory().toFile()));
    }
    for (String line : ProcessQueries.scrapeMetrics(process, Duration.ofMinutes(1))) {
      METRIC_PREFIXES.forEach(
          (resource, prefix) -> {
            if (line.startsWith(prefix)) {
              values.put(resource, (long) Double.parseDouble(line.substring(prefix.length())));
            }
          });
    }
    return values;
  }

  /** Unlike {@link Files#walk}, this does not fail on a file that the server deletes meanwhile. */
  private static long measureSizeBytes(File path) {
    File[] children = path.listFiles();
    return children == null
        ? path.length()
        : Arrays.stream(children).mapToLong(ResourceSampler::measureSizeBytes).sum();
  }
}
