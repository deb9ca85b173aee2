package io.regionstore.storage;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.job.CompactionPacer;
import io.regionstore.storage.job.FlushJob;
import io.regionstore.storage.job.MergeJob;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.policy.FileSizePolicy;
import io.regionstore.storage.row.KeyBounds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Runs flushes and spills, and learns from them how well each table compresses. */
final class FlushRunner {
  /** A smaller flush says little about how well its table compresses. */
  private static final long MIN_RATIO_SAMPLE_BYTES = 64 << 10;

  private final MergeJob.Resources jobResources;
  private final CompactionPacer compactionPacer;
  private final FileSizePolicy fileSizePolicy;
  private final FormatPolicy formatPolicy;
  private final Duration deduplicationRetention;

  /** File bytes per memtable row byte in each table's last flush, by table id. */
  private final Map<Long, Double> storedBytesRatios = new HashMap<>();

  FlushRunner(
      MergeJob.Resources jobResources,
      CompactionPacer compactionPacer,
      FileSizePolicy fileSizePolicy,
      FormatPolicy formatPolicy,
      Duration deduplicationRetention) {
    this.jobResources = jobResources;
    this.compactionPacer = compactionPacer;
    this.fileSizePolicy = fileSizePolicy;
    this.formatPolicy = formatPolicy;
    this.deduplicationRetention = deduplicationRetention;
  }

  static long estimateRowBytes(Memtable memtable, KeyRange range) {
    return ((ArenaMemtable) memtable).getRows().estimateWeight(KeyBounds.of(range));
  }

  CompletableFuture<List<JobOutput>> runFlushJob(
      List<FlushInput> inputs, StorageTimes times, Throttle throttle, boolean isSpill) {
    var rowBytesByTableId = new HashMap<Long, Long>();
    double expectedFileBytes = 0;
    long regionBytes = 0;
    for (FlushInput input : inputs) {
      regionBytes += input.storedBytes();
      long tableId = input.schema().getTableId();
      for (Memtable memtable : input.memtables()) {
        long rowBytes = estimateRowBytes(memtable, input.range());
        rowBytesByTableId.merge(tableId, rowBytes, Long::sum);
        regionBytes += rowBytes;
        expectedFileBytes += rowBytes * getStoredBytesRatio(tableId);
      }
    }
    var job =
        new FlushJob(
            jobResources.withOutput(
                isSpill ? jobResources.fileAccess().getSpillView() : jobResources.fileAccess(),
                throttle,
                Futures::completedVoid,
                /* cachesOutput= */ true,
                jobResources.blockBytes(),
                (long) expectedFileBytes,
                isSpill ? Long.MAX_VALUE : fileSizePolicy.selectMaxFileBytes(regionBytes),
                formatPolicy.selectFormat(
                    !throttle.isUnlimited() && formatPolicy.canAffordColumnarBlocks())),
            inputs,
            times.readMicros(),
            times.getMinOperationTimeNanos(deduplicationRetention));
    compactionPacer.recordFlushStart();
    return Futures.invoke(job::runJob)
        .whenComplete(
            (outputs, failure) -> {
              compactionPacer.recordFlushEnd(
                  failure == null
                      ? outputs.stream().mapToLong(FlushRunner::sumFileSizes).sum()
                      : 0);
              if (failure == null) {
                updateStoredBytesRatios(inputs, outputs, rowBytesByTableId);
              }
            });
  }

  double getStoredBytesRatio(long tableId) {
    return storedBytesRatios.getOrDefault(tableId, 1.0);
  }

  void forgetTables(Predicate<Long> isDropped) {
    storedBytesRatios.keySet().removeIf(isDropped);
  }

  private void updateStoredBytesRatios(
      List<FlushInput> inputs, List<JobOutput> outputs, Map<Long, Long> rowBytesByTableId) {
    var fileBytesByTableId = new HashMap<Long, Long>();
    for (int index = 0; index < inputs.size(); index++) {
      fileBytesByTableId.merge(
          inputs.get(index).schema().getTableId(), sumFileSizes(outputs.get(index)), Long::sum);
    }
    rowBytesByTableId.forEach(
        (tableId, rowBytes) -> {
          if (rowBytes >= MIN_RATIO_SAMPLE_BYTES) {
            long fileBytes = fileBytesByTableId.getOrDefault(tableId, 0L);
            storedBytesRatios.put(tableId, Math.min(1, (double) fileBytes / rowBytes));
          }
        });
  }

  private static long sumFileSizes(JobOutput output) {
    return output.files().stream().mapToLong(FileReference::getFileSizeBytes).sum();
  }
}
