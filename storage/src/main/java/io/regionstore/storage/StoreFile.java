package io.regionstore.storage;

import io.regionstore.protocol.FileReference;
import org.jspecify.annotations.Nullable;

/**
 * A store file that is being read. It keeps a small summary, which saves each request a lookup in
 * the block cache. It is confined to the event loop.
 */
final class StoreFile {
  /** Summaries that are kept do not count against the cache. */
  private static final int MAX_KEPT_SUMMARY_BYTES = 16 << 10;

  private final FileReference reference;
  private final long fileId;
  private @Nullable FileSummary keptSummary;

  StoreFile(FileReference reference) {
    this.reference = reference;
    this.fileId = reference.getFileId();
  }

  long getFileId() {
    return fileId;
  }

  /** See {@link BlockLoader} for the meaning of null. */
  @Nullable FileSummary findSummary(BlockLoader loader, RequestContext context) {
    if (keptSummary != null) {
      return keptSummary;
    }
    FileSummary summary = loader.findSummary(reference, context);
    if (summary != null && summary.getSizeBytes() <= MAX_KEPT_SUMMARY_BYTES) {
      keptSummary = summary;
    }
    return summary;
  }
}
