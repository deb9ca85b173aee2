package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.RowMutation;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.data.Values;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordMapperTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      $key                 | {"v":1}                                   | van-7
      $key,$timestamp      | {"v":1}                                   | van-7#1799222400000
      vehicle.vehicle.id,n | {"vehicle":{"vehicle":{"id":"a"}},"n":12} | a#12
      a.b                  | {"a.b":"flat","a":{"b":"nested"}}         | flat
      $value.$id,last      | {"$id":"a","last":"b#c","v":1}            | a#b#c
      """)
  void joinsKeyFields(String keyFields, String json, String expectedKey) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.KEY_FIELDS, keyFields)));
    assertThat(mapper.createMutation(parseRecord(json)).getKey())
        .asString(UTF_8)
        .isEqualTo(expectedKey);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      null                      | RecordIsTombstone
      "text"                    | such as JsonConverter
      {"n":1,"v":1}             | the field 'id' is absent or null
      {"id":"","n":1,"v":1}     | the key field 'id' is empty
      {"id":"a#b","n":1,"v":1}  | separates the parts of a key
      {"id":"a","n":1,"v":null} | no value for any column
      {"id":"\\ud83d","n":1,"v":1} | unpaired surrogate
      """)
  void rejectsInvalidRecord(String json, String expectedMessage) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.KEY_FIELDS, "id,n")));
    assertThatThrownBy(() -> mapper.createMutation(parseRecord(json)))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','v':18446744073709551615}",
        "{'id':'a','v':-89014103211118510720}",
        "{'id':'a','v':12345678901234567.89}",
        "{'id':'a','v':1e999}",
        "{'id':007,'v':18446744073709551615}",
        "{'id':'a','v':1E-999}",
        "{'id':'a','v':{'sims':[1,89014103211118510720]}}",
        "{'id':89014103211118510720,'v':1}"
      })
  void rejectsNumberThatConverterHasChanged(String json) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.KEY_FIELDS, "id")));

    assertThatThrownBy(() -> mapper.createMutation(parseRecord(json.replace('\'', '"'))))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("the converter has changed the number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'int8'                           | 128
      'int8'                           | 0128
      'int16'                          | -40000
      'int32'                          | 3000000000
      'int32'                          | 18446744073709551615
      'int32'                          | '12'
      'int64'                          | 31.5
      'double'                         | 89014103211118510720
      'double'                         | 'NaN'
      'float'                          | 1e39
      'float'                          | 1e-50
      'float'                          | 52.52000660000000012345
      'boolean'                        | 1
      'array','items':{'type':'int8'}  | [1,300]
      'map','keys':{'type':'string'},'values':{'type':'int8'} | {'a':300}
      'map','keys':{'type':'int8'},'values':{'type':'int8'}   | [[300,1]]
      """)
  void rejectsValueThatConverterHasChangedToItsDeclaredType(String type, String literal) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, "v")));

    assertThatThrownBy(() -> mapper.createMutation(parseRecordWithSchema(type, literal)))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("the converter has changed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'string','optional':true          | 12
      'string','optional':true          | {'a':1}
      'bytes','optional':true           | true
      'array','items':{'type':'string'} | 'a'
      'array','items':{'type':'string'} | {'a':'b'}
      'array','items':{'type':'string','optional':true} | ['a',12]
      'map','keys':{'type':'string'},'values':{'type':'string','optional':true} | {'a':12}
      """)
  void rejectsValueThatConverterHasDiscarded(String type, String literal) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, "v,$key=key")));

    assertThatThrownBy(() -> mapper.createMutation(parseRecordWithSchema(type, literal)))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("the converter has discarded the value of $value.v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      v | 'string','optional':true          | null
      v | 'bytes'                           | 'eA=='
      v | 'array','items':{'type':'string'} | []
      v | 'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'1'} | 1.5
      w | 'string','optional':true          | 12
      """)
  void acceptsAbsentFieldIfNoStoredValueIsDiscarded(String column, String type, String literal) {
    var mapper =
        new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, column + ",absent,$key=key")));

    assertThat(mapper.createMutation(parseRecordWithSchema(type, literal)).getKey())
        .asString(UTF_8)
        .isEqualTo("van-7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsValueThatConverterHasChangedToTypeOfSchemaContent(boolean isWorkerProperty) {
    String schema = "{\"type\":\"struct\",\"fields\":[{\"field\":\"v\",\"type\":\"int16\"}]}";
    Map<String, String> properties =
        Map.of("value.converter", "JsonConverter", "value.converter.schema.content", schema);
    var mapper =
        new RecordMapper(
            new SinkConfig(
                createConfig(isWorkerProperty ? Map.of() : properties).originalsStrings(),
                new AbstractConfig(new ConfigDef(), isWorkerProperty ? properties : Map.of())));
    Map<String, String> converterProperties = Map.of("schema.content", schema);
    SinkRecord valid = WorkerRecords.convertJson("topic", 0, "{\"v\":31}", converterProperties);
    SinkRecord altered =
        WorkerRecords.convertJson("topic", 0, "{\"v\":40000}", converterProperties);

    assertThat(mapper.createMutation(valid).getKey()).asString(UTF_8).isEqualTo("van-7");
    assertThatThrownBy(() -> mapper.createMutation(altered))
        .hasMessageContaining("changed the number 40000 to -25536");
  }

  @ParameterizedTest
  @MethodSource
  void rejectsChangedValueAfterCastToAnotherType(String type, String literal, Object castValue) {
    var mapper =
        new RecordMapper(
            createConfig(
                Map.of(
                    "transforms", "cast",
                    "transforms.cast.type", "org.apache.kafka.connect.transforms.Cast$Value")));
    SinkRecord converted = parseRecordWithSchema("'" + type + "'", literal);
    Schema schema = SchemaBuilder.struct().field("v", Values.inferSchema(castValue)).build();
    Struct value = new Struct(schema).put("v", castValue);
    SinkRecord transformed =
        converted.newRecord(
            "topic", 0, null, converted.key(), schema, value, converted.timestamp());

    assertThatThrownBy(() -> mapper.createMutation(transformed))
        .hasMessageContaining("the converter has changed");
  }

  static List<Arguments> rejectsChangedValueAfterCastToAnotherType() {
    return List.of(
        Arguments.of("int16", "40000", -25536),
        Arguments.of("int64", "31.5", (short) 31),
        Arguments.of("int64", "31.5", (byte) 31),
        Arguments.of("double", "'12'", 0L),
        Arguments.of("int32", "'12'", false),
        Arguments.of("boolean", "1", 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'int8'    | -128
      'int8'    | 44
      'int32'   | 12.0
      'int64'   | 9223372036854775807
      'double'  | 12
      'double'  | 100000000000000000000
      'double'  | 31.100000000000001
      'float'   | 52.520006599999997
      'boolean' | false
      'string'  | '18446744073709551615'
      """)
  void acceptsValueOfItsDeclaredType(String type, String literal) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, "v")));

    assertThat(mapper.createMutation(parseRecordWithSchema(type, literal)).getKey())
        .asString(UTF_8)
        .isEqualTo("van-7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'v':9223372036854775807}",
        "{'v':31.100000000000001}",
        "{'v':0.30000000000000004}",
        "{'v':48.10000000000000000000}",
        "{'v':0.0e0}",
        "{'v':4.9E-324}",
        "{'v':'18446744073709551615'}",
        "{'v':1,'unstored':18446744073709551615}",
        "{'v':-1,'unstored':18446744073709551615}",
        "{'v':[-1],'v2':{'v':18446744073709551615}}",
        "{'v':0.3,'unstored':0.29999999999999998}"
      })
  void acceptsRecordWhoseStoredNumbersAreUnchanged(String json) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, "v")));

    assertThat(mapper.createMutation(parseRecord(json.replace('\'', '"'))).getKey())
        .asString(UTF_8)
        .isEqualTo("van-7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a.b        | {"a":{"b":18446744073709551615}}
      a.b        | {"a.b":18446744073709551615}
      a          | {"a":[{"b":18446744073709551615}]}
      $value.a=a | {"a":18446744073709551615}
      $value=a   | 18446744073709551615
      """)
  void rejectsChangedNumberInMappedField(String columns, String json) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, columns)));

    assertThatThrownBy(() -> mapper.createMutation(parseRecord(json)))
        .hasMessageContaining("the converter has changed the number");
  }

  @Test
  void rejectsChangedNumberInPayloadOfEnvelope() {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.COLUMNS, "v")));
    SinkRecord record =
        replaceField(
            parseRecord("{\"schema\":null,\"payload\":{\"v\":18446744073709551615}}"), -1L);

    assertThatThrownBy(() -> mapper.createMutation(record))
        .hasMessageContaining("the converter has changed the number");
  }

  @Test
  void rejectsChangedNumberThatTransformationHasRenamedOrCast() {
    var mapper =
        new RecordMapper(
            createConfig(
                Map.of(
                    SinkConfig.COLUMNS,
                    "v",
                    "transforms",
                    "rename,cast",
                    "transforms.rename.type",
                    "org.apache.kafka.connect.transforms.ReplaceField$Value",
                    "transforms.rename.renames",
                    "sim:v",
                    "transforms.cast.type",
                    "org.apache.kafka.connect.transforms.Cast$Value")));

    for (Object value : List.of(-1L, "-1", -1.0, -1f)) {
      SinkRecord record = replaceField(parseRecord("{\"sim\":18446744073709551615}"), value);
      assertThatThrownBy(() -> mapper.createMutation(record))
          .hasMessageContaining("the converter has changed the number");
    }
  }

  @Test
  void acceptsRealNumberBesideUnstoredOneAfterFilter() {
    SinkRecord record = parseRecord("{\"v\":-1,\"sim\":18446744073709551615}");

    assertThat(
            createMapperWithTransformation("Filter")
                .createMutation(record)
                .takeSnapshot()
                .packedMutations())
        .asString(UTF_8)
        .contains("-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"17.403963721629258", "1234567890123456.7"})
  void keepsDigitsOfDecimalThatMayBeDouble(String literal) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.KEY_FIELDS, "id")));

    RowMutation mutation =
        mapper.createMutation(parseRecord("{\"id\":%1$s,\"v\":%1$s}".formatted(literal)));

    assertThat(mutation.getKey()).asString(UTF_8).isEqualTo(literal);
    assertThat(mutation.takeSnapshot().packedMutations()).asString(UTF_8).contains(literal);
  }

  @ParameterizedTest
  @CsvSource({"1234567890123456.7,1234567890123456.8", "0.3,0.29999999999999998"})
  void rejectsTwoDecimalsThatBecomeOneDouble(String first, String second) {
    var mapper = new RecordMapper(createConfig(Map.of(SinkConfig.KEY_FIELDS, "id")));
    SinkRecord record = parseRecord("{\"id\":1,\"a\":%s,\"b\":%s}".formatted(first, second));

    assertThatThrownBy(() -> mapper.createMutation(record))
        .hasMessageContaining("the converter has changed the number");
  }

  @Test
  void rejectsDateWithoutSeparatorsAsTimestamp() {
    assertThatThrownBy(() -> extractMicros("ms", "20270106080000"))
        .hasMessageContaining("date without separators");
  }

  @Test
  void countsHeadersAndRemovedFieldsInSizeOfRecord() {
    String photo = "x".repeat(100_000);
    SinkRecord transformed =
        parseRecord("{\"photo\":\"" + photo + "\"}")
            .newRecord("topic", 0, null, null, null, Map.of(), null);
    SinkRecord withHeader = parseRecord("{}");
    withHeader.headers().addString("photo", photo);

    assertThat(RecordSizes.estimateHeapBytes(transformed)).isGreaterThan(photo.length());
    assertThat(RecordSizes.estimateHeapBytes(withHeader)).isGreaterThan(photo.length());
  }

  @Test
  void explainsHowToStoreValueWithoutFields() {
    var mapper = new RecordMapper(createConfig(Map.of()));
    assertThatThrownBy(() -> mapper.createMutation(parseRecord("12")))
        .hasMessageContaining("$value=QUALIFIER");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      s  | 1799222400.25
      ms | "1799222400250"
      us | 1799222400250000
      ns | 1799222400250000999
      '' | "2027-01-06T08:00:00.25Z"
      '' | "2027-01-06 09:00:00.250+01:00"
      """)
  void parsesTimestamp(String unit, String json) {
    assertThat(extractMicros(unit, json)).isEqualTo(1_799_222_400_250_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      '' | 1799222400            | Set regionstore.timestamp.unit
      s  | 1799222400250         | unit should probably be ms
      ms | 1799222400            | unit should probably be s
      s  | 1e300                 | outside the years 1980 to 9999
      s  | "2027-01-06T08:00:00" | with an offset
      s  | true                  | is neither a number
      """)
  void rejectsInvalidTimestamp(String unit, String json, String expectedMessage) {
    assertThatThrownBy(() -> extractMicros(unit, json))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "Köln"             | Köln
      12345678.5         | 12345678.5
      0.00001            | 0.00001
      9007199254740993   | 9007199254740993
      false              | false
      {"a":[1,null,"x"]} | {"a":[1,null,"x"]}
      """)
  void encodesJsonValueAsText(String json, String expectedText) {
    assertThat(encodeValue(null, parseRecord(json).value())).isEqualTo(expectedText);
  }

  @Test
  void encodesLogicalTypesAndBytes() {
    assertThat(
            encodeValue(
                Timestamp.SCHEMA, Timestamp.toLogical(Timestamp.SCHEMA, 1_799_222_400_000L)))
        .isEqualTo("2027-01-06T08:00:00.000Z");
    assertThat(encodeValue(Date.SCHEMA, Date.toLogical(Date.SCHEMA, 1))).isEqualTo("1970-01-02");
    assertThat(encodeValue(Time.SCHEMA, Time.toLogical(Time.SCHEMA, 1500)))
        .isEqualTo("00:00:01.500");
    assertThat(encodeValue(Decimal.schema(2), new BigDecimal("1.50"))).isEqualTo("1.50");
    assertThat(encodeValue(Schema.BYTES_SCHEMA, ByteBuffer.wrap("abcd".getBytes(UTF_8), 1, 2)))
        .isEqualTo("bc");
  }

  @Test
  void readsStructWithoutReplacingNullByDefault() {
    Schema schema =
        SchemaBuilder.struct()
            .field("time", Timestamp.SCHEMA)
            .field("rpm", SchemaBuilder.int32().optional().defaultValue(0).build())
            .build();
    Struct value =
        new Struct(schema).put("time", Timestamp.toLogical(Timestamp.SCHEMA, 1_799_222_400_000L));
    var record = new SinkRecord("topic", 0, null, null, schema, value, 0);

    assertThat(new RecordField("rpm").findValue(record).value()).isNull();
    assertThat(
            new TimestampField(createConfig(Map.of(SinkConfig.TIMESTAMP_FIELD, "time")))
                .extractMicros(record))
        .isEqualTo(1_799_222_400_000_000L);
    assertThat(encodeValue(schema, value)).isEqualTo("{\"time\":1799222400000,\"rpm\":null}");
  }

  private static String encodeValue(Schema schema, Object value) {
    return new String(new ValueEncoder().encodeValue(new SchemaAndValue(schema, value)), UTF_8);
  }

  private static long extractMicros(String unit, String json) {
    return new TimestampField(
            createConfig(
                Map.of(SinkConfig.TIMESTAMP_FIELD, "time", SinkConfig.TIMESTAMP_UNIT, unit)))
        .extractMicros(parseRecord("{\"time\":" + json + "}"));
  }

  private static RecordMapper createMapperWithTransformation(String type) {
    return new RecordMapper(
        createConfig(
            Map.of(
                SinkConfig.COLUMNS,
                "v",
                "transforms",
                "first",
                "transforms.first.type",
                "org.apache.kafka.connect.transforms." + type)));
  }

  /** Returns {@code record} with {@code v} as its only field. */
  private static SinkRecord replaceField(SinkRecord record, Object value) {
    return record.newRecord(
        "topic", 0, null, record.key(), null, Map.of("v", value), record.timestamp());
  }

  private static SinkRecord parseRecord(String json) {
    return WorkerRecords.convertJson("topic", 0, json);
  }

  /** The converter changes the record's other field from 300 to 44. */
  private static SinkRecord parseRecordWithSchema(String type, String literal) {
    String json =
        "{'schema':{'type':'struct','fields':[{'field':'v','type':%s},{'field':'unstored','type':'int8'}]},'payload':{'v':%s,'unstored':300}}"
            .formatted(type, literal);
    return WorkerRecords.convertJson("topic", 0, json.replace('\'', '"'), /* hasSchema= */ true);
  }

  private static SinkConfig createConfig(Map<String, String> overrides) {
    var properties = new HashMap<>(overrides);
    properties.putAll(
        Map.of(SinkConfig.SEEDS, "unused", SinkConfig.TABLE, "unused", SinkConfig.FAMILY, "data"));
    return new SinkConfig(properties);
  }
}
