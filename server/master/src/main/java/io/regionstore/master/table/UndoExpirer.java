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
import io.regionstore.protocol.SnapshotSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops undo snapshots when they expire, and never earlier. */
public final class UndoExpirer {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndoExpirer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final MasterTerm term;
  private final MetadataStore store;
  private final SnapshotIndex snapshots;
  private final ClusterClock clock;
  private final FileServiceClient fileService;
  private final SnapshotQuota quota;
  private final AgeTracker agesInTerm = new AgeTracker();

  public UndoExpirer(
      MasterTerm term, MetadataStore store, ClusterClock clock, FileServiceClient fileService) {
    this.term = term;
    this.store = store;
    this.snapshots = store.getState().getSnapshots();
    this.clock = clock;
    this.fileService = fileService;
    quota = new SnapshotQuota(term, snapshots);
  }

  public void start() {
    term.runPeriodically(POLL_INTERVAL, this::dropExpiredSnapshots);
  }

  /** Names the undo snapshots during a shortage, because only the operator may drop them early. */
  public List<String> listWarnings() {
    var shortages = new ArrayList<String>();
    if (isSpaceLow(fileService.listFileServers())) {
      shortages.add("the file servers are low on disk space");
    }
    if (quota.isExhausted()) {
      shortages.add("the snapshots' metadata has reached " + MasterSettings.SNAPSHOT_MEMORY.key());
    }
    return quota
        .describeUndoSnapshots()
        .map(
            description ->
                shortages.stream().map(shortage -> shortage + ". " + description).toList())
        .orElse(List.of());
  }

  /** Starts the undo period now, unless cluster time may be behind. */
  void setExpiry(SnapshotRecord.Builder snapshot) {
    if (clock.isSynchronized()) {
      long periodMicros =
          TimeUnit.MICROSECONDS.convert(term.getSetting(MasterSettings.UNDO_PERIOD));
      snapshot
          .setExpiryUptimeMicros(clock.getUptimeMicros() + periodMicros)
          .getSummaryBuilder()
          .setExpiryTimeMicros(clock.getSynchronizedTimes().latestMicros() + periodMicros);
    }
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
      if (snapshot.getSummary().getExpiryTimeMicros() == 0) {
        SnapshotRecord.Builder updated = snapshot.toBuilder();
        setExpiry(updated);
        term.runInBackground(
            store.update(edit -> edit.putRow(MetadataRows.of(updated.build()))),
            "setting the expiry of an undo snapshot");
      } else if (hasExpired(snapshot) || hasOutlivedUndoPeriod(snapshot)) {
        dropSnapshot(snapshot);
      }
    }
  }

  /** The uptime covers a snapshot that was taken while cluster time was behind. */
  private boolean hasExpired(SnapshotRecord snapshot) {
    return snapshot.getSummary().getExpiryTimeMicros()
            <= clock.getSynchronizedTimes().erasureMicros()
        && snapshot.getExpiryUptimeMicros() <= clock.getUptimeMicros();
  }

  /**
   * A snapshot that was taken while cluster time was ahead would otherwise expire late by that
   * error. A setting that was lowered since then does not shorten its period.
   */
  private boolean hasOutlivedUndoPeriod(SnapshotRecord snapshot) {
    SnapshotSummary summary = snapshot.getSummary();
    Duration age = agesInTerm.getAge(summary.getSnapshotId(), term.getNowNanos());
    // A snapshot of 0.4.0 has no uptime. Its listed interval can include an error of the clocks.
    boolean hasLastedOwnPeriod =
        snapshot.getExpiryUptimeMicros() == 0
            ? TimeUnit.MICROSECONDS.convert(age)
                >= summary.getExpiryTimeMicros() - summary.getCreationTimeMicros()
            : snapshot.getExpiryUptimeMicros() <= clock.getUptimeMicros();
    return hasLastedOwnPeriod && age.compareTo(term.getSetting(MasterSettings.UNDO_PERIOD)) >= 0;
  }

  private List<SnapshotRecord> listUndoSnapshots() {
    return snapshots.getRecords().stream()
        .filter(snapshot -> SnapshotQuota.isUndoCause(snapshot.getSummary().getCause()))
        .toList();
  }

  private void dropSnapshot(SnapshotRecord snapshot) {
    LOGGER.info(
        "Dropping snapshot '{}' of table '{}': it has expired",
        snapshot.getSummary().getName(),
        snapshot.getSummary().getTableName());
    term.runInBackground(
        store.update(edit -> edit.removeRow(MetadataRows.of(snapshot))),
        "dropping an undo snapshot");
  }
}
