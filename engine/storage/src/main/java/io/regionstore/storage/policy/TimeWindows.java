package io.regionstore.storage.policy;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.protocol.FileReference;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.row.Retention;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * Divides the files of an expiring region into windows that no merge crosses, so that each expires
 * as a whole. Windows follow the times of flushes, which no client's timestamp can disturb. See
 * journal/decisions/expiry-and-tombstones.md.
 */
final class TimeWindows {
  /** A window spans at most the age limit divided by this, which bounds the expired bytes. */
  private static final int MIN_WINDOW_COUNT = 24;

  /** A run that has been merged this often is a window by itself, if it has the minimum span. */
  private static final int MAX_MERGE_COUNT = 3;

  /** The minimum span is the age limit divided by this. */
  private static final int MAX_WINDOW_COUNT = 64;

  private static final double MAX_REPEATED_KEY_SHARE = 1.0 / 8;

  private final List<FileReference> files;
  private final long nowMicros;
  private final long maxAgeMicros;
  private final long maxRunBytes;
  private final boolean isEnabled;

  /** {@code files} are all files of the region, oldest first. */
  TimeWindows(List<FileReference> files, Retention retention, long maxFileBytes) {
    this.files = files;
    nowMicros = retention.nowMicros();
    maxAgeMicros = retention.getTableMaxAgeMicros();
    boolean isSeriesTable = retention.schema().getSeriesPrefixLength() > 0;
    // Reads of a series skip old files. Other scans open every window, so they get as few as
    // possible.
    maxRunBytes = isSeriesTable ? maxFileBytes / 2 : Long.MAX_VALUE;
    isEnabled =
        maxAgeMicros != Retention.NO_AGE_LIMIT
            && (isSeriesTable || (hasMinSpan(files) && !hasRepeatedKeys()));
  }

  /** Returns the longest time that a window spans, which is unlimited without an age limit. */
  static long getMaxSpanMicros(Retention retention) {
    long ageLimitMicros = retention.getTableMaxAgeMicros();
    return ageLimitMicros == Retention.NO_AGE_LIMIT
        ? Long.MAX_VALUE
        : ageLimitMicros / MIN_WINDOW_COUNT;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns the runs of each window, oldest first. */
  List<List<SortedRun>> partitionRuns(List<SortedRun> runs) {
    var windows = new ArrayList<List<SortedRun>>();
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= runs.size(); endIndex++) {
      if (endIndex == runs.size()
          || (isEnabled && !canShareWindow(runs.get(startIndex), runs.get(endIndex)))) {
        windows.add(runs.subList(startIndex, endIndex));
        startIndex = endIndex;
      }
    }
    return windows;
  }

  boolean fitsWindow(List<FileReference> inputs) {
    return !isEnabled
        || FileHistory.ofMerge(inputs, nowMicros).getSpanMicros()
            <= maxAgeMicros / MIN_WINDOW_COUNT;
  }

  /**
   * Returns whether {@code run} was flushed before the age limit. Such runs hold future timestamps
   * or deduplication records, and share one window, or their number would have no bound.
   */
  boolean isOlderThanAgeLimit(SortedRun run) {
    return nowMicros - FileHistory.ofMerge(run.selectFiles(files), nowMicros).lastMicros()
        > maxAgeMicros;
  }

  private boolean canShareWindow(SortedRun first, SortedRun last) {
    if (Math.max(first.sizeBytes(), last.sizeBytes()) >= maxRunBytes) {
      return false;
    }
    return isOlderThanAgeLimit(first)
        ? isOlderThanAgeLimit(last)
        : !isFinal(first)
            && !isFinal(last)
            && fitsWindow(files.subList(first.startIndex(), last.endIndex()));
  }

  private boolean isFinal(SortedRun run) {
    return files.get(run.startIndex()).getMergeCount() >= MAX_MERGE_COUNT
        && hasMinSpan(run.selectFiles(files));
  }

  private boolean hasMinSpan(List<FileReference> inputs) {
    return FileHistory.ofMerge(inputs, nowMicros).getSpanMicros() > maxAgeMicros / MAX_WINDOW_COUNT;
  }

  /** Returns whether rows are often written again. Each window would then keep its own version. */
  private boolean hasRepeatedKeys() {
    var newerHashes = new HashSet<Long>();
    long repeatedBytes = 0;
    for (FileReference file : files.reversed()) {
      if (file.getRowCount() > 0 && !newerHashes.add(file.getMinKeyHash())) {
        repeatedBytes += file.getSizeEstimateBytes();
      }
    }
    return repeatedBytes > MAX_REPEATED_KEY_SHARE * sumSizes(files);
  }
}
