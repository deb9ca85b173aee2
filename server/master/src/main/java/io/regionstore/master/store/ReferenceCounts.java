package io.regionstore.master.store;

import io.regionstore.metadata.RecordDeltas;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeptFiles;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Counts the references to files and logs in the region records of tables and snapshots. It is
 * derived and never stored.
 */
public final class ReferenceCounts {
  /** One map of millions of files would block the event loop whenever it grows. */
  private static final int PARTITION_COUNT = 251;

  private final List<Map<Long, Integer>> fileCountPartitions =
      Stream.<Map<Long, Integer>>generate(HashMap::new).limit(PARTITION_COUNT).toList();
  private final Map<Long, Integer> partialCountsByFileId = new HashMap<>();
  private final Map<Long, Integer> countsByLogId = new HashMap<>();

  /** Counts a change of one row. An absent record is the default instance. */
  void replaceRegion(RegionRecord oldRecord, RegionRecord newRecord) {
    KeptFiles kept = RecordDeltas.findKeptFiles(oldRecord, newRecord);
    countRegion(newRecord, kept, 1);
    countRegion(oldRecord, kept, -1);
    countFiles(RecordDeltas.listOwnChangeFiles(newRecord, oldRecord), 1);
    countFiles(RecordDeltas.listOwnChangeFiles(oldRecord, newRecord), -1);
  }

  /** A snapshot never rewrites its partial references, so they do not count as reference debt. */
  void addSnapshotRegion(RegionRecord record) {
    countFiles(record.getFilesList(), 1);
  }

  void removeSnapshotRegion(RegionRecord record) {
    countFiles(record.getFilesList(), -1);
  }

  public boolean isFileReferenced(long fileId) {
    return getFileCounts(fileId).containsKey(fileId);
  }

  /** Returns a live view of the referenced logs. */
  public Set<Long> getLogIds() {
    return countsByLogId.keySet();
  }

  boolean hasPartialReference(long fileId) {
    return partialCountsByFileId.containsKey(fileId);
  }

  public boolean isLogReferenced(long logId) {
    return countsByLogId.containsKey(logId);
  }

  private Map<Long, Integer> getFileCounts(long fileId) {
    return fileCountPartitions.get(Math.floorMod(fileId, PARTITION_COUNT));
  }

  private void countFiles(List<FileReference> files, int delta) {
    files.forEach(file -> addToCount(getFileCounts(file.getFileId()), file.getFileId(), delta));
  }

  private void countRegion(RegionRecord record, KeptFiles kept, int delta) {
    for (FileReference file : RecordDeltas.listChangedFiles(record, kept)) {
      addToCount(getFileCounts(file.getFileId()), file.getFileId(), delta);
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
