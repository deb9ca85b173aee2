package io.regionstore.workload;

import io.regionstore.workload.ReadCheck.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/** Records writes in the ledger and checks reads against it. Thread-safe. */
final class CheckedTable {
  private final Ledger ledger;
  private final RowFormat format;
  private final Violations violations;
  private final LongAdder unknownRowCount = new LongAdder();
  private volatile Function<long[], Runnable> writeListener = positions -> () -> {};

  CheckedTable(int seriesCount, RowFormat format) {
    this(seriesCount, format, new Violations());
  }

  CheckedTable(int seriesCount, RowFormat format, Violations violations) {
    this.violations = violations;
    this.ledger = new Ledger(seriesCount);
    this.format = format;
  }

  /** {@code listener} precedes each write, and returns what runs on its acknowledgement. */
  void setWriteListener(Function<long[], Runnable> listener) {
    writeListener = listener;
  }

  Ledger getLedger() {
    return ledger;
  }

  RowFormat getFormat() {
    return format;
  }

  Violations getViolations() {
    return violations;
  }

  long getUnknownRowCount() {
    return unknownRowCount.sum();
  }

  /**
   * Writes the rows at {@code positions}, which are pending or already acknowledged. The caller
   * must not modify the array afterwards.
   */
  CompletableFuture<Reply> writeRows(TableConnection connection, long... positions) {
    ledger.applyOutcomes();
    List<Row> rows = new ArrayList<>(positions.length);
    for (long position : positions) {
      rows.add(format.createRow(position));
    }
    Runnable acknowledgementListener = writeListener.apply(positions);
    return connection
        .putRows(rows)
        .handle(
            (result, error) -> {
              ledger.submitOutcome(positions, /* isAcknowledged= */ error == null);
              if (error != null) {
                unknownRowCount.add(positions.length);
                throw error instanceof CompletionException wrapped
                    ? wrapped
                    : new CompletionException(error);
              }
              acknowledgementListener.run();
              return new Reply(positions.length, null);
            });
  }

  /** Starts {@code read}, which must execute {@code query}, and attaches its check. */
  CompletableFuture<Reply> readRows(Query query, Supplier<CompletableFuture<List<Row>>> read) {
    ReadCheck check = new ReadCheck(ledger, format, query);
    return read.get()
        .thenApply(rows -> new Reply(rows.size(), () -> check.verifyRows(rows, violations)));
  }

  CompletableFuture<Reply> scanRows(TableConnection connection, Query query) {
    return readRows(query, () -> startScan(connection, query));
  }

  /** Reads and checks all pages of {@code range}, blocking, and returns the row count. */
  long auditRange(TableConnection connection, Query range) {
    long rowCount = 0;
    for (Query page = range; page.start() < page.end(); ) {
      ReadCheck check = new ReadCheck(ledger, format, page);
      List<Row> rows = startScan(connection, page).join();
      rowCount += rows.size();
      if (!check.verifyRows(rows, violations) || rows.size() < page.limit()) {
        break;
      }
      page = page.resumeAfter(format.decodeKey(rows.get(rows.size() - 1).key()));
    }
    return rowCount;
  }

  /** The outermost bounds are the partition's, so that a row outside all series is found. */
  private CompletableFuture<List<Row>> startScan(TableConnection connection, Query query) {
    boolean reachesTableEnd = query.end() == Positions.pack(ledger.getSeriesCount(), 0);
    return connection.scanRows(
        query.start() == 0 ? format.getPartition().getStartKey() : format.encodeKey(query.start()),
        reachesTableEnd ? format.getPartition().getEndKey() : format.encodeKey(query.end()),
        query.isReverse(),
        query.limit());
  }
}
