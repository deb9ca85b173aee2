package io.regionstore.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * Reads keys and ranges of one table for a {@link GatewayClient}. It passes each result with its
 * index to a consumer on the event loop as soon as it arrives, and retains none, so the consumer
 * controls the memory. Once a returned future is done or cancelled, its consumer is not called.
 *
 * <p>A read fails with {@code NOT_FOUND} if the table of an earlier result has been replaced.
 */
public interface RowSetReader {
  /** Reads each key as a last page of at most one row. */
  CompletableFuture<Void> readRows(
      List<byte[]> keys, Selection selection, ObjIntConsumer<ScanPage> consumer);

  /** Reads the first page of each scan. A {@code maxPageBytes} of 0 selects the server's size. */
  CompletableFuture<Void> readFirstPages(
      List<Scan> scans, int maxPageBytes, ObjIntConsumer<ScanPage> consumer);
}
