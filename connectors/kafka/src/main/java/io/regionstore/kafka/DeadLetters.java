package io.regionstore.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reports a task's invalid records, and holds their offsets back until the broker has acknowledged
 * their dead letters. Confined to the task's thread.
 */
final class DeadLetters {
  static final String TOPIC_PROPERTY = "errors.deadletterqueue.topic.name";

  /**
   * Connect replaces a producer's future that is already done by a successful one, whatever its
   * outcome. A broker rarely responds that soon, so repeated attempts identify an immediate
   * failure.
   */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private record PendingLetter(TopicPartition partition, long offset, Future<Void> result) {}

  private final Deque<PendingLetter> letters = new ArrayDeque<>();
  private final @Nullable ErrantRecordReporter reporter;
  private final String topic;

  /** An empty {@code topic} means that {@code reporter} only logs. */
  DeadLetters(@Nullable ErrantRecordReporter reporter, String topic) {
    this.reporter = reporter;
    this.topic = topic;
  }

  /** Throws if the record can be neither tolerated nor sent. The task must then fail. */
  void reportRecord(SinkRecord record, RuntimeException cause) {
    var partition = new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    var error =
        new DataException(
            "invalid record at offset %d of %s: %s"
                .formatted(record.originalKafkaOffset(), partition, cause.getMessage()),
            cause);
    if (reporter == null) {
      throw error;
    }
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      Future<Void> result = reporter.report(record, error);
      if (topic.isEmpty() || !result.isDone()) {
        letters.add(new PendingLetter(partition, record.originalKafkaOffset(), result));
        return;
      }
    }
    throw new ConnectException(
        "the producer did not accept a dead letter for topic '%s'. The worker's log has the cause, such as a size above max.request.size. %s"
            .formatted(topic, error.getMessage()),
        error);
  }

  /** Removes the acknowledged letters, and throws if the oldest remaining one has failed. */
  void checkResults() {
    ExecutionException failure = removeAcknowledgedLetters();
    if (failure != null) {
      PendingLetter letter = letters.element();
      throw new ConnectException(
          "cannot write the invalid record at offset %d of %s to topic '%s': %s"
              .formatted(letter.offset, letter.partition, topic, failure.getMessage()),
          failure);
    }
  }

  /** Lowers each of {@code offsets} to its partition's first record without a durable letter. */
  void mergePendingOffsets(Map<TopicPartition, Long> offsets) {
    var unused = removeAcknowledgedLetters();
    letters.forEach(letter -> offsets.merge(letter.partition, letter.offset, Math::min));
  }

  /** The next owner of {@code partitions} receives their uncommitted records again. */
  void revokePartitions(Collection<TopicPartition> partitions) {
    letters.removeIf(letter -> partitions.contains(letter.partition));
  }

  /** Returns the failure of the oldest remaining letter, which stays, or null. */
  private @Nullable ExecutionException removeAcknowledgedLetters() {
    try {
      while (!letters.isEmpty() && letters.element().result.isDone()) {
        letters.element().result.get();
        letters.remove();
      }
      return null;
    } catch (ExecutionException failure) {
      return failure;
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new ConnectException("interrupted while checking a dead letter", interrupt);
    }
  }
}
