package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.file.FileBuffer;
import io.regionstore.storage.file.FileFormat;
import io.regionstore.storage.file.StoreFileWriter;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory that the indexes of store files take. */
class LongKeyTest {
  private static final TableSchema SCHEMA = TestData.createSchema(0, TestData.KEEP_ALL);
  private static final Cell CELL = new Cell(1, "q", 1, "v");

  @Test
  void keepsTheSummaryOfLongKeysSmall() {
    var fixture = new EngineFixture(1, SCHEMA, Map.of());
    List<String> keys = createKeys(10_000, 4_096);
    TestRegion region = createCompactedRegion(fixture, keys);

    assertThat(measureSummaryBytes(fixture, region.files.getFirst()))
        .isLessThan(10_000 * 4_096 / 1_000);
    assertThat(region.scanKeys()).isEqualTo(keys);
    assertThat(region.readRow(keys.get(5_000))).containsExactly(CELL);
    assertThat(keys.indexOf(region.findSplitKey().orElseThrow())).isBetween(4_000, 6_000);
  }

  @Test
  void endsAFileWhoseSummaryIsFull() {
    var fixture = new EngineFixture(1, SCHEMA, Map.of("storage.block-size", "64B"));
    List<String> keys = createKeys(40_000, 128);
    TestRegion region = createCompactedRegion(fixture, keys);

    assertThat(region.files)
        .hasSize(2)
        .allSatisfy(file -> assertThat(measureSummaryBytes(fixture, file)).isLessThan(5 << 20));
    assertThat(region.scanKeys()).isEqualTo(keys);
  }

  /** A packed file has no limit on its summary, like the files of 0.2.0. */
  @Test
  void readsAndCompactsAFileWithAnOversizedSummary() {
    var fixture = new EngineFixture(1, SCHEMA, Map.of("storage.block-size", "64B"));
    List<String> keys = createKeys(40_000, 128);
    var region = new TestRegion(fixture, TestData.createRange("", "z"));
    keys.forEach(key -> region.writeRow(key, CELL));
    RowEntryCursor entry =
        TestData.createEntry(keys.getFirst(), 7, fixture.nowMicros * 1000, "", List.of(CELL));
    region.applyEntry(entry);
    TestRegion.flushTogether(
        List.of(region, new TestRegion(fixture, TestData.createRange("z", ""))));
    fixture.restartEngine();

    assertThat(measureSummaryBytes(fixture, region.files.getFirst())).isLessThan(2 << 20);
    assertThat(region.scanKeys()).isEqualTo(keys);
    assertThat(region.scanKeys(ScanRequest.newBuilder().setIsReverse(true)))
        .isEqualTo(keys.reversed());
    assertThat(keys)
        .allMatch(
            key ->
                region.readRow(key).equals(List.of(CELL))
                    && region.readRow(key + "absent").isEmpty());
    assertThat(region.applyEntry(entry)).isFalse();

    String splitKey = region.findSplitKey().orElseThrow();
    TestRegion upperDaughter = region.splitAt(splitKey).getLast();
    upperDaughter.compactFiles(0, 1);
    assertThat(keys.indexOf(splitKey)).isBetween(18_000, 22_000);
    assertThat(upperDaughter.scanKeys())
        .isEqualTo(keys.subList(keys.indexOf(splitKey), keys.size()));
  }

  @Test
  void retainsABoundedPartOfTheIndexesWhileWriting() {
    var buffer = new FileBuffer(/* maxMetadataBytes= */ 1 << 20);
    var writer =
        new StoreFileWriter(
            buffer,
            8 << 10,
            /* seriesPrefixLength= */ 0,
            FileFormat.BASE,
            FileFormat.BASE.createCompressor());
    for (String key : createKeys(20_000, 4_096)) {
      writer.addRow(
          Slice.wrap(TestData.toBytes(key)), Slice.wrap(TestData.packMutations(List.of(CELL))));
    }

    assertThat(
            buffer.getMetadataBlocks().values().stream().mapToLong(Cacheable::getSizeBytes).sum())
        .isBetween(1L, 1L << 20);
  }

  private static List<String> createKeys(int keyCount, int keyBytes) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> "k".repeat(keyBytes - 8) + "%08d".formatted(index))
        .toList();
  }

  private static TestRegion createCompactedRegion(EngineFixture fixture, List<String> keys) {
    var region = new TestRegion(fixture, KeyRange.ALL);
    keys.forEach(key -> region.writeRow(key, CELL));
    region.flushMemtables();
    region.compactFiles(0, region.files.size());
    return region;
  }

  private static long measureSummaryBytes(EngineFixture fixture, FileReference file) {
    return ((Cacheable) fixture.await(fixture.engine.prefetchFile(file))).getSizeBytes();
  }
}
