package io.regionstore.faulttest.history;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.faulttest.history.Event.Outcome;
import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.ScannedRow;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's row operations. Each adds its result to the history, or its future fails. */
final class RecordingTable {
  private static final int MAX_SCAN_KEYS = 60;
  private static final int MAX_BATCH_ROWS = 20;
  private static final int MAX_RANGE_DELETE_KEYS = 12;
  private static final int MAX_SCANS_PER_CALL = 4;

  private record ScanQuery(int startKey, int endKey, boolean isReverse, int limit, int pageSize) {
    Scan createScan() {
      Scan scan =
          Scan.forRange(RowFormat.encodeKey(startKey), RowFormat.encodeKey(endKey))
              .withLimit(limit)
              .withPageSize(pageSize)
              .withSelection(RowFormat.ALL_VERSIONS);
      return isReverse ? scan.withReverseOrder() : scan;
    }
  }

  private final AsyncTable table;
  private final RandomGenerator random;
  private final KeySpace keys;
  private final History history;

  RecordingTable(AsyncTable table, RandomGenerator random, KeySpace keys, History history) {
    this.table = table;
    this.random = random;
    this.keys = keys;
    this.history = history;
  }

  CompletableFuture<Void> runRandomOperation() {
    int key = keys.chooseKey(random);
    return switch (random.nextInt(21)) {
      case 0, 1 -> runScan(chooseScan(key));
      case 2 -> putBatch(chooseKeys(() -> keys.chooseKey(random)));
      case 3, 4 -> putBatch(chooseKeys(() -> random.nextInt(keys.getKeyCount())));
      case 5 -> readRows(chooseKeys(() -> keys.chooseKey(random)));
      case 6, 7, 8, 9, 10 -> readRows(List.of(key));
      case 11 -> runMultiScan(chooseKeys(() -> keys.chooseKey(random)));
      default -> writeRow(key);
    };
  }

  /** Applies a random write, or reads the row if it has too many open writes. */
  CompletableFuture<Void> writeRow(int key) {
    if (!keys.tryOpenWrite(key)) {
      return readRows(List.of(key));
    }
    long startNanos = history.getNanos();
    Action request = chooseWrite(key);
    return sendWrite(key, request)
        .handle(
            (completed, failure) -> {
              Action action = failure == null ? completed : request;
              recordWrite(history.measureSince(startNanos), key, action, failure, false);
              return null;
            });
  }

  /** Deletes a range at or above {@code minKey}, between and beside writes of its first row. */
  CompletableFuture<Void> deleteRandomRange(int minKey) {
    int startKey = random.nextInt(minKey, keys.getKeyCount());
    int endKey = Math.min(keys.getKeyCount(), startKey + 1 + random.nextInt(MAX_RANGE_DELETE_KEYS));
    return writeRow(startKey)
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    deleteRange(startKey, endKey),
                    writeRow(startKey).thenCompose(_ -> writeRow(startKey))))
        .thenCompose(_ -> runScan(chooseScan(startKey)));
  }

  /** Ends the range before the first key that has too many open writes. */
  private CompletableFuture<Void> deleteRange(int startKey, int maxEndKey) {
    int endKey =
        IntStream.range(startKey, maxEndKey)
            .dropWhile(keys::tryOpenWrite)
            .findFirst()
            .orElse(maxEndKey);
    long startNanos = history.getNanos();
    return table
        .deleteRange(RowFormat.encodeKey(startKey), RowFormat.encodeKey(endKey))
        .handle(
            (_, failure) -> {
              Outcome outcome =
                  classifyOutcome(failure, () -> "a range delete from key " + startKey);
              if (outcome != Outcome.UNKNOWN) {
                IntStream.range(startKey, endKey).forEach(keys::closeWrite);
              }
              history.add(
                  new Event.RangeDelete(
                      history.measureSince(startNanos), startKey, endKey, outcome));
              return null;
            });
  }

  CompletableFuture<Void> readRows(List<Integer> rowKeys) {
    long startNanos = history.getNanos();
    return table
        .getAll(rowKeys.stream().map(RowFormat::encodeKey).toList(), RowFormat.ALL_VERSIONS)
        .thenAccept(
            rows -> {
              Interval time = history.measureSince(startNanos);
              for (int index = 0; index < rowKeys.size(); index++) {
                int key = rowKeys.get(index);
                RowState state = rows.get(index).map(RowFormat::decodeRow).orElse(RowState.ABSENT);
                keys.setLastValue(key, state.value());
                history.add(
                    new RowOperation(
                        time, key, new Action.Read(state), Outcome.ACKNOWLEDGED, rows.size() > 1));
              }
            });
  }

  CompletableFuture<Void> scanRange(
      int startKey, int endKey, boolean isReverse, int limit, int pageSize) {
    return runScan(new ScanQuery(startKey, endKey, isReverse, limit, pageSize));
  }

  private CompletableFuture<Void> runScan(ScanQuery query) {
    long startNanos = history.getNanos();
    return table
        .scanToList(query.createScan())
        .thenAccept(rows -> recordScan(startNanos, query, rows));
  }

  private CompletableFuture<Void> runMultiScan(List<Integer> rowKeys) {
    List<ScanQuery> queries =
        rowKeys.stream().limit(MAX_SCANS_PER_CALL).map(this::chooseScan).toList();
    long startNanos = history.getNanos();
    return table
        .scanAll(queries.stream().map(ScanQuery::createScan).toList())
        .thenAccept(
            results -> {
              for (int index = 0; index < queries.size(); index++) {
                recordScan(startNanos, queries.get(index), results.get(index));
              }
            });
  }

  private void recordScan(long startNanos, ScanQuery query, List<Row> rows) {
    Interval time = history.measureSince(startNanos);
    List<ScannedRow> scannedRows = RowFormat.decodeRows(rows);
    history.add(
        new Event.RangeScan(
            time, query.startKey, query.endKey, query.isReverse, query.limit, scannedRows));
  }

  private ScanQuery chooseScan(int key) {
    return new ScanQuery(
        Math.max(0, key - random.nextInt(MAX_SCAN_KEYS / 2)),
        Math.min(keys.getKeyCount(), key + 1 + random.nextInt(MAX_SCAN_KEYS / 2)),
        random.nextBoolean(),
        random.nextInt(1, MAX_SCAN_KEYS),
        random.nextInt(1, 12));
  }

  private List<Integer> chooseKeys(Supplier<Integer> keySource) {
    return Stream.generate(keySource).limit(random.nextInt(2, MAX_BATCH_ROWS)).distinct().toList();
  }

  private CompletableFuture<Void> putBatch(List<Integer> candidateKeys) {
    var rowKeys = new ArrayList<Integer>();
    var puts = new ArrayList<Action.Put>();
    var mutations = new ArrayList<RowMutation>();
    for (int key : candidateKeys) {
      if (keys.tryOpenWrite(key)) {
        rowKeys.add(key);
        puts.add(new Action.Put(keys.createUniqueValue()));
        mutations.add(RowFormat.createPut(key, puts.getLast().value()));
      }
    }
    long startNanos = history.getNanos();
    return table
        .mutateBatch(mutations)
        .thenAccept(
            result -> {
              Interval time = history.measureSince(startNanos);
              var failures = new HashMap<Integer, Throwable>();
              result.failures().forEach(row -> failures.put((int) row.index(), row.cause()));
              for (int index = 0; index < rowKeys.size(); index++) {
                recordWrite(time, rowKeys.get(index), puts.get(index), failures.get(index), true);
              }
            });
  }

  /** Deletes no odd key, so a lost or repeated increment stays visible until the audit. */
  private Action chooseWrite(int key) {
    long value = keys.createUniqueValue();
    boolean isDeletable = key % 2 == 0;
    return switch (random.nextInt(10)) {
      case 0 -> isDeletable ? new Action.DeleteRow() : new Action.Increment(value, null);
      case 1 -> new Action.DeleteColumns();
      case 2, 3 -> new Action.CheckAndPut(keys.getLastValue(key), value, null);
      case 4, 5 -> new Action.Increment(value, null);
      case 6 -> new Action.Append(value + ";", null);
      default -> new Action.Put(value);
    };
  }

  /** Returns {@code request} with its result. */
  private CompletableFuture<Action> sendWrite(int key, Action request) {
    byte[] rowKey = RowFormat.encodeKey(key);
    return switch (request) {
      case Action.Put(long value) ->
          table.mutate(RowFormat.createPut(key, value)).thenApply(_ -> request);
      case Action.DeleteRow() -> table.deleteRow(rowKey).thenApply(_ -> request);
      case Action.DeleteColumns() ->
          table.mutate(RowFormat.createColumnDelete(key)).thenApply(_ -> request);
      case Action.CheckAndPut(long expectedValue, long value, _) ->
          table
              .checkAndMutate(
                  RowFormat.createCondition(expectedValue), RowFormat.createPut(key, value))
              .thenApply(isMatch -> new Action.CheckAndPut(expectedValue, value, isMatch));
      case Action.Increment(long amount, _) ->
          table
              .increment(rowKey, RowFormat.DATA_FAMILY, RowFormat.COUNTER, amount)
              .thenApply(sum -> new Action.Increment(amount, sum));
      case Action.Append(String suffix, _) ->
          table
              .append(rowKey, RowFormat.DATA_FAMILY, RowFormat.TEXT, RowFormat.encodeText(suffix))
              .thenApply(text -> new Action.Append(suffix, RowFormat.decodeText(text)));
      case Action.Read _ -> throw new IllegalArgumentException("not a write: " + request);
    };
  }

  private Outcome classifyOutcome(@Nullable Throwable failure, Supplier<String> description) {
    if (failure == null) {
      return Outcome.ACKNOWLEDGED;
    }
    if (!Futures.isTransient(failure)) {
      history.addAnomaly(description.get() + " failed with " + failure);
    }
    return Futures.unwrap(failure) instanceof OutcomeUnknownException
        ? Outcome.UNKNOWN
        : Outcome.REFUSED;
  }

  private void recordWrite(
      Interval time, int key, Action action, @Nullable Throwable failure, boolean isBatched) {
    Outcome outcome = classifyOutcome(failure, () -> action + " on key " + key);
    if (outcome != Outcome.UNKNOWN) {
      keys.closeWrite(key);
    }
    if (action instanceof Action.Put(long value)) {
      keys.setLastValue(key, value);
    }
    history.add(new RowOperation(time, key, action, outcome, isBatched));
  }
}
