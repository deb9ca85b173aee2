package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.Retention;
import java.util.function.Predicate;

/**
 * Reads the row of a conditional or read-modify-write operation, as it is now and as it would be
 * after a correction of the clocks.
 */
record UpdateReader(
    RegionStore store,
    ByteString key,
    TableSchema schema,
    ClusterTimes times,
    ReadContext context) {

  StoreException createHiddenCellError(String cause) {
    return ClusterTimes.createHiddenCellError(cause, times.nowMicros() - times.erasureMicros());
  }

  byte[] readVisibleCells(CellSelection selection) {
    return store.readRow(key.toByteArray(), selection, schema, times.nowMicros(), context);
  }

  /**
   * Returns whether a cell that satisfies {@code isMatch} may be visible after a correction of the
   * clocks. Returns false without a read if no unconfirmed step can hide a cell.
   */
  boolean hasCellAfterCorrection(CellSelection selection, Predicate<MutationCursor> isMatch) {
    return times.mayHideCells()
        && Retention.hasAgeLimit(schema)
        && RowUpdates.hasCell(
            store.readRow(key.toByteArray(), selection, schema, times.erasureMicros(), context),
            isMatch.and(cell -> cell.getTimestampMicros() <= times.maxProtectedTimestampMicros()));
  }
}
