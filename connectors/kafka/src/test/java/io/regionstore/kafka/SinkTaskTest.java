package io.regionstore.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls a task as a worker does, against a real cluster. */
class SinkTaskTest {
  private static final String NAME = "readings";
  private static final TopicPartition PARTITION = new TopicPartition(NAME, 0);
  private static final long TIME_MILLIS = 1_799_222_400_000L;

  private static LocalCluster cluster;
  private static RegionStoreClient client;

  private final RegionStoreSinkTask task = new RegionStoreSinkTask();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private final Map<String, String> properties = Readings.createProperties(cluster, NAME);
  private Set<TopicPartition> assignedPartitions = Set.of(PARTITION);
  private boolean hasPollTimeout;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.openOrCreate(directory);
    cluster.start(
        new ClusterOptions()
            .setBasePort(LocalPorts.reserveBlock())
            .setRegionServerCount(1)
            .setFileServerCount(3)
            .setJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    client =
        RegionStoreClient.connect(
            cluster.createClientOptions().withOperationTimeout(Duration.ofMinutes(2)));
    client
        .getAdmin()
        .createTable(
            TableDefinition.create(NAME).withFamily(Readings.FAMILY).withMillisecondTimestamps());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.stop();
    client.close();
  }

  @AfterEach
  void stopTask() {
    task.stop();
  }

  @Test
  void pausesAndCommitsNothingDuringOutageThenWritesInOrder() throws IOException {
    cluster.stop();
    try {
      properties.put(SinkConfig.BUFFER_BYTES, "1");
      startTask();
      var revokedPartition = new TopicPartition(NAME, 1);
      task.put(
          List.of(
              createRecord(revokedPartition, 3, "revoked", TIME_MILLIS, 1),
              createRecord(PARTITION, 7, "outage", TIME_MILLIS, 1),
              createRecord(PARTITION, 8, "outage", TIME_MILLIS, 2)));
      task.close(List.of(revokedPartition));

      assertThat(pausedPartitions).containsExactly(PARTITION);
      assertThat(getCommittableOffset(9)).isEqualTo(7);
    } finally {
      cluster.start(new ClusterOptions());
    }
    // This one is acknowledged before its failed predecessors are resent.
    task.put(List.of(createRecord(PARTITION, 9, "outage", TIME_MILLIS, 3)));

    await()
        .pollInSameThread()
        .untilAsserted(
            () -> {
              task.put(List.of());
              assertThat(pausedPartitions).isEmpty();
            });
    assertThat(getCommittableOffset(10)).isEqualTo(10);
    assertThat(client.getTable(NAME).get("outage#" + TIME_MILLIS).orElseThrow().getCells())
        .singleElement()
        .satisfies(cell -> assertThat(cell.getValueAsString()).isEqualTo("3"));
  }

  @Test
  void resumesReassignedPartitionAfterBufferDrainsDuringRebalance() throws IOException {
    cluster.stop();
    try {
      properties.put(SinkConfig.BUFFER_BYTES, "1");
      startTask();
      task.put(List.of(createRecord(PARTITION, 7, "rebalance", TIME_MILLIS, 1)));
      assertThat(pausedPartitions).containsExactly(PARTITION);
    } finally {
      cluster.start(new ClusterOptions());
    }
    task.close(assignedPartitions);
    assignedPartitions = Set.of();
    // The task sets a poll timeout only while its buffer has rows.
    await()
        .pollInSameThread()
        .until(
            () -> {
              hasPollTimeout = false;
              task.put(List.of());
              return !hasPollTimeout;
            });

    assignedPartitions = Set.of(PARTITION);
    task.open(assignedPartitions);

    assertThat(pausedPartitions).isEmpty();
  }

  @Test
  void failsAtRowThatTableRejectsWithoutDeadLetterTopic() {
    startTask();
    assertTaskFails(
        List.of(
            createRecord(PARTITION, 0, "valid", TIME_MILLIS, 1),
            createRecord(PARTITION, 1, "fraction", TIME_MILLIS + 0.5, 1)),
        "invalid record at offset 1 of readings-0");
    assertThat(getCommittableOffset(2)).isEqualTo(1);
  }

  @Test
  void commitsNoOffsetOfRevokedPartitionUntilItIsReassigned() {
    properties.put(SinkConfig.TABLE, "missing");
    startTask();
    assertTaskFails(
        List.of(createRecord(PARTITION, 7, "van-1", TIME_MILLIS, 1)), "cannot write to the table");

    task.close(assignedPartitions);
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(8)))).isEmpty();

    task.open(assignedPartitions);
    assertThat(getCommittableOffset(7)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"regionstore.table", "regionstore.family"})
  void failsWithoutCommitIfTableOrFamilyIsMissing(String property) {
    properties.put(property, "missing");
    startTask();
    assertTaskFails(
        List.of(createRecord(PARTITION, 0, "van-1", TIME_MILLIS, 1)), "cannot write to the table");
    assertThat(getCommittableOffset(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "regionstore.seeds | 127.0.0.1 | invalid seeds",
        "regionstore.credential | no-such-directory | no-such-directory",
        "regionstore.table | missing | missing",
        "regionstore.table | no spaces | no spaces",
        "regionstore.family | missing | only [data]",
        "regionstore.columns | rpm=missing:rpm | only [data]",
        "regionstore.columns | rpm,speed=rpm | two fields map to the column",
        "regionstore.key.fields | $offset | invalid field",
        "regionstore.timestamp.unit | minutes | must be one of"
      })
  void validationNamesInvalidProperty(String property, String value, String expectedMessage) {
    properties.put(property, value);
    assertThat(new RegionStoreSinkConnector().validate(properties).configValues())
        .filteredOn(result -> !result.errorMessages().isEmpty())
        .singleElement()
        .satisfies(
            result -> {
              assertThat(result.name()).isEqualTo(property);
              assertThat(result.errorMessages().getFirst()).contains(expectedMessage);
            });
  }

  private void assertTaskFails(List<SinkRecord> records, String expectedMessage) {
    assertThatThrownBy(
            () -> {
              task.put(records);
              await()
                  .pollInSameThread()
                  .until(
                      () -> {
                        task.put(List.of());
                        return false;
                      });
            })
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining(expectedMessage);
  }

  private long getCommittableOffset(long deliveredOffset) {
    return task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(deliveredOffset)))
        .get(PARTITION)
        .offset();
  }

  /** The record's topic is renamed, as by a routing transformation. */
  private static SinkRecord createRecord(
      TopicPartition partition, long offset, String vehicle, Number timeMillis, int rpm) {
    Object value = Map.of("vehicle", vehicle, "time", timeMillis, "rpm", rpm);
    return new SinkRecord(partition.topic(), partition.partition(), null, null, null, value, offset)
        .newRecord("renamed", 0, null, null, null, value, null);
  }

  private void startTask() {
    task.initialize(new TaskContext());
    task.start(properties);
  }

  private final class TaskContext implements SinkTaskContext {
    @Override
    public Map<String, String> configs() {
      return properties;
    }

    @Override
    public Set<TopicPartition> assignment() {
      return assignedPartitions;
    }

    @Override
    public void pause(TopicPartition... partitions) {
      pausedPartitions.addAll(Set.of(partitions));
    }

    @Override
    public void resume(TopicPartition... partitions) {
      pausedPartitions.removeAll(Set.of(partitions));
    }

    @Override
    public void timeout(long timeoutMillis) {
      hasPollTimeout = true;
    }

    @Override
    public void requestCommit() {}

    @Override
    public void offset(Map<TopicPartition, Long> offsets) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void offset(TopicPartition partition, long offset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException();
    }
  }
}
