package io.regionstore.gateway;

import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateMemory;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.PageReader;
import io.regionstore.client.QueryReader;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the results of a query, page by page. A resume token names the last result, so any gateway
 * can continue after it.
 *
 * <pre>
 * token = rowCountInSeries:8 rowKey | bucketStartMicros:8 series
 * </pre>
 */
final class SqlResultReader {
  private static final byte[] UNBOUNDED = {};

  /** Only a query that selects a cell repeatedly can exceed the size of its largest row. */
  private static final int MAX_RESULT_BYTES = Limits.MAX_ROW_BYTES + (1 << 20);

  /** The two parts of a resume token. */
  record Position(long ordinal, ByteString key) {
    ByteString encodeToken() {
      return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(ordinal).array())
          .concat(key);
    }
  }

  record ResultRow(Position position, List<Value> values) {}

  private final SqlPlan plan;
  private final QueryReader reader;
  private final long preparedTableId;
  private final Scan scan;

  // The results of the latest page, which are converted only when they are sent.
  private final Deque<Row> unsentRows = new ArrayDeque<>();
  private final Deque<AggregateGroup> unsentGroups = new ArrayDeque<>();

  /** Null between two attempts. */
  private @Nullable Supplier<CompletableFuture<Void>> pageReader;

  private @Nullable Position lastPosition;
  private boolean isFinished;

  /** {@code scan} is that of {@code plan}, with its conditions. */
  SqlResultReader(
      SqlPlan plan, QueryReader reader, long preparedTableId, Scan scan, ByteString token) {
    this.preparedTableId = preparedTableId;
    this.plan = plan;
    this.reader = reader;
    this.scan = scan;
    if (!token.isEmpty()) {
      if (token.size() < Long.BYTES) {
        throw Statuses.createInvalidArgument("resume_token is malformed");
      }
      lastPosition =
          new Position(token.asReadOnlyByteBuffer().getLong(), token.substring(Long.BYTES));
    }
  }

  /** Reads no result, but fails as the query would for a missing table, family or right. */
  static CompletableFuture<?> checkTable(SqlPlan plan, QueryReader reader) {
    Scan scan = createEmptyScan(plan);
    Aggregation aggregation = plan.aggregation();
    return aggregation == null
        ? reader.createPageReader(scan).readPage()
        : reader
            .createAggregateReader(scan, aggregation, AggregateMemory.UNLIMITED, Long.MAX_VALUE)
            .readNextGroups();
  }

  /**
   * Unlike an empty range, this reaches a server, which checks the table and the caller's right.
   */
  private static Scan createEmptyScan(SqlPlan plan) {
    KeyRange range = RowSets.LOWEST_KEY_RANGE;
    return Scan.forRange(range.start().toByteArray(), range.end().toByteArray())
        .withSelection(Selection.NEWEST.withFilter(RowFilter.BLOCK_ALL))
        .withSeriesPrefixLength(Math.max(1, plan.scan().series.prefixLength()));
  }

  /**
   * Reads the next results, which may be none before the end. It fails if they exceed {@code
   * memory}, which must be the same until {@link #discardAttempt}. Cancelling it ends the query.
   */
  CompletableFuture<Void> readNextPage(QueryMemory memory) {
    if (pageReader == null) {
      pageReader = startAttempt(memory);
    }
    return pageReader.get();
  }

  /**
   * Returns the error for the {@code failure} of a read. Before any result, a query may restart.
   */
  Throwable convertFailure(Throwable failure) {
    boolean isReplaced =
        StoreException.getCode(failure) == ErrorCode.NOT_FOUND
            && preparedTableId != 0
            && reader.getLatestTableId() != 0
            && reader.getLatestTableId() != preparedTableId;
    return isReplaced && lastPosition == null
        ? PreparedQuery.createExpiryError(plan.tableName())
        : failure;
  }

  /** The next read resumes after the last result, in the same table. */
  void discardAttempt() {
    pageReader = null;
  }

  boolean hasUnsentResults() {
    return !unsentRows.isEmpty() || !unsentGroups.isEmpty();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Removes the next of the unsent results. Returns null if it precedes the resume token. */
  @Nullable ResultRow takeNextResult() {
    return unsentRows.isEmpty()
        ? convertGroup(unsentGroups.remove())
        : convertRow(unsentRows.remove());
  }

  private Supplier<CompletableFuture<Void>> startAttempt(QueryMemory memory) {
    Aggregation aggregation = plan.aggregation();
    if (aggregation == null) {
      PageReader rows = reader.createPageReader(createRemainingScan());
      return () -> consumeResult(rows.readPage(), page -> acceptRows(page, memory));
    }
    AggregateReader groups =
        reader.createAggregateReader(
            createRemainingScan(), aggregation, memory, QueryMemory.MIN_PAGE_BYTES / 4);
    return () -> consumeResult(groups.readNextGroups(), page -> acceptGroups(page, aggregation));
  }

  private Scan createRemainingScan() {
    Scan remaining = scan;
    if (lastPosition != null) {
      byte[] key = lastPosition.key().toByteArray();
      remaining =
          scan.isReverse
              ? scan.withRange(UNBOUNDED, key)
              : scan.withRange(
                  Arrays.copyOf(key, key.length + (plan.aggregation() == null ? 1 : 0)), UNBOUNDED);
    }
    return remaining.maxRowCount == 0 || remaining.range.isEmpty()
        ? createEmptyScan(plan)
        : remaining;
  }

  private static <T> CompletableFuture<Void> consumeResult(
      CompletableFuture<T> read, Consumer<T> consumer) {
    CompletableFuture<Void> result = read.thenAccept(consumer);
    Futures.handleOutcome(result, (_, _) -> read.cancel(false));
    return result;
  }

  private void acceptRows(ScanPage page, QueryMemory memory) {
    long pageBytes = page.estimateHeapBytes();
    // The response that is being sent exists as values, and in its encoded form.
    long sizeBytes = pageBytes + 2 * Math.min(pageBytes * plan.maxRepeatCount(), MAX_RESULT_BYTES);
    if (!memory.tryResizePage(sizeBytes)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "no memory for %d bytes of rows".formatted(sizeBytes));
    }
    isFinished = page.isLast();
    unsentRows.addAll(page.rows());
  }

  private @Nullable ResultRow convertRow(Row row) {
    int seriesLimit = plan.scan().series.maxRowCount();
    ByteString key = UnsafeByteOperations.unsafeWrap(row.getKey());
    long earlierCount =
        lastPosition != null && getSeries(key).equals(getSeries(lastPosition.key()))
            ? lastPosition.ordinal()
            : 0;
    // A resumed scan does not know how many rows of its first series were sent.
    return seriesLimit == 0 || earlierCount < seriesLimit
        ? createResult(new Position(earlierCount + 1, key), plan.rowOutputs(), row)
        : null;
  }

  private ByteString getSeries(ByteString key) {
    return key.substring(0, Math.min(key.size(), plan.scan().series.prefixLength()));
  }

  private void acceptGroups(List<AggregateGroup> groups, Aggregation aggregation) {
    isFinished = groups.isEmpty();
    unsentGroups.addAll(groups);
    // Without GROUP BY, SQL has one result even for no rows.
    if (isFinished
        && lastPosition == null
        && !aggregation.groupsBySeries
        && aggregation.bucketMicros == 0) {
      unsentGroups.add(
          new AggregateGroup(
              UNBOUNDED, 0, 0, Collections.nCopies(aggregation.columns.size(), Optional.empty())));
    }
  }

  private @Nullable ResultRow convertGroup(AggregateGroup group) {
    var position = new Position(group.bucketStartMicros(), ByteString.copyFrom(group.series()));
    return lastPosition == null
            || !position.key().equals(lastPosition.key())
            || position.ordinal() > lastPosition.ordinal()
        ? createResult(position, plan.groupOutputs(), group)
        : null;
  }

  private <T> ResultRow createResult(Position position, List<Function<T, Value>> outputs, T input) {
    var values = new ArrayList<Value>();
    long sizeBytes = 0;
    for (Function<T, Value> output : outputs) {
      values.add(output.apply(input));
      sizeBytes += values.getLast().getSerializedSize();
      if (sizeBytes > MAX_RESULT_BYTES) {
        throw Statuses.createInvalidArgument(
            "the result for the key '%s' exceeds %d bytes; select each cell only once"
                .formatted(ByteText.format(position.key().toByteArray()), MAX_RESULT_BYTES));
      }
    }
    lastPosition = position;
    return new ResultRow(position, values);
  }
}
