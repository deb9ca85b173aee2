package io.regionstore.storage.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.GroupAccumulator;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.PartialGroup;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.columnar.CellColumn;
import io.regionstore.storage.columnar.DecimalColumn;
import io.regionstore.storage.file.RowStatistics;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reduces the rows of one attempt at a scan page to their aggregates. */
final class PageAggregator implements SourceCursor.EntrySink {
  /** About the encoded size of a group, and of each of its summaries. */
  private static final int SUMMARY_BYTES = 64;

  private static final int MAX_QUOTED_VALUE_BYTES = 40;

  /** What a timestamp or number of a columnar block costs, in the unit of {@link PageScan}. */
  private static final int INTEGER_COST_BYTES = 8;

  /** Bounds the bytes that one step on the event loop parses. Each input parses its column anew. */
  private static final int MAX_INLINE_PARSED_BYTES = 1 << 20;

  /** A row then takes a few seconds, so that its client does not time out and queue it again. */
  private static final int MAX_PARSE_COUNT = 8_000_000;

  /** A row that {@link #addRow} has not added. Both slices are valid until its cursor moves. */
  static final class CostlyRowException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Slice key;
    final transient Slice cells;

    private CostlyRowException(Slice key, Slice cells) {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.key = key;
      this.cells = cells;
    }
  }

  private final AggregateInput[] inputs;
  private final long maxInlineBytes;
  private final CellFilter filter;
  private final NumberParser[] parsers;
  private final boolean readsNumberColumns;
  private final long bucketMicros;

  /** 0 if all rows are one series. */
  private final int prefixLength;

  private final boolean acceptsRepeatedSeries;
  private final GroupAccumulator groups;
  private final MutationCursor cell = new MutationCursor();

  /** The buckets in which the current row has been counted, if it has left its first. */
  private final Set<GroupAccumulator.Bucket> rowBuckets = new HashSet<>();

  private final PlainRowSelector plainRows;

  private byte[] series = Bytes.EMPTY;
  private GroupAccumulator.@Nullable Bucket lastBucket;
  private long lastBucketStartMicros;
  private int rowCount;
  private long inputBytes;
  private long costBytes;

  /** Throws {@code INVALID_ARGUMENT} if the aggregate of {@code request} is invalid. */
  PageAggregator(ScanRequest request, CellFilter filter) {
    this.filter = filter;
    plainRows = new PlainRowSelector(filter, this::addRow);
    AggregateRequest aggregate = request.getAggregate();
    if (aggregate.getInputsCount() > GroupAccumulator.MAX_INPUT_COUNT
        || aggregate.getBucketMicros() < 0) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "expected at most %d inputs and bucket_micros >= 0, got %d and %d"
              .formatted(
                  GroupAccumulator.MAX_INPUT_COUNT,
                  aggregate.getInputsCount(),
                  aggregate.getBucketMicros()));
    }
    inputs = aggregate.getInputsList().toArray(AggregateInput[]::new);
    parsers = Arrays.stream(inputs).map(NumberParser::new).toArray(NumberParser[]::new);
    maxInlineBytes =
        MAX_INLINE_PARSED_BYTES
            / Arrays.stream(inputs)
                .collect(
                    Collectors.groupingBy(
                        input -> Map.entry(input.getFamilyId(), input.getQualifier()),
                        Collectors.counting()))
                .values()
                .stream()
                .reduce(1L, Math::max);
    readsNumberColumns =
        parsers.length > 0
            && filter.canTestPlainCells()
            && !filter.selection().getIsKeysOnly()
            && Arrays.stream(parsers).allMatch(NumberParser::canDecodeColumns);
    bucketMicros = aggregate.getBucketMicros();
    acceptsRepeatedSeries = aggregate.getAcceptsRepeatedSeries();
    prefixLength = aggregate.getGroupsBySeries() ? request.getSeriesPrefixLength() : 0;
    groups = new GroupAccumulator(inputs.length, request.getIsReverse());
  }

  /** Returns whether the result depends on nothing but the number of rows. */
  boolean isRowCount() {
    return inputs.length == 0 && bucketMicros == 0 && prefixLength == 0;
  }

  /** Returns the size of the cells that one step on the event loop may aggregate. */
  long getMaxInlineBytes() {
    return maxInlineBytes;
  }

  int getInputCount() {
    return inputs.length;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns whether the numbers can come from the integers of columnar blocks. */
  boolean readsNumberColumns() {
    return readsNumberColumns;
  }

  /** Adds the selected cells of some plain and live rows. */
  @Override
  public void appendEntries(SortedBlock block, int firstIndex, int lastIndex) {
    plainRows.appendEntries(block, firstIndex, lastIndex);
    costBytes += plainRows.takeCostBytes(getRowCostBytes());
  }

  @Override
  public SourceCursor.@Nullable EntrySink createDirectSink(SortedBlock block, RowStatistics rows) {
    if (isRowCount()
        && filter.selectsEveryRow(rows.minTimestampMicros(), rows.maxTimestampMicros())) {
      costBytes += PageScan.SEARCH_COST_BYTES;
      return this::countRows;
    }
    BlockNumbers numbers =
        readsNumberColumns
            ? block.decodeColumns(columns -> BlockNumbers.decodeBlock(columns, filter, parsers))
            : null;
    if (numbers == null) {
      return null;
    }
    costBytes +=
        PageScan.SEARCH_COST_BYTES
            + (long) INTEGER_COST_BYTES
                * rows.rowCount()
                * (numbers.columns().size() + inputs.length);
    return (keys, firstIndex, lastIndex) -> addColumnarRows(keys, numbers, firstIndex, lastIndex);
  }

  /** Returns the cost of a row whose cells are parsed, apart from their size. */
  long getRowCostBytes() {
    return (long) PageScan.ROW_COST_BYTES * Math.max(1, inputs.length);
  }

  /**
   * Returns the cost of the entries that this and its direct sinks received since the last call.
   */
  long takeCostBytes() {
    long byteCount = costBytes;
    costBytes = 0;
    return byteCount;
  }

  private void countRows(SortedBlock block, int firstIndex, int lastIndex) {
    int addedCount = Math.abs(lastIndex - firstIndex) + 1;
    addUnreadRows(addedCount);
    inputBytes += (long) addedCount * block.getKey(firstIndex).getLength();
    costBytes += PageScan.ROW_COST_BYTES;
  }

  private void addColumnarRows(
      SortedBlock keys, BlockNumbers numbers, int firstIndex, int lastIndex) {
    costBytes += PageScan.ROW_COST_BYTES;
    Slice key = keys.getKey(firstIndex);
    boolean isOneSeries = key.getCommonPrefixLength(keys.getKey(lastIndex)) >= prefixLength;
    boolean hasEnteredSeries = false;
    List<BlockNumbers.SelectedColumn> columns = numbers.columns();
    int direction = lastIndex < firstIndex ? -1 : 1;
    for (int index = firstIndex; index != lastIndex + direction; index += direction) {
      if (!hasEnteredSeries) {
        key.readField(keys.getContent(), keys.getEntryOffset(index));
        enterSeries(key);
        hasEnteredSeries = isOneSeries;
      }
      GroupAccumulator.Bucket previousBucket = null;
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        BlockNumbers.SelectedColumn column = columns.get(columnIndex);
        long timestampMicros = column.timestamps()[index];
        if (timestampMicros != CellColumn.NO_TIMESTAMP) {
          GroupAccumulator.Bucket bucket = findBucket(timestampMicros);
          countRowOnce(bucket, previousBucket);
          addNumbers(column.numbersByInput(), index, timestampMicros, bucket);
          inputBytes += numbers.cellBytes();
          previousBucket = bucket;
        }
      }
      rowCount += previousBucket == null ? 0 : 1;
      if (!rowBuckets.isEmpty()) {
        rowBuckets.clear();
      }
    }
  }

  private static void addNumbers(
      @Nullable DecimalColumn[] numbersByInput,
      int rowIndex,
      long timestampMicros,
      GroupAccumulator.Bucket bucket) {
    for (int index = 0; index < numbersByInput.length; index++) {
      DecimalColumn numbers = numbersByInput[index];
      BigDecimal number = numbers == null ? null : numbers.findNumber(rowIndex);
      if (number != null) {
        bucket.getSummary(index).addValue(number, timestampMicros);
      }
    }
  }

  /** Adds rows that were not read. It requires {@link #isRowCount}. */
  void addUnreadRows(int addedCount) {
    rowCount += addedCount;
    findBucket(0).addRows(addedCount);
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if one of the selected {@code cells} does not parse, and {@link
   * CostlyRowException} if they are too large for the event loop.
   */
  void addRow(Slice key, Slice cells) {
    if (cells.getLength() > maxInlineBytes) {
      throw new CostlyRowException(key, cells);
    }
    addCells(key, cells);
  }

  /** Returns the page of one row of any size. It runs in the background, on a new aggregator. */
  AggregatePage aggregateRow(Slice key, Slice cells) {
    long parseCount = 0;
    for (cell.reset(cells.getArray(), cells.getOffset(), cells.getLength()); cell.advance(); ) {
      for (NumberParser parser : parsers) {
        parseCount += parser.readsColumn(cell) ? 1 : 0;
      }
    }
    if (parseCount > MAX_PARSE_COUNT) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the aggregate reads %d numbers of row '%s', and the limit is %d; select fewer cells or columns"
              .formatted(parseCount, ByteText.format(key.toByteArray()), MAX_PARSE_COUNT));
    }
    addCells(key, cells);
    return buildPage();
  }

  private void addCells(Slice key, Slice cells) {

    rowCount++;
    inputBytes += key.getLength() + cells.getLength();
    enterSeries(key);
    GroupAccumulator.Bucket previousBucket = null;
    for (cell.reset(cells.getArray(), cells.getOffset(), cells.getLength()); cell.advance(); ) {
      if (cell.getFamilyId() != PackedMutations.LABEL_FAMILY_ID) {
        GroupAccumulator.Bucket bucket = findBucket(cell.getTimestampMicros());
        countRowOnce(bucket, previousBucket);
        addCell(key, bucket);
        previousBucket = bucket;
      }
    }
    if (previousBucket == null) {
      findBucket(0).addRows(1);
    }
    rowBuckets.clear();
  }

  /** Returns about the encoded size of the page. */
  long estimateSizeBytes() {
    return groups.getGroupCount() * (series.length + SUMMARY_BYTES * (1L + inputs.length));
  }

  AggregatePage buildPage() {
    groups.finishSeries();
    AggregatePage.Builder page = AggregatePage.newBuilder();
    ByteString previousSeries = ByteString.EMPTY;
    for (PartialGroup group : groups.takeCompleteGroups()) {
      // A page cannot end within a row, whose buckets times a long series could exceed a message.
      boolean repeatsSeries =
          acceptsRepeatedSeries
              && !previousSeries.isEmpty()
              && previousSeries.equals(group.getSeries());
      page.addGroups(
          repeatsSeries ? group.toBuilder().clearSeries().setRepeatsSeries(true).build() : group);
      previousSeries = group.getSeries();
    }
    return page.setRowCount(rowCount).setInputBytes(inputBytes).build();
  }

  private void enterSeries(Slice key) {
    int offset = key.getOffset();
    int endOffset = offset + Math.min(prefixLength, key.getLength());
    if (!Arrays.equals(key.getArray(), offset, endOffset, series, 0, series.length)) {
      series = Arrays.copyOfRange(key.getArray(), offset, endOffset);
      groups.enterSeries(UnsafeByteOperations.unsafeWrap(series));
      lastBucket = null;
    }
  }

  private GroupAccumulator.Bucket findBucket(long timestampMicros) {
    long startMicros = bucketMicros == 0 ? 0 : timestampMicros - timestampMicros % bucketMicros;
    if (lastBucket == null || startMicros != lastBucketStartMicros) {
      lastBucket = groups.getOrCreateBucket(startMicros);
      lastBucketStartMicros = startMicros;
    }
    return lastBucket;
  }

  /** {@code previousBucket} is that of the row's previous cell. */
  private void countRowOnce(
      GroupAccumulator.Bucket bucket, GroupAccumulator.@Nullable Bucket previousBucket) {
    if (previousBucket == null) {
      bucket.addRows(1);
    } else if (!bucket.equals(previousBucket)) {
      rowBuckets.add(previousBucket);
      bucket.addRows(rowBuckets.add(bucket) ? 1 : 0);
    }
  }

  private void addCell(Slice key, GroupAccumulator.Bucket bucket) {
    for (int index = 0; index < inputs.length; index++) {
      if (parsers[index].readsColumn(cell)) {
        BigDecimal number = parseCell(key, index);
        if (number != null) {
          bucket.getSummary(index).addValue(number, cell.getTimestampMicros());
        }
      }
    }
  }

  private @Nullable BigDecimal parseCell(Slice key, int inputIndex) {
    int offset = cell.getValueOffset();
    int length = cell.getValueLength();
    try {
      return parsers[inputIndex].parseValue(cell.getArray(), offset, length);
    } catch (NumberFormatException malformed) {
      int quotedLength = Math.min(length, MAX_QUOTED_VALUE_BYTES);
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot aggregate row '%s', qualifier '%s': expected %s, got '%s%s'"
              .formatted(
                  ByteText.format(key.toByteArray()),
                  ByteText.format(cell.copyQualifier()),
                  NumberParser.describeExpectedValue(inputs[inputIndex]),
                  ByteText.format(
                      Arrays.copyOfRange(cell.getArray(), offset, offset + quotedLength)),
                  quotedLength < length ? "..." : ""),
          malformed);
    }
  }
}
