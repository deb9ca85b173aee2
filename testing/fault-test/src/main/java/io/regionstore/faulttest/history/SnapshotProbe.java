package io.regionstore.faulttest.history;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Takes a snapshot of the workload's table, and later records the rows of its clone. It then drops
 * that clone under writes, and requires that an undrop restores every acknowledged one.
 */
final class SnapshotProbe {
  private static final int MAX_SCANNED_KEY_COUNT = 1_000;

  /**
   * Lets compactions replace the snapshot's files in the table, and the garbage collector delete
   * files.
   */
  private static final Duration MAX_CLONE_DELAY = Duration.ofSeconds(4);

  private static final byte[] COUNTER_KEY = RowFormat.encodeText("counter");

  private final Environment environment;
  private final RegionStoreClient client;
  private final AsyncAdmin admin;
  private final String tableName;
  private final String namePrefix;
  private final KeySpace keys;
  private final History history;

  SnapshotProbe(
      Environment environment,
      RegionStoreClient client,
      String tableName,
      KeySpace keys,
      History history) {
    this.environment = environment;
    this.client = client;
    this.admin = client.getAsyncAdmin();
    this.tableName = tableName;
    this.namePrefix = tableName + "-snapshot-";
    this.keys = keys;
    this.history = history;
  }

  /** A snapshot and its clone share a name that is never used again. */
  CompletableFuture<Void> checkSnapshot() {
    String name = namePrefix + Long.toHexString(environment.getRandom().nextLong());
    long startNanos = history.getNanos();
    return admin
        .createSnapshot(tableName, name)
        .thenCompose(_ -> scanClone(name, history.measureSince(startNanos)))
        .thenCompose(_ -> checkUndrop(name))
        .thenCompose(_ -> removeClonesAndSnapshots());
  }

  /** Also removes what failed checks have left. */
  CompletableFuture<Void> removeClonesAndSnapshots() {
    return admin
        .listTables()
        .thenCompose(
            tables ->
                Futures.awaitAll(
                    tables.stream()
                        .map(TableDefinition::name)
                        .filter(name -> name.startsWith(namePrefix))
                        .map(name -> ignoreNotFound(admin.dropTable(name, UndoMode.PURGE)))
                        .toList()))
        .thenCompose(_ -> admin.listSnapshots())
        .thenCompose(
            snapshots ->
                Futures.awaitAll(
                    snapshots.stream()
                        .filter(
                            snapshot ->
                                snapshot.name().startsWith(namePrefix)
                                    || snapshot.tableName().startsWith(namePrefix))
                        .map(snapshot -> ignoreNotFound(admin.dropSnapshot(snapshot.name())))
                        .toList()));
  }

  private CompletableFuture<Void> scanClone(String name, Event.Interval creationTime) {
    RandomGenerator random = environment.getRandom();
    int startKey = Math.max(0, keys.chooseKey(random) - MAX_SCANNED_KEY_COUNT / 2);
    int endKey = Math.min(keys.getKeyCount(), startKey + MAX_SCANNED_KEY_COUNT);
    Scan scan =
        Scan.forRange(RowFormat.encodeKey(startKey), RowFormat.encodeKey(endKey))
            .withSelection(RowFormat.ALL_VERSIONS);
    return Futures.sleep(
            environment.getEventLoop(),
            Duration.ofNanos(random.nextLong(MAX_CLONE_DELAY.toNanos())))
        .thenCompose(_ -> admin.cloneSnapshot(name, name))
        .thenCompose(_ -> client.getAsyncTable(name).scanToList(scan))
        .thenAccept(
            rows ->
                history.add(
                    new Event.SnapshotScan(
                        history.measureSince(creationTime.startNanos()),
                        new Event.RangeScan(
                            creationTime,
                            startKey,
                            endKey,
                            /* isReverse= */ false,
                            Integer.MAX_VALUE,
                            RowFormat.decodeRows(rows)))));
  }

  /** Returns the last acknowledged value of the counter, once the drop has succeeded. */
  private CompletableFuture<Long> dropUnderWrites(String name) {
    var acknowledgedCount = new AtomicLong();
    CompletableFuture<Void> drop = admin.dropTable(name);
    return Futures.awaitEnd(
            AsyncLoops.repeatWhile(
                environment.getEventLoop(),
                () -> !drop.isDone(),
                () -> incrementCounter(name).thenAccept(acknowledgedCount::set)))
        .thenCompose(_ -> drop)
        .thenApply(_ -> acknowledgedCount.get());
  }

  private CompletableFuture<Long> incrementCounter(String name) {
    return client
        .getAsyncTable(name)
        .increment(COUNTER_KEY, RowFormat.DATA_FAMILY, RowFormat.COUNTER, 1);
  }

  /** {@link UndoRules} decides whether the undo snapshot may be gone. */
  private CompletableFuture<Void> checkUndrop(String name) {
    long startNanos = history.getNanos();
    return dropUnderWrites(name)
        .thenCompose(
            acknowledgedCount ->
                ignoreNotFound(
                    admin
                        .undropTable(name)
                        .whenComplete(
                            (_, failure) -> {
                              if (failure != null
                                  && StoreException.getCode(failure) == ErrorCode.NOT_FOUND) {
                                history.add(
                                    new Event.MissingUndoSnapshot(
                                        history.measureSince(startNanos), name));
                              }
                            })
                        .thenCompose(_ -> checkCounter(name, acknowledgedCount))));
  }

  private CompletableFuture<Void> checkCounter(String name, long acknowledgedCount) {
    return incrementCounter(name)
        .thenAccept(
            count -> {
              if (count <= acknowledgedCount) {
                history.addAnomaly(
                    "the undrop of table %s restored %d of %d acknowledged increments"
                        .formatted(name, count - 1, acknowledgedCount));
              }
            });
  }

  private static CompletableFuture<Void> ignoreNotFound(CompletableFuture<Void> call) {
    return call.exceptionallyCompose(
        failure ->
            StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                ? Futures.completedVoid()
                : call);
  }
}
