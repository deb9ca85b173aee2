package io.regionstore.region.recovery;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.commit.CommitBatches;
import io.regionstore.region.commit.FlushBatches;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FlushInput;
import io.regionstore.storage.Memtable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The files to which one {@link ReplayAttempt} has written its memtables. No record names them
 * until they hold all rows of the earlier logs. After a crash before that commit they are orphans,
 * and the next owner replays from the same redo points.
 */
final class SpilledFiles {
  private final HostContext host;
  private final Flusher flusher;
  private final JobCommitter jobCommitter;

  /** A physical file enters the metadata in one commit, so none spans two of these groups. */
  private final List<List<RegionOutput>> commitGroups;

  private boolean hasSpilled;

  /** The {@code regions} of each table are in key order. */
  SpilledFiles(HostContext host, Flusher flusher, JobCommitter jobCommitter, List<Region> regions) {
    this.host = host;
    this.flusher = flusher;
    this.jobCommitter = jobCommitter;
    commitGroups =
        CommitBatches.partitionByRecordBytes(
            host, regions.stream().map(RegionOutput::new).toList(), RegionOutput::origin);
  }

  boolean hasSpilled() {
    return hasSpilled;
  }

  /** Writes the memtable of each region, which is newer than the region's files so far. */
  CompletableFuture<Void> writeMemtables(Function<Region, Memtable> getMemtable) {
    hasSpilled = true;
    ToLongFunction<RegionOutput> getRowBytes =
        output ->
            host.engine()
                .estimateRowBytes(getMemtable.apply(output.region), output.region.getRange());
    var jobs = new ArrayList<CompletableFuture<Void>>();
    for (List<RegionOutput> group : commitGroups) {
      List<RegionOutput> outputs =
          group.stream()
              .filter(
                  output -> output.region.isOwned() && !getMemtable.apply(output.region).isEmpty())
              .toList();
      for (List<RegionOutput> batch : FlushBatches.partition(outputs, getRowBytes)) {
        jobs.add(Futures.invoke(() -> writeBatch(batch, getMemtable)));
      }
    }
    return Futures.awaitAll(jobs);
  }

  /** Commit point: the files replace the earlier logs. This host has claimed the regions. */
  CompletableFuture<Void> commitFiles() {
    return Futures.awaitAll(commitGroups.stream().map(jobCommitter::commitResults).toList());
  }

  /** Lets the master delete the files, in place of {@link #commitFiles}. */
  void abandonFiles() {
    commitGroups.forEach(jobCommitter::abandonResults);
  }

  private CompletableFuture<Void> writeBatch(
      List<RegionOutput> batch, Function<Region, Memtable> getMemtable) {
    List<FlushInput> inputs =
        batch.stream()
            .map(RegionOutput::origin)
            .map(region -> flusher.createInput(region, List.of(getMemtable.apply(region))))
            .toList();
    return host.engine()
        .spill(inputs, host.getStorageTimes())
        .thenAccept(
            outputs -> {
              for (int index = 0; index < batch.size(); index++) {
                batch.get(index).appendOutput(outputs.get(index));
              }
            });
  }

  /** All spills of one region, oldest first. */
  private final class RegionOutput implements JobCommitter.JobResult {
    private final Region region;
    private final List<FileReference> files = new ArrayList<>();
    private final List<ChangeFile> changeFiles = new ArrayList<>();
    private long discardedOperationTimeNanos;

    RegionOutput(Region region) {
      this.region = region;
    }

    void appendOutput(JobOutput output) {
      files.addAll(output.files());
      changeFiles.addAll(output.changeFiles());
      discardedOperationTimeNanos =
          Math.max(discardedOperationTimeNanos, output.discardedOperationTimeNanos());
    }

    @Override
    public Region origin() {
      return region;
    }

    @Override
    public JobOutput output() {
      return new JobOutput(files, discardedOperationTimeNanos, changeFiles);
    }

    @Override
    public boolean isHeir(Region candidate) {
      return candidate.equals(region);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RecordTransitions.flush(
          record,
          outputInRange,
          region.getRedoLsn(),
          host.timestamps().getLastTimestampMicros(region.getTableId()));
    }

    @Override
    public void installRecord(Region heir, RegionRecord committedRecord) {
      heir.setRecord(committedRecord);
    }
  }
}
