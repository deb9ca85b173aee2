package io.regionstore.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** A part of a record: a dotted path that starts in its value, or at one of the $ names. */
record RecordField(String name) {
  static final String KEY = "$key";
  static final String VALUE = "$value";
  static final String TIMESTAMP = "$timestamp";

  RecordField {
    String root = name.split("\\.", 2)[0];
    if (name.isEmpty()
        || (root.startsWith("$")
            && !Set.of(KEY, VALUE).contains(root)
            && !name.equals(TIMESTAMP))) {
      throw new ConfigException(
          "invalid field '%s', expected a field of the value, $key, $key.FIELD, $value or $timestamp"
              .formatted(name));
    }
  }

  /** Returns the field of {@code record}, with a null value if it is absent. */
  SchemaAndValue findValue(SinkRecord record) {
    if (name.equals(TIMESTAMP)) {
      return new SchemaAndValue(Schema.OPTIONAL_INT64_SCHEMA, record.timestamp());
    }
    SchemaAndValue root = getRoot(record);
    if (!name.startsWith("$")) {
      return findDescendant(root, name);
    }
    int dotIndex = name.indexOf('.');
    return dotIndex < 0 ? root : findDescendant(root, name.substring(dotIndex + 1));
  }

  /** As {@link #findValue}, but throws {@link DataException} if the field is absent or null. */
  SchemaAndValue getValue(SinkRecord record) {
    SchemaAndValue field = findValue(record);
    if (field.value() != null) {
      return field;
    }
    Object root = getRoot(record).value();
    boolean isUnparsed =
        !name.equals(TIMESTAMP) && (root instanceof String || root instanceof byte[]);
    throw new DataException(
        "the field '%s' is absent or null%s"
            .formatted(
                name,
                isUnparsed
                    ? ", because the converter yields text or bytes. Use one that yields fields, such as JsonConverter"
                    : ""));
  }

  private SchemaAndValue getRoot(SinkRecord record) {
    return name.startsWith(KEY)
        ? new SchemaAndValue(record.keySchema(), record.key())
        : new SchemaAndValue(record.valueSchema(), record.value());
  }

  /** A field whose own name is {@code path} takes precedence over a nested one. */
  private static SchemaAndValue findDescendant(SchemaAndValue parent, String path) {
    SchemaAndValue child = findChild(parent, path);
    int dotIndex = path.indexOf('.');
    return child.value() != null || dotIndex < 0
        ? child
        : findDescendant(
            findChild(parent, path.substring(0, dotIndex)), path.substring(dotIndex + 1));
  }

  static SchemaAndValue findChild(SchemaAndValue parent, String childName) {
    if (parent.value() instanceof Map<?, ?> map) {
      return new SchemaAndValue(
          parent.schema() == null ? null : parent.schema().valueSchema(), map.get(childName));
    }
    if (parent.value() instanceof Struct struct) {
      Field field = struct.schema().field(childName);
      if (field != null) {
        // An optional field's null is a value, which the schema's default must not replace.
        return new SchemaAndValue(
            field.schema(),
            field.schema().isOptional() ? struct.getWithoutDefault(childName) : struct.get(field));
      }
    }
    return SchemaAndValue.NULL;
  }
}
