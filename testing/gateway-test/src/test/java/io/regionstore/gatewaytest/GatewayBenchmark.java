package io.regionstore.gatewaytest;

import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the throughput of the Java client with that of Google's client through the gateway, in a
 * closed loop. Arguments: the directory of a running local cluster, the cells per row, and the
 * seconds per measurement. It needs the environment variables of docs/guides/bigtable.md.
 */
final class GatewayBenchmark {
  private static final String TABLE_NAME = "gateway-benchmark";
  private static final TableId TABLE = TableId.of(TABLE_NAME);
  private static final int VEHICLE_COUNT = 10_000;
  private static final int READINGS_PER_VEHICLE = 20;
  private static final int ROW_BYTES = 400;
  private static final int BATCH_ROW_COUNT = 50;
  private static final int THREAD_COUNT = 64;
  private static final int REPEAT_COUNT = 3;

  private final Table table;
  private final BigtableDataClient google;
  private final ProcessHandle gatewayProcess;
  private final Duration duration;
  private final List<String> qualifiers;
  private final byte[] value;
  private final List<String> prefixes =
      IntStream.range(0, VEHICLE_COUNT).mapToObj(vehicle -> "%04d#".formatted(vehicle)).toList();

  private GatewayBenchmark(
      Table table,
      BigtableDataClient google,
      ProcessHandle gatewayProcess,
      int cellCount,
      Duration duration) {
    this.table = table;
    this.google = google;
    this.gatewayProcess = gatewayProcess;
    this.duration = duration;
    this.qualifiers = IntStream.range(0, cellCount).mapToObj(index -> "q" + index).toList();
    this.value = new byte[ROW_BYTES / cellCount];
    new Random(1).nextBytes(value);
  }

  public static void main(String[] arguments) throws IOException {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    ProcessHandle gatewayProcess =
        ProcessHandle.of(cluster.getProcessStatus("gateway-1").pid().orElseThrow()).orElseThrow();
    try (var client = RegionStoreClient.connect(cluster.formatSeeds());
        BigtableDataClient google = GoogleClients.createDataClient()) {
      createSplitTable(client, TABLE_NAME);
      new GatewayBenchmark(
              client.getTable(TABLE_NAME),
              google,
              gatewayProcess,
              Integer.parseInt(arguments[1]),
              Duration.ofSeconds(Long.parseLong(arguments[2])))
          .runWorkloads();
      client.getAdmin().dropTable(TABLE_NAME, UndoMode.PURGE);
    }
  }

  /** Creates a table with one region per leading digit. */
  static void createSplitTable(RegionStoreClient client, String tableName) {
    List<byte[]> splitKeys =
        IntStream.range(1, 10).mapToObj(digit -> new byte[] {(byte) ('0' + digit)}).toList();
    client.getAdmin().createTable(TableDefinition.create(tableName).withFamily("f"), splitKeys);
  }

  private void runWorkloads() {
    try (BulkWriter writer = table.newBulkWriter()) {
      for (String prefix : prefixes) {
        IntStream.range(0, READINGS_PER_VEHICLE)
            .forEach(reading -> writer.add(createNativeRow(prefix + reading)));
      }
    }
    compareClients(
        "get",
        () -> table.get(drawKey()).orElseThrow().getCells().size(),
        () -> google.readRow(TABLE, drawKey()).getCells().size());
    compareClients(
        "scan of 12 rows",
        () -> countNativeCells(Scan.forPrefix(drawPrefix()).withReverseOrder().withLimit(12)),
        () -> countGoogleCells(Query.create(TABLE).prefix(drawPrefix()).reversed(true).limit(12)));
    compareClients(
        "scan of 2,000 rows",
        () -> countNativeCells(Scan.forPrefix(drawPrefix().substring(0, 2))),
        () -> countGoogleCells(Query.create(TABLE).prefix(drawPrefix().substring(0, 2))));
    compareClients("batched write", this::writeNativeBatch, this::writeGoogleBatch);
  }

  /** Each operation returns its number of cells. The first repeat is the warm-up. */
  private void compareClients(
      String name, IntSupplier nativeOperation, IntSupplier googleOperation) {
    for (int repeat = 0; repeat <= REPEAT_COUNT; repeat++) {
      long nativeRowCount = countRows(nativeOperation);
      Duration startCpuTime = getCpuTime(gatewayProcess);
      Duration startClientCpuTime = getCpuTime(ProcessHandle.current());
      long googleRowCount = countRows(googleOperation);
      System.out.printf(
          "%s, repeat %d: native %d rows/s, gateway %d rows/s, ratio %.2f, CPU us/row: gateway %.1f, its client %.1f%n",
          name,
          repeat,
          nativeRowCount / duration.toSeconds(),
          googleRowCount / duration.toSeconds(),
          (double) googleRowCount / nativeRowCount,
          getCpuTime(gatewayProcess).minus(startCpuTime).toNanos() / 1e3 / googleRowCount,
          getCpuTime(ProcessHandle.current()).minus(startClientCpuTime).toNanos()
              / 1e3
              / googleRowCount);
    }
  }

  private long countRows(IntSupplier operation) {
    var cellCount = new LongAdder();
    long endNanos = System.nanoTime() + duration.toNanos();
    Runnable loop =
        () -> {
          for (int count = operation.getAsInt();
              System.nanoTime() - endNanos < 0;
              count = operation.getAsInt()) {
            cellCount.add(count);
          }
        };
    try (var threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      Futures.awaitAll(
              Stream.generate(() -> CompletableFuture.runAsync(loop, threads))
                  .limit(THREAD_COUNT)
                  .toList())
          .join();
    }
    return cellCount.sum() / qualifiers.size();
  }

  private int countNativeCells(Scan scan) {
    return table.scanToList(scan).stream().mapToInt(row -> row.getCells().size()).sum();
  }

  private int countGoogleCells(Query query) {
    return google.readRowsCallable().all().call(query).stream()
        .mapToInt(row -> row.getCells().size())
        .sum();
  }

  private int writeNativeBatch() {
    table
        .mutateBatch(
            Stream.generate(this::drawKey)
                .limit(BATCH_ROW_COUNT)
                .map(this::createNativeRow)
                .toList())
        .throwIfFailed();
    return BATCH_ROW_COUNT * qualifiers.size();
  }

  private int writeGoogleBatch() {
    BulkMutation batch = BulkMutation.create(TABLE);
    for (int index = 0; index < BATCH_ROW_COUNT; index++) {
      Mutation row = Mutation.create();
      qualifiers.forEach(
          qualifier ->
              row.setCell("f", ByteString.copyFromUtf8(qualifier), 0, ByteString.copyFrom(value)));
      batch.add(drawKey(), row);
    }
    google.bulkMutateRows(batch);
    return BATCH_ROW_COUNT * qualifiers.size();
  }

  private RowMutation createNativeRow(String key) {
    RowMutation row = RowMutation.create(key);
    qualifiers.forEach(
        qualifier -> row.setCell("f", qualifier.getBytes(StandardCharsets.UTF_8), 0, value));
    return row;
  }

  private String drawPrefix() {
    return prefixes.get(ThreadLocalRandom.current().nextInt(VEHICLE_COUNT));
  }

  private String drawKey() {
    return drawPrefix() + ThreadLocalRandom.current().nextInt(READINGS_PER_VEHICLE);
  }

  static Duration getCpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }
}
