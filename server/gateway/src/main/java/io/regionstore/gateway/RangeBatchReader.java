package io.regionstore.gateway;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.PageReader;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive ranges of a row set as one scan. Their first pages share one request per
 * server, and together have the size of one page. A longer range continues with full pages.
 */
final class RangeBatchReader implements PageReader {
  static final int MAX_RANGE_COUNT = 32;

  private static final int FIRST_PAGE_BYTES = (256 << 10) / MAX_RANGE_COUNT;
  private static final byte[] UNBOUNDED = {};

  private final class RangeRead {
    final PageReader remainderReader;
    ScanPage page;
    @Nullable CompletableFuture<ScanPage> nextPage;

    RangeRead(Scan scan, ScanPage firstPage) {
      page = firstPage;
      remainderReader =
          table.newPageReader(
              isReverse
                  ? scan.withRange(UNBOUNDED, page.resumeKey())
                  : scan.withRange(page.resumeKey(), UNBOUNDED));
    }

    CompletableFuture<ScanPage> requestNextPage() {
      if (nextPage == null || nextPage.isCompletedExceptionally()) {
        nextPage = remainderReader.readPage();
      }
      return nextPage;
    }
  }

  private final AsyncTable table;
  private final List<Scan> scans;
  private final boolean isReverse;
  private final IntSupplier prefetchReserver;
  private final Deque<RangeRead> remainingReads = new ArrayDeque<>();
  private boolean hasFirstPages;

  /** {@code prefetchReserver} returns how many pages of later ranges may be read ahead. */
  RangeBatchReader(
      AsyncTable table, List<Scan> scans, boolean isReverse, IntSupplier prefetchReserver) {
    this.table = table;
    this.scans = scans;
    this.isReverse = isReverse;
    this.prefetchReserver = prefetchReserver;
  }

  @Override
  public CompletableFuture<ScanPage> readPage() {
    CompletableFuture<Void> read =
        hasFirstPages
            ? continueFirstRange()
            : table.readFirstPages(scans, FIRST_PAGE_BYTES).thenAccept(this::acceptFirstPages);
    return read.thenApply(_ -> takeRows());
  }

  private void acceptFirstPages(List<ScanPage> pages) {
    for (int index = 0; index < scans.size(); index++) {
      remainingReads.add(new RangeRead(scans.get(index), pages.get(index)));
    }
    hasFirstPages = true;
  }

  private CompletableFuture<Void> continueFirstRange() {
    RangeRead firstRead = remainingReads.getFirst();
    List<CompletableFuture<ScanPage>> nextPages =
        remainingReads.stream()
            .filter(read -> !read.page.isLast())
            .limit(1L + prefetchReserver.getAsInt())
            .map(RangeRead::requestNextPage)
            .toList();
    return nextPages
        .getFirst()
        .thenAccept(
            page -> {
              firstRead.page = page;
              firstRead.nextPage = null;
            });
  }

  /**
   * Returns the rows of the ranges' current pages, up to the first range that has further pages.
   */
  private ScanPage takeRows() {
    var rows = new ArrayList<Row>();
    while (!remainingReads.isEmpty()) {
      ScanPage page = remainingReads.getFirst().page;
      rows.addAll(page.rows());
      if (!page.isLast()) {
        return new ScanPage(rows, page.resumeKey());
      }
      remainingReads.removeFirst();
    }
    return new ScanPage(rows, new byte[0]);
  }
}
