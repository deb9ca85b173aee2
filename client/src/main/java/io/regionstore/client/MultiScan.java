package io.regionstore.client;

import io.regionstore.client.ScanCursor.PageRead;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs many scans concurrently, with one request per server and selection. Each scan has its own
 * {@link ScanCursor}, so it is routed, retried and paged independently. It fails as soon as one
 * scan does.
 */
final class MultiScan {
  /** Bounds the scans of a request to about 500, as if it carried their rows too. */
  private static final int ESTIMATED_PAGE_BYTES = 1 << 10;

  private final TableRouter router;
  private final CallerScope scope;
  // 0 leaves the size of a page to the server.
  private final int maxPageBytes;
  private final Map<CellSelection, RequestGrouper<PageRead>> groupers = new HashMap<>();
  private boolean hasFailed;

  private MultiScan(TableRouter router, int maxPageBytes, CallerScope scope) {
    this.router = router;
    this.scope = scope;
    this.maxPageBytes = maxPageBytes;
  }

  static CompletableFuture<List<List<Row>>> readAllRows(
      TableRouter router, List<Scan> scans, CallerScope scope) {
    var multiScan = new MultiScan(router, 0, scope);
    return multiScan.runScans(scans, multiScan::collectRows);
  }

  static CompletableFuture<List<ScanPage>> readFirstPages(
      TableRouter router, List<Scan> scans, int maxPageBytes, CallerScope scope) {
    Arguments.checkRange("maxPageBytes", maxPageBytes, 1, Integer.MAX_VALUE);
    return new MultiScan(router, maxPageBytes, scope).runScans(scans, ScanCursor::readPage);
  }

  void addRead(Schema schema, Address owner, CellSelection selection, PageRead read) {
    groupers
        .computeIfAbsent(selection, this::createGrouper)
        .add(schema, owner, read, read.getRangeBytes() + ESTIMATED_PAGE_BYTES);
  }

  private <T> CompletableFuture<List<T>> runScans(
      List<Scan> scans, Function<ScanCursor, CompletableFuture<T>> reader) {
    var result = new CompletableFuture<List<T>>();
    List<CompletableFuture<T>> reads =
        scans.stream()
            .map(scan -> reader.apply(new ScanCursor(router, scan, scope, this)))
            .toList();
    for (CompletableFuture<T> read : reads) {
      Futures.handleOutcome(
          read,
          value -> {},
          failure -> {
            hasFailed = true;
            result.completeExceptionally(failure);
          });
    }
    Futures.forward(Futures.collectAll(reads), result);
    return result;
  }

  private CompletableFuture<List<Row>> collectRows(ScanCursor cursor) {
    var rows = new ArrayList<Row>();
    return cursor
        .readPagesWhile(
            page -> {
              rows.addAll(page);
              return !hasFailed;
            })
        .thenApply(unused -> rows);
  }

  private RequestGrouper<PageRead> createGrouper(CellSelection selection) {
    return new RequestGrouper<>(
        router.context.loop,
        (schema, server, reads, sizeBytes) ->
            router.calls.sendCall(
                server,
                DataMethods.MULTI_SCAN,
                reads,
                sizeBytes,
                liveReads -> encodeRequest(schema, selection, liveReads),
                (call, response) -> handleResponse(schema, call, response)));
  }

  private MultiScanRequest encodeRequest(
      Schema schema, CellSelection selection, List<PageRead> reads) {
    MultiScanRequest.Builder request =
        MultiScanRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setSelection(selection);
    reads.forEach(read -> request.addScans(read.encodeRange().setMaxPageBytes(maxPageBytes)));
    return request.build();
  }

  private void handleResponse(Schema schema, Call<PageRead> call, MultiScanResponse response) {
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    // The reads that a full response omits go first, so that long scans cannot starve them.
    for (PageRead read :
        call.operations.subList(response.getPagesCount(), call.operations.size())) {
      if (call.tryRelease(read)) {
        router.route(read);
      }
    }
    for (int index = 0; index < response.getPagesCount(); index++) {
      PageRead read = call.operations.get(index);
      if (call.tryRelease(read)) {
        read.acceptPage(schema, response.getPages(index));
      }
    }
  }
}
