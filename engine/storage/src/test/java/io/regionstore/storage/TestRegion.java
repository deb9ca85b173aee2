package io.regionstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.TestData.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The sources of one region, changed as the region layer changes them. */
public final class TestRegion {
  final KeyRange range;
  public final List<Memtable> memtables = new ArrayList<>();
  public final List<FileReference> files = new ArrayList<>();
  long discardedOperationTimeNanos;

  private final EngineFixture fixture;

  public TestRegion(EngineFixture fixture, KeyRange range) {
    this.fixture = fixture;
    this.range = range;
    freezeMemtable();
  }

  public RegionStore openStore() {
    return fixture.engine.openStore(range, memtables, files, List.of());
  }

  public boolean applyEntry(RowEntryCursor entry) {
    return fixture.runRead(
        context -> openStore().applyOnce(limitRowSize(entry, context), 1, fixture.schema, context));
  }

  private RowEntryCursor limitRowSize(RowEntryCursor entry, ReadContext context) {
    RegionStore store = openStore();
    ByteWriter wholeRow =
        store.mayExceedRowLimit(entry.getLength())
            ? store.limitRowSize(
                entry,
                setsCell(entry),
                fixture.schema,
                fixture.getTimes(),
                /* maxProtectedTimestampMicros= */ Long.MAX_VALUE,
                context)
            : null;
    return wholeRow == null
        ? entry
        : TestData.createEntry(
            new String(entry.copyKey(), ISO_8859_1),
            entry.getClientId(),
            entry.getOperationTimeNanos(),
            new String(
                entry.getArray(), entry.getResultOffset(), entry.getResultLength(), ISO_8859_1),
            wholeRow);
  }

  public void writeRow(String key, Mutation... mutations) {
    applyEntry(
        TestData.createEntry(
            key,
            RowEntryCursor.NO_CLIENT_ID,
            0,
            "",
            TestData.packMutations(List.of(mutations), fixture.schema)));
  }

  public List<Cell> readRow(String key) {
    return readRow(key, CellSelection.getDefaultInstance());
  }

  public List<Cell> readRow(String key, CellSelection selection) {
    return TestData.unpackCells(
        fixture.runRead(
            context ->
                openStore()
                    .readRow(
                        TestData.toBytes(key),
                        selection,
                        fixture.schema,
                        fixture.nowMicros,
                        context)));
  }

  public ScanResponse scanPage(ScanRequest request) {
    return fixture.runRead(
        context -> openStore().scanPage(request, fixture.schema, fixture.nowMicros, context));
  }

  /** Returns the rows of all pages, up to the request's limit. */
  public static List<Row> scanRows(
      ScanRequest.Builder firstRequest, Function<ScanRequest, ScanResponse> pageReader) {
    ScanRequest.Builder request = firstRequest.clone();
    var rows = new ArrayList<Row>();
    while (true) {
      ScanResponse page = pageReader.apply(request.build());
      rows.addAll(TestData.unpackRows(page));
      if (firstRequest.getMaxRowCount() > 0) {
        request.setMaxRowCount(firstRequest.getMaxRowCount() - rows.size());
      }
      if (page.getResumeKey().isEmpty()
          || (firstRequest.getMaxRowCount() > 0 && request.getMaxRowCount() <= 0)) {
        return rows;
      }
      request.setSeriesProgress(page.getSeriesProgress());
      KeyRange previousRange = new KeyRange(request.getStartKey(), request.getEndKey());
      if (request.getIsReverse()) {
        request.setEndKey(page.getResumeKey());
      } else {
        request.setStartKey(page.getResumeKey());
      }
      assertThat(new KeyRange(request.getStartKey(), request.getEndKey()))
          .isNotEqualTo(previousRange);
    }
  }

  public List<String> scanKeys(ScanRequest.Builder request) {
    request.setStartKey(
        range.intersect(new KeyRange(request.getStartKey(), request.getEndKey())).start());
    request.setEndKey(
        range.intersect(new KeyRange(request.getStartKey(), request.getEndKey())).end());
    return scanRows(request, this::scanPage).stream().map(Row::key).toList();
  }

  public List<String> scanKeys() {
    return scanKeys(ScanRequest.newBuilder());
  }

  void freezeMemtable() {
    memtables.add(fixture.engine.createMemtable());
  }

  /** Flushes all memtables. */
  public void flushMemtables() {
    flushMemtables(memtables.size());
  }

  void flushMemtables(int count) {
    if (count == memtables.size()) {
      freezeMemtable();
    }
    List<Memtable> flushed = memtables.subList(0, count);
    replaceFiles(
        files.size(),
        files.size(),
        fixture
            .startFlush(List.of(new FlushInput(fixture.schema, range, flushed)))
            .thenApply(List::getFirst));
    flushed.forEach(Memtable::release);
    flushed.clear();
  }

  /** Flushes all memtables of {@code regions}, which are in key order, into one physical file. */
  static void flushTogether(List<TestRegion> regions) {
    EngineFixture fixture = regions.getFirst().fixture;
    List<FlushInput> inputs =
        regions.stream()
            .map(
                region ->
                    new FlushInput(fixture.schema, region.range, List.copyOf(region.memtables)))
            .toList();
    regions.forEach(TestRegion::freezeMemtable);
    List<JobOutput> outputs = fixture.await(fixture.startFlush(inputs));
    assertThat(
            outputs.stream()
                .flatMap(output -> output.files().stream())
                .map(FileReference::getFileId)
                .distinct()
                .count())
        .isLessThanOrEqualTo(regions.size() > 1 ? 1 : Long.MAX_VALUE);
    for (int index = 0; index < regions.size(); index++) {
      TestRegion region = regions.get(index);
      region.replaceFiles(
          region.files.size(), region.files.size(), completedFuture(outputs.get(index)));
      inputs.get(index).memtables().forEach(Memtable::release);
      region.memtables.removeAll(inputs.get(index).memtables());
    }
  }

  public void compactFiles(int startIndex, int endIndex) {
    runCompaction(
        new CompactionPlan(
            List.copyOf(files.subList(startIndex, endIndex)),
            List.copyOf(files.subList(0, startIndex)),
            1));
  }

  /** Runs planned compactions until none is due. */
  public void drainCompactions() {
    for (int count = 0; ; count++) {
      Optional<CompactionPlan> plan =
          fixture.engine.planCompaction(
              files,
              _ -> false,
              fixture.schema,
              fixture.getTimes(),
              GrowthRestriction.NO_RESTRICTION);
      if (plan.isEmpty()) {
        return;
      }
      assertThat(count).as("compactions in a row").isLessThan(1000);
      runCompaction(plan.get());
    }
  }

  Optional<String> findSplitKey() {
    return fixture
        .await(fixture.engine.findSplitKey(range, memtables, files))
        .map(TestData::toText);
  }

  /** Returns the daughters. This region is not used afterwards. */
  List<TestRegion> splitAt(String key) {
    ByteString splitKey = TestData.toByteString(key);
    List<KeyRange> ranges =
        List.of(new KeyRange(range.start(), splitKey), new KeyRange(splitKey, range.end()));
    List<List<FileReference>> references =
        ranges.stream()
            .map(
                half ->
                    fixture.await(fixture.engine.narrowReferences(files, half, fixture.nowMicros)))
            .toList();
    var daughters = new ArrayList<TestRegion>();
    for (int index = 0; index < 2; index++) {
      var daughter = new TestRegion(fixture, ranges.get(index));
      daughter.files.addAll(references.get(index));
      daughter.memtables.addAll(0, memtables);
      daughter.discardedOperationTimeNanos = discardedOperationTimeNanos;
      memtables.forEach(Memtable::retain);
      daughters.add(daughter);
    }
    memtables.forEach(Memtable::release);
    return daughters;
  }

  private void runCompaction(CompactionPlan plan) {
    int startIndex = Collections.indexOfSubList(files, plan.inputs());
    assertThat(plan.includesOldestFile()).isEqualTo(startIndex == 0);
    replaceFiles(
        startIndex,
        startIndex + plan.inputs().size(),
        fixture.engine.compact(
            openStore(),
            plan,
            () -> fixture.hostedRegions.stream().flatMap(region -> region.files.stream()),
            fixture.schema,
            fixture.getTimes(),
            /* maxResultTimeNanos= */ Long.MAX_VALUE));
  }

  private void replaceFiles(int startIndex, int endIndex, CompletableFuture<JobOutput> job) {
    JobOutput output = fixture.await(job);
    KeyRange remainingRange = range;
    for (FileReference file : output.files()) {
      assertThat(remainingRange.intersect(KeyRange.of(file))).isEqualTo(KeyRange.of(file));
      remainingRange = new KeyRange(file.getUpperBound(), range.end());
    }
    files.subList(startIndex, endIndex).clear();
    files.addAll(startIndex, output.files());
    discardedOperationTimeNanos =
        Math.max(discardedOperationTimeNanos, output.discardedOperationTimeNanos());
  }

  private static boolean setsCell(RowEntryCursor entry) {
    var mutation = new MutationCursor();
    mutation.reset(entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
    while (mutation.advance()) {
      if (mutation.getType() == MutationType.SET_CELL) {
        return true;
      }
    }
    return false;
  }
}
