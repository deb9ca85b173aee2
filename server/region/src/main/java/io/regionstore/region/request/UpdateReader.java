package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.row.Retention;
import java.util.function.Predicate;

/**
 * Reads the row of a conditional or read-modify-write operation, as it is now and as it would be
 * after a correction of the clocks.
 */
record UpdateReader(
    Region region, ByteString key, TableSchema schema, ClusterTimes times, ReadContext context) {

  StoreException createHiddenCellError(String cause) {
    return ClusterTimes.createHiddenCellError(cause, times.nowMicros() - times.erasureMicros());
  }

  byte[] readVisibleCells(CellSelection selection) {
    return readCells(selection, times.nowMicros());
  }

  /**
   * Throws {@code UNAVAILABLE} unless the cells satisfy {@code hasSameEffect} at the later time
   * that may be correct. It reads nothing if there is no such time.
   */
  void checkEffectAtLaterTime(
      CellSelection selection, Predicate<byte[]> hasSameEffect, String cause) {
    if (times.mayRevealCells()
        && Retention.hasAgeLimit(schema)
        && !hasSameEffect.test(readCells(selection, times.getUpdateTimeMicros()))) {
      throw times.createExpiredCellError(cause);
    }
  }

  /**
   * Returns whether a cell that satisfies {@code isMatch} may be visible after a correction of the
   * clocks. Returns false without a read if no unconfirmed step can hide a cell.
   */
  boolean hasCellAfterCorrection(CellSelection selection, Predicate<MutationCursor> isMatch) {
    return times.mayHideCells()
        && Retention.hasAgeLimit(schema)
        && RowUpdates.hasCell(
            readCells(selection, times.erasureMicros()),
            isMatch.and(
                cell ->
                    cell.getTimestampMicros() <= getMaxProtectedTimestampMicros(region, times)));
  }

  /**
   * Returns the highest timestamp of a cell that the unconfirmed steps may have hidden. A later one
   * was assigned after these steps, and so contains them.
   */
  static long getMaxProtectedTimestampMicros(Region region, ClusterTimes times) {
    return Math.max(times.maxProtectedTimestampMicros(), region.getMaxExplicitTimestampMicros());
  }

  private byte[] readCells(CellSelection selection, long timeMicros) {
    return region.getStore().readRow(key.toByteArray(), selection, schema, timeMicros, context);
  }
}
