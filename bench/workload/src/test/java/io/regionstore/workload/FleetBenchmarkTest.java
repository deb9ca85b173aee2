package io.regionstore.workload;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.workload.Violations.Kind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FleetBenchmarkTest {
  private static final int BATCH_SIZE = 7;

  private static Map<String, Object> runFleet(InMemoryStore store, String arguments)
      throws InterruptedException {
    String commonArguments =
        "--vehicles 400 --rate 4000 --warmup 0s --clients 2 --batch-size " + BATCH_SIZE;
    FleetOptions options =
        FleetOptions.parseArguments((commonArguments + " " + arguments).split(" "));
    return new FleetBenchmark(store, options, line -> {}).run().getFields();
  }

  private static void assertViolation(InMemoryStore store, Kind expectedKind)
      throws InterruptedException {
    Map<String, Object> report = runFleet(store, "--duration 200ms --no-splits");
    assertThat((long) report.get("violation_count")).isPositive();
    assertThat(report.get("violations").toString()).contains(expectedKind.name());
    assertThat(store.rowsByKey).as("the table is kept after a violation").isNotEmpty();
  }

  @Test
  void passesOnCorrectStoreAndProbesRequestedSplits() throws Exception {
    var store = new InMemoryStore();
    Map<String, Object> report = runFleet(store, "--duration 2s --keep-table");
    assertThat(report)
        .containsEntry("violation_count", 0L)
        .containsEntry("preloaded_row_count", 390L * 12 + 10 * 720)
        .containsEntry("initial_region_count", 48L)
        .containsEntry("audited_row_count", (long) store.rowsByKey.size())
        .containsEntry("split_count", store.listRegions("bench").size() - 48L)
        .containsEntry("requested_split_count", report.get("split_count"))
        .containsEntry("probed_split_count", report.get("split_count"));
    assertThat((double) report.get("split_stall_max_ms")).isPositive();
  }

  @Test
  void measuresStallOfPredictedSplit() throws Exception {
    long stallMillis = 300;
    var store =
        new InMemoryStore() {
          private final AtomicInteger probeWriteCount = new AtomicInteger();
          private final AtomicInteger probedPollCount = new AtomicInteger();

          @Override
          long getRegionSize(int regionId) {
            return regionId == 0 ? 1000 : 0;
          }

          @Override
          public synchronized List<Region> listRegions(String tableName) {
            probedPollCount.addAndGet(probeWriteCount.get() > 1 ? 1 : 0);
            return super.listRegions(tableName);
          }

          @Override
          public synchronized CompletableFuture<?> splitRegion(
              String tableName, Region region, byte[] splitKey) {
            return failedFuture(new IllegalStateException("requests are rejected"));
          }

          // Once two polls have seen the probe running, its next write waits for a split by size.
          @Override
          public CompletableFuture<?> putRows(List<Row> rows) {
            Region parent = super.listRegions("bench").get(0);
            if (rows.size() == 1
                && parent.id().equals("0")
                && Arrays.compareUnsigned(rows.get(0).key(), parent.endKey()) < 0) {
              probeWriteCount.incrementAndGet();
              if (probedPollCount.get() >= 2) {
                Schedule.sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(stallMillis));
                super.splitRegion("bench", parent, TelemetryFormat.encodePrefix(2)).join();
              }
            }
            return super.putRows(rows);
          }
        };
    Map<String, Object> report = runFleet(store, "--duration 4s --max-region-size 1000");
    assertThat(report)
        .containsEntry("size_split_count", 1L)
        .containsEntry("probed_size_split_count", 1L);
    // A lower bound only: the injected stall cannot be shorter on a slow machine.
    assertThat((double) report.get("split_stall_max_ms"))
        .isGreaterThanOrEqualTo((double) stallMillis);
  }

  /**
   * Corrupts the responses of dashboard reads only, so the audit cannot be what finds the fault.
   */
  enum ReadFault {
    STALE(Kind.MISSING_ROW),
    GAP(Kind.MISSING_ROW),
    DOUBLED(Kind.DUPLICATE_ROW),
    REORDERED(Kind.OUT_OF_ORDER),
    CORRUPT(Kind.WRONG_VALUE),
    NEVER_SENT(Kind.UNEXPECTED_ROW);

    final Kind expectedKind;

    ReadFault(Kind expectedKind) {
      this.expectedKind = expectedKind;
    }

    List<Row> alterRows(List<Row> rows) {
      var format = new TelemetryFormat(1);
      Row newestRow = rows.get(0);
      switch (this) {
        case STALE -> rows.remove(0);
        case GAP -> rows.remove(rows.size() / 2);
        case DOUBLED -> rows.add(0, newestRow);
        case REORDERED -> Collections.swap(rows, 0, 1);
        case CORRUPT -> rows.set(0, new Row(newestRow.key(), rows.get(1).values()));
        case NEVER_SENT ->
            rows.add(0, format.createRow(format.decodeKey(newestRow.key()) + 1_000_000));
      }
      return rows;
    }
  }

  @ParameterizedTest
  @EnumSource
  void detectsFaultyRead(ReadFault fault) throws Exception {
    assertViolation(
        new InMemoryStore() {
          @Override
          public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
            return super.scanNewestRows(prefix, limit + 1)
                .thenApply(rows -> fault.alterRows(rows).stream().limit(limit).toList());
          }
        },
        fault.expectedKind);
  }

  @Test
  void detectsOneLostRow() throws Exception {
    var hasLostRow = new AtomicBoolean();
    assertViolation(
        new InMemoryStore() {
          @Override
          public CompletableFuture<?> putRows(List<Row> rows) {
            boolean losesRow = rows.size() == BATCH_SIZE && !hasLostRow.getAndSet(true);
            return super.putRows(losesRow ? rows.subList(1, rows.size()) : rows);
          }
        },
        Kind.MISSING_ROW);
  }

  @Test
  void auditDetectsRowOutsideAllVehicles() throws Exception {
    var store = new InMemoryStore();
    store.putRows(List.of(new TelemetryFormat(1).createRow(Positions.pack(400, 0)))).join();
    assertViolation(store, Kind.UNEXPECTED_ROW);
  }

  @Test
  void acceptsUnknownOutcomesAndCountsThemAsTooSlow() throws Exception {
    var store =
        new InMemoryStore() {
          @Override
          public CompletableFuture<?> putRows(List<Row> rows) {
            return rows.size() != BATCH_SIZE
                ? super.putRows(rows)
                : super.putRows(rows.subList(0, 3))
                    .thenCompose(result -> failedFuture(new TimeoutException()));
          }
        };
    Map<String, Object> report = runFleet(store, "--duration 200ms --no-splits");
    assertThat(report).containsEntry("violation_count", 0L).containsEntry("rows_per_second", 0L);
    assertThat((double) report.get("write_p50_ms")).isGreaterThanOrEqualTo(120_000);
    assertThat((long) report.get("unknown_outcome_row_count")).isPositive();
    assertThat(store.rowsByKey).as("the table is dropped").isEmpty();
  }
}
