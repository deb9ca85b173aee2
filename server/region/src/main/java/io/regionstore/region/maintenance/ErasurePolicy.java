package io.regionstore.region.maintenance;

import io.regionstore.metadata.RangeTombstones;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.HostContext;
import io.regionstore.storage.CompactionPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Bounds how long store files keep bytes that no read can return: masked rows, the dead parts of
 * shared files, and deleted cells in deduplication records. It decides from region records and
 * cluster time, so a restart or a move delays nothing. See journal/decisions/erasure.md.
 */
final class ErasurePolicy {
  /** A busy region has merged its shared files by then in any case. */
  private static final Duration MAX_SHARED_AGE = Duration.ofMinutes(10);

  /** All range deletes of this period share one rewrite. */
  private static final Duration MAX_TOMBSTONE_AGE = Duration.ofHours(24);

  /** About 1,000 tombstones. Every commit of the region carries them. */
  private static final int MAX_TOMBSTONE_BYTES = 64 << 10;

  private static final double MAX_MASKED_SHARE = 0.25;

  private final HostContext host;

  ErasurePolicy(HostContext host) {
    this.host = host;
  }

  /** Returns the next rewrite of the overdue files of {@code record}, if it has any. */
  Optional<CompactionPlan> planRewrite(RegionRecord record) {
    List<RangeTombstone> tombstones = listOverdueTombstones(record);
    // Lowest sequence first, or continual range deletes would select the same file every time.
    List<FileReference> overdueFiles =
        record.getFilesList().stream()
            .filter(
                file ->
                    hasOverdueDeadBytes(file)
                        || hasOverdueResults(file)
                        || FileReferences.isMaskedByAny(file, tombstones))
            .sorted(Comparator.comparingLong(FileReference::getRangeDeleteSequence))
            .toList();
    return overdueFiles.isEmpty()
        ? Optional.empty()
        : Optional.of(
            host.engine()
                .planOverdueRewrite(
                    record.getFilesList(),
                    overdueFiles,
                    host.getSchema(record.getTableId()),
                    host.getStorageTimes()));
  }

  /**
   * Returns the function that annotates each output file of a compaction that starts now.
   *
   * <p>The output lacks the rows of the present tombstones, and later ones mask it. It keeps the
   * live deduplication records of deleted rows, so their cells need one further rewrite.
   */
  UnaryOperator<FileReference> createOutputAnnotator(
      RegionRecord record, CompactionPlan plan, boolean isRequested) {
    boolean erasesRows =
        isRequested
            || plan.inputs().stream()
                .anyMatch(
                    file -> FileReferences.isMaskedByAny(file, record.getRangeTombstonesList()));
    long erasableTimeNanos =
        erasesRows
            ? Long.MAX_VALUE
            : plan.inputs().stream()
                .mapToLong(
                    file -> Math.min(file.getErasableOperationTimeNanos(), getMaxResultTimeNanos()))
                .reduce(0, Math::max);
    boolean keepsErasableResults = erasableTimeNanos >= host.getMinOperationTimeNanos();
    return file -> {
      FileReference.Builder annotated =
          file.toBuilder().setRangeDeleteSequence(record.getRangeDeleteSequence());
      if (keepsErasableResults && file.getHasResultCells()) {
        annotated.setErasableOperationTimeNanos(
            Math.min(erasableTimeNanos, file.getMaxOperationTimeNanos()));
      }
      return annotated.build();
    };
  }

  private List<RangeTombstone> listOverdueTombstones(RegionRecord record) {
    List<RangeTombstone> tombstones = RangeTombstones.listMasking(record);
    long maskedBytes = tombstones.stream().mapToLong(RangeTombstone::getSizeEstimateBytes).sum();
    if (host.hasRestriction(GrowthRestriction.NO_WRITES)
        || RangeTombstones.sumEncodedSizes(tombstones) > MAX_TOMBSTONE_BYTES
        || maskedBytes > MAX_MASKED_SHARE * FileReferences.sumSizes(record.getFilesList())) {
      return tombstones;
    }
    return tombstones.stream()
        .filter(
            tombstone ->
                exceedsAge(
                    host.cluster().getUptimeMicros()
                        - TimeUnit.NANOSECONDS.toMicros(tombstone.getOperationTimeNanos()),
                    MAX_TOMBSTONE_AGE))
        .toList();
  }

  /** A part that this host does not use may be one that another region has rewritten. */
  private boolean hasOverdueDeadBytes(FileReference file) {
    long nowMicros = host.cluster().getClusterTimeMicros();
    return (file.getIsPartial()
            && exceedsAge(nowMicros - file.getPartialSinceMicros(), MAX_SHARED_AGE))
        || (file.hasPackedAtMicros()
            && exceedsAge(nowMicros - file.getPackedAtMicros(), MAX_SHARED_AGE)
            && !host.regions().getSharedFileUsage().isFullyLive(file));
  }

  private boolean hasOverdueResults(FileReference file) {
    return file.hasErasableOperationTimeNanos()
        && (file.getErasableOperationTimeNanos() < host.getMinOperationTimeNanos()
            || file.getErasableOperationTimeNanos() > getMaxResultTimeNanos());
  }

  /** A rewrite erases the results of later operations, whose ids 0.3.0 took from a wrong clock. */
  long getMaxResultTimeNanos() {
    return host.getMaxOperationTimeNanos(/* discardedTimeNanos= */ 0);
  }

  /** A time far in the future came from a wrong clock, and must not delay a rewrite. */
  private static boolean exceedsAge(long ageMicros, Duration maxAge) {
    return Math.abs(ageMicros) > TimeUnit.MICROSECONDS.convert(maxAge);
  }
}
