package io.regionstore.faulttest.history;

import io.regionstore.client.Cell;
import io.regionstore.client.Condition;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Selection;
import io.regionstore.client.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Maps the model's keys, actions and row states to the table's keys, mutations and cells. */
final class RowFormat {
  static final int MAX_KEY_COUNT = 1_000_000;
  static final String DATA_FAMILY = "data";
  static final byte[] COUNTER = encodeText("counter");
  static final byte[] TEXT = encodeText("text");
  static final Selection ALL_VERSIONS = Selection.NEWEST.withAllVersions();

  /** No cell reaches this age in a run, unless most clocks are wrong: see {@link ExpiryRules}. */
  static final Duration MAX_AGE = Duration.ofDays(100);

  private static final String VERSIONS_FAMILY = "versions";
  private static final byte[] VALUE = encodeText("value");
  // Incompressible bytes that derive from the value. They fill memtables and regions.
  private static final byte[] PADDING = encodeText("padding");
  private static final int MAX_PADDING_BYTES = 600;

  private RowFormat() {}

  static TableDefinition defineTable(String tableName) {
    return TableDefinition.create(tableName)
        .withFamily(DATA_FAMILY)
        .withFamily(VERSIONS_FAMILY, limitAgeAndVersions(RowState.MAX_VERSIONS));
  }

  static Retention limitAgeAndVersions(int maxVersions) {
    return new Retention.AnyOf(
        List.of(Retention.keepVersions(maxVersions), Retention.keepFor(MAX_AGE)));
  }

  static String formatKey(int key) {
    return "k" + Integer.toString(10 * MAX_KEY_COUNT + key).substring(1);
  }

  static byte[] encodeKey(int key) {
    return encodeText(formatKey(key));
  }

  static int decodeKey(Row row) {
    return decodeKey(row.getKey());
  }

  static int decodeKey(byte[] rowKey) {
    return Integer.parseInt(decodeText(rowKey).substring(1));
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  static RowMutation createPut(int key, long value) {
    return RowMutation.create(encodeKey(key))
        .setCell(DATA_FAMILY, VALUE, encodeNumber(value))
        .setCell(DATA_FAMILY, PADDING, createPadding(value))
        .setCell(VERSIONS_FAMILY, VALUE, encodeNumber(value));
  }

  static RowMutation createColumnDelete(int key) {
    return RowMutation.create(encodeKey(key))
        .deleteFamily(VERSIONS_FAMILY)
        .deleteColumn(DATA_FAMILY, TEXT);
  }

  static Condition createCondition(long expectedValue) {
    return expectedValue == 0
        ? Condition.columnIsAbsent(DATA_FAMILY, VALUE)
        : Condition.valueEquals(DATA_FAMILY, VALUE, encodeNumber(expectedValue));
  }

  /** Throws {@link IllegalStateException} if no sequence of actions can produce {@code row}. */
  static RowState decodeRow(Row row) {
    long value = row.getCell(DATA_FAMILY, VALUE).map(Cell::getValueAsLong).orElse(0L);
    byte[] padding = row.getCell(DATA_FAMILY, PADDING).map(Cell::value).orElse(null);
    List<Cell> cells = row.getCells();
    var state =
        new RowState(
            value,
            cells.stream()
                .filter(cell -> cell.family().equals(VERSIONS_FAMILY))
                .map(Cell::getValueAsLong)
                .toList(),
            row.getCell(DATA_FAMILY, COUNTER).map(Cell::getValueAsLong).orElse(0L),
            row.getCell(DATA_FAMILY, TEXT).map(Cell::getValueAsString).orElse(""));
    int expectedCellCount =
        (value == 0 ? 0 : 2)
            + state.versions().size()
            + (state.counter() == 0 ? 0 : 1)
            + (state.text().isEmpty() ? 0 : 1);
    if (cells.isEmpty()
        || cells.size() != expectedCellCount
        || !Arrays.equals(padding, value == 0 ? null : createPadding(value))) {
      throw new IllegalStateException("malformed row " + row);
    }
    return state;
  }

  static List<Event.ScannedRow> decodeRows(List<Row> rows) {
    return rows.stream().map(row -> new Event.ScannedRow(decodeKey(row), decodeRow(row))).toList();
  }

  private static byte[] encodeNumber(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  private static byte[] createPadding(long value) {
    var random = new SplittableRandom(value);
    byte[] padding = new byte[random.nextInt(MAX_PADDING_BYTES)];
    random.nextBytes(padding);
    return padding;
  }
}
