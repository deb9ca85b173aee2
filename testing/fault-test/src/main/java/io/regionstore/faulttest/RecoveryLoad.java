package io.regionstore.faulttest;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An open loop of batched writes, and one probe per region that writes and reads a row in turn.
 * Both run on their event loops until those are closed. Thread-safe.
 */
final class RecoveryLoad {
  static final String TABLE_NAME = "recovery";

  private static final String FAMILY = "data";
  private static final int REGION_COUNT = 48;
  private static final int KEYS_PER_REGION = 8_000;
  private static final int BATCH_ROW_COUNT = 50;
  private static final int VALUE_BYTES = 420;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(1);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

  /**
   * The time for which a probe waited, and when that ended, for comparison with the servers' logs.
   */
  record Stall(Duration duration, Instant endTime) {
    static final Stall NONE = new Stall(Duration.ZERO, Instant.EPOCH);
  }

  private final AtomicLong writtenRowCount = new AtomicLong();
  private final AtomicReference<Stall> longestStall = new AtomicReference<>(Stall.NONE);
  private final List<AtomicLong> lastSuccessNanos = new ArrayList<>();
  private final AtomicLong splitCount = new AtomicLong();
  private final AsyncAdmin admin;
  private final boolean hasAgeLimit;

  /** Creates the table, and starts the load on one runtime and the probes on the other. */
  RecoveryLoad(
      ClientRuntime loadRuntime,
      ClientRuntime probeRuntime,
      int rowsPerSecond,
      Retention retention) {
    List<byte[]> splitKeys =
        IntStream.range(1, REGION_COUNT).mapToObj(region -> createKey(region, "")).toList();
    loadRuntime
        .getAdmin()
        .createTable(TableDefinition.create(TABLE_NAME).withFamily(FAMILY, retention), splitKeys);
    hasAgeLimit = retention instanceof Retention.MaxAge;
    admin = loadRuntime.createClient().getAsyncAdmin();
    Environment environment = loadRuntime.getEnvironment();
    AsyncTable table = loadRuntime.createClient().getAsyncTable(TABLE_NAME);
    environment
        .getEventLoop()
        .execute(() -> sendDueBatches(environment, table, rowsPerSecond, System.nanoTime()));
    AsyncTable probeTable = probeRuntime.createClient().getAsyncTable(TABLE_NAME);
    for (int region = 0; region < REGION_COUNT; region++) {
      lastSuccessNanos.add(new AtomicLong(System.nanoTime()));
      runProbe(
          probeRuntime.getEnvironment().getEventLoop(),
          probeTable,
          createKey(region, ""),
          lastSuccessNanos.getLast());
    }
  }

  long getWrittenRowCount() {
    return writtenRowCount.get();
  }

  /** Returns whether every probe has succeeded since {@code nanos}. */
  boolean isServingSince(long nanos) {
    return lastSuccessNanos.stream().allMatch(success -> success.get() - nanos > 0);
  }

  /** Returns the longest stall of a probe that has ended since the last call. */
  Stall takeLongestStall() {
    return longestStall.getAndSet(Stall.NONE);
  }

  /** Splits a region that holds a probe's row. The keys descend towards that row. */
  void requestSplit() {
    long count = splitCount.incrementAndGet();
    byte[] key = createKey((int) (count % REGION_COUNT), "#" + (9_999_999 - count));
    Futures.logFailure(admin.splitRegion(TABLE_NAME, key), "a split");
  }

  private void runProbe(EventLoop loop, AsyncTable table, byte[] key, AtomicLong successNanos) {
    Futures.handleOutcome(
        table.mutate(createPut(key, key, key)).thenCompose(_ -> table.get(key)),
        _ -> {
          long nowNanos = System.nanoTime();
          longestStall.accumulateAndGet(
              new Stall(
                  Duration.ofNanos(nowNanos - successNanos.get()).minus(PROBE_INTERVAL),
                  Instant.ofEpochMilli(System.currentTimeMillis())),
              BinaryOperator.maxBy(Comparator.comparing(Stall::duration)));
          successNanos.set(nowNanos);
          loop.schedule(PROBE_INTERVAL, () -> runProbe(loop, table, key, successNanos));
        },
        _ -> loop.schedule(PROBE_INTERVAL, () -> runProbe(loop, table, key, successNanos)));
  }

  private void sendDueBatches(
      Environment environment, AsyncTable table, int rowsPerSecond, long firstDueNanos) {
    long dueNanos = firstDueNanos;
    for (long nowNanos = System.nanoTime(); dueNanos - nowNanos <= 0; ) {
      List<RowMutation> batch =
          Stream.generate(() -> createRow(environment.getRandom())).limit(BATCH_ROW_COUNT).toList();
      Futures.logFailure(
          table
              .mutateBatch(batch)
              .thenAccept(
                  result ->
                      writtenRowCount.addAndGet(result.rowCount() - result.failures().size())),
          "a batch");
      dueNanos += BATCH_ROW_COUNT * 1_000_000_000L / rowsPerSecond;
    }
    long nextDueNanos = dueNanos;
    environment
        .getEventLoop()
        .schedule(
            BATCH_INTERVAL, () -> sendDueBatches(environment, table, rowsPerSecond, nextDueNanos));
  }

  /** A third of the value is random, so that it compresses about 3:1. */
  private RowMutation createRow(RandomGenerator random) {
    byte[] randomBytes = new byte[VALUE_BYTES / 3];
    random.nextBytes(randomBytes);
    return createPut(
        createKey(random.nextInt(REGION_COUNT), "-" + random.nextInt(KEYS_PER_REGION)),
        "value".getBytes(StandardCharsets.US_ASCII),
        Arrays.copyOf(randomBytes, VALUE_BYTES));
  }

  /**
   * Assigned timestamps stay ahead after a clock jump, so a cell that must expire gets an explicit
   * one.
   */
  private RowMutation createPut(byte[] key, byte[] qualifier, byte[] value) {
    RowMutation mutation = RowMutation.create(key);
    return hasAgeLimit
        ? mutation.setCell(FAMILY, qualifier, 1_000 * System.currentTimeMillis(), value)
        : mutation.setCell(FAMILY, qualifier, value);
  }

  private static byte[] createKey(int region, String suffix) {
    return ((100 + region) + suffix).getBytes(StandardCharsets.US_ASCII);
  }
}
