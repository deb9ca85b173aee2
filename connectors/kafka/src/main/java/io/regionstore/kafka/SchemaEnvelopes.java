package io.regionstore.kafka;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the JSON with a schema and a payload that {@code JsonConverter} expects by default. */
final class SchemaEnvelopes {
  private static final ObjectReader READER =
      new ObjectMapper().reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /**
   * A value of the payload whose schema is no container.
   *
   * @param path see {@link StoredPaths#paths}
   * @param type the name of the declared type, such as {@code int32}
   */
  record Field(String path, String type, JsonNode node) {}

  private SchemaEnvelopes() {}

  /** Returns the non-null fields in the part {@code root}, or none if it is no such JSON. */
  static List<Field> listFields(String root, byte[] bytes) {
    var fields = new ArrayList<Field>();
    try {
      JsonNode envelope = READER.readTree(bytes);
      addFields(root, envelope.path("schema"), envelope.path("payload"), fields);
    } catch (IOException | NumberFormatException notJson) {
      // Another converter has read these bytes.
    }
    return fields;
  }

  private static void addFields(String path, JsonNode schema, JsonNode node, List<Field> fields) {
    if (node.isNull() || node.isMissingNode()) {
      return;
    }
    String type = schema.path("type").asText();
    switch (type) {
      case "struct" -> {
        for (JsonNode fieldSchema : schema.path("fields")) {
          String name = fieldSchema.path("field").asText();
          addFields(path + "." + name, fieldSchema, node.path(name), fields);
        }
      }
      case "array" ->
          node.forEach(element -> addFields(path, schema.path("items"), element, fields));
      case "map" -> {
        JsonNode valueSchema = schema.path("values");
        node.properties()
            .forEach(
                entry ->
                    addFields(path + "." + entry.getKey(), valueSchema, entry.getValue(), fields));
        // A map whose keys are not strings is an array of pairs.
        for (int index = 0; node.isArray() && index < node.size(); index++) {
          addFields(path, schema.path("keys"), node.get(index).path(0), fields);
          addFields(path, valueSchema, node.get(index).path(1), fields);
        }
      }
      default -> fields.add(new Field(path, type, node));
    }
  }
}
