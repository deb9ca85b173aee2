package io.regionstore.region;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.ProvisionalRetirements;
import io.regionstore.storage.row.Retention;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the delete of a time range from columns whose cells depend on a provisional retirement
 * time. A rewrite would have to keep or erase those cells. This instead deletes the versions below
 * the oldest one that can be visible, so none is uncovered, in the memtable or by a replay.
 */
record VersionCutoffs(
    RegionStore store,
    byte[] key,
    CellSelection selection,
    long erasureMicros,
    ReadContext context) {
  /**
   * Returns the deletes that must precede {@code columnMutations}. Returns null if no selected cell
   * depends on a provisional time, or if no cutoff is correct for all of its possible values.
   */
  @Nullable ByteWriter createCutoffDeletes(TableSchema schema, byte[] columnMutations) {
    Optional<TableSchema> earliestSchema = ProvisionalRetirements.findEarliestSchema(schema);
    if (earliestSchema.isEmpty()
        || hasTimeRangeDeleteAfterPut(columnMutations)
        || !selection.getColumnsList().stream()
            .allMatch(column -> hasMonotonicExpiry(schema, column.getFamilyId()))) {
      return null;
    }
    TableSchema.Builder latest = ProvisionalRetirements.maximizeRetirementTimes(schema).toBuilder();
    latest.getRetiredRulesBuilderList().forEach(RetiredRules.Builder::clearIsFinalForWrites);
    TableSchema latestSchema = latest.build();
    if (!store.hasProvisionalExpiry(key, selection, latestSchema, erasureMicros, context)) {
      return null;
    }
    Retention.checkNoPendingRelaxation(schema);
    Map<ColumnSelector, Long> earliestCutoffs = readOldestTimestamps(earliestSchema.get());
    Map<ColumnSelector, Long> latestCutoffs = readOldestTimestamps(latestSchema);
    var deletes = new ByteWriter(0);
    for (ColumnSelector column : selection.getColumnsList()) {
      long cutoffMicros = earliestCutoffs.getOrDefault(column, PackedMutations.END_OF_TIME);
      // A later put of an older timestamp is within the limit only if a provisional cell expires.
      if (latestCutoffs.getOrDefault(column, cutoffMicros) < cutoffMicros) {
        return null;
      }
      if (cutoffMicros > 0) {
        PackedMutations.writeDeleteColumn(
            deletes, column.getFamilyId(), column.getQualifier().toByteArray(), 0, cutoffMicros);
      }
    }
    return deletes;
  }

  private Map<ColumnSelector, Long> readOldestTimestamps(TableSchema schema) {
    var timestampsByColumn = new HashMap<ColumnSelector, Long>();
    MutationCursor cell =
        RowUpdates.openCells(store.readRow(key, selection, schema, erasureMicros, context));
    while (cell.advance()) {
      timestampsByColumn.merge(
          RowUpdates.selectColumn(cell.getFamilyId(), ByteString.copyFrom(cell.copyQualifier())),
          cell.getTimestampMicros(),
          Math::min);
    }
    return timestampsByColumn;
  }

  /** Such a delete can uncover a version that the put has moved beyond the limit. */
  private static boolean hasTimeRangeDeleteAfterPut(byte[] mutations) {
    boolean hasPut = false;
    for (MutationCursor mutation = RowUpdates.openCells(mutations); mutation.advance(); ) {
      if (hasPut && mutation.isTimeRangeDelete()) {
        return true;
      }
      hasPut |= mutation.getType() == MutationType.SET_CELL;
    }
    return false;
  }

  /**
   * Returns whether the two ends of the provisional interval bound a family's visible versions.
   * They do not if a further retired rule counts these versions, or if the present rule lets the
   * age of a cell decide whether a version limit applies to it.
   */
  private static boolean hasMonotonicExpiry(TableSchema schema, int familyId) {
    long changeCount =
        schema.getRetiredRulesList().stream()
            .dropWhile(retired -> !retired.hasMinRetiredAtMicros())
            .flatMap(retired -> retired.getRules().getFamiliesList().stream())
            .filter(family -> family.getFamilyId() == familyId)
            .count();
    return changeCount <= 1
        && schema.getFamiliesList().stream()
            .noneMatch(
                family ->
                    family.getFamilyId() == familyId && hasIntersection(family.getRetention()));
  }

  private static boolean hasIntersection(RetentionRule rule) {
    return rule.hasAllOf()
        || rule.getAnyOf().getRulesList().stream().anyMatch(VersionCutoffs::hasIntersection);
  }
}
