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

/** Divides a row set into scans and batches of gets, in the order of the response. */
final class ReadPlan {
  private static final int MAX_KEYS_PER_GET = 32;

  private final AsyncTable table;
  private final boolean isReverse;
  private final Selection selection;
  private final Deque<KeyRange> remainingRanges;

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
  }

  String getTableName() {
    return table.getName();
  }

  boolean hasNextReader() {
    return !remainingRanges.isEmpty();
  }

  /** Returns the reader of the next range, or of the next run of single keys. */
  PageReader openNextReader(long maxRowCount) {
    var keys = new ArrayList<byte[]>();
    while (keys.size() < MAX_KEYS_PER_GET
        && hasNextReader()
        && RowSets.isSingleKey(remainingRanges.getFirst())) {
      keys.add(remainingRanges.removeFirst().start().toByteArray());
    }
    if (!keys.isEmpty()) {
      return () -> table.getAll(keys, selection).thenApply(ReadPlan::createLastPage);
    }
    KeyRange range = remainingRanges.removeFirst();
    Scan scan =
        Scan.forRange(range.start().toByteArray(), range.end().toByteArray())
            .withLimit(maxRowCount)
            .withSelection(selection);
    return table.newPageReader(isReverse ? scan.withReverseOrder() : scan);
  }

  private static ScanPage createLastPage(List<Optional<Row>> rows) {
    return new ScanPage(rows.stream().flatMap(Optional::stream).toList(), new byte[0]);
  }
}
