package io.regionstore.gateway;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.PageReader;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the rows of a scan, page by page. Both the scan and the deletes are routed by key, so a
 * concurrent split or failover hides no row from them. Cancelling the result ends the deletion.
 */
final class RangeDeleter {
  private final AsyncTable table;
  private final PageReader keyReader;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private RangeDeleter(AsyncTable table, Scan scan) {
    this.table = table;
    this.keyReader = table.newPageReader(scan.withSelection(Selection.STORED_KEYS));
  }

  static CompletableFuture<Void> deleteRows(AsyncTable table, Scan scan) {
    var deleter = new RangeDeleter(table, scan);
    deleter.readNextPage();
    return deleter.result;
  }

  private void readNextPage() {
    Futures.handleOutcome(keyReader.readPage(), this::deletePage, result::completeExceptionally);
  }

  private void deletePage(ScanPage page) {
    if (result.isCancelled()) {
      return;
    }
    Futures.handleOutcome(
        table.mutateBatch(
            page.rows().stream().map(row -> RowMutation.create(row.getKey()).deleteRow()).toList()),
        batchResult -> {
          batchResult.throwIfFailed();
          if (page.isLast()) {
            Futures.forward(Futures.completedVoid(), result);
          } else {
            readNextPage();
          }
        },
        result::completeExceptionally);
  }
}
