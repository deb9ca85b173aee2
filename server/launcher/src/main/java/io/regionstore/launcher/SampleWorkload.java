package io.regionstore.launcher;

import static io.regionstore.launcher.WarmupCluster.FAMILY;
import static io.regionstore.launcher.WarmupCluster.TABLE;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends writes, gets and scans to a new table, beside flushes, compactions, splits and moves. The
 * JIT then compiles the code that reads and writes share for both, and need not discard it when one
 * of them first arrives. See journal/decisions/warm-up.md.
 */
final class SampleWorkload {
  private static final int SIMULATED_STEP_COUNT = 100;
  private static final int STEPS_PER_SPLIT = 25;
  private static final int MAX_BATCHES_PER_STEP = 8;
  private static final int MAX_ROWS_PER_BATCH = 48;
  private static final int READS_PER_BATCH = 10;
  private static final int REGION_COUNT = 8;
  private static final int SERIES_COUNT = 512;
  private static final int MAX_VALUE_BYTES = 512;

  private final AsyncAdmin admin;
  private final AsyncTable table;
  private final Consumer<CompletableFuture<?>> waiter;
  private final SplittableRandom random;
  private final int[] rowCountsBySeries = new int[SERIES_COUNT];
  private final LongAdder readRowCount = new LongAdder();

  /** {@code waiter} returns once its future has completed, or throws its failure. */
  SampleWorkload(
      AsyncAdmin admin, AsyncTable table, Consumer<CompletableFuture<?>> waiter, long seed) {
    this.admin = admin;
    this.table = table;
    this.waiter = waiter;
    random = new SplittableRandom(seed);
  }

  /** Runs in a new {@link WarmupCluster}, and returns the number of rows that were read. */
  static long runSimulatedRound(int roundIndex) {
    var cluster = new WarmupCluster();
    var workload = new SampleWorkload(cluster.admin, cluster.table, cluster::await, roundIndex);
    workload.createTable(/* hasSeriesIndex= */ roundIndex % 4 != 3);
    return workload.runSteps(SIMULATED_STEP_COUNT, cluster::moveFirstRegion);
  }

  void createTable(boolean hasSeriesIndex) {
    Retention retention =
        Retention.expireOnAny(Retention.keepVersions(1), Retention.keepFor(Duration.ofDays(1)));
    TableDefinition definition = TableDefinition.create(TABLE).withFamily(FAMILY, retention);
    waiter.accept(
        admin.createTable(
            hasSeriesIndex ? definition.withSeriesPrefixLength(Long.BYTES) : definition,
            IntStream.range(1, REGION_COUNT)
                .mapToObj(index -> createPrefix(index * SERIES_COUNT / REGION_COUNT))
                .toList()));
  }

  /** Returns the number of rows that have been read so far. */
  long runSteps(int stepCount, Supplier<CompletableFuture<?>> regionMover) {
    CompletableFuture<?> transition = Futures.completedVoid();
    for (int step = 1; step <= stepCount; step++) {
      if (step % STEPS_PER_SPLIT == STEPS_PER_SPLIT / 2) {
        byte[] splitKey = createPrefix(random.nextInt(SERIES_COUNT));
        transition =
            transition
                .thenCompose(_ -> admin.splitRegion(TABLE, splitKey))
                .thenCompose(_ -> regionMover.get())
                .thenCompose(_ -> admin.flushTable(TABLE));
      }
      waiter.accept(sendRequests(1 + random.nextInt(MAX_BATCHES_PER_STEP)));
    }
    waiter.accept(transition.thenCompose(_ -> admin.compactTable(TABLE)));
    return readRowCount.sum();
  }

  /** Sends {@code batchCount} batches with their reads, all at once. */
  CompletableFuture<Void> sendRequests(int batchCount) {
    var requests = new ArrayList<CompletableFuture<Void>>();
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      requests.add(writeBatch());
      for (int index = 0; index < READS_PER_BATCH; index++) {
        requests.add(readRows().thenAccept(rows -> readRowCount.add(rows.size())));
      }
    }
    return Futures.awaitAll(requests);
  }

  private CompletableFuture<Void> writeBatch() {
    int rowCount = 1 + random.nextInt(MAX_ROWS_PER_BATCH);
    return table
        .mutateBatch(Stream.generate(this::createMutation).limit(rowCount).toList())
        .thenAccept(BatchResult::throwIfFailed);
  }

  /** Most rows extend a series, and have one cell. */
  private RowMutation createMutation() {
    int series = random.nextInt(SERIES_COUNT);
    RowMutation mutation =
        RowMutation.create(
            random.nextInt(16) == 0 ? chooseKey() : createKey(series, rowCountsBySeries[series]++));
    int cellCount = random.nextInt(16) == 0 ? 3 : 1;
    for (byte qualifier = 0; qualifier < cellCount; qualifier++) {
      byte[] value = new byte[random.nextInt(MAX_VALUE_BYTES)];
      for (int index = 0; index < value.length / 3; index++) {
        value[index] = (byte) random.nextInt(16);
      }
      mutation.setCell(FAMILY, new byte[] {qualifier}, value);
    }
    return mutation;
  }

  private CompletableFuture<List<Row>> readRows() {
    Scan series = Scan.forPrefix(createPrefix(random.nextInt(SERIES_COUNT)));
    int maxRowCount = 1 + random.nextInt(random.nextInt(32) == 0 ? 1_000 : 32);
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          table
              .getAll(Stream.generate(this::chooseKey).limit(random.nextInt(1, 3)).toList())
              .thenApply(rows -> rows.stream().flatMap(Optional::stream).toList());
      case 2 -> table.scanToList(series.withLimit(maxRowCount));
      case 3, 4 -> table.scanToList(series.withReverseOrder().withLimit(1));
      default -> table.scanToList(series.withReverseOrder().withLimit(maxRowCount));
    };
  }

  /** Returns the key of a row that has been written, or of the next one in its series. */
  private byte[] chooseKey() {
    int series = random.nextInt(SERIES_COUNT);
    return createKey(series, random.nextInt(rowCountsBySeries[series] + 1));
  }

  private static byte[] createPrefix(int series) {
    return ByteBuffer.allocate(Long.BYTES).putLong(series).array();
  }

  private static byte[] createKey(int series, int rowIndex) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(series).putLong(5_000L * rowIndex).array();
  }
}
