package io.regionstore.master.clock;

import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.TableRecord;
import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.TableSchema;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The largest step of cluster time that running time may confirm, without an operator. */
final class StepTolerance {
  /** A correction returns to the earlier time only to within this. */
  private static final long MIN_TOLERANCE_MICROS = 1_000_000;

  private StepTolerance() {}

  /**
   * Returns 1% of the shortest lifetime that the step can shorten. Changes and undo snapshots have
   * no explicit timestamps, so it shortens theirs only if they outlast {@code stepDelayMicros}.
   */
  static long computeMicros(MetadataState state, long stepDelayMicros, long undoPeriodMicros) {
    LongStream ageLimitsMicros =
        Stream.concat(
                state.getTables().stream().map(TableRecord::getSchema),
                state.getSnapshots().getRecords().stream().map(SnapshotRecord::getSchema))
            .mapToLong(AgeLimits::findShortestMicros);
    LongStream periodsMicros =
        LongStream.concat(
                state.getTables().stream()
                    .map(TableRecord::getSchema)
                    .mapToLong(TableSchema::getChangeRetentionMicros),
                state.getSnapshots().getRecords().stream()
                    .filter(snapshot -> snapshot.getSummary().getExpiryTimeMicros() != 0)
                    .mapToLong(_ -> undoPeriodMicros))
            .filter(periodMicros -> periodMicros > stepDelayMicros);
    return Math.max(
        MIN_TOLERANCE_MICROS,
        AgeLimits.computeToleranceMicros(
            LongStream.concat(ageLimitsMicros, periodsMicros).reduce(Long.MAX_VALUE, Math::min)));
  }
}
