package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.file.FileCursor;
import io.regionstore.storage.file.FileExtent;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.policy.SplitKeyFinder;
import io.regionstore.storage.read.RangeMask;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.RowReader;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.read.StoredValues;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RowSizeLimit;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The engine's {@link RegionStore}. */
final class LsmRegionStore implements RegionStore {
  private final SourceSet sources;
  private final RowReader rowReader;
  private final RowSizeLimit rowSizeLimit;

  /** The newest operation time in any file. A newer operation needs no lookup there. */
  private final long maxFileOperationTimeNanos;

  /** An upper bound on what the files together hold of any one row. */
  private final long maxFileRowBytes;

  private long skippedRowCount;

  LsmRegionStore(SourceSet sources, RowReader rowReader, RowSizeLimit rowSizeLimit) {
    this.rowSizeLimit = rowSizeLimit;
    this.maxFileRowBytes =
        sources.files().stream().mapToLong(file -> file.reference().getMaxRowBytes()).sum();
    this.sources = sources;
    this.rowReader = rowReader;
    this.maxFileOperationTimeNanos =
        sources.files().stream()
            .mapToLong(file -> getMaxOperationTimeNanos(file.reference()))
            .max()
            .orElse(Long.MIN_VALUE);
  }

  List<FileReference> listFiles() {
    return sources.files().stream().map(file -> file.reference()).toList();
  }

  @Override
  public byte @Nullable [] findDeduplicationRecord(
      byte[] key, long clientId, long operationTimeNanos, ReadContext context) {
    var requestContext = (RequestContext) context;
    var keyBuffer = new ByteWriter(2 * Long.BYTES + key.length);
    DeduplicationKeys.writeKey(keyBuffer, operationTimeNanos, clientId, Slice.wrap(key));
    byte[] deduplicationKey = keyBuffer.toByteArray();
    for (ArenaMemtable memtable : sources.memtables()) {
      byte[] result =
          operationTimeNanos <= memtable.getDeduplicationRecords().getMaxOperationTimeNanos()
              ? memtable.getDeduplicationRecords().findResult(deduplicationKey, requestContext)
              : null;
      if (result != null) {
        return result;
      }
    }
    return findDeduplicationRecordInFiles(deduplicationKey, operationTimeNanos, requestContext);
  }

  @Override
  public boolean applyOnce(
      RowEntryCursor entry, long lsn, TableSchema schema, ReadContext context) {
    // The newest memtable detects its own duplicates as it inserts, so the usual write needs no
    // lookup of its own. A duplicate is looked up again to report its LSN to the context.
    if (entry.getClientId() != RowEntryCursor.NO_CLIENT_ID
        && mayBeInOlderSource(entry.getOperationTimeNanos())
        && hasDeduplicationRecord(entry, context)) {
      return false;
    }
    return sources.memtables().getFirst().addEntry(entry, lsn, schema)
        || !hasDeduplicationRecord(entry, context);
  }

  @Override
  public boolean mayExceedRowLimit(int length) {
    return rowSizeLimit.isExceededBy(computeMaxStoredRowBytes() + length);
  }

  @Override
  public long computeMaxStoredRowBytes() {
    long maxRowBytes = maxFileRowBytes;
    for (int index = 0; index < sources.memtables().size(); index++) {
      maxRowBytes += sources.memtables().get(index).getMaxRowBytes();
    }
    return maxRowBytes;
  }

  @Override
  public @Nullable ByteWriter limitRowSize(
      RowEntryCursor entry,
      boolean setsCell,
      TableSchema schema,
      StorageTimes times,
      long maxProtectedTimestampMicros,
      ReadContext context) {
    // A duplicate changes nothing, and must succeed as its original did.
    if (entry.getMutationsLength() == 0
        || (entry.getClientId() != RowEntryCursor.NO_CLIENT_ID
            && hasDeduplicationRecord(entry, context))) {
      return null;
    }
    return rowSizeLimit.limitRowSize(
        entry,
        setsCell,
        sources,
        schema,
        times,
        maxProtectedTimestampMicros,
        (RequestContext) context);
  }

  @Override
  public long measureStoredRowBytes(byte[] key, ReadContext context) {
    StoredValues row = StoredValues.forRow();
    sources.emitRow(key, row, (RequestContext) context);
    return row.getSizeBytes();
  }

  @Override
  public long computeMaxExplicitTimestampMicros() {
    return LongStream.concat(
            sources.memtables().stream().mapToLong(ArenaMemtable::getMaxExplicitTimestampMicros),
            listFiles().stream()
                .flatMapToLong(
                    file ->
                        file.hasMaxExplicitTimestampMicros()
                            ? LongStream.of(file.getMaxExplicitTimestampMicros())
                            : file.getFamilyTimeRangesList().stream()
                                .mapToLong(FamilyTimeRange::getMaxTimestampMicros)))
        .reduce(0, Math::max);
  }

  @Override
  public boolean mayExpireCell(TableSchema schema, long startMicros, long endMicros) {
    var retention = new Retention(schema, startMicros);
    long cutoffMicros = endMicros - AgeLimits.findShortestMicros(schema);
    return sources.memtables().stream()
            .anyMatch(memtable -> memtable.getMinTimestampMicros() < cutoffMicros)
        || listFiles().stream()
            .flatMap(file -> file.getFamilyTimeRangesList().stream())
            .anyMatch(range -> mayExpireCellInRange(range, retention, endMicros));
  }

  private static boolean mayExpireCellInRange(
      FamilyTimeRange range, Retention retention, long endMicros) {
    RetentionRule rule = retention.findRule(range.getFamilyId());
    return rule != null
        && range.getMinTimestampMicros() < endMicros - AgeLimits.findShortestMicros(rule)
        && !retention.isFamilyExpired(range.getFamilyId(), range.getMaxTimestampMicros());
  }

  @Override
  public byte[] readRow(
      byte[] key,
      CellSelection selection,
      TableSchema schema,
      long nowMicros,
      ReadContext context) {
    return rowReader.readRow(
        sources,
        key,
        rowReader.createFilter(schema, nowMicros, selection, (RequestContext) context),
        (RequestContext) context);
  }

  @Override
  public ScanResponse scanPage(
      ScanRequest request, TableSchema schema, long nowMicros, ReadContext context) {
    long previousCount = rowReader.getSkippedRowCount();
    ScanResponse page =
        rowReader.scanPage(
            sources,
            request,
            rowReader.createFilter(
                schema, nowMicros, request.getSelection(), (RequestContext) context),
            (RequestContext) context);
    skippedRowCount += rowReader.getSkippedRowCount() - previousCount;
    return page;
  }

  @Override
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  /** Returns a compaction's cursor over the unmasked rows of one of the files, if any remain. */
  Optional<SourceCursor> streamVisibleRows(FileExtent extent, FileAccess fileAccess) {
    SourceCursor rows = extent.streamRows(fileAccess);
    for (SourceSet.BoundedFile file : sources.files()) {
      RangeMask mask = file.mask();
      if (mask != null && file.reference().equals(extent.file())) {
        return mask.encloses(file.bounds()) ? Optional.empty() : Optional.of(mask.filterRows(rows));
      }
    }
    return Optional.of(rows);
  }

  /** Returns the keys at which a compaction divides its output into {@code fileCount} files. */
  CompletableFuture<List<ByteString>> findGuards(int fileCount) {
    // The memtables may have been released since the compaction started.
    var fileSources = new SourceSet(sources.loader(), sources.bounds(), List.of(), sources.files());
    return fileCount == 1
        ? CompletableFuture.completedFuture(List.of())
        : new SplitKeyFinder(fileSources, /* storedBytesRatio= */ 0).findGuards(fileCount);
  }

  /**
   * Returns the earliest retention version in the sources that are newer than all of {@code files}.
   */
  int getMinRetentionVersionAbove(List<FileReference> files) {
    return IntStream.concat(
            sources.memtables().stream()
                .filter(memtable -> memtable.hasRowIn(sources.bounds()))
                .mapToInt(ArenaMemtable::getMinRetentionVersion),
            sources.files().stream()
                .map(SourceSet.BoundedFile::reference)
                .takeWhile(file -> !files.contains(file))
                .mapToInt(FileReference::getMinRetentionVersion))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private boolean hasDeduplicationRecord(RowEntryCursor entry, ReadContext context) {
    return findDeduplicationRecord(
            entry.copyKey(), entry.getClientId(), entry.getOperationTimeNanos(), context)
        != null;
  }

  private boolean mayBeInOlderSource(long operationTimeNanos) {
    for (int index = 1; index < sources.memtables().size(); index++) {
      if (operationTimeNanos
          <= sources.memtables().get(index).getDeduplicationRecords().getMaxOperationTimeNanos()) {
        return true;
      }
    }
    return operationTimeNanos <= maxFileOperationTimeNanos;
  }

  private byte @Nullable [] findDeduplicationRecordInFiles(
      byte[] deduplicationKey, long operationTimeNanos, RequestContext context) {
    Slice rowKey = DeduplicationKeys.getRowKey(Slice.wrap(deduplicationKey));
    for (SourceSet.BoundedFile file : sources.files()) {
      if (operationTimeNanos <= getMaxOperationTimeNanos(file.reference())
          && file.bounds().contains(rowKey)) {
        var cursor =
            new FileCursor(
                sources.loader(),
                file.storeFile(),
                SourceQuery.forKey(SourceQuery.Target.DEDUPLICATION_RECORD, deduplicationKey),
                context);
        if (cursor.advance() == SourceCursor.Step.ENTRY) {
          context.clearPendingLoads();
          return cursor.copyValue();
        }
      }
    }
    context.throwIfBlocked();
    return null;
  }

  private static long getMaxOperationTimeNanos(FileReference file) {
    return file.hasMaxOperationTimeNanos() ? file.getMaxOperationTimeNanos() : Long.MIN_VALUE;
  }
}
