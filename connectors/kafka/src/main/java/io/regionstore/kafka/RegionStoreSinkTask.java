package io.regionstore.kafka;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Writes records asynchronously, and commits an offset only after all rows before it are
 * acknowledged. No call blocks for long: with a full buffer, the task pauses its partitions, so its
 * consumer stays in the group during an outage of any length.
 */
public final class RegionStoreSinkTask extends SinkTask {
  private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(1);

  /** Below Connect's default timeouts of 5 s for a commit and for the shutdown of a task. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private record Session(
      RegionStoreClient client, RecordMapper mapper, WriteBuffer buffer, long maxBufferBytes) {}

  /**
   * The partitions between {@link #close} and {@link #open}. Connect passes them to {@link
   * #preCommit} when the task stops, and commits the result if a pause or stop of the task has
   * interrupted their revocation. The buffer no longer tracks their unacknowledged rows.
   */
  private final Set<TopicPartition> closedPartitions = new HashSet<>();

  private @Nullable Session session;
  private boolean isPaused;

  @Override
  public String version() {
    return RegionStoreSinkConnector.VERSION;
  }

  /** Sends no request, so a task also starts while the cluster is down. */
  @Override
  public void start(Map<String, String> properties) {
    var config = new SinkConfig(properties);
    var mapper = new RecordMapper(config);
    var client = RegionStoreClient.connect(config.createClientOptions());
    var buffer = new WriteBuffer(client.getTable(config.getString(SinkConfig.TABLE)));
    session = new Session(client, mapper, buffer, config.getLong(SinkConfig.BUFFER_BYTES));
  }

  /**
   * Connect pauses a reassigned partition again if it was paused before its revocation. The buffer
   * may have drained in between, while {@link #put} could not resume that partition.
   */
  @Override
  public void open(Collection<TopicPartition> partitions) {
    partitions.forEach(closedPartitions::remove);
    if (!isPaused) {
      context.resume(partitions.toArray(TopicPartition[]::new));
    }
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    Session session = requireNonNull(this.session);
    WriteBuffer buffer = session.buffer;
    for (SinkRecord record : records) {
      try {
        buffer.addRow(record, session.mapper.createMutation(record));
      } catch (DataException | InvalidRequestException invalid) {
        reportInvalidRecord(record, invalid);
      }
    }
    if (!records.isEmpty()) {
      buffer.startFlush();
    }
    buffer.awaitAcknowledgements(session.maxBufferBytes, CAPACITY_TIMEOUT);
    // Not in preCommit: Connect awaits only the dead letters that were reported before that call.
    buffer.handleFailures(this::reportInvalidRecord);

    boolean isFull = buffer.getSizeBytes() > session.maxBufferBytes;
    if (isFull) {
      context.pause(context.assignment().toArray(TopicPartition[]::new));
    } else if (isPaused) {
      context.resume(context.assignment().toArray(TopicPartition[]::new));
    }
    isPaused = isFull;
    if (buffer.getSizeBytes() > 0) {
      // Connect calls put after every poll, also an empty one.
      context.timeout(POLL_TIMEOUT.toMillis());
    }
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> deliveredOffsets) {
    WriteBuffer buffer = requireNonNull(session).buffer;
    buffer.awaitAcknowledgements(0, COMMIT_TIMEOUT);
    Map<TopicPartition, Long> pendingOffsets = buffer.findPendingOffsets();
    var offsets = new HashMap<>(deliveredOffsets);
    offsets.keySet().removeAll(closedPartitions);
    offsets.replaceAll(
        (partition, delivered) ->
            new OffsetAndMetadata(
                Math.min(
                    delivered.offset(), pendingOffsets.getOrDefault(partition, Long.MAX_VALUE))));
    return offsets;
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    closedPartitions.addAll(partitions);
    requireNonNull(session).buffer.revokePartitions(Set.copyOf(partitions));
  }

  @Override
  public void stop() {
    if (session != null) {
      session.client.close();
    }
  }

  private void reportInvalidRecord(SinkRecord record, RuntimeException cause) {
    var error =
        new DataException(
            "invalid record at offset %d of %s-%d: %s"
                .formatted(
                    record.originalKafkaOffset(),
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    cause.getMessage()),
            cause);
    ErrantRecordReporter reporter = context.errantRecordReporter();
    if (reporter == null) {
      throw error;
    }
    var unused = reporter.report(record, error);
  }
}
