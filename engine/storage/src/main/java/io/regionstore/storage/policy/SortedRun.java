package io.regionstore.storage.policy;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** The files with indexes in [startIndex, endIndex), of which a read of a key needs at most one. */
record SortedRun(int startIndex, int endIndex, long sizeBytes) {
  /** Half of the default of {@code region.max-file-count}. */
  private static final int MAX_SMALL_FILE_COUNT = 100;

  /**
   * Groups adjacent files with ascending, disjoint keys. Files of different jobs share a run only
   * if both have {@code minFileBytes}, which bounds the files that no merge counts. So do those of
   * one job, if the region has many files below that size.
   */
  static List<SortedRun> groupFiles(List<FileReference> files, long minFileBytes) {
    boolean isFragmented =
        files.size() > MAX_SMALL_FILE_COUNT
            && FileReferences.sumSizes(files) / files.size() < minFileBytes;
    var runs = new ArrayList<SortedRun>();
    for (int index = 0; index < files.size(); index++) {
      long fileBytes = files.get(index).getSizeEstimateBytes();
      if (index > 0
          && continuesRun(files.get(index - 1), files.get(index), minFileBytes, isFragmented)) {
        SortedRun run = runs.removeLast();
        runs.add(new SortedRun(run.startIndex, index + 1, run.sizeBytes + fileBytes));
      } else {
        runs.add(new SortedRun(index, index + 1, fileBytes));
      }
    }
    return runs;
  }

  List<FileReference> selectFiles(List<FileReference> files) {
    return files.subList(startIndex, endIndex);
  }

  private static boolean continuesRun(
      FileReference previous, FileReference file, long minFileBytes, boolean isFragmented) {
    return ((file.getContinuesRun() && !isFragmented)
            || Math.min(previous.getFileSizeBytes(), file.getFileSizeBytes()) >= minFileBytes)
        && !previous.getUpperBound().isEmpty()
        && KeyRange.KEY_ORDER.compare(previous.getUpperBound(), file.getLowerBound()) <= 0;
  }
}
