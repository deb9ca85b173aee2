package io.regionstore.master.table;

import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.TableRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** Keeps a request for one table from reaching another. */
public final class TableIds {
  private TableIds() {}

  /**
   * Returns the table that a request names. Throws {@code NOT_FOUND} unless {@code expectedTableId}
   * is its id, or 0.
   */
  public static TableRecord getRequestedTable(
      MetadataState state, String tableName, long expectedTableId) {
    SchemaRules.checkTableName(tableName);
    TableRecord table = state.getTable(tableName);
    if (expectedTableId != 0 && expectedTableId != table.getSchema().getTableId()) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "table '" + tableName + "' was dropped and created again during the call");
    }
    return table;
  }
}
