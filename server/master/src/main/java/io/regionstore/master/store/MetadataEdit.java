package io.regionstore.master.store;

import io.regionstore.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.Map;

/** The rows that one commit writes and removes. The last call for a row decides. */
public final class MetadataEdit {
  /** Leaves 1 KiB of the metadata region's row limit to the encoding of the cell. */
  private static final int MAX_ROW_BYTES = (32 << 20) - (1 << 10);

  /** Leaves 3 MiB of a write request to the earlier transactions of the group commit. */
  private static final int MAX_EDIT_BYTES = 61 << 20;

  /** The key and the encoding of one row in a write request. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  private final Map<String, MetadataRow> rowsByKey = new LinkedHashMap<>();

  public void putRow(MetadataRow row) {
    rowsByKey.put(MetadataRows.getKey(row), row);
  }

  public void removeRow(MetadataRow row) {
    rowsByKey.put(MetadataRows.getKey(row), RowChange.ABSENT);
  }

  /** Throws {@code INVALID_ARGUMENT} if the metadata region would reject the write of this edit. */
  void checkSize() {
    long editBytes = 0;
    for (MetadataRow row : rowsByKey.values()) {
      Limits.checkLength("metadata row", row.getSerializedSize(), MAX_ROW_BYTES);
      editBytes += ROW_OVERHEAD_BYTES + row.getSerializedSize();
    }
    Limits.checkLength("metadata transaction", editBytes, MAX_EDIT_BYTES);
  }

  /** Returns the new rows, with {@link RowChange#ABSENT} for a removal. */
  public Map<String, MetadataRow> getRowsByKey() {
    return rowsByKey;
  }
}
