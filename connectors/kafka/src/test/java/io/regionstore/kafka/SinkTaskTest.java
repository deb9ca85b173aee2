package io.regionstore.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.Cell;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.WorkerSinkTaskContext;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls a task as a worker does, against a real cluster. */
class SinkTaskTest {
  private static final String NAME = "readings";
  private static final String REGION_SERVER = "region-server-1";
  private static final TopicPartition PARTITION = new TopicPartition(NAME, 0);
  private static final long TIME_MILLIS = 1_799_222_400_000L;

  private static LocalCluster cluster;
  private static RegionStoreClient client;

  private final RegionStoreSinkTask task = new RegionStoreSinkTask();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private final Map<String, String> properties = Readings.createProperties(cluster, NAME);
  private Set<TopicPartition> assignedPartitions = Set.of(PARTITION);
  private final Map<TopicPartition, Long> rewindOffsets = new HashMap<>();
  private boolean isCommitRequested;
  private volatile boolean hasPollTimeout;
  private final FakeConsumer workerConsumer = new FakeConsumer();
  private ErrantRecordReporter reporter;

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
      task.put(List.of());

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
  void limitsPollAfterStartPutAndCommit() {
    for (Runnable step :
        List.<Runnable>of(
            this::startTask, () -> task.put(List.of()), () -> getCommittableOffset(0))) {
      hasPollTimeout = false;
      step.run();
      assertThat(hasPollTimeout).isTrue();
    }
  }

  @Test
  void resumesPartitionsIfWakeUpEndsPollWithFullBuffer() throws IOException {
    properties.put(SinkConfig.BUFFER_BYTES, "1");
    cluster.stop();
    try {
      startTaskWithConsumer();
      task.put(List.of(createRecord(PARTITION, 7, "woken", TIME_MILLIS, 1)));
      assertThat(pausedPartitions).containsExactly(PARTITION);
      // The woken poll consumes the timeout, and Connect polls again without calling the task.
      hasPollTimeout = false;

      await().until(() -> workerConsumer.wakeUpCount.get() > 0);
      assertThat(hasPollTimeout).isTrue();
    } finally {
      cluster.start(new ClusterOptions());
    }

    pollUntilCommittable(8);
    task.put(List.of());
    assertThat(pausedPartitions).isEmpty();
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
    assignedPartitions = Set.of();
    await()
        .pollInSameThread()
        .until(
            () -> {
              task.put(List.of());
              return getCommittableOffset(8) == 8;
            });
    task.close(List.of(PARTITION));
    task.put(List.of());
    assertThat(pausedPartitions).containsExactly(PARTITION);

    // Connect skips open if a wake-up interrupts the assignment.
    assignedPartitions = Set.of(PARTITION);
    task.put(List.of());

    assertThat(pausedPartitions).isEmpty();
  }

  /** Connect discards the records of one poll after the commit of a revocation was woken up. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rewindsAssignedPartitionsIfNoPutFollowsRevocation(int failedPollCount) {
    var otherPartition = new TopicPartition(NAME, 1);
    startTaskWithDeadLetters((record, error) -> new CompletableFuture<>());
    task.put(List.of(createRecord(PARTITION, 4, "", TIME_MILLIS, 1)));
    task.close(List.of(otherPartition));
    assertThat(isCommitRequested).isTrue();
    assertThat(pausedPartitions).isEmpty();

    for (int index = 0; index < failedPollCount; index++) {
      assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(7)))).isEmpty();
    }
    task.put(List.of(createRecord(PARTITION, 20, "after-gap", TIME_MILLIS, 1)));

    assertThat(rewindOffsets).isEqualTo(Map.of(PARTITION, 4L));
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(21)))).isEmpty();
    task.put(List.of());
    assertThat(getCommittableOffset(4)).isEqualTo(4);
  }

  @Test
  void neitherRewindsNorCommitsPartitionAfterSecondRevocation() {
    startTask();
    task.close(List.of(new TopicPartition(NAME, 1)));
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(7)))).isEmpty();

    task.close(List.of(PARTITION));
    task.put(List.of());

    assertThat(rewindOffsets).isEmpty();
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(7))))
        .as("the commit at the stop")
        .isEmpty();
  }

  @Test
  void findsConsumerInContextOfWorker() {
    assertThat(WorkerConsumer.findConsumer(new WorkerSinkTaskContext(workerConsumer, null, null)))
        .isNotNull();
  }

  /** Connect skips {@code open} if a wake-up interrupts the assignment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewindsToCommittedOffsetAfterRevocationAndInterruptedAssignment(boolean isRequestWoken) {
    startTaskWithConsumer();
    workerConsumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(12)));
    task.close(assignedPartitions);
    if (isRequestWoken) {
      workerConsumer.failure = new WakeupException();
      task.put(List.of(createRecord(PARTITION, 19, "", TIME_MILLIS, 1)));
      assertThat(workerConsumer.wakeUpCount).as("the wake-up for Connect").hasPositiveValue();
      assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(20)))).isEmpty();
      workerConsumer.failure = null;
    }

    // The record is invalid, so the task would fail if it handled it before the rewind.
    task.put(List.of(createRecord(PARTITION, 20, "", TIME_MILLIS, 1)));

    assertThat(rewindOffsets).isEqualTo(Map.of(PARTITION, 12L));
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(21)))).isEmpty();
    task.put(List.of(createRecord(PARTITION, 12, "rewound", TIME_MILLIS, 1)));
    pollUntilCommittable(13);
    assertThat(client.getTable(NAME).get("rewound#" + TIME_MILLIS)).isPresent();
  }

  @Test
  void resetsPositionWithoutCommittedOffsetAfterRevocationAndInterruptedAssignment() {
    startTaskWithConsumer();
    task.close(assignedPartitions);

    task.put(List.of(createRecord(PARTITION, 20, "after-gap", TIME_MILLIS, 1)));

    assertThat(workerConsumer.position(PARTITION)).isEqualTo(Long.MAX_VALUE);
    assertThat(rewindOffsets).isEmpty();
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(21)))).isEmpty();
    task.put(List.of(createRecord(PARTITION, 3, "first", TIME_MILLIS, 1)));
    assertThat(rewindOffsets).isEqualTo(Map.of(PARTITION, 3L));
  }

  /** Connect ignores the task's offset of a partition that it has neither opened nor rewound. */
  @Test
  void rewindsToFirstRecordAfterInterruptedFirstAssignment() {
    task.initialize(new TaskContext());
    task.start(properties);
    List<SinkRecord> records = List.of(createRecord(PARTITION, 5, "unopened", TIME_MILLIS, 1));

    task.put(records);

    assertThat(rewindOffsets).isEqualTo(Map.of(PARTITION, 5L));
    task.put(records);
    pollUntilCommittable(6);
    assertThat(client.getTable(NAME).get("unopened#" + TIME_MILLIS)).isPresent();
  }

  @Test
  void failsAfterRevocationAndInterruptedAssignmentIfContextHasNoConsumer() {
    startTask();
    task.close(assignedPartitions);
    task.put(List.of());

    assertTaskFails(
        List.of(createRecord(PARTITION, 20, "after-gap", TIME_MILLIS, 1)), "Restart the task");
    assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(21)))).isEmpty();
  }

  @Test
  void rewindsNoPartitionIfPutFollowsRevocation() {
    startTask();
    task.close(List.of(new TopicPartition(NAME, 1)));
    task.put(List.of());

    assertThat(getCommittableOffset(7)).isEqualTo(7);
    assertThat(rewindOffsets).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'', 0, true", "'', 0, false", "van-1, 0.5, true", "van-1, 0.5, false"})
  void commitsInvalidRecordOnlyAfterItsDeadLetter(
      String vehicle, double fractionMillis, boolean isWritten) {
    var letter = new CompletableFuture<Void>();
    var reportCount = new AtomicInteger();
    startTaskWithDeadLetters(
        (record, error) -> {
          reportCount.incrementAndGet();
          return letter;
        });

    task.put(List.of(createRecord(PARTITION, 4, vehicle, TIME_MILLIS + fractionMillis, 1)));
    await()
        .pollInSameThread()
        .until(
            () -> {
              task.put(List.of());
              return reportCount.get() == 1;
            });
    assertThat(getCommittableOffset(5)).isEqualTo(4);

    if (isWritten) {
      letter.complete(null);
    } else {
      letter.completeExceptionally(new RecordTooLargeException("injected"));
      assertTaskFails(List.of(), "offset 4 of readings-0 to topic 'dead-letters'");
    }
    assertThat(getCommittableOffset(5)).isEqualTo(isWritten ? 5 : 4);
  }

  /** Connect returns a successful future if the producer has rejected the letter at once. */
  @Test
  void failsIfDeadLetterIsNeverSent() {
    startTaskWithDeadLetters((record, error) -> CompletableFuture.completedFuture(null));

    assertThatThrownBy(() -> task.put(List.of(createRecord(PARTITION, 4, "", TIME_MILLIS, 1))))
        .hasMessageContainingAll("did not accept a dead letter", "offset 4 of readings-0");
  }

  @Test
  void failsWithoutCommitIfTableIsReplica() {
    var operator = OperatorClient.fromClient(client);
    client.getAdmin().createTable(TableDefinition.create("source").withFamily(Readings.FAMILY));
    new ReplicationEndpoint(operator, cluster.getSeeds(), "source")
        .createReplica(new ReplicationEndpoint(operator, cluster.getSeeds(), "replica"), 1)
        .join();
    properties.put(SinkConfig.TABLE, "replica");
    startTaskWithDeadLetters(
        (record, error) -> {
          throw new AssertionError("a valid record was reported", error);
        });

    assertTaskFails(
        List.of(createRecord(PARTITION, 0, "van-1", TIME_MILLIS, 1)), "read-only replica");

    assertThat(getCommittableOffset(1)).isZero();
  }

  /** The next owner may already have written a later record with the same key and timestamp. */
  @Test
  void writesNoRowAfterRevocation() throws IOException {
    properties.put(SinkConfig.OPERATION_TIMEOUT, "120000");
    startTask();
    task.put(List.of(createRecord(PARTITION, 0, "assigned", TIME_MILLIS, 1)));
    await().pollInSameThread().until(() -> getCommittableOffset(1) == 1);

    cluster.stop();
    try {
      task.put(List.of(createRecord(PARTITION, 1, "reassigned", TIME_MILLIS, 1)));
      task.close(assignedPartitions);
    } finally {
      cluster.start(new ClusterOptions());
    }
    // The buffer is in order, so this commit follows the outcome of the revoked row.
    task.open(assignedPartitions);
    task.put(List.of(createRecord(PARTITION, 2, "later", TIME_MILLIS, 1)));
    await()
        .pollInSameThread()
        .until(
            () -> {
              task.put(List.of());
              return getCommittableOffset(3) == 3;
            });

    assertThat(client.getTable(NAME).get("reassigned#" + TIME_MILLIS)).isEmpty();
  }

  @Test
  void keepsLaterRecordOfNextOwnerAfterPauseOfWorker() throws InterruptedException {
    startTaskWithConsumer();
    Thread.sleep(OwnershipGuard.LEASE_DURATION);
    workerConsumer.failure = new CommitFailedException();
    writeRowOfNextOwner("paused");

    // The worker resumes with a record that it had polled before it lost the partition.
    task.put(List.of(createRecord(PARTITION, 0, "paused", TIME_MILLIS, 1)));
    assertThat(getCommittableOffset(1)).isZero();
    task.put(List.of());
    task.close(assignedPartitions);

    assertThat(getValues("paused")).containsExactly("2");
  }

  @Test
  void retriesNoRowAfterPauseOfWorker() throws IOException, InterruptedException {
    properties.put(SinkConfig.OPERATION_TIMEOUT, "120000");
    startTaskWithConsumer();
    task.put(List.of(createRecord(PARTITION, 0, "connected", TIME_MILLIS, 1)));
    pollUntilCommittable(1);
    cluster.stop();
    try {
      task.put(List.of(createRecord(PARTITION, 1, "retried", TIME_MILLIS, 1)));
      Thread.sleep(OwnershipGuard.LEASE_DURATION);
    } finally {
      cluster.start(new ClusterOptions());
    }
    workerConsumer.failure = new CommitFailedException();
    writeRowOfNextOwner("retried");

    task.put(List.of());

    assertThat(getCommittableOffset(2)).isEqualTo(1);
    assertThat(getValues("retried")).containsExactly("2");
  }

  @Test
  void resendsFailedRowWhileEveryPollHasNewRecords() throws InterruptedException {
    startTaskWithConsumer();
    Thread.sleep(OwnershipGuard.LEASE_DURATION);
    workerConsumer.failure = new RebalanceInProgressException();
    task.put(List.of(createRecord(PARTITION, 0, "steady-first", TIME_MILLIS, 1)));
    assertThat(getCommittableOffset(1)).isZero();
    workerConsumer.failure = null;

    var nextOffset = new AtomicInteger(1);
    await()
        .pollInSameThread()
        .until(
            () -> {
              int offset = nextOffset.getAndIncrement();
              task.put(List.of(createRecord(PARTITION, offset, "steady", TIME_MILLIS, offset)));
              return client.getTable(NAME).get("steady-first#" + TIME_MILLIS).isPresent();
            });

    pollUntilCommittable(nextOffset.get());
    assertThat(getValues("steady")).containsExactly(Integer.toString(nextOffset.get() - 1));
  }

  @Test
  void writesAfterPauseOnceBrokerHasConfirmedMembership() throws InterruptedException {
    startTaskWithConsumer();
    Thread.sleep(OwnershipGuard.LEASE_DURATION);
    workerConsumer.failure = new RebalanceInProgressException();
    task.put(List.of(createRecord(PARTITION, 4, "confirmed", TIME_MILLIS, 1)));
    assertThat(getCommittableOffset(5)).isEqualTo(4);

    workerConsumer.failure = null;
    pollUntilCommittable(5);

    assertThat(workerConsumer.committed(assignedPartitions).get(PARTITION).offset()).isEqualTo(4);
    assertThat(getValues("confirmed")).containsExactly("1");
  }

  @Test
  void keepsLaterRecordOfNextOwnerIfRunningWorkerReachesNoBroker() {
    startTaskWithConsumer();
    task.put(List.of(createRecord(PARTITION, 0, "reachable", TIME_MILLIS, 1)));
    pollUntilCommittable(1);
    workerConsumer.failure = new TimeoutException();
    // Connect goes on calling the task, and reports no revocation until it reaches a broker.
    await()
        .pollInSameThread()
        .during(OwnershipGuard.LEASE_DURATION)
        .untilAsserted(() -> task.put(List.of()));
    writeRowOfNextOwner("disconnected");

    task.put(List.of(createRecord(PARTITION, 1, "disconnected", TIME_MILLIS, 1)));

    assertThat(getCommittableOffset(2)).isEqualTo(1);
    task.close(assignedPartitions);
    assertThat(getValues("disconnected")).containsExactly("2");
  }

  @Test
  void writesWhileEachCommitTakesLongerThanMinimumLease() {
    // Leaves a lease of up to 170 s.
    properties.put("consumer.override.session.timeout.ms", "200000");
    workerConsumer.commitLatency = OwnershipGuard.LEASE_DURATION.plusMillis(100);
    startTaskWithConsumer();

    task.put(List.of(createRecord(PARTITION, 0, "slow", TIME_MILLIS, 1)));
    pollUntilCommittable(1);

    assertThat(getValues("slow")).containsExactly("1");
  }

  /** An attempt expires 5 s after it was sent, or later. */
  @Test
  void revocationAwaitsExpiryOfAttemptThatHasFailedBeforeIt() throws IOException {
    var isSuspended = new AtomicBoolean();
    var checkCount = new AtomicInteger();
    try (var workerClient = RegionStoreClient.connect(cluster.createClientOptions())) {
      var buffer =
          new WriteBuffer(
              OperatorClient.fromClient(workerClient),
              NAME,
              () -> {
                if (isLastCheckBeforeSend()) {
                  checkCount.incrementAndGet();
                  return false;
                }
                return isSuspended.get();
              });
      workerClient.getTable(NAME).put("connected", Readings.FAMILY, "rpm", "1");
      SinkRecord record = createRecord(PARTITION, 0, "broken", TIME_MILLIS, 1);
      long startNanos = System.nanoTime();
      cluster.signalProcess(REGION_SERVER, Signal.STOP);
      try {
        buffer.addRow(record, new RecordMapper(new SinkConfig(properties)).createMutation(record));
        buffer.startFlush();
        await().until(() -> checkCount.get() > 0);
        isSuspended.set(true);
        cluster.signalProcess(REGION_SERVER, Signal.KILL);
        buffer.awaitAcknowledgements(0, Duration.ofMinutes(2));

        buffer.revokePartitions(assignedPartitions);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(Duration.ofSeconds(5));
      } finally {
        cluster.signalProcess(REGION_SERVER, Signal.KILL);
        cluster.stop();
        cluster.start(new ClusterOptions());
      }
    }
  }

  /** The cancellation is the sink's last check of its ownership. */
  @Test
  @Tag("expected-failure")
  void keepsLaterRecordOfNextOwnerAfterPauseBetweenLastCheckAndSend() {
    var isPaused = new CompletableFuture<Void>();
    var isResumed = new CompletableFuture<Void>();
    try (var workerClient = RegionStoreClient.connect(cluster.createClientOptions())) {
      WriteBuffer buffer = createBlockingBuffer(workerClient, isPaused, isResumed);
      SinkRecord record = createRecord(PARTITION, 0, "sent", TIME_MILLIS, 1);
      buffer.addRow(record, new RecordMapper(new SinkConfig(properties)).createMutation(record));
      buffer.startFlush();
      await().until(isPaused::isDone);
      writeRowOfNextOwner("sent");
      isResumed.complete(null);

      await().untilAsserted(() -> assertThat(getValues("sent")).containsExactly("1"));
    }
  }

  /**
   * With either property, the broker accepts the next owner's commits while the revocation still
   * waits. The blocked send stands for a request that the network delays.
   */
  @ParameterizedTest
  @CsvSource({"group.instance.id, sink-0", "max.poll.interval.ms, 8000"})
  @Tag("expected-failure")
  void keepsLaterRecordOfNextOwnerIfMembershipEndsDuringRevocation(String property, String value) {
    properties.put("consumer.override." + property, value);
    var isDelayed = new CompletableFuture<Void>();
    var isDelivered = new CompletableFuture<Void>();
    try (var workerClient = RegionStoreClient.connect(cluster.createClientOptions())) {
      WriteBuffer buffer = createBlockingBuffer(workerClient, isDelayed, isDelivered);
      SinkRecord record = createRecord(PARTITION, 0, property, TIME_MILLIS, 1);
      buffer.addRow(record, new RecordMapper(new SinkConfig(properties)).createMutation(record));
      buffer.startFlush();
      await().until(isDelayed::isDone);
      var revocation = CompletableFuture.runAsync(() -> buffer.revokePartitions(Set.of(PARTITION)));
      try {
        startTaskWithConsumer();
        task.put(List.of(record, createRecord(PARTITION, 1, property, TIME_MILLIS, 2)));
        pollUntilCommittable(2);
        assertThat(getValues(property)).containsExactly("2");
        assertThat(revocation).isNotDone();
      } finally {
        isDelivered.complete(null);
      }
      revocation.join();

      assertThat(getValues(property)).containsExactly("1");
    }
  }

  @Test
  @Tag("expected-failure")
  void keepsNoFieldOfEarlierRecordWithSameKeyAndTimestamp() {
    startTask();
    Object laterValue = Map.of("vehicle", "mixed", "time", TIME_MILLIS, "speed", 2);

    task.put(
        List.of(
            createRecord(PARTITION, 0, "mixed", TIME_MILLIS, 1),
            new SinkRecord(NAME, 0, null, null, null, laterValue, 1)));
    pollUntilCommittable(2);

    assertThat(getValues("mixed")).containsExactly("1", "2");
  }

  @Test
  void validationAcceptsUnavailableCluster() {
    properties.put(SinkConfig.SEEDS, LocalPorts.reserveAddress().toString());

    assertThat(new RegionStoreSinkConnector().validate(properties).configValues())
        .isNotEmpty()
        .allMatch(result -> result.errorMessages().isEmpty());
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
    task.put(List.of());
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

  /** Each send completes {@code isBlocked} after its last check, and awaits {@code isReleased}. */
  private static WriteBuffer createBlockingBuffer(
      RegionStoreClient workerClient,
      CompletableFuture<Void> isBlocked,
      CompletableFuture<Void> isReleased) {
    return new WriteBuffer(
        OperatorClient.fromClient(workerClient),
        NAME,
        () -> {
          if (isLastCheckBeforeSend()) {
            isBlocked.complete(null);
            isReleased.join();
          }
          return false;
        });
  }

  private static boolean isLastCheckBeforeSend() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(frame -> frame.getMethodName().equals("retainLiveOperations")));
  }

  private static void writeRowOfNextOwner(String vehicle) {
    client
        .getTable(NAME)
        .mutate(
            RowMutation.create(vehicle + "#" + TIME_MILLIS)
                .setCell(Readings.FAMILY, "rpm", TIME_MILLIS * 1000, "2"));
  }

  private static List<String> getValues(String vehicle) {
    return client.getTable(NAME).get(vehicle + "#" + TIME_MILLIS).orElseThrow().getCells().stream()
        .map(Cell::getValueAsString)
        .toList();
  }

  private void pollUntilCommittable(long deliveredOffset) {
    await()
        .pollInSameThread()
        .until(
            () -> {
              task.put(List.of());
              return getCommittableOffset(deliveredOffset) == deliveredOffset;
            });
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

  private void startTaskWithDeadLetters(ErrantRecordReporter newReporter) {
    reporter = newReporter;
    properties.put("errors.deadletterqueue.topic.name", "dead-letters");
    startTask();
  }

  private void startTaskWithConsumer() {
    var context = new TaskContext();
    context.consumer = workerConsumer;
    workerConsumer.assign(assignedPartitions);
    startTask(context);
  }

  private void startTask() {
    startTask(new TaskContext());
  }

  private void startTask(TaskContext context) {
    task.initialize(context);
    task.start(properties);
    task.open(assignedPartitions);
  }

  private static final class FakeConsumer extends MockConsumer<byte[], byte[]> {
    final AtomicInteger wakeUpCount = new AtomicInteger();
    private final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new HashMap<>();

    /** The outcome of every request. */
    KafkaException failure;

    Duration commitLatency = Duration.ZERO;

    FakeConsumer() {
      super("earliest");
    }

    @Override
    public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
      throwIfFailing();
      committedOffsets.putAll(offsets);
    }

    @Override
    public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
      if (commitLatency.compareTo(timeout) > 0) {
        throw new TimeoutException();
      }
      Utils.sleep(commitLatency.toMillis());
      commitSync(offsets);
    }

    /** As a real consumer, it maps a partition without an offset to null. */
    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
        Set<TopicPartition> partitions) {
      throwIfFailing();
      var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
      partitions.forEach(partition -> offsets.put(partition, committedOffsets.get(partition)));
      return offsets;
    }

    @Override
    public synchronized void wakeup() {
      wakeUpCount.incrementAndGet();
    }

    private void throwIfFailing() {
      if (failure != null) {
        throw failure;
      }
    }
  }

  /** Has the field of Connect's {@code WorkerSinkTask}. */
  private record FakeWorkerTask(AbstractConfig workerConfig) {}

  private final class TaskContext implements SinkTaskContext {
    /** The field of {@link WorkerSinkTaskContext}. */
    @SuppressWarnings("UnusedVariable") // The task reads it by reflection.
    FakeConsumer consumer;

    @SuppressWarnings("UnusedVariable") // The task reads it by reflection.
    final FakeWorkerTask sinkTask =
        new FakeWorkerTask(
            new AbstractConfig(new ConfigDef(), Map.of("consumer.session.timeout.ms", "6000")));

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
    public ErrantRecordReporter errantRecordReporter() {
      return reporter;
    }

    @Override
    public void requestCommit() {
      isCommitRequested = true;
    }

    @Override
    public void offset(Map<TopicPartition, Long> offsets) {
      rewindOffsets.putAll(offsets);
    }

    @Override
    public void offset(TopicPartition partition, long offset) {
      rewindOffsets.put(partition, offset);
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException();
    }
  }
}
