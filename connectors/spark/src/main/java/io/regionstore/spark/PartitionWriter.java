package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.Cell;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;

/**
 * Writes one partition with its own client, and fails at the first failed row. Consecutive Spark
 * rows with one key share a mutation, because a key's mutations take one round trip each.
 */
final class PartitionWriter implements DataWriter<InternalRow> {
  private static final int MAX_SHARED_MUTATION_BYTES = 256 << 10;
  private static final int CELL_OVERHEAD_BYTES = 12;

  private record CommitMessage() implements WriterCommitMessage {}

  private final AtomicReference<@Nullable RowFailure> firstFailure = new AtomicReference<>();
  private final Layout layout;
  private final FieldCodec keyCodec;
  private final long defaultTimestampMicros;
  private final boolean allowsAnyTimestamp;
  private final RegionStoreClient client;
  private final BulkWriter writer;
  private byte[] key = {};
  private @Nullable RowMutation mutation;
  private long mutationSizeBytes;

  PartitionWriter(
      SourceOptions options,
      long tableId,
      Layout layout,
      FieldCodec keyCodec,
      long defaultTimestampMicros) {
    this.layout = layout;
    this.keyCodec = keyCodec;
    this.defaultTimestampMicros = defaultTimestampMicros;
    allowsAnyTimestamp = options.allowsAnyTimestamp();
    client = options.connectTaskClient();
    writer =
        OperatorClient.fromClient(client)
            .getBoundTable(options.tableName(), tableId)
            .newBulkWriter(
                BulkWriter.DEFAULT_MAX_BUFFERED_BYTES,
                failure -> firstFailure.compareAndSet(null, failure));
  }

  @Override
  public void write(InternalRow row) throws IOException {
    throwIfFailed();
    byte[] nextKey = keyCodec.encodeValue(row);
    if (mutationSizeBytes > MAX_SHARED_MUTATION_BYTES || !Arrays.equals(key, nextKey)) {
      sendMutation();
      // Spark may reuse the array.
      key = nextKey.clone();
    }
    try {
      layout.encodeCells(row, defaultTimestampMicros, this::addCell);
    } catch (IllegalArgumentException | InvalidRequestException invalid) {
      throw createError(key, invalid);
    }
  }

  @Override
  public WriterCommitMessage commit() throws IOException {
    sendMutation();
    writer.close();
    throwIfFailed();
    return new CommitMessage();
  }

  /** {@link #close} follows, and ends the outstanding writes. */
  @Override
  public void abort() {}

  @Override
  public void close() {
    client.close();
  }

  private void addCell(Cell cell) {
    if (mutation == null) {
      mutation = RowMutation.create(key);
      if (allowsAnyTimestamp) {
        mutation.allowAnyTimestamp();
      }
    }
    mutation.setCell(cell.family(), cell.qualifier(), cell.timestampMicros(), cell.value());
    mutationSizeBytes += CELL_OVERHEAD_BYTES + cell.qualifier().length + cell.value().length;
  }

  private void sendMutation() {
    if (mutation != null) {
      writer.add(mutation);
      mutation = null;
      mutationSizeBytes = 0;
    }
  }

  private void throwIfFailed() throws IOException {
    RowFailure failure = firstFailure.get();
    if (failure != null) {
      throw createError(failure.key(), failure.cause());
    }
  }

  private static IOException createError(byte[] key, RuntimeException cause) {
    return new IOException(
        "cannot write the row '%s': %s".formatted(new String(key, UTF_8), cause.getMessage()),
        cause);
  }
}
