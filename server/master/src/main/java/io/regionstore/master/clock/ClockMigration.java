package io.regionstore.master.clock;

import io.regionstore.master.store.ClockOffsets;
import io.regionstore.master.store.ClockState;
import io.regionstore.master.store.ClockStep;
import io.regionstore.master.store.ClockSteps;
import io.regionstore.master.store.LifetimeExtensionState;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.TableRecord;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Converts the pending steps and provisional rule change times that earlier releases stored. */
public final class ClockMigration {
  private ClockMigration() {}

  /** Operation ids were in cluster time, so the uptime continues from {@code storedTimeMicros}. */
  static ClockState convertSteps(ClockSteps steps, long storedTimeMicros) {
    long trustedLagMicros = streamSizes(steps.getStableTimeStepsList()).sum();
    long minLagMicros =
        streamSizes(steps.getLaterTimelinesList()).reduce(trustedLagMicros, Math::min);
    ClockOffsets.Builder offsets =
        ClockOffsets.newBuilder()
            .setTrustedLagMicros(trustedLagMicros)
            .setLatestLagMicros(minLagMicros < 0 ? minLagMicros : sumForwardJumps(steps));
    Stream.of(
            LongStream.of(
                trustedLagMicros, minLagMicros, streamSizes(steps.getErasureTimeStepsList()).sum()),
            streamSizes(steps.getFormerTimelinesList()))
        .flatMapToLong(lagsMicros -> lagsMicros)
        .filter(ClusterTimes::isStep)
        .distinct()
        .forEach(
            lagMicros ->
                offsets
                    .addPreviousOffsetsBuilder()
                    .setLagMicros(lagMicros)
                    .setMaxTimestampMicros(storedTimeMicros));
    return ClockState.newBuilder().setUptimeMicros(storedTimeMicros).setOffsets(offsets).build();
  }

  /**
   * Returns the stored state, with the lifetime extensions if a master of 0.4.0 has dropped them.
   * It may have seen the correction of a jump, which they have not followed.
   */
  static ClockState recoverExtensions(
      ClockState state, LifetimeExtensionState copy, long storedTimeMicros) {
    if (state.hasLifetimeExtensions()) {
      return state;
    }
    long latestMicros = storedTimeMicros - Math.min(0, state.getOffsets().getLatestLagMicros());
    return state.toBuilder()
        .setLifetimeExtensions(
            copy.toBuilder()
                .clearEntries()
                .addAllEntries(
                    copy.getEntriesList().stream()
                        .filter(
                            entry ->
                                LifetimeExtensions.isReached(entry.getExtension(), latestMicros))
                        .toList()))
        .build();
  }

  /** Applies {@link #finalizeRuleChanges} to every table and snapshot. */
  static void finalizeSchemas(MetadataState state, long maxTimeMicros, MetadataEdit edit) {
    long jumpMicros = sumForwardJumps(state.getClockSteps());
    for (TableRecord table : state.getTables()) {
      if (hasProvisionalTime(table.getSchema())) {
        TableSchema schema = finalizeRuleChanges(table.getSchema(), jumpMicros, maxTimeMicros);
        edit.putRow(MetadataRows.of(table.toBuilder().setSchema(schema).build()));
      }
    }
    for (SnapshotRecord snapshot : state.getSnapshots().getRecords()) {
      if (hasProvisionalTime(snapshot.getSchema())) {
        TableSchema schema = finalizeRuleChanges(snapshot.getSchema(), jumpMicros, maxTimeMicros);
        edit.putRow(MetadataRows.of(snapshot.toBuilder().setSchema(schema).build()));
      }
    }
  }

  /** Throws {@code INVALID_ARGUMENT} if the final times depend on an unconfirmed step back. */
  static TableSchema finalizeBackupSchema(TableSchema schema, ClusterTimes times) {
    TableSchema result = finalizeRuleChanges(schema, /* jumpMicros= */ 0, times.nowMicros());
    StoreException.checkArgument(
        result.equals(finalizeRuleChanges(schema, /* jumpMicros= */ 0, times.latestMicros())),
        "the backup is not restored, because cluster time has stepped back to before a change of its retention rules: "
            + ClusterTimes.CONFIRMATION_ADVICE);
    return result;
  }

  static boolean hasProvisionalTime(TableSchema schema) {
    return schema.getRetiredRulesList().stream().anyMatch(RetiredRules::hasMinRetiredAtMicros);
  }

  /**
   * Returns the next version of {@code schema}, without provisional times.
   *
   * @param jumpMicros the pending forward jumps, which the times exclude in order to keep the cells
   * @param maxTimeMicros a later time came from a wrong clock, and is replaced by its minimum
   */
  public static TableSchema finalizeRuleChanges(
      TableSchema schema, long jumpMicros, long maxTimeMicros) {
    TableSchema.Builder result =
        schema.toBuilder().setVersion(schema.getVersion() + 1).clearRetiredRules();
    for (RetiredRules retired : schema.getRetiredRulesList()) {
      long timeMicros = retired.getRetiredAtMicros();
      if (retired.hasMinRetiredAtMicros()) {
        timeMicros -= Math.max(0, jumpMicros - retired.getLaterJumpMicros());
        if (timeMicros < retired.getMinRetiredAtMicros() || timeMicros > maxTimeMicros) {
          timeMicros = retired.getMinRetiredAtMicros();
        }
      }
      result.addRetiredRulesBuilder().setRules(retired.getRules()).setRetiredAtMicros(timeMicros);
    }
    return result.build();
  }

  private static long sumForwardJumps(ClockSteps steps) {
    return Math.max(
        0,
        steps.getStepsWithoutSuspendsList().stream()
            .filter(step -> !step.getIncludesDowntime())
            .mapToLong(ClockStep::getSizeMicros)
            .sum());
  }

  private static LongStream streamSizes(List<ClockStep> steps) {
    return steps.stream().mapToLong(ClockStep::getSizeMicros);
  }
}
