package io.regionstore.client;

/**
 * Opens the readers of one query for a {@link GatewayClient}. A read fails with {@code NOT_FOUND}
 * if the query's table, or that of an earlier page of any of them, has been replaced.
 */
@InternalApi
public interface QueryReader {
  /**
   * Returns the id of the table that had the name at the latest attempt of a read, or 0. Called on
   * the event loop.
   */
  long getLatestTableId();

  /** As {@link AsyncTable#newPageReader}. */
  PageReader createPageReader(Scan scan);

  /**
   * As {@link AsyncTable#newAggregateReader}. A read returns about {@code maxReadBytes} of heap.
   */
  AggregateReader createAggregateReader(
      Scan scan, Aggregation aggregation, AggregateMemory memory, long maxReadBytes);
}
