package io.regionstore.storage.read;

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
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.Slice;
import org.jspecify.annotations.Nullable;

/** Executes row reads and scan pages. It owns their buffers, and is confined to the event loop. */
public final class RowReader {
  /** The bytes of a row that are examined and not returned count at this fraction. */
  static final int SKIPPED_BYTES_DIVISOR = 4;

  private static final int LARGE_ROW_BYTES = 1 << 20;
  private static final int MIN_PACED_BYTES = ReadContext.LONG_STEP_BYTES;
  private static final Slice NO_CELLS = new Slice();

  private final long pageBytes;
  private final LargeRowPacer pacer;
  private final BackgroundQueue backgroundQueue;
  private final DeltaMerger merger = new DeltaMerger();
  private final FilterProgramCache programs;
  private final FilterEvaluator evaluator;
  private final PageWriter page = new PageWriter();
  private ByteWriter cellBuffer = new ByteWriter(0);
  private long skippedRowCount;

  /** The size of the cells that {@link #selectCells} has returned last. */
  private int selectedBytes;

  public RowReader(long pageBytes, LargeRowPacer pacer, BackgroundQueue filterQueue) {
    this.programs = new FilterProgramCache(filterQueue);
    this.evaluator = new FilterEvaluator(filterQueue);
    this.pacer = pacer;
    this.backgroundQueue = filterQueue;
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
      return new PageScan(this, page, sources, request, filter, context).readPage();
    } finally {
      context.setScanAccess(AccessPattern.ROWS, null);
      releaseLargeRow();
    }
  }

  BackgroundQueue getBackgroundQueue() {
    return backgroundQueue;
  }

  long getPageBytes() {
    return pageBytes;
  }

  void countSkippedRow() {
    skippedRowCount++;
  }

  /** Returns the cost of the last {@link #selectRow}, in bytes that take as long to output. */
  long takeMergeCostBytes(CellFilter filter) {
    return (merger.getInputBytes() + merger.takeCombinedRuleBytes()) / SKIPPED_BYTES_DIVISOR
        + (filter.spans().size() - 1L) * merger.getDeltaCount();
  }

  /**
   * Returns what a scan outputs of the current row's cells, or null if none is selected. The result
   * is valid until the next call.
   */
  @Nullable Slice selectRow(
      SourceCursor rows, BlockLoader loader, CellFilter filter, RequestContext context) {
    merger.clear();
    rows.emitValues(merger);
    if (isLargeRow()) {
      StoredValues values = StoredValues.forRow();
      rows.emitValues(values);
      loadLargeRow(values, loader, filter, context);
    }

    chargeRetiredRules(filter, context);
    boolean isKeysOnly = filter.selection().getIsKeysOnly();
    if (isKeysOnly && filter.program() == null) {
      if (merger.hasSelectedCell(filter)) {
        return NO_CELLS;
      }
    } else {
      Slice cells = selectCells(rows.key, filter, context);
      if (cells.getLength() > 0) {
        return isKeysOnly ? NO_CELLS : cells;
      }
    }
    skippedRowCount += merger.hasRowDelete() ? 1 : 0;
    return null;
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
