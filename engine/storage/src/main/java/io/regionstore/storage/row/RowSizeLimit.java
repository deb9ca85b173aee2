package io.regionstore.storage.row;

import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.StorageSettings;
import io.regionstore.storage.StorageTimes;
import io.regionstore.storage.read.LargeRowPacer;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.read.StoredValues;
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

  /** The bound on a row's deltas under the highest limit that a cluster can have. */
  public static final long MAX_STORED_ROW_BYTES =
      Limits.MAX_ROW_BYTES + Limits.MAX_ROW_BYTES / SLACK_DIVISOR;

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
      StorageTimes times,
      long maxProtectedTimestampMicros,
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
    if (isExceededBy(replacement.getLength())) {
      replacement =
          removeExpiredCells(
              replacement, new Retention(schema, times.readMicros()), maxProtectedTimestampMicros);
    }
    if (!isExceededBy(replacement.getLength())) {
      return storedBytes - replacement.getLength() >= slackBytes ? replacement : null;
    }
    if (!setsCell) {
      return null; // The row was written under a higher limit.
    }
    if (Retention.hasAgeLimit(schema)
        && !isExceededBy(measureLiveBytes(replacement, schema, times))) {
      throw ClusterTimes.createHiddenCellError(
          "row '%s' would exceed %s with"
              .formatted(ByteText.format(entry.copyKey()), StorageSettings.MAX_ROW_SIZE.key()),
          times.readMicros() - times.erasureMicros());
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

  /**
   * Returns {@code wholeRow} without its expired cells above {@code maxProtectedTimestampMicros}.
   */
  private static ByteWriter removeExpiredCells(
      ByteWriter wholeRow, Retention retention, long maxProtectedTimestampMicros) {
    if (!Retention.hasAgeLimit(retention.schema())) {
      return wholeRow;
    }
    var output = new ByteWriter(wholeRow.getLength());
    RetentionVersions.rewriteDeltas(
        Slice.wrap(wholeRow),
        output,
        delta -> {
          PackedMutations.writeDeleteRow(output);
          for (var versions = new VersionCursor(delta); versions.advance(); ) {
            MutationCursor cell = versions.cell;
            if (cell.getTimestampMicros() <= maxProtectedTimestampMicros
                || !versions.isExpired(retention)) {
              output.writeBytes(delta.getArray(), cell.getOffset(), cell.getLength());
            }
          }
        });
    return output;
  }

  private static int measureLiveBytes(
      ByteWriter storedRow, TableSchema schema, StorageTimes times) {
    var merger = new DeltaMerger();
    merger.addOlderValue(Slice.wrap(storedRow), null);
    return merger.mergeToDelta(CellFilter.forRewrite(schema, times.readMicros())).getLength();
  }

  /** Returns a row delete, followed by the cells that remain of {@code row}. */
  private ByteWriter mergeRow(
      StoredValues row, SourceSet sources, CellFilter filter, RequestContext context) {
    context.announceLongStep();
    // A write cannot wait for each pause, because its batch would then merge its rejected rows
    // again.
    pacer.rejectDuringPause();
    var merger = new DeltaMerger();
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
