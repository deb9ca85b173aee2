package io.regionstore.faulttest.simulation.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.ColumnSummary;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The value encodings, errors and limits of aggregates. */
class AggregateTest {
  private static final String FAMILY = ScriptedCluster.FAMILY;
  private static final NumericColumn TEXT = NumericColumn.ofText(FAMILY, "q");
  private static final NumericColumn SPEED = NumericColumn.ofJsonField(FAMILY, "q", "speed");

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
  private int rowCount;

  @Test
  void sumsIntegersBeyondTheRangeOfALong() {
    writeValue(ByteBuffer.allocate(8).putLong(Long.MAX_VALUE).array());
    writeValue(ByteBuffer.allocate(8).putLong(Long.MAX_VALUE).array());
    assertThat(summarizeColumn(NumericColumn.ofInt64(FAMILY, "q")).sum())
        .isEqualTo("18446744073709551614");
  }

  @Test
  void sumsDoublesWithoutRoundingAndRejectsNaN() {
    NumericColumn column = NumericColumn.ofFloat64(FAMILY, "q");
    for (double value : new double[] {1e300, 0.1, -1e300, 0.2}) {
      writeValue(ByteBuffer.allocate(8).putDouble(value).array());
    }
    assertThat(summarizeColumn(column).sum()).isEqualTo("0.3");
    writeValue(ByteBuffer.allocate(8).putDouble(Double.NaN).array());
    assertThatThrownBy(() -> summarizeColumn(column))
        .hasMessageContainingAll("row 'row-4'", "finite");
  }

  @Test
  void readsOnlyATopLevelJsonFieldThatHasAValue() {
    Stream.of(
            "{'trip': {'speed': 99, 'x': ['}']}, 'note': '\\'speed\\': 98\\\\', 'speed': 1.5}",
            " {\n'spee\\u0064' : '2e1' }",
            "\ufeff{'speeds': 97, 'ok': true, 'speed': -3}",
            "{'speed': null}",
            "{}")
        .forEach(json -> writeText(json.replace('\'', '"')));
    ColumnSummary summary = summarizeColumn(SPEED);
    assertThat(summary.count()).isEqualTo(3);
    assertThat(summary.sum()).isEqualTo("18.5");
  }

  @Test
  void namesTheRowOfAValueThatDoesNotParse() {
    for (String value :
        List.of(
            "",
            "fast",
            "1,5",
            "1e999999",
            "[1]",
            "{'speed': true}",
            "{'speed': [1]}",
            "{'a': 1",
            "\0\0\0\0\0\0\0" + "7",
            "{'speed': 0x10}",
            "{'speed': 38,5}",
            "{'speed': 2027-01-09}",
            "{'speed': 12",
            "{'speed' 1}")) {
      rowCount = 0;
      writeText(value.replace('\'', '"'));
      for (NumericColumn column : List.of(TEXT, SPEED)) {
        assertThatThrownBy(() -> summarizeColumn(column), value)
            .isInstanceOf(InvalidRequestException.class)
            .hasMessageContaining("cannot aggregate row 'row-0', qualifier 'q': expected");
      }
    }
  }

  @Test
  void needsASeriesPrefixLengthFromTheTableOrTheScan() {
    writeText("1");
    writeText("2");
    Scan latestRows = Scan.ALL.withReverseOrder().withSeriesLimit(1);
    assertThatThrownBy(() -> script.scanKeys(latestRows)).hasMessageContaining("defines no series");
    assertThat(script.scanKeys(latestRows.withSeriesPrefixLength(3))).containsExactly("row-1");
  }

  private void writeText(String value) {
    writeValue(value.getBytes(StandardCharsets.UTF_8));
  }

  private void writeValue(byte[] value) {
    script.await(
        script.table.mutate(RowMutation.create("row-" + rowCount++).setCell(FAMILY, "q", value)));
  }

  private ColumnSummary summarizeColumn(NumericColumn column) {
    List<AggregateGroup> groups =
        script.await(script.table.aggregate(Scan.ALL, Aggregation.of(column)));
    return groups.getFirst().summaries().getFirst().orElseThrow();
  }
}
