package io.regionstore.master.gc;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.UnknownLengthException;
import io.regionstore.log.LogService;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.Failpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the file or log of each durable garbage row after a delay, and then removes the row. It
 * makes no decision of its own, and a garbage row is irreversible, so a deposed master that goes on
 * deleting does no harm.
 */
public final class GarbageCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_DELETIONS_IN_FLIGHT = 64;
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);

  private final MasterTerm term;
  private final MetadataStore store;
  private final FileService fileService;
  private final LogService logService;
  private final Duration delay;

  /** In order of due time. It holds at most one element per garbage row. */
  private final Deque<PendingDeletion> queue = new ArrayDeque<>();

  private int deletionsInFlight;

  public GarbageCollector(
      MasterTerm term, MetadataStore store, FileService fileService, LogService logService) {
    this.term = term;
    this.store = store;
    this.fileService = fileService;
    this.logService = logService;
    delay = term.getSetting(MasterSettings.GARBAGE_DELAY);
  }

  /** Starts collecting. All of the store's present state is durable. */
  public void start() {
    store.getState().streamGarbageRows().forEach(this::enqueueIfGarbage);
    store.addListener(changes -> changes.forEach(change -> enqueueIfGarbage(change.newRow())));
    term.runPeriodically(POLL_INTERVAL, this::startDueDeletions);
  }

  private void enqueueIfGarbage(MetadataRow row) {
    if (MetadataRows.isGarbage(row)) {
      queue.addLast(new PendingDeletion(row, term.getNowNanos() + delay.toNanos()));
    }
  }

  private void startDueDeletions() {
    while (deletionsInFlight < MAX_DELETIONS_IN_FLIGHT
        && !queue.isEmpty()
        && term.getNowNanos() - queue.getFirst().dueNanos() >= 0) {
      MetadataRow row = queue.removeFirst().row();
      deletionsInFlight++;
      term.runInBackground(
          collectRow(row).whenComplete((_, failure) -> finishDeletion(row, failure == null)),
          "collecting " + MetadataRows.getKey(row));
    }
  }

  private void finishDeletion(MetadataRow row, boolean isDeleted) {
    deletionsInFlight--;
    if (isDeleted) {
      term.schedule(Duration.ZERO, this::startDueDeletions);
    } else {
      term.schedule(MIN_RETRY_DELAY, () -> enqueueIfGarbage(row));
    }
  }

  private CompletableFuture<Void> collectRow(MetadataRow row) {
    term.reachFailpoint(Failpoint.GARBAGE_SELECTED);
    long logId = row.getGarbageLogId();
    return (row.hasGarbageFileId()
            ? fileService.deleteFile(row.getGarbageFileId())
            : UnknownLengthException.ignoreFailure(logService.fenceLog(logId))
                .thenCompose(_ -> logService.deleteLog(logId)))
        .thenCompose(
            _ -> {
              term.reachFailpoint(Failpoint.GARBAGE_DELETED);
              return store.update(edit -> edit.removeRow(row));
            });
  }

  private record PendingDeletion(MetadataRow row, long dueNanos) {}
}
