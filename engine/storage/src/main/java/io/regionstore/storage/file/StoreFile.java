package io.regionstore.storage.file;

import io.regionstore.protocol.FileReference;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.cache.DecodedBlockCache;
import io.regionstore.storage.read.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * A store file that is being read. It keeps the cache entry of its summary, which saves each
 * request a lookup. It is confined to the event loop.
 */
public final class StoreFile {
  private final FileReference reference;
  private final long fileId;
  private DecodedBlockCache.@Nullable Entry summaryEntry;

  public StoreFile(FileReference reference) {
    this.reference = reference;
    this.fileId = reference.getFileId();
  }

  long getFileId() {
    return fileId;
  }

  long getStartOffset() {
    return reference.getStartOffset();
  }

  /** See {@link BlockLoader} for the meaning of null. */
  public @Nullable FileSummary findSummary(BlockLoader loader, RequestContext context) {
    FileSummary summary = findCachedSummary(loader);
    return summary != null ? summary : loader.findSummary(reference, context);
  }

  /** Returns the summary, or null if it is not in the cache. It starts no load. */
  public @Nullable FileSummary findCachedSummary(BlockLoader loader) {
    if (summaryEntry == null || summaryEntry.isEvicted()) {
      summaryEntry = loader.findSummaryEntry(reference);
    }
    return summaryEntry == null
        ? null
        : (FileSummary) summaryEntry.getBlock(/* countsAsUse= */ true);
  }
}
