package io.regionstore.client.internal;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RowSetReader;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.scan.MultiGet;
import io.regionstore.client.internal.scan.MultiScan;
import io.regionstore.client.internal.scan.ScanCursor;
import io.regionstore.client.internal.scan.TableReader;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Its state is confined to the event loop. */
final class DefaultRowSetReader implements RowSetReader {
  private final DefaultAsyncTable table;
  private final TableReader tableReader;

  /** The schema of the latest result. All results come from the same table. */
  private @Nullable Schema resultSchema;

  DefaultRowSetReader(DefaultAsyncTable table, TableReader tableReader) {
    this.table = table;
    this.tableReader = tableReader;
  }

  @Override
  public CompletableFuture<Void> readRows(
      List<byte[]> keys, Selection selection, ObjIntConsumer<ScanPage> consumer) {
    return table.submitKeys(
        keys,
        (copies, scope) -> {
          var delivery = new PageDelivery(scope, consumer);
          return MultiGet.streamRows(
                  tableReader,
                  copies,
                  selection,
                  scope,
                  resultSchema,
                  (index, row, schema) ->
                      delivery.deliverPage(
                          index,
                          new ScanPage(row.map(List::of).orElse(List.of()), new byte[0]),
                          schema))
              .thenRun(delivery::checkSameTable);
        });
  }

  @Override
  public CompletableFuture<Void> readFirstPages(
      List<Scan> scans, int maxPageBytes, ObjIntConsumer<ScanPage> consumer) {
    return table.submitScans(
        scans,
        (copies, scope) -> {
          var delivery = new PageDelivery(scope, consumer);
          MultiScan multiScan =
              copies.size() == 1 && maxPageBytes == 0
                  ? null
                  : new MultiScan(tableReader, maxPageBytes, scope);
          var result = new CompletableFuture<Void>();
          var reads = new ArrayList<CompletableFuture<Void>>();
          for (Scan scan : copies) {
            int index = reads.size();
            var cursor = new ScanCursor(tableReader, scan, scope, multiScan);
            cursor.pageSchema = resultSchema;
            reads.add(
                cursor
                    .readPage()
                    .thenAccept(page -> delivery.deliverPage(index, page, cursor.pageSchema)));
            Futures.handleOutcome(reads.get(index), unused -> {}, result::completeExceptionally);
          }
          Futures.forward(Futures.awaitAll(reads), result);
          return result.thenRun(delivery::checkSameTable);
        });
  }

  /** Passes the results of one read to its consumer. */
  private final class PageDelivery {
    private final CallerScope scope;
    private final ObjIntConsumer<ScanPage> consumer;
    private boolean hasResultOfOtherTable;

    PageDelivery(CallerScope scope, ObjIntConsumer<ScanPage> consumer) {
      this.scope = scope;
      this.consumer = consumer;
    }

    void deliverPage(int index, ScanPage page, @Nullable Schema schema) {
      if (schema != null
          && resultSchema != null
          && schema.getTableId() != resultSchema.getTableId()) {
        hasResultOfOtherTable = true;
      } else if (!scope.cancellation().getAsBoolean()) {
        resultSchema = schema == null ? resultSchema : schema;
        consumer.accept(page, index);
      }
    }

    void checkSameTable() {
      if (hasResultOfOtherTable) {
        throw new InvalidRequestException(
            ErrorCode.NOT_FOUND, "table '" + tableReader.router.tableName + "' was dropped", null);
      }
    }
  }
}
