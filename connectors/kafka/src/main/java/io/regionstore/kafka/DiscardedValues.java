package io.regionstore.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * The values of one record that Kafka's {@code JsonConverter} has discarded for their JSON type. A
 * declared string or bytes becomes null, and a declared array a list of the value's children.
 */
final class DiscardedValues {
  /** A key that is a class stands for any of its instances. */
  private final Map<@Nullable Object, SchemaEnvelopes.Field> fieldsBySubstitute = new HashMap<>();

  static boolean isDiscarded(SchemaEnvelopes.Field field) {
    return switch (field.getType()) {
      case "array" -> true;
      case "string", "bytes" ->
          !field.node().isTextual()
              && !field.schema().path("name").asText().equals(Decimal.LOGICAL_NAME);
      default -> false;
    };
  }

  /**
   * Throws {@link DataException} if {@code field} has a default and {@code hasTypeConversion} is
   * true, since its substitute can then be any value.
   */
  void addField(SchemaEnvelopes.Field field, boolean hasTypeConversion) {
    fieldsBySubstitute.put(field.getType().equals("array") ? Collection.class : null, field);
    // A transformation may replace the null by the schema's default.
    JsonNode defaultValue = field.schema().path("default");
    if (defaultValue.isTextual()) {
      if (hasTypeConversion) {
        throw createException(field);
      }
      fieldsBySubstitute.put(
          field.getType().equals("bytes") ? byte[].class : defaultValue.asText(), field);
    }
  }

  boolean isEmpty() {
    return fieldsBySubstitute.isEmpty();
  }

  /** Throws {@link DataException} if {@code value} may be the substitute of a discarded value. */
  void checkValue(@Nullable Object value) {
    Object substitute = value instanceof byte[] ? byte[].class : value;
    SchemaEnvelopes.Field field =
        fieldsBySubstitute.get(value instanceof Collection ? Collection.class : substitute);
    if (field != null) {
      throw createException(field);
    }
  }

  private static DataException createException(SchemaEnvelopes.Field field) {
    return new DataException(
        "the converter has discarded the value of %s, which is a JSON %s but is declared as %s. Correct the value or the schema"
            .formatted(field.path(), field.node().getNodeType(), field.getType()));
  }
}
