package io.regionstore.storage.policy;

import static io.regionstore.protocol.FileReferences.isShared;
import static io.regionstore.protocol.FileReferences.sumSizes;
import static io.regionstore.storage.CompactionPlan.createPlan;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.StorageEngine;
import io.regionstore.storage.row.Retention;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a region's next compaction from its file references alone. It merges runs of similar size
 * within each {@link TimeWindows window}, bounds their number, rewrites shared files, and applies
 * the {@link ReclaimPolicy}.
 *
 * @param erasureTimeMicros the time at which age limits erase cells
 * @param minOperationTimeNanos older deduplication records may be discarded
 */
public record CompactionPolicy(
    Retention retention, long erasureTimeMicros, long minOperationTimeNanos, long maxFileBytes) {
  private static final double RUN_LIMIT_PRIORITY = 10;
  private static final double MERGE_PRIORITY = 0.5;
  private static final double DEAD_BYTES_PRIORITY = 0.2;
  private static final double UNPACK_PRIORITY = 0.1;
  private static final double CONVERSION_PRIORITY = 0.06;
  private static final int MAX_MERGE_WIDTH = 32;

  /** An ordinary merge is likely to rewrite a newer file. */
  private static final long LONG_LIVED_AGE_MICROS = 300_000_000;

  private static final long BUSY_LONG_LIVED_AGE_MICROS = 3_600_000_000L;
  private static final long MIN_CONVERSION_BYTES = 128 << 10;

  /** Shorter rows can gain an eighth from their keys and timestamps alone. */
  private static final long MIN_INCOMPRESSIBLE_ROW_BYTES = 256;

  private static final long MAX_PACKED_AGE_MICROS = 60_000_000;

  /** Long enough for a busy region to merge its packed files in the ordinary way. */
  private static final long MAX_BUSY_PACKED_AGE_MICROS = 300_000_000;

  /**
   * How runs are merged.
   *
   * @param minRunBytes smaller runs count as this large, since their rewrite costs about the same
   */
  private record Tiering(int growthFactor, int maxRunCount, long minRunBytes) {
    static final Tiering FEW_RUNS = new Tiering(3, 14, 32 << 10);

    /** For restricted splits. That can last, so a byte is still rewritten only a few times. */
    static final Tiering FEWER_RUNS = new Tiering(2, 14, 32 << 10);

    /** For restricted writes. No new files arrive, so the merges end. */
    static final Tiering ONE_RUN = new Tiering(3, 1, 32 << 10);

    /** The factor varies by region, or one flush would make the merges of all regions due. */
    static Tiering forFewRewrites(List<FileReference> files) {
      return new Tiering(
          13 + Math.floorMod(files.getFirst().getLowerBound().hashCode(), 5), 32, 1 << 10);
    }
  }

  /** Creates a policy whose erasure time is the time of {@code retention}. */
  public CompactionPolicy(Retention retention, long minOperationTimeNanos, long maxFileBytes) {
    this(retention, retention.nowMicros(), minOperationTimeNanos, maxFileBytes);
  }

  /**
   * Returns the most useful compaction of {@code files}, which are listed oldest first.
   *
   * @param isMostlyLive see {@link StorageEngine#planCompaction}
   * @param isBusy see {@link StorageEngine#isBusy}
   */
  public Optional<CompactionPlan> planCompaction(
      List<FileReference> files, Predicate<FileReference> isMostlyLive, boolean isBusy) {
    return planCompaction(files, isMostlyLive, isBusy, GrowthRestriction.NO_RESTRICTION);
  }

  /** Also merges further runs under {@code restriction}, which frees the master's heap. */
  public Optional<CompactionPlan> planCompaction(
      List<FileReference> files,
      Predicate<FileReference> isMostlyLive,
      boolean isBusy,
      GrowthRestriction restriction) {
    var windows = new TimeWindows(files, retention, maxFileBytes);
    List<SortedRun> runs =
        SortedRun.groupFiles(
            files, Math.min(maxFileBytes / 4, SplitGuards.getMinFileBytes(retention.schema())));
    return Stream.concat(
            windows.partitionRuns(runs).stream()
                .map(window -> planWindow(files, window, windows, isBusy, restriction)),
            Stream.of(
                new ReclaimPolicy(
                        new Retention(retention.schema(), erasureTimeMicros), minOperationTimeNanos)
                    .planReclaim(files),
                planReferenceRewrite(files, isMostlyLive, windows),
                planUnpack(
                    files,
                    isMostlyLive,
                    isBusy ? MAX_BUSY_PACKED_AGE_MICROS : MAX_PACKED_AGE_MICROS)))
        .flatMap(Optional::stream)
        .max(Comparator.comparingDouble(CompactionPlan::priority));
  }

  /** See {@link StorageEngine#planOverdueRewrite}. */
  public CompactionPlan planOverdueRewrite(
      List<FileReference> files, List<FileReference> overdueFiles) {
    return planRewriteAround(
        files,
        overdueFiles,
        new TimeWindows(files, retention, maxFileBytes),
        ReclaimPolicy.RECLAIM_PRIORITY);
  }

  /** Rewrites old files whose writer could not use columnar blocks. */
  public Optional<CompactionPlan> planColumnarConversion(
      List<FileReference> files, boolean isBusy) {
    List<FileReference> dueFiles =
        files.stream()
            .filter(
                file ->
                    !file.getAllowsColumnarBlocks()
                        && file.getSizeEstimateBytes() >= MIN_CONVERSION_BYTES
                        && isLongLived(file, isBusy)
                        && !isIncompressible(file))
            .toList();
    return dueFiles.isEmpty()
        ? Optional.empty()
        : Optional.of(
            planRewriteAround(
                files,
                dueFiles,
                new TimeWindows(files, retention, maxFileBytes),
                CONVERSION_PRIORITY));
  }

  /** Returns whether {@code file} is old enough to repay the CPU time of columnar blocks. */
  public boolean isLongLived(FileReference file, boolean isBusy) {
    long minAgeMicros =
        Math.min(
            isBusy ? BUSY_LONG_LIVED_AGE_MICROS : LONG_LIVED_AGE_MICROS,
            TimeWindows.getMaxSpanMicros(retention));
    long lastFlushMicros = file.getFirstFlushMicros() + file.getFlushSpanMicros();
    return Math.abs(retention.nowMicros() - lastFlushMicros) > minAgeMicros;
  }

  /** Returns whether {@code file} has long rows that no codec has reduced. */
  private static boolean isIncompressible(FileReference file) {
    long cellBytes =
        file.getFamilyTimeRangesList().stream().mapToLong(FamilyTimeRange::getCellBytes).sum();
    return cellBytes > MIN_INCOMPRESSIBLE_ROW_BYTES * file.getRowCount()
        && file.getFileSizeBytes() >= cellBytes;
  }

  /** Plans a merge among the {@code runs} of one window. A closed window becomes one run. */
  private Optional<CompactionPlan> planWindow(
      List<FileReference> files,
      List<SortedRun> runs,
      TimeWindows windows,
      boolean isBusy,
      GrowthRestriction restriction) {
    if (runs.size() == 1) {
      return Optional.empty();
    }
    if (runs.getLast().endIndex() < files.size() && !windows.isOlderThanAgeLimit(runs.getFirst())) {
      int endIndex = runs.get(Math.min(runs.size(), MAX_MERGE_WIDTH) - 1).endIndex();
      return Optional.of(createPlan(files, runs.getFirst().startIndex(), endIndex, MERGE_PRIORITY));
    }
    // A scan of a series opens few of the files, and rows in windows do not justify many rewrites.
    boolean hasSeries = retention.schema().getSeriesPrefixLength() > 0;
    Tiering tiering =
        switch (restriction) {
          case NO_RESTRICTION, UNRECOGNIZED ->
              hasSeries || windows.isEnabled() ? Tiering.forFewRewrites(files) : Tiering.FEW_RUNS;
          case NO_SPLITS -> Tiering.FEWER_RUNS;
          case NO_WRITES, NO_FLUSHES -> Tiering.ONE_RUN;
        };
    double readCost = (double) runs.size() / tiering.maxRunCount;
    double usualPriority =
        isBusy && hasSeries && restriction == GrowthRestriction.NO_RESTRICTION
            ? CompactionPlan.MAX_DEFERRABLE_MERGE_PRIORITY * readCost
            : MERGE_PRIORITY + 2 * readCost;
    double priority = readCost > 1 ? RUN_LIMIT_PRIORITY + readCost : usualPriority;
    // Above the run limit, take the highest growth factor that the sizes allow.
    int minGrowthFactor = readCost > 1 ? 1 : tiering.growthFactor;
    return IntStream.iterate(
            tiering.growthFactor, factor -> factor >= minGrowthFactor, factor -> factor - 1)
        .mapToObj(factor -> planMerge(files, runs, factor, tiering.minRunBytes, priority))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /**
   * Returns the cheapest merge, per run removed, of more than {@code growthFactor} adjacent runs
   * whose output is that many times as large as its largest input. A byte is therefore rewritten a
   * logarithmic number of times.
   */
  private static Optional<CompactionPlan> planMerge(
      List<FileReference> files,
      List<SortedRun> runs,
      int growthFactor,
      long minRunBytes,
      double priority) {
    CompactionPlan bestPlan = null;
    long lowestCost = Long.MAX_VALUE;
    for (int first = 0; first < runs.size(); first++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int last = first; last < Math.min(runs.size(), first + MAX_MERGE_WIDTH); last++) {
        SortedRun run = runs.get(last);
        long runBytes = Math.max(minRunBytes, run.sizeBytes());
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
   * Rewrites a reference that keeps dead bytes on disk, or else the oldest. The rest of a file is
   * not dead merely because it belongs to another region, so the latter plan is deferrable.
   */
  private Optional<CompactionPlan> planReferenceRewrite(
      List<FileReference> files, Predicate<FileReference> isMostlyLive, TimeWindows windows) {
    List<FileReference> references = files.stream().filter(FileReference::getIsPartial).toList();
    return references.stream()
        .filter(file -> !file.hasPackedAtMicros() && !isMostlyLive.test(file))
        .findFirst()
        .map(file -> planRewriteAround(files, List.of(file), windows, DEAD_BYTES_PRIORITY))
        .or(
            () ->
                references.stream()
                    .findFirst()
                    .map(
                        file ->
                            planRewriteAround(
                                files,
                                List.of(file),
                                windows,
                                CompactionPlan.DEFERRABLE_PRIORITY)));
  }

  /** Rewrites the first of {@code dueFiles}, with the adjacent due and shared files. */
  private CompactionPlan planRewriteAround(
      List<FileReference> files,
      List<FileReference> dueFiles,
      TimeWindows windows,
      double priority) {
    int startIndex = files.indexOf(dueFiles.getFirst());
    int endIndex = startIndex + 1;
    while (isRewritableTogether(files, dueFiles, startIndex, endIndex + 1, windows)) {
      endIndex++;
    }
    while (isRewritableTogether(files, dueFiles, startIndex - 1, endIndex, windows)) {
      startIndex--;
    }
    return createPlan(files, startIndex, endIndex, priority);
  }

  /** A shared file has to be rewritten at some time in any case. */
  private boolean isRewritableTogether(
      List<FileReference> files,
      List<FileReference> dueFiles,
      int startIndex,
      int endIndex,
      TimeWindows windows) {
    return startIndex >= 0
        && endIndex <= files.size()
        && endIndex - startIndex <= MAX_MERGE_WIDTH
        && Stream.of(files.get(startIndex), files.get(endIndex - 1))
            .allMatch(file -> isShared(file) || dueFiles.contains(file))
        && sumSizes(files.subList(startIndex, endIndex)) <= maxFileBytes
        && windows.fitsWindow(files.subList(startIndex, endIndex));
  }

  /**
   * Rewrites old packed files, and the adjacent ones. A physical file is deleted only when no
   * region uses it, so an idle region would otherwise keep the dead bytes of all its neighbours.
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
}
