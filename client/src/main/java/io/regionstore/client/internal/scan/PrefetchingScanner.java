package io.regionstore.client.internal.scan;

import io.regionstore.client.AsyncScanner;
import io.regionstore.client.Row;
import io.regionstore.client.internal.routing.ClientContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one page ahead of its caller. Its state is confined to the event loop. */
public final class PrefetchingScanner implements AsyncScanner {
  private final ScanCursor cursor;
  private final PageBuffer<List<Row>> buffer;

  public PrefetchingScanner(ClientContext context, ScanCursor cursor) {
    this.cursor = cursor;
    this.buffer = new PageBuffer<>(context, this::fetchPage, /* prefetches= */ true);
  }

  @Override
  public CompletableFuture<List<Row>> readNextPage() {
    return buffer.takePage();
  }

  private CompletableFuture<List<Row>> fetchPage() {
    var rows = new ArrayList<Row>();
    return cursor.readPagesWhile(page -> !rows.addAll(page)).thenApply(unused -> rows);
  }
}
