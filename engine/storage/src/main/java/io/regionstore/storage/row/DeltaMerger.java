package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.read.StoredValues;
import io.regionstore.storage.read.ValueSink;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the {@link Canonicalizer deltas} of one row. Reads, memtables, flushes and compactions all
 * use it. An instance is reused from row to row by one thread.
 */
public final class DeltaMerger implements ValueSink {
  private static final int NO_READER = -1;
  private static final int REPLAYED_DELTA_COST_BYTES = 128;

  /** Newest first. Those from {@code readerCount} on are spare. */
  private DeltaReader[] readers = new DeltaReader[0];

  private final Column column = new Column();
  private PlainCells.Inspector inspector = new PlainCells.Inspector();

  @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated for each column.
  private final Predicate<MutationCursor> isThroughColumn = cell -> column.compareTo(cell) >= 0;

  /** For each column that {@link #writeDelta} has trimmed, a delete of the dropped versions. */
  private final ByteWriter trimDeletes = new ByteWriter(0);

  private CellWriter cellWriter = new CellWriter();
  private @Nullable RetiredRuleCombiner ruleCombiner;
  private boolean recordsTrimDeletes;
  private boolean hasSelectedOlderCell;
  private int readerCount;
  private int maxRetentionVersion;
  private boolean lacksExternalValue;
  private long inputBytes;

  /** Starts the next row. */
  public void clear() {
    readerCount = 0;
    maxRetentionVersion = 0;
    lacksExternalValue = false;
    inputBytes = 0;
  }

  @Override
  public void addOlderValue(Slice storedRow, @Nullable CellIndex cellIndex) {
    if (!RetentionVersions.hasHeader(storedRow)) {
      addOlderDelta(storedRow, 0, cellIndex);
      return;
    }
    var delta = new Slice();
    for (int offset = storedRow.getOffset();
        offset < storedRow.getEndOffset();
        offset = delta.getEndOffset()) {
      int retentionVersion =
          RetentionVersions.readRetentionVersion(storedRow.getArray(), offset, delta);
      addOlderDelta(delta, retentionVersion, offset == storedRow.getOffset() ? cellIndex : null);
    }
  }

  private void addOlderDelta(Slice delta, int retentionVersion, @Nullable CellIndex cellIndex) {
    if (hasRowDelete()) {
      return;
    }
    if (readerCount == readers.length) {
      readers = Arrays.copyOf(readers, readerCount + 1 + readerCount / 2);
      for (int index = readerCount; index < readers.length; index++) {
        readers[index] = new DeltaReader();
      }
    }
    readers[readerCount++].reset(delta, retentionVersion, cellIndex);
    maxRetentionVersion = Math.max(maxRetentionVersion, retentionVersion);
    inputBytes += delta.getLength();
  }

  @Override
  public void addExternalValue(ExternalValue value) {
    lacksExternalValue |= !hasRowDelete();
  }

  /**
   * Returns whether the row must be added again, through {@link StoredValues}, before any merge.
   */
  public boolean lacksExternalValue() {
    return lacksExternalValue;
  }

  /** Ends the row, and drops the references to its deltas, which may be large. */
  public void releaseDeltas() {
    clear();
    readers = new DeltaReader[0];
    inspector = new PlainCells.Inspector();
    cellWriter = new CellWriter();
    column.clear();
  }

  @Override
  public boolean hasRowDelete() {
    return readerCount > 0 && readers[readerCount - 1].hasRowDelete();
  }

  public long getInputBytes() {
    return inputBytes;
  }

  public int getDeltaCount() {
    return readerCount;
  }

  /**
   * Returns the cost of applying the retired rules of {@code filter}, in bytes that take as long to
   * merge. The cost of a mutation is logarithmic in the number of deltas.
   */
  public long estimateRetirementBytes(CellFilter filter) {
    int startIndex = RetentionVersions.findFirstReplayedDelta(this, filter);
    long sizeBytes = 0;
    for (int index = startIndex; index < readerCount; index++) {
      sizeBytes += readers[index].getCells().getLength();
    }

    int deltaCount = readerCount - startIndex;
    return (sizeBytes + (long) REPLAYED_DELTA_COST_BYTES * deltaCount)
        * (Integer.SIZE - Integer.numberOfLeadingZeros(deltaCount));
  }

  /** Returns the encoded size of the retired rules that were combined since the last call. */
  public long takeCombinedRuleBytes() {
    return ruleCombiner == null ? 0 : ruleCombiner.takeCombinedBytes();
  }

  /** Returns the combiner for {@code schema}, which is kept until a row has another schema. */
  @SuppressWarnings("ReferenceEquality") // A comparison of contents would read every retired rule.
  RetiredRuleCombiner getRuleCombiner(TableSchema schema) {
    if (ruleCombiner == null || ruleCombiner.getSchema() != schema) {
      ruleCombiner = new RetiredRuleCombiner(schema);
    }

    return ruleCombiner;
  }

  /** Returns the readers of the deltas from {@code startIndex} on, newest first. */
  List<DeltaReader> listReaders(int startIndex) {
    return Arrays.asList(readers).subList(startIndex, readerCount);
  }

  int getRetentionVersion(int deltaIndex) {
    return readers[deltaIndex].getRetentionVersion();
  }

  /**
   * Returns a merger that consumes the deltas in [startIndex, endIndex), counted from the newest.
   */
  DeltaMerger selectDeltas(int startIndex, int endIndex) {
    var selection = new DeltaMerger();
    selection.readers = Arrays.copyOfRange(readers, startIndex, endIndex);
    selection.readerCount = endIndex - startIndex;
    return selection;
  }

  void replaceOldestDeltas(int startIndex, Slice delta, int retentionVersion) {
    readers[startIndex].reset(delta, retentionVersion, null);
    readerCount = startIndex + 1;
  }

  /** Returns the merged delta in a new array. */
  public Slice mergeToDelta(CellFilter filter) {
    var output =
        new ByteWriter(Math.toIntExact(inputBytes) + PackedMutations.RETENTION_VERSION_BYTES);
    writeDelta(output, filter);
    return Slice.wrap(output);
  }

  /** Returns the row's only delta if a rewrite would store the same bytes, and otherwise null. */
  public @Nullable Slice findPlainRow(CellFilter filter) {
    return isFirstRetentionVersion(filter)
            && needsNoMerge(filter)
            && readers[0].getCells().getLength() == inputBytes
        ? readers[0].getCells()
        : null;
  }

  /** Appends the stored form of the row, for a source that has older ones. */
  public void writeDelta(ByteWriter output, CellFilter filter) {
    if (isFirstRetentionVersion(filter)) {
      writeSingleRetentionVersion(output, filter);
    } else {
      RetentionVersions.writeEachRetentionVersion(this, output, filter);
    }
  }

  /** Appends the stored form of the row, for the oldest source, which needs no deletes. */
  public void writeOldestDelta(ByteWriter output, CellFilter filter) {
    if (isNewerThanSchema(filter)) {
      writeDelta(output, filter);
    } else {
      RetentionVersions.writeWholeRow(
          output,
          RetentionVersions.getCurrent(filter.retention().schema()),
          () -> writeCells(output, filter));
    }
  }

  /** Returns whether an earlier owner wrote to the row under rules that {@code filter} lacks. */
  boolean isNewerThanSchema(CellFilter filter) {
    return maxRetentionVersion > RetentionVersions.getCurrent(filter.retention().schema());
  }

  /**
   * Appends the merge of deltas that have the same retention version.
   *
   * <p>A version beyond its family's limit may have overwritten a cell of an older source. It is
   * therefore replaced by a delete, so that a higher limit cannot reveal that cell.
   */
  void writeSingleRetentionVersion(ByteWriter output, CellFilter filter) {
    int offset = output.getLength();
    writeDeletes(output);
    int cellsOffset = output.getLength();
    writeRetainedCells(output, filter);
    addTrimDeletes(output, offset, cellsOffset);
  }

  /**
   * If the newest delta overwrites every cell of the others, returns a delta of deletes that can
   * replace those others. Otherwise returns null. It copies no value.
   */
  public @Nullable Slice findReplacementDeletes(CellFilter filter) {
    if (!isFirstRetentionVersion(filter)) {
      return null;
    }
    var deletes = new ByteWriter(0);
    writeDeletes(deletes);
    hasSelectedOlderCell = false;
    writeRetainedCells(null, filter);
    addTrimDeletes(deletes, 0, deletes.getLength());
    return hasSelectedOlderCell ? null : Slice.wrap(deletes);
  }

  private boolean isFirstRetentionVersion(CellFilter filter) {
    return maxRetentionVersion == 0
        && RetentionVersions.getCurrent(filter.retention().schema()) == 0;
  }

  private void writeRetainedCells(@Nullable ByteWriter output, CellFilter filter) {
    trimDeletes.truncate(0);
    recordsTrimDeletes = !hasRowDelete();
    writeMergedCells(output, filter);
    recordsTrimDeletes = false;
  }

  /** Replaces the deletes in [startOffset, endOffset) by their union with {@link #trimDeletes}. */
  private void addTrimDeletes(ByteWriter output, int startOffset, int endOffset) {
    if (trimDeletes.getLength() > 0) {
      var union = new DeltaMerger();
      union.addOlderValue(
          Slice.wrap(Arrays.copyOfRange(output.getArray(), startOffset, endOffset)), null);
      union.addOlderValue(Slice.wrap(trimDeletes), null);
      output.replaceRange(
          startOffset, endOffset, union.mergeToDelta(CellFilter.KEEP_ALL).toByteArray());
    }
  }

  private void checkComplete() {
    if (lacksExternalValue) {
      throw new IllegalStateException("an external value of the row has not been loaded");
    }
  }

  /** Writes the union of the deletes. */
  private void writeDeletes(ByteWriter output) {
    if (hasRowDelete()) {
      PackedMutations.writeDeleteRow(output);
      return;
    }
    for (DeltaReader reader = findFirstDelete(); reader != null; reader = findFirstDelete()) {
      if (reader.delete.getType() == MutationType.DELETE_FAMILY) {
        writeFamilyDelete(output, reader.delete.getFamilyId());
      } else {
        writeColumnDelete(output, reader);
      }
    }
    for (int index = 0; index < readerCount; index++) {
      readers[index].rewindDeletes();
    }
  }

  /** Writes the visible cells that {@code filter} selects. */
  public void writeCells(ByteWriter output, CellFilter filter) {
    checkComplete();
    RetentionVersions.applyRetiredRules(this, filter);
    writeMergedCells(output, filter);
  }

  /**
   * Returns what {@link #writeCells} writes. It uses the empty {@code buffer} only for cells that
   * are not adjacent.
   */
  public Slice readCells(ByteWriter buffer, CellFilter filter) {
    checkComplete();
    RetentionVersions.applyRetiredRules(this, filter);
    if (needsNoMerge(filter)) {
      return readers[0].getCells();
    }
    cellWriter.startRow(buffer, filter, inputBytes);
    selectCells(cellWriter, filter);
    return cellWriter.finishRowAsSlice();
  }

  private void writeMergedCells(@Nullable ByteWriter output, CellFilter filter) {
    if (output != null && needsNoMerge(filter)) {
      Slice cells = readers[0].getCells();
      output.writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
    } else {
      cellWriter.startRow(output, filter, inputBytes);
      selectCells(cellWriter, filter);
      cellWriter.finishRow();
    }
  }

  private boolean needsNoMerge(CellFilter filter) {
    return readerCount == 1
        && filter.selectsEveryColumn()
        && inspector.inspectDelta(readers[0].getCells()).isSelectedBy(filter);
  }

  /** Returns whether {@code filter} selects a visible cell. It replaces {@link #writeCells}. */
  public boolean hasSelectedCell(CellFilter filter) {
    checkComplete();
    RetentionVersions.applyRetiredRules(this, filter);
    return selectCells(null, filter);
  }

  /** Returns whether a cell is selected. Without an {@code output} it stops at the first. */
  private boolean selectCells(@Nullable CellWriter output, CellFilter filter) {
    boolean hasSelectedCell = false;
    for (int spanIndex = 0; spanIndex < filter.spans().size(); spanIndex++) {
      CellFilter.Span span = filter.spans().get(spanIndex);
      if (span.extent() != CellFilter.Extent.ROW) {
        skipCells(span::startsAfter);
      }
      int index = findFirstCell();
      while (index != NO_READER && span.contains(readers[index].cell)) {
        hasSelectedCell |= selectVersions(index, output, filter);
        if (hasSelectedCell && output == null) {
          return true;
        }
        if (span.extent() == CellFilter.Extent.COLUMN) {
          break;
        }
        skipCells(isThroughColumn);
        index = findFirstCell();
      }
    }
    return hasSelectedCell;
  }

  /** Processes the column at which reader {@code firstIndex} is, up to its last selected cell. */
  private boolean selectVersions(int firstIndex, @Nullable CellWriter output, CellFilter filter) {
    column.set(readers[firstIndex].cell);
    RetentionRule rule = filter.findRule(column.getFamilyId());
    if (rule == null) {
      return false;
    }
    int visibleCount = 0;
    int selectedCount = 0;
    long previousTimestampMicros = PackedMutations.END_OF_TIME;
    int index = firstIndex;
    do {
      MutationCursor cell = readers[index].cell;
      long timestampMicros = cell.getTimestampMicros();
      if (timestampMicros != previousTimestampMicros && !isMasked(index)) {
        if (filter.retention().isExpired(rule, visibleCount++, timestampMicros)) {
          if (recordsTrimDeletes && !filter.retention().isExpired(rule, 0, timestampMicros)) {
            PackedMutations.writeDeleteColumn(
                trimDeletes, column.getFamilyId(), column.copyQualifier(), 0, timestampMicros + 1);
          }
          break;
        }
        if (timestampMicros < filter.selection().getStartTimestampMicros()) {
          break;
        }
        if (filter.isBelowEndTimestamp(timestampMicros)) {
          if (output == null) {
            return true;
          }
          output.addCell(cell);
          hasSelectedOlderCell |= index > 0;
          if (++selectedCount == filter.selection().getMaxVersions()
              || (!recordsTrimDeletes
                  && filter.retention().isExpired(rule, visibleCount, timestampMicros))) {
            readers[index].advanceCell();
            break;
          }
        }
      }
      previousTimestampMicros = timestampMicros;
      readers[index].advanceCell();
      index = findFirstCell();
    } while (index != NO_READER && column.compareTo(readers[index].cell) == 0);
    return selectedCount > 0;
  }

  private boolean isMasked(int readerIndex) {
    for (int index = 0; index < readerIndex; index++) {
      if (readers[index].masksCell(readers[readerIndex].cell)) {
        return true;
      }
    }
    return false;
  }

  private void skipCells(Predicate<MutationCursor> isSkipped) {
    for (int index = 0; index < readerCount; index++) {
      readers[index].skipCells(isSkipped);
    }
  }

  /** Returns the index of the newest reader whose cell is first in cell order. */
  private int findFirstCell() {
    int firstIndex = NO_READER;
    for (int index = 0; index < readerCount; index++) {
      if (readers[index].hasCell()
          && (firstIndex == NO_READER
              || Canonicalizer.compareMutations(readers[index].cell, readers[firstIndex].cell)
                  < 0)) {
        firstIndex = index;
      }
    }
    return firstIndex;
  }

  private @Nullable DeltaReader findFirstDelete() {
    DeltaReader first = null;
    for (int index = 0; index < readerCount; index++) {
      DeltaReader reader = readers[index];
      if (reader.hasDelete()
          && (first == null || Canonicalizer.compareMutations(reader.delete, first.delete) < 0)) {
        first = reader;
      }
    }
    return first;
  }

  /** Writes a family delete, and consumes the deletes that it contains. */
  private void writeFamilyDelete(ByteWriter output, int familyId) {
    PackedMutations.writeDeleteFamily(output, familyId);
    for (int index = 0; index < readerCount; index++) {
      while (readers[index].hasDelete() && readers[index].delete.getFamilyId() == familyId) {
        readers[index].advanceDelete();
      }
    }
  }

  /** Writes the delete of {@code firstReader}, joined with the ranges that overlap or touch it. */
  private void writeColumnDelete(ByteWriter output, DeltaReader firstReader) {
    column.set(firstReader.delete);
    long endMicros = firstReader.delete.getEndTimestampMicros();
    long startMicros = Long.MAX_VALUE;
    DeltaReader reader = firstReader;
    do {
      startMicros = Math.min(startMicros, reader.delete.getTimestampMicros());
      reader.advanceDelete();
      reader = findFirstDelete();
    } while (reader != null
        && reader.delete.getType() == MutationType.DELETE_COLUMN
        && column.compareTo(reader.delete) == 0
        && reader.delete.getEndTimestampMicros() >= startMicros);
    PackedMutations.writeDeleteColumn(
        output, column.getFamilyId(), column.copyQualifier(), startMicros, endMicros);
  }
}
