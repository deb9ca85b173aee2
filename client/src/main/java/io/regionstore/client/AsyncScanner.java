package io.regionstore.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a scan page by page. It holds nothing on a server, so it needs no closing. */
public interface AsyncScanner {
  /**
   * Returns the next rows in scan order, or an empty list at the end of the scan. The page after it
   * is prefetched. Call it again only after the previous call has completed. After a failure, a
   * cancellation or a timeout of the future, the next call continues at the same position.
   */
  CompletableFuture<List<Row>> readNextPage();
}
