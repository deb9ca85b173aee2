package io.regionstore.storage;

import static io.regionstore.protocol.FileReferences.isShared;
import static io.regionstore.protocol.FileReferences.sumSizes;
import static io.regionstore.storage.CompactionPlan.createPlan;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a region's next compaction from its file references alone. In order of urgency, it drops
 * files that have wholly expired, bounds the number of sorted runs, rewrites partial references or
 * merges runs of similar size, and rewrites a file that holds long-expired cells.
 *
 * @param minOperationTimeNanos older receipts may be discarded
 */
record CompactionPolicy(Retention retention, long minOperationTimeNanos, long maxFileBytes) {
  private static final double DROP_PRIORITY = 100;
  private static final double RUN_LIMIT_PRIORITY = 10;
  private static final double RECLAIM_PRIORITY = 0.01;
  private static final double DEAD_BYTES_PRIORITY = 0.2;
  private static final double UNPACK_PRIORITY = 0.1;
  private static final int MAX_MERGE_WIDTH = 32;

  private static final long MAX_PACKED_AGE_MICROS = 60_000_000;

  /** Long enough for a busy region to merge its packed files in the ordinary way. */
  private static final long MAX_BUSY_PACKED_AGE_MICROS = 300_000_000;

  private static final int GROWTH_FACTOR = 3;
  private static final int MIN_SERIES_GROWTH_FACTOR = 10;
  private static final int SERIES_GROWTH_FACTOR_COUNT = 7;

  /** Smaller runs count as this large, since their rewrite costs the same. */
  private static final long MIN_RUN_BYTES = 32 << 10;

  /**
   * Returns the most useful compaction of {@code files}, which are listed oldest first.
   *
   * @param isMostlyLive see {@link StorageEngine#planCompaction}
   * @param isBusy see {@link StorageEngine#isBusy}
   */
  Optional<CompactionPlan> planCompaction(
      List<FileReference> files, Predicate<FileReference> isMostlyLive, boolean isBusy) {
    List<SortedRun> runs = findMergeableRuns(files);
    double readCost = (double) runs.size() / getMaxRunCount();
    return Stream.of(
            planDrop(files),
            planMerge(files, runs, getGrowthFactor(files), 0.5 + 2 * readCost),
            readCost > 1
                ? planForcedMerge(files, runs, RUN_LIMIT_PRIORITY + readCost)
                : Optional.<CompactionPlan>empty(),
            planReferenceRewrite(files, isMostlyLive),
            planUnpack(
                files, isMostlyLive, isBusy ? MAX_BUSY_PACKED_AGE_MICROS : MAX_PACKED_AGE_MICROS),
            planReclaim(files))
        .flatMap(Optional::stream)
        .max(Comparator.comparingDouble(CompactionPlan::priority));
  }

  /**
   * Returns the retention that a rewrite above {@code olderFiles} applies. An expired cell may have
   * overwritten one with the same timestamp in an older file, which a longer age limit would
   * reveal. Age limits therefore apply only if those files have no expired cell.
   */
  Retention selectRetention(List<FileReference> olderFiles) {
    return olderFiles.stream().anyMatch(this::hasExpiredCell)
        ? new Retention(retention.schema(), 0)
        : retention;
  }

  /** Returns whether {@code file} has only expired content. See also {@link #selectRetention}. */
  boolean isDroppable(FileReference file, boolean isOldest) {
    return (isOldest || !file.getHasDeletes())
        && !hasLiveReceipts(file)
        && file.getFamilyTimeRangesList().stream()
            .allMatch(
                range ->
                    retention.isFamilyExpired(range.getFamilyId(), range.getMaxTimestampMicros()));
  }

  boolean hasLiveReceipts(FileReference file) {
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
   * Returns the cheapest merge, per run removed, of more than {@code growthFactor} adjacent runs
   * whose output is that many times as large as its largest input. A byte is therefore rewritten a
   * logarithmic number of times.
   */
  private static Optional<CompactionPlan> planMerge(
      List<FileReference> files, List<SortedRun> runs, int growthFactor, double priority) {
    CompactionPlan bestPlan = null;
    long lowestCost = Long.MAX_VALUE;
    for (int first = 0; first < runs.size(); first++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int last = first; last < Math.min(runs.size(), first + MAX_MERGE_WIDTH); last++) {
        SortedRun run = runs.get(last);
        if (last > first && run.startIndex() != runs.get(last - 1).endIndex()) {
          break;
        }
        long runBytes = Math.max(MIN_RUN_BYTES, run.sizeBytes());
        totalBytes += runBytes;
        largestBytes = Math.max(largestBytes, runBytes);
        int removedCount = last - first;
        if (removedCount >= growthFactor
            && totalBytes >= growthFactor * largestBytes
            && totalBytes / removedCount < lowestCost) {
          lowestCost = totalBytes / removedCount;
          bestPlan = createPlan(files, runs.get(first).startIndex(), run.endIndex(), priority);
        }
      }
    }
    return Optional.ofNullable(bestPlan);
  }

  /** Returns the merge with the highest growth factor that the sizes allow. */
  private Optional<CompactionPlan> planForcedMerge(
      List<FileReference> files, List<SortedRun> runs, double priority) {
    return IntStream.iterate(getGrowthFactor(files), factor -> factor > 0, factor -> factor - 1)
        .mapToObj(factor -> planMerge(files, runs, factor, priority))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /**
   * Rewrites a reference that keeps dead bytes on disk, or else the oldest. The rest of a file is
   * not dead merely because it belongs to another region, so the latter plan is deferrable.
   */
  private Optional<CompactionPlan> planReferenceRewrite(
      List<FileReference> files, Predicate<FileReference> isMostlyLive) {
    List<FileReference> references = files.stream().filter(FileReference::getIsPartial).toList();
    return references.stream()
        .filter(file -> !file.hasPackedAtMicros() && !isMostlyLive.test(file))
        .findFirst()
        .map(file -> planRewriteAround(files, file, DEAD_BYTES_PRIORITY))
        .or(
            () ->
                references.stream()
                    .findFirst()
                    .map(
                        file ->
                            planRewriteAround(files, file, CompactionPlan.DEFERRABLE_PRIORITY)));
  }

  private CompactionPlan planRewriteAround(
      List<FileReference> files, FileReference reference, double priority) {
    int startIndex = files.indexOf(reference);
    int endIndex = startIndex + 1;
    while (isRewritableTogether(files, startIndex, endIndex + 1)) {
      endIndex++;
    }
    while (isRewritableTogether(files, startIndex - 1, endIndex)) {
      startIndex--;
    }
    return createPlan(files, startIndex, endIndex, priority);
  }

  /** A shared file has to be rewritten at some time in any case. */
  private boolean isRewritableTogether(List<FileReference> files, int startIndex, int endIndex) {
    return startIndex >= 0
        && endIndex <= files.size()
        && endIndex - startIndex <= MAX_MERGE_WIDTH
        && isShared(files.get(startIndex))
        && isShared(files.get(endIndex - 1))
        && sumSizes(files.subList(startIndex, endIndex)) <= maxFileBytes;
  }

  /**
   * Rewrites old packed files, and the adjacent ones. A physical file is deleted only when no
   * region uses it, so a quiet region would otherwise keep the dead bytes of all its neighbours.
   * One that is mostly live stays packed, or every flush would turn into a tiny file per region.
   */
  private Optional<CompactionPlan> planUnpack(
      List<FileReference> files, Predicate<FileReference> isMostlyLive, long maxAgeMicros) {
    for (int startIndex = 0; startIndex < files.size(); startIndex++) {
      FileReference file = files.get(startIndex);
      if (file.hasPackedAtMicros()
          && Math.abs(retention.nowMicros() - file.getPackedAtMicros()) > maxAgeMicros
          && !isMostlyLive.test(file)) {
        long packedCount =
            files.stream()
                .skip(startIndex)
                .limit(MAX_MERGE_WIDTH)
                .takeWhile(FileReference::hasPackedAtMicros)
                .count();
        return Optional.of(
            createPlan(files, startIndex, startIndex + (int) packedCount, UNPACK_PRIORITY));
      }
    }
    return Optional.empty();
  }

  /**
   * Rewrites a file in which the middle of a family's time range expired well before now. The delay
   * lets a file with a short time range expire as a whole, without a rewrite.
   */
  private Optional<CompactionPlan> planReclaim(List<FileReference> files) {
    return IntStream.range(0, files.size())
        .filter(
            index ->
                files.get(index).getFamilyTimeRangesList().stream().anyMatch(this::isLongExpired))
        .mapToObj(
            index -> createPlan(files, findReclaimStart(files, index), index + 1, RECLAIM_PRIORITY))
        .findFirst();
  }

  /**
   * Returns the oldest file that must be rewritten for {@code targetIndex} to lose its expired
   * cells.
   */
  private int findReclaimStart(List<FileReference> files, int targetIndex) {
    if (!hasExpiredCell(files.get(targetIndex))) {
      return targetIndex;
    }
    return IntStream.range(0, targetIndex)
        .filter(index -> hasExpiredCell(files.get(index)))
        .findFirst()
        .orElse(targetIndex);
  }

  /** A dropped family does not count, because it never returns. */
  private boolean hasExpiredCell(FileReference file) {
    return file.getFamilyTimeRangesList().stream()
        .anyMatch(
            range ->
                retention.findRule(range.getFamilyId()) != null
                    && retention.isFamilyExpired(
                        range.getFamilyId(), range.getMinTimestampMicros()));
  }

  private boolean isLongExpired(FamilyTimeRange range) {
    long middleMicros = (range.getMinTimestampMicros() + range.getMaxTimestampMicros()) >>> 1;
    return retention.isFamilyExpired(
        range.getFamilyId(), middleMicros + (retention.nowMicros() - middleMicros) / 5);
  }

  /**
   * Groups the files into runs. The large files of an expiring series are left out: reads of recent
   * rows skip them, and they are dropped whole when their time comes.
   */
  private List<SortedRun> findMergeableRuns(List<FileReference> files) {
    List<SortedRun> runs =
        SortedRun.groupFiles(
            files, Math.min(maxFileBytes / 4, SplitGuards.getMinFileBytes(retention.schema())));
    if (isSeriesTable() && hasAgeLimit()) {
      runs.removeIf(run -> run.sizeBytes() >= maxFileBytes / 2);
    }
    return runs;
  }

  private boolean hasAgeLimit() {
    var distantFuture = new Retention(retention.schema(), Long.MAX_VALUE);
    return retention.schema().getFamiliesList().stream()
        .allMatch(family -> distantFuture.isFamilyExpired(family.getFamilyId(), 0));
  }

  private boolean isSeriesTable() {
    return retention.schema().getSeriesPrefixLength() > 0;
  }

  /**
   * A scan of a series opens few of the files, so a series table tolerates more of them. A flush
   * gives all regions a file, so the factor varies by region, or all would merge at the same time.
   */
  private int getGrowthFactor(List<FileReference> files) {
    return isSeriesTable() && !files.isEmpty()
        ? MIN_SERIES_GROWTH_FACTOR
            + Math.floorMod(files.getFirst().getLowerBound().hashCode(), SERIES_GROWTH_FACTOR_COUNT)
        : GROWTH_FACTOR;
  }

  private int getMaxRunCount() {
    return isSeriesTable() ? 24 : 14;
  }
}
