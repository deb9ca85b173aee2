package io.regionstore.storage.job;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FlushInput;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.read.DeduplicationRecordList;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One flush of one or more regions. Each region gets a store file of its own, and all of them are
 * packed into one physical file, so a flush costs one catalog entry however many regions it has.
 */
public final class FlushJob {
  private record MemtableRange(Memtable memtable, KeyRange range) {}

  private final MergeJob.Resources resources;
  private final List<FlushInput> inputs;
  private final List<KeyBounds> bounds;
  private final long nowMicros;
  private final long minOperationTimeNanos;

  /** The {@code inputs} of one table are disjoint and in key order. */
  public FlushJob(
      MergeJob.Resources resources,
      List<FlushInput> inputs,
      long nowMicros,
      long minOperationTimeNanos) {
    this.resources = resources;
    this.inputs =
        inputs.stream()
            .map(
                input ->
                    new FlushInput(
                        input.schema(),
                        input.range(),
                        List.copyOf(input.memtables()),
                        input.storedBytes()))
            .toList();
    this.bounds = inputs.stream().map(input -> KeyBounds.of(input.range())).toList();
    this.nowMicros = nowMicros;
    this.minOperationTimeNanos = minOperationTimeNanos;
  }

  /** Returns the output of each input. */
  public CompletableFuture<List<JobOutput>> runJob() {
    if (inputs.stream()
        .flatMap(input -> input.memtables().stream())
        .allMatch(memtable -> memtable.getMaxChangePosition() == 0)) {
      return writeRows();
    }
    var changes = new ChangeFlushJob(resources, inputs, nowMicros);
    return changes
        .runJob()
        .thenCompose(
            changeFiles ->
                writeRows()
                    .thenApply(
                        outputs ->
                            IntStream.range(0, inputs.size())
                                .mapToObj(
                                    index ->
                                        outputs.get(index).withChangeFiles(changeFiles.get(index)))
                                .toList()))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                changes.abandonFiles();
              }
            });
  }

  private CompletableFuture<List<JobOutput>> writeRows() {
    return resources
        .runInBackground(this::partitionDeduplicationRecords)
        .thenCompose(
            deduplicationRecords -> {
              List<MergeJob> merges =
                  IntStream.range(0, inputs.size())
                      .mapToObj(index -> createMerge(index, deduplicationRecords))
                      .toList();
              return merges.size() == 1
                  ? merges.getFirst().runJob(/* guards= */ List.of()).thenApply(List::of)
                  : writePackedFile(merges);
            });
  }

  /**
   * Deduplication records are sorted by time, so one pass over each memtable finds those of every
   * region.
   */
  private Map<MemtableRange, DeduplicationRecordList> partitionDeduplicationRecords() {
    var rangesByMemtable = new LinkedHashMap<Memtable, List<KeyRange>>();
    for (FlushInput input : inputs) {
      for (Memtable memtable : input.memtables()) {
        rangesByMemtable.computeIfAbsent(memtable, _ -> new ArrayList<>()).add(input.range());
      }
    }
    var deduplicationRecords = new HashMap<MemtableRange, DeduplicationRecordList>();
    rangesByMemtable.forEach(
        (memtable, ranges) -> {
          List<DeduplicationRecordList> lists =
              DeduplicationRecordList.partition(
                  ((ArenaMemtable) memtable).getDeduplicationRecords().openUncompleted(), ranges);
          for (int index = 0; index < ranges.size(); index++) {
            deduplicationRecords.put(
                new MemtableRange(memtable, ranges.get(index)), lists.get(index));
          }
        });
    return deduplicationRecords;
  }

  private MergeJob createMerge(
      int index, Map<MemtableRange, DeduplicationRecordList> deduplicationRecords) {
    KeyRange range = inputs.get(index).range();
    List<Memtable> newestFirst = inputs.get(index).memtables().reversed();
    var input =
        new MergeJob.Input(
            newestFirst.stream()
                .map(
                    memtable ->
                        ((ArenaMemtable) memtable)
                            .openRows(SourceQuery.forFirstRows(bounds.get(index)), null))
                .toList(),
            () ->
                newestFirst.stream()
                    .map(
                        memtable ->
                            requireNonNull(
                                    deduplicationRecords.get(new MemtableRange(memtable, range)))
                                .openCursor(
                                    ((ArenaMemtable) memtable).getDeduplicationRecords()
                                        ::isCompleted))
                    .toList(),
            bounds.get(index),
            CellFilter.forVersionLimits(inputs.get(index).schema()),
            /* keepsDeletes= */ true,
            minOperationTimeNanos,

            /* maxResultTimeNanos= */ Long.MAX_VALUE,
            FileHistory.ofFlush(nowMicros));
    return new MergeJob(resources, input, 0);
  }

  private CompletableFuture<List<JobOutput>> writePackedFile(List<MergeJob> merges) {
    for (int index = 1; index < merges.size(); index++) {
      merges.get(index).shareCompressor(merges.get(index - 1));
    }
    var file = new PhysicalFile(resources);
    var outputs = new ArrayList<JobOutput>();
    CompletableFuture<Void> writing = Futures.completedVoid();
    for (MergeJob merge : merges) {
      writing = writing.thenCompose(_ -> merge.writeInto(file)).thenAccept(outputs::add);
    }
    return writing
        .thenCompose(
            _ ->
                outputs.stream().allMatch(output -> output.files().isEmpty())
                    ? completedFuture(List.copyOf(outputs))
                    : file.finish().thenApply(fileId -> describePackedFiles(outputs, fileId)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                file.abandon();
              }
            });
  }

  private List<JobOutput> describePackedFiles(List<JobOutput> outputs, long fileId) {
    FileReference.Builder location = FileReference.newBuilder().setFileId(fileId);
    if (outputs.stream().mapToInt(output -> output.files().size()).sum() > 1) {
      location
          .setPackedAtMicros(nowMicros)
          .setPackedSizeBytes(
              outputs.stream()
                  .flatMap(output -> output.files().stream())
                  .mapToLong(FileReference::getFileSizeBytes)
                  .sum());
    }
    return outputs.stream()
        .map(
            output ->
                new JobOutput(
                    output.files().stream()
                        .map(file -> file.toBuilder().mergeFrom(location.build()).build())
                        .toList(),
                    output.discardedOperationTimeNanos()))
        .toList();
  }
}
