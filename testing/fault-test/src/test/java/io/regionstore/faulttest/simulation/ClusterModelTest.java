package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a series table with an in-memory model, across changes to its retention rule, rejections
 * at the row size limit, range deletes, splits, merges, concurrent moves and log replays.
 */
class ClusterModelTest {
  private static final int OPERATION_COUNT = 400;
  private static final int SERIES_COUNT = 4;
  private static final int MAX_ROW_BYTES = 2 << 10;

  /** An upper bound on what a cell's encoding adds to its value. */
  private static final int CELL_OVERHEAD_BYTES = 24;

  /** Timestamps are an odd number of days old and age limits are even, so no run crosses one. */
  private static final List<Retention> RULES =
      List.of(
          Retention.KEEP_ALL,
          Retention.keepVersions(1),
          Retention.keepVersions(3),
          Retention.keepFor(Duration.ofDays(2)),
          Retention.keepFor(Duration.ofDays(4)));

  private static final Comparator<Cell> CELL_ORDER =
      Comparator.comparing(ClusterModelTest::getQualifier)
          .thenComparing(Comparator.comparingLong(Cell::timestampMicros).reversed());

  private final NavigableMap<String, List<Cell>> expectedRows = new TreeMap<>();
  private final List<CompletableFuture<Void>> adminCalls = new ArrayList<>();
  private Random random;
  private ScriptedCluster script;
  private Retention rule;
  private long startMicros;

  static LongStream getSeeds() {
    return LongStream.range(0, 6 * Long.getLong("simulation.scale", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void matchesTheModel(long seed) {
    random = new Random(seed);
    rule = drawElement(RULES);
    script =
        new ScriptedCluster(
            seed,
            TableDefinition.create(TABLE).withFamily(FAMILY, rule).withSeriesPrefixLength(2),
            Map.of("storage.max-row-size", MAX_ROW_BYTES + "B"));
    script.put("clock", "value");
    startMicros =
        script
            .await(script.table.get("clock"))
            .orElseThrow()
            .getCells()
            .getFirst()
            .timestampMicros();
    script.await(script.table.deleteRow("clock"));

    for (int count = 0; count < OPERATION_COUNT; count++) {
      if (count % 40 == 39) {
        deleteRandomRange();
      }
      int choice = random.nextInt(100);
      if (choice < 60) {
        mutateRow();
      } else if (choice < 88) {
        verifyRandomScan();
      } else if (choice < 98) {
        changeLayout();
      } else if (seed % 3 != 0) { // A changed rule disables the copying of plain rows.
        changeRule();
      }
    }
    adminCalls.forEach(script::await);
    script.await(script.admin.compactTable(TABLE));
    verifyScan(Scan.ALL, expectedRows, Integer.MAX_VALUE);
  }

  private void mutateRow() {
    String key = drawKey();
    String qualifier = random.nextInt(4) == 0 ? "b" : "a";
    long timestampMicros =
        startMicros - TimeUnit.DAYS.toMicros(drawElement(List.of(1, 1, 3, 5))) + random.nextInt(4);
    var cells = new ArrayList<>(expectedRows.getOrDefault(key, List.of()));
    cells.removeIf(
        cell -> getQualifier(cell).equals(qualifier) && cell.timestampMicros() == timestampMicros);
    RowMutation mutation = RowMutation.create(key);
    switch (random.nextInt(12)) {
      case 0 -> {
        mutation.deleteRow();
        cells.clear();
      }
      case 1, 2 ->
          mutation.deleteColumn(
              FAMILY, qualifier.getBytes(UTF_8), timestampMicros, timestampMicros + 1);
      default -> {
        String value = random.nextInt() + "v".repeat(random.nextInt(900));
        mutation.setCell(FAMILY, qualifier, timestampMicros, value);
        cells.add(
            new Cell(FAMILY, qualifier.getBytes(UTF_8), timestampMicros, value.getBytes(UTF_8)));
      }
    }
    List<Cell> liveCells = selectLiveCells(cells);
    int valueBytes = liveCells.stream().mapToInt(cell -> cell.value().length).sum();
    try {
      script.await(script.table.mutate(mutation));
      assertThat(valueBytes).isLessThanOrEqualTo(MAX_ROW_BYTES);
      expectedRows.put(key, liveCells);
    } catch (InvalidRequestException | OutcomeUnknownException rejection) {
      // The outcome is unknown to a client whose first attempt went to a killed server.
      assertThat(rejection).hasMessageContaining("storage.max-row-size");
      assertThat(valueBytes + CELL_OVERHEAD_BYTES * liveCells.size()).isGreaterThan(MAX_ROW_BYTES);
    }
  }

  private void deleteRandomRange() {
    String startKey = drawKey();
    String endKey = startKey.substring(0, random.nextInt(2, 4)) + "~";
    script.await(script.table.deleteRange(startKey, endKey));
    expectedRows.subMap(startKey, endKey).clear();
  }

  private void changeRule() {
    rule = drawElement(RULES);
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, rule))));
    expectedRows.replaceAll((_, cells) -> selectLiveCells(cells));
  }

  /** Admin calls overlap the following operations and each other, so some of them are rejected. */
  private void changeLayout() {
    switch (random.nextInt(8)) {
      case 0, 1 -> adminCalls.add(Futures.awaitEnd(script.admin.flushTable(TABLE)));
      case 2 -> adminCalls.add(Futures.awaitEnd(script.admin.compactTable(TABLE)));
      case 3, 5 ->
          adminCalls.add(
              Futures.awaitEnd(script.admin.splitRegion(TABLE, drawKey().getBytes(UTF_8))));
      case 4 -> {
        Node target = drawElement(script.cluster.getNodes(Node.Role.REGION_SERVER));
        for (RegionInfo region : script.listRegions()) {
          adminCalls.add(Futures.awaitEnd(script.admin.moveRegion(region.id(), target.getName())));
        }
      }
      case 6 -> {
        List<RegionInfo> regions = script.listRegions();
        if (regions.size() > 1) {
          int index = random.nextInt(regions.size() - 1);
          adminCalls.add(
              Futures.awaitEnd(
                  script.admin.mergeRegions(regions.get(index).id(), regions.get(index + 1).id())));
        }
      }
      default -> {
        Node server = drawElement(script.cluster.getNodes(Node.Role.REGION_SERVER));
        server.getProcess().kill();
        server.start();
      }
    }
  }

  private void verifyRandomScan() {
    String startKey = random.nextBoolean() ? drawKey() : drawKey().substring(0, 2);
    String endKey = random.nextInt(4) == 0 ? "t" : startKey.substring(0, 2) + "~";
    Scan scan = Scan.forRange(startKey, endKey);
    NavigableMap<String, List<Cell>> rows = expectedRows.subMap(startKey, true, endKey, false);
    int maxRowCount = drawElement(List.of(1, 3, 100));
    if (random.nextBoolean()) {
      verifyScan(scan, rows, maxRowCount);
    } else {
      verifyScan(scan.withReverseOrder(), rows.descendingMap(), maxRowCount);
    }
  }

  private void verifyScan(Scan scan, Map<String, List<Cell>> rows, int maxRowCount) {
    Scan allVersions =
        scan.withLimit(maxRowCount).withSelection(Selection.NEWEST.withAllVersions());
    assertThat(script.await(script.table.scanToList(allVersions)))
        .map(row -> Map.entry(row.getKeyAsString(), row.getCells()))
        .isEqualTo(
            rows.entrySet().stream()
                .filter(row -> !row.getValue().isEmpty())
                .limit(maxRowCount)
                .toList());
  }

  private List<Cell> selectLiveCells(List<Cell> cells) {
    var liveCells = new ArrayList<Cell>();
    for (Cell cell : cells.stream().sorted(CELL_ORDER).toList()) {
      long newerVersionCount =
          liveCells.stream().filter(live -> getQualifier(live).equals(getQualifier(cell))).count();
      boolean isLive =
          switch (rule) {
            case Retention.MaxVersions(int maxCount) -> newerVersionCount < maxCount;
            case Retention.MaxAge(Duration maxAge) ->
                startMicros - cell.timestampMicros() < TimeUnit.MICROSECONDS.convert(maxAge);
            default -> true;
          };
      if (isLive) {
        liveCells.add(cell);
      }
    }
    return liveCells;
  }

  /** Low suffixes are the most frequent, so that their rows reach the size limit. */
  private String drawKey() {
    return "s" + random.nextInt(SERIES_COUNT) + random.nextInt(1 + random.nextInt(12));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String getQualifier(Cell cell) {
    return new String(cell.qualifier(), UTF_8);
  }
}
