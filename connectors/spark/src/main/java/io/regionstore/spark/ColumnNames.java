package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.RegionStoreClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates between a table's columns and the names of Spark columns.
 *
 * @param defaultFamily the family of a name that does not start with {@code FAMILY:}
 */
record ColumnNames(List<String> families, @Nullable String defaultFamily) {
  static ColumnNames lookUpFamilies(RegionStoreClient client, SourceOptions options) {
    List<String> families =
        client.getAdmin().lookUpTable(options.tableName()).families().stream()
            .map(FamilyDefinition::name)
            .toList();
    if (options.family() != null && !families.contains(options.family())) {
      throw new IllegalArgumentException(
          "the table '%s' has no family '%s', only %s"
              .formatted(options.tableName(), options.family(), families));
    }
    return new ColumnNames(families, families.size() == 1 ? families.get(0) : options.family());
  }

  ColumnId parseName(String name) {
    String[] parts = name.split(":", 2);
    if (parts.length == 2 && families.contains(parts[0])) {
      return new ColumnId(parts[0], parts[1].getBytes(UTF_8));
    }
    if (parts.length == 2 || defaultFamily == null) {
      throw new IllegalArgumentException(
          "the column '%s' needs one of the families %s: name it FAMILY:QUALIFIER%s"
              .formatted(name, families, parts.length == 2 ? "" : ", or set the option family"));
    }
    return new ColumnId(defaultFamily, name.getBytes(UTF_8));
  }

  String formatName(ColumnId column) {
    String qualifier = new String(column.qualifier(), UTF_8);
    boolean needsFamily =
        !column.family().equals(defaultFamily)
            || qualifier.isEmpty()
            || qualifier.contains(":")
            || Schemas.isReservedName(qualifier);
    return needsFamily ? column.family() + ":" + qualifier : qualifier;
  }
}
