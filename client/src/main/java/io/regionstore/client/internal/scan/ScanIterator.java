package io.regionstore.client.internal.scan;

import io.regionstore.client.AsyncScanner;
import io.regionstore.client.Row;
import io.regionstore.client.internal.core.BlockingCaller;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Presents the pages of an {@link AsyncScanner} as one blocking iterator. */
public final class ScanIterator implements Iterator<Row> {
  private final AsyncScanner scanner;
  private final BlockingCaller caller;
  private Iterator<Row> page = Collections.emptyIterator();

  public ScanIterator(AsyncScanner scanner, BlockingCaller caller) {
    this.scanner = scanner;
    this.caller = caller;
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext()) {
      page = caller.awaitRead(scanner::readNextPage).iterator();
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
}
