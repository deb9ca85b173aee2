package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.RowMutation;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadBytesTest {
  private static final byte[] VALID_BYTES = {'1'};

  /** The worker's properties, which apply to both the key and the value. */
  private final Map<String, String> converterProperties =
      new HashMap<>(Map.of("schemas.enable", "false"));

  private String keyFields = "$key";

  @ParameterizedTest
  @CsvSource({"UTF-8, 00000080", "UTF-8, 4dfc6c6c6572", "UTF-8, efbfbdc3", "US-ASCII, c3bc"})
  void rejectsTextWithReplacedBytes(String encoding, String hex) {
    converterProperties.put("converter.encoding", encoding);
    byte[] bytes = HexFormat.of().parseHex(hex);

    assertThatThrownBy(() -> mapRecord(StringConverter.class, bytes, VALID_BYTES))
        .hasMessageContaining("key is not valid " + encoding);
    assertThatThrownBy(() -> mapRecord(StringConverter.class, VALID_BYTES, bytes))
        .hasMessageContaining("value is not valid " + encoding);
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, efbfbd, \uFFFD", "UTF-16BE, fffd, \uFFFD", "ISO-8859-1, 4dfc, Mü"})
  void acceptsValidText(String encoding, String hex, String expectedKey) throws Exception {
    converterProperties.put("converter.encoding", encoding);
    byte[] bytes = HexFormat.of().parseHex(hex);

    assertThat(mapRecord(StringConverter.class, bytes, bytes).getKey())
        .isEqualTo(expectedKey.getBytes(UTF_8));
  }

  @Test
  void acceptsInvalidKeyThatIsNotStored() throws Exception {
    keyFields = "$value";

    assertThat(mapRecord(StringConverter.class, new byte[] {-1}, VALID_BYTES).getKey())
        .isEqualTo(VALID_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"v\":1}\n{\"v\":2}", "{\"v\":01},{\"v\":2}", "12 Main St", "\"a\"b"})
  void rejectsDataAfterFirstJsonValue(String json) throws Exception {
    byte[] bytes = json.getBytes(UTF_8);

    assertThatThrownBy(() -> mapRecord(JsonConverter.class, bytes, VALID_BYTES))
        .hasMessageContaining("key has data after its first JSON value");
    assertThatThrownBy(() -> mapRecord(JsonConverter.class, VALID_BYTES, bytes))
        .hasMessageContaining("value has data after its first JSON value");
    assertThat(mapRecord(StringConverter.class, bytes, bytes).getKey()).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s \r\n", "%s\0", "%s,\n", "\uFEFF%s\0"})
  void acceptsTerminatorAfterJsonValue(String format) throws Exception {
    byte[] bytes = format.formatted("{\"v\":1}").getBytes(UTF_8);

    assertThat(mapRecord(JsonConverter.class, bytes, bytes).getKey())
        .asString(UTF_8)
        .isEqualTo("{\"v\":1}");
  }

  @Test
  void acceptsJsonInUtf16() throws Exception {
    byte[] bytes = "\"van\"\n".getBytes(UTF_16BE);

    assertThat(mapRecord(JsonConverter.class, bytes, bytes).getKey())
        .asString(UTF_8)
        .isEqualTo("van");
  }

  private RowMutation mapRecord(Class<? extends Converter> type, byte[] key, byte[] value)
      throws Exception {
    var workerProperties = new HashMap<String, String>();
    for (String prefix : new String[] {"key.converter", "value.converter"}) {
      workerProperties.put(prefix, type.getName());
      converterProperties.forEach((name, text) -> workerProperties.put(prefix + "." + name, text));
    }
    var config =
        new SinkConfig(
            Map.of(
                SinkConfig.SEEDS, "unused",
                SinkConfig.TABLE, "unused",
                SinkConfig.FAMILY, "data",
                SinkConfig.KEY_FIELDS, keyFields,
                SinkConfig.COLUMNS, "$value=v"),
            new AbstractConfig(new ConfigDef(), workerProperties));
    try (Converter converter = Utils.newInstance(type)) {
      converter.configure(converterProperties, /* isKey= */ false);
      SchemaAndValue convertedKey = converter.toConnectData("topic", key);
      SchemaAndValue convertedValue = converter.toConnectData("topic", value);
      return new RecordMapper(config)
          .createMutation(
              new InternalSinkRecord(
                  new ProcessingContext<>(new ConsumerRecord<>("topic", 0, 0, key, value)),
                  new SinkRecord(
                      "topic",
                      0,
                      convertedKey.schema(),
                      convertedKey.value(),
                      convertedValue.schema(),
                      convertedValue.value(),
                      0,
                      1_799_222_400_000L,
                      null)));
    }
  }
}
