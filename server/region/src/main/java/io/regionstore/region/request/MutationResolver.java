package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.row.MutationSorter;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RowMerger;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Validates a row entry, and removes what depends on the moment at which it is applied, so that a
 * replay of the log has the same effect.
 */
final class MutationResolver {
  private static final int MAX_REWRITTEN_COLUMN_COUNT = 10_000;
  private static final int MAX_CHEAP_ENTRY_BYTES = 4 << 10;

  /** Fits a row delete and two headers, so that they cause no copy of a large entry. */
  private static final int HEADROOM_BYTES = 64;

  private final HostContext host;
  private final MutationCursor mutations = new MutationCursor();
  private final RowEntryCursor copy = new RowEntryCursor();
  private final MutationValidator validator;
  private boolean wasEntryCostly;

  MutationResolver(HostContext host) {
    this.host = host;
    validator = new MutationValidator(mutations, () -> host.cluster().getClusterTimeMicros());
  }

  /** Appends the resolved form of the current entry of {@code entry} to {@code output}. */
  void writeResolvedEntry(
      RowEntryCursor entry,
      Region region,
      TableSchema schema,
      ReadContext context,
      ByteWriter output) {
    Replicas.checkWritable(schema);
    if (schema.getPendingSchemaChange().getIsWholeTable()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "the table is being dropped");
    }
    Limits.checkKeyLength(entry.getKeyLength());
    Limits.checkLength("row mutation", entry.getMutationsLength(), Limits.MAX_MUTATION_BYTES);
    wasEntryCostly = entry.getLength() > MAX_CHEAP_ENTRY_BYTES;
    int entryOffset = output.getLength();
    output.reserve(entry.getLength() + HEADROOM_BYTES);
    output.writeBytes(entry.getArray(), entry.getOffset(), entry.getLength());
    mutations.reset(
        output.getArray(),
        output.getLength() - entry.getMutationsLength(),
        entry.getMutationsLength());
    long assignedTimestampMicros = PackedMutations.SERVER_TIMESTAMP;
    Set<ColumnSelector> partlyDeletedColumns = null;
    int mutationCount = 0;
    boolean setsCell = false;
    long maxExplicitMicros = region.getMaxExplicitTimestampMicros();
    while (mutations.advance()) {
      mutationCount++;
      validator.validateMutation(schema);
      setsCell |= mutations.getType() == MutationType.SET_CELL;
      if (mutations.getType() == MutationType.SET_CELL
          && mutations.getTimestampMicros() == PackedMutations.SERVER_TIMESTAMP) {
        if (assignedTimestampMicros == PackedMutations.SERVER_TIMESTAMP) {
          assignedTimestampMicros = host.timestamps().assignTimestampMicros(schema);
        }
        mutations.setTimestampMicros(assignedTimestampMicros);
      } else if (mutations.getType() == MutationType.SET_CELL
          && mutations.getTimestampMicros() > maxExplicitMicros
          // An increment or append arrives with the timestamp that it has just been assigned.
          && !host.timestamps().isLastTimestamp(schema, mutations.getTimestampMicros())) {
        maxExplicitMicros = mutations.getTimestampMicros();
        region.setMaxExplicitTimestampMicros(maxExplicitMicros);
      } else if (canUncoverOldVersions(schema)) {
        partlyDeletedColumns =
            Objects.requireNonNullElseGet(
                partlyDeletedColumns, () -> new TreeSet<>(RowUpdates.COLUMN_ORDER));
        partlyDeletedColumns.add(selectCurrentColumn());
        if (partlyDeletedColumns.size() > MAX_REWRITTEN_COLUMN_COUNT) {
          throw new StoreException(
              ErrorCode.INVALID_ARGUMENT,
              "the row mutation deletes time ranges from more than %d columns that have a version limit"
                  .formatted(MAX_REWRITTEN_COLUMN_COUNT));
        }
      }
    }
    if (mutationCount > ReadContext.LONG_STEP_MUTATION_COUNT
        || entry.getLength() > ReadContext.LONG_STEP_BYTES) {
      context.announceLongStep();
    }
    if (mutationCount > Limits.MAX_ELEMENT_COUNT) {
      seekEntry(output, entryOffset);
      MutationSorter.checkSorted(copy, mutationCount);
    }
    if (partlyDeletedColumns != null) {
      wasEntryCostly = true;
      if (isDuplicate(entry, region, context)) {
        // It will not be applied. Reading its row would keep a retried batch from making progress.
        return;
      }

      seekEntry(output, entryOffset);
      replaceMutations(output, rewriteColumns(partlyDeletedColumns, region, schema, context));
    }
    if (schema.getRetiredRulesCount() > 0 && entry.getMutationsLength() > 0) {
      seekEntry(output, entryOffset);
      replaceMutations(output, prependRetentionVersion(schema.getRetiredRulesCount()));
    }
    if (region.getStore().mayExceedRowLimit(output.getLength() - entryOffset)) {
      wasEntryCostly = true;
      seekEntry(output, entryOffset);
      ByteWriter wholeRow =
          region
              .getStore()
              .limitRowSize(
                  copy,
                  setsCell,
                  schema,
                  host.getStorageTimes(),
                  UpdateReader.getMaxProtectedTimestampMicros(
                      region, host.cluster().getClusterTimes()),
                  context);
      if (wholeRow != null) {
        replaceMutations(output, wholeRow);
      }
    }
  }

  /** Returns whether the last entry was large, or needed a read of its row. */
  boolean wasEntryCostly() {
    return wasEntryCostly;
  }

  private static boolean isDuplicate(RowEntryCursor entry, Region region, ReadContext context) {
    return entry.getClientId() != RowEntryCursor.NO_CLIENT_ID
        && region
                .getStore()
                .findDeduplicationRecord(
                    entry.copyKey(), entry.getClientId(), entry.getOperationTimeNanos(), context)
            != null;
  }

  /** Positions {@link #copy} on the last entry of {@code output}. */
  private void seekEntry(ByteWriter output, int entryOffset) {
    copy.reset(output.getArray(), entryOffset, output.getLength() - entryOffset);
    copy.advance();
  }

  private void replaceMutations(ByteWriter output, ByteWriter newMutations) {
    byte[] key = copy.copyKey();
    byte[] result = copy.copyResult();
    output.truncate(copy.getOffset());
    RowEntryCursor.writeEntry(
        output, key, copy.getClientId(), copy.getOperationTimeNanos(), result, newMutations);
  }

  /** Marks the mutations of {@link #copy} as later than the retention rules that were retired. */
  private ByteWriter prependRetentionVersion(int retentionVersion) {
    var marked =
        new ByteWriter(PackedMutations.RETENTION_VERSION_BYTES + copy.getMutationsLength());
    PackedMutations.writeRetentionVersion(marked, retentionVersion, copy.getMutationsLength());
    marked.writeBytes(copy.getArray(), copy.getMutationsOffset(), copy.getMutationsLength());
    return marked;
  }

  /** Deleting some versions would otherwise reveal those beyond the limit that are still stored. */
  private boolean canUncoverOldVersions(TableSchema schema) {
    return mutations.isTimeRangeDelete()
        && MutationValidator.hasVersionLimit(
            MutationValidator.getFamily(schema, mutations.getFamilyId()).getRetention());
  }

  /**
   * Returns the mutations of {@link #copy}, with those of {@code columns} replaced by the whole new
   * content of these columns. That is needed even if they store no version beyond the limit: a
   * memtable drops those without a log entry, so a replay can restore them.
   */
  private ByteWriter rewriteColumns(
      Set<ColumnSelector> columns, Region region, TableSchema schema, ReadContext context) {
    ClusterTimes times = host.cluster().getClusterTimes();
    CellSelection selection = CellSelection.newBuilder().addAllColumns(columns).build();
    byte[] key = copy.copyKey();
    var columnMutations = new ByteWriter(0);
    var rewritten = new ByteWriter(0);
    mutations.reset(copy.getArray(), copy.getMutationsOffset(), copy.getMutationsLength());
    while (mutations.advance()) {
      boolean hasColumn =
          mutations.getType() == MutationType.SET_CELL
              || mutations.getType() == MutationType.DELETE_COLUMN;
      boolean isReplaced = hasColumn && columns.contains(selectCurrentColumn());
      if (isReplaced || !hasColumn) {
        columnMutations.writeBytes(copy.getArray(), mutations.getOffset(), mutations.getLength());
      }
      if (!isReplaced) {
        rewritten.writeBytes(copy.getArray(), mutations.getOffset(), mutations.getLength());
      }
    }
    byte[] oldCells =
        region.getStore().readRow(key, selection, schema, times.erasureMicros(), context);
    byte[] newCells = applyToColumns(oldCells, columnMutations.toByteArray(), schema, times);
    for (ColumnSelector column : columns) {
      PackedMutations.writeDeleteColumn(
          rewritten,
          column.getFamilyId(),
          column.getQualifier().toByteArray(),
          0,
          PackedMutations.END_OF_TIME);
    }
    mutations.reset(newCells, 0, newCells.length);
    while (mutations.advance()) {
      if (columns.contains(selectCurrentColumn())) {
        rewritten.writeBytes(newCells, mutations.getOffset(), mutations.getLength());
      }
    }

    return rewritten;
  }

  /**
   * Returns the cells to store, including those that only an unconfirmed step has expired. Throws
   * {@code UNAVAILABLE} if {@code columnMutations} would reveal a cell that may have expired, by
   * lowering its version index: it can then be neither kept nor erased.
   */
  private static byte[] applyToColumns(
      byte[] oldCells, byte[] columnMutations, TableSchema schema, ClusterTimes times) {
    if (times.isConfirmed() || !Retention.hasAgeLimit(schema)) {
      return RowMerger.applyMutations(oldCells, columnMutations, schema, times.latestMicros());
    }
    byte[] storedCells =
        RowMerger.applyMutations(oldCells, columnMutations, schema, times.erasureMicros());
    // Clocks that booted behind hide a downtime of any length.
    byte[] cellsAtAnyTime =
        RowMerger.applyMutations(oldCells, columnMutations, schema, Long.MAX_VALUE);
    if (RowMerger.mayRevealHiddenCell(storedCells, cellsAtAnyTime, schema)) {
      throw times.createExpiredCellError("the delete of a time range would reveal");
    }
    return storedCells;
  }

  private ColumnSelector selectCurrentColumn() {
    return ColumnSelector.newBuilder()
        .setFamilyId(mutations.getFamilyId())
        .setQualifier(ByteString.copyFrom(mutations.copyQualifier()))
        .build();
  }
}
