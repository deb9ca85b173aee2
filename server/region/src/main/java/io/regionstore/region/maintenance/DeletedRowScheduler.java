package io.regionstore.region.maintenance;

import io.regionstore.protocol.FileReferences;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionCursor;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Flushes and compacts a region whose scans have spent about as long on skipping deleted rows as
 * that takes. It covers what plans cannot see: tombstones in memtables, and few but often scanned
 * ones, such as those at the head of a long queue. It handles one region at a time.
 */
public final class DeletedRowScheduler {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Amortizes the fixed cost of a flush and a compaction. */
  private static final long MIN_SKIPPED_ROW_COUNT = 1_000_000;

  private static final int SKIPPED_ROWS_PER_REWRITTEN_ROW = 4;

  private final HostContext host;
  private final Flusher flusher;
  private final Compactor compactor;
  private final RegionCursor cursor;
  private CompletableFuture<?> lastRewrite = Futures.completedVoid();

  public DeletedRowScheduler(HostContext host, Flusher flusher, Compactor compactor) {
    this.host = host;
    this.flusher = flusher;
    this.compactor = compactor;
    cursor = new RegionCursor(host.regions());
  }

  public void start() {
    host.repeatWhileRunning(CHECK_INTERVAL, this::startRewrite);
  }

  private void startRewrite() {
    if (lastRewrite.isDone() && host.settings().get(RegionSettings.AUTOMATIC_COMPACTION)) {
      cursor.takeNextRegions().stream()
          .filter(DeletedRowScheduler::isRewriteDue)
          .findFirst()
          .ifPresent(this::rewriteRegion);
    }
  }

  private static boolean isRewriteDue(Region region) {
    return region.isServing()
        && region.getSkippedRowCount() >= MIN_SKIPPED_ROW_COUNT
        && region.getSkippedRowCount()
            >= SKIPPED_ROWS_PER_REWRITTEN_ROW
                * region.getRecord().getFilesList().stream()
                    .mapToDouble(file -> FileReferences.getVisibleShare(file) * file.getRowCount())
                    .sum();
  }

  private void rewriteRegion(Region region) {
    lastRewrite =
        flusher
            .flushRange(region.getTableId(), region.getRange())
            .thenCompose(
                _ ->
                    compactor.compactRegions(
                        host.regions().listOverlapping(region.getTableId(), region.getRange())))
            .whenComplete((_, _) -> region.resetSkippedRowCount());
    Futures.logFailure(
        lastRewrite.thenRunAsync(this::startRewrite, host.environment().getEventLoop()),
        "Removing the deleted rows of " + region);
  }
}
