package io.regionstore.region;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.ProvisionalRetirements;
import io.regionstore.storage.row.RowMerger;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that mutations which delete time ranges reveal no expired version, at any time that may be
 * the correct one.
 */
final class TimeRangeDeleteCheck {
  private final byte[] columnMutations;
  private final TableSchema schema;
  private final ClusterTimes times;

  TimeRangeDeleteCheck(byte[] columnMutations, TableSchema schema, ClusterTimes times) {
    this.columnMutations = columnMutations;
    this.schema = schema;
    this.times = times;
  }

  /**
   * Returns whether a rule change is provisional, and the mutations need no rewrite of the selected
   * columns. A rewrite would erase the cells that a correction of the clocks can return.
   */
  boolean canOmitRewrite(
      RegionStore store, byte[] key, CellSelection selection, ReadContext context) {
    Optional<TableSchema> earliestSchema = ProvisionalRetirements.findEarliestSchema(schema);
    return earliestSchema.isPresent()
        && Stream.of(earliestSchema.get(), schema)
            .map(TimeRangeDeleteCheck::clearCurrentRules)
            .noneMatch(
                rules -> {
                  byte[] oldCells =
                      store.readRow(key, selection, rules, times.nowMicros(), context);
                  return revealsVersion(
                      oldCells,
                      RowMerger.applyMutations(
                          oldCells, columnMutations, rules, times.nowMicros()));
                });
  }

  /** Returns whether {@code storedCells} show other cells than the mutated {@code oldCells}. */
  boolean revealsVersion(byte[] oldCells, byte[] storedCells) {
    return times
        .streamCandidateTimesMicros()
        .anyMatch(
            timeMicros ->
                !Arrays.equals(
                    RowMerger.applyMutations(storedCells, new byte[0], schema, timeMicros),
                    RowMerger.applyMutations(oldCells, columnMutations, schema, timeMicros)));
  }

  private static TableSchema clearCurrentRules(TableSchema schema) {
    TableSchema.Builder cleared = schema.toBuilder();
    cleared.getFamiliesBuilderList().forEach(FamilySchema.Builder::clearRetention);
    return cleared.build();
  }
}
