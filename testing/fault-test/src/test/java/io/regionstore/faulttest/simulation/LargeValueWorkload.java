package io.regionstore.faulttest.simulation;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.history.History;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One client's batches of large values, which often name a key twice. They reach what the history's
 * small rows do not: log batches that another thread compresses, and store files that a file server
 * recycles. A wrong read is added to the history as an anomaly.
 */
final class LargeValueWorkload {
  static final TableDefinition TABLE =
      TableDefinition.create("large-values").withFamily("f", new Retention.MaxVersions(1));

  private static final int KEY_COUNT = 4;
  private static final int MAX_BATCH_ROWS = 4;
  private static final int MIN_VALUE_BYTES = 50 << 10;
  private static final int MAX_VALUE_BYTES = 500 << 10;
  private static final int MAX_DELAY_MILLIS = 800;
  private static final long NO_VERSION = 0;

  /** The versions that a read of one key may return. */
  private static final class RowModel {
    final String key;
    final Set<Long> unknownVersions = new HashSet<>();
    long acknowledgedVersion = NO_VERSION;

    RowModel(String key) {
      this.key = key;
    }
  }

  private record Write(RowModel row, long version) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final AsyncTable table;
  private final History history;
  private final List<RowModel> rows;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private long lastVersion;
  private boolean isStopped;

  /** No other client may write the keys that start with {@code keyPrefix}. */
  LargeValueWorkload(Simulation simulation, AsyncTable table, String keyPrefix, History history) {
    this.simulation = simulation;
    this.random = simulation.getRandom();
    this.table = table;
    this.history = history;
    this.rows = IntStream.range(0, KEY_COUNT).mapToObj(i -> new RowModel(keyPrefix + i)).toList();
  }

  /** Writes a batch and reads a row, again and again until {@link #stop}. */
  void runLoop() {
    if (isStopped) {
      end.complete(null);
      return;
    }
    Runnable scheduleNextStep =
        () ->
            simulation.schedule(Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)), this::runLoop);
    Futures.handleOutcome(
        writeBatch().thenCompose(_ -> checkRow(chooseRow())),
        _ -> scheduleNextStep.run(),
        failure -> {
          checkIsTransient(failure);
          scheduleNextStep.run();
        });
  }

  /** Completes when no operation is outstanding. */
  CompletableFuture<Void> stop() {
    isStopped = true;
    return end;
  }

  CompletableFuture<Void> auditRows() {
    return Futures.awaitAll(rows.stream().map(this::checkRow).toList());
  }

  private CompletableFuture<Void> writeBatch() {
    List<Write> writes = new ArrayList<>();
    for (int remaining = random.nextInt(MAX_BATCH_ROWS); remaining >= 0; remaining--) {
      writes.add(new Write(chooseRow(), ++lastVersion));
    }
    List<RowMutation> mutations =
        writes.stream()
            .map(
                write ->
                    RowMutation.create(write.row.key).setCell("f", "q", createValue(write.version)))
            .toList();
    return table.mutateBatch(mutations).thenAccept(result -> recordOutcomes(writes, result));
  }

  private void recordOutcomes(List<Write> writes, BatchResult result) {
    Map<Long, Throwable> failuresByIndex = new HashMap<>();
    result.failures().forEach(row -> failuresByIndex.put(row.index(), row.cause()));
    failuresByIndex.values().forEach(this::checkIsTransient);
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      Throwable failure = failuresByIndex.get((long) index);
      if (failure == null) {
        write.row.acknowledgedVersion = write.version;
      } else if (failure instanceof OutcomeUnknownException) {
        write.row.unknownVersions.add(write.version);
      }
    }
  }

  private CompletableFuture<Void> checkRow(RowModel row) {
    return table
        .get(row.key)
        .thenAccept(
            stored ->
                checkValue(
                    row, stored.map(it -> it.getCells().getFirst().value()).orElse(new byte[0])));
  }

  private void checkValue(RowModel row, byte[] value) {
    long version = value.length == 0 ? NO_VERSION : ByteBuffer.wrap(value).getLong();
    if (version != row.acknowledgedVersion && !row.unknownVersions.contains(version)) {
      history.addAnomaly(
          "key=%s has version=%d, expected %d or one of %s"
              .formatted(row.key, version, row.acknowledgedVersion, row.unknownVersions));
    } else if (version != NO_VERSION && !Arrays.equals(value, createValue(version))) {
      history.addAnomaly("key=%s has wrong bytes in version=%d".formatted(row.key, version));
    }
  }

  private void checkIsTransient(Throwable failure) {
    if (!Futures.isTransient(failure)) {
      history.addAnomaly("an operation on a large value failed with " + failure);
    }
  }

  private RowModel chooseRow() {
    return rows.get(random.nextInt(rows.size()));
  }

  /** Returns {@code version}, random bytes, and a quarter of zeros for the log to compress. */
  private static byte[] createValue(long version) {
    var source = new SplittableRandom(version);
    byte[] randomBytes = new byte[source.nextInt(MIN_VALUE_BYTES, MAX_VALUE_BYTES) * 3 / 4];
    source.nextBytes(randomBytes);
    ByteBuffer.wrap(randomBytes).putLong(version);
    return Arrays.copyOf(randomBytes, randomBytes.length * 4 / 3);
  }
}
