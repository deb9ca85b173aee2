package io.regionstore.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads the JSON with a schema and a payload that {@code JsonConverter} expects by default, or the
 * bare payload of a schema in its property {@code schema.content}.
 */
final class SchemaEnvelopes {
  /** Accepts the same syntax as {@code JsonConverter}. */
  static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS).build();

  private static final ObjectReader READER =
      new ObjectMapper(JSON).reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /**
   * A payload value or default whose schema is no container, or a declared array that is none.
   *
   * @param path see {@link StoredPaths#paths}
   */
  record Field(String path, JsonNode schema, JsonNode node) {
    /** Returns the name of the declared type, such as {@code int32}. */
    String getType() {
      return schema.path("type").asText();
    }
  }

  private final Map<String, JsonNode> configuredSchemasByRoot;
  private final boolean isKeyUnparsed;
  private final boolean isValueUnparsed;

  SchemaEnvelopes(SinkConfig config) {
    isKeyUnparsed = config.isUnparsed("key.converter");
    isValueUnparsed = config.isUnparsed("value.converter");
    configuredSchemasByRoot =
        Map.of(
            RecordField.KEY, parseSchema(config, "key.converter"),
            RecordField.VALUE, parseSchema(config, "value.converter"));
  }

  /** Returns a missing node if the converter has no {@code schema.content}. */
  private static JsonNode parseSchema(SinkConfig config, String converterProperty) {
    try {
      return READER.readTree(config.getSchemaContent(converterProperty));
    } catch (IOException notJson) {
      // The property belongs to another converter, since JsonConverter has not rejected it.
      return MissingNode.getInstance();
    }
  }

  /** Returns the non-null fields in the part {@code root}, or none if it is no such JSON. */
  List<Field> listFields(String root, byte[] bytes) {
    if (root.equals(RecordField.KEY) ? isKeyUnparsed : isValueUnparsed) {
      return List.of();
    }
    var fields = new ArrayList<Field>();
    try {
      JsonNode json = READER.readTree(bytes);
      JsonNode configuredSchema = requireNonNull(configuredSchemasByRoot.get(root));
      if (configuredSchema.isMissingNode()) {
        addFields(root, json.path("schema"), json.path("payload"), fields);
      } else {
        addFields(root, configuredSchema, json, fields);
      }
    } catch (IOException | NumberFormatException notJson) {
      // Another converter has read these bytes.
    }
    return fields;
  }

  private static void addFields(String path, JsonNode schema, JsonNode node, List<Field> fields) {
    String type = schema.path("type").asText();
    if (node.isNull() || node.isMissingNode()) {
      // The converter substitutes the default. A mismatched one of string or bytes stays null.
      if (schema.hasNonNull("default") && !type.equals("string") && !type.equals("bytes")) {
        addFields(path, schema, schema.path("default"), fields);
      }
      return;
    }
    switch (type) {
      case "struct" -> {
        for (JsonNode fieldSchema : schema.path("fields")) {
          String name = fieldSchema.path("field").asText();
          addFields(path + "." + name, fieldSchema, node.path(name), fields);
        }
      }
      case "array" -> {
        if (node.isArray()) {
          node.forEach(element -> addFields(path, schema.path("items"), element, fields));
        } else {
          fields.add(new Field(path, schema, node));
        }
      }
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
      default -> fields.add(new Field(path, schema, node));
    }
  }
}
