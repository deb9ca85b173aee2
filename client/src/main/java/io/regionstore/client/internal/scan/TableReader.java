package io.regionstore.client.internal.scan;

import io.regionstore.client.internal.routing.TableRouter;

/** What the gets and scans of one table share. */
public final class TableReader {
  public final TableRouter router;
  final ReadCoalescer<MultiGet.RowRead> getCoalescer;
  final ReadCoalescer<ScanCursor.PageRead> scanCoalescer;

  public TableReader(TableRouter router) {
    this.router = router;
    this.getCoalescer = new ReadCoalescer<>(router, MultiGet.createSender(router));
    this.scanCoalescer =
        new ReadCoalescer<>(
            router, new ScanSender(router, /* maxPageBytes= */ 0)::sendCoalescedReads);
  }
}
