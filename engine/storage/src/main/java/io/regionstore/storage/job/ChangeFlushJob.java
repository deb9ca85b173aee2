package io.regionstore.storage.job;

import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.FlushInput;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.file.FileFormat;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.MemtableChanges;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Writes the changes of a flush to one change file per region. Each table has a physical file of
 * its own, so that its retention period delays the erasure of nothing else.
 */
public final class ChangeFlushJob {
  /** The schema of every change file. */
  public static final TableSchema SCHEMA =
      TableSchema.newBuilder()
          .addFamilies(FamilySchema.newBuilder().setFamilyId(MemtableChanges.FAMILY_ID))
          .build();

  /** Changes are only read sequentially, and larger blocks compress better. */
  private static final int BLOCK_SIZE_FACTOR = 4;

  private final MergeJob.Resources resources;
  private final List<FlushInput> inputs;
  private final long nowMicros;
  private final List<PhysicalFile> physicalFiles = new ArrayList<>();
  private final Map<FlushInput, ChangeFile.Builder> filesByInput = new HashMap<>();

  ChangeFlushJob(MergeJob.Resources rowResources, List<FlushInput> inputs, long nowMicros) {
    this.resources =
        selectResources(rowResources, rowResources.throttle(), rowResources.expectedOutputBytes());
    this.inputs = inputs;
    this.nowMicros = nowMicros;
  }

  /** Returns the resources of a job that writes change files. */
  public static MergeJob.Resources selectResources(
      MergeJob.Resources base, Throttle throttle, long expectedBytes) {
    return base.withOutput(
        base.fileAccess(),
        throttle,
        Futures::completedVoid,
        /* cachesOutput= */ false,
        base.blockBytes() * BLOCK_SIZE_FACTOR,
        expectedBytes,
        /* outputMaxFileBytes= */ Long.MAX_VALUE,
        FileFormat.STATISTICS);
  }

  /** Returns the input of a job that copies all of {@code changes}. */
  public static MergeJob.Input createInput(
      List<? extends SourceCursor> changes, FileHistory history) {
    return new MergeJob.Input(
        List.copyOf(changes),
        List::of,
        KeyBounds.ALL,
        CellFilter.forVersionLimits(SCHEMA),
        /* keepsDeletes= */ true,
        /* minOperationTimeNanos= */ 0,
        /* maxResultTimeNanos= */ Long.MAX_VALUE,
        history);
  }

  /** Returns the change files of each input, without their write time. */
  CompletableFuture<List<List<ChangeFile>>> runJob() {
    Map<Long, List<FlushInput>> inputsByTableId =
        inputs.stream()
            .collect(
                Collectors.groupingBy(
                    input -> input.schema().getTableId(), LinkedHashMap::new, Collectors.toList()));
    CompletableFuture<Void> writing = Futures.completedVoid();
    for (List<FlushInput> tableInputs : inputsByTableId.values()) {
      writing =
          writing
              .thenCompose(_ -> resources.runInBackground(() -> partitionChanges(tableInputs)))
              .thenCompose(this::writeTable);
    }
    return writing.thenApply(
        _ ->
            inputs.stream()
                .map(
                    input ->
                        Optional.ofNullable(filesByInput.get(input)).stream()
                            .map(ChangeFile.Builder::build)
                            .toList())
                .toList());
  }

  void abandonFiles() {
    physicalFiles.forEach(PhysicalFile::abandon);
  }

  /** Returns the changes of each input that has any, in one pass over each memtable. */
  private static Map<FlushInput, List<MemtableChanges.Cursor>> partitionChanges(
      List<FlushInput> tableInputs) {
    var inputsByMemtable = new LinkedHashMap<Memtable, List<FlushInput>>();
    for (FlushInput input : tableInputs) {
      for (Memtable memtable : input.memtables()) {
        inputsByMemtable.computeIfAbsent(memtable, _ -> new ArrayList<>()).add(input);
      }
    }
    var changesByInput = new LinkedHashMap<FlushInput, List<MemtableChanges.Cursor>>();
    inputsByMemtable.forEach(
        (memtable, memtableInputs) -> {
          Map<KeyRange, MemtableChanges.Cursor> cursors =
              ((ArenaMemtable) memtable)
                  .getChanges()
                  .partitionChanges(memtableInputs.stream().map(FlushInput::range).toList());
          for (FlushInput input : memtableInputs) {
            MemtableChanges.Cursor cursor = cursors.get(input.range());
            if (cursor != null) {
              changesByInput.computeIfAbsent(input, _ -> new ArrayList<>()).add(cursor);
            }
          }
        });
    return changesByInput;
  }

  private CompletableFuture<Void> writeTable(
      Map<FlushInput, List<MemtableChanges.Cursor>> changesByInput) {
    CompletableFuture<Void> writing = Futures.completedVoid();
    if (changesByInput.isEmpty()) {
      return writing;
    }
    var file = new PhysicalFile(resources);
    physicalFiles.add(file);
    for (var changes : changesByInput.entrySet()) {
      writing =
          writing
              .thenCompose(_ -> writeRegion(changes.getValue(), file))
              .thenAccept(written -> filesByInput.put(changes.getKey(), written));
    }
    return writing
        .thenCompose(_ -> file.finish())
        .thenAccept(
            fileId ->
                changesByInput
                    .keySet()
                    .forEach(
                        input ->
                            Objects.requireNonNull(filesByInput.get(input))
                                .getFileBuilder()
                                .setFileId(fileId)));
  }

  private CompletableFuture<ChangeFile.Builder> writeRegion(
      List<MemtableChanges.Cursor> changes, PhysicalFile file) {
    ChangeFile.Builder changeFile =
        ChangeFile.newBuilder()
            .setMinPosition(
                changes.stream()
                    .mapToLong(MemtableChanges.Cursor::getNextPosition)
                    .min()
                    .orElseThrow())
            .setMaxPosition(
                changes.stream()
                    .mapToLong(MemtableChanges.Cursor::getLastPosition)
                    .max()
                    .orElseThrow());
    var rowFilter = new ChangeRowFilter(KeyRange.ALL);
    List<SourceCursor> cursors = changes.stream().map(rowFilter::filterChanges).toList();
    return new MergeJob(resources, createInput(cursors, FileHistory.ofFlush(nowMicros)), 0)
        .writeInto(file)
        .thenApply(output -> rowFilter.setRowBounds(changeFile).setFile(output.files().getFirst()));
  }
}
