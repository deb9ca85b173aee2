package io.regionstore.storage;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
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
  private static final double UNPACK_PRIORITY = 0.1;
  private static final int MAX_MERGE_WIDTH = 32;

  /** Long enough for a busy region to merge its packed files in the ordinary way. */
  private static final long MAX_PACKED_AGE_MICROS = 60_000_000;

  /** Smaller runs count as this large, since their rewrite costs the same. */
  private static final long MIN_RUN_BYTES = 32 << 10;

  /** The files with indexes in [startIndex, endIndex), of which a read needs at most one. */
  private record Run(int startIndex, int endIndex, long sizeBytes) {}

  /** Returns the most useful compaction of {@code files}, which are listed oldest first. */
  Optional<CompactionPlan> planCompaction(
      List<FileReference> files, Predicate<FileReference> isMostlyLive) {
    List<Run> runs = findMergeableRuns(files);
    double readCost = (double) runs.size() / getMaxRunCount();
    return Stream.of(
            planDrop(files),
            isSplitImminent(files, runs.size())
                ? Optional.<CompactionPlan>empty()
                : planMerge(files, runs, getGrowthFactor(), 0.5 + 2 * readCost),
            readCost > 1
                ? planForcedMerge(files, runs, RUN_LIMIT_PRIORITY + readCost)
                : Optional.<CompactionPlan>empty(),
            planReferenceRewrite(files, readCost),
            planUnpack(files, isMostlyLive),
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
      List<FileReference> files, List<Run> runs, int growthFactor, double priority) {
    CompactionPlan bestPlan = null;
    long lowestCost = Long.MAX_VALUE;
    for (int first = 0; first < runs.size(); first++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int last = first; last < Math.min(runs.size(), first + MAX_MERGE_WIDTH); last++) {
        Run run = runs.get(last);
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

  /**
   * Returns whether a series region, if it goes on receiving files like its newest, splits before
   * it has too many runs. The rewrite of the daughters' references then merges them all, so a merge
   * now would write the same bytes twice.
   */
  private boolean isSplitImminent(List<FileReference> files, int runCount) {
    long sizeBytes = sumSizes(files);
    long remainingBytes = retention.schema().getMaxRegionSizeBytes() - sizeBytes;
    return isSeriesTable()
        && !files.isEmpty()
        && sizeBytes <= maxFileBytes
        && remainingBytes > 0
        && remainingBytes <= (getMaxRunCount() - runCount) * files.getLast().getSizeEstimateBytes();
  }

  /** Returns the merge with the highest growth factor that the sizes allow. */
  private Optional<CompactionPlan> planForcedMerge(
      List<FileReference> files, List<Run> runs, double priority) {
    return IntStream.iterate(getGrowthFactor(), factor -> factor > 0, factor -> factor - 1)
        .mapToObj(factor -> planMerge(files, runs, factor, priority))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Rewrites the reference with the most dead bytes, and the adjacent ones that fit one file. */
  private Optional<CompactionPlan> planReferenceRewrite(
      List<FileReference> files, double readCost) {
    return IntStream.range(0, files.size())
        .boxed()
        .filter(index -> files.get(index).getIsPartial())
        .max(Comparator.comparingLong(index -> getDeadBytes(files.get(index))))
        .map(index -> planReferenceRewrite(files, index, readCost));
  }

  private CompactionPlan planReferenceRewrite(
      List<FileReference> files, int index, double readCost) {
    int startIndex = index;
    int endIndex = index + 1;
    while (isRewritableTogether(files, startIndex, endIndex + 1)) {
      endIndex++;
    }
    while (isRewritableTogether(files, startIndex - 1, endIndex)) {
      startIndex--;
    }
    List<FileReference> inputs = files.subList(startIndex, endIndex);
    double deadBytes = inputs.stream().mapToLong(CompactionPolicy::getDeadBytes).sum();
    double deadShare = deadBytes / Math.max(1, deadBytes + sumSizes(inputs));
    return createPlan(
        files,
        startIndex,
        endIndex,
        readCost + deadShare + Math.min(1, deadBytes / maxFileBytes) / 2);
  }

  private boolean isRewritableTogether(List<FileReference> files, int startIndex, int endIndex) {
    return startIndex >= 0
        && endIndex <= files.size()
        && endIndex - startIndex <= MAX_MERGE_WIDTH
        && files.get(startIndex).getIsPartial()
        && files.get(endIndex - 1).getIsPartial()
        && sumSizes(files.subList(startIndex, endIndex)) <= maxFileBytes;
  }

  /**
   * Rewrites old packed files, and the adjacent ones. A physical file is deleted only when no
   * region uses it, so a quiet region would otherwise keep the dead bytes of all its neighbours.
   * One that is mostly live stays packed, or every flush would turn into a tiny file per region.
   */
  private Optional<CompactionPlan> planUnpack(
      List<FileReference> files, Predicate<FileReference> isMostlyLive) {
    for (int startIndex = 0; startIndex < files.size(); startIndex++) {
      FileReference file = files.get(startIndex);
      if (file.hasPackedAtMicros()
          && Math.abs(retention.nowMicros() - file.getPackedAtMicros()) > MAX_PACKED_AGE_MICROS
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
  private List<Run> findMergeableRuns(List<FileReference> files) {
    var runs = new ArrayList<Run>();
    for (int index = 0; index < files.size(); index++) {
      FileReference file = files.get(index);
      if (index > 0 && continuesRun(files.get(index - 1), file)) {
        Run run = runs.removeLast();
        runs.add(
            new Run(run.startIndex(), index + 1, run.sizeBytes() + file.getSizeEstimateBytes()));
      } else {
        runs.add(new Run(index, index + 1, file.getSizeEstimateBytes()));
      }
    }
    if (isSeriesTable() && hasAgeLimit()) {
      runs.removeIf(run -> run.sizeBytes() >= maxFileBytes / 2);
    }
    return runs;
  }

  private boolean continuesRun(FileReference previous, FileReference file) {
    return previous.getFileSizeBytes() >= maxFileBytes / 2
        && file.getFileSizeBytes() >= maxFileBytes / 8
        && !previous.getUpperBound().isEmpty()
        && KeyRange.KEY_ORDER.compare(previous.getUpperBound(), file.getLowerBound()) <= 0;
  }

  private boolean hasAgeLimit() {
    var distantFuture = new Retention(retention.schema(), Long.MAX_VALUE);
    return retention.schema().getFamiliesList().stream()
        .allMatch(family -> distantFuture.isFamilyExpired(family.getFamilyId(), 0));
  }

  private boolean isSeriesTable() {
    return retention.schema().getSeriesPrefixLength() > 0;
  }

  /** A scan of a series opens few of the files, so a series table tolerates more of them. */
  private int getGrowthFactor() {
    return isSeriesTable() ? 8 : 3;
  }

  private int getMaxRunCount() {
    return isSeriesTable() ? 24 : 14;
  }

  private static CompactionPlan createPlan(
      List<FileReference> files, int startIndex, int endIndex, double priority) {
    return new CompactionPlan(
        List.copyOf(files.subList(startIndex, endIndex)),
        List.copyOf(files.subList(0, startIndex)),
        priority);
  }

  private static long getDeadBytes(FileReference file) {
    return Math.max(0, file.getFileSizeBytes() - file.getSizeEstimateBytes());
  }
}
