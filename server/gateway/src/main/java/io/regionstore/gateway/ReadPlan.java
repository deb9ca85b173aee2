package io.regionstore.gateway;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowSetReader;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * Divides a row set into scans, batches of scans and batches of gets, in the order of the response.
 */
final class ReadPlan {
  private static final int MAX_KEYS_PER_GET = 32;

  private static final int MAX_RANGES_PER_SCAN = 32;

  /** The first pages of a batch of scans together have the size of one page. */
  private static final int FIRST_PAGE_BYTES = (256 << 10) / MAX_RANGES_PER_SCAN;

  private final RowSetReader reader;
  private final boolean isReverse;
  private final Selection selection;
  private final Deque<KeyRange> remainingRanges;
  private final boolean batchesRanges;

  ReadPlan(RowSetReader reader, ReadRowsRequest request) {

    this.reader = reader;
    this.isReverse = request.getReversed();
    Selection allCells = Selection.NEWEST.withAllVersions();
    Selection requestedCells =
        request.hasFilter()
            ? allCells.withFilter(FilterMessages.decodeFilter(request.getFilter()))
            : allCells;
    List<KeyRange> ranges = RowSets.convertToRanges(request.getRows());
    // An empty row set is still a read, for which a server checks the table and the caller's right.
    this.selection = ranges.isEmpty() ? allCells.withFilter(RowFilter.BLOCK_ALL) : requestedCells;
    if (ranges.isEmpty()) {
      ranges = List.of(RowSets.LOWEST_KEY_RANGE);
    }
    this.remainingRanges = new ArrayDeque<>(isReverse ? ranges.reversed() : ranges);
    this.batchesRanges = ranges.size() > ReadRowsCall.MAX_OPEN_READER_COUNT;
  }

  boolean hasNextReader() {
    return !remainingRanges.isEmpty();
  }

  /** A closed call stays reachable until its caller has read the status. */
  void discardRanges() {
    remainingRanges.clear();
  }

  /**
   * Removes the next ranges, or the next run of single keys, which share one request per server.
   */
  List<KeyRange> takeNextBatch() {
    var ranges = new ArrayList<KeyRange>();
    while (ranges.size() < MAX_KEYS_PER_GET
        && hasNextReader()
        && RowSets.isSingleKey(remainingRanges.getFirst())) {
      ranges.add(remainingRanges.removeFirst());
    }
    if (ranges.isEmpty()) {
      do {
        ranges.add(remainingRanges.removeFirst());
      } while (batchesRanges && ranges.size() < MAX_RANGES_PER_SCAN && hasNextReader());
    }
    return ranges;
  }

  /** Passes the first page of each range to {@code consumer}, as {@link RowSetReader} does. */
  CompletableFuture<Void> readFirstPages(
      List<KeyRange> ranges, long maxRowCount, ObjIntConsumer<ScanPage> consumer) {
    if (ranges.stream().allMatch(RowSets::isSingleKey)) {
      return reader.readRows(
          ranges.stream().map(range -> range.start().toByteArray()).toList(), selection, consumer);
    }
    return reader.readFirstPages(
        ranges.stream().map(range -> createScan(range, maxRowCount)).toList(),
        ranges.size() == 1 ? 0 : FIRST_PAGE_BYTES,
        consumer);
  }

  /** Returns the part of {@code range} that follows {@code page}, which is not its last page. */
  KeyRange getRemainingRange(KeyRange range, ScanPage page) {
    ByteString resumeKey = ByteString.copyFrom(page.resumeKey());
    return isReverse
        ? new KeyRange(range.start(), resumeKey)
        : new KeyRange(resumeKey, range.end());
  }

  private Scan createScan(KeyRange range, long maxRowCount) {
    Scan scan =
        Scan.forRange(range.start().toByteArray(), range.end().toByteArray())
            .withLimit(maxRowCount)
            .withSelection(selection);
    return isReverse ? scan.withReverseOrder() : scan;
  }
}
