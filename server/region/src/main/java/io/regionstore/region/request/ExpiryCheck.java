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
  /**
   * Scans treat a lag up to this as clock skew, and use cluster time. A region with steady writes
   * always has a cell that is about to expire, so they would be refused while hosts are down.
   */
  private static final long MAX_SKEW_MICROS = 60_000_000;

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
        && times.reportedLagMicros() > computeScanToleranceMicros(schema)
        && store.mayExpireCell(schema, times.nowMicros(), getReportedMicros(times));
  }

  private static long computeScanToleranceMicros(TableSchema schema) {
    return Math.min(
        MAX_SKEW_MICROS, AgeLimits.computeToleranceMicros(AgeLimits.findShortestMicros(schema)));
  }

  private static long getReportedMicros(ClusterTimes times) {
    return times.nowMicros() + times.reportedLagMicros();
  }
}
