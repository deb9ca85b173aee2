package io.regionstore.storage;

import static io.regionstore.storage.TestData.createRange;
import static io.regionstore.storage.TestData.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.storage.TestData.Cell;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Files that several regions share by key bounds, and the choice of split keys. */
final class ReferenceTest {
  private final EngineFixture fixture =
      new EngineFixture(
          1, TestData.createSchema(0, TestData.KEEP_ALL), Map.of("storage.block-size", "256B"));
  private final TestRegion parent = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void splitsToDepthFiveWithoutCompaction() {
    List<String> expectedKeys = writeRows(shuffleIndexes(4000), 20);
    parent.flushMemtables();

    List<TestRegion> regions = splitToDepth(5);
    fixture.restartEngine();

    assertThat(regions.stream().flatMap(region -> region.scanKeys().stream()))
        .isEqualTo(expectedKeys);
    assertThat(regions).allSatisfy(region -> assertThat(region.scanKeys()).hasSizeBetween(90, 160));
    long fileBytes = parent.files.getFirst().getFileSizeBytes();
    assertThat(
            regions.stream()
                .mapToLong(region -> region.files.getFirst().getSizeEstimateBytes())
                .sum())
        .isBetween(fileBytes - 100, fileBytes + 100);
    for (TestRegion region : regions) {
      region.drainCompactions();
      assertThat(region.files).singleElement().matches(file -> !file.getIsPartial());
    }
    assertThat(regions.stream().flatMap(region -> region.scanKeys().stream()))
        .isEqualTo(expectedKeys);
  }

  @Test
  void splitsAtGuardsWithoutCreatingReferences() {
    fixture.schema = fixture.schema.toBuilder().setMaxRegionSizeBytes(32 << 10).build();
    List<Integer> indexes = shuffleIndexes(8000);
    for (List<Integer> half : List.of(indexes.subList(0, 4000), indexes.subList(4000, 8000))) {
      writeRows(half, 20);
      parent.flushMemtables();
      parent.compactFiles(parent.files.size() - 1, parent.files.size());
    }

    List<TestRegion> regions = splitToDepth(3);

    for (TestRegion region : regions) {
      assertThat(region.files).hasSize(2).noneMatch(FileReference::getIsPartial);
      assertThat(region.scanKeys()).hasSizeBetween(750, 1250);
    }
    assertThat(regions.stream().flatMap(region -> region.scanKeys().stream()))
        .isEqualTo(indexes.stream().sorted().map(ReferenceTest::formatKey).toList());
  }

  @Test
  void holdsNoBlockAfterReleaseOfCacheAndStillServes() {
    List<String> expectedKeys = writeRows(shuffleIndexes(400), 20);
    parent.flushMemtables();
    assertThat(parent.scanKeys()).isEqualTo(expectedKeys);
    fixture.fileAccess.readBytes = 0;

    fixture.engine.releaseCache();

    assertThat(parent.scanKeys()).isEqualTo(expectedKeys);
    long readBytesAfterRelease = fixture.fileAccess.readBytes;
    fixture.restartEngine();
    fixture.fileAccess.readBytes = 0;
    assertThat(parent.scanKeys()).isEqualTo(expectedKeys);
    assertThat(readBytesAfterRelease).isPositive().isEqualTo(fixture.fileAccess.readBytes);
  }

  @Test
  void forgetsSizeRatioOfDroppedTable() {
    long tableId = fixture.schema.getTableId();
    writeRows(shuffleIndexes(4000), 20);
    parent.flushMemtables();

    fixture.engine.forgetTables(droppedId -> droppedId != tableId);
    assertThat(fixture.engine.getStoredBytesRatio(tableId)).isLessThan(1);
    fixture.engine.forgetTables(droppedId -> droppedId == tableId);
    assertThat(fixture.engine.getStoredBytesRatio(tableId)).isEqualTo(1);
  }

  @Test
  void readsTheDeduplicationRecordsOfAFileOnceForAllItsReferences() {
    List<Integer> indexes = shuffleIndexes(4000);
    for (int index : indexes) {
      parent.applyEntry(
          TestData.createEntry(
              formatKey(index), 7, getOperationTimeNanos(index), createResult(index), List.of()));
    }
    writeRows(indexes, 20);
    parent.flushMemtables();
    long fileBytes = parent.files.getFirst().getFileSizeBytes();
    fixture.hostedRegions = splitToDepth(5);
    fixture.fileAccess.readBytes = 0;

    fixture.hostedRegions.reversed().forEach(TestRegion::drainCompactions);

    assertThat(fixture.fileAccess.readBytes).isLessThan(2 * fileBytes);
    for (int index : indexes) {
      byte[] key = TestData.toBytes(formatKey(index));
      TestRegion owner =
          fixture.hostedRegions.stream()
              .filter(region -> region.range.contains(ByteString.copyFrom(key)))
              .findAny()
              .orElseThrow();
      assertThat(owner.files).noneMatch(FileReference::getIsPartial);
      assertThat(
              fixture.<Optional<byte[]>>runRead(
                  context ->
                      Optional.ofNullable(
                          owner
                              .openStore()
                              .findDeduplicationRecord(
                                  key, 7, getOperationTimeNanos(index), context))))
          .contains(TestData.toBytes(createResult(index)));
    }
  }

  @Test
  void seeksOnAndBesideEachBoundInBothDirections() {
    List<String> keys =
        writeRows(IntStream.range(0, 6).map(index -> 2 * index + 1).boxed().toList(), 100);
    parent.flushMemtables();
    List<String> bounds =
        Stream.concat(Stream.of(""), IntStream.range(0, 13).mapToObj(ReferenceTest::formatKey))
            .toList();

    List<KeyRange> ranges =
        bounds.stream()
            .flatMap(start -> bounds.stream().map(end -> createRange(start, end)))
            .filter(range -> !range.isEmpty())
            .toList();
    for (KeyRange referenceRange : ranges) {
      var region = new TestRegion(fixture, KeyRange.ALL);
      region.files.addAll(
          fixture.await(
              fixture.engine.narrowReferences(parent.files, referenceRange, fixture.nowMicros)));
      for (KeyRange scanRange : ranges) {
        List<String> expectedKeys =
            keys.stream()
                .filter(
                    key -> referenceRange.intersect(scanRange).contains(TestData.toByteString(key)))
                .toList();
        var request =
            ScanRequest.newBuilder().setStartKey(scanRange.start()).setEndKey(scanRange.end());
        assertThat(region.scanKeys(request)).isEqualTo(expectedKeys);
        assertThat(region.scanKeys(request.setIsReverse(true))).isEqualTo(expectedKeys.reversed());
      }
    }
  }

  @Test
  void declinesToSplitWhenItsFilesHaveNoRowInItsRange() {
    writeRows(List.of(0, 1, 8, 9), 10);
    parent.flushMemtables();

    TestRegion middle = parent.splitAt(formatKey(3)).getLast().splitAt(formatKey(6)).getFirst();

    assertThat(middle.files).singleElement().matches(file -> file.getSizeEstimateBytes() == 0);
    assertThat(middle.findSplitKey()).isEmpty();
    assertThat(middle.scanKeys(createScan("", "", true))).isEmpty();
    middle.drainCompactions();
    assertThat(middle.files).isEmpty();
  }

  @Test
  void adoptsAFileThatLiesInsideOneDaughter() {
    writeRows(List.of(1, 2), 10);
    parent.flushMemtables();

    List<TestRegion> daughters = parent.splitAt(formatKey(3));

    assertThat(daughters.getFirst().files).isEqualTo(parent.files);
    assertThat(daughters.getLast().files).isEmpty();
  }

  @Test
  void declinesToSplitOneRowAndSplitsTwo() {
    writeRows(List.of(1), 5000);
    parent.flushMemtables();
    writeRows(List.of(1), 5000);
    assertThat(parent.findSplitKey()).isEmpty();

    writeRows(List.of(2), 1);
    assertThat(parent.findSplitKey()).contains(formatKey(2));
  }

  @Test
  void splitsAMemtableAtItsSizeMedian() {
    List<Integer> indexes = shuffleIndexes(4000);
    indexes.forEach(index -> writeRows(List.of(index), index < 1000 ? 880 : 80));

    assertThat(parent.findSplitKey().orElseThrow()).isBetween(formatKey(550), formatKey(800));
    long totalBytes = fixture.engine.estimateRowBytes(parent.memtables.getFirst(), KeyRange.ALL);
    assertThat(
            fixture.engine.estimateRowBytes(
                parent.memtables.getFirst(), createRange(formatKey(1000), "")))
        .isBetween(totalBytes / 5, totalBytes / 3);
  }

  @Test
  void splitsNearTheEndWhenKeysAscend() {
    writeRows(IntStream.range(0, 1000).boxed().toList(), 20);
    assertThat(parent.findSplitKey().orElseThrow()).isBetween(formatKey(850), formatKey(950));

    parent.flushMemtables();
    writeRows(IntStream.range(1000, 2000).boxed().toList(), 20);
    parent.flushMemtables();
    assertThat(parent.findSplitKey().orElseThrow()).isBetween(formatKey(1700), formatKey(1900));
  }

  /** Returns the keys in ascending order. */
  private List<TestRegion> splitToDepth(int splitDepth) {
    List<TestRegion> regions = List.of(parent);
    for (int depth = 0; depth < splitDepth; depth++) {
      regions =
          regions.stream()
              .flatMap(region -> region.splitAt(region.findSplitKey().orElseThrow()).stream())
              .toList();
    }
    return regions;
  }

  /** The order of the times is unrelated to that of the keys. */
  private static long getOperationTimeNanos(int index) {
    return EngineFixture.START_MICROS * 1000 + index * 7919L % 4000;
  }

  /** One result is too large for a data block. */
  private static String createResult(int index) {
    return ("result" + index).repeat(index == 1000 ? 30_000 : 1);
  }

  private List<String> writeRows(List<Integer> indexes, int valueLength) {
    indexes.forEach(
        index -> parent.writeRow(formatKey(index), new Cell(1, "q", 1, "v".repeat(valueLength))));
    return indexes.stream().map(ReferenceTest::formatKey).sorted().toList();
  }

  private static List<Integer> shuffleIndexes(int count) {
    var indexes = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(indexes, new Random(1));
    return indexes;
  }

  private static String formatKey(int index) {
    return "row%05d".formatted(index);
  }
}
