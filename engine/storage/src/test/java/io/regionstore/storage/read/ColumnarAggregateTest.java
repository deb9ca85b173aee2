package io.regionstore.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.GroupAccumulator;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PartialGroup;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.ValueEncoding;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.RowShape;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Row;
import io.regionstore.storage.TestRegion;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.columnar.ColumnarEncoder;
import io.regionstore.storage.columnar.DecimalColumn;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers from the integers of columnar blocks equal those that are parsed from the values. */
final class ColumnarAggregateTest {
  private static final Pattern ALTERNATIVES = Pattern.compile("<([^<>]*)>");
  private static final int ROUND_COUNT = Integer.getInteger("columnar.seeds", 500);

  /** In a pattern, {@code #} is a digit, and {@code <a|b>} one of the alternatives. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<-|>#<|#><.#|.##|>",
        "{'v':<-|>1#.#<|#|##>}",
        "{'id':'W#a#f#','a':[1#,-0.#,{'v':#},[]],'b':<true|false>,'o':{},'v':3#.#,'v':#,'z':1}",
        " { 's1' : 'M\303\274nchen \342\202\254\\n' ,\n 's2' : #.#, 'v' : <#|null> , 'w':'#'}",
        "{<'a':#,|><'v':#.#<,'b':#|>|'c':null>}"
      })
  void decodesTheParsedNumbersOrDeclines(String pattern) throws DataFormatException {
    var random = new SplittableRandom(1);
    var parser = new NumberParser(createInput(0, pattern.contains("{") ? "v" : "").build());
    for (int round = 0; round < ROUND_COUNT; round++) {
      String template = pattern.replace('\'', '"');
      String editedTemplate =
          round == 0 ? template : JsonFieldParserTest.editText(template, random);
      int editInterval = 1 << random.nextInt(5);
      List<String> values =
          IntStream.range(0, 16)
              .mapToObj(index -> index % editInterval == 0 ? editedTemplate : template)
              .map(text -> expandPattern(text, random))
              .toList();

      DecimalColumn numbers = decodeNumbers(values, parser);

      assertThat(numbers != null || round > 0).as("decodes %s", values).isTrue();
      for (int index = 0; numbers != null && index < values.size(); index++) {
        byte[] value = TestData.toBytes(values.get(index));
        assertThat(numbers.findNumber(index))
            .as(values.get(index))
            .isEqualTo(parser.parseValue(value, 0, value.length));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "FLEET, 0, speed_kmh",
    "FLEET, 0, absent",
    "OPTIONAL_JSON, 0, depot",
    "EVENT_JSON, 0, x",
    "TEXT_COLUMNS, 6, ''",
    "SPARSE_COLUMNS, 1, ''"
  })
  void aggregatesAsTheRowFormatDoes(RowShape shape, int columnIndex, String field) {
    List<Row> rows = shape.generateRows(3, 400);
    TestRegion rowRegion = createRegion(rows, false);
    TestRegion columnarRegion = createRegion(rows, true);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 24; round++) {
      long startMicros = rows.get(random.nextInt(400)).cells().getFirst().timestampMicros();
      ScanRequest.Builder request =
          ScanRequest.newBuilder()
              .setIsReverse(random.nextBoolean())
              .setSeriesPrefixLength(Long.BYTES)
              .setMaxPageBytes(1 << random.nextInt(12, 20))
              .setSelection(
                  CellSelection.newBuilder()
                      .setStartTimestampMicros(random.nextBoolean() ? startMicros : 0)
                      .setEndTimestampMicros(random.nextBoolean() ? startMicros + 900_000_000 : 0))
              .setAggregate(
                  AggregateRequest.newBuilder()
                      .addInputs(createInput(columnIndex, field))
                      .setGroupsBySeries(random.nextBoolean())
                      .setBucketMicros(random.nextBoolean() ? 0 : 60_000_000));

      assertThat(aggregateRows(columnarRegion, request.clone()))
          .isNotEmpty()
          .isEqualTo(aggregateRows(rowRegion, request.clone()));
    }
  }

  /** The second file interleaves with the first, and overwrites and deletes some of its rows. */
  private static TestRegion createRegion(List<Row> rows, boolean isColumnar) {
    var fixture =
        new EngineFixture(
            1,
            TestData.createSchema(Long.BYTES, TestData.limitVersions(1)),
            Map.of("storage.columnar-blocks", String.valueOf(isColumnar)));
    var region = new TestRegion(fixture, KeyRange.ALL);
    for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
      for (int index = 0; index < rows.size(); index++) {
        if (index / 150 % 2 == fileIndex || index % 500 == 0) {
          region.writeRow(rows.get(index).key(), rows.get(index).cells().toArray(Cell[]::new));
        }
      }
      region.flushMemtables();
      region.compactFiles(fileIndex, fileIndex + 1);
    }
    region.writeRow(rows.get(700).key(), new TestData.DeleteRow());
    return region;
  }

  private static List<PartialGroup> aggregateRows(TestRegion region, ScanRequest.Builder request) {
    var groups = new GroupAccumulator(1, request.getIsReverse());
    ScanResponse page;
    do {
      page = region.scanPage(request.build());
      page.getAggregate().getGroupsList().forEach(groups::addGroup);
      if (request.getIsReverse()) {
        request.setEndKey(page.getResumeKey());
      } else {
        request.setStartKey(page.getResumeKey());
      }
    } while (!page.getResumeKey().isEmpty());
    groups.finishSeries();
    return groups.takeCompleteGroups();
  }

  private static AggregateInput.Builder createInput(int columnIndex, String jsonField) {
    return AggregateInput.newBuilder()
        .setFamilyId(1)
        .setQualifier(TestData.toByteString(RowShape.getQualifier(columnIndex)))
        .setEncoding(jsonField.isEmpty() ? ValueEncoding.DECIMAL_TEXT : ValueEncoding.JSON_FIELD)
        .setJsonField(jsonField);
  }

  private static String expandPattern(String pattern, SplittableRandom random) {
    String text = pattern;
    while (ALTERNATIVES.matcher(text).find()) {
      text =
          ALTERNATIVES
              .matcher(text)
              .replaceAll(
                  match -> {
                    String[] choices = match.group(1).split("\\|", -1);
                    return Matcher.quoteReplacement(choices[random.nextInt(choices.length)]);
                  });
    }
    return Pattern.compile("#").matcher(text).replaceAll(_ -> String.valueOf(random.nextInt(10)));
  }

  private static @Nullable DecimalColumn decodeNumbers(List<String> values, NumberParser parser)
      throws DataFormatException {
    var rows = new ByteWriter(0);
    // The encoder selects the tokenizer that is best for the first block.
    var encoder = new ColumnarEncoder();
    var payload = new ByteWriter(0);
    List<String> trainingValues =
        IntStream.range(0, 48).mapToObj(index -> "a constant literal " + index).toList();
    for (List<String> blockValues : List.of(trainingValues, values)) {
      rows.truncate(0);
      for (String value : blockValues) {
        rows.writeField(TestData.toBytes("key"));
        Slice.wrap(TestData.packMutations(List.of(new Cell(1, "q", 1, value)))).writeField(rows);
      }
      assertThat(encoder.encodeBlock(rows, payload)).isTrue();
    }
    var block = new ColumnarBlock(Slice.wrap(payload), rows.getLength(), ArrayScope.UNPOOLED);
    return parser.decodeColumn(Objects.requireNonNull(block.listCellColumns()).getFirst());
  }
}
