package io.regionstore.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.UndoMode;
import io.regionstore.launcher.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Alternates between Spark and the Java client, each with one thread per CPU, on rows of 10 cells
 * of 40 bytes. Run 0 is the warm-up. journal/measurements/interface-throughput.md has the command.
 */
class DataSourceBenchmark extends SparkFixture {
  private static final String TABLE_NAME = "readings";
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int REGION_COUNT = 2 * THREAD_COUNT;
  private static final int REGION_ROW_COUNT =
      Integer.getInteger("benchmark.row-count", 3_000_000) / REGION_COUNT;
  private static final long ROW_COUNT = (long) REGION_COUNT * REGION_ROW_COUNT;
  private static final int RUN_COUNT = 4;
  private static final int VALUE_BYTES = Integer.getInteger("benchmark.value-bytes", 40) / 8 * 8;
  private static final List<String> QUALIFIERS =
      IntStream.range(0, 10).mapToObj(index -> "q" + index).toList();

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    startServices(
        directory,
        new ClusterOptions()
            .putSetting("region.memtable-memory", "256MiB")
            .putSetting("storage.block-cache-size", "128MiB"),
        "local[" + THREAD_COUNT + "]");
  }

  @Test
  void measureThroughput() {
    String[] splitKeys =
        IntStream.range(1, REGION_COUNT)
            .mapToObj(index -> Long.toString(getFirstId(index)))
            .toArray(String[]::new);
    List<String> oneQualifier = List.of("q3");
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      System.out.println("run " + runIndex);
      createTable(TABLE_NAME, splitKeys);
      measureRate("write, client", this::writeWithClient);
      client.getAdmin().dropTable(TABLE_NAME, UndoMode.PURGE);
      createTable(TABLE_NAME, splitKeys);
      measureRate("write, Spark", this::writeWithSpark);
      client.getAdmin().flushTable(TABLE_NAME);

      Dataset<Row> rows = createReader(TABLE_NAME).load();
      measureRate(
          "read all columns, client", () -> readWithClient(Selection.NEWEST, QUALIFIERS.size()));
      measureRate("read all columns, Spark", () -> readWithSpark(rows, QUALIFIERS));
      measureRate(
          "read one column, client",
          () -> readWithClient(Selection.NEWEST.withColumn(FAMILY, "q3"), 1));
      measureRate("read one column, Spark", () -> readWithSpark(rows, oneQualifier));
      measureRate(
          "read one non-null column, Spark",
          () -> readWithSpark(rows.where("q3 IS NOT NULL"), oneQualifier));
      client.getAdmin().dropTable(TABLE_NAME, UndoMode.PURGE);
    }
  }

  /** Every id has 8 digits. */
  private static long getFirstId(int regionIndex) {
    return 10_000_000L + (long) regionIndex * REGION_ROW_COUNT;
  }

  private void writeWithSpark() {
    var columns = new ArrayList<>(List.of("string(id) key"));
    for (int index = 0; index < QUALIFIERS.size(); index++) {
      columns.add(
          "repeat(string(id + %d), %d) %s"
              .formatted(index, VALUE_BYTES / 8, QUALIFIERS.get(index)));
    }
    createWriter(
            spark
                .range(getFirstId(0), getFirstId(REGION_COUNT), 1, REGION_COUNT)
                .selectExpr(columns.toArray(String[]::new)),
            TABLE_NAME)
        .save();
  }

  private void writeWithClient() {
    long timestampMicros = System.currentTimeMillis() * 1000;
    runPerRegion(
        (table, regionIndex) -> {
          try (var writer = table.newBulkWriter()) {
            for (long id = getFirstId(regionIndex); id < getFirstId(regionIndex + 1); id++) {
              var mutation = RowMutation.create(Long.toString(id));
              for (int index = 0; index < QUALIFIERS.size(); index++) {
                mutation.setCell(
                    FAMILY,
                    QUALIFIERS.get(index),
                    timestampMicros,
                    Long.toString(id + index).repeat(VALUE_BYTES / 8));
              }
              writer.add(mutation);
            }
          }
        });
  }

  private static void readWithSpark(Dataset<Row> rows, List<String> qualifiers) {
    String sum =
        qualifiers.stream()
            .map(name -> "octet_length(" + name + ")")
            .collect(Collectors.joining(" + ", "sum(", ")"));
    assertThat(rows.selectExpr(sum).first().getLong(0))
        .isEqualTo(ROW_COUNT * qualifiers.size() * VALUE_BYTES);
  }

  private void readWithClient(Selection selection, int columnCount) {
    var totalBytes = new LongAdder();
    runPerRegion(
        (table, regionIndex) -> {
          Scan scan =
              Scan.forRange(
                  Long.toString(getFirstId(regionIndex)),
                  Long.toString(getFirstId(regionIndex + 1)));
          long sizeBytes = 0;
          for (var row : table.scan(scan.withSelection(selection))) {
            for (Cell cell : row.getCells()) {
              sizeBytes += cell.value().length;
            }
          }
          totalBytes.add(sizeBytes);
        });
    assertThat(totalBytes.sum()).isEqualTo(ROW_COUNT * columnCount * VALUE_BYTES);
  }

  /** Each thread has its own client, so that no event loop limits the rate. */
  private void runPerRegion(ObjIntConsumer<Table> action) {
    var nextRegionIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          try (var workerClient = RegionStoreClient.connect(cluster.createClientOptions())) {
            for (int index; (index = nextRegionIndex.getAndIncrement()) < REGION_COUNT; ) {
              action.accept(workerClient.getTable(TABLE_NAME), index);
            }
          }
        };
    try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      IntStream.range(0, THREAD_COUNT)
          .mapToObj(_ -> CompletableFuture.runAsync(worker, executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void measureRate(String label, Runnable job) {
    Duration initialCpuTime = getCpuTime();
    long startNanos = System.nanoTime();
    job.run();
    System.out.printf(
        "  %-32s %,10d rows/s, %5.2f us of this JVM's CPU time per row%n",
        label,
        ROW_COUNT * 1_000_000_000 / (System.nanoTime() - startNanos),
        getCpuTime().minus(initialCpuTime).toNanos() / 1e3 / (double) ROW_COUNT);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
