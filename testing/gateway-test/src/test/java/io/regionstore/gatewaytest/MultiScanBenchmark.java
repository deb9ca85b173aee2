package io.regionstore.gatewaytest;

import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.TableId;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.UndoMode;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times ways to read the rows of 200 random vehicles, one query at a time, and checks every key.
 * Arguments: the directory of a running default cluster with a gateway, the rows per vehicle, the
 * seconds per measurement, and the names of the methods to alternate. It needs the environment
 * variables of docs/guides/bigtable.md.
 */
final class MultiScanBenchmark {
  private static final String TABLE_NAME = "multi-scan-benchmark";
  private static final int VEHICLE_COUNT = 2_000;
  private static final int RANGE_COUNT = 200;
  private static final int REPEAT_COUNT = 3;

  private final LocalCluster cluster;
  private final AsyncTable table;
  private final BigtableDataClient google;
  private final List<String> keySuffixes;
  private final List<String> keyPrefixes =
      IntStream.range(0, VEHICLE_COUNT)
          .mapToObj(vehicle -> "%04d#".formatted(5 * vehicle))
          .toList();
  private final Random random = new Random(1);

  private MultiScanBenchmark(
      LocalCluster cluster, AsyncTable table, BigtableDataClient google, int rowsPerVehicle) {
    this.cluster = cluster;
    this.table = table;
    this.google = google;
    this.keySuffixes =
        IntStream.range(0, rowsPerVehicle).mapToObj(index -> "%04d".formatted(index)).toList();
  }

  public static void main(String[] arguments) throws IOException {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[2]));
    try (var client = RegionStoreClient.connect(cluster.formatSeeds());
        BigtableDataClient google = GoogleClients.createDataClient()) {
      GatewayBenchmark.createSplitTable(client, TABLE_NAME);
      var benchmark =
          new MultiScanBenchmark(
              cluster, client.getAsyncTable(TABLE_NAME), google, Integer.parseInt(arguments[1]));
      benchmark.writeRows();
      client.getAdmin().flushTable(TABLE_NAME);
      // Repeat 0 is the warm-up.
      for (int repeat = 0; repeat <= REPEAT_COUNT; repeat++) {
        for (String method : List.of(arguments).subList(3, arguments.length)) {
          System.out.printf(
              "%s, repeat %d: %s%n", method, repeat, benchmark.measureQueries(method, duration));
        }
      }
      client.getAdmin().dropTable(TABLE_NAME, UndoMode.PURGE);
    }
  }

  private void writeRows() {
    var value = new byte[400];
    random.nextBytes(value);
    try (BulkWriter writer = table.newBulkWriter()) {
      listKeys(keyPrefixes)
          .forEach(key -> writer.add(RowMutation.create(key).setCell("f", "q", value)));
    }
  }

  private String measureQueries(String method, Duration duration) {
    var latenciesNanos = new ArrayList<Long>();
    long[] startCpuNanos = readCpuNanos();
    for (long endNanos = System.nanoTime() + duration.toNanos();
        System.nanoTime() - endNanos < 0; ) {
      List<String> prefixes =
          random
              .ints(0, VEHICLE_COUNT)
              .distinct()
              .limit(RANGE_COUNT)
              .sorted()
              .mapToObj(keyPrefixes::get)
              .toList();
      long startNanos = System.nanoTime();
      List<String> keys = readKeys(method, prefixes).toList();
      latenciesNanos.add(System.nanoTime() - startNanos);
      if (!keys.equals(listKeys(prefixes))) {
        throw new AssertionError(
            "method=%s returned wrong keys for prefixes=%s".formatted(method, prefixes));
      }
    }
    long[] endCpuNanos = readCpuNanos();
    latenciesNanos.sort(null);
    int queryCount = latenciesNanos.size();
    return "median %.1f ms, CPU ms/query: client %.1f, gateway %.1f, region servers %.1f"
        .formatted(
            latenciesNanos.get(queryCount / 2) / 1e6,
            (endCpuNanos[0] - startCpuNanos[0]) / 1e6 / queryCount,
            (endCpuNanos[1] - startCpuNanos[1]) / 1e6 / queryCount,
            (endCpuNanos[2] - startCpuNanos[2]) / 1e6 / queryCount);
  }

  private Stream<String> readKeys(String method, List<String> prefixes) {
    List<Scan> scans = prefixes.stream().map(Scan::forPrefix).toList();
    return switch (method) {
      case "sequential" ->
          extractKeys(scans.stream().map(scan -> table.scanToList(scan).join()).toList());
      case "concurrent" ->
          extractKeys(Futures.collectAll(scans.stream().map(table::scanToList).toList()).join());
      case "scan-all" -> extractKeys(table.scanAll(scans).join());
      case "gateway-sequential" -> prefixes.stream().flatMap(prefix -> readRowSet(List.of(prefix)));
      case "gateway-row-set" -> readRowSet(prefixes);
      default -> throw new IllegalArgumentException("unknown method=" + method);
    };
  }

  private Stream<String> readRowSet(List<String> prefixes) {
    Query query = Query.create(TableId.of(TABLE_NAME));
    prefixes.forEach(query::prefix);
    return google.readRowsCallable().all().call(query).stream()
        .map(row -> row.getKey().toStringUtf8());
  }

  private List<String> listKeys(List<String> prefixes) {
    return prefixes.stream().flatMap(prefix -> keySuffixes.stream().map(prefix::concat)).toList();
  }

  /** Returns the CPU time of this process, of the gateway, and of all region servers. */
  private long[] readCpuNanos() {
    return new long[] {
      GatewayBenchmark.getCpuTime(ProcessHandle.current()).toNanos(),
      readServerCpuNanos("gateway-1"),
      IntStream.rangeClosed(1, 3)
          .mapToLong(number -> readServerCpuNanos("region-server-" + number))
          .sum()
    };
  }

  private long readServerCpuNanos(String processName) {
    long pid = cluster.getProcessStatus(processName).pid().orElseThrow();
    return GatewayBenchmark.getCpuTime(ProcessHandle.of(pid).orElseThrow()).toNanos();
  }

  private static Stream<String> extractKeys(List<List<Row>> results) {
    return results.stream().flatMap(List::stream).map(Row::getKeyAsString);
  }
}
