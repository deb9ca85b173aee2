package io.regionstore.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Commits no offset past records that Connect has discarded.
 *
 * <p>If a pause or resume of the connector interrupts the commit of a revocation, Connect discards
 * the records of the next poll that returns, although the consumer has passed them. That poll
 * precedes the next {@code put}. Each callback until then requests a commit, so a poll without a
 * {@code put} is followed by {@code preCommit}, which has the offsets to rewind to.
 */
final class RebalanceGuard {
  private enum State {
    STABLE,
    /** From a revocation until the next {@code put}. */
    AWAITING_PUT,
    /** Connect rewinds before its next poll, but may commit before that. */
    AWAITING_REWIND
  }

  private final SinkTaskContext context;
  private final @Nullable WorkerConsumer consumer;

  /** The assigned partitions whose delivered offset Connect knows. */
  private final Set<TopicPartition> openPartitions = new HashSet<>();

  /** Connect skips {@code open} if a wake-up interrupts the assignment, and has no offset then. */
  private final Set<TopicPartition> unverifiedPartitions = new HashSet<>();

  /** Connect takes a rewind for a commit, so these are committable offsets. */
  private final Map<TopicPartition, Long> rewindOffsets = new HashMap<>();

  private State state = State.STABLE;

  RebalanceGuard(SinkTaskContext context, @Nullable WorkerConsumer consumer) {
    this.consumer = consumer;
    this.context = context;
  }

  void handleOpen(Collection<TopicPartition> partitions) {
    openPartitions.addAll(partitions);
    partitions.forEach(unverifiedPartitions::remove);
    if (state == State.AWAITING_PUT) {
      context.requestCommit();
    }
  }

  void handleClose(Set<TopicPartition> partitions) {
    openPartitions.removeAll(partitions);
    unverifiedPartitions.removeAll(partitions);
    rewindOffsets.keySet().removeAll(partitions);
    state = State.AWAITING_PUT;
    context.requestCommit();
  }

  /** Returns those of {@code records} that Connect will not deliver again after a rewind. */
  List<SinkRecord> handlePut(Collection<SinkRecord> records) {
    if (state == State.AWAITING_PUT) {
      unverifiedPartitions.addAll(context.assignment());
      unverifiedPartitions.removeAll(openPartitions);
    }
    var skippedPartitions = new HashSet<>(unverifiedPartitions);
    if (consumer != null && !unverifiedPartitions.isEmpty()) {
      rewindUnverifiedPartitions(consumer);
    }
    var acceptedRecords = new ArrayList<SinkRecord>(records.size());
    for (SinkRecord record : records) {
      var partition = new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
      if (skippedPartitions.contains(partition)) {
        checkHasConsumer(partition, record);
      } else if (!openPartitions.contains(partition)) {
        // Connect commits a partition only after an open or a rewind.
        rewindOffsets.putIfAbsent(partition, record.originalKafkaOffset());
      } else if (!rewindOffsets.containsKey(partition)) {
        acceptedRecords.add(record);
      }
    }
    state = rewindOffsets.isEmpty() ? State.STABLE : State.AWAITING_REWIND;
    openPartitions.addAll(rewindOffsets.keySet());
    context.offset(Map.copyOf(rewindOffsets));
    rewindOffsets.clear();
    return acceptedRecords;
  }

  boolean hasUnverifiedPartition() {
    return !unverifiedPartitions.isEmpty();
  }

  /** Returns them to where a restarted task would begin. The next call repeats a failed request. */
  private void rewindUnverifiedPartitions(WorkerConsumer consumer) {
    // Connect also skips close for a partition that has delivered nothing.
    unverifiedPartitions.retainAll(context.assignment());
    consumer
        .fetchCommittedOffsets(Set.copyOf(unverifiedPartitions))
        .ifPresent(
            committedOffsets -> {
              rewindOffsets.putAll(committedOffsets);
              unverifiedPartitions.removeAll(committedOffsets.keySet());
              unverifiedPartitions.forEach(consumer::resetPosition);
              unverifiedPartitions.clear();
            });
  }

  private void checkHasConsumer(TopicPartition partition, SinkRecord record) {
    if (consumer == null) {
      throw new ConnectException(
          "a pause or resume has interrupted the assignment of %s, so Connect may have skipped records before offset %d. Restart the task, which continues at the committed offset"
              .formatted(partition, record.originalKafkaOffset()));
    }
  }

  /**
   * Returns those of {@code committableOffsets} that Connect may commit now. An outstanding commit
   * would delay the next requested one, so none starts before the next {@code put}.
   */
  Map<TopicPartition, Long> filterOffsets(Map<TopicPartition, Long> committableOffsets) {
    var offsets = new HashMap<>(committableOffsets);
    offsets.keySet().retainAll(openPartitions);
    if (state == State.AWAITING_PUT) {
      offsets.forEach(rewindOffsets::putIfAbsent);
    }
    return state == State.STABLE ? offsets : Map.of();
  }
}
