package io.regionstore.master;

import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import java.util.Optional;

/**
 * Revises the provisional times at which retention rules were retired, in tables and snapshots. A
 * time that is ahead would otherwise keep live cells expired after the clocks are corrected.
 *
 * @param stepMicros the step of cluster time that the same edit stores, or 0
 * @param maxFinalTimeMicros a retirement up to this time can no longer be corrected
 */
record RetirementTimes(long nowMicros, long stepMicros, long maxFinalTimeMicros) {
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
    long timeMicros = rules.getRetiredAtMicros();
    long minTimeMicros = rules.getMinRetiredAtMicros();
    RetiredRules.Builder revised = rules.toBuilder();
    // A backup has missed the corrections since its creation, so its time can be in the future.
    long correctionMicros = Math.max(-stepMicros, timeMicros - nowMicros);
    if (correctionMicros > (timeMicros - minTimeMicros) / 2) {
      // A downtime hides part of a correction, so most of the interval counts as all of it.
      revised.setRetiredAtMicros(minTimeMicros).clearMinRetiredAtMicros();
    } else if (correctionMicros > 0) {
      revised.setRetiredAtMicros(timeMicros - correctionMicros);
    } else if (timeMicros <= maxFinalTimeMicros) {
      revised.clearMinRetiredAtMicros();
    }
    return revised.build();
  }
}
