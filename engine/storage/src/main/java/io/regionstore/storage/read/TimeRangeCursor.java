package io.regionstore.storage.read;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan with a time range. It merges only the files and blocks that may have a cell in
 * the range. A row that a skipped file or block may mask is looked up in all sources instead.
 */
final class TimeRangeCursor extends SourceCursor {
  /** What a lookup costs for each source that has the row, in the unit of {@link PageScan}. */
  private static final int LOOKUP_COST_BYTES = 512;

  /** What it costs for any file, whose bounds and key filter it tests. */
  private static final int FILTER_COST_BYTES = 16;

  private final SourceSet allSources;
  private final List<SourceSet.BoundedFile> maskingFiles;
  private final MergingCursor rows;
  private final SourceQuery query;
  private final TimeFilter timeFilter;
  private final RequestContext context;
  private final CellDetector detector = new CellDetector();

  /** Keys that no masking file holds. They include the current key, unless it has passed them. */
  private @Nullable KeyBounds unmaskedBounds;

  /** The values of the current row, unless those of {@link #rows} suffice. */
  private @Nullable StoredValues completeValues;

  private int lookupCount;

  TimeRangeCursor(
      SourceSet allSources,
      List<SourceSet.BoundedFile> maskingFiles,
      MergingCursor rows,
      SourceQuery query,
      RequestContext context) {
    this.allSources = allSources;
    this.maskingFiles = maskingFiles;
    this.rows = rows;
    this.query = query;
    this.timeFilter = requireNonNull(query.timeFilter());
    this.context = context;
  }

  /** The cursor must not advance after {@link Step#BLOCKED}. */
  @Override
  public Step advance() {
    completeValues = null;
    Step step = rows.advance();
    if (step != Step.ENTRY) {
      return step;
    }
    copyKey();
    if (rows.isDeletedRow() || !(timeFilter.mayBeMasked(key) || isInMaskingFile())) {
      return Step.ENTRY;
    }
    completeValues = StoredValues.forRow();
    if (!detector.mayHaveSelectedCell()) {
      return Step.ENTRY;
    }
    // Lookups read ahead in proportion to their number, since a file often masks many rows.
    byte[] rowKey = key.toByteArray();
    byte[] firstBound = KeyBounds.ofKey(rowKey).getFirstBound(query.isReverse());
    var lookup =
        new SourceQuery(
            SourceQuery.Target.ROW,
            query.bounds().resumeAt(firstBound, query.isReverse()),
            query.isReverse(),
            rowKey,
            4 * ++lookupCount,
            0);
    if (!allSources.tryEmitRow(lookup, completeValues, context)) {
      return Step.BLOCKED;
    }
    context.addFilterCostBytes(
        (long) LOOKUP_COST_BYTES * completeValues.getValueCount()
            + (long) FILTER_COST_BYTES * allSources.files().size());
    return Step.ENTRY;
  }

  @Override
  public void emitValues(ValueSink sink) {
    if (completeValues == null) {
      rows.emitValues(sink);
    } else {
      completeValues.replayValues(sink);
    }
  }

  @Override
  public boolean isDeletedRow() {
    return rows.isDeletedRow();
  }

  @Override
  public int copyPlainRows(PageRequest request, @Nullable Slice stopKey) {
    if (completeValues != null || unmaskedBounds == null) {
      return 0;
    }
    var boundary = Slice.wrap(unmaskedBounds.getFirstBound(!query.isReverse()));
    if (boundary.compareTo(key) == 0) {
      return 0;
    }
    int rowCount = rows.copyPlainRows(request, boundary.getLength() > 0 ? boundary : null);
    copyKey();
    return rowCount;
  }

  @Override
  public int skipSelectedRows(CellFilter filter, int maxRowCount, @Nullable Slice stopKey) {
    if (completeValues != null || unmaskedBounds == null) {
      return 0;
    }
    int rowCount =
        rows.skipSelectedRows(
            filter, maxRowCount, unmaskedBounds.hasEnd() ? Slice.wrap(unmaskedBounds.end()) : null);
    copyKey();
    return rowCount;
  }

  @Override
  void prefetchInputs(int entryCount) {
    if (completeValues == null) {
      rows.prefetchInputs(entryCount);
    }
  }

  private boolean isInMaskingFile() {
    if (unmaskedBounds != null && !unmaskedBounds.isPassed(key, query.isReverse())) {
      return false;
    }
    KeyBounds gap = KeyBounds.ALL;
    for (SourceSet.BoundedFile file : maskingFiles) {
      KeyBounds fileGap = file.findGap(key, allSources.loader());
      if (fileGap == null) {
        return true;
      }
      gap = gap.intersect(fileGap);
    }
    unmaskedBounds = gap;
    return false;
  }

  private void copyKey() {
    key.set(rows.key.getArray(), rows.key.getOffset(), rows.key.getLength());
  }

  /** Finds the rows that need no lookup, because they have no cell in the time range. */
  private final class CellDetector implements ValueSink {
    private final MutationCursor mutation = new MutationCursor();
    private boolean hasFoundCell;

    boolean mayHaveSelectedCell() {
      hasFoundCell = false;
      rows.emitValues(this);
      return hasFoundCell;
    }

    @Override
    public void addOlderValue(Slice storedRow, @Nullable CellIndex cellIndex) {
      mutation.reset(storedRow.getArray(), storedRow.getOffset(), storedRow.getLength());
      while (!hasFoundCell && mutation.advance()) {
        hasFoundCell =
            mutation.getType() == MutationType.SET_CELL
                && timeFilter.containsTimestamp(mutation.getTimestampMicros());
      }
    }

    @Override
    public void addExternalValue(ExternalValue externalValue) {
      hasFoundCell = true;
    }

    @Override
    public boolean hasRowDelete() {
      return false;
    }
  }
}
