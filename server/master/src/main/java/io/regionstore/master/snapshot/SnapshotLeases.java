package io.regionstore.master.snapshot;

import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the temporary snapshot of a backup or restore whose client has stopped renewing its lease.
 * Leases are not stored: each term grants a full one. An early expiry only fails the operation.
 */
public final class SnapshotLeases {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLeases.class);
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final MasterTerm term;
  private final MetadataStore store;
  private final SnapshotIndex snapshots;

  /** The polls since each renewal. Unlike elapsed time, they exclude a pause of this process. */
  private final Map<Long, Integer> pollCountsBySnapshotId = new HashMap<>();

  public SnapshotLeases(MasterTerm term, MetadataStore store) {
    this.term = term;
    this.store = store;
    this.snapshots = store.getState().getSnapshots();
  }

  public void start() {
    term.runPeriodically(POLL_INTERVAL, this::dropExpiredSnapshots);
  }

  public CompletableFuture<Empty> renewLease(SnapshotHandle handle) {
    return store.read(
        () -> {
          pollCountsBySnapshotId.remove(snapshots.getByHandle(handle).getSummary().getSnapshotId());
          return Empty.getDefaultInstance();
        });
  }

  private void dropExpiredSnapshots() {
    pollCountsBySnapshotId.keySet().removeIf(id -> snapshots.findById(id).isEmpty());
    for (SnapshotRecord snapshot :
        snapshots.getRecords().stream().filter(this::hasLease).toList()) {
      SnapshotSummary summary = snapshot.getSummary();
      int pollCount = pollCountsBySnapshotId.merge(summary.getSnapshotId(), 1, Integer::sum);
      if (pollCount > LEASE_TIMEOUT.dividedBy(POLL_INTERVAL)) {
        LOGGER.warn(
            "Dropping snapshot '{}' of table '{}': its lease was not renewed for {} s",
            summary.getName(),
            summary.getTableName(),
            LEASE_TIMEOUT.toSeconds());
        term.runInBackground(
            store.update(edit -> edit.removeRow(MetadataRows.of(snapshot))),
            "dropping a temporary snapshot");
      }
    }
  }

  private boolean hasLease(SnapshotRecord snapshot) {
    return SnapshotQuota.isTemporaryCause(snapshot.getSummary().getCause())
        && !store.getState().getBackupJobs().isSnapshotInUse(snapshot);
  }
}
