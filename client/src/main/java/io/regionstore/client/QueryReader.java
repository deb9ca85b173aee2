package io.regionstore.client;

/**
 * Opens the readers of one query for a {@link GatewayClient}. A read fails with {@code NOT_FOUND}
 * if the table of an earlier page of any of them has been replaced.
 */
@InternalApi
public interface QueryReader {
  /** As {@link AsyncTable#newPageReader}. */
  PageReader createPageReader(Scan scan);

  /**
   * As {@link AsyncTable#newAggregateReader}. A read returns about {@code maxReadBytes} of heap.
   */
  AggregateReader createAggregateReader(
      Scan scan, Aggregation aggregation, AggregateMemory memory, long maxReadBytes);
}
