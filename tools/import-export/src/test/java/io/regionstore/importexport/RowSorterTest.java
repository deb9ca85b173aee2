package io.regionstore.importexport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
  /** The sizes cause two levels of intermediate merges, one, none, and no spill. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000, 50_000, 10_000_000})
  void sortsStablyByUnsignedKey(int maxBufferedBytes, @TempDir Path directory) throws IOException {
    var random = new Random(1);
    var expectedRows = new ArrayList<Map.Entry<String, String>>();
    var sortedRows = new ArrayList<Map.Entry<String, String>>();
    try (var sorter = new RowSorter(directory, maxBufferedBytes)) {
      for (int index = 0;
          index < RowSorter.MAX_MERGE_WIDTH * RowSorter.MAX_MERGE_WIDTH + 100;
          index++) {
        String key =
            (random.nextBoolean() ? "é" : "e")
                + "\0".repeat(random.nextInt(12))
                + random.nextInt(20)
                + "\0".repeat(random.nextInt(3));
        expectedRows.add(Map.entry(key, "row-" + index));
        byte[] cells = ("row-" + index).getBytes(UTF_8);
        sorter.addRow(key.getBytes(UTF_8), cells, cells.length);
      }
      // A scan leaves the rows for the next one.
      sorter.scanRows((_, _) -> {});
      sorter.scanRows(
          (key, cells) ->
              sortedRows.add(Map.entry(new String(key, UTF_8), new String(cells, UTF_8))));
    }

    expectedRows.sort(Map.Entry.comparingByKey());
    assertThat(sortedRows).isEqualTo(expectedRows);
    assertThat(directory).isEmptyDirectory();
  }
}
