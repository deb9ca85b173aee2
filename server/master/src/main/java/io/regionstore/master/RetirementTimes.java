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
 * @param suspendMicros a further step in that edit, which a suspend explains, or 0
 * @param jumpMicros see {@link PendingClockSteps#computeUnexplainedJumpMicros}
 * @param includesDowntime whether {@code stepMicros} starts from the time that an earlier term
 *     stored
 * @param hasForwardJump see {@link PendingClockSteps#hasForwardJump}
 * @param stepDelayMicros how long a retirement time can be corrected
 */
record RetirementTimes(
    ClusterTimes times,
    long stepMicros,
    long suspendMicros,
    long jumpMicros,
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
    long jumpMicros = new PendingClockSteps(storedSteps).computeUnexplainedJumpMicros();
    return mapProvisionalRules(
        schema,
        rules ->
            clearRevisionState(rules)
                .setRetiredAtMicros(excludeJumps(rules, getTimeByClocksMicros(rules), jumpMicros))
                .build());
  }

  /** Returns the schema of a backup, whose times contain none of the pending jumps. */
  TableSchema importSchema(TableSchema schema) {
    return mapProvisionalRules(
        schema,
        rules -> {
          RetiredRules.Builder imported = clearRevisionState(rules).setLaterJumpMicros(jumpMicros);
          // A retirement that follows its restore is wrong. The restore's time follows the jumps.
          if (isLater(rules.getRetiredAtMicros() + jumpMicros, times.nowMicros())) {
            imported
                .setLaterJumpMicros(times.nowMicros() - rules.getRetiredAtMicros())
                .setJumpBeforeRestoreMicros(jumpMicros);
          }
          return reviseTime(imported.build());
        });
  }

  /** Returns {@code rules} without the fields that a revision adds. */
  static RetiredRules.Builder clearRevisionState(RetiredRules rules) {
    return rules.toBuilder()
        .clearMaxRetiredAtMicros()
        .clearLaterDowntimeMicros()
        .clearLaterJumpMicros()
        .clearJumpBeforeRestoreMicros()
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
    long laterDowntimeMicros = rules.getLaterDowntimeMicros();
    // A step back that is far too large for an error before the retirement corrects a later one.
    long correctionMicros = getMaxTimeMicros(rules) - timeByClocksMicros;
    if (stepMicros < 0
        && correctionMicros > 2 * (getMaxTimeMicros(rules) - minMicros)
        && correctionMicros <= laterDowntimeMicros) {
      timeByClocksMicros += correctionMicros;
      laterDowntimeMicros -= correctionMicros;
    }
    long maxMicros = computeMaxTimeMicros(rules, timeByClocksMicros);
    long timeMicros = Math.min(clampTime(rules, timeByClocksMicros), maxMicros);
    if (!mayContainJump(maxMicros, timeByClocksMicros)) {
      laterDowntimeMicros += suspendMicros + (includesDowntime ? Math.max(0, stepMicros) : 0);
    }
    RetiredRules.Builder revised = clearRevisionState(rules);
    if (maxMicros == minMicros
        || Math.clamp(timeByClocksMicros, minMicros, maxMicros)
            <= times.erasureMicros() - stepDelayMicros) {
      return revised
          .setRetiredAtMicros(
              Math.min(timeMicros, excludeJumps(rules, timeByClocksMicros, jumpMicros)))
          .clearMinRetiredAtMicros()
          .build();
    }
    if (timeMicros < maxMicros) {
      revised.setMaxRetiredAtMicros(maxMicros);
    }
    if (rules.hasJumpBeforeRestoreMicros()) {
      boolean followsRestore = timeMicros < maxMicros;
      revised.setJumpBeforeRestoreMicros(
          followsRestore ? 0 : Math.min(rules.getJumpBeforeRestoreMicros(), jumpMicros));
      laterDowntimeMicros = followsRestore ? 0 : laterDowntimeMicros;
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

  /** The reversal of a later downtime restores {@code maxMicros}, so that must not be ahead. */
  private boolean mayContainJump(long maxMicros, long timeByClocksMicros) {
    long stepBackMicros = times.latestMicros() - times.nowMicros();
    return isLater(maxMicros, timeByClocksMicros - jumpMicros + stepBackMicros);
  }

  private long computeMaxTimeMicros(RetiredRules rules, long timeByClocksMicros) {
    long maxMicros = getMaxTimeMicros(rules);
    // A downtime hides part of a correction.
    boolean isCorrectionSizeUnknown =
        includesDowntime
            && stepMicros < 0
            && (timeByClocksMicros < maxMicros || rules.hasJumpBeforeRestoreMicros());
    if (isCorrectionSizeUnknown) {
      return rules.getMinRetiredAtMicros();
    }
    // A downtime hides the whole correction of a jump that is shorter.
    return includesDowntime && jumpMicros > 0
        ? excludeJumps(rules, timeByClocksMicros, jumpMicros)
        : maxMicros;
  }

  private static boolean isLater(long timeMicros, long referenceMicros) {
    return ClusterTimes.isStep(Math.max(0, timeMicros - referenceMicros));
  }

  private static long excludeJumps(RetiredRules rules, long timeByClocksMicros, long jumpMicros) {
    return clampTime(
        rules, timeByClocksMicros - Math.max(0, jumpMicros - rules.getJumpBeforeRestoreMicros()));
  }

  private static long clampTime(RetiredRules rules, long timeMicros) {
    long maxMicros = getMaxTimeMicros(rules);
    // A backup has missed the corrections since its creation, so the size of its error is unknown.
    return rules.hasJumpBeforeRestoreMicros() && isLater(maxMicros, timeMicros)
        ? rules.getMinRetiredAtMicros()
        : Math.clamp(timeMicros, rules.getMinRetiredAtMicros(), maxMicros);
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
