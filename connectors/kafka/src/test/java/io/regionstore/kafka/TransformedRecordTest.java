package io.regionstore.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.RowMutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.Transformation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The converter changes the field "bad" to 0 or false, and Kafka's transformations follow it. */
class TransformedRecordTest {
  @ParameterizedTest
  @CsvSource({
    "double, 0.0, boolean, 0",
    "boolean, false, int32, \"E7\"",
    "int32, 0, int32, \"E7\""
  })
  void acceptsZeroOrFalseBesideDroppedFieldOfWrongType(
      String type, String literal, String badType, String badLiteral) throws Exception {
    SinkRecord record = createRecord(type, literal, badType, badLiteral);

    assertSameCells(
        mapRecord(record, "", "ReplaceField$Value exclude=bad"), mapRecord(record, "v", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''      | ReplaceField$Value include=v
      v,bad   | ReplaceField$Value exclude=bad
      w=v     | ReplaceField$Value exclude=bad renames=v:w
      ''      | Cast$Value spec=v:int64; ReplaceField$Value exclude=bad
      ''      | HeaderFrom$Value fields=bad headers=bad operation=move
      v       | RegexRouter regex=.* replacement=other
      v       | InsertField$Value offset.field=offset
      $key=v  | ValueToKey fields=v; ExtractField$Key field=v
      """)
  void acceptsZeroBesideChangedFieldThatIsNotStored(String columns, String chain) throws Exception {
    SinkRecord record = createRecord("int32", "0", "int32", "\"E7\"");

    assertSameCells(mapRecord(record, columns, chain), mapRecord(record, "v", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''       | ReplaceField$Value exclude=v
      v        | ReplaceField$Value exclude=v renames=bad:v
      ''       | ReplaceField$Value renames=bad:a; ReplaceField$Value renames=a:b
      w        | ReplaceField$Value renames=bad:w; Cast$Value spec=w:boolean
      $key=k   | ValueToKey fields=bad; ReplaceField$Value exclude=bad
      $key=k   | ValueToKey fields=`bad` field.syntax.version=V2
      $value=w | ExtractField$Value field=bad
      a_bad    | HoistField$Value field=a; Flatten$Value delimiter=_
      bad      | RegexRouter regex=.* replacement=other
      """)
  void rejectsChangedFieldThatIsStored(String columns, String chain) {
    SinkRecord record = createRecord("int32", "0", "int32", "\"E7\"");

    assertThatThrownBy(() -> mapRecord(record, columns, chain))
        .hasMessageContaining("the converter has changed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"a.b":18446744073709551615}
      {"a":[{"b":18446744073709551615}]}
      {"payload":{"bad":18446744073709551615}}
      {"":{"bad":18446744073709551615}}
      """)
  void rejectsChangedNumberBesideDroppedFieldWithoutSchema(String json) {
    SinkRecord record = WorkerRecords.convertJson("topic", 0, json);

    assertThatThrownBy(() -> mapRecord(record, "", "ReplaceField$Value exclude=bad"))
        .hasMessageContaining("the converter has changed");
  }

  @Test
  void acceptsNumberThatEqualsChangedDroppedOneWithoutSchema() throws Exception {
    SinkRecord record =
        WorkerRecords.convertJson("topic", 0, "{\"v\":-1,\"bad\":18446744073709551615}");

    assertSameCells(
        mapRecord(record, "", "ReplaceField$Value exclude=bad"), mapRecord(record, "v", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      string                 | ReplaceField$Value exclude=other
      string                 | ReplaceField$Value renames=bad:w
      string','default':'n/a | ReplaceField$Value exclude=other
      bytes','default':'eA== | ReplaceField$Value exclude=other
      """)
  void rejectsDiscardedValueUnlessItIsDropped(String badType, String chain) throws Exception {
    SinkRecord record = createRecord("int32", "1", badType, "12");

    assertThatThrownBy(() -> mapRecord(record, "", chain))
        .hasMessageContaining("the converter has discarded");
    assertSameCells(
        mapRecord(record, "v,bad", "ReplaceField$Value exclude=bad"), mapRecord(record, "v", ""));
  }

  @Test
  @Tag("expected-failure")
  void acceptsZeroBesideUnstoredFieldOfWrongTypeAfterFlatten() {
    SinkRecord record = createRecord("int32", "0", "int32", "\"E7\"");

    assertThatThrownBy(() -> mapRecord(record, "v", "Flatten$Value"))
        .hasMessageContaining("the converter has changed");
  }

  private static void assertSameCells(RowMutation actual, RowMutation expected) {
    assertThat(actual.takeSnapshot().packedMutations())
        .isEqualTo(expected.takeSnapshot().packedMutations());
  }

  private static SinkRecord createRecord(
      String type, String literal, String badType, String badLiteral) {
    String json =
        "{'schema':{'type':'struct','fields':[{'field':'v','type':'%s'},{'field':'bad','type':'%s','optional':true}]},'payload':{'v':%s,'bad':%s}}"
            .formatted(type, badType, literal, badLiteral);
    return WorkerRecords.convertJson("topic", 0, json.replace('\'', '"'), /* hasSchema= */ true);
  }

  /** {@code chain} has the form "CLASS NAME=VALUE ...; CLASS ...". */
  @SuppressWarnings("unchecked") // Kafka's transformations accept any type of record.
  private static RowMutation mapRecord(SinkRecord record, String columns, String chain)
      throws ClassNotFoundException {
    var properties =
        new HashMap<>(
            Map.of(
                SinkConfig.SEEDS, "unused",
                SinkConfig.TABLE, "unused",
                SinkConfig.FAMILY, "data",
                SinkConfig.COLUMNS, columns));
    var aliases = new ArrayList<String>();
    SinkRecord transformed = record;
    for (String step : chain.isEmpty() ? new String[0] : chain.split("; ", -1)) {
      String alias = "step" + aliases.size();
      aliases.add(alias);
      Map<String, String> stepProperties =
          Utils.parseMap("type=org.apache.kafka.connect.transforms." + step, "=", " ");
      stepProperties.forEach(
          (name, value) -> properties.put("transforms." + alias + "." + name, value));
      try (Transformation<SinkRecord> transformation =
          Utils.newInstance(stepProperties.get("type"), Transformation.class)) {
        transformation.configure(stepProperties);
        transformed = transformation.apply(transformed);
      }
    }
    properties.put("transforms", String.join(",", aliases));
    return new RecordMapper(new SinkConfig(properties)).createMutation(transformed);
  }
}
