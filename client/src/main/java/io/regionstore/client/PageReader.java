package io.regionstore.client;

import java.util.concurrent.CompletableFuture;

/** Reads a scan as the region servers divide it into pages, with no prefetching. */
public interface PageReader {
  /**
   * Reads one page, whose work on the server is bounded. Call it again only after the previous call
   * has completed. After a failure, a cancellation or a timeout of the future, the next call
   * continues at the same position.
   */
  CompletableFuture<ScanPage> readPage();
}
