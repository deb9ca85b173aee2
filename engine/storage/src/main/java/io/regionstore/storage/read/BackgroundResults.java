package io.regionstore.storage.read;

import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.FilterExpression;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.filter.FilterProgram;
import io.regionstore.storage.filter.FilterRow;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The work that one request has moved off the event loop. Its next attempt finds the results here.
 */
public final class BackgroundResults {
  /** {@code output} is not encoded yet, because its encoding can be far larger than the row. */
  public record FilteredRow(FilterRow input, CompletableFuture<List<FilterRow.Cell>> output) {}

  /** A request can read a row at several cluster times, each with its own {@code readIndex}. */
  public record ReadKey(ByteBuffer rowKey, int readIndex) {}

  public final Map<FilterExpression, CompletableFuture<FilterProgram>> compilations =
      new HashMap<>();
  public final Map<ReadKey, FilteredRow> filteredRowsByKey = new HashMap<>();

  /** The aggregates of single rows, each by a scan that starts at its row. */
  final Map<ScanRequest, CompletableFuture<AggregatePage>> aggregatesByScan = new HashMap<>();

  /**
   * Returns the result or throws the failure of {@code work}, or throws {@link WouldBlockException}
   * until it has one.
   */
  public static <T> T getOrDefer(CompletableFuture<T> work) {
    if (!work.isDone()) {
      throw new WouldBlockException(Futures.awaitEnd(work));
    }
    if (work.isCompletedExceptionally() && work.exceptionNow() instanceof StoreException failure) {
      throw failure;
    }
    return work.join();
  }
}
