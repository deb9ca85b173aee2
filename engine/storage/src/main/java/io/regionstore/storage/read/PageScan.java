package io.regionstore.storage.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SeriesProgress;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a scan page. It decides where the page ends, and passes the selected rows to the
 * page or to its aggregator.
 */
final class PageScan {
  /** What one examined row costs, in bytes of output that take as long to produce. */
  static final int ROW_COST_BYTES = 128;

  /** What the search of a file for its next series costs. It decodes a block. */
  static final int SEARCH_COST_BYTES = 2 << 10;

  /**
   * A page with a row limit that meets a missing block before it has cost this much is repeated
   * here, which is far cheaper than the client's request for the remaining rows.
   */
  private static final int MAX_REPEATED_COST_BYTES = 48 << 10;

  private static final int LONG_PAGE_FACTOR = 4;
  private static final int MAX_PREFETCHED_ROW_COUNT = 1_000;
  private static final int MAX_PREFETCHED_SERIES_COUNT = 64;

  /** Why the rows of a cursor are not read further. */
  private enum Outcome {
    END,
    FULL,
    BLOCKED
  }

  private final RowReader reader;
  private final PageWriter page;
  private final SourceSet sources;
  private final ScanRequest request;
  private final CellFilter filter;
  private final RequestContext context;
  private final @Nullable PageAggregator aggregator;
  private final boolean isReverse;
  private final boolean hasSeriesLimit;
  private final int maxRowCount;
  private final long maxCostBytes;

  /** The last examined row, unless {@link #seriesBoundary} lies beyond it. */
  private final Slice lastKey = new Slice();

  /** Where the scan continues after a finished series or at a costly row. Otherwise null. */
  private byte @Nullable [] seriesBoundary;

  /** Null until the page takes plain rows of which it does not return every cell. */
  private @Nullable PlainRowSelector selector;

  /** The aggregate of the page's only row, if that was computed in the background. */
  private @Nullable AggregatePage backgroundPage;

  private SeriesProgress seriesProgress;
  private int rowCount;
  private long costBytes;

  PageScan(
      RowReader reader,
      PageWriter page,
      SourceSet sources,
      ScanRequest request,
      CellFilter filter,
      RequestContext context) {
    this.reader = reader;
    this.page = page;
    this.sources = sources;
    this.request = request;
    this.filter = filter;
    this.context = context;
    isReverse = request.getIsReverse();
    hasSeriesLimit = request.getMaxSeriesRowCount() > 0;
    if ((hasSeriesLimit || request.getAggregate().getGroupsBySeries())
        && request.getSeriesPrefixLength() <= 0) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "expected a positive series_prefix_length, got " + request.getSeriesPrefixLength());
    }
    aggregator = request.hasAggregate() ? new PageAggregator(request, filter) : null;
    seriesProgress = request.getSeriesProgress();
    maxRowCount = request.getMaxRowCount() > 0 ? request.getMaxRowCount() : Integer.MAX_VALUE;
    long pageBytes = reader.getPageBytes() * (request.getAllowsLongPage() ? LONG_PAGE_FACTOR : 1);
    maxCostBytes =
        request.getMaxPageBytes() > 0 ? Math.min(request.getMaxPageBytes(), pageBytes) : pageBytes;
  }

  ScanResponse readPage() {
    var requestBounds =
        new KeyBounds(request.getStartKey().toByteArray(), request.getEndKey().toByteArray());
    KeyBounds scanBounds = requestBounds.intersect(sources.bounds());
    AccessPattern pattern = selectAccessPattern();
    context.setScanAccess(
        pattern, pattern == AccessPattern.LAST_ROWS ? null : filter.createProjection());
    page.startPage(context.getArrayScope());
    byte[] resumeKey =
        scanBounds.isEmpty() || readBounds(scanBounds) == Outcome.END
            ? sources.bounds().getFirstBound(!isReverse)
            : getResumeKey();
    KeyBounds remainingBounds = requestBounds.resumeAt(resumeKey, isReverse);
    ScanResponse.Builder response = ScanResponse.newBuilder().setRows(page.toByteString());
    context.setPageRowCount(page.getRowCount());
    if (resumeKey.length > 0 && !remainingBounds.isEmpty()) {
      response.setResumeKey(ByteString.copyFrom(remainingBounds.getFirstBound(isReverse)));
    }
    if (hasSeriesLimit) {
      response.setSeriesProgress(seriesProgress);
    }
    if (aggregator != null) {
      response.setAggregate(backgroundPage == null ? aggregator.buildPage() : backgroundPage);
    }
    return response.build();
  }

  private AccessPattern selectAccessPattern() {
    if (isReverse && request.getMaxSeriesRowCount() == 1 && !filter.hasTimeRange()) {
      return AccessPattern.LAST_ROWS;
    }
    return aggregator != null && aggregator.readsNumberColumns()
        ? AccessPattern.NUMBERS
        : AccessPattern.ROWS;
  }

  private byte[] getResumeKey() {
    if (seriesBoundary != null) {
      return seriesBoundary;
    }
    return isReverse ? lastKey.toByteArray() : lastKey.createSuccessor();
  }

  private Outcome readBounds(KeyBounds bounds) {
    var scanSources = new ScanSources(sources, filter, isReverse, context);
    Outcome outcome =
        hasSeriesLimit
            ? readEachSeries(scanSources, bounds)
            : readRows(scanSources.openRows(bounds, maxRowCount), maxRowCount);
    if (outcome == Outcome.BLOCKED) {
      boolean hasRowLimit = maxRowCount != Integer.MAX_VALUE || hasSeriesLimit;
      if (costBytes == 0
          || (hasRowLimit && costBytes < MAX_REPEATED_COST_BYTES && !context.isAtLoadLimit())) {
        context.throwIfBlocked();
      }
      context.clearPendingLoads();
    }
    return outcome;
  }

  /** The skip scan: reads the first rows of a series, and seeks to the next series. */
  private Outcome readEachSeries(ScanSources scanSources, KeyBounds bounds) {
    SeriesFinder finder = scanSources.openSeries(bounds, request.getSeriesPrefixLength());
    do {
      SourceCursor.Step step = finder.advance();
      if (step != SourceCursor.Step.ENTRY) {
        return step == SourceCursor.Step.END ? Outcome.END : Outcome.BLOCKED;
      }
      Outcome outcome = readSeries(scanSources, finder);
      if (outcome == Outcome.BLOCKED) {
        prefetchSeries(scanSources, finder);
      }
      if (outcome != Outcome.END) {
        return outcome;
      }
      seriesBoundary = finder.getSeriesBounds().getFirstBound(!isReverse);
      addCost(ROW_COST_BYTES + (long) SEARCH_COST_BYTES * finder.takeSearchCount(), 0);
    } while (rowCount < maxRowCount && costBytes < maxCostBytes);
    return Outcome.FULL;
  }

  /** Returns {@link Outcome#END} if the page needs no further row of the finder's series. */
  private Outcome readSeries(ScanSources scanSources, SeriesFinder finder) {
    ByteString series = UnsafeByteOperations.unsafeWrap(finder.getSeries());
    int earlierCount =
        series.equals(seriesProgress.getSeries()) ? Math.max(0, seriesProgress.getRowCount()) : 0;
    int missingCount = request.getMaxSeriesRowCount() - earlierCount;
    if (missingCount <= 0) {
      return Outcome.END;
    }
    int previousRowCount = rowCount;
    int allowedCount = Math.min(missingCount, maxRowCount - rowCount);
    Outcome outcome =
        readRows(
            scanSources.openRows(finder.getSeriesBounds(), allowedCount), rowCount + allowedCount);
    int addedCount = rowCount - previousRowCount;
    if (addedCount > 0) {
      seriesProgress =
          SeriesProgress.newBuilder()
              .setSeries(series)
              .setRowCount(earlierCount + addedCount)
              .build();
    }
    return addedCount == missingCount ? Outcome.END : outcome;
  }

  /** Starts the first loads of the following series, so that they overlap the present one. */
  private void prefetchSeries(ScanSources scanSources, SeriesFinder finder) {
    int seriesLimit = request.getMaxSeriesRowCount();
    int seriesCount =
        Math.min(MAX_PREFETCHED_SERIES_COUNT, (maxRowCount - rowCount - 1) / seriesLimit);
    while (seriesCount-- > 0
        && !context.isAtLoadLimit()
        && finder.advance() == SourceCursor.Step.ENTRY) {
      scanSources.openRows(finder.getSeriesBounds(), seriesLimit).advance();
    }
  }

  /** Reads at least one row, and stops when the page has {@code endRowCount} of them. */
  private Outcome readRows(SourceCursor rows, int endRowCount) {
    do {
      SourceCursor.Step step = rows.advance();
      if (step == SourceCursor.Step.END) {
        return Outcome.END;
      }
      if (step == SourceCursor.Step.BLOCKED) {
        rows.prefetchInputs(Math.min(endRowCount - rowCount, MAX_PREFETCHED_ROW_COUNT));
        return Outcome.BLOCKED;
      }
      if (rows.isDeletedRow()) {
        reader.countSkippedRow();
        addCost(ROW_COST_BYTES, 0);
      } else {
        try {
          if (!tryReadPlainRows(rows, endRowCount - rowCount)) {
            mergeRow(rows);
          }
        } catch (PageAggregator.CostlyRowException costly) {
          endAtCostlyRow(costly.key, costly.cells);
          return Outcome.FULL;
        }
        countUnreadRows(rows, endRowCount - rowCount);
      }
      lastKey.set(rows.key.getArray(), rows.key.getOffset(), rows.key.getLength());
      seriesBoundary = null;
    } while (rowCount < endRowCount && costBytes < maxCostBytes);
    return Outcome.FULL;
  }

  /** A row that is too costly for the event loop is aggregated alone, in the background. */
  private void endAtCostlyRow(Slice key, Slice cells) {
    rowCount = requireNonNull(aggregator).getRowCount();
    costBytes += maxCostBytes;
    byte[] rowKey = key.toByteArray();
    if (rowCount > 0) {
      seriesBoundary = KeyBounds.ofKey(rowKey).getFirstBound(isReverse);
      return;
    }
    // One request can have several scans of the row.
    ScanRequest rowScan =
        request.toBuilder().clearAllowsLongPage().setStartKey(ByteString.copyFrom(rowKey)).build();
    backgroundPage =
        BackgroundResults.getOrDefer(
            context
                .getBackgroundResults()
                .aggregatesByScan
                .computeIfAbsent(rowScan, _ -> startAggregation(rowKey, cells.toByteArray())));
    rowCount = 1;
    seriesBoundary = KeyBounds.ofKey(rowKey).getFirstBound(!isReverse);
  }

  private CompletableFuture<AggregatePage> startAggregation(byte[] key, byte[] cells) {
    var rowAggregator = new PageAggregator(request, filter);
    return reader
        .getBackgroundQueue()
        .submitComputation(
            cells.length, () -> rowAggregator.aggregateRow(Slice.wrap(key), Slice.wrap(cells)));
  }

  /** A single row takes the usual path, which inspects only that row and not its whole block. */
  private boolean tryReadPlainRows(SourceCursor rows, int allowedCount) {
    if (allowedCount == 1) {
      return false;
    }
    if (!filter.canTestPlainCells()) {
      return false;
    }
    return aggregator == null
        ? tryCopyPlainRows(rows, allowedCount)
        : tryAggregatePlainRows(rows, allowedCount, aggregator);
  }

  private boolean tryAggregatePlainRows(
      SourceCursor rows, int allowedCount, PageAggregator target) {
    int affordableCount =
        (int) Math.min(allowedCount, 1 + (maxCostBytes - costBytes) / target.getRowCostBytes());
    long previousBytes = getOutputBytes();
    int examinedCount =
        rows.copyPlainRows(
            new SourceCursor.PageRequest(
                target,
                filter,
                affordableCount,
                Math.min(maxCostBytes, target.getMaxInlineBytes())),
            null);
    rowCount = target.getRowCount();
    addCost(Math.max(getOutputBytes() - previousBytes, target.takeCostBytes()), 0);
    return examinedCount > 0;
  }

  private boolean tryCopyPlainRows(SourceCursor rows, int allowedCount) {
    long maxBytes = maxCostBytes - costBytes;
    int affordableCount = (int) Math.min(allowedCount, 1 + maxBytes / ROW_COST_BYTES);
    int previousLength = page.getLength();
    if (selector == null && !filter.returnsStoredRows()) {
      selector = new PlainRowSelector(filter, page::appendRow);
    }
    SourceCursor.EntrySink sink = selector == null ? page::appendEntries : selector;
    int examinedCount =
        rows.copyPlainRows(
            new SourceCursor.PageRequest(sink, filter, affordableCount, maxBytes), null);
    rowCount = page.getRowCount();
    long examinationCostBytes =
        selector == null
            ? (long) ROW_COST_BYTES * examinedCount
            : selector.takeCostBytes(ROW_COST_BYTES);
    addCost(Math.max(page.getLength() - previousLength, examinationCostBytes), 0);
    return examinedCount > 0;
  }

  /** Outputs the current row, unless it has no selected cell. */
  private void mergeRow(SourceCursor rows) {
    long previousBytes = getOutputBytes();
    Slice cells = reader.selectRow(rows, sources.loader(), filter, context);
    long examinationCostBytes = ROW_COST_BYTES + reader.takeMergeCostBytes(filter);
    if (cells != null) {
      rowCount++;
      if (aggregator == null) {
        page.appendRow(rows.key, cells);
      } else {
        aggregator.addRow(rows.key, cells);
        examinationCostBytes *= Math.max(1, aggregator.getInputCount() / 2);
      }
    }
    addCost(
        Math.max(getOutputBytes() - previousBytes, examinationCostBytes),
        context.takeFilterCostBytes());
  }

  /** Lets a count take whole blocks from the indexes. */
  private void countUnreadRows(SourceCursor rows, int allowedCount) {
    if (aggregator != null && aggregator.isRowCount() && !isReverse) {
      int unreadCount = rows.skipSelectedRows(filter, allowedCount, null);
      if (unreadCount > 0) {
        rowCount += unreadCount;
        aggregator.addUnreadRows(unreadCount);
        addCost(SEARCH_COST_BYTES, 0);
      }
    }
  }

  private long getOutputBytes() {
    return aggregator == null ? page.getLength() : aggregator.estimateSizeBytes();
  }

  /**
   * The time of filters, aggregates and skip scans is hard to predict, so they yield to small
   * requests. Every page ends at the timeout of its step.
   */
  private void addCost(long rowCostBytes, long filterCostBytes) {

    long timedBytes = filterCostBytes + (aggregator != null || hasSeriesLimit ? rowCostBytes : 0);
    boolean isOutOfTime =
        context.shouldYieldAfter(timedBytes)
            || context.isTimedOutAfter(rowCostBytes + filterCostBytes);
    costBytes += rowCostBytes + (isOutOfTime ? maxCostBytes : filterCostBytes);
  }
}
