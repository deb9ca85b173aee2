package io.regionstore.kafka;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Writes records asynchronously, and commits an offset only after all rows before it are
 * acknowledged, and all invalid records before it are in the dead letter topic. A revocation blocks
 * for at most one operation timeout, and a commit for at most one lease. With a full buffer, the
 * task pauses its partitions, so its consumer stays in the group during an outage of any length.
 */
public final class RegionStoreSinkTask extends SinkTask {
  private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(1);

  /** Below Connect's default timeouts of 5 s for a commit and for the shutdown of a task. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private record Session(
      RegionStoreClient client,
      RecordMapper mapper,
      WriteBuffer buffer,
      DeadLetters deadLetters,
      RebalanceGuard rebalances,
      OwnershipGuard ownership,
      PollLimiter polls,
      @Nullable WorkerConsumer consumer,
      long maxBufferBytes) {}

  private @Nullable Session session;
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();

  @Override
  public String version() {
    return RegionStoreSinkConnector.VERSION;
  }

  /** Sends no request, so a task also starts while the cluster is down. */
  @Override
  public void start(Map<String, String> properties) {
    var config = new SinkConfig(properties, WorkerProperties.findConfig(context));
    var mapper = new RecordMapper(config);
    var client = RegionStoreClient.connect(config.createClientOptions());
    WorkerConsumer consumer = WorkerConsumer.findConsumer(context);
    var ownership = new OwnershipGuard(config.computeMaxLeaseDuration());
    var buffer =
        new WriteBuffer(
            OperatorClient.fromClient(client),
            config.getString(SinkConfig.TABLE),
            () -> consumer != null && ownership.isUnconfirmed());
    var deadLetters =
        new DeadLetters(
            context.errantRecordReporter(),
            properties.getOrDefault(DeadLetters.TOPIC_PROPERTY, "").strip());
    session =
        new Session(
            client,
            mapper,
            buffer,
            deadLetters,
            new RebalanceGuard(context, consumer),
            ownership,
            new PollLimiter(context, consumer),
            consumer,
            config.getLong(SinkConfig.BUFFER_BYTES));
    limitNextPoll();
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    requireNonNull(session).rebalances.handleOpen(partitions);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    Session session = requireNonNull(this.session);
    WriteBuffer buffer = session.buffer;
    session.polls.cancelWakeUp();
    List<SinkRecord> acceptedRecords = session.rebalances.handlePut(records);
    session.ownership.confirmIfNeeded(timeout -> tryCommitBefore(acceptedRecords, timeout));
    for (SinkRecord record : acceptedRecords) {
      try {
        buffer.addRow(record, session.mapper.createMutation(record));
      } catch (DataException | InvalidRequestException invalid) {
        session.deadLetters.reportRecord(record, invalid);
      }
    }
    if (!acceptedRecords.isEmpty()) {
      buffer.startFlush();
    }
    buffer.awaitAcknowledgements(session.maxBufferBytes, CAPACITY_TIMEOUT);
    // Not in preCommit, where an exception does not fail the task.
    buffer.handleFailures(session.deadLetters::reportRecord);

    session.deadLetters.checkResults();

    if (buffer.getSizeBytes() > session.maxBufferBytes) {
      pausePartitions();
    } else {
      resumePartitions();
    }
    limitNextPoll();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> deliveredOffsets) {
    Session session = requireNonNull(this.session);
    session.polls.cancelWakeUp();
    session.buffer.awaitAcknowledgements(0, COMMIT_TIMEOUT);
    Map<TopicPartition, Long> pendingOffsets = findPendingOffsets();
    limitNextPoll();
    var committableOffsets = new HashMap<TopicPartition, Long>();
    deliveredOffsets.forEach(
        (partition, delivered) ->
            committableOffsets.put(
                partition,
                Math.min(
                    delivered.offset(), pendingOffsets.getOrDefault(partition, Long.MAX_VALUE))));
    return filterOffsets(committableOffsets);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    Session session = requireNonNull(this.session);
    session.polls.cancelWakeUp();
    Set<TopicPartition> revokedPartitions = Set.copyOf(partitions);
    session.rebalances.handleClose(revokedPartitions);
    session.buffer.revokePartitions(revokedPartitions);
    session.deadLetters.revokePartitions(revokedPartitions);
  }

  @Override
  public void stop() {
    if (session != null) {
      session.polls.close();
      session.client.close();
    }
  }

  /** Returns whether the broker has accepted a commit of what precedes the unwritten records. */
  private boolean tryCommitBefore(List<SinkRecord> records, Duration timeout) {
    WorkerConsumer consumer = requireNonNull(session).consumer;
    if (consumer == null) {
      return true;
    }
    Map<TopicPartition, Long> pendingOffsets = findPendingOffsets();
    for (SinkRecord record : records) {
      pendingOffsets.merge(
          new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
          record.originalKafkaOffset(),
          Math::min);
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = filterOffsets(pendingOffsets);
    // The consumer sends no request for an empty commit.
    return !offsets.isEmpty() && consumer.tryCommit(offsets, timeout);
  }

  private Map<TopicPartition, Long> findPendingOffsets() {
    Session session = requireNonNull(this.session);
    Map<TopicPartition, Long> pendingOffsets = session.buffer.findPendingOffsets();
    session.deadLetters.mergePendingOffsets(pendingOffsets);
    return pendingOffsets;
  }

  private Map<TopicPartition, OffsetAndMetadata> filterOffsets(
      Map<TopicPartition, Long> committableOffsets) {
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    requireNonNull(session)
        .rebalances
        .filterOffsets(committableOffsets)
        .forEach((partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
    return offsets;
  }

  private void pausePartitions() {
    Set<TopicPartition> assignment = context.assignment();
    pausedPartitions.addAll(assignment);
    context.pause(assignment.toArray(TopicPartition[]::new));
  }

  /** A partition that is not assigned stays in the set, since Connect pauses it on its return. */
  private void resumePartitions() {
    if (!pausedPartitions.isEmpty()) {
      TopicPartition[] partitions =
          context.assignment().stream()
              .filter(pausedPartitions::remove)
              .toArray(TopicPartition[]::new);
      if (partitions.length > 0) {
        context.resume(partitions);
      }
    }
  }

  /** Only {@link #put} resends rows, resumes partitions and rewinds them. */
  private void limitNextPoll() {
    Session session = requireNonNull(this.session);
    session.polls.limitNextPoll(
        session.buffer.getSizeBytes() > 0
            || !Collections.disjoint(pausedPartitions, context.assignment())
            || session.rebalances.hasUnverifiedPartition());
  }
}
