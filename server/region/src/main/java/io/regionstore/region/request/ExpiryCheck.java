package io.regionstore.region.request;

import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.Retention;
import java.util.Arrays;

/**
 * Keeps reads from returning cells that have expired within {@link ClusterTimes#reportedLagMicros}.
 * The clocks that report it may be a wrong minority, so such a cell cannot be omitted either.
 */
final class ExpiryCheck {
  private ExpiryCheck() {}

  /** Reads a row by cluster time. Throws {@code UNAVAILABLE} if the lag changes the result. */
  static byte[] readRow(
      RegionStore store,
      byte[] key,
      CellSelection selection,
      TableSchema schema,
      ClusterTimes times,
      ReadContext context) {
    byte[] cells = store.readRow(key, selection, schema, times.nowMicros(), context);
    if (times.reportedLagMicros() > 0
        && Retention.hasAgeLimit(schema)
        && !Arrays.equals(
            cells, store.readRow(key, selection, schema, getReportedMicros(times), context))) {
      throw times.createExpiredCellError("the row has");
    }
    return cells;
  }

  /** A page ends at a time budget, so two reads of it are not comparable. */
  static boolean mayScanExpiredCell(RegionStore store, TableSchema schema, ClusterTimes times) {
    return times.reportedLagMicros() > 0
        && getReportedMicros(times) - store.computeMinTimestampMicros()
            > AgeLimits.findShortestMicros(schema);
  }

  private static long getReportedMicros(ClusterTimes times) {
    return times.nowMicros() + times.reportedLagMicros();
  }
}
