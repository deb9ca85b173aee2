package io.regionstore.importexport;

import io.regionstore.client.Cell;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.TimestampUnit;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns named fields into a key and cells. Methods throw {@link IllegalArgumentException}. */
final class ColumnMapping {
  private static final String KEY_SEPARATOR = "#";

  /** Where the values of one column go. */
  record Column(String family, byte[] qualifier) {}

  private final ImportOptions options;
  private final List<String> families;
  private final List<String> requiredColumns;
  private final TimestampParser timestampParser;

  ColumnMapping(ImportOptions options, List<String> families) {
    this.options = options;
    this.families = families;
    this.requiredColumns =
        Stream.concat(
                options.keyColumns().stream(),
                Stream.of(options.timestampColumn()).filter(name -> !name.isEmpty()))
            .distinct()
            .toList();
    this.timestampParser =
        new TimestampParser(
            options.isExport() ? "timestamp" : options.timestampColumn(), options.timestamps());
  }

  boolean isExported() {
    return options.isExport();
  }

  boolean hasSingleHeader() {
    return options.hasSingleHeader();
  }

  /** Returns the key columns and the timestamp column, none of which becomes a cell. */
  List<String> getRequiredColumns() {
    return requiredColumns;
  }

  List<String> getSkippedColumns() {
    return options.skippedColumns();
  }

  /** Returns whether the column {@code name} becomes a cell. */
  boolean isValueColumn(String name) {
    return !requiredColumns.contains(name) && !options.skippedColumns().contains(name);
  }

  /** Returns the timestamp of a record's cells, or {@link InputRow#NO_TIMESTAMP}. */
  long parseTimestamp(Function<String, ? extends @Nullable String> fieldsByName) {
    return options.timestampColumn().isEmpty()
        ? InputRow.NO_TIMESTAMP
        : timestampParser.parseMicros(fieldsByName.apply(options.timestampColumn()));
  }

  /** Joins the key fields. Only the last may hold the separator, so that no two keys collide. */
  byte[] createKey(Function<String, ? extends @Nullable String> fieldsByName) {
    var key = new StringJoiner(KEY_SEPARATOR);
    for (String name : options.keyColumns()) {
      String field = fieldsByName.apply(name);
      if (field == null || field.isBlank()) {
        throw new IllegalArgumentException("the key column '%s' has no value".formatted(name));
      }
      if (!name.equals(options.keyColumns().getLast()) && hasSeparator(field)) {
        throw new IllegalArgumentException(
            "the key column '%s' holds %s, but %s separates the parts of a key"
                .formatted(name, FieldText.quoteText(field), KEY_SEPARATOR));
      }
      if (isPadding(field.charAt(0)) || isPadding(field.charAt(field.length() - 1))) {
        throw new IllegalArgumentException(
            "the key column '%s' holds %s, which starts or ends with a space. Remove it, or write it as \\x20 with --escapes"
                .formatted(name, FieldText.quoteText(field)));
      }
      key.add(field);
    }
    return FieldText.encodeText(key.toString(), options.hasEscapes());
  }

  /** Returns a function for the names of one header or object, which rejects a repeated column. */
  Function<String, Column> createColumnResolver() {
    var namesByColumn = new HashMap<Map.Entry<String, ByteBuffer>, String>();
    return name -> {
      Column column = resolveColumn(name);
      String earlierName =
          namesByColumn.put(Map.entry(column.family(), ByteBuffer.wrap(column.qualifier())), name);
      if (earlierName != null) {
        throw new IllegalArgumentException(
            "%s and %s name the same column"
                .formatted(FieldText.quoteText(earlierName), FieldText.quoteText(name)));
      }
      return column;
    };
  }

  private Column resolveColumn(String name) {
    if (!options.family().isEmpty()) {
      return createColumn(options.family(), name);
    }
    int colonIndex = name.indexOf(':');
    if (colonIndex >= 0 && families.contains(name.substring(0, colonIndex))) {
      return createColumn(name.substring(0, colonIndex), name.substring(colonIndex + 1));
    }
    if (families.size() != 1) {
      throw new IllegalArgumentException(
          "the column %s needs one of the families %s: give --family, or name it FAMILY:QUALIFIER"
              .formatted(FieldText.quoteText(name), families));
    }
    return createColumn(families.getFirst(), name);
  }

  Cell createCell(Column column, long timestampMicros, String field) {
    return new Cell(
        column.family(),
        column.qualifier(),
        timestampMicros,
        FieldText.encodeText(field, options.hasEscapes()));
  }

  /** Returns a cell as {@link Exporter} wrote it, unless the options convert its timestamp. */
  Cell parseExportedCell(String family, String qualifier, String timestamp, String value) {
    checkFamily(family);
    return new Cell(
        family,
        FieldText.encodeText(qualifier, /* hasEscapes= */ true),
        options.timestamps().requiresConversion()
            ? timestampParser.parseMicros(timestamp)
            : checkExportedTimestamp(InputRow.parseTimestamp(timestamp)),
        FieldText.encodeText(value, /* hasEscapes= */ true));
  }

  /** Another program's file has the same bytes as the export of a deliberate timestamp. */
  private long checkExportedTimestamp(long timestamp) {
    if (Exporter.needsImportOption(timestamp) && !options.timestamps().allowsAnyTimestamp()) {
      throw new IllegalArgumentException(
          "timestamp=%d %s, so its cell would hide every later write. Give --timestamp-unit ns, or --allow-any-timestamp to keep it"
              .formatted(
                  timestamp,
                  TimestampUnit.NANOSECONDS.describeMismatch(
                      timestamp, TimestampUnit.MICROSECONDS)));
    }
    return timestamp;
  }

  void checkFamily(String family) {
    if (!families.contains(family)) {
      throw new IllegalArgumentException(
          "the table has no family %s, only %s".formatted(FieldText.quoteText(family), families));
    }
  }

  private Column createColumn(String family, String qualifier) {
    return new Column(family, FieldText.encodeText(qualifier, options.hasEscapes()));
  }

  private boolean hasSeparator(String field) {
    return (options.hasEscapes() ? ByteText.format(ByteText.parse(field)) : field)
        .contains(KEY_SEPARATOR);
  }

  private static boolean isPadding(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }
}
