package io.regionstore.region.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides a flush into jobs, each of which writes one physical file and makes one commit. */
public final class FlushBatches {
  /** Bounds the rows of a commit. {@link CommitBatches} bounds their bytes. */
  static final int MAX_REGIONS_PER_JOB = 512;

  /**
   * A job waits for a turn of the event loop after each of its steps. On a busy server that takes
   * longer than the step, so a large flush keeps up with the writes only as several jobs.
   */
  private static final long TARGET_BYTES_PER_JOB = 48 << 20;

  private FlushBatches() {}

  /** Returns consecutive sublists of {@code elements} that each fill a job, except for the last. */
  public static <T> List<List<T>> partition(List<T> elements, ToLongFunction<T> getRowBytes) {
    var batches = new ArrayList<List<T>>();
    int startIndex = 0;
    long batchBytes = 0;
    for (int endIndex = 1; endIndex <= elements.size(); endIndex++) {
      batchBytes += getRowBytes.applyAsLong(elements.get(endIndex - 1));
      if (endIndex - startIndex == MAX_REGIONS_PER_JOB
          || batchBytes >= TARGET_BYTES_PER_JOB
          || endIndex == elements.size()) {
        batches.add(elements.subList(startIndex, endIndex));
        startIndex = endIndex;
        batchBytes = 0;
      }
    }
    return batches;
  }
}
