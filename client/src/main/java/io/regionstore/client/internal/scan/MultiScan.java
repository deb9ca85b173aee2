package io.regionstore.client.internal.scan;

import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.client.internal.scan.ScanCursor.PageRead;
import io.regionstore.protocol.CellSelection;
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
public final class MultiScan {
  private final TableRouter router;
  private final TableReader tableReader;
  private final CallerScope scope;
  private final ScanSender sender;
  private final Map<CellSelection, RequestGrouper<PageRead>> groupers = new HashMap<>();
  private boolean hasFailed;

  public MultiScan(TableReader tableReader, int maxPageBytes, CallerScope scope) {
    this.router = tableReader.router;
    this.tableReader = tableReader;
    this.scope = scope;
    this.sender = new ScanSender(router, maxPageBytes);
  }

  public static CompletableFuture<List<List<Row>>> readAllRows(
      TableReader tableReader, List<Scan> scans, CallerScope scope) {
    var multiScan = new MultiScan(tableReader, 0, scope);
    return multiScan.runScans(scans, multiScan::collectRows);
  }

  public static CompletableFuture<List<ScanPage>> readFirstPages(
      TableReader tableReader, List<Scan> scans, int maxPageBytes, CallerScope scope) {
    Arguments.checkRange("maxPageBytes", maxPageBytes, 1, Integer.MAX_VALUE);
    return new MultiScan(tableReader, maxPageBytes, scope).runScans(scans, ScanCursor::readPage);
  }

  void addRead(Schema schema, Address owner, PageRead read) {
    groupers
        .computeIfAbsent(
            schema.encodeSelection(read.getSelection()),
            unused -> new RequestGrouper<>(router, sender))
        .add(schema, owner, read, read.estimateSizeBytes());
  }

  private <T> CompletableFuture<List<T>> runScans(
      List<Scan> scans, Function<ScanCursor, CompletableFuture<T>> reader) {
    var result = new CompletableFuture<List<T>>();
    List<CompletableFuture<T>> reads =
        scans.stream()
            .map(scan -> reader.apply(new ScanCursor(tableReader, scan, scope, this)))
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
}
