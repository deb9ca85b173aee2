package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.RetirementOrigin;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.row.Retention;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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
  /**
   * Bounds the provisional period under recurring steps, in units of {@code stepDelayMicros}: one
   * each for the retirement, a step back, and the jump that reverts it.
   */
  private static final int MAX_STEP_DELAY_COUNT = 3;

  /** Returns the record of a change that replaces {@code formerRules} at {@code times}. */
  static RetiredRules retireRules(TableSchema formerRules, ClusterTimes times) {
    RetiredRules.Builder retired =
        RetiredRules.newBuilder().setRules(formerRules).setRetiredAtMicros(times.nowMicros());
    if (times.erasureMicros() < times.nowMicros() && Retention.hasAgeLimit(formerRules)) {
      retired.setMinRetiredAtMicros(times.erasureMicros());
      retired.getOriginBuilder().setTimeMicros(times.nowMicros());
    }
    return retired.build();
  }

  static List<TableSchema> listSchemas(MetadataState state) {
    return Stream.concat(
            state.getTables().stream().map(TableRecord::getSchema),
            state.getSnapshots().getRecords().stream().map(SnapshotRecord::getSchema))
        .toList();
  }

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
    return mapRevisableRules(
        schema,
        rules -> {
          RetiredRules.Builder exported =
              clearRevisionState(rules)
                  .setRetiredAtMicros(computeExportTimeMicros(rules, jumpMicros));
          if (rules.hasMinRetiredAtMicros() && rules.hasOrigin()) {
            exported.setOrigin(rules.getOrigin());
          }
          return exported.build();
        });
  }

  private static long computeExportTimeMicros(RetiredRules rules, long jumpMicros) {
    return rules.hasMinRetiredAtMicros()
        ? Math.min(
            excludeJumps(rules, getTimeByClocksMicros(rules), jumpMicros),
            RetirementOrigins.isErrorSizeKnown(rules) ? rules.getRetiredAtMicros() : Long.MAX_VALUE)
        : rules.getRetiredAtMicros();
  }

  /**
   * Returns the schema of a backup, whose times contain none of the pending jumps.
   *
   * @param clusterSchemas those of this cluster, which may have followed the steps since the backup
   */
  TableSchema importSchema(TableSchema schema, List<TableSchema> clusterSchemas) {
    return mapRevisableRules(
        schema,
        rules ->
            rules.hasMinRetiredAtMicros()
                ? importRules(rules, clusterSchemas)
                : clearRevisionState(rules).build());
  }

  private RetiredRules importRules(RetiredRules rules, List<TableSchema> clusterSchemas) {
    RetiredRules.Builder imported = clearRevisionState(rules).setLaterJumpMicros(jumpMicros);
    RetiredRules source = RetirementOrigins.findSameRetirement(rules, clusterSchemas).orElse(null);
    if (source != null) {
      if (source.hasMinRetiredAtMicros() || RetirementOrigins.isAhead(source.getOrigin())) {
        imported.setOrigin(source.getOrigin().toBuilder().setIsRestored(true));
      }
      if (followsSourceTime(rules, source)) {
        return copySourceTime(source);
      }
      if (RetirementOrigins.wasBehindAtBackup(rules.getOrigin(), source.getOrigin())) {
        imported.setRetiredAtMicros(
            Math.max(rules.getRetiredAtMicros(), computeExportTimeMicros(source, jumpMicros)));
      }
    }
    RetiredRules revised =
        reviseTime(
            isLater(imported.getRetiredAtMicros() + jumpMicros, times.nowMicros())
                ? correctFutureTime(imported.build())
                : imported.build());
    // The backup may have missed a correction, so it expires no cell that the source keeps.
    return source != null
            && RetirementOrigins.mayBeAhead(source.getOrigin())
            && source.getRetiredAtMicros() < revised.getRetiredAtMicros()
        ? copySourceTime(source)
        : revised;
  }

  private RetiredRules copySourceTime(RetiredRules source) {
    RetiredRules copy =
        source.toBuilder().setOrigin(source.getOrigin().toBuilder().setIsRestored(true)).build();
    return copy.hasMinRetiredAtMicros() ? reviseTime(copy) : copy;
  }

  /** A retirement that follows its restore is wrong, so another time follows the jumps instead. */
  private RetiredRules correctFutureTime(RetiredRules rules) {
    RetirementOrigin origin = rules.getOrigin();
    if (RetirementOrigins.isErrorSizeKnown(rules)) {
      return rules.toBuilder()
          .setLaterJumpMicros(
              RetirementOrigins.computeUpperBoundMicros(origin) - rules.getRetiredAtMicros())
          .build();
    }
    return rules.toBuilder()
        .setLaterJumpMicros(times.nowMicros() - rules.getRetiredAtMicros())
        .setJumpBeforeRestoreMicros(RetirementOrigins.isAhead(origin) ? 0 : jumpMicros)
        .build();
  }

  /** Returns whether the backup has a step back that the provisional {@code source} can revert. */
  private boolean followsSourceTime(RetiredRules rules, RetiredRules source) {
    if (!source.hasMinRetiredAtMicros() || source.getOrigin().getIsRestored()) {
      return false;
    }
    return RetirementOrigins.wasBehindAtBackup(rules.getOrigin(), source.getOrigin())
        || (RetirementOrigins.mayBeBehindSinceBackup(rules.getOrigin(), source.getOrigin(), times)
            && !isLater(source.getRetiredAtMicros(), rules.getRetiredAtMicros()));
  }

  /** Returns {@code rules} without the fields that a revision adds. */
  static RetiredRules.Builder clearRevisionState(RetiredRules rules) {
    return rules.toBuilder()
        .clearMaxRetiredAtMicros()
        .clearLaterDowntimeMicros()
        .clearLaterJumpMicros()
        .clearJumpBeforeRestoreMicros()
        .clearIsFinalForWrites()
        .clearOrigin();
  }

  /** Returns the next version of {@code schema}, if one of its times changes. */
  Optional<TableSchema> reviseSchema(TableSchema schema) {
    return Optional.of(mapRevisableRules(schema, this::reviseRules))
        .filter(revised -> !revised.equals(schema))
        .map(revised -> revised.toBuilder().setVersion(schema.getVersion() + 1).build());
  }

  private static boolean isRevisable(RetiredRules rules) {
    return rules.hasMinRetiredAtMicros() || rules.hasOrigin();
  }

  private static TableSchema mapRevisableRules(
      TableSchema schema, UnaryOperator<RetiredRules> mapper) {
    if (schema.getRetiredRulesList().stream().noneMatch(RetirementTimes::isRevisable)) {
      return schema;
    }
    return schema.toBuilder()
        .clearRetiredRules()
        .addAllRetiredRules(
            schema.getRetiredRulesList().stream()
                .map(rules -> isRevisable(rules) ? mapper.apply(rules) : rules)
                .toList())
        .build();
  }

  private RetiredRules reviseRules(RetiredRules rules) {
    RetiredRules.Builder revised = rules.toBuilder();
    if (rules.hasOrigin()) {
      revised.setOrigin(
          RetirementOrigins.addSteps(rules, stepMicros, suspendMicros, includesDowntime));
    }
    return rules.hasMinRetiredAtMicros() ? reviseTime(revised.build()) : revised.build();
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
    boolean followsRestore = timeMicros < maxMicros;
    // The bound rises again if the clocks are behind now.
    long boundMicros =
        rules.getOrigin().getIsRestored()
            ? Math.max(minMicros, RetirementOrigins.computeUpperBoundMicros(rules.getOrigin()))
            : maxMicros;
    boolean awaitsCorrection =
        boundMicros < timeMicros && isLater(times.latestMicros(), times.nowMicros());
    timeMicros = Math.min(timeMicros, boundMicros);
    RetiredRules.Builder revised = clearRevisionState(rules);
    if (rules.hasOrigin()) {
      revised.setOrigin(rules.getOrigin());
    }
    long finalTimeMicros =
        Math.min(timeMicros, excludeJumps(rules, timeByClocksMicros, jumpMicros));
    // A pending step back has lowered the time, or a pending jump has raised it again.
    boolean dependsOnPendingStep =
        (finalTimeMicros < maxMicros && isLater(times.latestMicros(), times.nowMicros()))
            || (rules.getOrigin().getHasStepBack()
                && hasForwardJump
                && finalTimeMicros == timeMicros);
    long ageMicros = times.erasureMicros() - Math.clamp(timeByClocksMicros, minMicros, maxMicros);
    // Pending steps do not age during a downtime, so it does not count toward their bound.
    long effectiveAgeMicros =
        dependsOnPendingStep ? (ageMicros - laterDowntimeMicros) / MAX_STEP_DELAY_COUNT : ageMicros;
    if (maxMicros == minMicros || (!awaitsCorrection && effectiveAgeMicros >= stepDelayMicros)) {
      if (!rules.getOrigin().getHasStepBack()) {
        revised.clearOrigin();
      }
      return revised.setRetiredAtMicros(finalTimeMicros).clearMinRetiredAtMicros().build();
    }
    if (timeMicros < maxMicros) {
      revised.setMaxRetiredAtMicros(maxMicros);
    }
    if (rules.hasJumpBeforeRestoreMicros()) {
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
