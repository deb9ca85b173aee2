package io.regionstore.importexport;

import io.regionstore.client.Cell;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Checks each record, reports the bad ones, and stops the reading after too many. */
abstract class ReportingConsumer implements RowConsumer {
  final Progress progress;
  final int maxErrorCount;
  final boolean isExport;

  /** Any thread may add to it. The other fields belong to the reading thread. */
  private final AtomicLong errorCount = new AtomicLong();

  private long stopLineNumber;
  private boolean hasReportedUnit;

  ReportingConsumer(ImportOptions options, Progress progress) {
    this.progress = progress;
    this.maxErrorCount = options.maxErrorCount();
    this.isExport = options.isExport();
  }

  /** Throws as {@link #addRow} does, before any record of the same row is added. */
  void checkRow(InputRow row) {}

  /** Takes a row within the limits. Throws {@link StoreException} to report it as bad. */
  abstract void addRow(InputRow row);

  abstract long getRowCount();

  @Override
  public boolean acceptRecords(List<InputRecord> records) {
    long lineNumber = records.getFirst().lineNumber();
    if (errorCount.get() >= maxErrorCount) {
      stopLineNumber = lineNumber;
      return false;
    }
    try {
      var rows = new ArrayList<InputRow>(records.size());
      for (InputRecord record : records) {
        lineNumber = record.lineNumber();
        rows.add(record.parser().get());
        checkLimits(rows.getLast());
        checkRow(rows.getLast());
      }
      rows.forEach(this::addRow);
    } catch (IllegalArgumentException | StoreException exception) {
      String scope =
          records.getFirst().lineNumber() == records.getLast().lineNumber()
              ? ""
              : " (lines %d to %d have the same key, and were skipped)"
                  .formatted(records.getFirst().lineNumber(), records.getLast().lineNumber());
      reportError(lineNumber, exception.getMessage() + scope);
    }
    progress.update(getRowCount());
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

  long getErrorCount() {
    return errorCount.get();
  }

  /** Returns the first line that was left unread after too many errors, or 0. */
  long getStopLineNumber() {
    return stopLineNumber;
  }

  /** A file of another program, in another unit, cannot be distinguished from an export. */
  void reportFirstUnitMismatch(long lineNumber, long timestamp) {
    TimestampUnit unit = TimestampUnit.MICROSECONDS.findOtherProbableUnit(timestamp).orElse(null);
    if (unit != null && !hasReportedUnit) {
      hasReportedUnit = true;
      reportNote(
          "timestamp=%d in line %d %s. It is not converted without --timestamp-unit %s"
              .formatted(
                  timestamp,
                  lineNumber,
                  unit.describeMismatch(timestamp, TimestampUnit.MICROSECONDS),
                  unit));
    }
  }

  void reportError(long lineNumber, String reason) {
    errorCount.incrementAndGet();
    progress.printMessage("line %d: %s".formatted(lineNumber, reason));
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
}
