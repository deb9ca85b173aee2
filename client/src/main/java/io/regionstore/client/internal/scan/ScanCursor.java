package io.regionstore.client.internal.scan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.client.Aggregation;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.client.internal.core.BackingArray;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SeriesProgress;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The position of a scan: the key range that no page has covered yet. It advances only by what a
 * response states that it covered, so retries, splits and stale locations cannot skip or repeat a
 * row.
 */
public final class ScanCursor {
  /** Bounds the scans of a request to about 500, as if it carried their rows too. */
  private static final int ESTIMATED_PAGE_BYTES = 1 << 10;

  /** A longer page costs much more than its request, and would delay the others in it. */
  private static final int MAX_COALESCED_ROW_COUNT = 32;

  private final TableRouter router;
  private final TableReader tableReader;
  private final Scan scan;
  private final CallerScope scope;
  private final @Nullable MultiScan multiScan;
  private @Nullable Aggregation aggregation;
  private AggregatePage latestAggregate = AggregatePage.getDefaultInstance();
  private SeriesProgress seriesProgress = SeriesProgress.getDefaultInstance();

  /** The first page fixes it, so that a change of the table cannot redefine the series. */
  private int seriesPrefixLength;

  private KeyRange remainingRange;
  private long remainingRowCount;
  private boolean isReadByPage;
  private CompletableFuture<Void> latestRead = Futures.completedVoid();

  /** The schema of the latest page. All pages come from the same table. */
  public @Nullable Schema pageSchema;

  /** The query that this cursor is a part of. */
  @Nullable DefaultQueryReader query;

  public ScanCursor(TableReader tableReader, Scan scan, CallerScope scope) {
    this(tableReader, scan, scope, null);
  }

  /** Sends its page reads through {@code multiScan}, or without one as requests of their own. */
  public ScanCursor(
      TableReader tableReader, Scan scan, CallerScope scope, @Nullable MultiScan multiScan) {
    this.router = tableReader.router;
    this.tableReader = tableReader;
    this.multiScan = multiScan;
    this.scan = scan;
    this.scope = scope;
    this.remainingRange = scan.range;
    this.remainingRowCount = scan.maxRowCount;
    this.seriesPrefixLength = scan.series.prefixLength();
  }

  static ScanCursor forAggregate(
      TableReader tableReader, Scan scan, Aggregation aggregation, CallerScope scope) {
    var cursor = new ScanCursor(tableReader, scan, scope);
    cursor.aggregation = aggregation;
    return cursor;
  }

  /** Reads one page of an unfinished cursor from {@link #forAggregate}. */
  CompletableFuture<AggregatePage> readAggregatePage() {
    return readPagesWhile(noRows -> false).thenApply(unused -> takeAggregatePage());
  }

  private AggregatePage takeAggregatePage() {
    AggregatePage page = latestAggregate;
    latestAggregate = AggregatePage.getDefaultInstance();
    return page;
  }

  /**
   * Ends this cursor, which has no row limit and no outstanding read, at the known region boundary
   * after its lowest key. Returns a cursor for the higher keys, if there are any.
   */
  Optional<ScanCursor> splitAtRegionEnd() {
    byte[] nextBoundary = router.locator.findNextBoundary(remainingRange.start().toByteArray());
    ByteString boundary = nextBoundary == null ? null : ByteString.copyFrom(nextBoundary);
    if (boundary == null || !remainingRange.contains(boundary)) {
      return Optional.empty();
    }
    var remainder = new ScanCursor(tableReader, scan, scope);
    remainder.aggregation = aggregation;
    remainder.pageSchema = pageSchema;
    remainder.query = query;
    remainder.seriesPrefixLength = seriesPrefixLength;
    remainder.remainingRange = new KeyRange(boundary, remainingRange.end());
    remainingRange = new KeyRange(remainingRange.start(), boundary);
    return Optional.of(remainder);
  }

  /** Both cursors have received a page. */
  void checkSameTableAndSeries(ScanCursor other) {
    if (requireNonNull(pageSchema).getTableId() != requireNonNull(other.pageSchema).getTableId()
        || seriesPrefixLength != other.seriesPrefixLength) {
      throw new InvalidRequestException(
          "table '%s' was replaced, or its series prefix length changed, during the query"
              .formatted(router.tableName));
    }
  }

  /** It is known after the first page. */
  int getSeriesPrefixLength() {
    return seriesPrefixLength;
  }

  /** Returns 0 if the scan does not depend on series. */
  private int resolveSeriesPrefixLength(Schema schema) {
    boolean usesSeries =
        scan.series.maxRowCount() > 0 || (aggregation != null && aggregation.groupsBySeries);
    return usesSeries && seriesPrefixLength == 0
        ? schema.requireSeriesPrefixLength()
        : seriesPrefixLength;
  }

  boolean isFinished() {
    return remainingRowCount <= 0 || remainingRange.isEmpty();
  }

  /**
   * Passes each page's rows, which may be none, to {@code consumer} until that returns false or the
   * scan ends. Only one read may be outstanding.
   */
  public CompletableFuture<Void> readPagesWhile(Predicate<List<Row>> consumer) {
    if (!latestRead.isDone()) {
      throw new InvalidRequestException("the previous read of the scan has not completed");
    }
    var result = new CompletableFuture<Void>();
    latestRead = result;
    continueRead(/* needsPage= */ true, consumer, result);
    return result;
  }

  /** Reads exactly one page, unless the scan has ended. */
  public CompletableFuture<ScanPage> readPage() {
    isReadByPage = true;
    // The finished PageRead stays reachable from its call, and must not retain the rows.
    var pages = new ArrayDeque<List<Row>>(1);
    return readPagesWhile(
            page -> {
              pages.add(page);
              return false;
            })
        .thenApply(
            unused ->
                new ScanPage(
                    pages.isEmpty() ? new ArrayList<>() : pages.remove(),
                    getResumeKey().toByteArray()));
  }

  private ByteString getResumeKey() {
    if (isFinished()) {
      return ByteString.EMPTY;
    }
    return scan.isReverse ? remainingRange.end() : remainingRange.start();
  }

  private void continueRead(
      boolean needsPage, Predicate<List<Row>> consumer, CompletableFuture<Void> result) {
    if (needsPage && !isFinished()) {
      router.start(new PageRead(consumer, result));
    } else {
      Futures.forward(Futures.completedVoid(), result);
    }
  }

  private void advance(int rowCount, ByteString resumeKey) {
    remainingRowCount = resumeKey.isEmpty() ? 0 : remainingRowCount - rowCount;
    remainingRange =
        scan.isReverse
            ? new KeyRange(remainingRange.start(), resumeKey)
            : new KeyRange(resumeKey, remainingRange.end());
  }

  /**
   * A caller that reads single pages bounds its memory by their count. One without a row limit may
   * need only the first few rows.
   */
  private boolean allowsLongPage() {
    int maxRowCount = getMaxPageRowCount();
    return !isReadByPage
        && (maxRowCount == 0
            ? pageSchema != null || aggregation != null || scan.series.maxRowCount() > 0
            : maxRowCount > DataMethods.MAX_SMALL_ROW_COUNT);
  }

  private int getMaxPageRowCount() {
    if (scan.maxPageRowCount > 0) {
      return (int) Math.min(remainingRowCount, scan.maxPageRowCount);
    }
    return remainingRowCount > Integer.MAX_VALUE ? 0 : (int) remainingRowCount;
  }

  @SuppressWarnings("ByteBufferBackingArray") // The array offset is 0.
  private static List<Row> decodeRows(Schema schema, ByteBuffer page) {
    byte[] buffer = page.array();
    var rows = new ArrayList<Row>();
    var reader = new ByteReader();
    reader.reset(buffer, page.position(), page.remaining());
    while (reader.hasRemaining()) {
      int keyLength = reader.readVarint();
      int keyOffset = reader.skipBytes(keyLength);
      int cellsLength = reader.readVarint();
      byte[] key = Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength);
      rows.add(new Row(key, buffer, reader.skipBytes(cellsLength), cellsLength, schema));
    }
    return rows;
  }

  /** The read of the cursor's next page. */
  final class PageRead extends Operation {
    private final Predicate<List<Row>> consumer;
    private final CompletableFuture<Void> result;
    private int attemptPrefixLength;
    private @Nullable AggregateRequest attemptAggregate;

    PageRead(Predicate<List<Row>> consumer, CompletableFuture<Void> result) {
      super(getResumeKey().toByteArray(), scan.isReverse, ScanCursor.this.scope);
      this.consumer = consumer;
      this.result = result;
      this.attemptSchema = pageSchema;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public boolean isBoundToTable() {
      return pageSchema != null;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      schema.checkFamilies(scan.selection);
      if (query != null) {
        query.checkSchema(schema);
      }
      attemptPrefixLength = resolveSeriesPrefixLength(schema);
      attemptAggregate = aggregation == null ? null : schema.encodeAggregation(aggregation);
      int maxRowCount = getMaxPageRowCount();
      boolean isShort =
          maxRowCount > 0 && maxRowCount <= MAX_COALESCED_ROW_COUNT && aggregation == null;
      if (multiScan != null) {
        multiScan.addRead(schema, owner, this);
      } else if (!isShort
          || !tableReader.scanCoalescer.tryAdd(
              schema, owner, scan.selection, this, estimateSizeBytes())) {
        new ScanSender(router, /* maxPageBytes= */ 0).sendRead(schema, owner, this);
      }
    }

    @Override
    public boolean outlastsRateLimit() {
      return pageSchema != null;
    }

    @Override
    public void reportFailure(RegionStoreException failure) {
      // The debt of the previous page can outlast the timeout if that page had a large row.
      if (router.retryPolicy.hasTimedOutAtRateLimit(this)) {
        router.start(new PageRead(consumer, result));
      } else {
        result.completeExceptionally(failure);
      }
    }

    Selection getSelection() {
      return scan.selection;
    }

    /** Returns a request without the table and the selection. */
    ScanRequest.Builder encodeRange() {
      ScanRequest.Builder request =
          ScanRequest.newBuilder()
              .setStartKey(remainingRange.start())
              .setEndKey(remainingRange.end())
              .setIsReverse(isReverse)
              .setAllowsLongPage(allowsLongPage())
              .setMaxRowCount(getMaxPageRowCount())
              .setSeriesPrefixLength(attemptPrefixLength);
      if (scan.series.maxRowCount() > 0) {
        request.setMaxSeriesRowCount(scan.series.maxRowCount()).setSeriesProgress(seriesProgress);
      }
      return attemptAggregate == null ? request : request.setAggregate(attemptAggregate);
    }

    int estimateSizeBytes() {
      return ESTIMATED_PAGE_BYTES + remainingRange.start().size() + remainingRange.end().size();
    }

    /** Finishes this read, and starts the next one if the consumer needs it. */
    void acceptPage(Schema schema, ScanResponse response) {
      if ((aggregation != null && !response.hasAggregate())
          || (scan.series.maxRowCount() > 0 && !response.hasSeriesProgress())) {
        router.failAsInvalid(
            this,
            new InvalidRequestException(
                "series limits, counts and aggregates need servers of version 0.4.0 or later"));
        return;
      }
      List<Row> rows = decodeRows(schema, BackingArray.getOrCopy(response.getRows()));
      router.finish(this);
      pageSchema = schema;
      if (query != null) {
        query.recordPage(schema);
      }
      seriesPrefixLength = attemptPrefixLength;
      seriesProgress = response.getSeriesProgress();
      latestAggregate = response.getAggregate();
      advance(rows.size() + latestAggregate.getRowCount(), response.getResumeKey());
      continueRead(consumer.test(rows), consumer, result);
    }
  }
}
