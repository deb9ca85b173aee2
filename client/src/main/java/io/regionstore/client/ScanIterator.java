package io.regionstore.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Presents the pages of an {@link AsyncScanner} as one blocking iterator. */
final class ScanIterator implements Iterator<Row> {
  private final AsyncScanner scanner;
  private final BlockingCaller caller;
  private Iterator<Row> page = Collections.emptyIterator();
  // Survives an interrupt, so that the page that it delivers is not skipped.
  private @Nullable CompletableFuture<List<Row>> pendingPage;

  ScanIterator(AsyncScanner scanner, BlockingCaller caller) {
    this.scanner = scanner;
    this.caller = caller;
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext()) {
      page = caller.awaitRead(this::requestPage).iterator();
      pendingPage = null;
    }
    return page.hasNext();
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException("the scan has no more rows");
    }
    return page.next();
  }

  private CompletableFuture<List<Row>> requestPage() {
    if (pendingPage == null || pendingPage.isCompletedExceptionally()) {
      pendingPage = scanner.readNextPage();
    }
    return pendingPage;
  }
}
