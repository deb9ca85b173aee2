package io.regionstore.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Row;
import io.regionstore.storage.TestRegion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The stored format, and what reads and compactions do when it is damaged. */
final class StoreFileTest {
  private static final int ROW_COUNT = 40;
  private static final long OPERATION_TIME_NANOS = EngineFixture.START_MICROS * 1000;

  private final EngineFixture fixture =
      new EngineFixture(
          1, TestData.createSchema(1, TestData.KEEP_ALL), Map.of("storage.block-size", "128B"));
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void reportsCorruptionOrReturnsCorrectResults() {
    IntStream.range(0, ROW_COUNT).forEach(index -> region.applyEntry(createEntry(index)));
    region.flushMemtables();
    List<Object> expectedResults = readEverything(region);
    FileReference file = region.files.getFirst();
    byte[] intactContent = fixture.fileAccess.files.get(file.getFileId());
    var random = new Random(1);

    int detectedCount = 0;
    for (int offset = 0; offset < intactContent.length; offset++) {
      fixture.fileAccess.files.put(file.getFileId(), corruptBytes(intactContent, offset, random));
      fixture.restartEngine();
      detectedCount += isCorruptionDetected(() -> readEverything(region), expectedResults) ? 1 : 0;
      var copy = new TestRegion(fixture, KeyRange.ALL);
      copy.files.add(file);
      isCorruptionDetected(
          () -> {
            copy.compactFiles(0, 1);
            return readEverything(copy);
          },
          expectedResults);
    }

    assertThat(detectedCount).isGreaterThan(intactContent.length * 9 / 10);
  }

  @Test
  void namesAnUnknownFormatVersion() {
    region.applyEntry(createEntry(0));
    region.flushMemtables();
    byte[] content = fixture.fileAccess.files.get(1L);
    content[content.length - 9] = 4;
    fixture.restartEngine();

    assertThatThrownBy(region::scanKeys)
        .hasMessageContaining("format version is 4, expected 1 to 3");
  }

  @Test
  void readsAFileOfFormatVersion1() {
    region.applyEntry(createEntry(0));
    region.flushMemtables();
    List<Object> expectedResults = readEverything(region);
    byte[] storedContent =
        HexFormat.of()
            .parseHex(
                """
        a3d6ff0c010000001e0000003bb304306b657935040101710001006f2876616c756505000b507661
        6c7565f546e48602000000120000001204306b65790c00000000000000000000002bf14044540300
        00004000000040002000000200000000040000000000000000080000000000000000000001000000
        000000000000000000000000200000000000000000000000000000000000001f3c2bcf0300000040
        00000040000000000000000000000000000008000000000000002000000000000000000000040000
        00000000000010000080000000000000000000400000000000000000631a148f0100000018000000
        1c841498fae27693b4000100c007306b657906726573756c7401644e1c020000001a000000228414
        98fae27693b40001006307306b65790c0e0050e400000025a4362488040000004700000060120001
        0012e40700b2013001012a04306b657924110063002b0000001f0c00534a0000004d0c0010970c00
        83221498fae27693b41400300000073b00120c0f0060010900000027000000540000000152474e53
        544f5245
        """
                    .replace("\n", ""));
    fixture.fileAccess.files.put(1L, storedContent);
    region.files.replaceAll(
        file -> file.toBuilder().setFileSizeBytes(storedContent.length).build());
    fixture.restartEngine();

    assertThat(readEverything(region)).isEqualTo(expectedResults);
  }

  private static boolean isCorruptionDetected(
      Supplier<List<Object>> read, List<Object> expectedResults) {
    try {
      assertThat(read.get()).isEqualTo(expectedResults);
      return false;
    } catch (StoreException failure) {
      assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPTED);
      return true;
    }
  }

  /** Flips a bit, zeroes a range, or overwrites a range with another part of the file. */
  private static byte[] corruptBytes(byte[] intactContent, int offset, Random random) {
    byte[] content = intactContent.clone();
    int length = Math.min(random.nextInt(1, 200), content.length - offset);
    switch (random.nextInt(4)) {
      case 0 -> Arrays.fill(content, offset, offset + length, (byte) 0);
      case 1 ->
          System.arraycopy(
              intactContent, random.nextInt(content.length - length + 1), content, offset, length);
      default -> content[offset] ^= (byte) (1 << random.nextInt(8));
    }
    return content;
  }

  private List<Object> readEverything(TestRegion source) {
    List<Row> rows = TestRegion.scanRows(ScanRequest.newBuilder(), source::scanPage);
    var results = new ArrayList<Object>(rows);
    for (Row row : rows) {
      results.add(source.readRow(row.key()));
      results.add(source.scanKeys(TestData.createScan(row.key(), row.key() + "z", true)));
    }
    IntStream.range(0, rows.size())
        .forEach(index -> results.add(source.applyEntry(createEntry(index))));
    return results;
  }

  private static RowEntryCursor createEntry(int index) {
    return TestData.createEntry(
        index + "key",
        7,
        OPERATION_TIME_NANOS + index,
        "result",
        List.of(new Cell(1, "q", index, "value".repeat(8))));
  }
}
