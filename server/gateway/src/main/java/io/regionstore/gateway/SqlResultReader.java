package io.regionstore.gateway;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.PageReader;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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

  /** The two parts of a resume token. */
  record Position(long ordinal, ByteString key) {
    ByteString encodeToken() {
      return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(ordinal).array())
          .concat(key);
    }
  }

  record ResultRow(Position position, List<Value> values) {}

  private final SqlPlan plan;
  private final Supplier<CompletableFuture<List<ResultRow>>> pageReader;
  private @Nullable Position lastPosition;
  private boolean isFinished;

  SqlResultReader(SqlPlan plan, AsyncTable table, ExecuteQueryRequest request) {
    this.plan = plan;
    Scan scan = plan.bindScan(request.getParamsMap());
    ByteString token = request.getResumeToken();
    if (!token.isEmpty()) {
      if (token.size() < Long.BYTES) {
        throw Statuses.createInvalidArgument("resume_token is malformed");
      }
      lastPosition =
          new Position(token.asReadOnlyByteBuffer().getLong(), token.substring(Long.BYTES));
      byte[] key = lastPosition.key().toByteArray();
      scan =
          scan.isReverse
              ? scan.withRange(UNBOUNDED, key)
              : scan.withRange(
                  Arrays.copyOf(key, key.length + (plan.aggregation() == null ? 1 : 0)), UNBOUNDED);
    }
    Aggregation aggregation = plan.aggregation();
    if (aggregation == null) {
      PageReader rows = table.newPageReader(scan);
      var uncheckedFamilies = new TreeSet<>(plan.outputFamilies());
      pageReader =
          () ->
              rows.readPage()
                  .thenCompose(page -> checkFamilies(table, uncheckedFamilies, page))
                  .thenApply(this::convertRows);
    } else {
      AggregateReader groups = table.newAggregateReader(scan, aggregation);
      pageReader = () -> readGroups(groups, aggregation);
    }
  }

  /** The page may be empty before the end. Cancelling it ends the query. */
  CompletableFuture<List<ResultRow>> readNextPage() {
    return pageReader.get();
  }

  boolean isFinished() {
    return isFinished;
  }

  /**
   * The scan selects every family, so an unknown one would only yield NULLs. A get that names the
   * families without a cell in the first row fails for such a family.
   */
  private static CompletableFuture<ScanPage> checkFamilies(
      AsyncTable table, Set<String> uncheckedFamilies, ScanPage page) {
    if (page.rows().isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    Row row = page.rows().getFirst();
    row.getCells().forEach(cell -> uncheckedFamilies.remove(cell.family()));
    if (uncheckedFamilies.isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    Selection selection = Selection.NEWEST.withKeysOnly();
    for (String family : uncheckedFamilies) {
      selection = selection.withFamily(family);
    }
    uncheckedFamilies.clear();
    return table.get(row.getKey(), selection).thenApply(_ -> page);
  }

  private List<ResultRow> convertRows(ScanPage page) {
    isFinished = page.isLast();
    int seriesLimit = plan.scan().series.maxRowCount();
    var results = new ArrayList<ResultRow>();
    for (Row row : page.rows()) {
      ByteString key = UnsafeByteOperations.unsafeWrap(row.getKey());
      long earlierCount =
          lastPosition != null && getSeries(key).equals(getSeries(lastPosition.key()))
              ? lastPosition.ordinal()
              : 0;
      // A resumed scan does not know how many rows of its first series were sent.
      if (seriesLimit == 0 || earlierCount < seriesLimit) {
        results.add(createResult(new Position(earlierCount + 1, key), plan.rowOutputs(), row));
      }
    }
    return results;
  }

  private ByteString getSeries(ByteString key) {
    return key.substring(0, Math.min(key.size(), plan.scan().series.prefixLength()));
  }

  private CompletableFuture<List<ResultRow>> readGroups(
      AggregateReader reader, Aggregation aggregation) {
    CompletableFuture<List<AggregateGroup>> read = reader.readNextGroups();
    CompletableFuture<List<ResultRow>> result =
        read.thenApply(groups -> convertGroups(groups, aggregation));
    Futures.handleOutcome(result, (_, _) -> read.cancel(false));
    return result;
  }

  private List<ResultRow> convertGroups(List<AggregateGroup> groups, Aggregation aggregation) {
    isFinished = groups.isEmpty();
    // Without GROUP BY, SQL has one result even for no rows.
    boolean needsEmptyGroup =
        isFinished
            && lastPosition == null
            && !aggregation.groupsBySeries
            && aggregation.bucketMicros == 0;
    var emptyGroup =
        new AggregateGroup(
            UNBOUNDED, 0, 0, Collections.nCopies(aggregation.columns.size(), Optional.empty()));
    var results = new ArrayList<ResultRow>();
    for (AggregateGroup group : needsEmptyGroup ? List.of(emptyGroup) : groups) {
      var position = new Position(group.bucketStartMicros(), ByteString.copyFrom(group.series()));
      if (lastPosition == null
          || !position.key().equals(lastPosition.key())
          || position.ordinal() > lastPosition.ordinal()) {
        results.add(createResult(position, plan.groupOutputs(), group));
      }
    }
    return results;
  }

  private <T> ResultRow createResult(Position position, List<Function<T, Value>> outputs, T input) {
    lastPosition = position;
    return new ResultRow(position, outputs.stream().map(output -> output.apply(input)).toList());
  }
}
