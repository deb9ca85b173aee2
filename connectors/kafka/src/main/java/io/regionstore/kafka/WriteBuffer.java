package io.regionstore.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RowMutation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of one task whose offsets must not be committed yet, in the order of their delivery.
 *
 * <p>Rows leave only at the head, once they are acknowledged or reported as invalid. If the head
 * fails retryably, all rows are sent again in order, acknowledged ones included, so that a retry
 * never replaces a later record with the same key and timestamp.
 *
 * <p>Confined to the task's thread. The client's event loop only adds to the two concurrent fields.
 */
final class WriteBuffer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteBuffer.class);
  private static final Duration MIN_RESEND_INTERVAL = Duration.ofSeconds(1);

  private static final class PendingRow {
    final SinkRecord record;
    final RowMutation mutation;
    final long sizeBytes;

    /** The index of the latest attempt among all rows of the bulk writer. Negative if deferred. */
    long writeIndex;

    /** Whether the task has lost the record's partition, whose next owner writes it again. */
    boolean isRevoked;

    PendingRow(SinkRecord record, RowMutation mutation) {
      this.record = record;
      this.mutation = mutation;
      this.sizeBytes = RecordSizes.estimateHeapBytes(record);
    }

    /** A transformation may have changed the record's topic, but offsets belong to the original. */
    TopicPartition getPartition() {
      return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }
  }

  private final Map<Long, RegionStoreException> failuresByWriteIndex = new ConcurrentHashMap<>();

  /** For each completed flush, the number of writes that preceded it. */
  private final BlockingQueue<Long> flushedWriteCounts = new LinkedBlockingQueue<>();

  private final Deque<PendingRow> rows = new ArrayDeque<>();
  private final BulkWriter writer;
  private long sizeBytes;
  private long startedWriteCount;
  private long completedWriteCount;
  private long nextResendNanos = System.nanoTime();
  private long deferredRowCount;

  /** The cause of a resend that has not started yet. */
  private @Nullable RegionStoreException resendCause;

  /** An attempt that is due while {@code isSuspended} fails unsent, and its row is resent later. */
  WriteBuffer(OperatorClient client, String tableName, BooleanSupplier isSuspended) {
    // The task bounds the rows. A blocked add would get its consumer evicted from the group.
    writer =
        client.createBulkWriter(
            tableName,
            isSuspended,
            Long.MAX_VALUE,
            failure -> failuresByWriteIndex.put(failure.index(), failure.cause()));
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Starts the write of a row. Its outcome is observed only after {@link #startFlush}. A resend
   * waits until no write is in flight, so meanwhile a new row is deferred, and counts as failed.
   */
  void addRow(SinkRecord record, RowMutation mutation) {
    var row = new PendingRow(record, mutation);
    if (resendCause == null) {
      startWrite(row);
    } else {
      deferredRowCount++;
      row.writeIndex = -deferredRowCount;
      failuresByWriteIndex.put(row.writeIndex, resendCause);
    }
    rows.add(row);
    sizeBytes += row.sizeBytes;
  }

  void startFlush() {
    long writeCount = startedWriteCount;
    // With a failure listener, a flush fails only after the client is closed.
    var unused = writer.flushAsync().thenRun(() -> flushedWriteCounts.add(writeCount));
  }

  /**
   * Removes acknowledged rows until at most {@code maxSizeBytes} remain, or {@code timeout} ends.
   * Returns early if the head has failed, which {@link #handleFailures} resolves.
   */
  void awaitAcknowledgements(long maxSizeBytes, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (true) {
        removeAcknowledgedRows();
        boolean mustWait = sizeBytes > maxSizeBytes && !hasCompletedHead();
        Long writeCount =
            flushedWriteCounts.poll(mustWait ? deadlineNanos - System.nanoTime() : 0, NANOSECONDS);
        if (writeCount == null) {
          return;
        }
        completedWriteCount = Math.max(completedWriteCount, writeCount);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new ConnectException("interrupted while waiting for acknowledgements", interrupt);
    }
  }

  /**
   * Passes invalid rows at the head to {@code reporter}, and resends after a retryable failure. If
   * {@code reporter} throws, or a failure is not specific to its row, the row stays in the buffer.
   */
  void handleFailures(BiConsumer<SinkRecord, RuntimeException> reporter) {
    for (removeAcknowledgedRows(); hasCompletedHead(); removeAcknowledgedRows()) {
      PendingRow head = rows.element();
      RegionStoreException failure = requireNonNull(failuresByWriteIndex.get(head.writeIndex));
      if (!(failure instanceof InvalidRequestException invalid)) {
        resendRowsIfDue(failure);
        return;
      }
      if (!invalid.isSpecificToRow()) {
        throw new ConnectException("cannot write to the table: " + invalid.getMessage(), invalid);
      }
      reporter.accept(head.record, invalid);
      removeHead();
    }
  }

  /** Returns the lowest offset of each partition that has a row in the buffer. */
  Map<TopicPartition, Long> findPendingOffsets() {
    var offsets = new HashMap<TopicPartition, Long>();
    for (PendingRow row : rows) {
      if (!row.isRevoked) {
        offsets.merge(row.getPartition(), row.record.originalKafkaOffset(), Math::min);
      }
    }
    return offsets;
  }

  /**
   * The rows of {@code partitions} are not sent again. Returns once no attempt of them can apply,
   * since a late one would replace what the next owner writes with the same key and timestamp. That
   * cancels the other rows too, which {@link #handleFailures} then resends.
   */
  void revokePartitions(Collection<TopicPartition> partitions) {
    rows.forEach(row -> row.isRevoked |= partitions.contains(row.getPartition()));
    if (rows.stream().anyMatch(row -> row.isRevoked && !isAcknowledged(row))) {
      OperatorClient.cancelAndFlush(writer).join();
      completedWriteCount = startedWriteCount;
    }
  }

  private void resendRowsIfDue(RegionStoreException failure) {
    if (completedWriteCount < startedWriteCount || System.nanoTime() - nextResendNanos < 0) {
      resendCause = failure;
      return;
    }
    resendCause = null;
    LOGGER.warn("Resending {} rows after a failure: {}", rows.size(), failure.getMessage());
    nextResendNanos = System.nanoTime() + MIN_RESEND_INTERVAL.toNanos();
    for (PendingRow row : rows) {
      if (!row.isRevoked) {
        long previousIndex = row.writeIndex;
        startWrite(row);
        failuresByWriteIndex.remove(previousIndex);
      }
    }
    startFlush();
  }

  private void startWrite(PendingRow row) {
    writer.add(row.mutation);
    row.writeIndex = startedWriteCount++;
  }

  private void removeAcknowledgedRows() {
    while (hasCompletedHead()
        && (rows.element().isRevoked
            || !failuresByWriteIndex.containsKey(rows.element().writeIndex))) {
      removeHead();
    }
  }

  private boolean isAcknowledged(PendingRow row) {
    return row.writeIndex < completedWriteCount
        && !failuresByWriteIndex.containsKey(row.writeIndex);
  }

  private boolean hasCompletedHead() {
    return !rows.isEmpty() && rows.element().writeIndex < completedWriteCount;
  }

  private void removeHead() {
    PendingRow row = rows.remove();
    failuresByWriteIndex.remove(row.writeIndex);
    sizeBytes -= row.sizeBytes;
  }
}
