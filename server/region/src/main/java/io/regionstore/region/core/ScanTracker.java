package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Joins the stateless pages of a scan, so that a long scan of fast pages counts as slow. A page
 * continues the page of the same connection and table whose resume key is its first key.
 */
final class ScanTracker {
  private static final int MAX_SCAN_COUNT = 1_024;
  private static final Duration MAX_PAGE_GAP = Duration.ofSeconds(30);

  /** Below both, a page is usually a whole scan with a limit. Those would evict the long scans. */
  private static final int MIN_FIRST_PAGE_ROW_COUNT = 100;

  private static final int MIN_FIRST_PAGE_BYTES = 32 << 10;

  private record Position(String client, long tableId, ByteString key) {}

  private record OpenScan(SlowRequest.Builder totals, long endNanos) {}

  private final LinkedHashMap<Position, OpenScan> scansByPosition = new LinkedHashMap<>();

  /** Returns false if {@link #joinPage} would have no effect, which is the usual case. */
  boolean mayJoinPage(ScanResponse response, long rowCount, long nowNanos) {
    if (!scansByPosition.isEmpty()
        && nowNanos - scansByPosition.firstEntry().getValue().endNanos() > MAX_PAGE_GAP.toNanos()) {
      scansByPosition.pollFirstEntry();
    }
    return !response.hasRejection()
        && (!scansByPosition.isEmpty() || isLargePage(response, rowCount));
  }

  /** Adds the earlier pages of the scan to {@code page}, which has ended at {@code nowNanos}. */
  void joinPage(SlowRequest.Builder page, ScanResponse response, long nowNanos) {
    OpenScan scan =
        scansByPosition.remove(
            new Position(page.getClient(), page.getTableId(), page.getFirstKey()));
    if (scan != null
        && nowNanos - page.getDurationNanos() - scan.endNanos() <= MAX_PAGE_GAP.toNanos()) {
      SlowRequest.Builder earlier = scan.totals();
      page.setNumber(earlier.getNumber())
          .setFirstKey(earlier.getFirstKey())
          .setRowCount(earlier.getRowCount() + page.getRowCount())
          .setDurationNanos(earlier.getDurationNanos() + nowNanos - scan.endNanos())
          .setQueueNanos(earlier.getQueueNanos() + page.getQueueNanos())
          .setExecutionNanos(earlier.getExecutionNanos() + page.getExecutionNanos())
          .setStorageNanos(earlier.getStorageNanos() + page.getStorageNanos())
          .setLogNanos(earlier.getLogNanos() + page.getLogNanos());
    }
    ByteString resumeKey = response.getResumeKey();
    if (!resumeKey.isEmpty() && (scan != null || isLargePage(response, page.getRowCount()))) {
      scansByPosition.put(
          new Position(page.getClient(), page.getTableId(), resumeKey),
          new OpenScan(page, nowNanos));
      if (scansByPosition.size() > MAX_SCAN_COUNT) {
        scansByPosition.pollFirstEntry();
      }
    }
  }

  private static boolean isLargePage(ScanResponse response, long rowCount) {
    return rowCount >= MIN_FIRST_PAGE_ROW_COUNT
        || response.getRows().size() >= MIN_FIRST_PAGE_BYTES;
  }
}
