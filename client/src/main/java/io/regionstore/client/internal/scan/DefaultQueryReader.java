package io.regionstore.client.internal.scan;

import io.regionstore.client.AggregateMemory;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.PageReader;
import io.regionstore.client.QueryReader;
import io.regionstore.client.Scan;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.runtime.ErrorCode;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Its state is confined to the event loop. */
public final class DefaultQueryReader implements QueryReader {
  private final TableReader tableReader;
  private final List<String> families;
  private final CallerScope scope;

  /** The schema of the query's first page. */
  private @Nullable Schema firstSchema;

  public DefaultQueryReader(
      TableReader tableReader, Collection<String> families, CallerScope scope) {
    this.tableReader = tableReader;
    this.families = List.copyOf(families);
    this.scope = scope;
  }

  @Override
  public PageReader createPageReader(Scan scan) {
    var cursor = new ScanCursor(tableReader, scan, scope);
    cursor.query = this;
    return new PageBuffer<>(tableReader.router.context, cursor::readPage, /* prefetches= */ false)
        ::takePage;
  }

  @Override
  public AggregateReader createAggregateReader(
      Scan scan, Aggregation aggregation, AggregateMemory memory, long maxReadBytes) {
    return new AggregateCursor(tableReader, scan, aggregation, scope, this, memory, maxReadBytes);
  }

  /** Throws {@link InvalidRequestException} unless the query may read under {@code schema}. */
  void checkSchema(Schema schema) {
    if (firstSchema != null && firstSchema.getTableId() != schema.getTableId()) {
      throw new InvalidRequestException(
          ErrorCode.NOT_FOUND, "table '" + tableReader.router.tableName + "' was dropped", null);
    }
    families.forEach(schema::getFamilyId);
  }

  void recordPage(Schema schema) {
    firstSchema = firstSchema == null ? schema : firstSchema;
  }
}
