package io.regionstore.region.transition;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.HandOverRequest;
import io.regionstore.protocol.HandedRegion;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.LogEntry;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.Memtable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The new owner's half of a move: log the entries that the {@link RegionReleaser} sends, and then
 * commit this host as the owner, with a redo point before them.
 *
 * <p>If that commit fails, the entries stay in the log but are never replayed. No record names this
 * log for their range, because this host had no region there, and a later redo point follows them.
 */
public final class RegionAcceptor {

  /** After this long, the move goes on beside the prefetch. */
  private static final Duration MAX_PREFETCH_WAIT = Duration.ofMillis(500);

  private final HostContext host;
  private final RegionOpener opener;
  private final CommitQueue commitQueue;

  public RegionAcceptor(HostContext host, RegionOpener opener, CommitQueue commitQueue) {
    this.host = host;
    this.opener = opener;
    this.commitQueue = commitQueue;
  }

  /**
   * Warms the cache for the regions of {@code records}. Fails only if the records of their files
   * cannot be loaded, without which no read would succeed here.
   */
  public CompletableFuture<Void> prefetchRegions(List<RegionRecord> records) {
    return Futures.awaitEnd(Futures.awaitAll(records.stream().map(opener::prefetchFiles).toList()))
        .acceptEither(Futures.sleep(host.environment().getEventLoop(), MAX_PREFETCH_WAIT), _ -> {})
        .runAfterBoth(opener.loadFileRecords(records), () -> {});
  }

  /** Completes when the regions serve here, and fails if they never will by this request. */
  public CompletableFuture<Void> acceptRegions(HandOverRequest request) {
    request.getRegionsList().forEach(handed -> checkIsAcceptable(handed.getRecord(), request));
    var job = new Job();
    long fromLsn = host.log().getLastLsn();
    List<Region> regions =
        request.getRegionsList().stream().map(handed -> addRegion(handed, job)).toList();
    return job.endWith(
        host.log()
            .awaitDurable(host.log().getLastLsn())
            .thenCompose(_ -> commitOwnership(regions, fromLsn)));
  }

  private void checkIsAcceptable(RegionRecord record, HandOverRequest request) {
    TableSchema schema = host.cluster().findSchema(record.getTableId());
    if (schema == null || schema.getVersion() < request.getSchemaVersion()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "no heartbeat has brought schemaVersion=%d of tableId=%d yet"
              .formatted(request.getSchemaVersion(), record.getTableId()));
    }
    List<Region> hosted = host.regions().listOverlapping(record.getTableId(), KeyRange.of(record));
    if (!hosted.isEmpty()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "regionId=%d overlaps %s on this server".formatted(record.getRegionId(), hosted));
    }
  }

  private Region addRegion(HandedRegion handed, Job job) {
    Region region = opener.addOpeningRegion(handed.getRecord(), job);
    // A flush must not commit before the region belongs to this host.
    region.setLastFlush(job);
    host.timestamps().advanceTo(region.getTableId(), handed.getRecord().getMaxTimestampMicros());
    if (!handed.getLogEntry().isEmpty()) {
      applyLogEntry(region, handed.getLogEntry().toByteArray());
    }
    return region;
  }

  /** The rows get a memtable of their own, which is released if the commit fails. */
  private void applyLogEntry(Region region, byte[] logEntry) {
    var rows = new RowEntryCursor();
    LogEntry.Header header = LogEntry.read(logEntry, 0, logEntry.length, rows);
    host.timestamps().advanceTo(region.getTableId(), header.maxTimestampMicros());
    TableSchema schema = host.getSchema(region.getTableId());
    Memtable memtable = host.engine().createMemtable();
    while (rows.advance()) {
      memtable.addRecoveredEntry(rows, schema);
    }
    long lsn = host.log().getLastLsn() + 1;
    region.addFrozenMemtable(memtable, lsn, lsn);
    host.appendLogEntry(memtable, logEntry, logEntry.length);
  }

  private CompletableFuture<Void> commitOwnership(List<Region> regions, long fromLsn) {
    host.environment().reachFailpoint(Failpoint.MOVE_LOGGED);
    List<RegionRecord> records =
        regions.stream()
            .map(region -> RecordTransitions.move(region.getRecord(), host.getServerId(), fromLsn))
            .toList();
    // Commit point: before it the old owner's log recovers the regions, and after it this host's.
    return commitQueue
        .tryCommit(regions, records)
        .thenAccept(
            outcome -> {
              if (!(outcome instanceof CommitQueue.Committed(var movedRecords))) {
                regions.forEach(host.regions()::remove);
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "the move of " + regions + " was rolled back");
              }
              Region.setRecords(regions, movedRecords);
              host.environment().reachFailpoint(Failpoint.MOVE_COMMITTED);
              opener.markOnline(regions);
            });
  }
}
