package io.regionstore.client.internal.scan;

import io.regionstore.client.AggregateMemory;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.AsyncScanner;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.PageReader;
import io.regionstore.client.QueryReader;
import io.regionstore.client.Scan;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.runtime.ErrorCode;
import java.util.Collection;
import java.util.List;

/** Its state is confined to the event loop. */
public final class DefaultQueryReader implements QueryReader {
  private final TableReader tableReader;
  private final List<String> families;
  private final CallerScope scope;

  /** If it is 0, the query's first page sets it. */
  private long tableId;

  private long latestTableId;

  public DefaultQueryReader(
      TableReader tableReader, long tableId, Collection<String> families, CallerScope scope) {
    this.tableId = tableId;
    this.tableReader = tableReader;
    this.families = List.copyOf(families);
    this.scope = scope;
  }

  @Override
  public long getLatestTableId() {
    return latestTableId;
  }

  @Override
  public PageReader createPageReader(Scan scan) {
    return new PageBuffer<>(
            tableReader.router.context, createCursor(scan)::readPage, /* prefetches= */ false)
        ::takePage;
  }

  public AsyncScanner createScanner(Scan scan) {
    return new PrefetchingScanner(tableReader.router.context, createCursor(scan));
  }

  private ScanCursor createCursor(Scan scan) {
    var cursor = new ScanCursor(tableReader, scan, scope);
    cursor.query = this;
    return cursor;
  }

  @Override
  public AggregateReader createAggregateReader(
      Scan scan, Aggregation aggregation, AggregateMemory memory, long maxReadBytes) {
    return new AggregateCursor(tableReader, scan, aggregation, scope, this, memory, maxReadBytes);
  }

  /** Throws {@link InvalidRequestException} unless the query may read under {@code schema}. */
  void checkSchema(Schema schema) {
    latestTableId = schema.getTableId();
    if (tableId != 0 && tableId != latestTableId) {
      throw new InvalidRequestException(
          ErrorCode.NOT_FOUND, "table '" + tableReader.router.tableName + "' was dropped", null);
    }
    families.forEach(schema::getFamilyId);
  }

  void recordPage(Schema schema) {
    tableId = tableId == 0 ? schema.getTableId() : tableId;
  }
}
