package io.regionstore.master;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.Map;

/** Counts the references to files and logs in region records. It is derived and never stored. */
final class ReferenceCounts {
  private final Map<Long, Integer> countsByFileId = new HashMap<>();
  private final Map<Long, Integer> partialCountsByFileId = new HashMap<>();
  private final Map<Long, Integer> countsByLogId = new HashMap<>();

  void addRegion(RegionRecord record) {
    countRegion(record, 1);
  }

  void removeRegion(RegionRecord record) {
    countRegion(record, -1);
  }

  boolean isFileReferenced(long fileId) {
    return countsByFileId.containsKey(fileId);
  }

  boolean hasPartialReference(long fileId) {
    return partialCountsByFileId.containsKey(fileId);
  }

  boolean isLogReferenced(long logId) {
    return countsByLogId.containsKey(logId);
  }

  private void countRegion(RegionRecord record, int delta) {
    for (FileReference file : record.getFilesList()) {
      addToCount(countsByFileId, file.getFileId(), delta);
      if (file.getIsPartial()) {
        addToCount(partialCountsByFileId, file.getFileId(), delta);
      }
    }
    record.getRedoPointsList().forEach(redo -> addToCount(countsByLogId, redo.getLogId(), delta));
  }

  private static void addToCount(Map<Long, Integer> counts, long id, int delta) {
    if (counts.merge(id, delta, Integer::sum) == 0) {
      counts.remove(id);
    }
  }
}
