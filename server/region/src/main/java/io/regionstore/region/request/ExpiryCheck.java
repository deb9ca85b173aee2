package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.Rejections;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.Retention;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
    if (times.reportedLagMicros() > 0 && Retention.hasAgeLimit(schema)) {
      context.setReadIndex(1);
      try {
        if (!Arrays.equals(
            cells, store.readRow(key, selection, schema, getReportedMicros(times), context))) {
          throw times.createExpiredCellError("the row has");
        }
      } finally {
        context.setReadIndex(0);
      }
    }
    return cells;
  }

  /** Reads a page at {@code timeMicros}. Returns a rejection if the lag changes its cells. */
  static ScanResponse scanPage(
      RegionStore store,
      ScanRequest request,
      TableSchema schema,
      long timeMicros,
      ClusterTimes times,
      ReadContext context) {
    if (!mayScanExpiredCell(store, schema, times)) {
      return store.scanPage(request, schema, timeMicros, context);
    }
    ByteString resumeKey =
        findUnaffectedPrefix(
            store, createProbe(request), schema, timeMicros, times.reportedLagMicros(), context);
    if (resumeKey == null) {
      return ScanResponse.newBuilder()
          .setRejection(
              Rejections.createFromFailure(times.createExpiredCellError("the scan may return")))
          .build();
    }
    ScanResponse page = store.scanPage(endAtKey(request, resumeKey), schema, timeMicros, context);
    return page.getResumeKey().isEmpty() ? page.toBuilder().setResumeKey(resumeKey).build() : page;
  }

  /**
   * Compares a prefix of the range of {@code probe} at both times, and returns its resume key, or
   * null if it differs. A page can end at any row, so the range shrinks until a read at each time
   * has covered it.
   */
  private static @Nullable ByteString findUnaffectedPrefix(
      RegionStore store,
      ScanRequest probe,
      TableSchema schema,
      long timeMicros,
      long lagMicros,
      ReadContext context) {
    ScanResponse previous = store.scanPage(probe, schema, timeMicros, context);
    for (boolean addsLag = true; ; addsLag = !addsLag) {
      ScanResponse next =
          store.scanPage(
              endAtKey(probe, previous.getResumeKey()),
              schema,
              timeMicros + (addsLag ? lagMicros : 0),
              context);
      if (next.getResumeKey().isEmpty()) {
        return next.getRows().equals(previous.getRows()) ? previous.getResumeKey() : null;
      }
      previous = next;
    }
  }

  /**
   * Returns a scan of the cells on which {@code request} depends. It has no filter or aggregate,
   * because a request reuses their results, whatever the time is.
   */
  private static ScanRequest createProbe(ScanRequest request) {
    ScanRequest.Builder probe = request.toBuilder().clearAggregate();
    if (request.getSelection().hasFilter()) {
      probe.clearMaxSeriesRowCount().clearMaxRowCount();
      probe.getSelectionBuilder().clearFilter().clearMaxVersions().clearIsKeysOnly();
    } else if (request.getAggregate().getInputsCount() > 0) {
      probe.getSelectionBuilder().clearIsKeysOnly();
    }
    return probe.build();
  }

  private static ScanRequest endAtKey(ScanRequest request, ByteString resumeKey) {
    if (resumeKey.isEmpty()) {
      return request;
    }
    return request.getIsReverse()
        ? request.toBuilder().setStartKey(resumeKey).build()
        : request.toBuilder().setEndKey(resumeKey).build();
  }

  private static boolean mayScanExpiredCell(
      RegionStore store, TableSchema schema, ClusterTimes times) {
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
