package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Protects the cells that a retired rule expires only at its provisional retirement time. They are
 * live again if the master lowers that time after a correction of the clocks.
 */
public final class ProvisionalRetirements {
  private record ColumnKey(int familyId, ByteBuffer qualifier) {
    ColumnKey(MutationCursor mutation) {
      this(mutation.getFamilyId(), ByteBuffer.wrap(mutation.copyQualifier()));
    }
  }

  private final CellFilter filter;
  private final RetiredRuleCombiner rules;
  private final RetiredRuleCombiner earliestRules;

  private ProvisionalRetirements(CellFilter filter, TableSchema earliestSchema) {
    this.filter = filter.forRewriteOfSameColumns(filter.retention());
    rules = new RetiredRuleCombiner(filter.retention().schema());
    earliestRules = new RetiredRuleCombiner(earliestSchema);
  }

  /**
   * Returns nothing if every retirement time in the schema of the rewrite {@code filter} is final.
   */
  public static Optional<ProvisionalRetirements> findForRewrite(CellFilter filter) {
    return findEarliestSchema(filter.retention().schema())
        .map(earliestSchema -> new ProvisionalRetirements(filter, earliestSchema));
  }

  /** As {@link #findForRewrite}, without the retirements that are final for writes. */
  public static Optional<ProvisionalRetirements> findForWrite(CellFilter filter) {
    return findEarliestSchemaForWrite(filter.retention().schema())
        .map(earliestSchema -> new ProvisionalRetirements(filter, earliestSchema));
  }

  /** Returns {@code schema} with each provisional time at its minimum, if it has such a time. */
  public static Optional<TableSchema> findEarliestSchema(TableSchema schema) {
    return minimizeTimes(schema, RetiredRules::hasMinRetiredAtMicros);
  }

  /** As {@link #findEarliestSchema}, without the retirements that are final for writes. */
  public static Optional<TableSchema> findEarliestSchemaForWrite(TableSchema schema) {
    return minimizeTimes(
        schema, rules -> rules.hasMinRetiredAtMicros() && !rules.getIsFinalForWrites());
  }

  /**
   * A rewrite resolves no cell that depends on a time between the minimum and {@code
   * retired_at_micros}. In the result, that interval has every time to which the master can return.
   */
  public static TableSchema maximizeRetirementTimes(TableSchema schema) {
    if (schema.getRetiredRulesList().stream().noneMatch(RetiredRules::hasMaxRetiredAtMicros)) {
      return schema;
    }
    TableSchema.Builder latest = schema.toBuilder();
    latest.getRetiredRulesBuilderList().stream()
        .filter(RetiredRules.Builder::hasMaxRetiredAtMicros)
        .forEach(
            rules ->
                rules.setRetiredAtMicros(rules.getMaxRetiredAtMicros()).clearIsFinalForWrites());
    return latest.build();
  }

  private static Optional<TableSchema> minimizeTimes(
      TableSchema schema, Predicate<RetiredRules> isProvisional) {
    if (schema.getRetiredRulesList().stream().noneMatch(isProvisional)) {
      return Optional.empty();
    }
    TableSchema.Builder earliest = schema.toBuilder();
    earliest.getRetiredRulesBuilderList().stream()
        .filter(rules -> isProvisional.test(rules.build()))
        .forEach(rules -> rules.setRetiredAtMicros(rules.getMinRetiredAtMicros()));
    return Optional.of(earliest.build());
  }

  /**
   * As {@link DeltaMerger#writeOldestDelta}. A column that depends on a provisional time keeps its
   * cells and deletes in their retention versions, because a retired version limit also counts the
   * cells that were deleted or overwritten later.
   */
  public void writeOldestDelta(DeltaMerger row, ByteWriter output) {
    if (row.isNewerThanSchema(filter) || !RetentionVersions.hasRetiredVersion(row, filter)) {
      row.writeOldestDelta(output, filter);
      return;
    }
    Slice storedRow = removeDeletedColumns(row.mergeToDelta(filter));
    Set<ColumnKey> affectedColumns = findAffectedColumns(storedRow);
    if (affectedColumns.isEmpty()) {
      createMerger(storedRow).writeOldestDelta(output, filter);
      return;
    }
    Predicate<MutationCursor> isAffected =
        mutation -> affectedColumns.contains(new ColumnKey(mutation));
    var resolvedRow = new ByteWriter(0);
    createMerger(storedRow).writeOldestDelta(resolvedRow, filter);
    createMerger(
            selectMutations(Slice.wrap(resolvedRow), isAffected.negate()),
            selectMutations(storedRow, isAffected))
        .writeDelta(output, filter);
  }

  /**
   * Returns whether the cells of {@code row}, which this consumes, depend on a provisional time.
   */
  public boolean affectsRow(DeltaMerger row) {
    return RetentionVersions.hasRetiredVersion(row, filter)
        && !findAffectedColumns(removeDeletedColumns(row.mergeToDelta(filter))).isEmpty();
  }

  /**
   * Returns the columns whose survivors differ before any of their deltas, or at the end. Equal
   * final cells would not suffice: a time between the minimum and the provisional one can give a
   * third result.
   */
  private Set<ColumnKey> findAffectedColumns(Slice storedRow) {
    var columns = new HashSet<ColumnKey>();
    var replayer =
        new ColumnReplayer(
            createMerger(storedRow).listReaders(0),
            filter,
            (column, startVersion, endVersion, versions) -> {
              int familyId = column.getFamilyId();
              int count = rules.countExpiredVersions(familyId, startVersion, endVersion, versions);
              if (count
                  != earliestRules.countExpiredVersions(
                      familyId, startVersion, endVersion, versions)) {
                columns.add(new ColumnKey(familyId, ByteBuffer.wrap(column.copyQualifier())));
              }

              return count;
            });
    while (replayer.replayNextColumn()) {
      // The counter collects the columns.
    }

    return columns;
  }

  /** Applies and removes the deletes of the whole row, of families and of whole columns. */
  private static Slice removeDeletedColumns(Slice storedRow) {
    var deletedFamilyIds = new HashSet<Integer>();
    var deletedColumns = new HashSet<ColumnKey>();
    Predicate<MutationCursor> isRetained =
        mutation ->
            (mutation.getType() == MutationType.SET_CELL || mutation.isTimeRangeDelete())
                && !deletedFamilyIds.contains(mutation.getFamilyId())
                && !deletedColumns.contains(new ColumnKey(mutation));
    var output = new ByteWriter(storedRow.getLength());
    RetentionVersions.rewriteDeltas(
        storedRow,
        output,
        delta -> {
          copyMutations(delta, isRetained, output);
          for (MutationCursor mutation = openMutations(delta); mutation.advance(); ) {
            if (mutation.getType() == MutationType.DELETE_FAMILY) {
              deletedFamilyIds.add(mutation.getFamilyId());
            } else if (mutation.getType() == MutationType.DELETE_COLUMN
                && !mutation.isTimeRangeDelete()) {
              deletedColumns.add(new ColumnKey(mutation));
            }
          }
        });
    return Slice.wrap(output);
  }

  private static Slice selectMutations(Slice storedRow, Predicate<MutationCursor> isSelected) {
    var output = new ByteWriter(0);
    RetentionVersions.rewriteDeltas(
        storedRow, output, delta -> copyMutations(delta, isSelected, output));
    return Slice.wrap(output);
  }

  private static void copyMutations(
      Slice delta, Predicate<MutationCursor> isSelected, ByteWriter output) {
    for (MutationCursor mutation = openMutations(delta); mutation.advance(); ) {
      if (isSelected.test(mutation)) {
        output.writeBytes(delta.getArray(), mutation.getOffset(), mutation.getLength());
      }
    }
  }

  /** Returns a merger of the non-empty {@code storedRows}, which are ordered newest first. */
  private DeltaMerger createMerger(Slice... storedRows) {
    var merger = new DeltaMerger();
    merger.setRuleCombiner(rules);
    for (Slice storedRow : storedRows) {
      if (storedRow.getLength() > 0) {
        merger.addOlderValue(storedRow, null);
      }
    }
    return merger;
  }

  private static MutationCursor openMutations(Slice delta) {
    var cursor = new MutationCursor();
    delta.resetCursor(cursor);
    return cursor;
  }
}
