package io.regionstore.gateway;

import com.google.bigtable.v2.ReadRowsRequest;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.PageReader;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Divides a row set into scans, batches of scans and batches of gets, in the order of the response.
 */
final class ReadPlan {
  private static final int MAX_KEYS_PER_GET = 32;

  private final AsyncTable table;
  private final boolean isReverse;
  private final Selection selection;
  private final Deque<KeyRange> remainingRanges;
  private final boolean batchesRanges;

  ReadPlan(AsyncTable table, ReadRowsRequest request) {
    this.table = table;
    this.isReverse = request.getReversed();
    Selection allCells = Selection.NEWEST.withAllVersions();
    this.selection =
        request.hasFilter()
            ? allCells.withFilter(FilterMessages.decodeFilter(request.getFilter()))
            : allCells;
    List<KeyRange> ranges = RowSets.convertToRanges(request.getRows());
    this.remainingRanges = new ArrayDeque<>(isReverse ? ranges.reversed() : ranges);
    this.batchesRanges = ranges.size() > ReadRowsCall.MAX_OPEN_READER_COUNT;
  }

  String getTableName() {
    return table.getName();
  }

  boolean hasNextReader() {
    return !remainingRanges.isEmpty();
  }

  /** Returns the reader of the next ranges, or of the next run of single keys. */
  PageReader openNextReader(long maxRowCount, IntSupplier prefetchReserver) {
    var keys = new ArrayList<byte[]>();
    while (keys.size() < MAX_KEYS_PER_GET
        && hasNextReader()
        && RowSets.isSingleKey(remainingRanges.getFirst())) {
      keys.add(remainingRanges.removeFirst().start().toByteArray());
    }
    if (!keys.isEmpty()) {
      return () -> table.getAll(keys, selection).thenApply(ReadPlan::createLastPage);
    }
    var scans = new ArrayList<Scan>();
    do {
      scans.add(createScan(remainingRanges.removeFirst(), maxRowCount));
    } while (batchesRanges && scans.size() < RangeBatchReader.MAX_RANGE_COUNT && hasNextReader());
    return scans.size() == 1
        ? table.newPageReader(scans.getFirst())
        : new RangeBatchReader(table, scans, isReverse, prefetchReserver);
  }

  private Scan createScan(KeyRange range, long maxRowCount) {
    Scan scan =
        Scan.forRange(range.start().toByteArray(), range.end().toByteArray())
            .withLimit(maxRowCount)
            .withSelection(selection);
    return isReverse ? scan.withReverseOrder() : scan;
  }

  private static ScanPage createLastPage(List<Optional<Row>> rows) {
    return new ScanPage(rows.stream().flatMap(Optional::stream).toList(), new byte[0]);
  }
}
