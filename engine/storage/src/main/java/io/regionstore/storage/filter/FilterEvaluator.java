package io.regionstore.storage.filter;

import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.BackgroundQueue;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.RowChangedException;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.read.BackgroundResults;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies filters to rows: on the event loop if that is cheap, and otherwise in the background. */
public final class FilterEvaluator {
  /** A step is one instruction of a pattern on one byte, and takes up to about 10 ns. */
  private static final long MAX_INLINE_STEP_COUNT = 1_000_000;

  private static final long MAX_STEP_COUNT = 32_000_000;

  private final BackgroundQueue queue;

  public FilterEvaluator(BackgroundQueue queue) {
    this.queue = queue;
  }

  /**
   * Replaces the packed {@code cells} with the output of {@code program}. Throws {@link
   * WouldBlockException} while the row is filtered in the background.
   */
  public void filterRow(
      FilterProgram program,
      Slice key,
      ByteWriter cells,
      Retention retention,
      RequestContext context) {
    byte[] input = cells.toByteArray();
    int readIndex = context.allocateReadIndex();
    BackgroundResults.FilteredRow filtered =
        context.hasBackgroundResults()
            ? findFilteredRow(createReadKey(key, readIndex), input, context)
            : null;
    if (filtered == null) {
      var row = new FilterRow(key, input, retention, MAX_INLINE_STEP_COUNT);
      try {
        row.encodeCells(program.filterRow(row), cells, context);
        return;
      } catch (FilterRow.StepLimitException | StackOverflowError _) {
        filtered = filterInBackground(program, key.toByteArray(), input, retention);
        context
            .getBackgroundResults()
            .filteredRowsByKey
            .put(createReadKey(key, readIndex), filtered);
      } finally {
        context.addFilterCostBytes(row.getCostBytes());
      }
    }
    // This cost ends the page or the multi-get, so a request has one row in the queue at most.
    context.addFilterCostBytes(MAX_STEP_COUNT);
    // A read may return the row as its earlier attempt saw it, since that was after its arrival.
    if (context.requiresCurrentRows() && !Arrays.equals(filtered.input().array, input)) {
      context.getBackgroundResults().filteredRowsByKey.clear();
      throw new RowChangedException();
    }
    filtered.input().encodeCells(BackgroundResults.getOrDefer(filtered.output()), cells, context);
  }

  private static BackgroundResults.ReadKey createReadKey(Slice key, int readIndex) {
    return new BackgroundResults.ReadKey(ByteBuffer.wrap(key.toByteArray()), readIndex);
  }

  /** The reads of an update share a result if they have the same {@code input}. */
  private static BackgroundResults.@Nullable FilteredRow findFilteredRow(
      BackgroundResults.ReadKey readKey, byte[] input, RequestContext context) {
    var rowsByKey = context.getBackgroundResults().filteredRowsByKey;
    BackgroundResults.FilteredRow filtered = rowsByKey.get(readKey);
    return filtered != null || !context.requiresCurrentRows()
        ? filtered
        : rowsByKey.values().stream()
            .filter(row -> Arrays.equals(row.input().array, input))
            .findAny()
            .orElse(null);
  }

  private BackgroundResults.FilteredRow filterInBackground(
      FilterProgram program, byte[] key, byte[] input, Retention retention) {
    var row = new FilterRow(Slice.wrap(key), input, retention, MAX_STEP_COUNT);
    return new BackgroundResults.FilteredRow(
        row, queue.submitComputation(input.length, () -> computeOutput(program, row)));
  }

  private static List<FilterRow.Cell> computeOutput(FilterProgram program, FilterRow row) {
    try {
      return DeepRecursion.computeResult(
          () -> {
            row.resetEvaluation();
            return program.filterRow(row);
          });
    } catch (FilterRow.StepLimitException exceeded) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the row filter needs more than %d steps for row '%s'; select fewer cells before a pattern or an interleave"
              .formatted(MAX_STEP_COUNT, ByteText.format(row.key.toByteArray())),
          exceeded);
    }
  }
}
