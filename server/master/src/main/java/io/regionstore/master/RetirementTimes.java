package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import java.util.Optional;

/**
 * Revises the provisional times at which retention rules were retired, in tables and snapshots. A
 * time that is ahead would otherwise keep live cells expired after the clocks are corrected.
 *
 * @param stepMicros the step of cluster time that the same edit stores, or 0
 * @param includesDowntime whether that step starts from the time that an earlier term stored
 * @param hasForwardJump see {@link PendingClockSteps#hasForwardJump}
 * @param stepDelayMicros how long a retirement time can be corrected
 */
record RetirementTimes(
    ClusterTimes times,
    long stepMicros,
    boolean includesDowntime,
    boolean hasForwardJump,
    long stepDelayMicros) {
  void reviseSchemas(MetadataState state, MetadataEdit edit) {
    for (TableRecord table : state.getTables()) {
      reviseSchema(table.getSchema())
          .ifPresent(
              schema -> edit.putRow(MetadataRows.of(table.toBuilder().setSchema(schema).build())));
    }
    for (SnapshotRecord snapshot : state.getSnapshots().getRecords()) {
      reviseSchema(snapshot.getSchema())
          .ifPresent(
              schema ->
                  edit.putRow(MetadataRows.of(snapshot.toBuilder().setSchema(schema).build())));
    }
  }

  /** Returns the next version of {@code schema}, if one of its times changes. */
  private Optional<TableSchema> reviseSchema(TableSchema schema) {
    List<RetiredRules> revisedRules =
        schema.getRetiredRulesList().stream().map(this::reviseTime).toList();
    return revisedRules.equals(schema.getRetiredRulesList())
        ? Optional.empty()
        : Optional.of(
            schema.toBuilder()
                .setVersion(schema.getVersion() + 1)
                .clearRetiredRules()
                .addAllRetiredRules(revisedRules)
                .build());
  }

  private RetiredRules reviseTime(RetiredRules rules) {
    if (!rules.hasMinRetiredAtMicros()) {
      return rules;
    }
    long timeMicros = computeCorrectedTimeMicros(rules);
    RetiredRules.Builder revised = rules.toBuilder().setRetiredAtMicros(timeMicros);
    if (timeMicros == rules.getMinRetiredAtMicros()
        || timeMicros <= times.erasureMicros() - stepDelayMicros) {
      return revised
          .clearMinRetiredAtMicros()
          .clearLaterJumpMicros()
          .clearIsFinalForWrites()
          .build();
    }
    if (!includesDowntime) {
      revised.setLaterJumpMicros(Math.max(0, rules.getLaterJumpMicros() + stepMicros));
    } else if (stepMicros < 0) {
      revised.clearLaterJumpMicros();
    }
    // As without a rule change, a downtime rejects writes for at most its own length.
    if (!hasForwardJump && timeMicros <= times.erasureMicros()) {
      revised.setIsFinalForWrites(true);
    }
    return revised.build();
  }

  private long computeCorrectedTimeMicros(RetiredRules rules) {
    long minTimeMicros = rules.getMinRetiredAtMicros();
    long correctionMicros = Math.max(0, -stepMicros - rules.getLaterJumpMicros());
    long timeMicros = Math.max(minTimeMicros, rules.getRetiredAtMicros() - correctionMicros);
    // A downtime hides part of a correction. A backup has missed those since its creation, so its
    // time can be in the future.
    boolean isCorrectionSizeUnknown =
        (includesDowntime && correctionMicros > 0)
            || timeMicros - times.nowMicros() > (timeMicros - minTimeMicros) / 2;
    return isCorrectionSizeUnknown ? minTimeMicros : Math.min(timeMicros, times.nowMicros());
  }
}
