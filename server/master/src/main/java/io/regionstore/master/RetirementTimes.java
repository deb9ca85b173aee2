package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Revises the provisional times at which retention rules were retired, in tables and snapshots. A
 * time that is ahead would otherwise keep live cells expired after the clocks are corrected.
 *
 * <p>A provisional time follows every jump, between its minimum and its maximum. So it is the true
 * time once the clocks are correct, whichever jumps were the errors. Where a correction can be
 * missed, it excludes the pending jumps permanently, which keeps the cells.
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

  /** Returns {@code schema} for a backup, which no later correction reaches. */
  static TableSchema exportSchema(TableSchema schema, ClockSteps storedSteps) {
    long jumpMicros = new PendingClockSteps(storedSteps).computeJumpMicros();
    return mapProvisionalRules(
        schema,
        rules ->
            clearRevisionState(rules)
                .setRetiredAtMicros(clampTime(rules, getTimeByClocksMicros(rules) - jumpMicros))
                .build());
  }

  /** Returns the schema of a backup, whose times contain none of the pending jumps. */
  TableSchema importSchema(TableSchema schema) {
    return mapProvisionalRules(
        schema,
        rules -> {
          // A retirement that is in the future without the pending jumps cannot precede them.
          boolean precedesJumps = !isInFuture(rules.getRetiredAtMicros() + times.jumpMicros());
          return reviseTime(
              clearRevisionState(rules)
                  .setLaterJumpMicros(precedesJumps ? times.jumpMicros() : 0)
                  .build());
        });
  }

  /** Returns {@code rules} without the fields that a revision adds. */
  static RetiredRules.Builder clearRevisionState(RetiredRules rules) {
    return rules.toBuilder()
        .clearMaxRetiredAtMicros()
        .clearLaterDowntimeMicros()
        .clearLaterJumpMicros()
        .clearIsFinalForWrites();
  }

  /** Returns the next version of {@code schema}, if one of its times changes. */
  Optional<TableSchema> reviseSchema(TableSchema schema) {
    return Optional.of(mapProvisionalRules(schema, this::reviseTime))
        .filter(revised -> !revised.equals(schema))
        .map(revised -> revised.toBuilder().setVersion(schema.getVersion() + 1).build());
  }

  private static TableSchema mapProvisionalRules(
      TableSchema schema, UnaryOperator<RetiredRules> mapper) {
    if (schema.getRetiredRulesList().stream().noneMatch(RetiredRules::hasMinRetiredAtMicros)) {
      return schema;
    }
    return schema.toBuilder()
        .clearRetiredRules()
        .addAllRetiredRules(
            schema.getRetiredRulesList().stream()
                .map(rules -> rules.hasMinRetiredAtMicros() ? mapper.apply(rules) : rules)
                .toList())
        .build();
  }

  private RetiredRules reviseTime(RetiredRules rules) {
    long minMicros = rules.getMinRetiredAtMicros();
    long timeByClocksMicros =
        getTimeByClocksMicros(rules) + (includesDowntime ? Math.min(0, stepMicros) : stepMicros);
    long laterDowntimeMicros =
        rules.getLaterDowntimeMicros() + (includesDowntime ? Math.max(0, stepMicros) : 0);
    // A step back that is far too large for an error before the retirement corrects a later one.
    long correctionMicros = getMaxTimeMicros(rules) - timeByClocksMicros;
    if (stepMicros < 0
        && correctionMicros > 2 * (getMaxTimeMicros(rules) - minMicros)
        && correctionMicros <= laterDowntimeMicros) {
      timeByClocksMicros += correctionMicros;
      laterDowntimeMicros -= correctionMicros;
    }
    long maxMicros = computeMaxTimeMicros(rules, timeByClocksMicros);
    long timeMicros = Math.clamp(timeByClocksMicros, minMicros, maxMicros);
    RetiredRules.Builder revised = clearRevisionState(rules);
    if (maxMicros == minMicros || timeMicros <= times.erasureMicros() - stepDelayMicros) {
      return revised
          .setRetiredAtMicros(
              Math.min(timeMicros, clampTime(rules, timeByClocksMicros - times.jumpMicros())))
          .clearMinRetiredAtMicros()
          .build();
    }
    if (timeMicros < maxMicros) {
      revised.setMaxRetiredAtMicros(maxMicros);
    }
    // As without a rule change, a downtime rejects writes for at most its own length.
    boolean isFinalForWrites =
        timeMicros == minMicros
            || (rules.getIsFinalForWrites() && timeMicros <= rules.getRetiredAtMicros())
            || (!hasForwardJump && timeMicros <= times.erasureMicros());
    return revised
        .setRetiredAtMicros(timeMicros)
        .setLaterJumpMicros(timeByClocksMicros - timeMicros)
        .setLaterDowntimeMicros(laterDowntimeMicros)
        .setIsFinalForWrites(isFinalForWrites)
        .build();
  }

  private long computeMaxTimeMicros(RetiredRules rules, long timeByClocksMicros) {
    long maxMicros = getMaxTimeMicros(rules);
    // A downtime hides part of a correction. A backup has missed those since its creation, so its
    // time can be in the future.
    boolean isCorrectionSizeUnknown =
        includesDowntime
            ? stepMicros < 0 && timeByClocksMicros < maxMicros
            : isInFuture(timeByClocksMicros);
    if (isCorrectionSizeUnknown) {
      return rules.getMinRetiredAtMicros();
    }
    // A downtime hides the whole correction of a jump that is shorter.
    return includesDowntime && times.jumpMicros() > 0
        ? clampTime(rules, timeByClocksMicros - times.jumpMicros())
        : maxMicros;
  }

  private boolean isInFuture(long timeMicros) {
    return ClusterTimes.isStep(Math.max(0, timeMicros - times.nowMicros()));
  }

  private static long clampTime(RetiredRules rules, long timeMicros) {
    return Math.clamp(timeMicros, rules.getMinRetiredAtMicros(), getMaxTimeMicros(rules));
  }

  private static long getTimeByClocksMicros(RetiredRules rules) {
    return rules.getRetiredAtMicros() + rules.getLaterJumpMicros();
  }

  private static long getMaxTimeMicros(RetiredRules rules) {
    return Math.max(
        rules.getMinRetiredAtMicros(),
        Math.max(rules.getRetiredAtMicros(), rules.getMaxRetiredAtMicros()));
  }
}
