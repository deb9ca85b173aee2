package io.regionstore.storage.read;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.BackgroundQueue;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.filter.FilterEvaluator;
import io.regionstore.storage.filter.FilterProgram;
import io.regionstore.storage.filter.FilterProgramCache;
import io.regionstore.storage.read.SourceCursor.PageRequest;
import io.regionstore.storage.read.SourceCursor.Step;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;

/** Executes row reads and scan pages. It owns their buffers, and is confined to the event loop. */
public final class RowReader {
  /** What one examined row costs, in bytes of output that take as long to produce. */
  private static final int ROW_COST_BYTES = 128;

  /** The bytes of a row that are examined and not returned count at this fraction. */
  private static final int SKIPPED_BYTES_DIVISOR = 4;

  /**
   * A page with a row limit that meets a missing block before it has cost this much is repeated
   * here, which is far cheaper than the client's request for the remaining rows.
   */
  private static final int MAX_REPEATED_COST_BYTES = 48 << 10;

  private static final int LONG_PAGE_FACTOR = 4;
  private static final int MAX_PREFETCHED_ROW_COUNT = 1_000;
  private static final int LARGE_ROW_BYTES = 1 << 20;
  private static final int MIN_PACED_BYTES = ReadContext.LONG_STEP_BYTES;

  private final long pageBytes;
  private final LargeRowPacer pacer;
  private final DeltaMerger merger = new DeltaMerger();
  private final FilterProgramCache programs;
  private final FilterEvaluator evaluator;
  private final Slice lastKey = new Slice();
  private final PageWriter page = new PageWriter();
  private ByteWriter cellBuffer = new ByteWriter(0);
  private long skippedRowCount;

  /** The size of the cells that {@link #selectCells} has returned last. */
  private int selectedBytes;

  public RowReader(long pageBytes, LargeRowPacer pacer, BackgroundQueue filterQueue) {
    this.programs = new FilterProgramCache(filterQueue);
    this.evaluator = new FilterEvaluator(filterQueue);
    this.pacer = pacer;
    this.pageBytes = pageBytes;
  }

  public CellFilter createFilter(
      TableSchema schema, long nowMicros, CellSelection selection, RequestContext context) {
    Limits.checkElementCount("columns in a selection", selection.getColumnsCount());
    if (selection.getIncludesExpiredRows() && selection.getIsKeysOnly()) {
      // At a time of 0, no cell has reached an age limit.
      CellFilter filter = createReadFilter(schema, /* nowMicros= */ 0, selection, context);
      return filter.selectsEveryColumn() && !selection.hasFilter()
          ? CellFilter.forKeysOfStoredRows()
          : filter;
    }
    return createReadFilter(schema, nowMicros, selection, context);
  }

  private CellFilter createReadFilter(
      TableSchema schema, long nowMicros, CellSelection selection, RequestContext context) {
    if (!selection.hasFilter()) {
      return CellFilter.forRead(schema, nowMicros, selection);
    }
    FilterProgram program = programs.getOrCompile(selection.getFilter(), context);
    return CellFilter.forRead(
        schema, nowMicros, program.narrowSelection(selection, schema), program);
  }

  /** Returns how many deleted rows all scans have skipped. */
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  public byte[] readRow(SourceSet sources, byte[] key, CellFilter filter, RequestContext context) {
    Slice keySlice = Slice.wrap(key);
    if (!sources.bounds().contains(keySlice)) {
      return Bytes.EMPTY;
    }
    try {
      loadRow(sources, key, filter, context);
      return selectCells(keySlice, filter, context).toByteArray();
    } finally {
      releaseLargeRow();
    }
  }

  private void loadRow(SourceSet sources, byte[] key, CellFilter filter, RequestContext context) {
    merger.clear();
    sources.emitRow(key, merger, context);
    if (merger.lacksExternalValue()) {
      context.getBlocks().admitLargeRow(key);
    }

    if (isLargeRow()) {
      StoredValues values = StoredValues.forRow();
      sources.emitRow(key, values, context);
      loadLargeRow(values, sources.loader(), filter, context);
    }

    chargeRetiredRules(filter, context);
  }

  public ScanResponse scanPage(
      SourceSet sources, ScanRequest request, CellFilter filter, RequestContext context) {
    try {
      context.setProjection(filter.createProjection());
      return readPage(sources, request, filter, context);
    } finally {
      context.setProjection(null);
      releaseLargeRow();
    }
  }

  private ScanResponse readPage(
      SourceSet sources, ScanRequest request, CellFilter filter, RequestContext context) {
    var requestBounds =
        new KeyBounds(request.getStartKey().toByteArray(), request.getEndKey().toByteArray());
    KeyBounds scanBounds = requestBounds.intersect(sources.bounds());
    boolean isReverse = request.getIsReverse();
    page.startPage(context.getArrayScope());
    byte[] resumeKey = isReverse ? sources.bounds().start() : sources.bounds().end();
    if (!scanBounds.isEmpty()) {
      int maxRowCount = request.getMaxRowCount() > 0 ? request.getMaxRowCount() : Integer.MAX_VALUE;
      MergingCursor rows =
          sources.openRows(
              scanBounds,
              isReverse,
              filter.retention().schema().getSeriesPrefixLength(),
              maxRowCount,
              context);
      long maxPageBytes = request.getAllowsLongPage() ? LONG_PAGE_FACTOR * pageBytes : pageBytes;
      if (request.getMaxPageBytes() > 0) {
        maxPageBytes = Math.min(request.getMaxPageBytes(), maxPageBytes);
      }
      if (!fillPage(rows, sources.loader(), maxRowCount, maxPageBytes, filter, context)) {
        resumeKey = isReverse ? lastKey.toByteArray() : lastKey.createSuccessor();
      }
    }
    KeyBounds remainingBounds = requestBounds.resumeAt(resumeKey, isReverse);
    ScanResponse.Builder response = ScanResponse.newBuilder().setRows(page.toByteString());
    context.setPageRowCount(page.getRowCount());
    if (resumeKey.length > 0 && !remainingBounds.isEmpty()) {
      response.setResumeKey(
          ByteString.copyFrom(isReverse ? remainingBounds.end() : remainingBounds.start()));
    }
    return response.build();
  }

  /** Returns true if it reached the end of {@code rows}. Otherwise the page ends at lastKey. */
  private boolean fillPage(
      MergingCursor rows,
      BlockLoader loader,
      int maxRowCount,
      long maxPageBytes,
      CellFilter filter,
      RequestContext context) {
    int rowCount = 0;
    long costBytes = 0;
    do {
      Step step = rows.advance();
      if (step == Step.END) {
        return true;
      }
      if (step == Step.BLOCKED) {
        rows.prefetchInputs(Math.min(maxRowCount - rowCount, MAX_PREFETCHED_ROW_COUNT));
        if (costBytes == 0
            || (maxRowCount != Integer.MAX_VALUE && costBytes < MAX_REPEATED_COST_BYTES)) {
          context.throwIfBlocked();
        }
        context.clearPendingLoads();
        return false;
      }
      if (rows.isDeletedRow()) {
        skippedRowCount++;
        costBytes += ROW_COST_BYTES;
      } else {
        int previousPageLength = page.getLength();
        int copiedCount =
            copyPlainRows(rows, filter, maxRowCount - rowCount, maxPageBytes - costBytes);
        long examinationCostBytes;
        if (copiedCount > 0) {
          rowCount += copiedCount;
          examinationCostBytes = (long) ROW_COST_BYTES * copiedCount;
        } else {
          if (appendRow(rows, loader, filter, context)) {
            rowCount++;
          } else if (merger.hasRowDelete()) {
            skippedRowCount++;
          }
          examinationCostBytes =
              ROW_COST_BYTES
                  + (merger.getInputBytes() + merger.takeCombinedRuleBytes())
                      / SKIPPED_BYTES_DIVISOR
                  + (filter.spans().size() - 1L) * merger.getDeltaCount();
        }
        long filterCostBytes = context.takeFilterCostBytes();
        costBytes +=
            (context.shouldYieldAfter(filterCostBytes) ? maxPageBytes : filterCostBytes)
                + Math.max(page.getLength() - previousPageLength, examinationCostBytes);
      }
      lastKey.set(rows.key.getArray(), rows.key.getOffset(), rows.key.getLength());
    } while (rowCount < maxRowCount && costBytes < maxPageBytes);
    return false;
  }

  /** A single row takes the usual path, which inspects only that row and not its whole block. */
  private int copyPlainRows(MergingCursor rows, CellFilter filter, int maxRowCount, long maxBytes) {
    if (maxRowCount == 1 || !filter.returnsStoredRows()) {
      return 0;
    }
    int affordableCount = (int) Math.min(maxRowCount, 1 + maxBytes / ROW_COST_BYTES);
    return rows.copyPlainRows(new PageRequest(page, filter, affordableCount, maxBytes));
  }

  /** Appends the current row to the page, or returns false if it has no selected cell. */
  private boolean appendRow(
      MergingCursor rows, BlockLoader loader, CellFilter filter, RequestContext context) {
    merger.clear();
    rows.emitValues(merger);
    if (isLargeRow()) {
      StoredValues values = StoredValues.forRow();
      rows.emitValues(values);
      loadLargeRow(values, loader, filter, context);
    }

    chargeRetiredRules(filter, context);
    if (filter.selection().getIsKeysOnly()) {
      boolean isSelected =
          filter.program() == null
              ? merger.hasSelectedCell(filter)
              : selectCells(rows.key, filter, context).getLength() > 0;
      if (isSelected) {
        page.appendRow(rows.key, new Slice());
      }
      return isSelected;
    }
    Slice cells = selectCells(rows.key, filter, context);
    if (cells.getLength() > 0) {
      page.appendRow(rows.key, cells);
    }
    return cells.getLength() > 0;
  }

  /** Returns the selected cells of the merger's row. They are valid until the next call. */
  private Slice selectCells(Slice key, CellFilter filter, RequestContext context) {
    cellBuffer = PageWriter.resetBuffer(cellBuffer);
    if (filter.program() == null) {
      Slice cells = merger.readCells(cellBuffer, filter);
      selectedBytes = cells.getLength();
      return cells;
    }
    merger.writeCells(cellBuffer, filter);
    evaluator.filterRow(filter.program(), key, cellBuffer, filter.retention(), context);
    selectedBytes = cellBuffer.getLength();
    return Slice.wrap(cellBuffer);
  }

  /** Counts the work, beyond one merge, that the retention versions of the merger's row need. */
  private void chargeRetiredRules(CellFilter filter, RequestContext context) {
    long copiedBytes = merger.estimateRetirementBytes(filter);
    if (copiedBytes > ReadContext.LONG_STEP_BYTES) {
      context.announceLongStep();
    }

    context.addFilterCostBytes(Math.max(0, copiedBytes - merger.getInputBytes()));
  }

  private boolean isLargeRow() {
    return merger.lacksExternalValue() || merger.getInputBytes() > MIN_PACED_BYTES;
  }

  /** A request that has begun to load large values is not deferred, since it would keep them. */
  private void loadLargeRow(
      StoredValues values, BlockLoader loader, CellFilter filter, RequestContext context) {
    values.omitUnusedValues(merger, filter);
    if (values.getSizeBytes() > MIN_PACED_BYTES) {
      context.announceLongStep();
      if (filter.selectsEveryColumn() && !context.getBlocks().hasExternalValues()) {
        pacer.deferDuringPause();
      }
    }
    values.loadInto(merger, loader, context);
  }

  /** Keeps no large row in memory between requests. */
  private void releaseLargeRow() {
    boolean hasLargeInput = merger.getInputBytes() > LARGE_ROW_BYTES;
    if (hasLargeInput || selectedBytes > LARGE_ROW_BYTES) {
      if (hasLargeInput && selectedBytes > MIN_PACED_BYTES) {
        pacer.startPause(selectedBytes);
      }
      selectedBytes = 0;
      merger.releaseDeltas();
      cellBuffer = PageWriter.resetBuffer(cellBuffer);
      page.clear();
    }
  }
}
