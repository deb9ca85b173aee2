package io.regionstore.launcher;

import static io.regionstore.launcher.WarmupCluster.FAMILY;
import static io.regionstore.launcher.WarmupCluster.TABLE;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends writes, gets and scans through the region servers of a {@link WarmupCluster}, beside
 * flushes, compactions, splits and moves. The JIT then compiles the code that reads and writes
 * share for both, and need not discard it when one of them first arrives. See journal/warm-up.md.
 */
final class RequestWarmup {
  private static final int STEP_COUNT = 100;
  private static final int STEPS_PER_SPLIT = 25;
  private static final int MAX_BATCHES_PER_STEP = 8;
  private static final int MAX_ROWS_PER_BATCH = 48;
  private static final int READS_PER_BATCH = 10;
  private static final int REGION_COUNT = 8;
  private static final int SERIES_COUNT = 512;
  private static final int MAX_VALUE_BYTES = 512;

  private final WarmupCluster cluster = new WarmupCluster();
  private final SplittableRandom random;
  private final int[] rowCountsBySeries = new int[SERIES_COUNT];
  private long readRowCount;

  private RequestWarmup(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Runs on the calling thread in a new cluster, and returns the number of rows that were read. */
  static long runRound(int roundIndex) {
    return new RequestWarmup(roundIndex).runSteps(/* hasSeriesIndex= */ roundIndex % 4 != 3);
  }

  private long runSteps(boolean hasSeriesIndex) {
    Retention retention =
        Retention.expireOnAny(Retention.keepVersions(1), Retention.keepFor(Duration.ofDays(1)));
    TableDefinition definition = TableDefinition.create(TABLE).withFamily(FAMILY, retention);
    cluster.await(
        cluster.admin.createTable(
            hasSeriesIndex ? definition.withSeriesPrefixLength(Long.BYTES) : definition,
            IntStream.range(1, REGION_COUNT)
                .mapToObj(index -> createPrefix(index * SERIES_COUNT / REGION_COUNT))
                .toList()));
    CompletableFuture<?> transition = Futures.completedVoid();
    for (int step = 1; step <= STEP_COUNT; step++) {
      if (step % STEPS_PER_SPLIT == STEPS_PER_SPLIT / 2) {
        byte[] splitKey = createPrefix(random.nextInt(SERIES_COUNT));
        transition =
            transition
                .thenCompose(_ -> cluster.admin.splitRegion(TABLE, splitKey))
                .thenCompose(_ -> cluster.moveFirstRegion())
                .thenCompose(_ -> cluster.admin.flushTable(TABLE));
      }
      var requests = new ArrayList<CompletableFuture<Void>>();
      for (int count = random.nextInt(MAX_BATCHES_PER_STEP); count >= 0; count--) {
        requests.add(writeBatch());
        for (int index = 0; index < READS_PER_BATCH; index++) {
          requests.add(readRows().thenAccept(rows -> readRowCount += rows.size()));
        }
      }
      cluster.await(Futures.awaitAll(requests));
    }
    cluster.await(transition.thenCompose(_ -> cluster.admin.compactTable(TABLE)));
    return readRowCount;
  }

  private CompletableFuture<Void> writeBatch() {
    int rowCount = 1 + random.nextInt(MAX_ROWS_PER_BATCH);
    return cluster
        .table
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
    int maxRowCount = 1 + random.nextInt(32);
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          cluster
              .table
              .getAll(Stream.generate(this::chooseKey).limit(random.nextInt(1, 3)).toList())
              .thenApply(rows -> rows.stream().flatMap(Optional::stream).toList());
      case 2 -> cluster.table.scanToList(series.withLimit(maxRowCount));
      case 3, 4 -> cluster.table.scanToList(series.withReverseOrder().withLimit(1));
      default -> cluster.table.scanToList(series.withReverseOrder().withLimit(maxRowCount));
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
