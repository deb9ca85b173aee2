package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Splits regions, kills region servers and fails tasks in the middle of jobs, over TLS. */
class DataSourceFaultTest extends SparkFixture {
  private static final String TABLE_NAME = "readings";
  private static final int FIRST_KEY = 10_000;
  private static final int ROW_COUNT = 40_000;

  /** Makes rows of 1 kB, so that a scan has many pages left at each fault. */
  private static final int VALUE_REPEAT_COUNT = 200;

  private interface Fault {
    void inject() throws IOException;
  }

  /** Each runs once, in the task that reaches its key. Tasks run in this JVM. */
  private static final Map<String, Fault> faultsByKey = new ConcurrentHashMap<>();

  @BeforeAll
  void startSecureCluster(@TempDir Path directory) throws IOException {
    startServices(
        directory,
        new ClusterOptions()
            .setRegionServerCount(3)
            .setFileServerCount(3)
            .enableTls()
            .setJvmOptions(List.of("-XX:TieredStopAtLevel=1")),
        "local[2,4]");
  }

  @Test
  void writesAndReadsEveryRowOnceDespiteFaults() {
    createTable(TABLE_NAME);
    faultsByKey.put("12000", () -> splitRegion("30000"));
    faultsByKey.put("14000", this::killOwnerOfFirstRegion);
    faultsByKey.put("28000", DataSourceFaultTest::failTask);
    Dataset<Row> input =
        spark
            .range(FIRST_KEY, FIRST_KEY + ROW_COUNT, 1, 2)
            .selectExpr(
                "string(id) key", "repeat(string(id), %d) value".formatted(VALUE_REPEAT_COUNT));
    createWriter(injectFaults(input), TABLE_NAME).save();
    assertThat(faultsByKey).isEmpty();

    faultsByKey.put("11000", () -> splitRegion("25000"));
    faultsByKey.put("12000", this::killOwnerOfFirstRegion);
    faultsByKey.put("31000", () -> splitRegion("40000"));
    faultsByKey.put("45000", DataSourceFaultTest::failTask);
    List<Row> rows = injectFaults(createReader(TABLE_NAME).load()).collectAsList();
    assertThat(faultsByKey).isEmpty();

    assertThat(client.getAdmin().listRegions(TABLE_NAME)).hasSizeGreaterThanOrEqualTo(4);
    assertThat(cluster.listProcesses()).filteredOn(process -> !process.isRunning()).hasSize(2);
    assertThat(rows.size()).isEqualTo(ROW_COUNT);
    for (int index = 0; index < ROW_COUNT; index++) {
      String expectedKey = Integer.toString(FIRST_KEY + index);
      assertThat(rows.get(index).<String>getAs("key")).isEqualTo(expectedKey);
      assertThat(rows.get(index).<String>getAs("value"))
          .isEqualTo(expectedKey.repeat(VALUE_REPEAT_COUNT));
    }
  }

  @Test
  void startsTaskWhileItsOnlySeedRestarts() throws IOException {
    createTable("restarted", "b").put("c", FAMILY, "value", "1");
    client.getTable("restarted").put("a", FAMILY, "value", "1");
    // One task reads both regions in turn, and connects for each.
    Dataset<Row> rows = createReader("restarted").option("seeds", restartSeedAtKey("a")).load();

    assertThat(injectFaults(rows).coalesce(1).collectAsList()).hasSize(2);
    assertThat(faultsByKey).isEmpty();
  }

  @Test
  void startsWriteAfterShuffleWhileItsOnlySeedRestarts() throws IOException {
    createTable("shuffled").put("a", FAMILY, "value", "1");
    String seed = restartSeedAtKey("a");
    Dataset<Row> counts = injectFaults(createReader("shuffled").load()).groupBy("key").count();

    createWriter(counts, "shuffled").option("seeds", seed).save();

    assertThat(client.getTable("shuffled").get("a").orElseThrow().getCells()).hasSize(2);
    assertThat(faultsByKey).isEmpty();
  }

  /** Returns the address of a master that restarts when a task reads {@code key}. */
  private String restartSeedAtKey(String key) throws IOException {
    ProcessStatus seed =
        cluster.listProcesses().stream()
            .filter(process -> process.role() == Role.MASTER)
            .findFirst()
            .orElseThrow();
    faultsByKey.put(
        key,
        () -> {
          cluster.signalProcess(seed.name(), Signal.KILL);
          cluster.startProcess(seed.name());
        });
    return seed.address().toString();
  }

  private static Dataset<Row> injectFaults(Dataset<Row> rows) {
    return rows.filter(
        (FilterFunction<Row>)
            row -> {
              Fault fault = faultsByKey.remove(row.<String>getAs("key"));
              if (fault != null) {
                fault.inject();
              }
              return true;
            });
  }

  private static void failTask() throws IOException {
    throw new IOException("injected task failure");
  }

  private synchronized void splitRegion(String key) {
    client.getAdmin().splitRegion(TABLE_NAME, key.getBytes(UTF_8));
  }

  /** Excludes a concurrent split, which the kill could roll back. */
  private synchronized void killOwnerOfFirstRegion() throws IOException {
    cluster.signalProcess(
        client.getAdmin().listRegions(TABLE_NAME).getFirst().serverName(), Signal.KILL);
  }
}
