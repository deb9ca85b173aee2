package io.regionstore.kafka;

import static io.regionstore.kafka.RecordField.KEY;
import static io.regionstore.kafka.RecordField.VALUE;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;

/**
 * One of the transformations that Connect applies between the converter and the sink.
 *
 * @param properties those of the connector, without the prefix {@code transforms.ALIAS.}
 */
record TransformationConfig(Map<String, Object> properties) {
  private static final String KAFKA_PACKAGE = "org.apache.kafka.connect.transforms.";

  /** Returns the elements of the list property {@code name}, or none if it is absent. */
  static List<String> parseList(Map<String, Object> properties, String name) {
    var elements = (List<?>) ConfigDef.parseType(name, properties.get(name), ConfigDef.Type.LIST);
    return elements == null ? List.of() : elements.stream().map(Object::toString).toList();
  }

  boolean isFilter() {
    return getKafkaType().equals("Filter");
  }

  /** Returns whether the class is not Kafka's, so that its effect on a record is unknown. */
  boolean isCustom() {
    return getKafkaType().isEmpty();
  }

  /** Returns whether the transformation may convert a field to another type. */
  boolean mayConvertType() {
    return isCustom()
        || getKafkaType().startsWith("Cast$")
        || getKafkaType().startsWith("TimestampConverter$");
  }

  /** Returns whether the transformation replaces the key of every record. */
  boolean isKeyReplacement() {
    return getKafkaType().equals("ValueToKey") && properties.get("predicate") == null;
  }

  /** Returns the dotted paths of the values that the transformation may copy to another path. */
  Stream<String> listMovedPaths() {
    String type = getKafkaType();
    String root = type.endsWith("$Key") ? KEY : VALUE;
    return switch (type.split("\\$", 2)[0]) {
      case "Cast",
          "DropHeaders",
          "Filter",
          "HeaderFrom",
          "InsertField",
          "InsertHeader",
          "MaskField",
          "RegexRouter",
          "SetSchemaMetadata",
          "TimestampConverter",
          "TimestampRouter" ->
          Stream.empty();
      case "ReplaceField" ->
          parseList(properties, "renames").stream().map(pair -> root + "." + pair.split(":", 2)[0]);
      // Backticks may quote a name, depending on field.syntax.version.
      case "ValueToKey" ->
          parseList(properties, "fields").stream()
              .map(name -> name.contains("`") ? root : root + "." + name);
      case "ExtractField", "Flatten", "HoistField" -> Stream.of(root);
      default -> Stream.of(KEY, VALUE);
    };
  }

  /** Returns the class name within {@link #KAFKA_PACKAGE}, or "" for any other class. */
  private String getKafkaType() {
    String type = String.valueOf(properties.get("type"));
    return type.startsWith(KAFKA_PACKAGE) ? type.substring(KAFKA_PACKAGE.length()) : "";
  }
}
