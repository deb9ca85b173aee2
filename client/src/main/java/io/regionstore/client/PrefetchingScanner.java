package io.regionstore.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one page ahead of its caller. Its state is confined to the event loop. */
final class PrefetchingScanner implements AsyncScanner {
  private final ClientContext context;
  private final ScanCursor cursor;
  private @Nullable CompletableFuture<List<Row>> prefetchedPage;
  private boolean isReading;

  PrefetchingScanner(ClientContext context, ScanCursor cursor) {
    this.context = context;
    this.cursor = cursor;
  }

  @Override
  public CompletableFuture<List<Row>> readNextPage() {
    return context.submit(0, this::takePage);
  }

  private CompletableFuture<List<Row>> takePage() {
    if (isReading) {
      throw new InvalidRequestException("the previous readNextPage has not completed");
    }
    isReading = true;
    return (prefetchedPage == null ? fetchPage() : prefetchedPage)
        .whenComplete(
            (rows, failure) -> {
              isReading = false;
              prefetchedPage = failure == null ? fetchPage() : null;
            });
  }

  private CompletableFuture<List<Row>> fetchPage() {
    var rows = new ArrayList<Row>();
    return cursor.readPagesWhile(page -> !rows.addAll(page)).thenApply(unused -> rows);
  }
}
