package io.regionstore.storage.policy;

import static io.regionstore.protocol.FileReferences.sumSizes;
import static io.regionstore.storage.CompactionPlan.createPlan;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.row.Retention;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Plans the compactions that remove expired cells, dropped families and tombstones. Files are
 * listed oldest first. See journal/decisions/expiry-and-tombstones.md.
 *
 * @param minOperationTimeNanos older deduplication records may be discarded
 */
public record ReclaimPolicy(Retention retention, long minOperationTimeNanos) {
  private static final double DROP_PRIORITY = 100;
  private static final double TOMBSTONE_PRIORITY = 1;
  private static final double FAMILY_PRIORITY = 0.01;

  /** Above ordinary merges, which a region under heavy writes never runs out of. */
  static final double RECLAIM_PRIORITY = 3;

  /**
   * The share of expired bytes or of tombstones that justifies a rewrite. It exceeds the share of
   * one {@link TimeWindows window}, which is normally dropped unread before that.
   */
  private static final double MIN_GARBAGE_SHARE = 0.1;

  /** A file with this share of expired bytes is rewritten however few the region has. */
  private static final double MIN_CHEAP_REWRITE_SHARE = 0.75;

  /** A file that expires as a whole within the age limit divided by this is not rewritten. */
  private static final int DROP_DELAY_DIVISOR = 32;

  /** A scan skips fewer within a few milliseconds. */
  private static final int MIN_TOMBSTONE_COUNT = 10_000;

  /** Fewer bytes of expired results are left to the next merge. */
  private static final long MIN_RESULT_BYTES = 1 << 20;

  Optional<CompactionPlan> planReclaim(List<FileReference> files) {
    return planDrop(files)
        .or(() -> planExpiredCellRemoval(files))
        .or(() -> planTombstoneRemoval(files))
        .or(() -> planResultRemoval(files))
        .or(() -> planFamilyRemoval(files));
  }

  /**
   * Returns the next step of a requested rewrite of {@code pendingFileIds}. It keeps the {@link
   * TimeWindows windows} apart, or the output would be rewritten again and again as it expires.
   * Only deletes make it merge windows: they are resolved by a merge with all older files.
   */
  public Optional<CompactionPlan> planRequestedRewrite(
      List<FileReference> files, Set<Long> pendingFileIds) {
    int startIndex =
        (int) files.stream().takeWhile(file -> !pendingFileIds.contains(file.getFileId())).count();
    if (startIndex == files.size()) {
      return Optional.empty();
    }
    int lastIndex =
        IntStream.range(startIndex, files.size())
            .filter(
                index ->
                    files.get(index).getHasDeletes()
                        && pendingFileIds.contains(files.get(index).getFileId()))
            .max()
            .orElse(startIndex);
    var windows = new TimeWindows(files, retention, Long.MAX_VALUE);
    int endIndex = findJobEnd(files, lastIndex);
    while (endIndex < files.size() && windows.fitsWindow(files.subList(startIndex, endIndex + 1))) {
      endIndex++;
    }
    return Optional.of(createPlan(files, startIndex, endIndex, 0));
  }

  /**
   * Returns the retention that a rewrite above {@code olderFiles} applies. An expired cell may have
   * overwritten one with the same timestamp in an older file, which a longer age limit would
   * reveal. Age limits therefore apply at the last time at which those files had no expired cell.
   */
  public Retention selectRetention(List<FileReference> olderFiles) {
    long timeMicros = retention.nowMicros();
    for (FileReference file : olderFiles) {
      for (FamilyTimeRange range : file.getFamilyTimeRangesList()) {
        if (hasExpiredCell(range)) {
          timeMicros =
              Math.min(
                  timeMicros,
                  range.getMinTimestampMicros() + retention.getMaxAgeMicros(range.getFamilyId()));
        }
      }
    }
    return new Retention(retention.schema(), timeMicros);
  }

  /** Returns whether {@code file} has only expired content. See also {@link #selectRetention}. */
  public boolean isDroppable(FileReference file, boolean isOldest) {
    return (isOldest || !file.getHasDeletes())
        && !hasLiveDeduplicationRecords(file)
        && file.getFamilyTimeRangesList().stream()
            .allMatch(
                range ->
                    retention.isFamilyExpired(range.getFamilyId(), range.getMaxTimestampMicros()));
  }

  public boolean hasLiveDeduplicationRecords(FileReference file) {
    return file.hasMaxOperationTimeNanos()
        && file.getMaxOperationTimeNanos() >= minOperationTimeNanos;
  }

  private Optional<CompactionPlan> planDrop(List<FileReference> files) {
    for (int startIndex = 0; startIndex < files.size(); startIndex++) {
      int endIndex = startIndex;
      while (endIndex < files.size() && isDroppable(files.get(endIndex), startIndex == 0)) {
        endIndex++;
      }
      if (endIndex > startIndex) {
        return Optional.of(createPlan(files, startIndex, endIndex, DROP_PRIORITY));
      }
      if (hasExpiredCell(files.get(startIndex))) {
        break;
      }
    }
    return Optional.empty();
  }

  /**
   * Rewrites the longest prefix of {@code files} in which tombstones are a large share of the rows.
   * Those of the oldest job do not count: it may have had to keep them, and would be repeated.
   */
  private static Optional<CompactionPlan> planTombstoneRemoval(List<FileReference> files) {
    int oldestJobEndIndex = findJobEnd(files, 0);
    int endIndex = 0;
    double rowCount = 0;
    double tombstoneCount = 0;
    for (int index = 0; index < files.size(); index++) {
      FileReference file = files.get(index);
      rowCount += FileReferences.getVisibleShare(file) * file.getRowCount();
      if (index >= oldestJobEndIndex && file.getTombstoneCount() > 0) {
        tombstoneCount += FileReferences.getVisibleShare(file) * file.getTombstoneCount();
        if (tombstoneCount >= Math.max(MIN_TOMBSTONE_COUNT, MIN_GARBAGE_SHARE * rowCount)) {
          endIndex = index + 1;
        }
      }
    }
    return endIndex == 0
        ? Optional.empty()
        : Optional.of(createPlan(files, 0, endIndex, TOMBSTONE_PRIORITY));
  }

  /** Rewrites a file that consists mostly of the expired results of appends and increments. */
  private Optional<CompactionPlan> planResultRemoval(List<FileReference> files) {
    return IntStream.range(0, files.size())
        .filter(index -> hasMostlyExpiredResults(files.get(index)))
        .mapToObj(index -> createPlan(files, index, index + 1, TOMBSTONE_PRIORITY))
        .findFirst();
  }

  private boolean hasMostlyExpiredResults(FileReference file) {
    return file.getHasResultCells()
        && !hasLiveDeduplicationRecords(file)
        && file.getFileSizeBytes()
            > MIN_RESULT_BYTES
                + 2
                    * file.getFamilyTimeRangesList().stream()
                        .mapToLong(FamilyTimeRange::getCellBytes)
                        .sum();
  }

  private Optional<CompactionPlan> planFamilyRemoval(List<FileReference> files) {
    return IntStream.range(0, files.size())
        .filter(
            index ->
                files.get(index).getFamilyTimeRangesList().stream()
                    .anyMatch(range -> retention.findStorageRule(range.getFamilyId()) == null))
        .mapToObj(index -> createPlan(files, index, index + 1, FAMILY_PRIORITY))
        .findFirst();
  }

  /** Rewrites the oldest files that gain from it, once the region has too many expired bytes. */
  private Optional<CompactionPlan> planExpiredCellRemoval(List<FileReference> files) {
    int firstIndex = (int) files.stream().takeWhile(file -> !hasExpiredCell(file)).count();
    long olderBytes = 0;
    for (int index = firstIndex; index < files.size(); index++) {
      // The remainders of earlier rewrites may have expired cells too, and are included if small.
      FileReference file = files.get(index);
      if (olderBytes <= (1 - MIN_CHEAP_REWRITE_SHARE) * file.getSizeEstimateBytes()
          && isNearlyDroppable(file)) {
        return Optional.of(createPlan(files, firstIndex, index + 1, RECLAIM_PRIORITY));
      }
      olderBytes += file.getSizeEstimateBytes();
    }
    double expiredBytes =
        files.stream()
            .mapToDouble(
                file ->
                    file.getSizeEstimateBytes()
                        * estimateExpiredShare(file, /* isDelayed= */ false))
            .sum();
    if (expiredBytes <= MIN_GARBAGE_SHARE * sumSizes(files)) {
      return Optional.empty();
    }
    for (int index = firstIndex; index < files.size(); index++) {
      // Cells that are older than those of all older files can be removed without a merge.
      var policy =
          new ReclaimPolicy(selectRetention(files.subList(0, index)), minOperationTimeNanos);
      boolean isRewrittenAlone =
          index > firstIndex
              && policy.estimateExpiredShare(files.get(index), /* isDelayed= */ false)
                  >= MIN_GARBAGE_SHARE / 2;
      if (isRewrittenAlone || isWorthRewriting(files.get(index))) {
        return Optional.of(
            createPlan(
                files,
                isRewrittenAlone ? index : firstIndex,
                findJobEnd(files, index),
                RECLAIM_PRIORITY));
      }
    }
    return Optional.empty();
  }

  /** Returns whether only a few cells keep {@code file}, and none of them expires soon. */
  private boolean isNearlyDroppable(FileReference file) {
    double expiredShare = estimateExpiredShare(file, /* isDelayed= */ false);
    return expiredShare >= MIN_CHEAP_REWRITE_SHARE
        && estimateExpiredShare(file, /* isDelayed= */ true) <= expiredShare;
  }

  private boolean isWorthRewriting(FileReference file) {
    double expiredShare = estimateExpiredShare(file, /* isDelayed= */ false);
    return expiredShare >= MIN_GARBAGE_SHARE
        && (expiredShare >= 1 || estimateExpiredShare(file, /* isDelayed= */ true) < 1);
  }

  /** Returns the share of bytes expired now or, if {@code isDelayed}, after the drop delay. */
  private double estimateExpiredShare(FileReference file, boolean isDelayed) {
    double expiredBytes = 0;
    double totalBytes = 0;
    for (FamilyTimeRange range : file.getFamilyTimeRangesList()) {
      long maxAgeMicros = retention.getMaxAgeMicros(range.getFamilyId());
      long delayMicros = isDelayed ? maxAgeMicros / DROP_DELAY_DIVISOR : 0;
      long cellBytes = Math.max(1, range.getCellBytes());
      totalBytes += cellBytes;
      expiredBytes +=
          cellBytes
              * estimateShareBefore(
                  range, retention.lowerCutoff(retention.nowMicros() - maxAgeMicros + delayMicros));
    }
    return expiredBytes / Math.max(1, totalBytes);
  }

  /** Counts the quantiles, or interpolates between the extremes of a range without them. */
  private static double estimateShareBefore(FamilyTimeRange range, long timestampMicros) {
    List<Long> quantiles = range.getQuantilesMicrosList();
    if (!quantiles.isEmpty()) {
      return (double) quantiles.stream().filter(quantile -> quantile < timestampMicros).count()
          / quantiles.size();
    }
    double minMicros = (double) range.getMinTimestampMicros();
    return Math.clamp(
        (timestampMicros - minMicros) / (range.getMaxTimestampMicros() - minMicros + 1), 0, 1);
  }

  /** Returns the index after the last file of the job that wrote the file at {@code index}. */
  private static int findJobEnd(List<FileReference> files, int index) {
    return index
        + 1
        + (int) files.stream().skip(index + 1L).takeWhile(FileReference::getContinuesRun).count();
  }

  private boolean hasExpiredCell(FileReference file) {
    return file.getFamilyTimeRangesList().stream().anyMatch(this::hasExpiredCell);
  }

  /** A dropped family does not count, because it never returns. */
  private boolean hasExpiredCell(FamilyTimeRange range) {
    return retention.findRule(range.getFamilyId()) != null
        && retention.isFamilyExpired(range.getFamilyId(), range.getMinTimestampMicros());
  }
}
