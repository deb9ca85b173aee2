package io.regionstore.importexport;

import com.google.protobuf.ByteString;
import io.regionstore.client.Cell;
import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.LoadAttempts;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.Retention;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampExemptions;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Sorts all records, and then loads them one file at a time, while it builds the next file. Files
 * that arrive in key order form one sorted run, which needs no compaction.
 */
final class BulkLoader extends ReportingConsumer implements Closeable {
  /** A repeated load applies once, so it may outwait compactions that exceed its timeout. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final OperatorClient client;
  private final Table table;
  private final TableDefinition definition;
  private final List<String> families;
  private final BulkOptions bulkOptions;
  private final RowSorter sorter;
  private final ByteWriter packedCells = new ByteWriter(0);

  /** That of release 0.4.0, which has the families' indexes in the table's definition. */
  private final CRC32C packedChecksum = new CRC32C();

  /** The order of stored cells, which spares the servers a sort of each row. */
  private final Comparator<Cell> cellOrder;

  private CompletableFuture<Void> runningLoad = CompletableFuture.completedFuture(null);
  private byte[] lastKey = {};
  private byte[] minKey = {};
  private byte[] maxKey = {};
  private long rowCount;
  private long sortedRecordCount;
  private long recordCount;

  /** Written by {@link #runningLoad}, and read after its end. */
  private int loadedFileCount;

  /**
   * The rows that an earlier attempt had added, and the others. Written by {@link #runningLoad}.
   */
  private long skippedRowCount;

  private long addedRowCount;

  /** For each key that no started file has, the rows of the input that it stands for. */
  private final Deque<Integer> rowCountsOfKeys = new ArrayDeque<>();

  private byte[] lastSortedKey = {};

  BulkLoader(
      OperatorClient client,
      Table table,
      TableDefinition definition,
      ImportOptions options,
      BulkOptions bulkOptions,
      Progress progress) {
    super(options, progress);
    this.client = client;
    this.table = table;
    this.definition = definition;
    families = definition.families().stream().map(FamilyDefinition::name).toList();
    this.bulkOptions = bulkOptions;
    sorter = new RowSorter(bulkOptions.temporaryDirectory(), RowSorter.DEFAULT_MAX_BUFFERED_BYTES);
    cellOrder =
        (first, second) ->
            first.family().equals(second.family())
                ? Arrays.compareUnsigned(first.qualifier(), second.qualifier())
                : families.indexOf(first.family()) - families.indexOf(second.family());
  }

  /** Loads an empty file, so that a refusal by the cluster precedes the sort. */
  void checkTable() {
    table.load(
        LoadFile.parse(
            LoadFileContent.encode(
                    /* loadId= */ 0,
                    KeyRange.copyOf(new byte[0], new byte[1]),
                    families,
                    new byte[0],
                    0,
                    0)
                .getBytes()));
  }

  @Override
  void checkRow(InputRow row) {
    row.cells().forEach(this::checkTimestamp);
  }

  @Override
  void addRow(InputRow row) {
    Cell[] cells = row.cells().toArray(new Cell[0]);
    Arrays.sort(cells, cellOrder);
    packedCells.truncate(0);
    for (Cell cell : cells) {
      if (isExport) {
        reportFirstUnitMismatch(row.lineNumber(), cell.timestampMicros());
      }
      // TimestampParser checks the units, and an export is restored exactly.
      PackedMutations.writeSetCell(
          packedCells,
          families.indexOf(cell.family()) + 1,
          cell.qualifier(),
          cell.timestampMicros() == InputRow.NO_TIMESTAMP
              ? PackedMutations.SERVER_TIMESTAMP
              : TimestampExemptions.encodeTimestamp(cell.timestampMicros()),
          cell.value());
    }
    Limits.checkLength("row", packedCells.getLength(), Limits.MAX_MUTATION_BYTES);
    packedChecksum.update(row.key());
    packedChecksum.update(packedCells.getArray(), 0, packedCells.getLength());
    if (recordCount == 0 || Arrays.compareUnsigned(row.key(), minKey) < 0) {
      minKey = row.key();
    }
    if (Arrays.compareUnsigned(row.key(), maxKey) > 0) {
      maxKey = row.key();
    }
    try {
      sorter.addRow(row.key(), packedCells.getArray(), packedCells.getLength());
    } catch (IOException failure) {
      throw createSortError(failure);
    }
    if (!isExport || !Arrays.equals(row.key(), lastKey)) {
      rowCount++;
    }
    lastKey = row.key();
    recordCount++;
  }

  /** A server would reject the cell's whole file, and could not name its line. */
  private void checkTimestamp(Cell cell) {
    long timestampMicros = cell.timestampMicros();
    if (definition.hasMillisecondTimestamps() && timestampMicros % 1000 > 0) {
      throw new IllegalArgumentException(
          "the table has millisecond granularity, and timestamp=%d is not a multiple of 1000"
              .formatted(timestampMicros));
    }
    if (TimestampUnit.mayBeSecondsOrMilliseconds(timestampMicros)
        && isExpiredByAge(
            definition.families().get(families.indexOf(cell.family())).retention(),
            Duration.between(
                Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS), Instant.now()))) {
      throw new IllegalArgumentException(
          "timestamp=%d lies in 1970, beyond the age limit of family '%s', so it probably has a wrong unit"
              .formatted(timestampMicros, cell.family()));
    }
  }

  private static boolean isExpiredByAge(Retention rule, Duration age) {
    return switch (rule) {
      case Retention.MaxAge(var maxAge) -> age.compareTo(maxAge) > 0;
      case Retention.AnyOf(var rules) ->
          rules.stream().anyMatch(operand -> isExpiredByAge(operand, age));
      case Retention.AllOf(var rules) ->
          rules.stream().allMatch(operand -> isExpiredByAge(operand, age));
      case Retention.KeepAll _, Retention.MaxVersions _ -> false;
    };
  }

  @Override
  long getRowCount() {
    return rowCount;
  }

  /** Loads nothing if too many errors have stopped the reading. */
  Importer.Result loadRows() {
    if (getStopLineNumber() != 0) {
      reportNote("no row was loaded");
      return new Importer.Result(0, getErrorCount(), getStopLineNumber());
    }
    String loadId;
    LoadIdSelector.StoredId storedId;
    try {
      var selector = new LoadIdSelector(describeInput(), this::probeLoad);
      loadId = bulkOptions.loadId().isEmpty() ? selector.generateLoadId() : bulkOptions.loadId();
      storedId = selector.selectStoredId(loadId);
    } catch (IOException failure) {
      throw createSortError(failure);
    }
    reportNote(
        "to resume this load after an interruption, repeat the command with --load-id " + loadId);
    var builder =
        new LoadFileBuilder(
            storedId.loadId(),
            storedId.creationTimeMicros(),
            families,
            this::listVersionLimits,
            file -> startLoad(file.withRowChecksum(storedId.rowChecksum())));
    try {
      sorter.scanRows(
          (key, cells) -> {
            builder.addPackedCells(key, cells, cells.length);
            countSortedRecord(key);
          });

      builder.finish();
      awaitLoad();
    } catch (IOException failure) {
      throw createSortError(failure);
    } catch (RegionStoreException failure) {
      runningLoad.exceptionally(_ -> null).join();
      throw failure.copyWithMessage(
          "%s. %d of the load's files had been added before, in key order"
              .formatted(failure.getMessage(), loadedFileCount));
    }
    // Only this import's own attempts can have added rows under a generated id.
    if (skippedRowCount == 0 || bulkOptions.loadId().isEmpty()) {
      return new Importer.Result(rowCount, getErrorCount(), 0);
    }
    reportNote(
        "%d row(s) were skipped, because load %s has added them before. To add them again, omit --load-id"
            .formatted(skippedRowCount, loadId));
    return new Importer.Result(addedRowCount, getErrorCount(), 0);
  }

  private void countSortedRecord(byte[] key) {
    if (!Arrays.equals(key, lastSortedKey)) {
      rowCountsOfKeys.addLast(1);
    } else if (!isExport) {
      rowCountsOfKeys.addLast(rowCountsOfKeys.removeLast() + 1);
    }
    lastSortedKey = key;
    sortedRecordCount++;
  }

  /** Looks them up again, because a limit may have been raised since the import started. */
  private Map<Integer, Integer> listVersionLimits() {
    var limitsByFamilyId = new HashMap<Integer, Integer>();
    for (FamilyDefinition family : client.getAdmin().lookUpTable(table.getName()).families()) {
      limitsByFamilyId.put(
          families.indexOf(family.name()) + 1, computeVersionLimit(family.retention()));
    }
    return limitsByFamilyId;
  }

  /** Returns the number of versions beyond which {@code rule} removes a cell of any age. */
  private static int computeVersionLimit(Retention rule) {
    return switch (rule) {
      case Retention.MaxVersions(var versionCount) -> versionCount;
      case Retention.AnyOf(var rules) ->
          rules.stream().mapToInt(BulkLoader::computeVersionLimit).min().orElse(Integer.MAX_VALUE);
      case Retention.AllOf(var rules) ->
          rules.stream().mapToInt(BulkLoader::computeVersionLimit).max().orElse(Integer.MAX_VALUE);
      case Retention.KeepAll _, Retention.MaxAge _ -> Integer.MAX_VALUE;
    };
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }

  private UncheckedIOException createSortError(IOException failure) {
    return new UncheckedIOException(
        new IOException(
            "cannot sort the rows in %s: %s. Name a directory with more space in --temporary-directory"
                .formatted(bulkOptions.temporaryDirectory(), failure.getMessage()),
            failure));
  }

  private LoadIdSelector.Input describeInput() throws IOException {
    var checksum = new RowChecksum(families);
    sorter.scanRows(checksum);
    return new LoadIdSelector.Input(
        sorter,
        KeyRange.copyOf(minKey, Arrays.copyOf(maxKey, maxKey.length + 1)),
        checksum.computeValue(),
        packedChecksum.getValue() + " " + recordCount,
        getErrorCount() > 0);
  }

  private LoadStatus probeLoad(LoadFile emptyFile) {
    return callWithRetries(
        "the check of --load-id", () -> client.probeLoad(table.getName(), emptyFile));
  }

  private void startLoad(LoadFile file) {
    awaitLoad();
    progress.redrawLine(() -> "loading: %d%%".formatted(100 * sortedRecordCount / recordCount));
    int[] rowCounts = rowCountsOfKeys.stream().mapToInt(Integer::intValue).toArray();
    rowCountsOfKeys.clear();
    runningLoad = CompletableFuture.runAsync(() -> countRows(file, rowCounts, loadFile(file)));
  }

  /** {@code rowCounts} has an element for each key of {@code file}. */
  private void countRows(LoadFile file, int[] rowCounts, List<KeyRange> skippedRanges) {
    var remainingRanges =
        new PriorityQueue<>(Comparator.comparing(KeyRange::start, KeyRange.KEY_ORDER));
    remainingRanges.addAll(skippedRanges);
    ByteReader rows = file.getContent().openRows();
    for (int keyRowCount : rowCounts) {
      int keyLength = rows.readVarint();
      ByteString key = ByteString.copyFrom(rows.getArray(), rows.skipBytes(keyLength), keyLength);
      rows.skipBytes(rows.readVarint());
      var remainingKeys = new KeyRange(key, ByteString.EMPTY);
      while (!remainingRanges.isEmpty() && !remainingRanges.element().overlaps(remainingKeys)) {
        remainingRanges.remove();
      }
      if (!remainingRanges.isEmpty() && remainingRanges.element().contains(key)) {
        skippedRowCount += keyRowCount;
      } else {
        addedRowCount += keyRowCount;
      }
    }
  }

  /** Returns the ranges that an earlier import had loaded. */
  private List<KeyRange> loadFile(LoadFile file) {
    var attempts = new LoadAttempts();
    List<KeyRange> skippedRanges =
        callWithRetries("the load of a file", () -> table.loadAndListSkipped(file, attempts));
    loadedFileCount++;
    return skippedRanges;
  }

  private <T> T callWithRetries(String description, Supplier<T> call) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.get();
      } catch (RegionStoreException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !isTransient(failure)) {
          throw failure;
        }
        reportNote("repeating %s: %s".formatted(description, failure.getMessage()));
      }
    }
  }

  private static boolean isTransient(RegionStoreException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
  }

  private void awaitLoad() {
    try {
      runningLoad.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RegionStoreException cause ? cause : failure;
    }
  }
}
