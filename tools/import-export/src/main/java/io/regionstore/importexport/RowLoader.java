package io.regionstore.importexport;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.Cell;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.ByteText;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes records to a table, and reports each one that is not written. Adjacent records of one key
 * in an export form one mutation, because mutations of one row wait for each other.
 */
final class RowLoader extends ReportingConsumer implements AutoCloseable {
  /** One unit of a millisecond timestamp, and as much again for a correction of cluster time. */
  private static final Duration VERSION_INTERVAL = Duration.ofMillis(2);

  private static final int CELL_OVERHEAD_BYTES = 32;

  private final BulkWriter writer;
  private final LineIndex lines = new LineIndex();
  private final Table table;

  /** Whether two writes of a key in one millisecond would get the same timestamp. */
  private final boolean hasRoundedServerTimestamps;

  private final RepeatedKeyQueue repeatedKeys =
      new RepeatedKeyQueue(BulkWriter.DEFAULT_MAX_BUFFERED_BYTES, this::awaitNextTimestamp);

  // The client's event loop adds to these. All other fields belong to the reading thread.
  private final AtomicLong failedWriteCount = new AtomicLong();
  private final AtomicLong unknownWriteCount = new AtomicLong();

  private byte[] lastKey = new byte[0];
  private @Nullable PendingMutation pending;
  private long rowCount;
  private boolean hasWriteSinceBarrier;

  private static final class PendingMutation {
    final long lineNumber;
    RowMutation mutation;
    long sizeBytes;
    int cellCount;

    // These are set only for an exported row that exceeds the limit of one mutation.
    int writtenCellCount;
    boolean hasFailed;

    PendingMutation(InputRow row) {
      lineNumber = row.lineNumber();
      mutation = createMutation(row.key());
    }

    /** Throws {@link InvalidRequestException} if the mutation would exceed its limit. */
    void addCell(Cell cell) {
      if (cell.timestampMicros() == InputRow.NO_TIMESTAMP) {
        mutation.setCell(cell.family(), cell.qualifier(), cell.value());
      } else {
        mutation.setCell(cell.family(), cell.qualifier(), cell.timestampMicros(), cell.value());
      }
      sizeBytes += CELL_OVERHEAD_BYTES + cell.qualifier().length + cell.value().length;
      cellCount++;
    }
  }

  RowLoader(Table table, TableDefinition definition, ImportOptions options, Progress progress) {
    super(options, progress);
    this.table = table;
    hasRoundedServerTimestamps =
        definition.hasMillisecondTimestamps()
            && !options.isExport()
            && options.timestampColumn().isEmpty();
    writer = table.newBulkWriter(BulkWriter.DEFAULT_MAX_BUFFERED_BYTES, this::reportWriteFailure);
  }

  /** Waits until every accepted record has an outcome. */
  @Override
  public void close() {
    submitPending();
    repeatedKeys.drainWrites();
    writer.close();
  }

  Importer.Result getResult() {
    return new Importer.Result(
        Math.max(0, rowCount - failedWriteCount.get()),
        getErrorCount(),
        unknownWriteCount.get(),
        getStopLineNumber());
  }

  /** {@link TimestampParser} checks the units, and an export is restored exactly. */
  private static RowMutation createMutation(byte[] key) {
    return RowMutation.create(key).allowAnyTimestamp();
  }

  @Override
  long getRowCount() {
    return rowCount;
  }

  @Override
  void addRow(InputRow row) {
    if (isExport) {
      addExportedRecord(row);
      return;
    }
    var record = new PendingMutation(row);
    row.cells().forEach(record::addCell);
    rowCount++;
    if (hasRoundedServerTimestamps) {
      repeatedKeys.addWrite(
          row.key(),
          record.sizeBytes,
          () -> addUnlessStopped(record),
          message -> rejectRecord(record, "an earlier record of the same row failed: " + message));
    } else {
      addToWriter(record);
    }
  }

  private void addExportedRecord(InputRow row) {
    if (pending == null || !Arrays.equals(row.key(), lastKey)) {
      submitPending();
      pending = new PendingMutation(row);
      lastKey = row.key();
      rowCount++;
    }
    PendingMutation current = pending;
    for (Cell cell : row.cells()) {
      reportFirstUnitMismatch(row.lineNumber(), cell.timestampMicros());
      try {
        current.addCell(cell);
      } catch (InvalidRequestException mutationIsFull) {
        writePart(current);
        current.addCell(cell);
      }
    }
  }

  private void submitPending() {
    PendingMutation submitted = pending;
    if (submitted != null) {
      pending = null;
      if (submitted.writtenCellCount > 0 || submitted.hasFailed) {
        writePart(submitted);
      } else {
        addToWriter(submitted);
      }
    }
  }

  /** Bad records stop only the reading, so they do not affect a {@code record} that is queued. */
  private void addUnlessStopped(PendingMutation record) {
    if (failedWriteCount.get() < maxErrorCount) {
      addToWriter(record);
    } else {
      rejectRecord(record, "--max-errors stopped the import");
    }
  }

  private void rejectRecord(PendingMutation record, String reason) {
    reportError(
        record.lineNumber,
        "the row '%s' is not written: %s"
            .formatted(ByteText.format(record.mutation.getKey()), reason));
    failedWriteCount.incrementAndGet();
  }

  private void addToWriter(PendingMutation submitted) {
    hasWriteSinceBarrier = true;
    lines.addLine(submitted.lineNumber, writer::flushAsync);
    writer.add(submitted.mutation);
  }

  /** Awaits the outcome of one part of a divided row. After a failure, skips the later parts. */
  private void writePart(PendingMutation part) {
    byte[] key = part.mutation.getKey();
    if (!part.hasFailed) {
      writer.flush();
      try {
        table.mutate(part.mutation);
        part.writtenCellCount = part.cellCount;
      } catch (RegionStoreException failure) {
        part.hasFailed = true;
        String scope =
            part.writtenCellCount == 0
                ? ""
                : "after its first %d cells, ".formatted(part.writtenCellCount);
        reportError(part.lineNumber, scope + describeWriteFailure(key, failure));
        countFailure(failure);
      }
    }
    part.mutation = createMutation(key);
  }

  /** Returns once a new write gets a later millisecond timestamp than every earlier one. */
  private void awaitNextTimestamp() {
    if (!hasWriteSinceBarrier) {
      return;
    }
    hasWriteSinceBarrier = false;
    writer.flush();
    try {
      Thread.sleep(VERSION_INTERVAL);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "the import was interrupted");
    }
  }

  private void reportWriteFailure(RowFailure failure) {
    if (hasRoundedServerTimestamps && failure.cause().getCode() != ErrorCode.INVALID_ARGUMENT) {
      repeatedKeys.recordFailure(failure.key(), String.valueOf(failure.cause().getMessage()));
    }
    reportError(
        lines.getLineNumber(failure.index()), describeWriteFailure(failure.key(), failure.cause()));
    countFailure(failure.cause());
  }

  private void countFailure(RegionStoreException cause) {
    failedWriteCount.incrementAndGet();
    if (cause instanceof OutcomeUnknownException) {
      unknownWriteCount.incrementAndGet();
    }
  }

  private static String describeWriteFailure(byte[] key, RegionStoreException cause) {
    return "the row '%s' %s: %s"
        .formatted(
            ByteText.format(key),
            cause instanceof OutcomeUnknownException
                ? "may or may not be written"
                : "is not written",
            cause.getMessage());
  }
}
