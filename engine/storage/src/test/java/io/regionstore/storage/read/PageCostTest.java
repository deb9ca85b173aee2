package io.regionstore.storage.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.GroupAccumulator;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PartialGroup;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.ValueEncoding;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestRegion;
import io.regionstore.storage.WouldBlockException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work of one attempt at a page is bounded, whatever the rows and the request are. */
final class PageCostTest {
  private static final int WIDE_CELL_COUNT = 3_000;

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(1, RetentionRule.getDefaultInstance()),
          Map.of("storage.block-cache-size", "16MiB", "storage.scan-page-size", "1MiB"));
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void endsPlainPageAtTimeout() {
    for (int index = 0; index < 2_000; index++) {
      region.writeRow("row-" + index, new Cell(1, "q", 1, "value"));
    }

    ScanResponse page =
        fixture.runRead(
            context -> {
              context.setTimeoutCondition(() -> true);
              return region
                  .openStore()
                  .scanPage(
                      ScanRequest.getDefaultInstance(), fixture.schema, fixture.nowMicros, context);
            });

    assertThat(TestData.unpackRows(page)).hasSizeBetween(1, 200);
    assertThat(page.getResumeKey()).isNotEmpty();
  }

  @Test
  void chargesLookupsInMaskingFilesToPage() {
    int rowCount = 1_000;
    for (int fileIndex = 0; fileIndex < 12; fileIndex++) {
      for (int index = 0; index < rowCount; index++) {
        region.writeRow(
            "%04d".formatted(index),
            new DeleteColumn(1, "other", 0, Long.MAX_VALUE),
            new Cell(1, "q", 1 + 10 * fileIndex, "value"));
      }
      region.flushMemtables();
    }
    ScanRequest.Builder request =
        ScanRequest.newBuilder().setSelection(CellSelection.newBuilder().setEndTimestampMicros(5));
    assertThat(region.scanKeys(request)).hasSize(rowCount);

    assertThat(TestData.unpackRows(region.scanPage(request.build()))).hasSizeBetween(1, 200);
  }

  @Test
  void leavesEventLoopBeforeAggregatingCostlyRow() {
    writeObjects("a", WIDE_CELL_COUNT);
    ReadContext context = fixture.engine.createReadContext();

    assertThatThrownBy(
            () ->
                region
                    .openStore()
                    .scanPage(
                        createAggregate().build(), fixture.schema, fixture.nowMicros, context))
        .isInstanceOf(WouldBlockException.class);
  }

  @Test
  void rejectsRowWithTooManyNumbers() {
    writeObjects("a", 250_001);

    assertThatThrownBy(() -> region.scanPage(createAggregate().build()))
        .hasMessageContaining("reads 8000032 numbers of row 'a'");
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, false",
    "true, 0, false",
    "false, 0, true",
    "true, 0, true",
    "false, 2, false",
    "true, 2, true"
  })
  void aggregatesEachRowOnceAroundCostlyRows(
      boolean isReverse, int maxSeriesRowCount, boolean isFlushed) {
    List<String> keys = List.of("a1", "a2", "a3", "b1", "b2", "c1", "c2", "c3", "d1");
    long expectedCellCount = 0;
    long expectedRowCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      int cellCount = (Set.of(1, 3, 4, 7).contains(index) ? WIDE_CELL_COUNT : 0) + (1 << index);
      writeObjects(keys.get(index), cellCount);
      if (maxSeriesRowCount == 0 || !(isReverse ? Set.of(0, 5) : Set.of(2, 7)).contains(index)) {
        expectedCellCount += cellCount;
        expectedRowCount++;
      }
    }
    if (isFlushed) {
      region.flushMemtables();
    }
    ScanRequest.Builder request =
        createAggregate()
            .setIsReverse(isReverse)
            .setSeriesPrefixLength(1)
            .setMaxSeriesRowCount(maxSeriesRowCount);

    var groups = new GroupAccumulator(GroupAccumulator.MAX_INPUT_COUNT, isReverse);
    TestRegion.scanRows(
        request,
        pageRequest -> {
          ScanResponse page = region.scanPage(pageRequest);
          page.getAggregate().getGroupsList().forEach(groups::addGroup);
          return page;
        });

    groups.finishSeries();
    PartialGroup group = groups.takeCompleteGroups().getFirst();
    assertThat(group.getRowCount()).isEqualTo(expectedRowCount);
    assertThat(group.getSummaries(0).getCount()).isEqualTo(expectedCellCount);
  }

  @Test
  void sendsLongSeriesOncePerPage() {
    String key = "k".repeat(1_000);
    writeObjects(key, 2_000);
    ScanRequest.Builder request = ScanRequest.newBuilder().setSeriesPrefixLength(key.length());
    request.setSelection(createAggregate().getSelection());
    request
        .getAggregateBuilder()
        .setGroupsBySeries(true)
        .setBucketMicros(1)
        .setAcceptsRepeatedSeries(true);

    ScanResponse page = region.scanPage(request.build());

    assertThat(page.getSerializedSize()).isLessThan(2_000 * 20);
    var groups = new GroupAccumulator(/* inputCount= */ 0, /* isReverse= */ false);
    page.getAggregate().getGroupsList().forEach(groups::addGroup);
    groups.finishSeries();
    assertThat(groups.takeCompleteGroups())
        .hasSize(2_000)
        .allMatch(group -> group.getSeries().toStringUtf8().equals(key));
  }

  private void writeObjects(String key, int cellCount) {
    region.writeRow(
        key,
        IntStream.rangeClosed(1, cellCount)
            .mapToObj(timestamp -> new Cell(1, "q", timestamp, "{\"f0\":1}"))
            .toArray(Cell[]::new));
  }

  private static ScanRequest.Builder createAggregate() {
    ScanRequest.Builder request = ScanRequest.newBuilder();
    for (int index = 0; index < GroupAccumulator.MAX_INPUT_COUNT; index++) {
      request
          .getAggregateBuilder()
          .addInputsBuilder()
          .setFamilyId(1)
          .setQualifier(TestData.toByteString("q"))
          .setEncoding(ValueEncoding.JSON_FIELD)
          .setJsonField("f" + index);
    }
    return request;
  }
}
