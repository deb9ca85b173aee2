package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.LocalPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how fast four tasks drain a filled topic, from the connector's creation to its last
 * offset commit, and audits the rows. journal/measurements/interface-throughput.md has the command.
 */
class SinkBenchmark {
  private static final String NAME = "readings";
  private static final int ROW_COUNT = Integer.getInteger("benchmark.row-count", 2_000_000);
  private static final int REGION_COUNT = 48;
  private static final int RUN_COUNT = 3;

  @Test
  void measureThroughput(@TempDir Path directory) throws Exception {
    LocalCluster cluster = LocalCluster.openOrCreate(directory.resolve("cluster"));
    try (var kafka = new LocalKafka(directory.resolve("kafka"), List.of("-Xms1g", "-Xmx1g"))) {
      cluster.start(
          new ClusterOptions()
              .setBasePort(LocalPorts.reserveBlock())
              .putSetting("region.memtable-memory", "256MiB")
              .putSetting("storage.block-cache-size", "128MiB"));
      kafka.start();
      kafka.createTopic(NAME, 8);
      try (var producer = kafka.createProducer()) {
        for (int index = 0; index < ROW_COUNT; index++) {
          // The audit finds a failed send.
          var _ = producer.send(Readings.createRecord(NAME, index));
        }
      }
      for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
        measureRun(cluster, kafka, "fields-" + runIndex, /* storesWholeValue= */ false);
        measureRun(cluster, kafka, "whole-value-" + runIndex, /* storesWholeValue= */ true);
      }
    } finally {
      cluster.stop();
    }
  }

  private static void measureRun(
      LocalCluster cluster, LocalKafka kafka, String runName, boolean storesWholeValue) {
    Map<String, String> properties = Readings.createProperties(cluster, NAME);
    if (storesWholeValue) {
      properties.put("value.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");
      properties.put(SinkConfig.KEY_FIELDS, "$key,$timestamp");
      properties.put(SinkConfig.TIMESTAMP_FIELD, "$timestamp");
      properties.put(SinkConfig.COLUMNS, "$value=json");
    }
    try (var client = RegionStoreClient.connect(cluster.createClientOptions())) {
      List<byte[]> splitKeys =
          LongStream.range(1, REGION_COUNT)
              .mapToObj(
                  index ->
                      Readings.formatVehicle(index * Readings.VEHICLE_COUNT / REGION_COUNT)
                          .getBytes(UTF_8))
              .toList();
      client
          .getAdmin()
          .createTable(TableDefinition.create(NAME).withFamily(Readings.FAMILY), splitKeys);

      Duration initialCpuTime = kafka.getCpuTime("worker");
      long startNanos = System.nanoTime();
      kafka.createConnector(runName, properties);
      await()
          .atMost(Duration.ofMinutes(30))
          .until(() -> kafka.countCommittedRecords(runName) == ROW_COUNT);
      System.out.printf(
          "%s: %,.0f rows/s, %.1f us of worker CPU time per row%n",
          runName,
          ROW_COUNT * 1e9 / (System.nanoTime() - startNanos),
          kafka.getCpuTime("worker").minus(initialCpuTime).toNanos() / 1e3 / ROW_COUNT);

      kafka.deleteConnector(runName);
      Readings.auditTable(
          client.getTable(NAME),
          ROW_COUNT,
          storesWholeValue ? Readings::createWholeValueCells : Readings::createFieldCells);
      client.getAdmin().dropTable(NAME, UndoMode.PURGE);
    }
  }
}
