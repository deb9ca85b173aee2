package io.regionstore.client.internal.scan;

import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads all rows of a scan into a list. A skip scan returns few rows of each region, so without a
 * row limit its regions are read concurrently. Its state is confined to the event loop.
 */
public final class ScanCollector {
  private static final int MAX_PART_COUNT = 16;

  private final int seriesLimit;
  private final CompletableFuture<List<Row>> result = new CompletableFuture<>();

  // In scan order.
  private final List<ScanCursor> cursors = new ArrayList<>();
  private final List<List<Row>> rowsByPart = new ArrayList<>();

  private int finishedPartCount;

  private ScanCollector(TableReader tableReader, Scan scan, CallerScope scope) {
    seriesLimit = scan.series.maxRowCount();
    cursors.add(new ScanCursor(tableReader, scan, scope.withCancellation(result::isDone)));
    while (seriesLimit > 0
        && scan.maxRowCount == Long.MAX_VALUE
        && cursors.size() < MAX_PART_COUNT) {
      Optional<ScanCursor> remainder = cursors.get(cursors.size() - 1).splitAtRegionEnd();
      if (remainder.isEmpty()) {
        break;
      }
      cursors.add(remainder.get());
    }
    if (scan.isReverse) {
      Collections.reverse(cursors);
    }
  }

  /** Called on the event loop. */
  public static CompletableFuture<List<Row>> collectRows(
      TableReader tableReader, Scan scan, CallerScope scope) {
    var collector = new ScanCollector(tableReader, scan, scope);
    collector.cursors.forEach(collector::readPart);
    return collector.result;
  }

  private void readPart(ScanCursor cursor) {
    var rows = new ArrayList<Row>();
    rowsByPart.add(rows);
    Futures.handleOutcome(
        cursor
            .readPagesWhile(
                page -> {
                  rows.addAll(page);
                  return true;
                })
            .thenRun(this::finishPart),
        unused -> {},
        result::completeExceptionally);
  }

  private void finishPart() {
    if (++finishedPartCount == cursors.size()) {
      result.complete(cursors.size() == 1 ? rowsByPart.get(0) : concatenateParts());
    }
  }

  /** Each part has applied the limit by itself to a series that spans several. */
  private List<Row> concatenateParts() {
    ScanCursor firstCursor = cursors.get(0);
    cursors.forEach(cursor -> cursor.checkSameTableAndSeries(firstCursor));
    int prefixLength = firstCursor.getSeriesPrefixLength();
    var rows = new ArrayList<Row>();
    byte[] previousKey = {};
    int seriesRowCount = 0;
    for (List<Row> partRows : rowsByPart) {
      for (Row row : partRows) {
        byte[] key = row.getKey();
        int length = Math.min(prefixLength, key.length);
        int previousLength = Math.min(prefixLength, previousKey.length);
        boolean isSameSeries = Arrays.equals(key, 0, length, previousKey, 0, previousLength);
        seriesRowCount = isSameSeries ? seriesRowCount + 1 : 1;
        previousKey = key;
        if (seriesRowCount <= seriesLimit) {
          rows.add(row);
        }
      }
    }
    return rows;
  }
}
