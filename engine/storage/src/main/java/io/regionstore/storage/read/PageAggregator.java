package io.regionstore.storage.read;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.GroupAccumulator;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reduces the rows of one attempt at a scan page to their aggregates. */
final class PageAggregator {
  /** About the encoded size of a group, and of each of its summaries. */
  private static final int SUMMARY_BYTES = 64;

  private static final int MAX_QUOTED_VALUE_BYTES = 40;

  private final AggregateInput[] inputs;
  private final byte[][] qualifiers;
  private final NumberParser[] parsers;
  private final long bucketMicros;

  /** 0 if all rows are one series. */
  private final int prefixLength;

  private final GroupAccumulator groups;
  private final MutationCursor cell = new MutationCursor();

  /** The buckets in which the current row has been counted, if it has left its first. */
  private final Set<GroupAccumulator.Bucket> rowBuckets = new HashSet<>();

  private final ByteWriter selectedCells = new ByteWriter(0);

  private byte[] series = Bytes.EMPTY;
  private GroupAccumulator.@Nullable Bucket lastBucket;
  private long lastBucketStartMicros;
  private int rowCount;
  private long inputBytes;
  private long plainBytes;

  /** Throws {@code INVALID_ARGUMENT} if the aggregate of {@code request} is invalid. */
  PageAggregator(ScanRequest request) {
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
    qualifiers =
        Arrays.stream(inputs)
            .map(input -> input.getQualifier().toByteArray())
            .toArray(byte[][]::new);
    parsers = Arrays.stream(inputs).map(NumberParser::new).toArray(NumberParser[]::new);
    bucketMicros = aggregate.getBucketMicros();
    prefixLength = aggregate.getGroupsBySeries() ? request.getSeriesPrefixLength() : 0;
    groups = new GroupAccumulator(inputs.length, request.getIsReverse());
  }

  /** Returns whether the result depends on nothing but the number of rows. */
  boolean isRowCount() {
    return inputs.length == 0 && bucketMicros == 0 && prefixLength == 0;
  }

  int getInputCount() {
    return inputs.length;
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Adds the cells that {@code filter} selects of some plain and live rows. See {@link
   * SourceCursor.EntrySink} for the indexes.
   */
  void addPlainRows(SortedBlock block, int firstIndex, int lastIndex, CellFilter filter) {
    var key = new Slice();
    var cells = new Slice();
    Slice outputCells = filter.selection().getIsKeysOnly() ? new Slice() : cells;
    int direction = lastIndex < firstIndex ? -1 : 1;
    for (int index = firstIndex; index != lastIndex + direction; index += direction) {
      key.readField(block.getContent(), block.getEntryOffset(index));
      cells.readField(block.getContent(), key.getEndOffset());
      plainBytes += cells.getLength();
      if (!filter.selectsEveryColumn()) {
        removeUnselectedCells(cells, filter);
      }
      if (cells.getLength() > 0) {
        addRow(key, outputCells);
      }
    }
  }

  /** Returns the bytes that {@link #addPlainRows} has examined since the last call. */
  long takePlainBytes() {
    long byteCount = plainBytes;
    plainBytes = 0;
    return byteCount;
  }

  private void removeUnselectedCells(Slice cells, CellFilter filter) {
    selectedCells.truncate(0);
    for (cell.reset(cells.getArray(), cells.getOffset(), cells.getLength()); cell.advance(); ) {
      if (filter.selectsPlainCell(cell)) {
        if (cell.getLength() == cells.getLength()) {
          return;
        }
        selectedCells.writeBytes(cell.getArray(), cell.getOffset(), cell.getLength());
      }
    }
    cells.set(selectedCells.getArray(), 0, selectedCells.getLength());
  }

  /** Adds rows that were not read. It requires {@link #isRowCount}. */
  void addUnreadRows(int addedCount) {
    rowCount += addedCount;
    findBucket(0).addRows(addedCount);
  }

  /** Throws {@code INVALID_ARGUMENT} if one of the selected {@code cells} does not parse. */
  void addRow(Slice key, Slice cells) {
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
    return AggregatePage.newBuilder()
        .addAllGroups(groups.takeCompleteGroups())
        .setRowCount(rowCount)
        .setInputBytes(inputBytes)
        .build();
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
      byte[] qualifier = qualifiers[index];
      int offset = cell.getQualifierOffset();
      if (inputs[index].getFamilyId() == cell.getFamilyId()
          && Arrays.equals(
              cell.getArray(),
              offset,
              offset + cell.getQualifierLength(),
              qualifier,
              0,
              qualifier.length)) {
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
