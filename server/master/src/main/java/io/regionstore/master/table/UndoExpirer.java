package io.regionstore.master.table;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.term.AgeTracker;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Drops undo snapshots when they expire, and earlier if disks or the master's memory would fill up.
 */
public final class UndoExpirer {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndoExpirer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** How long space must be low. It covers the delay of the file servers' probes. */
  private static final Duration LOW_SPACE_DELAY = Duration.ofSeconds(2);

  private final MasterTerm term;
  private final MetadataStore store;
  private final SnapshotIndex snapshots;
  private final ClusterClock clock;
  private final FileServiceClient fileService;
  private final SnapshotQuota quota;
  private final AgeTracker agesInTerm = new AgeTracker();
  private long nextEvictionNanos;

  public UndoExpirer(
      MasterTerm term, MetadataStore store, ClusterClock clock, FileServiceClient fileService) {
    this.term = term;
    this.store = store;
    this.snapshots = store.getState().getSnapshots();
    this.clock = clock;
    this.fileService = fileService;
    quota = new SnapshotQuota(term, snapshots);
    postponeEviction(Duration.ZERO);
  }

  public void start() {
    term.runPeriodically(
        POLL_INTERVAL,
        () -> {
          dropExpiredSnapshots();
          evictAboveQuota();
          evictIfSpaceIsLow();
        });
  }

  /** Returns the end of an undo period that starts now, or 0 while cluster time may be behind. */
  long computeExpiryTimeMicros() {
    return clock.isSynchronized()
        ? clock.getSynchronizedTimes().latestMicros()
            + TimeUnit.MICROSECONDS.convert(term.getSetting(MasterSettings.UNDO_PERIOD))
        : 0;
  }

  /**
   * Returns whether too few failure domains will soon have space for the replicas of a new file. A
   * server that is down keeps its space until it is declared lost.
   */
  static boolean isSpaceLow(List<FileServerSummary> servers) {
    return servers.stream()
            .anyMatch(
                server ->
                    server.isSpaceLow() && server.state() != FileServerSummary.State.UNREACHABLE)
        && servers.stream()
                .filter(
                    server ->
                        server.state() != FileServerSummary.State.DECOMMISSIONING
                            && !server.isSpaceLow())
                // The domain of an unreachable server is unknown.
                .map(
                    server ->
                        server.failureDomain().isEmpty() ? server.name() : server.failureDomain())
                .distinct()
                .count()
            < FileRecords.REPLICA_COUNT;
  }

  private void dropExpiredSnapshots() {
    agesInTerm.setPresentIds(
        listUndoSnapshots().stream()
            .map(snapshot -> snapshot.getSummary().getSnapshotId())
            .toList(),
        term.getNowNanos());
    if (!clock.isSynchronized()) {
      return;
    }
    for (SnapshotRecord snapshot : listUndoSnapshots()) {
      long expiryTimeMicros = snapshot.getSummary().getExpiryTimeMicros();
      if (expiryTimeMicros == 0) {
        SnapshotRecord.Builder updated = snapshot.toBuilder();
        updated.getSummaryBuilder().setExpiryTimeMicros(computeExpiryTimeMicros());
        term.runInBackground(
            store.update(edit -> edit.putRow(MetadataRows.of(updated.build()))),
            "setting the expiry of an undo snapshot");
      } else if (expiryTimeMicros <= clock.getSynchronizedTimes().erasureMicros()
          || hasOutlivedUndoPeriod(snapshot)) {
        dropSnapshot(snapshot, Level.INFO, "it has expired");
      }
    }
  }

  /**
   * A snapshot that was taken while cluster time was ahead would otherwise expire late by that
   * error.
   */
  private boolean hasOutlivedUndoPeriod(SnapshotRecord snapshot) {
    Duration age = agesInTerm.getAge(snapshot.getSummary().getSnapshotId(), term.getNowNanos());
    return age.compareTo(term.getSetting(MasterSettings.UNDO_PERIOD)) >= 0;
  }

  /** The newest stays, so that the last change of a table of any size can be undone. */
  private void evictAboveQuota() {
    List<SnapshotRecord> candidates = listUndoSnapshots();
    long excessBytes = quota.computeExcessBytes();
    for (int index = 0; index < candidates.size() - 1 && excessBytes > 0; index++) {
      excessBytes -= SnapshotQuota.estimateSnapshotBytes(candidates.get(index));
      dropSnapshot(
          candidates.get(index),
          Level.WARN,
          "the snapshots exceed " + MasterSettings.SNAPSHOT_MEMORY.key());
    }
  }

  /**
   * Drops the oldest that hold half of the bytes, and then lets the garbage collector delete their
   * files.
   */
  private void evictIfSpaceIsLow() {
    List<SnapshotRecord> candidates = listUndoSnapshots();
    if (candidates.isEmpty() || !isSpaceLow(fileService.listFileServers())) {
      postponeEviction(Duration.ZERO);
    } else if (term.getNowNanos() - nextEvictionNanos >= 0) {
      long remainingBytes =
          Math.ceilDiv(
              candidates.stream().mapToLong(snapshot -> snapshot.getSummary().getSizeBytes()).sum(),
              2);
      for (int index = 0; remainingBytes > 0; index++) {
        remainingBytes -= candidates.get(index).getSummary().getSizeBytes();
        dropSnapshot(candidates.get(index), Level.WARN, "the file servers are low on disk space");
      }
      postponeEviction(term.getSetting(MasterSettings.GARBAGE_DELAY).plus(LOW_SPACE_DELAY));
    }
  }

  private void postponeEviction(Duration extraDelay) {
    nextEvictionNanos = term.getNowNanos() + LOW_SPACE_DELAY.plus(extraDelay).toNanos();
  }

  private List<SnapshotRecord> listUndoSnapshots() {
    return snapshots.getRecords().stream()
        .filter(snapshot -> SnapshotQuota.isUndoCause(snapshot.getSummary().getCause()))
        .toList();
  }

  private void dropSnapshot(SnapshotRecord snapshot, Level logLevel, String reason) {
    LOGGER
        .atLevel(logLevel)
        .log(
            "Dropping snapshot '{}' of table '{}': {}",
            snapshot.getSummary().getName(),
            snapshot.getSummary().getTableName(),
            reason);
    term.runInBackground(
        store.update(edit -> edit.removeRow(MetadataRows.of(snapshot))),
        "dropping an undo snapshot");
  }
}
