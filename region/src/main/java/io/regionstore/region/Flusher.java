package io.regionstore.region;

import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.JobOutput;
import io.regionstore.storage.Memtable;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a region's memtables to a file, and advances its redo point in the same commit. */
final class Flusher {
  private final HostContext host;
  private final JobCommitter jobCommitter;
  private int runningCount;

  Flusher(HostContext host, JobCommitter jobCommitter) {
    this.host = host;
    this.jobCommitter = jobCommitter;
  }

  int getRunningCount() {
    return runningCount;
  }

  /** Completes when all that {@code region} holds now is in files of it or of its descendants. */
  CompletableFuture<Void> flushRegion(Region region) {
    if (region.getState() == Region.State.CLOSED) {
      List<Region> descendants =
          host.regions().listOverlapping(region.getTableId(), region.getRange());
      return Futures.awaitAll(descendants.stream().map(this::flushRegion).toList());
    }
    if (region.getLastFlush().isRunning()) {
      return region.getLastFlush().awaitEnd().thenCompose(_ -> flushRegion(region));
    }
    if (!region.isOwned()) {
      return Futures.fail(ErrorCode.UNAVAILABLE, region + " was lost");
    }
    return region.hasUnflushedRows() ? startFlush(region) : Futures.completedVoid();
  }

  private CompletableFuture<Void> startFlush(Region region) {
    region.freezeMemtable(host.log().getLastLsn());
    List<Region.FrozenMemtable> frozen = region.getFrozenMemtables();
    List<Memtable> memtables = frozen.stream().map(Region.FrozenMemtable::memtable).toList();
    var flush =
        new Flush(
            new Job(),
            frozen.size(),
            frozen.getLast().lastLsn(),
            host.timestamps().getLastTimestampMicros());
    region.setLastFlush(flush.job);
    memtables.forEach(Memtable::retain);
    runningCount++;
    host.environment().reachFailpoint(Failpoint.FLUSH_STARTED);
    return flush.job.endWith(
        host.log()
            .awaitDurable(flush.flushedLsn)
            .thenCompose(_ -> writeFiles(region, memtables))
            .thenCompose(output -> commitFiles(region, output, flush))
            .whenComplete(
                (_, failure) -> {
                  memtables.forEach(Memtable::release);
                  runningCount--;
                }));
  }

  private CompletableFuture<JobOutput> writeFiles(Region region, List<Memtable> memtables) {
    return host.engine()
        .flush(
            memtables,
            region.getRange(),
            host.getSchema(region.getTableId()),
            host.cluster().getClusterTimeMicros());
  }

  private CompletableFuture<Void> commitFiles(Region region, JobOutput output, Flush flush) {
    host.environment().reachFailpoint(Failpoint.FLUSH_WRITTEN);
    return jobCommitter
        .commitOutput(region, output, flush)
        .thenRun(() -> host.environment().reachFailpoint(Failpoint.FLUSH_COMMITTED));
  }

  /** A flush of the oldest {@code memtableCount} memtables of a region and of its descendants. */
  private record Flush(Job job, int memtableCount, long flushedLsn, long maxTimestampMicros)
      implements JobCommitter.JobResult {
    @Override
    public boolean isHeir(Region region) {
      return region.getLastFlush().equals(job);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RecordTransitions.flush(record, outputInRange, flushedLsn, maxTimestampMicros);
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.completeFlush(committedRecord, memtableCount);
    }
  }
}
