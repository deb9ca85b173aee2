package io.regionstore.faulttest.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one table with random operations, splits, merges and moves, and records them in a {@link
 * History}.
 *
 * <p>It uses only event loops and the asynchronous client, so it also runs in a simulation. All
 * environments that it is given must run on one thread, on which its methods are called too. The
 * table must be empty at the start.
 */
public final class Workload {
  /** Follows {@link Options#tableName} in the name of {@link #defineExpiryTable}. */
  public static final String EXPIRY_TABLE_SUFFIX = "-expiry";

  private static final int LOOPS_PER_CLIENT = 2;
  private static final int AUDIT_PAGE_SIZE = 500;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration SETTLING_TIMEOUT = HistoryChecker.MAX_SETTLING_TIME.multipliedBy(2);

  /**
   * The shape of the load.
   *
   * @param keyCount the number of row keys that no range delete covers. Range deletes get a further
   *     eighth
   * @param operationInterval the mean delay between a result and the same loop's next operation
   * @param splitInterval the mean delay between requested splits. Merges and moves are each a third
   *     as frequent
   */
  public record Options(
      String tableName, int keyCount, Duration operationInterval, Duration splitInterval) {}

  private final Options options;
  private final History history;
  private final KeySpace keys;
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private @Nullable RecordingConsumer consumer;
  private @Nullable ReplicaProbe replicaProbe;
  private boolean isStopped;
  private int settlingCount;

  public Workload(Options options, History history) {
    this.options = options;
    this.history = history;
    this.keys = new KeySpace(options.keyCount() + options.keyCount() / 8);
  }

  /** Returns the definition of the table, which the caller creates. */
  public TableDefinition defineTable() {
    return RowFormat.defineTable(options.tableName());
  }

  /** Starts row operations, scans and range deletes through {@code client}. */
  public void startClient(Environment environment, RegionStoreClient client) {
    RecordingTable table = createTable(environment, client);
    for (int index = 0; index < LOOPS_PER_CLIENT; index++) {
      startLoop(environment, options.operationInterval(), table::runRandomOperation);
    }
    startLoop(
        environment,
        options.splitInterval().multipliedBy(3),
        () -> table.deleteRandomRange(options.keyCount()));
  }

  /**
   * Starts to consume the table's change stream, which {@link #auditTable} then reads to its end.
   */
  public CompletableFuture<Void> startConsumer(Environment environment, RegionStoreClient client) {
    AsyncTable table = client.getAsyncTable(options.tableName());
    return table
        .getOldestChangeToken(new byte[0], new byte[0])
        .thenAccept(
            token -> {
              consumer =
                  new RecordingConsumer(
                      table, token, environment.getRandom(), keys.getKeyCount(), history);
              startLoop(environment, options.operationInterval(), consumer::readBatch);
            });
  }

  /**
   * Starts to read and reshape a replica of the table, which {@link #auditTable} then compares with
   * it. The checker needs the changes of {@link #startConsumer}.
   */
  public void startReplicaChecks(
      Environment environment, RegionStoreClient client, String replicaName) {
    replicaProbe = new ReplicaProbe(environment, client, replicaName, keys, history);
    startLoop(environment, options.operationInterval(), replicaProbe::readRows);
    ReplicaProbe probe = replicaProbe;
    startLoop(
        environment,
        options.splitInterval().multipliedBy(2),
        () -> runUnlessSettling(probe::changeLayout));
  }

  /** Starts splits, merges, moves, flushes, compactions and checks through {@code client}. */
  public void startAdmin(Environment environment, RegionStoreClient client) {
    RecordingAdmin admin = createAdmin(environment, client);
    Duration interval = options.splitInterval();
    startLoop(environment, interval, () -> runUnlessSettling(admin::splitRandomRegion));
    startLoop(
        environment, interval.multipliedBy(3), () -> runUnlessSettling(admin::moveRandomRegion));
    startLoop(
        environment, interval.multipliedBy(3), () -> runUnlessSettling(admin::mergeRandomRegions));
    startLoop(environment, interval.multipliedBy(10), admin::checkCluster);
    startLoop(environment, interval.multipliedBy(50), admin::flushOrCompact);
  }

  /**
   * Starts snapshots, clones and undrops through {@code client}. They are removed on {@link #stop},
   * if the cluster responds.
   */
  public void startSnapshots(
      Environment environment, RegionStoreClient client, Duration meanDelay) {
    var probe = new SnapshotProbe(environment, client, options.tableName(), keys, history);
    startLoop(environment, meanDelay, () -> runUnlessSettling(probe::checkSnapshot));
    loops.add(loops.getLast().thenCompose(_ -> Futures.awaitEnd(probe.removeClonesAndSnapshots())));
  }

  /**
   * Returns the definition of the table of {@link #startExpiryChecks}, which the caller creates.
   */
  public TableDefinition defineExpiryTable() {
    return ExpiryProbe.defineTable(options.tableName() + EXPIRY_TABLE_SUFFIX);
  }

  /** Starts to check expiry and server-assigned timestamps through {@code client}. */
  public void startExpiryChecks(Environment environment, RegionStoreClient client) {
    var probe =
        new ExpiryProbe(environment, client.getAsyncTable(defineExpiryTable().name()), history);
    startLoop(environment, EXPIRY_CHECK_INTERVAL, probe::checkExpiry);
  }

  /**
   * Requests no split, merge or move until all regions are online and the split journal is empty,
   * and records how long that took. Call it when all faults have been undone.
   *
   * @return whether the cluster settled
   */
  public CompletableFuture<Boolean> awaitSettled(
      Environment environment, RegionStoreClient client) {
    long startNanos = history.getNanos();
    settlingCount++;
    return pollSettled(environment, createAdmin(environment, client), startNanos)
        .thenApply(
            isSettled -> {
              settlingCount--;
              history.add(new Event.Settling(history.measureSince(startNanos), isSettled));
              return isSettled;
            });
  }

  /** Completes when every outstanding operation has been recorded. */
  public CompletableFuture<Void> stop() {
    isStopped = true;
    return Futures.awaitAll(loops);
  }

  /** Scans the whole table in both directions, and lists and checks its regions. */
  public CompletableFuture<Void> auditTable(Environment environment, RegionStoreClient client) {
    RecordingTable table = createTable(environment, client);
    int keyCount = keys.getKeyCount();
    return table
        .scanRange(0, keyCount, false, Integer.MAX_VALUE, AUDIT_PAGE_SIZE)
        .thenCompose(_ -> table.scanRange(0, keyCount, true, Integer.MAX_VALUE, AUDIT_PAGE_SIZE))
        .thenCompose(_ -> consumer == null ? Futures.completedVoid() : consumer.auditStream())
        .thenCompose(
            _ ->
                replicaProbe == null
                    ? Futures.completedVoid()
                    : replicaProbe.auditReplica(client.getAsyncTable(options.tableName())))
        .thenCompose(_ -> createAdmin(environment, client).checkSettled())
        .handle(
            (_, failure) -> {
              if (failure != null) {
                history.addAnomaly("the audit failed with " + Futures.unwrap(failure));
              }
              return null;
            });
  }

  private CompletableFuture<Boolean> pollSettled(
      Environment environment, RecordingAdmin admin, long startNanos) {
    return admin
        .checkSettled()
        .exceptionally(_ -> false)
        .thenCompose(
            isSettled ->
                isSettled || history.getNanos() - startNanos > SETTLING_TIMEOUT.toNanos()
                    ? completedFuture(isSettled)
                    : Futures.sleep(environment.getEventLoop(), POLL_INTERVAL)
                        .thenCompose(_ -> pollSettled(environment, admin, startNanos)));
  }

  private CompletableFuture<Void> runUnlessSettling(Supplier<CompletableFuture<Void>> step) {
    return settlingCount > 0 ? Futures.completedVoid() : step.get();
  }

  private void startLoop(
      Environment environment, Duration meanDelay, Supplier<CompletableFuture<?>> step) {
    var loop = new CompletableFuture<Void>();
    loops.add(loop);
    environment.getEventLoop().execute(() -> runLoop(environment, meanDelay, step, loop));
  }

  private void runLoop(
      Environment environment,
      Duration meanDelay,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> loop) {
    if (isStopped) {
      loop.complete(null);
      return;
    }
    Runnable scheduleNextStep =
        () ->
            environment
                .getEventLoop()
                .schedule(
                    Duration.ofNanos(environment.getRandom().nextLong(2 * meanDelay.toNanos() + 1)),
                    () -> runLoop(environment, meanDelay, step, loop));
    Futures.handleOutcome(
        step.get(),
        _ -> scheduleNextStep.run(),
        failure -> {
          if (!Futures.isTransient(failure)) {
            history.addAnomaly("an operation failed with " + failure);
          }
          scheduleNextStep.run();
        });
  }

  private RecordingTable createTable(Environment environment, RegionStoreClient client) {
    return new RecordingTable(
        client.getAsyncTable(options.tableName()), environment.getRandom(), keys, history);
  }

  private RecordingAdmin createAdmin(Environment environment, RegionStoreClient client) {
    return new RecordingAdmin(environment, client, options.tableName(), keys, history);
  }
}
