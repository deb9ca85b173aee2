package io.regionstore.region;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.row.RowMerger;
import java.util.Arrays;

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
}
