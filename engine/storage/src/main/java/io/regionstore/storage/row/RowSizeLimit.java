package io.regionstore.storage.row;

import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.AssignedTimestamps;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.StorageSettings;
import io.regionstore.storage.read.LargeRowPacer;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.read.StoredValues;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a read, flush or compaction holds in memory for one row.
 *
 * <p>A row's cells never exceed the limit, because a write that would pass it is rejected. Its
 * deltas also hold overwritten, deleted and expired cells. Those since the last row delete never
 * exceed the limit by more than a sixteenth, because such a write becomes a row delete and the
 * remaining cells.
 *
 * <p>Confined to the event loop.
 */
public final class RowSizeLimit {
  private static final int SLACK_DIVISOR = 16;

  private final LargeRowPacer pacer;
  private final long maxRowBytes;
  private final long slackBytes;

  public RowSizeLimit(EventLoop eventLoop, long maxRowBytes) {
    this.pacer = new LargeRowPacer(eventLoop);
    this.maxRowBytes = maxRowBytes;
    this.slackBytes = maxRowBytes / SLACK_DIVISOR;
  }

  public boolean isExceededBy(long sizeBytes) {
    return sizeBytes > maxRowBytes;
  }

  /** See {@link RegionStore#limitRowSize}. */
  public @Nullable ByteWriter limitRowSize(
      RowEntryCursor entry,
      boolean setsCell,
      SourceSet sources,
      TableSchema schema,
      ClusterTimes times,
      AssignedTimestamps assignedTimestamps,
      RequestContext context) {
    var mutations = new Slice();
    mutations.set(entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
    StoredValues row = StoredValues.forRow();
    row.addOlderValue(new Canonicalizer().canonicalize(mutations), null);
    sources.emitRow(entry.copyKey(), row, context);
    long storedBytes = row.getSizeBytes();
    if (storedBytes <= maxRowBytes + (setsCell ? 0 : slackBytes)) {
      return null;
    }
    Retention.checkNoPendingRelaxation(schema);
    ByteWriter replacement =
        mergeRow(row, sources, CellFilter.forRewrite(schema, times.erasureMicros()), context);
    if (replacement != null && isExceededBy(replacement.getLength())) {
      replacement = removeExpiredCells(replacement, schema, assignedTimestamps);
    }
    if (replacement != null && !isExceededBy(replacement.getLength())) {
      return storedBytes - replacement.getLength() >= slackBytes ? replacement : null;
    }
    if (!setsCell) {
      return null; // The row was written under a higher limit, or cannot be rewritten yet.
    }
    if (replacement == null
        || (Retention.hasAgeLimit(schema)
            && !isExceededBy(measureLiveBytes(replacement, schema, times)))) {
      throw ClusterTimes.createPendingStepError(
          "row '%s' would exceed %s with"
              .formatted(ByteText.format(entry.copyKey()), StorageSettings.MAX_ROW_SIZE.key()));
    }
    throw new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "row '%s' would have %d bytes, and %s is %d: delete cells from it, or use another row"
            .formatted(
                ByteText.format(entry.copyKey()),
                replacement.getLength(),
                StorageSettings.MAX_ROW_SIZE.key(),
                maxRowBytes));
  }

  /** Returns {@code wholeRow} without its expired cells that have {@code assignedTimestamps}. */
  private static ByteWriter removeExpiredCells(
      ByteWriter wholeRow, TableSchema schema, AssignedTimestamps assignedTimestamps) {
    if (!Retention.hasAgeLimit(schema)) {
      return wholeRow;
    }
    var retention = new Retention(schema, assignedTimestamps.timeMicros());
    var output = new ByteWriter(wholeRow.getLength());
    RetentionVersions.rewriteDeltas(
        Slice.wrap(wholeRow),
        output,
        delta -> {
          var cell = new MutationCursor();
          var previous = new MutationCursor();
          delta.resetCursor(cell);
          delta.resetCursor(previous);
          cell.advance();
          PackedMutations.writeDeleteRow(output);
          int newerVersionCount = 0;
          while (cell.advance() && previous.advance()) {
            boolean isSameColumn =
                previous.getType() == MutationType.SET_CELL
                    && Column.compareColumns(previous, cell) == 0;
            newerVersionCount = isSameColumn ? newerVersionCount + 1 : 0;
            RetentionRule rule = retention.findRule(cell.getFamilyId());
            if (rule == null
                || cell.getTimestampMicros() <= assignedTimestamps.maxOtherTimestampMicros()
                || !retention.isExpired(rule, newerVersionCount, cell.getTimestampMicros())) {
              output.writeBytes(delta.getArray(), cell.getOffset(), cell.getLength());
            }
          }
        });
    return output;
  }

  private static int measureLiveBytes(
      ByteWriter storedRow, TableSchema schema, ClusterTimes times) {
    var merger = new DeltaMerger();
    merger.addOlderValue(Slice.wrap(storedRow), null);
    return merger.mergeToDelta(CellFilter.forRewrite(schema, times.nowMicros())).getLength();
  }

  /**
   * Returns a row delete, followed by the cells that remain of {@code row}, or null if those depend
   * on {@link ProvisionalRetirements}.
   */
  private @Nullable ByteWriter mergeRow(
      StoredValues row, SourceSet sources, CellFilter filter, RequestContext context) {
    context.announceLongStep();
    // A write cannot wait for each pause, because its batch would then merge its rejected rows
    // again.
    pacer.rejectDuringPause();
    var merger = new DeltaMerger();
    Optional<ProvisionalRetirements> retirements = ProvisionalRetirements.findForWrite(filter);
    if (retirements.isPresent()) {
      row.loadInto(merger, sources.loader(), context);
      if (retirements.get().affectsRow(merger)) {
        pacer.startPause(row.getSizeBytes());
        return null;
      }
    }
    row.omitUnusedValues(merger, filter);
    row.loadInto(merger, sources.loader(), context);
    if (merger.isNewerThanSchema(filter)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the server lacks the table's latest retention rules");
    }
    var output =
        new ByteWriter(
            Math.toIntExact(row.getSizeBytes()) + PackedMutations.RETENTION_VERSION_BYTES + 1);
    RetentionVersions.writeWholeRow(
        output,
        RetentionVersions.getCurrent(filter.retention().schema()),
        () -> {
          PackedMutations.writeDeleteRow(output);
          merger.writeCells(output, filter);
        });
    pacer.startPause(output.getLength());
    return output;
  }
}
