package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The asynchronous operations on one table. Thread-safe.
 *
 * <p>Operations ride out splits, moves and failovers, and a retry never applies twice. Futures fail
 * with a {@link RegionStoreException}. They complete on the client's event loop, so a dependent
 * action must not block. Operations that are outstanding at the same time have no defined order.
 * Completing a returned future, as {@code cancel} and {@code orTimeout} do, ends the operation's
 * retries, and leaves the outcome of a write unknown.
 */
public interface AsyncTable {
  String getName();

  /**
   * Returns a view of this table with one deadline for all its operations except those of bulk
   * writers, {@code timeout} from now. No attempt is sent after it, and no server starts a write
   * after it. {@link ClientOptions#operationTimeout} still applies, and only it bounds when a
   * future completes.
   */
  AsyncTable withDeadlineAfter(Duration timeout);

  /** Applies {@code mutation} atomically. Completes when it is durable. */
  CompletableFuture<Void> mutate(RowMutation mutation);

  /** Writes one cell. */
  default CompletableFuture<Void> put(byte[] key, String family, byte[] qualifier, byte[] value) {
    return Futures.invoke(() -> mutate(RowMutation.create(key).setCell(family, qualifier, value)));
  }

  default CompletableFuture<Void> put(String key, String family, String qualifier, String value) {
    return Futures.invoke(() -> mutate(RowMutation.create(key).setCell(family, qualifier, value)));
  }

  /** Deletes a row. {@link RowMutation} also deletes families, columns and time ranges. */
  default CompletableFuture<Void> deleteRow(byte[] key) {
    return Futures.invoke(() -> mutate(RowMutation.create(key).deleteRow()));
  }

  default CompletableFuture<Void> deleteRow(String key) {
    return deleteRow(Arguments.encodeUtf8(key));
  }

  /**
   * Adds the rows of {@code file} without the log, as one write in each region. Cells without a
   * timestamp get one from their region, as those of a put do.
   *
   * <p>Loading a file again never applies it twice, so repeat the call after an {@link
   * OutcomeUnknownException}. A region skips the keys of at least its last 64 loads. If it can no
   * longer tell, the call fails with an {@link InvalidRequestException}.
   *
   * <p>A file with an invalid row, and a table with a change stream or a replica, cause an {@link
   * InvalidRequestException}, and nothing changes.
   */
  CompletableFuture<Void> load(LoadFile file);

  /**
   * As {@link #load}, and returns the key ranges that a call with other {@code attempts} loaded.
   */
  @InternalApi
  CompletableFuture<List<KeyRange>> loadAndListSkipped(LoadFile file, LoadAttempts attempts);

  /**
   * Deletes the rows in [startKey, endKey), at a cost per region and not per row. An empty key is
   * unbounded, so two empty keys delete every row.
   *
   * <p>It removes every write that was acknowledged before the call, and none that begins after it
   * succeeds. Each region's part is atomic. After an {@link OutcomeUnknownException}, any of the
   * parts may be deleted.
   */
  CompletableFuture<Void> deleteRange(byte[] startKey, byte[] endKey);

  default CompletableFuture<Void> deleteRange(String startKey, String endKey) {
    return deleteRange(Arguments.encodeUtf8(startKey), Arguments.encodeUtf8(endKey));
  }

  /** As {@link #deleteRange}, for the rows whose keys start with {@code prefix}. */
  default CompletableFuture<Void> deletePrefix(byte[] prefix) {
    return deleteRange(prefix, KeyRange.computePrefixEnd(prefix));
  }

  default CompletableFuture<Void> deletePrefix(String prefix) {
    return deletePrefix(Arguments.encodeUtf8(prefix));
  }

  /**
   * Applies each mutation atomically and independently, and those of one key in list order, up to
   * the first that fails without being merely invalid. The future never fails: <b>check the
   * result</b> for each row's outcome.
   */
  CompletableFuture<BatchResult> mutateBatch(List<RowMutation> mutations);

  /** Returns a writer with the default buffer, whose flush reports failed rows. */
  BulkWriter newBulkWriter();

  /** Returns a writer that passes each failed row to {@code failureListener} on the event loop. */
  BulkWriter newBulkWriter(long maxBufferedBytes, Consumer<RowFailure> failureListener);

  /** Reads the selected cells of a row. The result is empty if there are none. */
  default CompletableFuture<Optional<Row>> get(byte[] key, Selection selection) {
    return mapResult(getAll(List.of(key), selection), rows -> rows.get(0));
  }

  default CompletableFuture<Optional<Row>> get(byte[] key) {
    return get(key, Selection.NEWEST);
  }

  default CompletableFuture<Optional<Row>> get(String key) {
    return get(Arguments.encodeUtf8(key));
  }

  /** Reads each row independently. The result has one element per key, in the order of keys. */
  CompletableFuture<List<Optional<Row>>> getAll(List<byte[]> keys, Selection selection);

  default CompletableFuture<List<Optional<Row>>> getAll(List<byte[]> keys) {
    return getAll(keys, Selection.NEWEST);
  }

  /** Applies {@code ifTrue} if its row meets {@code condition}, and returns whether it did. */
  default CompletableFuture<Boolean> checkAndMutate(Condition condition, RowMutation ifTrue) {
    return checkAndMutate(condition, ifTrue, RowMutation.create(ifTrue.getKey()));
  }

  /** Applies one of two mutations of the same row, and returns whether {@code condition} held. */
  CompletableFuture<Boolean> checkAndMutate(
      Condition condition, RowMutation ifTrue, RowMutation ifFalse);

  /** Applies {@code update} atomically, and returns the cells that it wrote. */
  CompletableFuture<Row> update(RowUpdate update);

  /** Adds {@code amount} to an 8-byte big-endian counter, and returns its new value. */
  default CompletableFuture<Long> increment(
      byte[] key, String family, byte[] qualifier, long amount) {
    return updateCell(
        () -> RowUpdate.create(key).withIncrement(family, qualifier, amount), Cell::getValueAsLong);
  }

  default CompletableFuture<Long> increment(
      String key, String family, String qualifier, long amount) {
    return increment(Arguments.encodeUtf8(key), family, Arguments.encodeUtf8(qualifier), amount);
  }

  /** Appends {@code suffix} to a column's newest value, and returns the new value. */
  default CompletableFuture<byte[]> append(
      byte[] key, String family, byte[] qualifier, byte[] suffix) {
    return updateCell(
        () -> RowUpdate.create(key).withAppend(family, qualifier, suffix), Cell::value);
  }

  /** Returns a scanner that has not sent a request yet. */
  AsyncScanner newScanner(Scan scan);

  /** Returns a reader of the unmerged pages of {@code scan}, for a caller that tracks progress. */
  PageReader newPageReader(Scan scan);

  /** Collects all rows of a short scan in memory. */
  CompletableFuture<List<Row>> scanToList(Scan scan);

  /**
   * Collects the rows of many short scans in memory, as one list per scan in the order of {@code
   * scans}. Each scan has its own range, direction and limit, and ranges may overlap. Scans with
   * equal selections share one request per server. The call fails as soon as one scan does.
   */
  CompletableFuture<List<List<Row>>> scanAll(List<Scan> scans);

  /**
   * As {@link #scanAll}, but reads only the first page of each scan, which bounds the memory.
   *
   * @param maxPageBytes the size at which a page ends, unless the server's bound is lower
   */
  CompletableFuture<List<ScanPage>> readFirstPages(List<Scan> scans, int maxPageBytes);

  /** Counts the rows of {@code scan} in the region servers. */
  default CompletableFuture<Long> countRows(Scan scan) {
    return mapResult(
        aggregate(scan, Aggregation.of()),
        groups -> groups.isEmpty() ? 0 : groups.get(0).rowCount());
  }

  /**
   * Aggregates, in the region servers, the rows and cells that {@code scan} would return. Each row
   * counts once, whatever splits or fails, but the rows are not read at one instant. Groups are
   * ordered by series in scan direction, and then by ascending bucket. No row gives no group.
   */
  CompletableFuture<List<AggregateGroup>> aggregate(Scan scan, Aggregation aggregation);

  /** As {@link #aggregate}, for more groups than fit in memory. */
  AggregateReader newAggregateReader(Scan scan, Aggregation aggregation);

  /**
   * Returns the token before the oldest retained change of the keys in [startKey, endKey). An empty
   * key is unbounded.
   */
  CompletableFuture<ChangeToken> getOldestChangeToken(byte[] startKey, byte[] endKey);

  /**
   * Returns a token that follows every change of [startKey, endKey) that was acknowledged before
   * this call, and precedes every change that begins after it completes.
   */
  CompletableFuture<ChangeToken> getLatestChangeToken(byte[] startKey, byte[] endKey);

  /**
   * Returns a reader of the changes after {@code token}. Each appears once, after it is durable,
   * and in the order of its key. If any has expired, a read fails with the reason {@code
   * EXPIRED_CHANGE_TOKEN}.
   */
  ChangeReader newChangeReader(ChangeToken token);

  /** Runs an update of one column. Cancelling the result also cancels the update. */
  private <T> CompletableFuture<T> updateCell(
      Supplier<RowUpdate> updateFactory, Function<Cell, T> decoder) {
    return mapResult(
        Futures.invoke(() -> update(updateFactory.get())),
        row -> decoder.apply(row.getCells().get(0)));
  }

  /** As {@code thenApply}, and completing the returned future cancels {@code operation}. */
  private static <S, T> CompletableFuture<T> mapResult(
      CompletableFuture<S> operation, Function<S, T> mapper) {
    CompletableFuture<T> result = operation.thenApply(mapper);
    Futures.handleOutcome(result, (value, failure) -> operation.cancel(false));
    return result;
  }
}
