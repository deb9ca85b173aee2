package io.regionstore.master;

import java.util.LinkedHashMap;
import java.util.Map;

/** The rows that one commit writes and removes. The last call for a row decides. */
final class MetadataEdit {
  private final Map<String, MetadataRow> rowsByKey = new LinkedHashMap<>();

  void putRow(MetadataRow row) {
    rowsByKey.put(MetadataRows.getKey(row), row);
  }

  void removeRow(MetadataRow row) {
    rowsByKey.put(MetadataRows.getKey(row), RowChange.ABSENT);
  }

  /** Returns the new rows, with {@link RowChange#ABSENT} for a removal. */
  Map<String, MetadataRow> getRowsByKey() {
    return rowsByKey;
  }
}
