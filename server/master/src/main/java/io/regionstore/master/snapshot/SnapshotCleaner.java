package io.regionstore.master.snapshot;

import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RegionBatch;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.AsyncLoops;
import java.time.Duration;

/**
 * Removes the regions of dropped snapshots and of failed creations, also those of earlier terms.
 */
public final class SnapshotCleaner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final MasterTerm term;
  private final MetadataStore store;
  private final SnapshotIndex snapshots;

  public SnapshotCleaner(MasterTerm term, MetadataStore store) {
    this.term = term;
    this.store = store;
    this.snapshots = store.getState().getSnapshots();
  }

  public void start() {
    term.repeatTask(
        POLL_INTERVAL,
        "removing the regions of dropped snapshots",
        () ->
            AsyncLoops.repeatWhile(
                term.getLoop(),
                () -> snapshots.streamOrphanedRegions().findAny().isPresent(),
                () -> store.update(this::removeNextBatch)));
  }

  private void removeNextBatch(MetadataEdit edit) {
    snapshots
        .streamOrphanedRegions()
        .takeWhile(new RegionBatch()::tryAdd)
        .forEach(region -> edit.removeRow(MetadataRows.of(region)));
  }
}
