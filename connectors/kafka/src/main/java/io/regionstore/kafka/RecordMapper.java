package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RowMutation;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Maps a record to a mutation. The key, timestamp and cells depend only on the record, so writing
 * it again changes nothing. Not thread-safe.
 */
final class RecordMapper {
  private static final char KEY_SEPARATOR = '#';

  private final ValueEncoder encoder = new ValueEncoder();
  private final String defaultFamily;
  private final List<RecordField> keyFields;
  private final TimestampField timestampField;
  private final List<ColumnMapping> columns;
  private final StoredPaths storedPaths;
  private final SchemaEnvelopes envelopes;
  private final boolean isConsumedKeyStored;
  private final UnreadBytesCheck keyCheck;
  private final UnreadBytesCheck valueCheck;

  /** The fields that become no cell if {@link #columns} is empty. */
  private final Set<String> excludedNames;

  RecordMapper(SinkConfig config) {
    defaultFamily = config.getString(SinkConfig.FAMILY);
    keyFields = parseKeyFields(config);
    timestampField = new TimestampField(config);
    columns = ColumnMapping.parseList(config);
    Stream<RecordField> cellFields =
        columns.isEmpty()
            ? Stream.of(new RecordField(RecordField.VALUE))
            : columns.stream().map(ColumnMapping::field);
    storedPaths = StoredPaths.fromFields(Stream.concat(keyFields.stream(), cellFields), config);
    envelopes = new SchemaEnvelopes(config);
    isConsumedKeyStored = storedPaths.hasKeyPath() && !config.isKeyReplaced();
    keyCheck = new UnreadBytesCheck(config, "key");
    valueCheck = new UnreadBytesCheck(config, "value");
    excludedNames = new HashSet<>(config.getList(SinkConfig.KEY_FIELDS));
    excludedNames.add(config.getString(SinkConfig.TIMESTAMP_FIELD));
  }

  static List<RecordField> parseKeyFields(SinkConfig config) {
    List<String> names = config.getList(SinkConfig.KEY_FIELDS);
    if (names.isEmpty()) {
      throw new ConfigException("the row key needs at least one field");
    }
    return names.stream().map(RecordField::new).toList();
  }

  /** Throws {@link DataException}, or {@link InvalidRequestException} past a size limit. */
  RowMutation createMutation(SinkRecord record) {
    if (record.value() == null) {
      throw new DataException(
          "the record's value is null. To skip tombstones, use the transformation Filter with the predicate RecordIsTombstone");
    }
    ConsumedRecords.findConsumedRecord(record)
        .ifPresent(
            consumed -> {
              if (isConsumedKeyStored) {
                keyCheck.checkPart(consumed.key(), record.key());
              }
              valueCheck.checkPart(consumed.value(), record.value());
            });
    var alteredNumbers = new AlteredNumbers(record, storedPaths, envelopes);
    keyFields.forEach(field -> alteredNumbers.checkValue(field.findValue(record).value()));
    var mutation = RowMutation.create(createKey(record, alteredNumbers));
    long timestampMicros = timestampField.extractMicros(record);
    boolean hasCell = false;
    for (ColumnMapping column : columns) {
      hasCell |=
          addCell(
              mutation,
              column.family(),
              column.qualifier(),
              timestampMicros,
              column.field().findValue(record),
              alteredNumbers);
    }
    if (columns.isEmpty()) {
      var value = new SchemaAndValue(record.valueSchema(), record.value());
      for (Object fieldName : listFieldNames(record.value())) {
        if (!(fieldName instanceof String name)) {
          throw new DataException("the record's value is a map with a key that is not a string");
        }
        if (!excludedNames.contains(name)) {
          hasCell |=
              addCell(
                  mutation,
                  defaultFamily,
                  name,
                  timestampMicros,
                  RecordField.findChild(value, name),
                  alteredNumbers);
        }
      }
    }
    if (!hasCell) {
      throw new DataException("the record has no value for any column");
    }
    return mutation;
  }

  /** Returns false, and adds no cell, if {@code field} is null. */
  private boolean addCell(
      RowMutation mutation,
      String family,
      String qualifier,
      long timestampMicros,
      SchemaAndValue field,
      AlteredNumbers alteredNumbers) {
    alteredNumbers.checkValue(field.value());
    if (field.value() == null) {
      return false;
    }
    mutation.setCell(
        family,
        qualifier.getBytes(UTF_8),
        timestampMicros,
        encoder.encodeValue(alteredNumbers.restoreDigits(field)));
    return true;
  }

  /** Only the last part may hold the separator, so that no two keys collide. */
  private byte[] createKey(SinkRecord record, AlteredNumbers alteredNumbers) {
    var key = new ByteArrayOutputStream();
    for (int index = 0; index < keyFields.size(); index++) {
      RecordField field = keyFields.get(index);
      byte[] part = encoder.encodeValue(alteredNumbers.restoreDigits(field.getValue(record)));
      if (part.length == 0) {
        throw new DataException("the key field '%s' is empty".formatted(field.name()));
      }
      key.writeBytes(part);
      if (index < keyFields.size() - 1) {
        checkNoSeparator(field, part);
        key.write(KEY_SEPARATOR);
      }
    }
    return key.toByteArray();
  }

  private static void checkNoSeparator(RecordField field, byte[] part) {
    for (byte character : part) {
      if (character == KEY_SEPARATOR) {
        throw new DataException(
            "the key field '%s' contains %c, which separates the parts of a key"
                .formatted(field.name(), KEY_SEPARATOR));
      }
    }
  }

  private static Collection<?> listFieldNames(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.keySet();
    }
    if (value instanceof Struct struct) {
      return struct.schema().fields().stream().map(Field::name).toList();
    }
    throw new DataException(
        "the record's value is a %s, which has no fields. To store it whole, set %s to $value=QUALIFIER"
            .formatted(value.getClass().getSimpleName(), SinkConfig.COLUMNS));
  }
}
