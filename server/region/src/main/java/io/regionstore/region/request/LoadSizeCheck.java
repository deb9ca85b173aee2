package io.regionstore.region.request;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.StorageSettings;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a load from growing a row past its limit. It reads the size of a stored row only if the
 * largest rows of the region's files leave that possible.
 */
final class LoadSizeCheck {
  private static final int ROWS_PER_TASK = 64;

  private final HostContext host;
  private final RequestRunner runner;

  LoadSizeCheck(HostContext host, RequestRunner runner) {
    this.host = host;
    this.runner = runner;
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if a row of {@code file} in {@code rowRange} would be too
   * large. That range is locked and flushed, and {@code newFiles} have its rows.
   */
  CompletableFuture<Void> checkRows(
      Region region, LoadFileContent file, List<FileReference> newFiles, KeyRange rowRange) {
    long storedBytes = computeMaxStoredRowBytes(region.getRecord(), rowRange);
    long loadedBytes = newFiles.stream().mapToLong(FileReference::getMaxRowBytes).max().orElse(0);
    if (storedBytes == 0 || storedBytes + loadedBytes <= getMaxRowBytes()) {
      return Futures.completedVoid();
    }
    return Futures.computeInBackground(host.environment(), () -> file.narrowTo(rowRange))
        .thenCompose(
            part -> new RowChecks(region, part.openRows(), storedBytes, loadedBytes).runChecks());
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

  private record LoadedRow(byte[] key, long sizeBytes) {}

  /** The checks of one file, a few in each task of the event loop. */
  private final class RowChecks {
    private final Region region;
    private final ByteReader rows;
    private final long maxStoredBytes;
    private final long maxLoadedBytes;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    RowChecks(Region region, ByteReader rows, long maxStoredBytes, long maxLoadedBytes) {
      this.region = region;
      this.rows = rows;
      this.maxStoredBytes = maxStoredBytes;
      this.maxLoadedBytes = maxLoadedBytes;
    }

    CompletableFuture<Void> runChecks() {
      var batch = new ArrayDeque<LoadedRow>();
      while (rows.hasRemaining() && batch.size() < ROWS_PER_TASK) {
        int keyLength = rows.readVarint();
        int keyOffset = rows.skipBytes(keyLength);
        int cellsLength = rows.readVarint();
        rows.skipBytes(cellsLength);
        // The stored form may lack replaced cells, and may have a header.
        long sizeBytes =
            Math.min(cellsLength + PackedMutations.RETENTION_VERSION_BYTES, maxLoadedBytes);
        if (sizeBytes + maxStoredBytes > getMaxRowBytes()) {
          batch.add(
              new LoadedRow(
                  Arrays.copyOfRange(rows.getArray(), keyOffset, keyOffset + keyLength),
                  sizeBytes));
        }
      }
      if (batch.isEmpty()) {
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
