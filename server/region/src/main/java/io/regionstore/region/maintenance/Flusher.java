package io.regionstore.region.maintenance;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.commit.CommitBatches;
import io.regionstore.region.commit.FlushBatches;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.SpillSpace;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.FlushInput;
import io.regionstore.storage.Memtable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes regions' memtables to files, and advances their redo points in the same commit. */
public final class Flusher {
  /** Bounds the number of files that flushes add while no compaction has space. */
  private static final long MIN_FREED_LOG_BYTES = 1 << 20;

  private final HostContext host;
  private final JobCommitter jobCommitter;
  private final SpillSpace spillSpace;
  private int runningCount;

  /** The requested flushes in progress. While there is one, no flush is throttled. */
  private int waiterCount;

  public Flusher(HostContext host, JobCommitter jobCommitter, SpillSpace spillSpace) {
    this.host = host;
    this.jobCommitter = jobCommitter;
    this.spillSpace = spillSpace;
  }

  public int getRunningCount() {
    return runningCount;
  }

  /** Returns whether a move or a request waits for a flush. */
  boolean hasWaiter() {
    return waiterCount > 0;
  }

  /** Completes when all that this host holds now of a key range is in files. */
  CompletableFuture<Void> flushRange(long tableId, KeyRange range) {
    return flushRegions(() -> host.regions().listOverlapping(tableId, range));
  }

  /** As {@link #flushRange}. {@code listRegions} returns regions of one table, in key order. */
  public CompletableFuture<Void> flushRegions(Supplier<List<Region>> listRegions) {
    return runAsWaiter(() -> flushWhenIdle(listRegions));
  }

  private CompletableFuture<Void> runAsWaiter(Supplier<CompletableFuture<Void>> flush) {
    waiterCount++;
    return Futures.invoke(flush).whenComplete((_, _) -> waiterCount--);
  }

  /**
   * Flushes {@code region} if a memtable has a row in {@code range}. A running flush may already
   * have those rows, so concurrent callers share flushes.
   */
  public CompletableFuture<Void> flushRowsIn(Region region, KeyRange range) {
    if (!region.isOwned()
        || region.getMemtables().stream().noneMatch(memtable -> memtable.hasRowIn(range))) {
      return Futures.completedVoid();
    }
    return region.getLastFlush().isRunning()
        ? runAsWaiter(region.getLastFlush()::awaitEnd).thenCompose(_ -> flushRowsIn(region, range))
        : flushRegions(() -> List.of(region));
  }

  /** Freezes once, after the flushes that are running now. Later ones cannot postpone that. */
  private CompletableFuture<Void> flushWhenIdle(Supplier<List<Region>> listRegions) {
    return awaitRunningFlushes(listRegions.get())
        .thenCompose(
            _ -> {
              List<Region> regions = listRegions.get();
              for (Region region : regions) {
                if (!region.isOwned()) {
                  return Futures.fail(ErrorCode.UNAVAILABLE, region + " was lost");
                }
              }
              if (regions.stream().anyMatch(Region::hasActiveRows)) {
                freezeTable(regions.getFirst().getTableId());
              }
              return flushThroughLsn(listRegions, host.log().getLastLsn());
            });
  }

  /** Any flush that starts after the freeze at {@code lsn} completes its regions. */
  private CompletableFuture<Void> flushThroughLsn(Supplier<List<Region>> listRegions, long lsn) {
    List<Region> regions =
        listRegions.get().stream()
            .filter(region -> region.isOwned() && region.getFrozenMemtableCount() > 0)
            .filter(region -> region.hasUnflushedEntriesThrough(lsn))
            .toList();
    if (regions.isEmpty()) {
      return Futures.completedVoid();
    }
    CompletableFuture<Void> runningFlushes = awaitRunningFlushes(regions);
    CompletableFuture<Void> newFlushes =
        flushFrozenMemtables(
            selectIdleRegions(regions),
            Throttle.createUnlimited(host.environment().getEventLoop()));
    return CompletableFuture.allOf(runningFlushes, newFlushes)
        .thenCompose(_ -> flushThroughLsn(listRegions, lsn));
  }

  /** Completes when the flushes of {@code regions} that are running now have ended. */
  public static CompletableFuture<Void> awaitRunningFlushes(List<Region> regions) {
    return Futures.awaitAll(
        regions.stream()
            .map(Region::getLastFlush)
            .filter(Job::isRunning)
            .distinct()
            .map(Job::awaitEnd)
            .toList());
  }

  /** Returns those of {@code regions} that have no flush running. */
  static List<Region> selectIdleRegions(List<Region> regions) {
    return regions.stream().filter(region -> !region.getLastFlush().isRunning()).toList();
  }

  /** Gives all regions of a table a new active memtable. */
  public void freezeTable(long tableId) {
    Memtable successor = host.engine().createMemtable();
    for (Region region : host.regions().listOverlapping(tableId, KeyRange.ALL)) {
      region.replaceActiveMemtable(successor, host.log().getLastLsn());
    }
    successor.release();
  }

  /** Flushes {@code regions}, none of which has a flush running. Each table's are in key order. */
  CompletableFuture<Void> flushFrozenMemtables(List<Region> regions, Throttle throttle) {
    List<Region> frozenRegions =
        regions.stream().filter(region -> region.getFrozenMemtableCount() > 0).toList();
    return Futures.awaitAll(
        FlushBatches.partition(frozenRegions, Region::getUnflushedBytes).stream()
            .flatMap(
                batch ->
                    CommitBatches.partitionByRecordBytes(host, batch, region -> region).stream())
            .map(batch -> startJob(batch, throttle))
            .toList());
  }

  public FlushInput createInput(Region region, List<Memtable> memtables) {
    return new FlushInput(
        host.getSchema(region.getTableId()),
        region.getRange(),
        memtables,
        FileReferences.sumSizes(region.getRecord().getFilesList()));
  }

  /** Writes {@code inputs} to files, and leaves their commit to the caller. */
  private CompletableFuture<List<JobOutput>> writeFiles(
      List<Region> regions, List<FlushInput> inputs, Throttle throttle) {
    boolean isMetadata = regions.getFirst().getTableId() == DataMethods.METADATA_TABLE_ID;
    return (isMetadata ? exceedsHalfOfAdmissionLimit() : freesLogSpace(regions))
            && spillSpace.acceptsOnlyAsSpill(host.engine().getUnflushedBytes())
        ? host.engine().spill(inputs, host.getStorageTimes())
        : host.engine().flush(inputs, host.getStorageTimes(), throttle);
  }

  /**
   * At a limit of {@link WriteAdmission}, the metadata region cannot commit a purge. Earlier spills
   * would store more versions of each record, which no compaction has the space to merge.
   */
  private boolean exceedsHalfOfAdmissionLimit() {
    return host.engine().getMemtableBytes()
            > host.settings().get(RegionSettings.MEMTABLE_MEMORY) / 2
        || host.log().getRetainedBytes() / WriteAdmission.LOG_LIMIT_FACTOR
            > host.settings().get(RegionSettings.LOG_MAX_SIZE) / 2;
  }

  /**
   * Returns whether unflushed rows keep an earlier owner's log, or log entries that no region
   * needs, such as those of a purged table. Full disks must not block the flush that frees them.
   */
  private boolean freesLogSpace(List<Region> regions) {
    return host.log().getRetainedBytes() - host.engine().getUnflushedBytes() >= MIN_FREED_LOG_BYTES
        || regions.stream().anyMatch(region -> region.getRecord().getRedoPointsCount() > 1);
  }

  private CompletableFuture<Void> startJob(List<Region> regions, Throttle throttle) {
    var job = new Job();
    List<Snapshot> snapshots =
        regions.stream().map(region -> new Snapshot(region, region.getFrozenMemtables())).toList();
    regions.forEach(region -> region.setLastFlush(job));
    snapshots.forEach(snapshot -> snapshot.listMemtables().forEach(Memtable::retain));
    runningCount++;
    host.environment().reachFailpoint(Failpoint.FLUSH_STARTED);
    return job.endWith(
        host.log()
            .awaitDurable(host.log().getLastLsn())
            .thenCompose(
                _ ->
                    writeFiles(
                        regions,
                        snapshots.stream()
                            .map(snapshot -> createInput(snapshot.region, snapshot.listMemtables()))
                            .toList(),
                        throttle))
            .thenCompose(outputs -> commitFiles(job, snapshots, outputs))
            .whenComplete(
                (_, _) -> {
                  snapshots.forEach(
                      snapshot -> snapshot.listMemtables().forEach(Memtable::release));
                  runningCount--;
                }));
  }

  private CompletableFuture<Void> commitFiles(
      Job job, List<Snapshot> snapshots, List<JobOutput> outputs) {
    host.environment().reachFailpoint(Failpoint.FLUSH_WRITTEN);
    return jobCommitter
        .commitResults(
            IntStream.range(0, snapshots.size())
                .mapToObj(
                    index ->
                        new FlushResult(
                            job,
                            snapshots.get(index),
                            outputs.get(index),
                            host.timestamps()
                                .getLastTimestampMicros(snapshots.get(index).region.getTableId())))
                .toList())
        .thenRun(() -> host.environment().reachFailpoint(Failpoint.FLUSH_COMMITTED));
  }

  /**
   * The memtables that a job flushes. They stay the oldest of the region and of its descendants.
   */
  private record Snapshot(Region region, List<Region.FrozenMemtable> memtables) {
    List<Memtable> listMemtables() {
      return memtables.stream().map(Region.FrozenMemtable::memtable).toList();
    }
  }

  private record FlushResult(Job job, Snapshot snapshot, JobOutput output, long maxTimestampMicros)
      implements JobCommitter.JobResult {
    @Override
    public Region origin() {
      return snapshot.region;
    }

    @Override
    public boolean isHeir(Region region) {
      return region.getLastFlush().equals(job);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RecordTransitions.flush(
          record, outputInRange, snapshot.memtables.getLast().lastLsn(), maxTimestampMicros);
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.completeFlush(committedRecord, snapshot.memtables.size());
    }
  }
}
