package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.RowMutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.converters.ByteArrayConverter;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Cast;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.Transformation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The converter changes the field "bad" to 0 or false, and Kafka's transformations follow it. */
class TransformedRecordTest {
  private static final String ROUTER = "RegexRouter regex=.* replacement=other";
  private static final String CUSTOM_REPLACE_FIELD = CustomReplaceField.class.getName();

  private final Map<String, String> connectorProperties = new HashMap<>();

  /** A transformation outside Kafka's package, whose properties the sink does not interpret. */
  public static final class CustomReplaceField extends ReplaceField.Value<SinkRecord> {}

  /** Delegates to {@link Cast} from outside Kafka's package. */
  public static final class CustomCast implements Transformation<SinkRecord> {
    private final Cast<SinkRecord> delegate = new Cast.Value<>();

    @Override
    public void configure(Map<String, ?> properties) {
      delegate.configure(properties);
    }

    @Override
    public SinkRecord apply(SinkRecord record) {
      return delegate.apply(record);
    }

    @Override
    public ConfigDef config() {
      return delegate.config();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      bad | Cast$Value spec=bad:int32
      bad | TimestampConverter$Value field=bad target.type=Timestamp format=yyyyMMdd
      w   | ReplaceField$Value renames=bad:w; Cast$Value spec=w:int32
      bad | io.regionstore.kafka.TransformedRecordTest$CustomCast spec=bad:int32
      """)
  void rejectsConvertedDefaultOfDiscardedValue(String columns, String chain) throws Exception {
    String badType = "string','default':'19700101";
    SinkRecord record = createRecord("int32", "1", badType, "20270106");

    assertThatThrownBy(() -> mapRecord(record, columns, chain))
        .hasMessageContaining("the converter has discarded the value of $value.bad");
    assertSameCells(
        mapRecord(createRecord("int32", "1", badType, "'20270106'"), columns, chain),
        mapRecord(createRecord("int32", "1", "string", "'20270106'"), columns, chain));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cast$Value spec=bad:int32", "Flatten$Value"})
  void acceptsUnstoredDiscardedValueWithDefault(String chain) throws Exception {
    SinkRecord record = createRecord("int32", "1", "string','default':'0", "12");

    assertSameCells(mapRecord(record, "v", chain), mapRecord(record, "v", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'int64','default':18446744073709551615                 | {'v':1}
      'int64','default':18446744073709551615                 | {'v':1,'bad':null}
      'int32','default':4294967298                           | {'v':1}
      'boolean','default':'true'                             | {'v':1}
      'array','items':{'type':'int8'},'default':[300]        | {'v':1}
      """)
  void rejectsChangedSchemaDefaultOnlyIfItIsStored(String badType, String payload)
      throws Exception {
    SinkRecord record = convertEnvelope(badType, payload);

    assertThatThrownBy(() -> mapRecord(record, "", ROUTER))
        .hasMessageContaining("the converter has changed");
    assertThatThrownBy(() -> mapRecord(record, "bad", ""))
        .hasMessageContaining("the converter has changed");
    assertSameCells(mapRecord(record, "v", ROUTER), mapRecord(record, "v", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'int64','default':5          | {'v':1}         | {'v':1,'bad':5}
      'int32','default':4294967298 | {'v':1,'bad':2} | {'v':1,'bad':2}
      'string','default':12        | {'v':1}         | {'v':1}
      """)
  void acceptsRecordThatStoresNoChangedDefault(String badType, String payload, String expectedJson)
      throws Exception {
    SinkRecord expected = WorkerRecords.convertJson("topic", 0, expectedJson.replace('\'', '"'));

    assertSameCells(
        mapRecord(convertEnvelope(badType, payload), "v,bad", ROUTER),
        mapRecord(expected, "v,bad", ""));
  }

  @ParameterizedTest
  @ValueSource(classes = {ByteArrayConverter.class, StringConverter.class})
  void acceptsUnparsedValueWithMismatchedEnvelope(Class<? extends Converter> converterType)
      throws Exception {
    byte[] bytes = formatEnvelope("'string'", "{'v':1,'bad':12}").getBytes(UTF_8);
    connectorProperties.put("value.converter", converterType.getName());
    try (Converter converter = Utils.newInstance(converterType)) {
      SinkRecord record = createConsumedRecord("7", bytes, converter.toConnectData("topic", bytes));

      assertSameCells(
          mapRecord(record, "$value=raw,absent", ROUTER), mapRecord(record, "$value=raw", ""));
    }
  }

  @Test
  void checksEnvelopeThatCustomTransformationMayHaveParsed() {
    connectorProperties.put("value.converter", StringConverter.class.getName());
    SinkRecord parsedRecord = createRecord("int32", "1", "int32", "'E7'");

    assertThatThrownBy(() -> mapRecord(parsedRecord, "bad", CUSTOM_REPLACE_FIELD))
        .hasMessageContaining("the converter has changed");
  }

  @Test
  void ignoresConsumedKeyOnlyIfValueToKeyAlwaysReplacesIt() throws Exception {
    connectorProperties.put("key.converter", JsonConverter.class.getName());
    SinkRecord record =
        createConsumedRecord(
            "12 Main St",
            "{\"id\":\"a\"}".getBytes(UTF_8),
            new SchemaAndValue(null, Map.of("id", "a")));

    assertThat(mapRecord(record, "", "ValueToKey fields=id; ExtractField$Key field=id").getKey())
        .asString(UTF_8)
        .isEqualTo("a");
    for (String chain :
        List.of(
            ROUTER,
            "ValueToKey fields=id predicate=isMatch",
            CUSTOM_REPLACE_FIELD + "; ValueToKey fields=id")) {
      assertThatThrownBy(() -> mapRecord(record, "", chain))
          .hasMessageContaining("key has data after its first JSON value");
    }
  }

  @Test
  void rejectsChangedFieldThatCustomTransformationHasMoved() {
    SinkRecord record = createRecord("int32", "1", "int32", "'E7'");

    assertThatThrownBy(() -> mapRecord(record, "w", CUSTOM_REPLACE_FIELD + " renames=bad:w"))
        .hasMessageContaining("the converter has changed");
  }

  @Test
  void rejectsChangedKeyThatCustomTransformationHasMoved() {
    // The consumed value lacks "w", which holds the converter's result for the consumed key.
    SinkRecord record =
        createConsumedRecord(
            "18446744073709551615",
            "{}".getBytes(UTF_8),
            new SchemaAndValue(null, Map.of("w", -1L)));
    connectorProperties.put(SinkConfig.KEY_FIELDS, RecordField.TIMESTAMP);

    assertThatThrownBy(() -> mapRecord(record, "w", CUSTOM_REPLACE_FIELD))
        .hasMessageContaining("the converter has changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'1799222400000'", "18446744073709551615"})
  void rejectsChangedNumberThatIsConvertedToTimestamp(String literal) throws Exception {
    String chain = "TimestampConverter$Value field=bad target.type=Timestamp";

    assertThatThrownBy(() -> mapRecord(createRecord("int32", "1", "int64", literal), "bad", chain))
        .hasMessageContaining("the converter has changed");
    assertSameCells(
        mapRecord(createRecord("int32", "1", "int64", "0"), "bad", chain),
        mapRecord(createRecord("int32", "1", "string", "'1970-01-01T00:00:00.000Z'"), "bad", ""));
  }

  @Test
  @Tag("expected-failure")
  void rejectsChangedNumberThatIsFormattedAsTime() throws Exception {
    SinkRecord record = createRecord("int32", "1", "int64", "'1799222400000'");

    assertSameCells(
        mapRecord(
            record, "bad", "TimestampConverter$Value field=bad target.type=string format=yyyy"),
        mapRecord(createRecord("int32", "1", "string", "'1970'"), "bad", ""));
  }

  @Test
  @Tag("expected-failure")
  void acceptsUnstoredDiscardedValueWithDefaultAfterFlattenAndCast() {
    SinkRecord record = createRecord("int32", "1", "string','default':'0", "12");

    assertThatThrownBy(() -> mapRecord(record, "v", "Flatten$Value; Cast$Value spec=v:int64"))
        .hasMessageContaining("the converter has discarded");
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

  private static String formatEnvelope(String badType, String payload) {
    return "{'schema':{'type':'struct','fields':[{'field':'v','type':'int32'},{'field':'bad','optional':true,'type':%s}]},'payload':%s}"
        .formatted(badType, payload)
        .replace('\'', '"');
  }

  private static SinkRecord convertEnvelope(String badType, String payload) {
    return WorkerRecords.convertJson(
        "topic", 0, formatEnvelope(badType, payload), /* hasSchema= */ true);
  }

  private static SinkRecord createConsumedRecord(
      String key, byte[] valueBytes, SchemaAndValue value) {
    return new InternalSinkRecord(
        new ProcessingContext<>(
            new ConsumerRecord<>("topic", 0, 0, key.getBytes(UTF_8), valueBytes)),
        new SinkRecord(
            "topic", 0, null, key, value.schema(), value.value(), 0, 1_799_222_400_000L, null));
  }

  /** {@code chain} has the form "CLASS NAME=VALUE ...; CLASS ...". */
  @SuppressWarnings("unchecked") // Kafka's transformations accept any type of record.
  private RowMutation mapRecord(SinkRecord record, String columns, String chain)
      throws ClassNotFoundException {
    var properties =
        new HashMap<>(
            Map.of(
                SinkConfig.SEEDS, "unused",
                SinkConfig.TABLE, "unused",
                SinkConfig.FAMILY, "data",
                SinkConfig.COLUMNS, columns));
    properties.putAll(connectorProperties);
    var aliases = new ArrayList<String>();
    SinkRecord transformed = record;
    for (String step : chain.isEmpty() ? new String[0] : chain.split("; ", -1)) {
      String alias = "step" + aliases.size();
      aliases.add(alias);
      String packagePrefix = step.startsWith("io.") ? "" : "org.apache.kafka.connect.transforms.";
      Map<String, String> stepProperties = Utils.parseMap("type=" + packagePrefix + step, "=", " ");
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
