package io.regionstore.kafka;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.config.ConfigException;

/** The column that stores one field. */
record ColumnMapping(RecordField field, String family, String qualifier) {
  /** Parses {@link SinkConfig#COLUMNS}, or throws {@link ConfigException}. */
  static List<ColumnMapping> parseList(SinkConfig config) {
    var mappings = new ArrayList<ColumnMapping>();
    var columnNames = new HashSet<String>();
    for (String entry : config.getList(SinkConfig.COLUMNS)) {
      ColumnMapping mapping = parseEntry(entry, config.getString(SinkConfig.FAMILY));
      String columnName = mapping.family + ":" + mapping.qualifier;
      if (!columnNames.add(columnName)) {
        throw new ConfigException("two fields map to the column '%s'".formatted(columnName));
      }
      mappings.add(mapping);
    }
    return mappings;
  }

  private static ColumnMapping parseEntry(String entry, String defaultFamily) {
    String[] sides = entry.split("=", 2);
    var field = new RecordField(sides[0].strip());
    if (sides.length == 1) {
      return new ColumnMapping(field, defaultFamily, field.name());
    }
    String[] column = sides[1].strip().split(":", 2);
    return column.length == 1
        ? new ColumnMapping(field, defaultFamily, column[0])
        : new ColumnMapping(field, column[0], column[1]);
  }
}
