package io.regionstore.storage.filter;

import static io.regionstore.storage.TestData.KEEP_ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestRegion;
import io.regionstore.storage.WouldBlockException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFilterTest {
  private EngineFixture fixture;
  private TestRegion region;

  @BeforeEach
  void writeRow() {
    TableSchema.Builder schema = TestData.createSchema(0, KEEP_ALL, KEEP_ALL).toBuilder();
    schema.getFamiliesBuilder(0).setName("f");
    schema.getFamiliesBuilder(1).setName("g");
    fixture = new EngineFixture(1, schema.build(), Map.of());
    region = new TestRegion(fixture, KeyRange.ALL);
    region.writeRow("row", new Cell(1, "a", 10, "a1"), new Cell(1, "b", 10, "b1"));
    region.flushMemtables();
    region.writeRow(
        "row", new Cell(1, "a", 20, "a2"), new Cell(1, "a", 30, "a3"), new Cell(2, "a", 20, "g2"));
  }

  /** The expected cells are given by value. An empty value is '-', and a label is in brackets. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      pass_all: true => a3 a2 a1 b1 g2
      block_all: true => ``
      key_pattern: 'r.w' => a3 a2 a1 b1 g2
      key_pattern: 'ro' => ``
      family_pattern: 'g' => g2
      family_pattern: 'absent' => ``
      qualifier_pattern: '[b-z]' => b1
      value_pattern: '.2' => a2 g2
      column_range {family: 'f' start_open: 'a'} => b1
      column_range {family: 'f' end_closed: 'a'} => a3 a2 a1
      column_range {family: 'f' end_open: 'a'} => ``
      value_range {start_closed: 'a2' end_open: 'b1'} => a3 a2
      value_range {start_open: 'a2' end_closed: 'b1'} => a3 b1
      time_range {start_micros: 20 end_micros: 30} => a2 g2
      row_cell_offset: 3 => b1 g2
      row_cell_limit: 2 => a3 a2
      column_cell_limit: 1 => a3 b1 g2
      column_cell_limit: 0 => ``
      sample_probability: 0 => ``
      strip_value: true => - - - - -
      chain {operands {family_pattern: 'f'} operands {qualifier_pattern: 'a'} operands {column_cell_limit: 2}} => a3 a2
      chain {operands {time_range {end_micros: 30}} operands {column_cell_limit: 1}} => a2 b1 g2
      chain {operands {column_cell_limit: 1} operands {time_range {end_micros: 30}}} => b1 g2
      chain {operands {value_pattern: 'a1'} operands {column_cell_limit: 1}} => a1
      chain {operands {row_cell_limit: 1} operands {family_pattern: 'g'}} => ``
      interleave {operands {value_pattern: '.2'} operands {row_cell_limit: 2}} => a3 a2 a2 g2
      chain {operands {interleave {operands {} operands {}}} operands {column_cell_limit: 2}} => a3 a3 b1 b1 g2 g2
      condition {predicate {value_pattern: 'b1'} if_true {row_cell_limit: 1}} => a3
      condition {predicate {value_pattern: 'b2'} if_true {}} => ``
      condition {predicate {value_pattern: 'b2'} if_false {family_pattern: 'g'}} => g2
      chain {operands {interleave {operands {} operands {chain {operands {family_pattern: 'g'} operands {label: 'x'} operands {sink: true}}}}} operands {qualifier_pattern: 'b'}} => b1 [x] g2
      """)
  void outputsExpectedCellsInGetsAndScans(String filter, String expectedCells) throws Exception {
    CellSelection selection = parseSelection(filter);
    assertThat(formatCells(region.readRow("row", selection))).isEqualTo(expectedCells);
    ScanRequest.Builder scan = ScanRequest.newBuilder().setSelection(selection);
    assertThat(TestData.unpackRows(region.scanPage(scan.build())))
        .map(row -> formatCells(row.cells()))
        .isEqualTo(expectedCells.isEmpty() ? List.of() : List.of(expectedCells));
    assertThat(region.scanKeys(scan.setSelection(selection.toBuilder().setIsKeysOnly(true))))
        .hasSize(expectedCells.isEmpty() ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "value_pattern: '('",
        "value_pattern: '((a{1000}){1000}){1000}'",
        "value_pattern: '(a{1000})(?i){1000}'",
        "value_pattern: '(?i)\\\\x{1c80}'",
        "value_pattern: '(?si:[b-\\\\x{ffff}])'",
        "row_cell_limit: -1",
        "sample_probability: nan",
        "pass_all: false",
        "label: 'Upper'",
        "chain {operands {label: 'a'} operands {interleave {operands {label: 'b'}}}}",
        "condition {if_true {sink: true}}"
      })
  void rejectsInvalidFilter(String filter) {
    assertRejected(filter, "invalid row filter");
  }

  @Test
  void rejectsFilterBeyondLimits() {
    assertRejected("chain {operands {".repeat(21) + "}}".repeat(21), "nested deeper than 20");
    assertRejected("value_pattern: '" + "a".repeat(20_480) + "'", "the limit is 20480");
    String doubling = "operands {interleave {operands {} operands {}}}";
    assertRejected("chain {" + doubling.repeat(40) + "}", "steps for row 'row'");
  }

  @Test
  void limitsTheTermsOfAllPatternsTogether() throws Exception {
    String operand = "operands {value_pattern: '(.{1000}){24}|b1'}";
    assertThat(region.readRow("row", parseSelection("interleave {" + operand.repeat(10) + "}")))
        .hasSize(10);
    assertRejected("interleave {" + operand.repeat(11) + "}", "the limit is 250000");
    assertRejected("value_pattern: '" + "\\\\pL|".repeat(1_000) + "'", "more than 25000 terms");
  }

  @ParameterizedTest
  @CsvSource({"'(.{1000}){2}', 1", "'[:-@]', 60"})
  void compilesALargePatternInTheBackground(String part, int partCount) throws Exception {
    CellSelection selection = parseSelection("value_pattern: '" + part.repeat(partCount) + "|b1'");
    assertThatThrownBy(
            () ->
                region
                    .openStore()
                    .readRow(
                        TestData.toBytes("absent"),
                        selection,
                        TableSchema.getDefaultInstance(),
                        0,
                        fixture.engine.createReadContext()))
        .isInstanceOf(WouldBlockException.class);
    assertThat(formatCells(region.readRow("row", selection))).isEqualTo("b1");
    assertRejected("value_pattern: '(.{1000}){2}('", "invalid row filter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"((a?){1000}){5}", "((a?){1000}){8}", "(?:(?:|a){1000}){8}"})
  void matchesTheLongestRunOfOptionalTerms(String prefix) throws Exception {
    CellSelection selection = parseSelection("value_pattern: '" + prefix + "b1'");

    assertThat(formatCells(region.readRow("row", selection))).isEqualTo("b1");
  }

  @Test
  void matchesBytesAsLatin1() {
    String value = "\0\n\u00ff.";
    assertThat(List.of("\\C*", "\\x00\\\n\u00ff\\.", ".\\C[\\xf0-\\xff]\\Q.\\E"))
        .allMatch(pattern -> matchPattern(pattern, value));
    assertThat(List.of(".*", "\\x00", "\\Q\\C\\E*"))
        .noneMatch(pattern -> matchPattern(pattern, value));
  }

  @Test
  void samplesRowsIndependentlyInEachNode() throws Exception {
    IntStream.range(0, 2000)
        .forEach(index -> region.writeRow("key" + index, new Cell(1, "a", 1, "")));
    var selection =
        parseSelection(
            "chain {operands {sample_probability: 0.5} operands {sample_probability: 0.5}}");
    assertThat(region.scanKeys(ScanRequest.newBuilder().setSelection(selection)))
        .hasSizeBetween(430, 570);
  }

  @Test
  void endsPageAfterBoundedFilterWork() throws Exception {
    IntStream.range(0, 100)
        .forEach(index -> region.writeRow("key" + index, new Cell(1, "a", 1, "a".repeat(1000))));
    ScanRequest.Builder scan = TestData.createScan("key", "kez", false);
    assertThat(region.scanPage(scan.build()).getResumeKey()).isEmpty();
    scan.setSelection(parseSelection("value_pattern: '.*b{100}'"));
    ScanResponse page = region.scanPage(scan.build());
    assertThat(page.getRows()).isEmpty();
    assertThat(page.getResumeKey()).isNotEmpty();
  }

  @Test
  void endsPageOfACostlyFilterWhenItMustYield() throws Exception {
    IntStream.range(0, 3)
        .forEach(index -> region.writeRow("key" + index, new Cell(1, "a", 1, "a".repeat(1000))));
    ScanRequest scan =
        TestData.createScan("key", "kez", false)
            .setSelection(parseSelection("value_pattern: '.*a{100}'"))
            .build();
    ReadContext context = fixture.engine.createReadContext();
    context.setYieldCondition(() -> true);

    assertThat(TestData.unpackRows(region.scanPage(scan))).hasSize(3);
    assertThat(
            TestData.unpackRows(
                region.openStore().scanPage(scan, fixture.schema, fixture.nowMicros, context)))
        .hasSize(1);
  }

  private void assertRejected(String filter, String expectedMessage) {
    assertThatThrownBy(() -> region.readRow("row", parseSelection(filter)))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static boolean matchPattern(String pattern, String value) {
    return BytePattern.compile(TestData.toByteString(pattern))
        .matches(TestData.toBytes(value), 0, value.length());
  }

  private static CellSelection parseSelection(String filter) throws TextFormat.ParseException {
    return TextFormat.parse("filter {" + filter + "}", CellSelection.class);
  }

  private static String formatCells(List<Cell> cells) {
    return cells.stream().map(RowFilterTest::formatCell).collect(Collectors.joining(" "));
  }

  private static String formatCell(Cell cell) {
    if (cell.familyId() == PackedMutations.LABEL_FAMILY_ID) {
      return "[" + cell.qualifier() + "]";
    }
    return cell.value().isEmpty() ? "-" : cell.value();
  }
}
