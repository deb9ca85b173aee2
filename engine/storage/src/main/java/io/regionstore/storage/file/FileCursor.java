package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.PackedMutations;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.read.AccessPattern;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.read.TimeFilter;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one section of a store file through the block cache, in either direction. */
public final class FileCursor extends SourceCursor {
  /** A scan that expects more blocks than this does not keep the ones it reads in the cache. */
  private static final int MAX_READ_AHEAD_BLOCK_COUNT = 48;

  /** A cursor that has read this many consecutive blocks loads further ones before it misses. */
  private static final int MIN_SEQUENTIAL_BLOCK_COUNT = 3;

  /** How many blocks ahead of the current one such a load may start. */
  private static final int PREFETCH_DISTANCE = 2 * MAX_READ_AHEAD_BLOCK_COUNT;

  /** Fewer expected blocks are left to a miss, so that prefetching does not fragment reads. */
  private static final int MIN_PREFETCH_BLOCK_COUNT = MAX_READ_AHEAD_BLOCK_COUNT / 2;

  /** One background task decodes about this many rows, in at most the following block count. */
  private static final int ROWS_PER_DECODING_TASK = 1_024;

  private static final int MAX_BLOCKS_PER_DECODING_TASK = 32;

  /** The tasks that run ahead of a long scan. They cover more than a long page. */
  private static final int DECODING_TASK_COUNT = 6;

  private final BlockLoader loader;
  private final StoreFile file;
  private final SourceQuery query;
  private final RequestContext context;
  private final int direction;

  // The path to the current entry. A level is null until it has been entered.
  private @Nullable SortedBlock sectionIndex;
  private int partitionIndex;
  private @Nullable SortedBlock partition;
  private int blockIndex;
  private @Nullable SortedBlock block;
  private int entryIndex;

  /**
   * Set while {@link #block} is a decoded range of this block, from {@link #rangeStartIndex} on.
   */
  private @Nullable SortedBlock columnarBlock;

  private int rangeStartIndex;

  /** The statistics of the current block. Null until needed, and in a file that has none. */
  private @Nullable RowStatistics blockStatistics;

  private boolean hasRequestedDirectSink;

  /** Receives the rows of the current block without their values. */
  private @Nullable EntrySink directSink;

  private boolean hasPartitionGroups;
  private boolean hasSeriesFilter;
  private int rowsPerBlock;
  private int returnedRowCount;

  /** The blocks that were entered since the cursor last skipped one. */
  private int sequentialBlockCount;

  /** How many blocks after the current one are known to be cached or being loaded. */
  private int prefetchedBlockCount;

  /** Whether {@link #skipSelectedRows} has skipped many blocks before the next one. */
  private boolean hasCountedBlocks;

  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  public FileCursor(BlockLoader loader, StoreFile file, SourceQuery query, RequestContext context) {
    this.loader = loader;
    this.file = file;
    this.query = query;
    this.context = context;
    this.direction = query.isReverse() ? -1 : 1;
  }

  @Override
  public Step advance() {
    while (true) {
      if (block != null) {
        entryIndex += direction;
        if (columnarBlock != null && !block.hasEntry(entryIndex)) {
          block = columnarBlock;
          entryIndex += rangeStartIndex;
          columnarBlock = null;
        }
        if (block.hasEntry(entryIndex)) {
          block.readKey(entryIndex, key);
          returnedRowCount++;
          return query.bounds().isPassed(key, query.isReverse()) ? Step.END : Step.ENTRY;
        }
        block = null;
        blockIndex += direction;
      }
      if (partition != null && !partition.hasEntry(blockIndex)) {
        partition = null;
        partitionIndex += direction;
      }
      Step step;
      if (sectionIndex == null) {
        step = enterSection();
      } else if (partition == null) {
        step = enterPartition(sectionIndex);
      } else if (!mayHaveKeysInBounds(partition, blockIndex)) {
        step = Step.END;
      } else if (trySkipChild(partition, blockIndex)) {
        partition.readKey(blockIndex, key);
        blockIndex += direction;
        if (!partition.hasEntry(blockIndex) && query.bounds().contains(key)) {
          // An entry without values bounds the cost of a page, and gives it a key to resume at.
          return Step.ENTRY;
        }
        step = query.bounds().isPassed(key, query.isReverse()) ? Step.END : Step.ENTRY;
      } else {
        step = enterBlock(partition);
      }
      if (step != Step.ENTRY) {
        return step;
      }
    }
  }

  @Override
  public void emitValues(ValueSink sink) {
    if (block == null) {
      return;
    }
    readValue();
    if (ExternalValue.isPointer(value)) {
      sink.addExternalValue(ExternalValue.decodePointer(file.getFileId(), value));
    } else {
      sink.addOlderValue(value, requireNonNull(block).findCellIndex(entryIndex));
    }
  }

  @Override
  public boolean isDeletedRow() {
    if (block == null) {
      return false;
    }
    RowStatistics rows = block.isColumnar() ? findBlockStatistics() : null;
    return (rows == null || rows.hasDeletes()) && isRowDelete(readValue());
  }

  static boolean isRowDelete(Slice storedValue) {
    return storedValue.getLength() == 1
        && storedValue.getArray()[storedValue.getOffset()] == PackedMutations.DELETE_ROW_TAG;
  }

  @Override
  public int copyPlainRows(PageRequest request, @Nullable Slice stopKey) {
    if (block == null) {
      return 0;
    }
    SortedBlock rows = block;
    EntrySink sink = columnarBlock == null ? findDirectSink(request.page(), rows) : null;
    if (sink == null) {
      sink = request.page();
      rows = decodeValues();
      if (!rows.describeRows().isSelectedBy(request.filter())) {
        return 0;
      }
    }
    long fittingCount = request.maxBytes() * rows.getEntryCount() / rows.getContentLength();
    int laterCount =
        (int)
            Math.min(
                Math.min(request.maxRowCount() - 1, fittingCount), countLaterRows(rows, stopKey));
    sink.appendEntries(rows, entryIndex, entryIndex + direction * laterCount);
    entryIndex += direction * laterCount;
    returnedRowCount += laterCount;
    rows.readKey(entryIndex, key);
    return 1 + laterCount;
  }

  private @Nullable EntrySink findDirectSink(EntrySink page, SortedBlock entries) {
    if (!hasRequestedDirectSink) {
      hasRequestedDirectSink = true;
      RowStatistics rows = findBlockStatistics();
      directSink = rows == null || rows.hasDeletes() ? null : page.createDirectSink(entries, rows);
    }
    return directSink;
  }

  private @Nullable RowStatistics findBlockStatistics() {
    if (blockStatistics == null) {
      blockStatistics = RowStatistics.findInEntry(requireNonNull(partition), blockIndex);
    }
    return blockStatistics;
  }

  @Override
  public int skipSelectedRows(CellFilter filter, int maxRowCount, @Nullable Slice stopKey) {
    if (block == null
        || block.hasEntry(entryIndex + 1)
        || (columnarBlock != null && columnarBlock.hasEntry(rangeStartIndex + entryIndex + 1))) {
      return 0;
    }
    columnarBlock = null;
    block = null;
    blockIndex++;
    SortedBlock section = requireNonNull(sectionIndex);
    int totalCount = 0;
    int rowCount;
    do {
      if (partition != null && !partition.hasEntry(blockIndex)) {
        partition = null;
        partitionIndex++;
      }
      if (partition != null) {
        rowCount = countChild(partition, blockIndex, filter, maxRowCount - totalCount, stopKey);
        blockIndex += Integer.signum(rowCount);
      } else {
        rowCount = countChild(section, partitionIndex, filter, maxRowCount - totalCount, stopKey);
        partitionIndex += Integer.signum(rowCount);
      }
      totalCount += rowCount;
    } while (rowCount > 0);
    // Short skips, between interleaved files, cost less to read through than to miss after.
    int skippedBlockCount = Math.ceilDiv(totalCount, rowsPerBlock);
    prefetchedBlockCount = Math.max(0, prefetchedBlockCount - skippedBlockCount);
    if (skippedBlockCount >= MAX_READ_AHEAD_BLOCK_COUNT) {
      hasCountedBlocks = true;
      endSequentialRead();
    }
    return totalCount;
  }

  /**
   * If all rows of a block or partition are selected and precede {@code stopKey}, moves {@link
   * #key} to the last of them and returns their number. Otherwise returns 0.
   */
  private int countChild(
      SortedBlock index,
      int childIndex,
      CellFilter filter,
      int maxRowCount,
      @Nullable Slice stopKey) {
    RowStatistics rows =
        index.hasEntry(childIndex) ? RowStatistics.findInEntry(index, childIndex) : null;
    if (rows == null || rows.hasDeletes() || rows.rowCount() > maxRowCount) {
      return 0;
    }
    Slice lastKey = index.getKey(childIndex);
    if ((stopKey != null && lastKey.compareTo(stopKey) >= 0)
        || !query.bounds().contains(lastKey)
        || !filter.selectsEveryRow(rows.minTimestampMicros(), rows.maxTimestampMicros())) {
      return 0;
    }
    index.readKey(childIndex, key);
    return rows.rowCount();
  }

  /** Without a series index, the sizes of a partition's two filters give the rows per series. */
  @Override
  public int estimateRemainingCount() {
    if (query.target() != SourceQuery.Target.SERIES) {
      return Integer.MAX_VALUE;
    }
    if (query.seriesRowCount() > 0) {
      return Math.max(0, query.seriesRowCount() - returnedRowCount);
    }
    if (!hasSeriesFilter || sectionIndex == null || !sectionIndex.hasEntry(partitionIndex)) {
      return 1;
    }
    int rowsPerSeries =
        sectionIndex.getHandle(partitionIndex, FileSummary.KEY_FILTER_HANDLE).length()
            / sectionIndex.getHandle(partitionIndex, FileSummary.SERIES_FILTER_HANDLE).length();
    return Math.max(0, rowsPerSeries - returnedRowCount);
  }

  /** Returns the current value, or throws {@link WouldBlockException}. */
  public byte[] copyValue() {
    readValue();
    if (ExternalValue.isPointer(value)) {
      ExternalValue pointer = ExternalValue.decodePointer(file.getFileId(), value);
      context.reserveRowMemory(pointer.length());
      return loader.getExternalValues(List.of(pointer), context).getFirst().value().toByteArray();
    }
    return value.toByteArray();
  }

  BlockHandle getBlockHandle() {
    return requireNonNull(partition).getHandle(blockIndex, 0);
  }

  /**
   * Returns the offset of the current entry, as if its block were evenly compressed. An external
   * value precedes the block in the file, but belongs to its last entry, so it counts as following.
   */
  long estimateFileOffset() {
    BlockHandle handle = getBlockHandle();
    SortedBlock entries = requireNonNull(block);
    var lastValue = new Slice();
    entries.readValue(entries.getEntryCount() - 1, lastValue);
    long startOffset =
        ExternalValue.isPointer(lastValue)
            ? ExternalValue.decodePointer(file.getFileId(), lastValue).handle().offset()
                - BlockCodec.SKIP_BLOCK_BYTES
            : handle.offset();
    return startOffset + (long) handle.length() * key.getOffset() / entries.getContentLength();
  }

  /**
   * Returns the current block. A columnar one is replaced by the rows that are likely to be read.
   */
  private SortedBlock decodeValues() {
    SortedBlock entries = requireNonNull(block);
    ColumnarRows columnarRows = entries.getColumnarRows();
    if (columnarRows == null) {
      return entries;
    }
    // A lookup's expected rows and bounds only direct its read-ahead.
    int laterCount =
        query.target() == SourceQuery.Target.ROW
            ? 0
            : Math.min(predictRowCount(), Math.max(0, countLaterRows(entries, null)));
    columnarBlock = entries;
    rangeStartIndex = query.isReverse() ? entryIndex - laterCount : entryIndex;
    entryIndex -= rangeStartIndex;
    block =
        columnarRows.decodeRows(
            rangeStartIndex,
            rangeStartIndex + laterCount + 1,
            context.getProjection(),
            context.getArrayScope());
    block.readKey(entryIndex, key);
    return block;
  }

  /** Returns the current value as it is stored. */
  Slice readValue() {
    decodeValues();
    value.readField(key.getArray(), key.getEndOffset());
    return value;
  }

  private Step enterSection() {
    FileSummary summary = file.findSummary(loader, context);
    if (summary == null) {
      return Step.BLOCKED;
    }
    hasPartitionGroups = summary.hasPartitionGroups();
    hasSeriesFilter =
        !hasPartitionGroups && summary.seriesPrefixLength() == query.filterKey().length;
    Step step =
        switch (query.target()) {
          case ROW -> testRowKey(summary);
          case SERIES ->
              hasSeriesFilter && query.seriesRowCount() == 0
                  ? testFilter(summary, FileSummary.SERIES_FILTER_HANDLE)
                  : Step.ENTRY;
          case ROW_RANGE, DEDUPLICATION_RECORD -> Step.ENTRY;
        };
    if (step == Step.ENTRY) {
      sectionIndex =
          query.target() == SourceQuery.Target.DEDUPLICATION_RECORD
              ? summary.deduplicationRecordIndex()
              : summary.rowIndex();
      partitionIndex = findBoundaryChild(sectionIndex, query.isReverse());
      rowsPerBlock = summary.rowsPerBlock();
    }
    return step;
  }

  /** The series index needs no load, so it is tested before the key filter. */
  private Step testRowKey(FileSummary summary) {
    byte[] rowKey = query.filterKey();
    if (summary.seriesIndex() != null && rowKey.length >= summary.seriesPrefixLength()) {
      SeriesIndex.Extent extent =
          summary.seriesIndex().findExtent(Arrays.copyOf(rowKey, summary.seriesPrefixLength()));
      if (extent == null || !extent.bounds().contains(Slice.wrap(rowKey))) {
        return Step.END;
      }
    }
    return hasPartitionGroups ? Step.ENTRY : testFilter(summary, FileSummary.KEY_FILTER_HANDLE);
  }

  /** Tests the filter of the partition that has the first key at or above the filter key. */
  private Step testFilter(FileSummary summary, int handleIndex) {
    int index = summary.rowIndex().findCeilingIndex(query.filterKey());
    if (!summary.rowIndex().hasEntry(index)) {
      return Step.END;
    }
    var filter =
        (BloomFilter)
            loader.findMetadataBlock(
                file.getFileId(), summary.rowIndex().getHandle(index, handleIndex), context);
    if (filter == null) {
      return Step.BLOCKED;
    }
    return filter.mayContain(query.filterKey()) ? Step.ENTRY : Step.END;
  }

  private Step enterPartition(SortedBlock parent) {
    if (!mayHaveKeysInBounds(parent, partitionIndex)) {
      return Step.END;
    }
    if (trySkipChild(parent, partitionIndex)) {
      boolean isLast = query.bounds().isPassed(parent.getKey(partitionIndex), query.isReverse());
      partitionIndex += direction;
      return isLast ? Step.END : Step.ENTRY;
    }
    partition =
        loader.findPartitionIndex(
            file.getFileId(), parent, partitionIndex, hasPartitionGroups, context);
    if (partition == null) {
      return Step.BLOCKED;
    }
    blockIndex = findBoundaryChild(partition, query.isReverse());
    return Step.ENTRY;
  }

  private Step enterBlock(SortedBlock parent) {
    int laterBlockCount = Math.ceilDiv(Math.max(0, predictRowCount() - 1), rowsPerBlock);
    boolean countsAsUse =
        laterBlockCount <= MAX_READ_AHEAD_BLOCK_COUNT || endsWithinReadAhead(parent);
    block =
        loader.findDataBlock(
            file.getFileId(), parent.getHandle(blockIndex, 0), countsAsUse, context);
    if (block == null) {
      loader.loadDataBlocks(
          file.getFileId(),
          parent,
          blockIndex,
          findReadAheadIndex(parent, blockIndex, hasCountedBlocks ? 1 : laterBlockCount),
          countsAsUse,
          context);
      return Step.BLOCKED;
    }
    hasCountedBlocks = false;
    blockStatistics = null;
    hasRequestedDirectSink = false;
    prefetchedBlockCount = Math.max(0, prefetchedBlockCount - 1);
    if (++sequentialBlockCount >= MIN_SEQUENTIAL_BLOCK_COUNT) {
      prefetchBlocks(parent, laterBlockCount);
      if (!countsAsUse && decodesManyWholeRows()) {
        decodeLaterBlocks(parent);
      }
    }
    if (returnedRowCount > 0) {
      entryIndex = query.isReverse() ? block.getEntryCount() : -1;
    } else {
      entryIndex =
          query.isReverse()
              ? block.findEndIndex(query.bounds())
              : block.findCeilingIndex(query.bounds().start()) - 1;
    }
    int likelyRowCount = Math.min(predictRowCount(), block.getEntryCount());
    if (query.target() == SourceQuery.Target.SERIES && returnedRowCount == 0) {
      likelyRowCount = Math.min(likelyRowCount, estimateRemainingCount() + 1);
    }
    if (likelyRowCount > 1 && !block.isColumnar() && (query.isReverse() || !block.isKnownPlain())) {
      touchedSum +=
          block.touchEntries(entryIndex + direction, entryIndex + direction * likelyRowCount);
    }
    return Step.ENTRY;
  }

  /** Returns whether the time range excludes a block or partition, which is then skipped. */
  private boolean trySkipChild(SortedBlock index, int childIndex) {
    TimeFilter.Relevance relevance = classifyChild(index, childIndex);
    if (relevance == TimeFilter.Relevance.SELECTABLE) {
      return false;
    }
    if (relevance == TimeFilter.Relevance.MASKING) {
      requireNonNull(query.timeFilter()).recordMaskingRows(findFurthestKey(index, childIndex));
    }
    endSequentialRead();
    return true;
  }

  private TimeFilter.Relevance classifyChild(SortedBlock index, int childIndex) {
    TimeFilter timeFilter = query.timeFilter();
    return timeFilter == null
        ? TimeFilter.Relevance.SELECTABLE
        : timeFilter.classifyRows(RowStatistics.findInEntry(index, childIndex));
  }

  /** Returns a key that no row of a block or partition follows in scan direction. */
  private Slice findFurthestKey(SortedBlock index, int childIndex) {
    if (!query.isReverse()) {
      return index.getKey(childIndex);
    }
    if (childIndex > 0) {
      return index.getKey(childIndex - 1);
    }
    return partitionIndex > 0
        ? requireNonNull(sectionIndex).getKey(partitionIndex - 1)
        : Slice.wrap(query.bounds().start());
  }

  private void endSequentialRead() {
    sequentialBlockCount = 0;
    prefetchedBlockCount = 0;
  }

  /** Returns the last of up to {@code maxCount} further blocks to load with {@code firstIndex}. */
  private int findReadAheadIndex(SortedBlock parent, int firstIndex, int maxCount) {
    int countInBounds = direction * (findBoundaryChild(parent, !query.isReverse()) - firstIndex);
    int count = Math.min(Math.min(maxCount, countInBounds), MAX_READ_AHEAD_BLOCK_COUNT);
    int index = firstIndex;
    while (count-- > 0
        && classifyChild(parent, index + direction) == TimeFilter.Relevance.SELECTABLE) {
      index += direction;
    }
    return index;
  }

  /** Starts the loads of absent blocks among the next ones, here and in the next partition. */
  private void prefetchBlocks(SortedBlock parent, int laterBlockCount) {
    int countInPartition = query.isReverse() ? blockIndex : parent.getEntryCount() - 1 - blockIndex;
    while (prefetchedBlockCount
        < Math.min(laterBlockCount - MIN_PREFETCH_BLOCK_COUNT, PREFETCH_DISTANCE)) {
      SortedBlock index = parent;
      int childIndex = blockIndex + direction * (prefetchedBlockCount + 1);
      if (prefetchedBlockCount >= countInPartition) {
        index = prefetchNextPartition();
        if (index == null) {
          return;
        }
        int distance = prefetchedBlockCount - countInPartition;
        childIndex = query.isReverse() ? index.getEntryCount() - 1 - distance : distance;
      }
      if (!index.hasEntry(childIndex)
          || direction * (childIndex - findBoundaryChild(index, !query.isReverse())) > 0
          || classifyChild(index, childIndex) != TimeFilter.Relevance.SELECTABLE) {
        return;
      }
      int lastIndex =
          findReadAheadIndex(index, childIndex, laterBlockCount - prefetchedBlockCount - 1);
      prefetchedBlockCount += loader.prefetchBlocks(file.getFileId(), index, childIndex, lastIndex);
    }
  }

  private boolean decodesManyWholeRows() {
    return predictRowCount() > 2 * DECODING_TASK_COUNT * ROWS_PER_DECODING_TASK
        && context.getAccessPattern() == AccessPattern.ROWS
        && context.getProjection() == null
        && query.timeFilter() == null;
  }

  /**
   * Starts the background decoding of the next runs of blocks. Runs are aligned in their partition,
   * so the cursor of the next page finds the same ones.
   */
  private void decodeLaterBlocks(SortedBlock parent) {
    int runLength =
        Math.clamp(ROWS_PER_DECODING_TASK / rowsPerBlock, 1, MAX_BLOCKS_PER_DECODING_TASK);
    if (sequentialBlockCount > MIN_SEQUENTIAL_BLOCK_COUNT && blockIndex % runLength != 0) {
      return;
    }
    int taskCount =
        decodeRuns(parent, blockIndex / runLength + direction, runLength, DECODING_TASK_COUNT);
    SortedBlock next = taskCount < DECODING_TASK_COUNT ? prefetchNextPartition() : null;
    if (next != null) {
      int firstRunIndex = findBoundaryChild(next, query.isReverse()) / runLength;
      decodeRuns(next, firstRunIndex, runLength, DECODING_TASK_COUNT - taskCount);
    }
  }

  /** Returns the number of runs of {@code index} that lie in the bounds, up to {@code maxCount}. */
  private int decodeRuns(SortedBlock index, int firstRunIndex, int runLength, int maxCount) {
    int minIndex = findBoundaryChild(index, /* isUpperEnd= */ false);
    int maxIndex = findBoundaryChild(index, /* isUpperEnd= */ true);
    for (int count = 0; count < maxCount; count++) {
      int startIndex = (firstRunIndex + direction * count) * runLength;
      int lowIndex = Math.max(minIndex, startIndex);
      int highIndex = Math.min(maxIndex, startIndex + runLength - 1);
      if (lowIndex > highIndex) {
        return count;
      }
      loader.decodeInBackground(
          file.getFileId(),
          index,
          query.isReverse() ? highIndex : lowIndex,
          query.isReverse() ? lowIndex : highIndex);
    }
    return maxCount;
  }

  /** Returns the index of the next partition, or null if it is out of bounds or being loaded. */
  private @Nullable SortedBlock prefetchNextPartition() {
    SortedBlock section = requireNonNull(sectionIndex);
    int nextIndex = partitionIndex + direction;
    if (hasPartitionGroups
        || !section.hasEntry(nextIndex)
        || partitionIndex == findBoundaryChild(section, !query.isReverse())
        || classifyChild(section, nextIndex) != TimeFilter.Relevance.SELECTABLE) {
      return null;
    }
    return loader.prefetchPartitionIndex(file.getFileId(), section, nextIndex, context);
  }

  /** A scan that has passed its expected rows is leaving rows out, and will go on doing so. */
  private int predictRowCount() {
    return Math.abs(query.expectedRowCount() - returnedRowCount);
  }

  /** Returns how many rows of the block follow the current one within the bounds. */
  private int countLaterRows(SortedBlock rows, @Nullable Slice stopKey) {
    if (!query.isReverse()) {
      int endIndex = rows.findEndIndex(query.bounds());
      return (stopKey == null ? endIndex : Math.min(endIndex, rows.findCeilingIndex(stopKey)))
          - entryIndex
          - 1;
    }
    int startIndex = rows.findCeilingIndex(query.bounds().start());
    return entryIndex
        - (stopKey == null
            ? startIndex
            : Math.max(startIndex, rows.findCeilingIndex(stopKey.createSuccessor())));
  }

  /** Returns how many blocks of the partition follow the current one within the bounds. */
  private int countLaterBlocks(SortedBlock parent) {
    return Math.abs(findBoundaryChild(parent, !query.isReverse()) - blockIndex);
  }

  private boolean endsWithinReadAhead(SortedBlock parent) {
    int blockCount = countLaterBlocks(parent);
    return blockCount <= MAX_READ_AHEAD_BLOCK_COUNT
        && (parent.hasEntry(blockIndex + direction * (blockCount + 1))
            || partitionIndex
                == findBoundaryChild(requireNonNull(sectionIndex), !query.isReverse()));
  }

  /** Returns the child of an index that holds the upper or the lower end of the bounds. */
  private int findBoundaryChild(SortedBlock index, boolean isUpperEnd) {
    return isUpperEnd
        ? Math.min(index.findEndIndex(query.bounds()), index.getEntryCount() - 1)
        : index.findCeilingIndex(query.bounds().start());
  }

  private boolean mayHaveKeysInBounds(SortedBlock index, int childIndex) {
    // A forward cursor starts at a child that reaches the start key.
    return index.hasEntry(childIndex)
        && (!query.isReverse() || index.getKey(childIndex).compareTo(query.bounds().start()) >= 0);
  }
}
