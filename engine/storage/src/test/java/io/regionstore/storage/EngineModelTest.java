package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.PartialGroup;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.row.RowMerger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the engine with {@link ModelTable}. The property storage.seeds sets the run count. */
final class EngineModelTest {
  private static final int OPERATION_COUNT = 1200;
  private static final int MAX_REGION_COUNT = 8;
  private static final long DEDUPLICATION_RETENTION_NANOS = Duration.ofMinutes(5).toNanos();

  private record Operation(String key, long clientId, long timeNanos, String result) {}

  private final List<TestRegion> regions = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();
  private RandomGenerator random;

  /** Draws the variants of each scan, without changing the operations of a seed. */
  private RandomGenerator queryRandom;

  private RandomWorkload workload;
  private EngineFixture fixture;
  private ModelTable model;
  private int maxRowBytes;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("storage.seeds", 120));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void matchesTheModel(long seed) {
    runOperations(seed, /* writesPlainRows= */ false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void matchesTheModelIfMostRowsNeedNoMerge(long seed) {
    runOperations(seed, /* writesPlainRows= */ true);
  }

  private void runOperations(long seed, boolean writesPlainRows) {
    random = new SplittableRandom(seed);
    queryRandom = new SplittableRandom(~seed);
    workload = new RandomWorkload(random, writesPlainRows);
    model = new ModelTable(workload.schema);
    maxRowBytes = seed % 3 == 0 ? 400 : Limits.MAX_ROW_BYTES;
    fixture =
        new EngineFixture(
            seed,
            workload.schema,
            Map.of(
                "storage.block-size",
                workload.drawElement(List.of("1B", "100B", "500B", "8KiB")),
                "storage.block-cache-size",
                workload.drawElement(List.of("1B", "4KiB", "1MiB")),
                "storage.max-row-size",
                maxRowBytes + "B",
                "storage.max-file-size",
                workload.drawElement(List.of("4KiB", "16KiB", "1GiB")),
                "storage.scan-page-size",
                workload.drawElement(List.of("1B", "1KiB", "256KiB"))));
    if (seed % 5 < 2) { // Compactions then cut their output at guards.
      fixture.schema = fixture.schema.toBuilder().setMaxRegionSizeBytes(16 << 10).build();
    }
    regions.add(new TestRegion(fixture, KeyRange.ALL));
    boolean changesRules = seed % 2 == 1;
    boolean injectsFailures = random.nextInt(3) == 0;
    fixture.fileAccess.shouldFail = () -> injectsFailures && random.nextInt(100) == 0;

    for (int count = 0; count < OPERATION_COUNT; count++) {
      if (seed % 7 < 2 && count % 100 == 99) { // Files with several prefix lengths then coexist.
        fixture.schema = fixture.schema.toBuilder().setSeriesPrefixLength(count / 100 % 4).build();
      }
      if (changesRules && random.nextInt(100) == 0) {
        fixture.changeRule(workload.drawFamilyId(), workload.drawRule());
        model.changeSchema(fixture.schema, fixture.nowMicros);
      }
      try {
        runRandomOperation();
      } catch (StoreException failure) {
        assertThat(failure).hasMessage("injected failure");
      }
    }

    fixture.fileAccess.shouldFail = () -> false;
    for (TestRegion region : regions) {
      region.flushMemtables();
      region.drainCompactions();
      assertThat(region.files).noneMatch(FileReference::getIsPartial);
    }
    assertThat(fixture.engine.getMemtableBytes()).isZero();
    assertThat(fixture.fileAccess.createdFileIds).isEqualTo(fixture.fileAccess.files.keySet());
    fixture.restartEngine();
    checkScan(ScanRequest.newBuilder());
    checkScan(ScanRequest.newBuilder().setIsReverse(true));
    operations.forEach(this::checkRetry);
  }

  private void runRandomOperation() {
    TestRegion region = workload.drawElement(regions);
    int choice = random.nextInt(200);
    if (choice < 120) {
      writeRow(workload.drawKey());
    } else if (choice < 145) {
      String key = workload.drawKey();
      CellSelection selection = workload.drawSelection(fixture.nowMicros);
      assertThat(findRegion(key).readRow(key, selection))
          .isEqualTo(model.readRow(key, selection, fixture.nowMicros));
    } else if (choice < 170) {
      checkScan(workload.drawScan(fixture.nowMicros));
    } else if (choice < 180 && !operations.isEmpty()) {
      checkRetry(workload.drawElement(operations));
    } else if (choice < 183) {
      region.freezeMemtable();
    } else if (choice < 186) {
      TestRegion.flushTogether(regions);
    } else if (choice < 191) {
      region.flushMemtables(random.nextInt(region.memtables.size()) + 1);
    } else if (choice < 193 && !region.files.isEmpty()) {
      int startIndex = random.nextInt(region.files.size());
      region.compactFiles(startIndex, random.nextInt(startIndex, region.files.size()) + 1);
    } else if (choice == 193) {
      region.drainCompactions();
    } else if (choice == 194 && regions.size() < MAX_REGION_COUNT) {
      splitRegion(region);
    } else if (choice > 194) {
      fixture.nowMicros += RandomWorkload.TICK_MICROS;
    }
  }

  private void writeRow(String key) {
    List<Mutation> mutations = workload.drawMutations(fixture.nowMicros);
    TestRegion region = findRegion(key);
    List<Cell> resultingCells =
        TestData.unpackCells(
            RowMerger.applyMutations(
                TestData.packMutations(region.readRow(key)).toByteArray(),
                TestData.packMutations(mutations).toByteArray(),
                fixture.schema,
                fixture.nowMicros));
    // Client clocks differ, so operation times arrive out of order.
    long timeNanos =
        (fixture.nowMicros - random.nextInt(3) * RandomWorkload.TICK_MICROS) * 1000
            + operations.size();
    var operation =
        new Operation(key, random.nextInt(3), timeNanos, "r".repeat(random.nextInt(3) * 40));
    fixture.runForOneSecond();

    try {
      assertThat(
              region.applyEntry(createEntry(operation, resolveDeletes(mutations, resultingCells))))
          .isTrue();
    } catch (StoreException failure) {
      if (failure.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw failure;
      }
      assertThat(
              TestData.packMutations(resultingCells).getLength()
                  + PackedMutations.RETENTION_VERSION_BYTES)
          .isGreaterThanOrEqualTo(maxRowBytes);
      return;
    }
    assertThat(TestData.packMutations(resultingCells).getLength()).isLessThanOrEqualTo(maxRowBytes);

    model.applyMutations(key, mutations, fixture.nowMicros);
    assertThat(resultingCells)
        .isEqualTo(model.readRow(key, CellSelection.getDefaultInstance(), fixture.nowMicros));
    if (operation.clientId() != RowEntryCursor.NO_CLIENT_ID) {
      operations.add(operation);
    }
  }

  /** Appends a rewrite of each column that has a version limit and a column delete. */
  private List<Mutation> resolveDeletes(List<Mutation> mutations, List<Cell> resultingCells) {
    var resolved = new ArrayList<>(mutations);
    for (Mutation mutation : mutations) {
      if (mutation instanceof DeleteColumn(int familyId, String qualifier, _, _)
          && RandomWorkload.hasVersionLimit(
              fixture.schema.getFamilies(familyId - 1).getRetention())) {
        resolved.add(new DeleteColumn(familyId, qualifier, 0, PackedMutations.END_OF_TIME));
        resultingCells.stream()
            .filter(cell -> cell.familyId() == familyId && cell.qualifier().equals(qualifier))
            .forEach(resolved::add);
      }
    }
    return resolved;
  }

  private void checkRetry(Operation operation) {
    TestRegion region = findRegion(operation.key());
    assertThat(region.discardedOperationTimeNanos)
        .isLessThan(fixture.nowMicros * 1000 - DEDUPLICATION_RETENTION_NANOS);
    if (operation.timeNanos() > region.discardedOperationTimeNanos) {
      byte[] result =
          fixture.runRead(
              context ->
                  region
                      .openStore()
                      .findDeduplicationRecord(
                          TestData.toBytes(operation.key()),
                          operation.clientId(),
                          operation.timeNanos(),
                          context));
      assertThat(result).isEqualTo(TestData.toBytes(operation.result()));
      assertThat(
              region.applyEntry(createEntry(operation, workload.drawMutations(fixture.nowMicros))))
          .isFalse();
    }
  }

  private void checkScan(ScanRequest.Builder request) {
    assertThat(TestRegion.scanRows(request, page -> findFirstRegion(page).scanPage(page)))
        .as("%s", request)
        .isEqualTo(model.scanRows(request.build(), fixture.nowMicros));
    checkSeriesLimit(request.clone());
    checkCount(request.clone().clearMaxRowCount().clearIsReverse());
  }

  private void checkSeriesLimit(ScanRequest.Builder request) {
    int tablePrefixLength = fixture.schema.getSeriesPrefixLength();
    int prefixLength =
        tablePrefixLength > 0 && queryRandom.nextInt(4) > 0
            ? tablePrefixLength
            : queryRandom.nextInt(1, 4);
    int seriesLimit = queryRandom.nextInt(1, 4);
    var countsBySeries = new HashMap<String, Integer>();
    var expectedRows = new ArrayList<TestData.Row>();
    for (TestData.Row row :
        model.scanRows(request.clone().clearMaxRowCount().build(), fixture.nowMicros)) {
      String series = row.key().substring(0, Math.min(prefixLength, row.key().length()));
      if (countsBySeries.merge(series, 1, Integer::sum) <= seriesLimit
          && (request.getMaxRowCount() == 0 || expectedRows.size() < request.getMaxRowCount())) {
        expectedRows.add(row);
      }
    }
    request.setSeriesPrefixLength(prefixLength).setMaxSeriesRowCount(seriesLimit);
    assertThat(TestRegion.scanRows(request, page -> findFirstRegion(page).scanPage(page)))
        .as("%s", request)
        .isEqualTo(expectedRows);
  }

  private void checkCount(ScanRequest.Builder request) {
    int expectedCount = model.scanRows(request.build(), fixture.nowMicros).size();
    request.setAggregate(AggregateRequest.getDefaultInstance());
    long rowCount = 0;
    do {
      ScanResponse page = findFirstRegion(request.build()).scanPage(request.build());
      rowCount +=
          page.getAggregate().getGroupsList().stream().mapToLong(PartialGroup::getRowCount).sum();
      request.setStartKey(page.getResumeKey());
    } while (!request.getStartKey().isEmpty());
    assertThat(rowCount).as("%s", request).isEqualTo(expectedCount);
  }

  private void splitRegion(TestRegion region) {
    Optional<String> splitKey = region.findSplitKey();
    List<String> keys = region.scanKeys();
    if (keys.size() >= 2) {
      assertThat(splitKey).isPresent();
    }
    splitKey.ifPresent(key -> assertThat(isInside(region, key)).isTrue());
    String key = random.nextBoolean() ? splitKey.orElse("") : workload.drawKey();
    if (isInside(region, key)) {
      int index = regions.indexOf(region);
      regions.addAll(index, region.splitAt(key));
      regions.remove(region);
    }
  }

  private static boolean isInside(TestRegion region, String key) {
    return region.range.contains(TestData.toByteString(key))
        && !key.equals(TestData.toText(region.range.start()));
  }

  private TestRegion findRegion(String key) {
    return regions.stream()
        .filter(region -> region.range.contains(TestData.toByteString(key)))
        .findFirst()
        .orElseThrow();
  }

  private TestRegion findFirstRegion(ScanRequest request) {
    if (!request.getIsReverse()) {
      return findRegion(TestData.toText(request.getStartKey()));
    }
    return regions.reversed().stream()
        .filter(region -> !new KeyRange(region.range.start(), request.getEndKey()).isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private RowEntryCursor createEntry(Operation operation, List<Mutation> mutations) {
    return TestData.createEntry(
        operation.key(),
        operation.clientId(),
        operation.timeNanos(),
        operation.result(),
        TestData.packMutations(mutations, fixture.schema));
  }
}
