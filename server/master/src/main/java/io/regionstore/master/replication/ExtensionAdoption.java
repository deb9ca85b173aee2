package io.regionstore.master.replication;

import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.TableSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a replica the lifetime extensions of its source. They arrive only with the correction of
 * the source's clocks, so the replica copies every row again if it may have erased such a cell.
 */
final class ExtensionAdoption {
  /** Covers the time until the replica's region servers have the new schema. */
  private static final long ERASURE_MARGIN_MICROS = 60_000_000;

  /** A source omits an extension that is smaller. */
  private static final long MIN_STEP_MICROS = 1_000_000;

  private ExtensionAdoption() {}

  /**
   * Sets the extensions of {@code schema}.
   *
   * @param sourceExtensions those of {@code source} that this cluster has to store
   */
  static void adoptExtensions(
      TableSchema.Builder schema,
      List<LifetimeExtension> ownExtensions,
      List<LifetimeExtension> sourceExtensions,
      TableSchema source,
      long nowMicros) {
    long shortestAgeMicros = AgeLimits.findShortestMicros(schema.build());
    long minLiveTimestampMicros = nowMicros - AgeLimits.findLongestMicros(schema.build());
    long toleranceMicros = AgeLimits.computeToleranceMicros(shortestAgeMicros);
    var extensions = new ArrayList<>(ownExtensions);
    extensions.removeIf(own -> isRevoked(own, source, nowMicros, toleranceMicros));
    boolean mayHaveErasedCells = false;
    for (LifetimeExtension extension : sourceExtensions) {
      if (extension.getSizeMicros() > toleranceMicros
          && LifetimeExtensions.getShiftedEndMicros(extension) >= minLiveTimestampMicros
          && extensions.stream()
              .noneMatch(own -> LifetimeExtensions.covers(own, extension, toleranceMicros))) {
        extensions.removeIf(own -> LifetimeExtensions.covers(extension, own, 0));
        extensions.add(extension);
        mayHaveErasedCells |=
            nowMicros + ERASURE_MARGIN_MICROS - extension.getStartMicros() > shortestAgeMicros
                && ownExtensions.stream()
                    .noneMatch(own -> LifetimeExtensions.covers(own, extension, toleranceMicros));
      }
    }
    schema.clearLifetimeExtensions().addAllLifetimeExtensions(extensions);
    if (mayHaveErasedCells) {
      schema
          .getReplicaSourceBuilder()
          .setCopyGeneration(schema.getReplicaSource().getCopyGeneration() + 1);
    }
  }

  /**
   * Returns whether {@code source} has undone the jump of {@code own}. A master of 0.4.0 omits all
   * extensions, and those of a source whose time is behind are smaller by that lag.
   */
  private static boolean isRevoked(
      LifetimeExtension own, TableSchema source, long nowMicros, long toleranceMicros) {
    if (source.getLifetimeExtensionsTimeMicros() == 0 || toleranceMicros == Long.MAX_VALUE) {
      return false;
    }
    long marginMicros =
        Math.max(MIN_STEP_MICROS, toleranceMicros)
            + Math.max(0, nowMicros - source.getLifetimeExtensionsTimeMicros());
    return own.getSizeMicros() > marginMicros
        && source.getLifetimeExtensionsList().stream()
            .noneMatch(extension -> LifetimeExtensions.covers(extension, own, marginMicros));
  }
}
