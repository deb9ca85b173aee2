package io.regionstore.region;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ClockStepHistory;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.row.ProvisionalRetirements;
import io.regionstore.storage.row.Retention;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads the row of a conditional or read-modify-write operation, as it is now and as it would be
 * after a correction of the clocks.
 */
record UpdateReader(
    RegionStore store,
    ByteString key,
    TableSchema schema,
    ClusterTimes times,
    ClockStepHistory stepHistory,
    ReadContext context) {
  /** How far an explicit timestamp may be ahead of the correct time and still be protected. */
  private static final long MAX_CLIENT_CLOCK_LEAD_MICROS = 60_000_000;

  byte[] readVisibleCells(CellSelection selection) {
    return store.readRow(key.toByteArray(), selection, schema, times.nowMicros(), context);
  }

  /**
   * Returns whether a cell that satisfies {@code isMatch} may be visible after a correction of the
   * clocks. Returns false without a read if no pending step can hide a cell.
   */
  boolean hasCellAfterCorrection(CellSelection selection, Predicate<MutationCursor> isMatch) {
    // A later cell has aged by the monotonic clock alone, so no step can have expired it.
    Predicate<MutationCursor> isProtected =
        isMatch.and(cell -> cell.getTimestampMicros() < stepHistory.getLastStepTimeMicros());
    long earlierMicros = times.getEarlierTimeMicros();
    if (hasCellAtTime(selection, earlierMicros, isProtected)
        && hasCellWithoutLaterSteps(selection, isProtected)) {
      return true;
    }
    // Unless a jump was a correction, the explicit timestamps since then do not contain it.
    if (times.jumpMicros() > 0
        && hasPastCellAtTime(selection, times.nowMicros() - times.jumpMicros(), isMatch)) {
      return true;
    }
    // If a step back was reverted, an earlier time may be the correct one.
    return times
        .streamCandidateTimesMicros()
        .filter(
            timeMicros ->
                timeMicros < earlierMicros && ClusterTimes.isStep(earlierMicros - timeMicros))
        .anyMatch(timeMicros -> hasPastCellAtTime(selection, timeMicros, isProtected));
  }

  /** A timestamp contains the downtimes that precede it, so those cannot have expired its cell. */
  private boolean hasCellWithoutLaterSteps(
      CellSelection selection, Predicate<MutationCursor> isMatch) {
    long timeMicros = times.getEarlierTimeMicros();
    for (ClockStepHistory.Downtime downtime : stepHistory.getDowntimesList()) {
      if (hasCellAtTime(
          selection,
          timeMicros,
          isMatch.and(cell -> cell.getTimestampMicros() < downtime.getEndTimeMicros()))) {
        return true;
      }
      timeMicros += downtime.getSizeMicros();
    }
    return hasCellAtTime(selection, timeMicros, isMatch);
  }

  /** A cell in the future of {@code timeMicros} was dated by a later time, and has really aged. */
  private boolean hasPastCellAtTime(
      CellSelection selection, long timeMicros, Predicate<MutationCursor> isMatch) {
    long maxTimestampMicros = timeMicros + MAX_CLIENT_CLOCK_LEAD_MICROS;
    return hasCellAtTime(
        selection,
        timeMicros,
        isMatch.and(cell -> cell.getTimestampMicros() <= maxTimestampMicros));
  }

  private boolean hasCellAtTime(
      CellSelection selection, long timeMicros, Predicate<MutationCursor> isMatch) {
    boolean hasForwardStep = ClusterTimes.isStep(times.nowMicros() - timeMicros);
    return ProvisionalRetirements.findEarliestSchemaForWrite(schema)
        .or(() -> Optional.of(schema).filter(_ -> hasForwardStep && Retention.hasAgeLimit(schema)))
        .map(rules -> store.readRow(key.toByteArray(), selection, rules, timeMicros, context))
        .filter(cells -> RowUpdates.hasCell(cells, isMatch))
        .isPresent();
  }
}
