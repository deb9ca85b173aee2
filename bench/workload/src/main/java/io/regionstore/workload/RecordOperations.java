package io.regionstore.workload;

import io.regionstore.workload.ReadCheck.Query;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;

/**
 * The operations of a named workload, for one sending thread. A record is the first row of a
 * series. An insert adds a row to a series, so new keys are spread over the key space.
 */
final class RecordOperations implements OperationSource {
  private static final int BULK_ROW_COUNT = 2000;
  private static final int APPEND_ROW_COUNT = 50;
  private static final int SCAN_ROW_COUNT = 12;
  private static final int MAX_RANDOM_SCAN_ROW_COUNT = 100;
  private static final int PAGE_ROW_COUNT = 2000;

  enum Operation {
    INSERT(Kind.WRITE),
    INSERT_BULK(Kind.WRITE),
    /** Inserts after the last key of the table. */
    APPEND_BATCH(Kind.WRITE),
    UPDATE(Kind.WRITE),
    READ_MODIFY_WRITE(Kind.WRITE),
    INCREMENT(Kind.WRITE),
    COMPARE_AND_PUT(Kind.WRITE),
    GET(Kind.READ),
    /** Prefers the rows that were inserted last. */
    GET_RECENT(Kind.READ),
    SCAN(Kind.READ),
    REVERSE_SCAN(Kind.READ),
    SCAN_RANDOM_LENGTH(Kind.READ),
    /** Continues a scan of the whole table that all threads share. */
    SCAN_NEXT_PAGE(Kind.READ);

    private final Kind kind;

    Operation(Kind kind) {
      this.kind = kind;
    }
  }

  /**
   * What the threads of one run share.
   *
   * @param cursor counts the inserted rows, or the scanned pages
   */
  record SharedState(
      NamedWorkload workload,
      CheckedTable table,
      RecordFormat format,
      RecordVersions versions,
      Popularity popularity,
      AtomicLong cursor) {}

  private final SharedState shared;
  private final CheckedTable table;
  private final int recordCount;
  private final RandomGenerator random;
  private Operation operation = Operation.GET;

  RecordOperations(SharedState shared, RandomGenerator random) {
    this.shared = shared;
    this.random = random;
    table = shared.table();
    recordCount = table.getLedger().getSeriesCount();
  }

  @Override
  public Kind selectNextOperation() {
    operation = shared.workload().sampleOperation(random);
    return operation.kind;
  }

  @Override
  public CompletableFuture<Reply> startOperation(TableConnection connection) {
    Popularity popularity = shared.popularity();
    int rank = popularity.sampleRank(random);
    int record = popularity.getSeries(rank);
    return switch (operation) {
      case INSERT -> insertRows(connection, 1, popularity::getSeries);
      case INSERT_BULK -> insertRows(connection, BULK_ROW_COUNT, popularity::getSeries);
      case APPEND_BATCH -> insertRows(connection, APPEND_ROW_COUNT, insertIndex -> recordCount - 1);
      case UPDATE -> overwriteRecord(connection, record).thenApply(result -> new Reply(1, null));
      case READ_MODIFY_WRITE ->
          getNewestRow(connection, record)
              .thenCompose(reply -> overwriteRecord(connection, record).thenApply(result -> reply));
      case INCREMENT -> incrementRecord(connection, record);
      case COMPARE_AND_PUT -> writeConditionally(connection, record);
      case GET -> getNewestRow(connection, record);
      case GET_RECENT ->
          getNewestRow(
              connection, popularity.getSeries(shared.cursor().get() + recordCount - 1 - rank));
      case SCAN -> scanRecords(connection, record, SCAN_ROW_COUNT);
      case REVERSE_SCAN ->
          table.scanRows(
              connection,
              Query.selectSeries(
                  Math.max(0, record + 1 - SCAN_ROW_COUNT), record + 1, true, SCAN_ROW_COUNT));
      case SCAN_RANDOM_LENGTH ->
          scanRecords(connection, record, 1 + random.nextInt(MAX_RANDOM_SCAN_ROW_COUNT));
      case SCAN_NEXT_PAGE -> {
        long pageIndex =
            shared.cursor().getAndIncrement() % ((recordCount - 1) / PAGE_ROW_COUNT + 1);
        yield scanRecords(connection, (int) pageIndex * PAGE_ROW_COUNT, PAGE_ROW_COUNT);
      }
    };
  }

  private CompletableFuture<Reply> insertRows(
      TableConnection connection, int rowCount, LongToIntFunction seriesByInsertIndex) {
    long firstIndex = shared.cursor().getAndAdd(rowCount);
    long[] positions = new long[rowCount];
    Arrays.setAll(
        positions,
        index ->
            table.getLedger().allocatePending(seriesByInsertIndex.applyAsInt(firstIndex + index)));
    return table.writeRows(connection, positions);
  }

  private CompletableFuture<?> overwriteRecord(TableConnection connection, int record) {
    long position = Positions.pack(record, 0);
    return shared
        .versions()
        .runOverwrite(
            record,
            version -> connection.putRows(List.of(shared.format().createRow(position, version))));
  }

  private CompletableFuture<Reply> incrementRecord(TableConnection connection, int record) {
    byte[] key = shared.format().encodeKey(Positions.pack(record, 0));
    return shared
        .versions()
        .runIncrement(record, table.getViolations(), () -> connection.incrementCounter(key))
        .thenApply(result -> new Reply(1, null));
  }

  private CompletableFuture<Reply> writeConditionally(TableConnection connection, int record) {
    long position = Positions.pack(record, 0);
    RecordFormat format = shared.format();
    return shared
        .versions()
        .runConditionalWrite(
            record,
            table.getViolations(),
            version ->
                connection.compareAndPut(
                    format.createRow(position, version + 1),
                    format.createValue(position, version, 0)))
        .thenApply(isApplied -> new Reply(isApplied ? 1 : 0, null));
  }

  private CompletableFuture<Reply> getNewestRow(TableConnection connection, int series) {
    long position =
        Positions.pack(series, table.getLedger().takeSnapshot(series).nextSequence() - 1);
    return table.readRows(
        new Query(position, position + 1, false, 1),
        () -> connection.getRow(shared.format().encodeKey(position)));
  }

  /** Every series has a row, so {@code rowCount} rows span at most as many series. */
  private CompletableFuture<Reply> scanRecords(
      TableConnection connection, int firstRecord, int rowCount) {
    return table.scanRows(
        connection,
        Query.selectSeries(
            firstRecord, Math.min(recordCount, firstRecord + rowCount), false, rowCount));
  }
}
