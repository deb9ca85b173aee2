package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.runtime.InternalSinkRecord;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkRecord;

/** Creates records as a worker with {@link JsonConverter} does. */
final class WorkerRecords {
  private WorkerRecords() {}

  static SinkRecord convertJson(String topic, long offset, String json) {
    return convertJson(topic, offset, json, /* hasSchema= */ false);
  }

  static SinkRecord convertJson(String topic, long offset, String json, boolean hasSchema) {
    return convertJson(topic, offset, json, Map.of("schemas.enable", hasSchema));
  }

  static SinkRecord convertJson(
      String topic, long offset, String json, Map<String, ?> converterProperties) {
    byte[] bytes = json.getBytes(UTF_8);
    try (var converter = new JsonConverter()) {
      converter.configure(converterProperties, /* isKey= */ false);
      SchemaAndValue converted = converter.toConnectData(topic, bytes);
      return new InternalSinkRecord(
          new ProcessingContext<>(new ConsumerRecord<>(topic, 0, offset, null, bytes)),
          new SinkRecord(
              topic,
              0,
              null,
              "van-7",
              converted.schema(),
              converted.value(),
              offset,
              1_799_222_400_000L,
              null));
    }
  }
}
