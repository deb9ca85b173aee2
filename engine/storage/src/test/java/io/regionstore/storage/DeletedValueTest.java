package io.regionstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compactions that must keep retention versions apart, because a newer source has a retired one.
 */
class DeletedValueTest {
  private final EngineFixture fixture =
      new EngineFixture(1, TestData.createSchema(0, TestData.limitVersions(1)), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @ParameterizedTest
  @CsvSource({"100000, 0", "100000, 2", "1000000, 0", "1000000, 2"})
  void erasesAValueThatALaterRetentionVersionDeletes(int valueBytes, long deleteStartMicros) {
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    var keptCell = new Cell(1, "name", 1, "Ada");
    region.writeRow("ada", keptCell, new Cell(1, "photo", 1, "beyond the version limit"));
    region.flushMemtables();
    region.writeRow("ada", new Cell(1, "photo", 2, new String(value, ISO_8859_1)));
    region.flushMemtables();
    fixture.changeRule(1, TestData.KEEP_ALL);
    region.writeRow("ada", new DeleteColumn(1, "photo", deleteStartMicros, 3));
    region.flushMemtables();
    region.writeRow("zoe", keptCell);
    fixture.changeRule(1, TestData.limitVersions(5));

    region.compactFiles(0, region.files.size());

    assertThat(FileReferences.sumSizes(region.files)).isLessThan(1_000);
    assertThat(region.readRow("ada")).containsExactly(keptCell);
  }
}
