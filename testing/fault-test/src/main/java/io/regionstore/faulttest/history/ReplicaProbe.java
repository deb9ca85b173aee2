package io.regionstore.faulttest.history;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Records the rows of a replica of the workload's table, and splits, merges and moves its regions.
 */
final class ReplicaProbe {
  private static final int SCAN_KEY_COUNT = 10;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Environment environment;
  private final AsyncAdmin admin;
  private final AsyncTable replica;
  private final KeySpace keys;
  private final History history;

  ReplicaProbe(
      Environment environment,
      RegionStoreClient client,
      String replicaName,
      KeySpace keys,
      History history) {
    this.environment = environment;
    this.admin = client.getAsyncAdmin();
    this.replica = client.getAsyncTable(replicaName);
    this.keys = keys;
    this.history = history;
  }

  CompletableFuture<Void> readRows() {
    int startKey = keys.chooseKey(environment.getRandom());
    int endKey = Math.min(keys.getKeyCount(), startKey + SCAN_KEY_COUNT);
    long startNanos = history.getNanos();
    return scanRows(replica, startKey, endKey)
        .thenAccept(
            rows -> {
              var statesByKey = new HashMap<Integer, RowState>();
              rows.forEach(row -> statesByKey.put(row.key(), row.state()));
              for (int key = startKey; key < endKey; key++) {
                history.add(
                    new Event.ReplicaRow(
                        history.measureSince(startNanos),
                        key,
                        statesByKey.getOrDefault(key, RowState.ABSENT)));
              }
            });
  }

  /** A change that another one has overtaken fails, which is no anomaly. */
  CompletableFuture<Void> changeLayout() {
    RandomGenerator random = environment.getRandom();
    return Futures.awaitEnd(
        admin
            .listRegions(replica.getName())
            .thenCompose(
                regions -> {
                  int index = random.nextInt(regions.size());
                  return switch (random.nextInt(3)) {
                    case 0 ->
                        admin.splitRegion(
                            replica.getName(), RowFormat.encodeKey(keys.chooseKey(random)));
                    case 1 ->
                        admin.moveRegion(
                            regions.get(index).id(),
                            regions.get(random.nextInt(regions.size())).serverName());
                    default ->
                        index == 0
                            ? admin.flushTable(replica.getName())
                            : admin.mergeRegions(
                                regions.get(index - 1).id(), regions.get(index).id());
                  };
                }));
  }

  /** Waits until the replica equals {@code source}, which no longer changes. */
  CompletableFuture<Void> auditReplica(AsyncTable source) {
    long startNanos = history.getNanos();
    return scanRows(source, 0, keys.getKeyCount())
        .thenCompose(expectedRows -> awaitRows(expectedRows, startNanos));
  }

  private CompletableFuture<Void> awaitRows(List<Event.ScannedRow> expectedRows, long startNanos) {
    return scanRows(replica, 0, keys.getKeyCount())
        .thenCompose(
            rows -> {
              if (rows.equals(expectedRows)) {
                return Futures.completedVoid();
              }
              if (history.getNanos() - startNanos < CONVERGENCE_TIMEOUT.toNanos()) {
                return Futures.sleep(environment.getEventLoop(), POLL_INTERVAL)
                    .thenCompose(_ -> awaitRows(expectedRows, startNanos));
              }
              history.addAnomaly(
                  "after %s the replica lacks %s, and has %s"
                      .formatted(
                          CONVERGENCE_TIMEOUT,
                          listSomeOthers(expectedRows, rows),
                          listSomeOthers(rows, expectedRows)));
              return Futures.completedVoid();
            });
  }

  private static List<Event.ScannedRow> listSomeOthers(
      List<Event.ScannedRow> rows, List<Event.ScannedRow> excludedRows) {
    return rows.stream()
        .filter(Predicate.not(Set.copyOf(excludedRows)::contains))
        .limit(3)
        .toList();
  }

  private static CompletableFuture<List<Event.ScannedRow>> scanRows(
      AsyncTable table, int startKey, int endKey) {
    return table
        .scanToList(
            Scan.forRange(RowFormat.encodeKey(startKey), RowFormat.encodeKey(endKey))
                .withSelection(RowFormat.ALL_VERSIONS))
        .thenApply(RowFormat::decodeRows);
  }
}
