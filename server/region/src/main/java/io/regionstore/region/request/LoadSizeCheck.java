package io.regionstore.region.request;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.WriteWatch;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.StorageSettings;
import io.regionstore.storage.row.Slice;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a load from growing a row past its limit. It reads the size of a stored row only if the
 * largest rows of the region's files leave that possible. Those reads precede the load's lock,
 * under which only the rows that have changed since are read again.
 */
final class LoadSizeCheck {
  private static final int ROWS_PER_TASK = 64;
  private static final int EXAMINED_ROWS_PER_TASK = 16_384;

  /**
   * A completed check, which has read the rows whose loaded size exceeds {@code maxUnreadBytes}.
   */
  record Result(long maxUnreadBytes) {
    static final Result NO_ROW_READ = new Result(Long.MAX_VALUE);
  }

  /** The bounds on the keys of a region's loaded rows, and the stored size of the largest. */
  record RowExtent(KeyRange range, long maxRowBytes) {}

  private final HostContext host;
  private final RequestRunner runner;

  LoadSizeCheck(HostContext host, RequestRunner runner) {
    this.host = host;
    this.runner = runner;
  }

  /** {@code files} are in key order, and are not empty. */
  static RowExtent measureFiles(List<FileReference> files) {
    return new RowExtent(
        new KeyRange(files.getFirst().getLowerBound(), files.getLast().getUpperBound()),
        files.stream().mapToLong(FileReference::getMaxRowBytes).max().orElseThrow());
  }

  /** Measures a result of {@link LoadResolver#resolveRows}, unless it has no row. */
  static Optional<RowExtent> measureRows(ByteWriter resolvedRows) {
    var rows = new ByteReader();
    rows.reset(resolvedRows.getArray(), 0, resolvedRows.getLength());
    var key = new Slice();
    var delta = new Slice();
    byte[] firstKey = null;
    long maxRowBytes = 0;
    while (rows.hasRemaining()) {
      key.readField(rows);
      delta.readField(rows);
      firstKey = firstKey == null ? key.toByteArray() : firstKey;
      maxRowBytes = Math.max(maxRowBytes, delta.getLength());
    }
    if (firstKey == null) {
      return Optional.empty();
    }
    byte[] successorKey = Arrays.copyOf(key.toByteArray(), key.getLength() + 1);
    return Optional.of(new RowExtent(KeyRange.copyOf(firstKey, successorKey), maxRowBytes));
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if a row of {@code file} in the range of {@code extent}
   * would be too large. The check is complete only if that range is locked and flushed. It skips
   * the rows that {@code earlier} has read, unless {@code watch} saw them change.
   */
  CompletableFuture<Result> checkRows(
      Region region, LoadFileContent file, RowExtent extent, Result earlier, WriteWatch watch) {
    KeyRange rowRange = extent.range;
    long storedBytes = computeMaxStoredRowBytes(region.getRecord(), rowRange);
    long loadedBytes = extent.maxRowBytes;
    if (storedBytes == 0 || storedBytes + loadedBytes <= getMaxRowBytes()) {
      return CompletableFuture.completedFuture(Result.NO_ROW_READ);
    }
    var result = new Result(getMaxRowBytes() - storedBytes);
    return Futures.computeInBackground(host.environment(), () -> file.narrowTo(rowRange))
        .thenCompose(
            part ->
                new RowChecks(
                        region,
                        part.openRows(),
                        loadedBytes,
                        (array, keyOffset, keyLength, sizeBytes) ->
                            sizeBytes > result.maxUnreadBytes
                                && (sizeBytes <= earlier.maxUnreadBytes
                                    || watch.hasConflict(array, keyOffset, keyLength)))
                    .runChecks())
        .thenApply(_ -> result);
  }

  private long getMaxRowBytes() {
    return host.settings().get(StorageSettings.MAX_ROW_SIZE);
  }

  /** A row has parts only in the files that contain its key, so disjoint files do not add up. */
  private static long computeMaxStoredRowBytes(RegionRecord record, KeyRange range) {
    List<FileReference> files =
        record.getFilesList().stream().filter(file -> range.overlaps(KeyRange.of(file))).toList();
    // The sum rises only at a lower bound.
    return files.stream()
        .map(FileReference::getLowerBound)
        .mapToLong(
            key ->
                files.stream()
                    .filter(file -> KeyRange.of(file).contains(key))
                    .mapToLong(FileReference::getMaxRowBytes)
                    .sum())
        .max()
        .orElse(0);
  }

  private interface RowSelector {
    boolean isSelected(byte[] array, int keyOffset, int keyLength, long sizeBytes);
  }

  private record LoadedRow(byte[] key, long sizeBytes) {}

  /** The checks of one file, a few in each task of the event loop. */
  private final class RowChecks {
    private final Region region;
    private final ByteReader rows;
    private final long maxLoadedBytes;
    private final RowSelector selector;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    RowChecks(Region region, ByteReader rows, long maxLoadedBytes, RowSelector selector) {
      this.region = region;
      this.rows = rows;
      this.maxLoadedBytes = maxLoadedBytes;
      this.selector = selector;
    }

    CompletableFuture<Void> runChecks() {
      var batch = new ArrayDeque<LoadedRow>();
      for (int examinedCount = 0;
          rows.hasRemaining()
              && batch.size() < ROWS_PER_TASK
              && examinedCount < EXAMINED_ROWS_PER_TASK;
          examinedCount++) {
        int keyLength = rows.readVarint();
        int keyOffset = rows.skipBytes(keyLength);
        int cellsLength = rows.readVarint();
        rows.skipBytes(cellsLength);
        // The stored form may lack replaced cells, and may have a header.
        long sizeBytes =
            Math.min(cellsLength + PackedMutations.RETENTION_VERSION_BYTES, maxLoadedBytes);
        if (selector.isSelected(rows.getArray(), keyOffset, keyLength, sizeBytes)) {
          batch.add(
              new LoadedRow(
                  Arrays.copyOfRange(rows.getArray(), keyOffset, keyOffset + keyLength),
                  sizeBytes));
        }
      }
      if (batch.isEmpty() && !rows.hasRemaining()) {
        result.complete(null);
      } else {
        Futures.handleOutcome(
            runner.runImmediately(context -> checkBatch(batch, context)),
            _ ->
                host.environment()
                    .getEventLoop()
                    .execute(
                        () -> {
                          var _ = runChecks();
                        }),
            result::completeExceptionally);
      }
      return result;
    }

    private CompletableFuture<Void> checkBatch(Deque<LoadedRow> batch, ReadContext context) {
      // The commit rejects a region that has been closed, and so has released its memtables.
      for (; !batch.isEmpty() && region.isOwned(); batch.removeFirst()) {
        LoadedRow row = batch.getFirst();
        long storedBytes = region.getStore().measureStoredRowBytes(row.key, context);
        context.releaseBlocks();
        if (storedBytes > 0 && storedBytes + row.sizeBytes > getMaxRowBytes()) {
          throw LoadFileContent.createError(
              "has %d bytes of row '%s', of which the table stores %d, and they together exceed %s=%d: delete cells from it, compact the table, or use ordinary writes"
                  .formatted(
                      row.sizeBytes,
                      ByteText.format(row.key),
                      storedBytes,
                      StorageSettings.MAX_ROW_SIZE.key(),
                      getMaxRowBytes()));
        }
      }
      return Futures.completedVoid();
    }
  }
}
