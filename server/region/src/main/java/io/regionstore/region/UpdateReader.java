package io.regionstore.region;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.ProvisionalRetirements;
import io.regionstore.storage.row.Retention;
import java.util.Optional;

/**
 * Reads the row of a conditional or read-modify-write operation, as it is now and as it would be
 * after a correction of the clocks.
 *
 * @param lastStepTimeMicros the cluster time from which it has advanced without a step
 */
record UpdateReader(
    RegionStore store,
    ByteString key,
    TableSchema schema,
    ClusterTimes times,
    long lastStepTimeMicros,
    ReadContext context) {
  byte[] readVisibleCells(CellSelection selection) {
    return store.readRow(key.toByteArray(), selection, schema, times.nowMicros(), context);
  }

  /** Returns the cells without the effect of pending forward steps, if those can have an effect. */
  Optional<byte[]> readCellsAfterCorrection(CellSelection selection) {
    long earlierMicros = times.getEarlierTimeMicros();
    boolean hasForwardStep = ClusterTimes.isStep(times.nowMicros() - earlierMicros);
    return ProvisionalRetirements.findEarliestSchema(schema)
        .or(() -> Optional.of(schema).filter(_ -> hasForwardStep && Retention.hasAgeLimit(schema)))
        .map(rules -> store.readRow(key.toByteArray(), selection, rules, earlierMicros, context));
  }

  /** A later cell has aged by the monotonic clock alone, so no step can have expired it. */
  boolean precedesLastStep(MutationCursor cell) {
    return cell.getTimestampMicros() < lastStepTimeMicros;
  }
}
