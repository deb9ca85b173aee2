package io.regionstore.client;

/** What the gets and scans of one table share. */
final class TableReader {
  final TableRouter router;
  final ReadCoalescer<MultiGet.RowRead> getCoalescer;
  final ReadCoalescer<ScanCursor.PageRead> scanCoalescer;

  TableReader(TableRouter router) {
    this.router = router;
    this.getCoalescer = new ReadCoalescer<>(router.context.loop, MultiGet.createSender(router));
    this.scanCoalescer =
        new ReadCoalescer<>(
            router.context.loop, new ScanSender(router, /* maxPageBytes= */ 0)::sendCoalescedReads);
  }
}
