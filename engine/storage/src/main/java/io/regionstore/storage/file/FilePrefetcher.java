package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.FileReference;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.row.KeyBounds;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the blocks that the first read of a file would wait for, one after another: the summary,
 * the filter and index of the first partition within the bounds, and the rows if they are few.
 */
public final class FilePrefetcher {
  private static final long MAX_ROW_BYTES = 64 << 10;

  private FilePrefetcher() {}

  public static CompletableFuture<FileSummary> prefetchFile(
      BlockLoader loader, FileReference file) {
    return RequestContext.runUntilLoaded(
        loader,
        context -> {
          FileSummary summary = loader.findSummary(file, context);
          context.throwIfBlocked();
          loadFirstPartition(loader, file, requireNonNull(summary), context);
          context.throwIfBlocked();
          return summary;
        });
  }

  private static void loadFirstPartition(
      BlockLoader loader, FileReference file, FileSummary summary, RequestContext context) {
    long fileId = file.getFileId();
    KeyBounds bounds = KeyBounds.of(file);
    SortedBlock rowIndex = summary.rowIndex();
    int partitionIndex = rowIndex.findCeilingIndex(bounds.start());
    if (summary.hasPartitionGroups() || !rowIndex.hasEntry(partitionIndex)) {
      return;
    }
    int filterHandleIndex =
        summary.seriesPrefixLength() > 0
            ? FileSummary.SERIES_FILTER_HANDLE
            : FileSummary.KEY_FILTER_HANDLE;
    loader.findMetadataBlock(
        fileId, rowIndex.getHandle(partitionIndex, filterHandleIndex), context);
    var partition =
        (SortedBlock)
            loader.findMetadataBlock(
                fileId, rowIndex.getHandle(partitionIndex, FileSummary.INDEX_HANDLE), context);
    if (partition == null || file.getSizeEstimateBytes() > MAX_ROW_BYTES) {
      return;
    }
    int firstIndex = partition.findCeilingIndex(bounds.start());
    int lastIndex = Math.min(partition.findEndIndex(bounds), partition.getEntryCount() - 1);
    if (loader.findDataBlock(
            fileId, partition.getHandle(firstIndex, 0), /* countsAsUse= */ false, context)
        == null) {
      loader.loadDataBlocks(
          fileId, partition, firstIndex, lastIndex, /* countsAsUse= */ false, context);
    }
  }
}
