package io.regionstore.storage.job;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.runtime.compression.RecordCompressor;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.cache.BlockCache;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.file.FileBuffer;
import io.regionstore.storage.file.FileFormat;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.file.FileStatistics;
import io.regionstore.storage.file.StoreFileWriter;
import io.regionstore.storage.read.MergingCursor;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceCursor.Step;
import io.regionstore.storage.read.StoredValues;
import io.regionstore.storage.read.ValueCapture;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One flush or compaction: merges sources into store files.
 *
 * <p>Short background steps, which merge and compress, alternate with turns on the event loop,
 * which append output and refill input. The two never overlap, so the state needs no lock.
 */
public final class MergeJob {
  private static final int STEP_INPUT_BYTES = 2 << 20;
  private static final int ENTRY_COST_BYTES = 128;

  /** Smaller inputs let the buffer grow by doubling, since a merge may drop most of them. */
  private static final int MAX_UNRESERVED_ROW_BYTES = 16 << 20;

  private static final int MIN_APPEND_BYTES = 480 << 10;

  /** What a job works with. */
  public record Resources(
      Environment environment,
      FileAccess fileAccess,
      BlockCache cache,
      WeightedSemaphore largeEntryBudget,
      int blockBytes,
      long maxFileBytes,
      Throttle throttle,
      Supplier<CompletableFuture<Void>> stepPermits,
      boolean cachesDataBlocks,
      long expectedOutputBytes,
      FileFormat format) {
    public Resources withOutput(
        FileAccess outputFileAccess,
        Throttle outputThrottle,
        Supplier<CompletableFuture<Void>> outputStepPermits,
        boolean cachesOutput,
        int outputBlockBytes,
        long outputBytes,
        long outputMaxFileBytes,
        FileFormat outputFormat) {
      return new Resources(
          environment,
          outputFileAccess,
          cache,
          largeEntryBudget,
          outputBlockBytes,
          outputMaxFileBytes,
          outputThrottle,
          outputStepPermits,
          cachesOutput,
          outputBytes,
          outputFormat);
    }

    /**
     * Runs {@code step} on another thread, and completes on the event loop. On busy CPUs, the low
     * priority of background threads would delay an urgent flush by seconds.
     */
    <T> CompletableFuture<T> runInBackground(Supplier<T> step) {
      return throttle.isUnlimited()
          ? CompletableFuture.supplyAsync(step, environment.getRecoveryExecutor())
              .whenCompleteAsync((_, _) -> {}, environment.getEventLoop())
          : Futures.computeInBackground(environment, step);
    }
  }

  /**
   * What one job merges. Cursors are listed newest first.
   *
   * @param deduplicationRecords opens the cursors again for each output file
   * @param bounds the keys whose deduplication records belong to the output
   * @param minOperationTimeNanos older deduplication records are discarded
   * @param maxResultTimeNanos later deduplication records that hold cells get an empty result
   */
  public record Input(
      List<SourceCursor> rows,
      Supplier<List<SourceCursor>> deduplicationRecords,
      KeyBounds bounds,
      CellFilter filter,
      boolean keepsDeletes,
      long minOperationTimeNanos,
      long maxResultTimeNanos,
      FileHistory history) {}

  private final Resources resources;
  private final Input input;
  private final MergingCursor rows;
  private RecordCompressor rowCompressor;
  private final DeltaMerger merger = new DeltaMerger();
  private ByteWriter deltaBuffer = new ByteWriter(0);
  private final Slice value = new Slice();
  private final ValueCapture recordedResult = new ValueCapture();
  private final int maxInlineBytes;
  private final List<PhysicalFile> createdFiles = new ArrayList<>();
  private final List<FileReference> finishedFiles = new ArrayList<>();
  private long discardedOperationTimeNanos;

  /** The guards above the last row that was merged, ascending. */
  private final Deque<byte[]> remainingGuards = new ArrayDeque<>();

  /** Whether {@link #rows} is at a row that has been left for the next file. */
  private boolean hasPendingRow;

  /**
   * {@code discardedOperationTimeNanos} covers the deduplication records that were left out of the
   * input.
   */
  public MergeJob(Resources resources, Input input, long discardedOperationTimeNanos) {
    this.resources = resources;
    this.input = input;
    this.rowCompressor = resources.format().createCompressor();
    this.maxInlineBytes = ExternalValue.getMaxInlineBytes(resources.blockBytes());
    this.rows = new MergingCursor(input.rows(), /* isReverse= */ false);
    this.discardedOperationTimeNanos = discardedOperationTimeNanos;
  }

  /**
   * Writes physical files of its own, each cut at the maximum file size and at the ascending {@code
   * guards}.
   */
  public CompletableFuture<JobOutput> runJob(List<ByteString> guards) {
    guards.forEach(guard -> remainingGuards.add(guard.toByteArray()));
    return Futures.invoke(() -> writeFiles(input.bounds()))
        .thenApply(_ -> new JobOutput(List.copyOf(finishedFiles), discardedOperationTimeNanos))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                createdFiles.forEach(PhysicalFile::abandon);
              }
            });
  }

  /** Continues with what {@code previous}, which ends before this job starts, learns of a table. */
  void shareCompressor(MergeJob previous) {
    if (getTableId() == previous.getTableId()) {
      rowCompressor = previous.rowCompressor;
    }
  }

  private long getTableId() {
    return input.filter().retention().schema().getTableId();
  }

  /** Adds at most one store file to {@code file}. The caller finishes it and sets the file id. */
  CompletableFuture<JobOutput> writeInto(PhysicalFile file) {
    return new OutputFile(file, input.bounds(), /* isPacked= */ true)
        .writeStoreFile()
        .thenApply(
            reference -> new JobOutput(reference.stream().toList(), discardedOperationTimeNanos));
  }

  private CompletableFuture<Void> writeFiles(KeyBounds bounds) {
    var file = new PhysicalFile(resources);
    createdFiles.add(file);
    var output = new OutputFile(file, bounds, /* isPacked= */ false);
    return output
        .writeStoreFile()
        .thenCompose(
            reference ->
                reference.isEmpty()
                    ? Futures.completedVoid()
                    : file.finish()
                        .thenAccept(fileId -> addFinishedFile(reference.get(), fileId, bounds)))
        .thenCompose(
            _ ->
                output.isFull
                    ? writeFiles(new KeyBounds(output.bounds.end(), input.bounds().end()))
                    : Futures.completedVoid());
  }

  private void addFinishedFile(FileReference file, long fileId, KeyBounds bounds) {
    FileReference.Builder reference = file.toBuilder().setFileId(fileId);
    if (!finishedFiles.isEmpty()) {
      reference.setContinuesRun(true).setLowerBound(ByteString.copyFrom(bounds.start()));
    }
    finishedFiles.add(reference.build());
  }

  /** Removes the guards up to the current row, and returns the highest of them, if any. */
  private byte @Nullable [] takeReachedGuard() {
    byte[] guard = null;
    while (!remainingGuards.isEmpty() && rows.key.compareTo(remainingGuards.getFirst()) >= 0) {
      guard = remainingGuards.removeFirst();
    }
    return guard;
  }

  /**
   * One store file of the output. Nothing is written unless it gets a row or a deduplication
   * record.
   */
  private final class OutputFile {
    private final PhysicalFile file;
    private final StoreFileWriter writer;
    private final boolean isPacked;
    private KeyBounds bounds;
    private boolean isFull;
    private boolean hasRows;

    /** The entry at which the last step stopped. */
    private @Nullable LargeEntry largeEntry;

    OutputFile(PhysicalFile file, KeyBounds bounds, boolean isPacked) {
      this.file = file;
      this.writer =
          new StoreFileWriter(
              file.getBuffer(),
              resources.blockBytes(),
              input.filter().retention().schema().getSeriesPrefixLength(),
              resources.format(),
              rowCompressor);
      this.bounds = bounds;
      this.isPacked = isPacked;
    }

    CompletableFuture<Optional<FileReference>> writeStoreFile() {
      return runSteps(rows, this::copyRows)
          .thenCompose(
              _ -> {
                var deduplicationRecords =
                    new MergingCursor(input.deduplicationRecords().get(), /* isReverse= */ false);
                return runSteps(
                    deduplicationRecords, () -> copyDeduplicationRecords(deduplicationRecords));
              })
          .thenCompose(_ -> file.appendPendingBytes(MIN_APPEND_BYTES))
          .thenApply(_ -> writer.buildReference().map(this::completeReference));
    }

    private FileReference completeReference(FileReference reference) {
      return FileStatistics.completeReference(
          reference, input.history(), input.filter().retention());
    }

    /** Repeats {@code step} until it returns true. */
    private CompletableFuture<Void> runSteps(SourceCursor source, Supplier<Boolean> step) {
      return source
          .refillInput()
          .thenCompose(_ -> resources.stepPermits().get())
          .thenCompose(_ -> resources.runInBackground(step))
          .thenCompose(
              isDone ->
                  isDone
                      ? Futures.completedVoid()
                      : appendOutput().thenCompose(_ -> runSteps(source, step)));
    }

    private CompletableFuture<Void> appendOutput() {
      LargeEntry entry = largeEntry;
      largeEntry = null;
      return entry == null
          ? file.appendPendingBytes(MIN_APPEND_BYTES)
          : entry.copyTo(file, resources);
    }

    private boolean copyRows() {
      for (long cost = 0;
          cost < STEP_INPUT_BYTES && largeEntry == null;
          cost += ENTRY_COST_BYTES + merger.getInputBytes()) {
        Step step = isFull ? Step.END : advanceRow();
        if (step == Step.BLOCKED) {
          return false;
        }
        if (step == Step.ENTRY) {
          copyRow();
        }
        if (step == Step.END) {
          writer.finishRows();
          return true;
        }
      }
      return false;
    }

    /** Moves to the next row, and ends this file if that row lies beyond a guard. */
    private Step advanceRow() {
      if (hasPendingRow) {
        hasPendingRow = false;
        return Step.ENTRY;
      }
      Step step = rows.advance();
      byte[] guard = step == Step.ENTRY ? takeReachedGuard() : null;
      if (guard == null || !hasRows) {
        return step;
      }
      hasPendingRow = true;
      endFileAt(guard);
      return Step.END;
    }

    private void endFileAt(byte[] endKey) {
      isFull = true;
      bounds = new KeyBounds(bounds.start(), endKey);
    }

    private void copyRow() {
      merger.clear();
      rows.emitValues(merger);
      if (merger.lacksExternalValue() || merger.getInputBytes() > maxInlineBytes) {
        StoredValues values = StoredValues.forRow();
        rows.emitValues(values);
        values.omitUnusedValues(merger, this::mergeRow);
        largeEntry = new LargeEntry(values, contents -> writeLargeRow(values, contents));
      } else {
        Slice plainRow = merger.findPlainRow(input.filter());
        writeRow(plainRow != null ? plainRow : mergeRow());
      }
    }

    private void writeLargeRow(StoredValues values, List<ExternalValue.Content> contents) {
      merger.clear();
      values.emitValues(contents, merger);
      deltaBuffer.truncate(0);
      if (values.getSizeBytes() > MAX_UNRESERVED_ROW_BYTES) {
        deltaBuffer.reserve(
            Math.toIntExact(values.getSizeBytes()) + PackedMutations.RETENTION_VERSION_BYTES);
      }
      writeRow(mergeRow());
      merger.releaseDeltas();
      if (deltaBuffer.getArray().length > FileBuffer.MAX_RETAINED_BYTES) {
        deltaBuffer = new ByteWriter(0);
        value.set(Bytes.EMPTY, 0, 0);
      }
    }

    private Slice mergeRow() {
      deltaBuffer.truncate(0);
      if (input.keepsDeletes()) {
        merger.writeDelta(deltaBuffer, input.filter());
      } else {
        merger.writeOldestDelta(deltaBuffer, input.filter());
      }
      value.set(deltaBuffer.getArray(), 0, deltaBuffer.getLength());
      return value;
    }

    private void writeRow(Slice delta) {
      if (delta.getLength() == 0) {
        return;
      }
      writer.addRow(rows.key, delta);
      hasRows = true;
      if (!isPacked
          && (file.getBuffer().getFileSizeBytes() >= resources.maxFileBytes()
              || writer.isSummaryFull())) {
        endFileAt(rows.key.createSuccessor());
      }
    }

    private boolean copyDeduplicationRecords(SourceCursor deduplicationRecords) {
      for (long cost = 0;
          cost < STEP_INPUT_BYTES && largeEntry == null;
          cost += ENTRY_COST_BYTES + recordedResult.value.getLength()) {
        Step step = deduplicationRecords.advance();
        if (step == Step.BLOCKED) {
          return false;
        }
        if (step == Step.END) {
          writer.finishFile();
          return true;
        }

        if (bounds.contains(DeduplicationKeys.getRowKey(deduplicationRecords.key))) {
          copyDeduplicationRecord(deduplicationRecords);
        }
      }
      return false;
    }

    private void copyDeduplicationRecord(SourceCursor deduplicationRecords) {
      Slice deduplicationKey = deduplicationRecords.key;
      long operationTimeNanos = DeduplicationKeys.getOperationTimeNanos(deduplicationKey);
      if (operationTimeNanos < input.minOperationTimeNanos()) {
        discardedOperationTimeNanos = Math.max(discardedOperationTimeNanos, operationTimeNanos);
        return;
      }
      deduplicationRecords.emitValues(recordedResult);
      if (operationTimeNanos > input.maxResultTimeNanos()
          && (recordedResult.isExternal
              || DeduplicationKeys.hasResultCells(recordedResult.value))) {
        writer.addDeduplicationRecord(deduplicationKey, new Slice());
        return;
      }
      if (!recordedResult.isExternal && recordedResult.value.getLength() <= maxInlineBytes) {
        writer.addDeduplicationRecord(deduplicationKey, recordedResult.value);
        return;
      }
      StoredValues values = StoredValues.forDeduplicationRecord();
      deduplicationRecords.emitValues(values);
      largeEntry =
          new LargeEntry(
              values,
              contents -> {
                var result = new ValueCapture();
                values.emitValues(contents, result);
                writer.addDeduplicationRecord(deduplicationKey, result.value);
              });
    }
  }
}
