package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.rpc.LocalPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the sink in a real worker, over TLS, and kills each kind of process during splits. */
class SinkFaultTest {
  private static final String NAME = "readings";
  private static final String DEAD_LETTER_TOPIC = "dead-letters";
  private static final int BATCH_READING_COUNT = 500;
  private static final String JIT_OPTION = "-XX:TieredStopAtLevel=1";

  private final Map<String, String> expectedErrorsByValue = new HashMap<>();
  private int readingCount;

  @Test
  void storesEveryReadingOnceDespiteKills(@TempDir Path directory) throws Exception {
    LocalCluster cluster = LocalCluster.openOrCreate(directory.resolve("cluster"));
    try (var kafka = new LocalKafka(directory.resolve("kafka"), List.of("-Xmx512m", JIT_OPTION))) {
      cluster.start(
          new ClusterOptions()
              .setBasePort(LocalPorts.reserveBlock())
              .setRegionServerCount(2)
              .setFileServerCount(3)
              .enableTls()
              .setJvmOptions(List.of(JIT_OPTION)));
      kafka.start();
      kafka.createTopic(NAME, 8);
      try (var client =
              RegionStoreClient.connect(
                  cluster.createClientOptions().withOperationTimeout(Duration.ofMinutes(2)));
          var producer = kafka.createProducer()) {
        // With KEEP_ALL, a redelivery with another timestamp would leave a second version.
        client
            .getAdmin()
            .createTable(
                TableDefinition.create(NAME)
                    .withFamily(Readings.FAMILY, Retention.KEEP_ALL)
                    .withMillisecondTimestamps()
                    .withMaxRegionSize(256 << 10));
        Map<String, String> properties = Readings.createProperties(cluster, NAME);
        properties.put("errors.tolerance", "all");
        properties.put("errors.deadletterqueue.topic.name", DEAD_LETTER_TOPIC);
        properties.put("errors.deadletterqueue.topic.replication.factor", "1");
        properties.put("errors.deadletterqueue.context.headers.enable", "true");
        properties.put(SinkConfig.BUFFER_BYTES, "500000");
        properties.put(SinkConfig.OPERATION_TIMEOUT, "3000");
        kafka.createConnector(NAME, properties);
        produceBatch(producer);
        awaitCommits(kafka);

        produceUntilSplit(producer, client);
        kafka.killProcess("worker");
        kafka.startWorker();
        awaitCommits(kafka);

        produceUntilSplit(producer, client);
        kafka.killProcess("broker");
        kafka.startBroker();
        awaitCommits(kafka);

        produceUntilSplit(producer, client);
        String serverName = client.getAdmin().listRegions(NAME).getFirst().serverName();
        // Like a split by size, this one may commit or roll back.
        var _ = client.getAsyncAdmin().splitRegion(NAME, Readings.formatVehicle(1).getBytes(UTF_8));
        assertThat(cluster.signalProcess(serverName, Signal.KILL)).isTrue();
        produceUntilSplit(producer, client);
        awaitCommits(kafka);

        // The outage fills the buffers, and outlasts the operation timeout.
        long committedCount = kafka.countCommittedRecords(NAME);
        int logLength = kafka.readLog("worker").length();
        cluster.stop();
        for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
          produceBatch(producer);
        }
        await()
            .until(
                () ->
                    kafka
                            .readLog("worker")
                            .substring(logLength)
                            .lines()
                            .filter(line -> line.contains("Resending"))
                            .count()
                        >= 8);
        // Only the 30 invalid records may be committed.
        assertThat(kafka.countCommittedRecords(NAME)).isLessThanOrEqualTo(committedCount + 30);
        cluster.start(new ClusterOptions());
        awaitCommits(kafka);

        Readings.auditTable(client.getTable(NAME), readingCount, Readings::createFieldCells);
        auditDeadLetters(kafka.readTopic(DEAD_LETTER_TOPIC));
        await()
            .untilAsserted(
                () ->
                    assertThat(kafka.getTaskStatuses(NAME).findValuesAsText("state"))
                        .hasSize(4)
                        .containsOnly("RUNNING"));
      } catch (Exception | AssertionError failure) {
        System.err.println("The worker's log:\n" + kafka.readLog("worker"));
        throw failure;
      }
    } finally {
      cluster.stop();
    }
  }

  /** Returns just after a split, with a batch on its way through the sink. */
  private void produceUntilSplit(KafkaProducer<String, String> producer, RegionStoreClient client) {
    int initialRegionCount = client.getAdmin().listRegions(NAME).size();
    await()
        .pollInSameThread()
        .until(
            () -> {
              produceBatch(producer);
              return client.getAdmin().listRegions(NAME).size() > initialRegionCount;
            });
  }

  /** Adds readings, and one record each that the converter, the mapper and the table reject. */
  private void produceBatch(KafkaProducer<String, String> producer) throws Exception {
    Map<String, String> errorsByValue =
        Map.of(
            "{\"truncated\":" + readingCount, "serialization error",
            "{\"time\":" + readingCount + "}", "the field 'vehicle' is absent or null",
            "{\"vehicle\":\"van-1\",\"time\":1799222400000.5,\"rpm\":" + readingCount + "}",
                "millisecond");
    expectedErrorsByValue.putAll(errorsByValue);
    var results = new ArrayList<Future<?>>();
    errorsByValue
        .keySet()
        .forEach(value -> results.add(producer.send(new ProducerRecord<>(NAME, value, value))));
    for (int index = 0; index < BATCH_READING_COUNT; index++) {
      results.add(producer.send(Readings.createRecord(NAME, readingCount++)));
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void awaitCommits(LocalKafka kafka) {
    await()
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(kafka.countCommittedRecords(NAME))
                    .isEqualTo((long) readingCount + expectedErrorsByValue.size()));
  }

  private void auditDeadLetters(List<ConsumerRecord<String, String>> records) {
    assertThat(records.stream().map(ConsumerRecord::value).distinct())
        .containsExactlyInAnyOrderElementsOf(expectedErrorsByValue.keySet());
    for (ConsumerRecord<String, String> record : records) {
      byte[] message = record.headers().lastHeader("__connect.errors.exception.message").value();
      assertThat(new String(message, UTF_8)).contains(expectedErrorsByValue.get(record.value()));
    }
  }
}
