package io.regionstore.importexport;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.Cell;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Table;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.runtime.StoreException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes records to a table, and reports each one that is not written. Adjacent records of one key
 * in an export form one mutation, because mutations of one row wait for each other.
 */
final class RowLoader implements RowConsumer, AutoCloseable {
  /** A larger row is written in several mutations, since it may exceed the limit of one. */
  private static final int MUTATION_TARGET_BYTES = 8 << 20;

  private static final int CELL_OVERHEAD_BYTES = 32;

  private final Progress progress;
  private final int maxErrorCount;
  private final boolean isExport;
  private final BulkWriter writer;
  private final LineIndex lines = new LineIndex();

  // The client's event loop adds to these. All other fields belong to the reading thread.
  private final AtomicLong failedWriteCount = new AtomicLong();
  private final AtomicLong errorCount = new AtomicLong();

  private byte[] lastKey = new byte[0];
  private @Nullable PendingMutation pending;
  private long rowCount;
  private long stopLineNumber;

  private static final class PendingMutation {
    final long lineNumber;
    final RowMutation mutation;
    long sizeBytes;

    PendingMutation(InputRow row) {
      lineNumber = row.lineNumber();
      mutation = RowMutation.create(row.key());
    }
  }

  RowLoader(Table table, ImportOptions options, Progress progress) {
    this.progress = progress;
    this.maxErrorCount = options.maxErrorCount();
    this.isExport = options.isExport();
    writer = table.newBulkWriter(BulkWriter.DEFAULT_MAX_BUFFERED_BYTES, this::reportWriteFailure);
  }

  @Override
  public boolean acceptRecord(long lineNumber, Supplier<InputRow> parser) {
    if (errorCount.get() >= maxErrorCount) {
      stopLineNumber = lineNumber;
      return false;
    }
    try {
      InputRow row = parser.get();
      checkLimits(row);
      addRow(row);
    } catch (IllegalArgumentException | StoreException exception) {
      reportError(lineNumber, String.valueOf(exception.getMessage()));
    }
    progress.update(rowCount);
    return true;
  }

  @Override
  public void reportSkippedLine(long lineNumber, String text) {
    progress.printMessage(
        "line %d: skipped %s, which is above the header"
            .formatted(lineNumber, FieldText.quoteText(text)));
  }

  @Override
  public void reportNote(String message) {
    progress.printMessage("note: " + message);
  }

  /** Waits until every accepted record has an outcome. */
  @Override
  public void close() {
    submitPending();
    writer.close();
  }

  Importer.Result getResult() {
    return new Importer.Result(
        Math.max(0, rowCount - failedWriteCount.get()), errorCount.get(), stopLineNumber);
  }

  /** Checks the whole record first, so that no part of a bad one is written. */
  private static void checkLimits(InputRow row) {
    Limits.checkKeyLength(row.key().length);
    if (row.cells().isEmpty()) {
      throw new IllegalArgumentException("it has a key, but no values");
    }
    for (Cell cell : row.cells()) {
      Limits.checkLength("qualifier", cell.qualifier().length, Limits.MAX_QUALIFIER_BYTES);
      Limits.checkLength("value", cell.value().length, Limits.MAX_VALUE_BYTES);
      if (cell.timestampMicros() >= PackedMutations.END_OF_TIME) {
        throw new IllegalArgumentException(
            "expected a timestamp below " + PackedMutations.END_OF_TIME);
      }
    }
  }

  private void addRow(InputRow row) {
    if (!isExport || !Arrays.equals(row.key(), lastKey)) {
      submitPending();
      lastKey = row.key();
      rowCount++;
    }
    for (Cell cell : row.cells()) {
      if (pending == null) {
        pending = new PendingMutation(row);
      }
      if (cell.timestampMicros() == InputRow.NO_TIMESTAMP) {
        pending.mutation.setCell(cell.family(), cell.qualifier(), cell.value());
      } else {
        pending.mutation.setCell(
            cell.family(), cell.qualifier(), cell.timestampMicros(), cell.value());
      }
      pending.sizeBytes += CELL_OVERHEAD_BYTES + cell.qualifier().length + cell.value().length;
      if (pending.sizeBytes >= MUTATION_TARGET_BYTES) {
        submitPending();
      }
    }
  }

  private void submitPending() {
    PendingMutation submitted = pending;
    if (submitted != null) {
      pending = null;
      lines.addLine(submitted.lineNumber, writer::flushAsync);
      writer.add(submitted.mutation);
    }
  }

  private void reportWriteFailure(RowFailure failure) {
    reportError(
        lines.getLineNumber(failure.index()),
        "the row '%s' %s: %s"
            .formatted(
                ByteText.format(failure.key()),
                failure.cause() instanceof OutcomeUnknownException
                    ? "may or may not be written"
                    : "is not written",
                failure.cause().getMessage()));
    failedWriteCount.incrementAndGet();
  }

  private void reportError(long lineNumber, String reason) {
    errorCount.incrementAndGet();
    progress.printMessage("line %d: %s".formatted(lineNumber, reason));
  }
}
