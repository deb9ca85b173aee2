package io.regionstore.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer from which Connect feeds a task. Its {@code WorkerSinkTaskContext} holds it, and the
 * public API exposes neither committed offsets nor the group's membership. Confined to the task's
 * thread, except for {@link #wakeUp}.
 */
final class WorkerConsumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerConsumer.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final Consumer<?, ?> consumer;

  private WorkerConsumer(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /** Returns null if {@code context} has no accessible consumer. */
  static @Nullable WorkerConsumer findConsumer(SinkTaskContext context) {
    try {
      Field field = context.getClass().getDeclaredField("consumer");
      field.setAccessible(true);
      return field.get(context) instanceof Consumer<?, ?> consumer
          ? new WorkerConsumer(consumer)
          : null;
    } catch (ReflectiveOperationException | InaccessibleObjectException failure) {
      LOGGER.warn("The task cannot detect the loss of its partitions: {}", failure.toString());
      return null;
    }
  }

  /** Omits the partitions without a committed offset. Returns nothing if the request fails. */
  Optional<Map<TopicPartition, Long>> fetchCommittedOffsets(Set<TopicPartition> partitions) {
    return tryRequest(
        "read the committed offsets",
        () -> {
          var offsets = new HashMap<TopicPartition, Long>();
          consumer
              .committed(partitions, REQUEST_TIMEOUT)
              .forEach(
                  (partition, committed) -> {
                    if (committed != null) {
                      offsets.put(partition, committed.offset());
                    }
                  });
          return offsets;
        });
  }

  /** Makes the consumer apply its {@code auto.offset.reset}, by a position that is out of range. */
  void resetPosition(TopicPartition partition) {
    consumer.seek(partition, Long.MAX_VALUE);
  }

  /** The broker accepts a commit only from a present member of the group. */
  boolean tryCommit(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
    return tryRequest(
            "confirm that the task still owns its partitions",
            () -> {
              consumer.commitSync(offsets, timeout);
              return offsets;
            })
        .isPresent();
  }

  /** Ends the running or next poll. */
  void wakeUp() {
    consumer.wakeup();
  }

  private <T> Optional<T> tryRequest(String purpose, Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (WakeupException wakeUp) {
      // Connect learns of a pause or resume only from this exception.
      wakeUp();
    } catch (KafkaException failure) {
      LOGGER.warn("Cannot {}: {}", purpose, failure.toString());
    }
    return Optional.empty();
  }
}
