package io.regionstore.faulttest.history;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.runtime.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Follows the change stream of the workload's table, and records each change as the action that has
 * its effect. It often resumes from the text of its token.
 */
final class RecordingConsumer {
  private static final int MEAN_BATCHES_PER_READER = 50;

  private final AsyncTable table;
  private final RandomGenerator random;
  private final int keyCount;
  private final History history;
  private final NavigableMap<Integer, RowState> statesByKey = new TreeMap<>();
  private ChangeToken token;
  private ChangeReader reader;

  /** {@code token} precedes all changes. */
  RecordingConsumer(
      AsyncTable table, ChangeToken token, RandomGenerator random, int keyCount, History history) {
    this.table = table;
    this.token = token;
    this.random = random;
    this.keyCount = keyCount;
    this.history = history;
    reader = table.newChangeReader(token);
  }

  CompletableFuture<ChangeBatch> readBatch() {
    return reader
        .readNextBatch()
        .thenApply(this::recordBatch)
        .whenComplete(
            (batch, failure) -> {
              if (failure != null || random.nextInt(MEAN_BATCHES_PER_READER) == 0) {
                reader = table.newChangeReader(ChangeToken.parse(token.toString()));
              }
            });
  }

  /** Catches up after the last write, and records the replayed rows as a scan of the table. */
  CompletableFuture<Void> auditStream() {
    return catchUp(table.newChangeReader(token), history.getNanos());
  }

  private CompletableFuture<Void> catchUp(ChangeReader lastReader, long startNanos) {
    return lastReader
        .readNextBatch()
        .thenApply(this::recordBatch)
        .thenCompose(
            batch -> {
              if (!batch.isCaughtUp()) {
                return catchUp(lastReader, startNanos);
              }
              Event.Interval time = history.measureSince(startNanos);
              List<Event.ScannedRow> rows =
                  statesByKey.entrySet().stream()
                      .filter(row -> !row.getValue().equals(RowState.ABSENT))
                      .map(row -> new Event.ScannedRow(row.getKey(), row.getValue()))
                      .toList();
              history.add(new Event.RangeScan(time, 0, keyCount, false, Integer.MAX_VALUE, rows));
              history.add(new Event.StreamEnd(time));
              return Futures.completedVoid();
            });
  }

  private ChangeBatch recordBatch(ChangeBatch batch) {
    long watermark = token.getWatermark();
    for (Change change : batch.changes()) {
      if (change.position() <= watermark) {
        history.addAnomaly(
            "a change at position=%d follows watermark=%d".formatted(change.position(), watermark));
      }
      switch (change) {
        case Change.RowWrite write -> {
          int key = RowFormat.decodeKey(write.key());
          recordChange(key, decodeAction(write, statesByKey.getOrDefault(key, RowState.ABSENT)));
        }
        case Change.RangeDelete delete ->
            IntStream.range(
                    RowFormat.decodeKey(delete.startKey()), RowFormat.decodeKey(delete.endKey()))
                .forEach(key -> recordChange(key, new Action.DeleteRow()));
      }
    }
    token = batch.token();
    return batch;
  }

  private void recordChange(int key, Action action) {
    statesByKey.put(
        key, requireNonNull(action.applyTo(statesByKey.getOrDefault(key, RowState.ABSENT))));
    history.add(new Event.StreamedChange(history.measureSince(history.getNanos()), key, action));
  }

  /**
   * An increment or append appears as its result, so a gap yields an action that no client sent.
   */
  private static Action decodeAction(Change.RowWrite write, RowState state) {
    return switch (write.mutations().getLast()) {
      case Change.DeleteRow _ -> new Action.DeleteRow();
      case Change.DeleteFamily _, Change.DeleteColumn _ -> new Action.DeleteColumns();
      case Change.SetCell(Cell cell) when Arrays.equals(cell.qualifier(), RowFormat.COUNTER) ->
          new Action.Increment(cell.getValueAsLong() - state.counter(), null);
      case Change.SetCell(Cell cell) when Arrays.equals(cell.qualifier(), RowFormat.TEXT) ->
          new Action.Append(cell.getValueAsString().replaceFirst("^" + state.text(), ""), null);
      case Change.SetCell(Cell cell) -> new Action.Put(cell.getValueAsLong());
    };
  }
}
