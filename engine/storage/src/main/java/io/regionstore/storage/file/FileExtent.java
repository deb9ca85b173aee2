package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows within some bounds lie in a file. It does not retain the summary, which can be
 * large.
 *
 * @param startOffset the start of the first block that may hold one of the rows
 * @param endOffset the end of the last such block
 * @param sizeEstimateBytes the share of the whole file, deduplication records included, that the
 *     rows account for
 */
public record FileExtent(
    FileReference file,
    long deduplicationOffset,
    long summaryOffset,
    long startOffset,
    long endOffset,
    long sizeEstimateBytes) {
  /** Locates the rows within the bounds of {@code file}. A whole file needs only its summary. */
  public static CompletableFuture<FileExtent> locateRows(BlockLoader loader, FileReference file) {
    return RequestContext.runUntilLoaded(loader, context -> locateRows(loader, file, context));
  }

  private static FileExtent locateRows(
      BlockLoader loader, FileReference file, RequestContext context) {
    FileSummary summary = loader.findSummary(file, context);
    context.throwIfBlocked();
    long rowsEnd = requireNonNull(summary).deduplicationOffset();
    if (!file.getIsPartial()) {
      return new FileExtent(
          file,
          rowsEnd,
          summary.summaryOffset(),
          file.getStartOffset(),
          rowsEnd,
          file.getFileSizeBytes());
    }
    FileCursor lower = seekRow(loader, file, file.getLowerBound(), context);
    FileCursor upper =
        file.getUpperBound().isEmpty()
            ? null
            : seekRow(loader, file, file.getUpperBound(), context);
    context.throwIfBlocked();
    if (lower == null) {
      return new FileExtent(file, rowsEnd, summary.summaryOffset(), rowsEnd, rowsEnd, 0);
    }
    long containedBytes =
        (upper == null ? rowsEnd : upper.estimateFileOffset()) - lower.estimateFileOffset();
    return new FileExtent(
        file,
        rowsEnd,
        summary.summaryOffset(),
        lower.getBlockHandle().offset(),
        upper == null ? rowsEnd : upper.getBlockHandle().getEndOffset(),
        Math.round(
            (double) containedBytes / (rowsEnd - file.getStartOffset()) * file.getFileSizeBytes()));
  }

  public SourceCursor streamRows(FileAccess fileAccess) {
    return new StreamingCursor(
        fileAccess, file.getFileId(), startOffset, endOffset, KeyBounds.of(file));
  }

  /** Returns the stored size of all deduplication records of the file. */
  public long getDeduplicationRecordBytes() {
    return summaryOffset - deduplicationOffset;
  }

  /** Returns all deduplication records of the file, whatever their row keys. */
  public SourceCursor streamDeduplicationRecords(FileAccess fileAccess) {
    return new StreamingCursor(
        fileAccess, file.getFileId(), deduplicationOffset, summaryOffset, KeyBounds.ALL);
  }

  /** Returns a cursor at the first row at or above {@code key}, if one exists and is in memory. */
  private static @Nullable FileCursor seekRow(
      BlockLoader loader, FileReference file, ByteString key, RequestContext context) {
    var cursor =
        new FileCursor(
            loader,
            new StoreFile(file),
            SourceQuery.forFirstRows(new KeyBounds(key.toByteArray(), Bytes.EMPTY)),
            context);
    return cursor.advance() == SourceCursor.Step.ENTRY ? cursor : null;
  }
}
